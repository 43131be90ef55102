package apply

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

// TestRandomReplaysOfRepeatedChanges changes relays during a stream that repeats few changes, so that a wrong match finds
// equal bytes. With odd seeds the relays encode some changes differently. With even ones the replay must write no row.
func TestRandomReplaysOfRepeatedChanges(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(getCountFromEnvironment(t, "SLIPSTREAM_TEST_SEEDS", 150)) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runRandomReplay(t, rand.New(rand.NewPCG(seed, 5)), seed%2 == 1) })
		})
	}
}

func runRandomReplay(t *testing.T, random *rand.Rand, variesEncoding bool) {
	const repeatedKeyCount = 3
	s := newScenario(t, Config{WorkersPerTransaction: 1 + random.IntN(4), QueueBytes: 1 << random.IntN(14)})
	s.start()
	s.commitInserts(0, replayRowCount)
	large, rows := s.primary.beginStream(), []modelRow{s.primary.newRow(), s.primary.newRow()}
	addUpdates := func() {
		for range 1 + random.IntN(6) {
			large.addUpdate(strconv.Itoa(random.IntN(repeatedKeyCount)), rows[random.IntN(len(rows))])
		}
	}
	for range 1 + random.IntN(10) {
		if addUpdates(); random.IntN(3) == 0 {
			s.primary.retryAfterRollback(large, false, addUpdates, addUpdates)
		}
		s.primary.emitChunk(large)
	}
	// These outnumber the rolled-back changes, which therefore never end the comparison.
	s.writeRows(large.addUpdate, repeatedKeyCount, replayRowCount)
	s.primary.emitChunk(large)
	position := s.primary.position
	s.log <- s.primary.records[:1]
	s.primary.commit(large)
	s.sentCount = len(s.primary.records)
	drawLog := func() (records []change.Record) {
		// A rollback that comes only at the commit ends the match at its range.
		for records == nil || !variesEncoding && records[len(records)-2].Kind == change.KindRollback {
			records = listRecordsAfter(rewriteLog(t, random, s.primary.records), position)
		}
		if variesEncoding {
			addOldKeys(t, random, records)
		}
		return records
	}
	var first, second []change.Record
	for len(first) < 3 || len(second) < 3 { // Both logs stream the transaction.
		first, second = drawLog(), drawLog()
	}
	s.log <- first[:len(first)-1]
	time.Sleep(time.Second)
	writeCount := s.countWrites()
	s.log <- second[:1+random.IntN(len(second)-1)]
	for _, record := range second {
		s.log <- []change.Record{record}
		time.Sleep(time.Duration(random.IntN(2)) * 100 * time.Millisecond)
	}
	s.deliverAndExpectPublished(time.Second)
	if count := s.countWrites() - writeCount; count != 0 && !variesEncoding {
		t.Errorf("%d rows were written after the change of relay, expected none", count)
	}
}

// addOldKeys gives some updates their unchanged key as the old tuple, which has the same effect.
func addOldKeys(t *testing.T, random *rand.Rand, records []change.Record) {
	for index, record := range records {
		records[index].Changes = nil
		if err := change.VisitChanges(record.Changes, func(update *change.Change) error {
			encoded := *update
			if random.IntN(8) == 0 {
				encoded.Old = update.New
			}
			records[index].Changes = encoded.AppendTo(records[index].Changes)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
}
