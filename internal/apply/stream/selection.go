package stream

import (
	"slipstream/internal/apply/backlog"
	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

// encodeSelection returns the pending change that names the omitted rows of tables: those since each one's last
// change of definition or storage that no worker has applied. The stream is Deciding, so it needs no lock.
func (s *Stream) encodeSelection(tables []change.TableID) ([]byte, error) {
	selection := backlog.Selection{Digest: getLastRoute(s.routes).digest, FirstOrdinals: map[change.TableID]uint64{}}
	for _, id := range tables {
		selection.FirstOrdinals[id] = s.voided.CountMissing(rangeset.NewRange(0, s.router.getTable(id).firstIndex))
	}
	var unapplied backlog.PartsWriter
	for sequence := range s.routes {
		if err := s.appendUnappliedParts(&unapplied, sequence); err != nil {
			return nil, err
		}
	}
	selection.Unapplied = unapplied.Finish()
	return (&change.Change{Op: change.OpSchema, Payload: selection.Encode()}).AppendTo(nil), nil
}

// appendUnappliedParts reads the destinations of a chunk only if it is partly applied.
func (s *Stream) appendUnappliedParts(writer *backlog.PartsWriter, sequence int) error {
	routed, indexes, buckets := &s.routes[sequence], s.chunks[sequence].indexRange, s.findUnappliedBuckets(sequence)
	voided, unappliedCount := s.voided.Intersect(indexes), routed.buckets.countShared(buckets)
	getParts := func(target destination) backlog.Parts {
		return backlog.NewParts(target.old == pendingBucket || buckets.hasBucket(target.old), target.new == pendingBucket || buckets.hasBucket(target.new))
	}
	switch count := voided.CountMissing(indexes); {
	case unappliedCount == 0 && !routed.hasPendingRows():
		writer.Append(0, count)
	case unappliedCount == routed.buckets.countShared(routed.buckets) && !routed.hasInheritedRows:
		writer.Append(backlog.BothKeys, count)
	case routed.destinationsEntry == noEntry:
		writer.Append(getParts(routed.uniform), count)
	default:
		destinations, err := s.storage.Routes.Read(routed.destinationsEntry)
		for offset := range len(destinations) / 2 {
			if len(voided) == 0 || !voided.Contains(indexes.Start+uint64(offset)) {
				writer.Append(getParts(destination{bucket(destinations[2*offset]), bucket(destinations[2*offset+1])}), 1)
			}
		}
		return err
	}
	return nil
}

// TakeTransaction closes a stream after EndDecision, except for its changes.
func (s *Stream) TakeTransaction() *backlog.Transaction {
	s.storage.Routes.Close()
	transaction := &backlog.Transaction{Chunks: s.storage.Changes, Indexes: make([]indexRange, len(s.chunks)), Voided: s.voided}
	for sequence := range s.chunks {
		transaction.Indexes[sequence] = s.chunks[sequence].indexRange
	}
	return transaction
}
