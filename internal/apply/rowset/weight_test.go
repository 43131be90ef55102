package rowset

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestWeightFollowsRepeatedMeasurements(t *testing.T) {
	table := &Table{}
	for index, step := range []struct {
		rowCount int
		duration time.Duration
		expected float64
	}{
		{1000, 5 * time.Millisecond, 1},
		{1000, time.Second, 1}, // One stall does not count.
		{1000, time.Second, 100},
		{1, 1100 * time.Microsecond, 100}, // This is consistent with the estimate.
		{1000, 30 * time.Millisecond, 3},
		{1, time.Millisecond, 3}, // A round trip can take as long.
		{1, time.Millisecond, 3},
	} {
		RecordDuration([]Operation{{Table: table, Kind: Update, Rows: make([]Row, step.rowCount)}}, step.duration)
		if actual := math.Round(float64(table.EstimateWeight(Update, 1, 0))); actual != step.expected || table.EstimateWeight(Insert, 1, 0) != 1 {
			t.Fatalf("step %d: an update weighs %v; expected %v, and no effect on inserts", index, actual, step.expected)
		}
	}
}

func TestWeightIgnoresAStallOfSeveralSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &Table{}
		// runBatch has four sessions with 10 rows each.
		runBatch := func(duration time.Duration) Weight {
			time.Sleep(duration)
			for range 4 {
				RecordDuration([]Operation{{Table: table, Kind: Update, Rows: make([]Row, 10)}}, duration)
			}
			return table.EstimateWeight(Update, 1, 0)
		}
		const fast, slow = 100 * time.Microsecond, 200 * time.Millisecond
		for index, duration := range []time.Duration{fast, slow, slow, fast, slow, slow} {
			if weight := runBatch(duration); weight != 1 {
				t.Fatalf("after batch %d an update weighs %v; expected 1", index, weight)
			}
		}
		if weight := runBatch(slow); weight < 1000 {
			t.Errorf("after three slow batches an update weighs %v; expected about 2000", weight)
		}
	})
}
