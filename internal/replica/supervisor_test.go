package replica

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/relay"
	"slipstream/internal/schema/description"
	"slipstream/internal/watchdog"
)

func TestSeedAfterAFailedSchemaChangeNeedsASourceThatHasPassedIt(t *testing.T) {
	hold := &relay.RetentionHold{CompleteFrom: 10, Position: 30}
	for cause, expected := range map[error]change.Position{errUnseeded: 20, description.ErrUncaptured: 30} {
		s := &supervisor{seedCause: cause, reportedPosition: 20}
		if actual := s.getMinimumSeedPosition(hold); actual != expected {
			t.Errorf("the minimum position after %q is %s, expected %s", cause, actual, expected)
		}
	}
}

func TestSeedOfAStoreThatCannotOpenNeedsASourceThatHasPassedTheDurableMark(t *testing.T) {
	hold := &relay.RetentionHold{History: change.History{SystemID: 1}, CompleteFrom: 10, Position: 30}
	for mark, expected := range map[change.Position]change.Position{0: 10, 20: 20, 40: 30} {
		s := &supervisor{seedCause: errUnseeded, reportedPosition: mark}
		if actual := s.getMinimumSeedPosition(hold); actual != expected {
			t.Errorf("the minimum position with the mark %s is %s, expected %s", mark, actual, expected)
		}
	}
}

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
