package replica

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/watchdog"
)

func TestStallResetsRetryBackoff(t *testing.T) {
	t.Parallel()
	var backoff retryBackoff
	var delay time.Duration
	for range 10 {
		delay = backoff.computeNextDelay(syscall.ENOSPC, 50*time.Millisecond)
	}
	if delay != maxRetryDelay {
		t.Fatalf("the delay after 10 failures is %s, expected %s", delay, maxRetryDelay)
	}
	// A hung backend ends two attempts: the watchdog ends the first, and the recovery timeout the second.
	delay = backoff.computeNextDelay(fmt.Errorf("%w: no progress", watchdog.ErrStalled), 7*time.Second)
	delay += backoff.computeNextDelay(context.DeadlineExceeded, stalledRecoveryTimeout)
	if delay > minRetryDelay {
		t.Errorf("the delays after a stall add up to %s, expected at most %s", delay, minRetryDelay)
	}
}
