package snapshot

import (
	"context"
	"fmt"
	"time"
)

// minConfirmationWait is how long ConfirmHistory waits, even with a shorter WaitTimeout, if the
// position is published already. No snapshot could otherwise meet a requirement that does not wait.
const minConfirmationWait = 250 * time.Millisecond

// IsHistoryConfirmed reports whether ConfirmHistory would return nil at once.
func (p *Publisher) IsHistoryConfirmed(statedAt Instant) bool {
	return p.isConfirmed(p.state.Load(), statedAt)
}

func (p *Publisher) isConfirmed(current *state, statedAt Instant) bool {
	return current.confirmed.requestedAt >= statedAt &&
		(current.freshAsOf >= statedAt || p.config.AreRolesPolled == nil || !p.config.AreRolesPolled())
}

// ConfirmHistory waits for the answer to a heartbeat that was requested after a reader stated
// demand.MinPosition at statedAt. The error is a *RefusedError, or the cause of the end of ctx.
//
// A position does not name its timeline. After a failover that lost commits, the new primary assigns
// positions that the store has passed in the lost history. A relay answers heartbeats only for a
// subscriber that is on the primary's history, so the answer makes the two positions comparable.
// If roles are polled, it also waits for that heartbeat's snapshot, which has the role changes before MinPosition.
func (p *Publisher) ConfirmHistory(ctx context.Context, requirement FreshnessRequirement, statedAt Instant) error {
	arrivedAt := Now()
	p.demandHeartbeat()
	for {
		current, now := p.state.Load(), Now()
		if current.snapshot == nil {
			return &RefusedError{CauseWithdrawn, current.reason}
		}
		if p.isConfirmed(current, statedAt) {
			return nil
		}
		timeout, isReached := requirement.WaitTimeout, current.position >= requirement.MinPosition
		if isReached {
			timeout = max(timeout, minConfirmationWait)
		}
		remaining := timeout - now.Sub(arrivedAt)
		switch {
		case remaining <= 0 && isReached:
			return &RefusedError{CauseMinPosition, fmt.Sprintf(
				"no heartbeat from the primary confirmed within %s that slipstream.min_lsn = %s is on the replica's timeline", timeout, requirement.MinPosition)}
		case remaining <= 0:
			return requirement.explainRefusal(current.position, current.freshAsOf, now)
		}
		if err := current.waitForReplacement(ctx, remaining); err != nil {
			return err
		}
	}
}
