package store

import (
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/store/inspector"
)

func TestRowWorkIsCancelledAtItsLimit(t *testing.T) {
	f := newLookupFixture(t)
	for _, testCase := range []struct {
		cpuTime             time.Duration
		expectsCancellation bool
	}{{3 * time.Second, false}, {5 * time.Second, true}} {
		work := &f.writer.pipeline.rowWork
		work.begin([]expectation{{statement: &statement{table: change.FirstUserOID}}}, 0)
		work.startTime, work.isObserved = inspector.MeasureCPUTime(f.writer.ID())-testCase.cpuTime, true
		if hasCancelled := f.writer.LimitRowWork(); hasCancelled != testCase.expectsCancellation {
			t.Errorf("%+v: hasCancelled = %t", testCase, hasCancelled)
		}
		work.end()
	}
}
