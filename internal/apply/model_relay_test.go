package apply

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"slipstream/internal/change"
)

// modelRelay rewrites a log as another relay could have logged it. It cuts other chunks, withholds
// other changes, and so omits other rolled-back ranges, assigns other indexes, and streams other transactions.
type modelRelay struct {
	random *rand.Rand
	// After a chunk of the original log, it emits one of its own with probability 1/emitPeriod.
	emitPeriod int
	records    []change.Record
	streams    map[change.StreamID]*relayedStream
}

type relayedStream struct {
	id       change.StreamID
	withheld []indexedChange
	// emitted holds the original index of each change that a chunk has carried.
	emitted       []uint64
	lostRollbacks []change.Record
}

type indexedChange struct {
	encoded []byte
	index   uint64
}

func rewriteLog(t *testing.T, random *rand.Rand, original []change.Record) []change.Record {
	relay := &modelRelay{random: random, emitPeriod: 1 + random.IntN(3), streams: map[change.StreamID]*relayedStream{}}
	for _, record := range original {
		if record.Kind == change.KindCommit {
			relay.records = append(relay.records, record)
			continue
		}
		if relay.streams[record.Stream] == nil {
			relay.streams[record.Stream] = &relayedStream{id: record.Stream}
		}
		relay.addStreamRecord(t, relay.streams[record.Stream], record)
	}
	return relay.records
}

func (r *modelRelay) addStreamRecord(t *testing.T, relayed *relayedStream, record change.Record) {
	switch record.Kind {
	case change.KindChunk:
		index := record.FirstIndex
		if err := change.VisitChanges(record.Changes, func(next *change.Change) error {
			relayed.withheld = append(relayed.withheld, indexedChange{next.AppendTo(nil), index})
			index++
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if r.random.IntN(r.emitPeriod) == 0 {
			r.emitChunks(relayed, min(r.random.IntN(3), len(relayed.withheld)))
		}
	case change.KindRollback:
		relayed.withheld = slices.DeleteFunc(relayed.withheld, func(withheld indexedChange) bool {
			return withheld.index >= record.FirstIndex && withheld.index < record.EndIndex
		})
		for _, bound := range []*uint64{&record.FirstIndex, &record.EndIndex} {
			*bound = uint64(sort.Search(len(relayed.emitted), func(index int) bool { return relayed.emitted[index] >= *bound }))
		}
		if r.random.IntN(4) == 0 {
			relayed.lostRollbacks = append(relayed.lostRollbacks, record)
		} else if record.FirstIndex < record.EndIndex {
			r.records = append(r.records, record)
		}
	case change.KindStreamCommit:
		if len(relayed.emitted) == 0 {
			r.records = append(r.records, change.Record{Kind: change.KindCommit, Position: record.Position, Changes: joinChanges(relayed.withheld)})
			return
		}
		r.emitChunks(relayed, 0)
		r.records = append(append(r.records, relayed.lostRollbacks...), record)
	default:
		if len(relayed.emitted) > 0 {
			r.records = append(r.records, record)
		}
	}
}

// emitChunks emits all but the newest keepCount withheld changes.
func (r *modelRelay) emitChunks(relayed *relayedStream, keepCount int) {
	for len(relayed.withheld) > keepCount {
		count, first := 1+r.random.IntN(len(relayed.withheld)-keepCount), uint64(len(relayed.emitted))
		r.records = append(r.records, change.Record{
			Kind: change.KindChunk, Stream: relayed.id, FirstIndex: first, EndIndex: first + uint64(count),
			Savepoint: r.random.IntN(3) == 0, Changes: joinChanges(relayed.withheld[:count]),
		})
		for _, emitted := range relayed.withheld[:count] {
			relayed.emitted = append(relayed.emitted, emitted.index)
		}
		relayed.withheld = relayed.withheld[count:]
	}
}

func joinChanges(changes []indexedChange) (encoded []byte) {
	for _, joined := range changes {
		encoded = append(encoded, joined.encoded...)
	}
	return encoded
}

// listRecordsWithFailovers returns what a replica at position receives if it changes relays at
// random points, also in the middle of a replay.
func listRecordsWithFailovers(t *testing.T, random *rand.Rand, original []change.Record, position change.Position) (records []change.Record) {
	var history change.History
	for {
		sent := listRecordsAfter(rewriteLog(t, random, original), position)
		if random.IntN(10) == 0 {
			history.Timeline++
		}
		sent[0].History = history
		// Later commits overtake the replay.
		for range random.IntN(4) {
			if index := slices.IndexFunc(sent, func(record change.Record) bool { return record.IsCommit() }); index > 1 && sent[index].Kind == change.KindCommit {
				commit := sent[index]
				sent = slices.Insert(slices.Delete(sent, index, index+1), 1+random.IntN(index), commit)
			}
		}
		count := 1 + random.IntN(8<<random.IntN(6))
		if count >= len(sent) {
			return append(records, sent...)
		}
		for _, record := range sent[:count] {
			position = max(position, record.Position)
		}
		records = append(records, sent[:count]...)
	}
}
