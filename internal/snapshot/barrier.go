package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
)

const (
	// MinBarrierWait is how long a read waits for the end of a barrier even when its WaitTimeout is shorter.
	MinBarrierWait = 5 * time.Second
)

// ErrConflict ends a reader that blocks a barrier, or holds a lock that a schema change needs.
var ErrConflict = &RevokedError{Reason: "the replica has to apply a schema change or TRUNCATE", IsConflict: true}

// barrierRecord is an element of the list of all barriers. Each snapshot refers to the last one that it includes.
type barrierRecord struct {
	names []string
	// additions is set if the record is from RecordVisibilityChanges.
	additions []change.VisibilityChange
	next      atomic.Pointer[barrierRecord]
}

// BeginBarrier is a change.Barrier. Leases learn of it through TakeChangedNames.
//
// A global barrier also holds new leases until the next Publish, interrupts the readers that outlast a
// short grace time, and returns when no lease is left.
func (p *Publisher) BeginBarrier(ctx context.Context, scope change.BarrierScope) error {
	released := p.recordBarrier(scope)
	if released == nil {
		return nil
	}
	graceTimer := time.NewTimer(min(p.GetGraceTime(), change.DefaultGraceTime))
	defer graceTimer.Stop()
	for {
		select {
		case <-released:
			return nil
		case <-graceTimer.C:
			p.mutex.Lock()
			p.revokeLeases(ErrConflict)
			p.mutex.Unlock()
		case <-ctx.Done():
			return fmt.Errorf("wait for readers of older snapshots: %w", ctx.Err())
		}
	}
}

// GetGraceTime returns how long a schema change waits for the readers that block it.
func (p *Publisher) GetGraceTime() time.Duration {
	return cmp.Or(p.config.GraceTime, change.DefaultGraceTime)
}

// recordBarrier returns the channel that the barrier has to wait for, or nil.
func (p *Publisher) recordBarrier(scope change.BarrierScope) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendBarrierRecord(&barrierRecord{names: scope.Names})
	if !scope.IsGlobal {
		return nil
	}
	if next := *p.state.Load(); !next.hasBarrier {
		next.hasBarrier = true
		p.replaceState(next)
	}
	if len(p.leases) > 0 && p.leasesReleased == nil {
		p.leasesReleased = make(chan struct{})
	}
	return p.leasesReleased
}

// RecordVisibilityChanges precedes the commit of additions. Leases learn of them through TakeVisibilityChanges.
func (p *Publisher) RecordVisibilityChanges(additions []change.VisibilityChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var effective []change.VisibilityChange
	for _, added := range additions {
		if added.IsRevocation {
			p.revocations = append(p.revocations, added)
		} else {
			effective = append(effective, added)
		}
	}
	if len(effective) > 0 {
		p.appendBarrierRecord(&barrierRecord{additions: effective})
	}
	p.announceRevocations()
}

// appendBarrierRecord requires mutex.
func (p *Publisher) appendBarrierRecord(added *barrierRecord) {
	p.lastBarrier.next.Store(added)
	p.lastBarrier = added
}

// TakeVisibilityChanges returns the additions since the snapshot or the previous call, and whether a barrier has begun in that time.
func (l *Lease) TakeVisibilityChanges() (additions []change.VisibilityChange, hasBarrier bool) {
	for next := cmp.Or(l.takenAddition, l.snapshot.lastBarrier).next.Load(); next != nil; next = next.next.Load() {
		additions, hasBarrier, l.takenAddition = append(additions, next.additions...), hasBarrier || next.additions == nil, next
	}
	return additions, hasBarrier
}

// IsOutdated reports whether a barrier has begun, or an addition was recorded, since the snapshot.
func (l *Lease) IsOutdated() bool { return l.snapshot.lastBarrier.next.Load() != nil }

// TakeChangedNames returns the names in the scopes of the barriers since the snapshot or the previous call.
func (l *Lease) TakeChangedNames() (names []string) {
	for next := l.takenBarrier.next.Load(); next != nil; next = next.next.Load() {
		names, l.takenBarrier = append(names, next.names...), next
	}
	return names
}

// WaitUntilSuperseded waits until the snapshot is no longer the newest, timeout has passed or ctx ends.
func (l *Lease) WaitUntilSuperseded(ctx context.Context, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); ; {
		current, remaining := l.publisher.state.Load(), time.Until(deadline)
		if current.snapshot != l.snapshot || remaining <= 0 || current.waitForReplacement(ctx, remaining) != nil {
			return
		}
	}
}
