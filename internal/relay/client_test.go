package relay

import (
	"syscall"
	"testing"
	"time"

	"slipstream/internal/change"
)

func TestGapWaitsForTheRestartOfAnotherRelay(t *testing.T) {
	for expected, errs := range map[time.Duration][]error{
		30 * time.Second:       {change.ErrGap, syscall.ECONNREFUSED},
		UnreachableGracePeriod: {change.ErrHistory, syscall.ECONNREFUSED},
		0:                      {change.ErrGap, change.ErrGap},
	} {
		if gracePeriod, seedErr := classifyFailures(errs); gracePeriod != expected || seedErr == nil {
			t.Errorf("classifyFailures(%v) = %s, %v; expected %s", errs, gracePeriod, seedErr, expected)
		}
	}
}
