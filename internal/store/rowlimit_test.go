package store

import (
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/store/inspector"
)

func TestRowWorkLimitGrowsWithCommitCount(t *testing.T) {
	f := newLookupFixture(t)
	for _, testCase := range []struct {
		commitCount         int
		cpuTime             time.Duration
		expectsCancellation bool
	}{{1000, 20 * time.Second, false}, {0, 5 * time.Second, true}, {1, 5 * time.Second, true}, {100000, 31 * time.Second, true}} {
		work := &f.writer.pipeline.rowWork
		work.begin([]expectation{{statement: &statement{table: change.FirstUserOID}}}, 0)
		work.startTime, work.isObserved = inspector.MeasureCPUTime(f.writer.ID())-testCase.cpuTime, true
		if hasCancelled := f.writer.LimitRowWork(testCase.commitCount); hasCancelled != testCase.expectsCancellation {
			t.Errorf("%+v: hasCancelled = %t", testCase, hasCancelled)
		}
		work.end()
	}
}
