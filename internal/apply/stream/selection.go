package stream

import (
	"slices"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

// excludeSchemaChanges returns the indexes in voided, and those of the schema changes of chunks.
func excludeSchemaChanges(voided rangeSet, chunks ...chunk) rangeSet {
	excluded := slices.Clone(voided)
	for index := range chunks {
		for _, indexes := range chunks[index].schemaIndexes {
			excluded.Add(indexes)
		}
	}
	return excluded
}

// encodeSelection returns the pending change that names the omitted rows of tables: those since each one's last
// change of definition or storage that no worker has applied. The stream is Deciding, so it needs no lock.
func (s *Stream) encodeSelection(tables []change.TableID) ([]byte, error) {
	excluded := excludeSchemaChanges(s.voided, s.chunks...)
	selection := backlog.Selection{Digest: getLastRoute(s.routes).ordinalDigest, FirstOrdinals: map[change.TableID]uint64{}}
	for _, id := range tables {
		selection.FirstOrdinals[id] = excluded.CountMissing(rangeset.NewRange(0, s.router.getTable(id).firstIndex))
	}
	var unapplied backlog.PartsWriter
	for sequence := range s.routes {
		if err := s.appendUnappliedParts(&unapplied, sequence, excluded); err != nil {
			return nil, err
		}
	}
	selection.Unapplied = unapplied.Finish()
	return (&change.Change{Op: change.OpSchema, Payload: selection.Encode()}).AppendTo(nil), nil
}

// appendUnappliedParts reads the destinations of a chunk only if it is partly applied.
func (s *Stream) appendUnappliedParts(writer *backlog.PartsWriter, sequence int, excluded rangeSet) error {
	routed, indexes, buckets := &s.routes[sequence], s.chunks[sequence].indexRange, s.findUnappliedBuckets(sequence)
	excluded = excluded.Intersect(indexes)
	unappliedCount := routed.buckets.countShared(buckets)
	getParts := func(target destination) backlog.Parts {
		return backlog.NewParts(target.old == pendingBucket || buckets.hasBucket(target.old), target.new == pendingBucket || buckets.hasBucket(target.new))
	}
	switch count := excluded.CountMissing(indexes); {
	case unappliedCount == 0 && !routed.hasPendingRows():
		writer.Append(0, count)
	case unappliedCount == routed.buckets.countShared(routed.buckets) && !routed.hasInheritedRows:
		writer.Append(backlog.BothKeys, count)
	case routed.destinationsEntry == noEntry:
		writer.Append(getParts(routed.uniform), count)
	default:
		destinations, err := s.storage.Routes.Read(routed.destinationsEntry)
		for offset := range len(destinations) / 2 {
			if len(excluded) == 0 || !excluded.Contains(indexes.Start+uint64(offset)) {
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
	transaction := &backlog.Transaction{Chunks: s.storage.Changes, Indexes: make([]indexRange, len(s.chunks)), Excluded: excludeSchemaChanges(s.voided, s.chunks...)}
	for sequence := range s.chunks {
		transaction.Indexes[sequence] = s.chunks[sequence].indexRange
	}
	return transaction
}
