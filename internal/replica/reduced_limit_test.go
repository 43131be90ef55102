package replica

import (
	"testing"
	"time"

	"slipstream/internal/change"
)

func TestLaterCommitDoesNotRenewTheReducedLimit(t *testing.T) {
	var state rejectedRowState
	startTime := time.Now()
	for _, failure := range []struct {
		offset    time.Duration
		position  change.Position
		isReduced bool
	}{{0, 1, true}, {time.Second, 1, true}, {2 * time.Second, 2, false}, {7 * time.Second, 3, true}, {time.Minute, 4, true}} {
		state.recordPosition(failure.position)
		state.recordSlowRows(startTime.Add(failure.offset))
		if isReduced := !state.slowRowsTime.IsZero(); isReduced != failure.isReduced {
			t.Errorf("after the failure at %s, isReduced = %t", failure.offset, isReduced)
		}
	}
}
