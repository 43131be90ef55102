package snapshot

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"slipstream/internal/change"
)

// RevokedError means that a leased snapshot may no longer be read.
type RevokedError struct {
	Reason string
	// IsConflict is set if a schema change is the cause, so the reader may wait for it and start again.
	IsConflict bool
}

func (e *RevokedError) Error() string { return e.Reason }

// Reader is the holder of a lease.
type Reader interface {
	// Interrupt tells the reader to stop returning results and to release its lease soon.
	// It must not block or call the Publisher or the Lease.
	Interrupt(cause error)
}

// Lease is the right to read one snapshot. Only Share may be called from another goroutine than the holder's.
type Lease struct {
	publisher    *Publisher
	reader       Reader
	snapshot     *exportedSnapshot
	position     change.Position
	isImporting  bool // the lease keeps the snapshot's exporter open
	takenBarrier *barrierRecord
	// takenAddition is nil until TakeVisibilityChanges has found a record.
	takenAddition *barrierRecord

	freshAsOf atomic.Int64 // an Instant
	// acceptedStaleness is the lowest MaxStaleness that AcceptRequirement has found to be met.
	// acceptedDefault is the same for the requirements with IsDefault, which say nothing about one that a reader states later.
	acceptedStaleness, acceptedDefault atomic.Int64

	isRevoked bool // guarded by publisher.mutex
}

// TryAcquire returns a lease on the newest snapshot, or nil if Acquire would wait or refuse.
func (p *Publisher) TryAcquire(requirement FreshnessRequirement, reader Reader) *Lease {
	now := Now()
	lease, _ := p.grantLease(requirement, reader, now, now)
	return lease
}

// Acquire waits until the newest snapshot meets demand and returns a lease on it.
// The error is a *RefusedError, or the cause of the end of ctx.
func (p *Publisher) Acquire(ctx context.Context, requirement FreshnessRequirement, reader Reader) (*Lease, error) {
	arrivedAt := Now()
	hasDemandedHeartbeat := false
	for now := arrivedAt; ; now = Now() {
		lease, current := p.grantLease(requirement, reader, arrivedAt, now)
		if lease != nil {
			return lease, nil
		}
		if current.snapshot == nil {
			return nil, &RefusedError{CauseWithdrawn, current.reason}
		}
		if latest := current.confirmed; !hasDemandedHeartbeat && !requirement.isMetBy(latest.position, latest.requestedAt, arrivedAt, now) {
			// The heartbeat also supplies a commit after a MinPosition that lies past the last commit.
			p.demandHeartbeat()
			hasDemandedHeartbeat = true
		}
		timeout := requirement.WaitTimeout
		if current.hasBarrier {
			timeout = max(timeout, MinBarrierWait)
		}
		remaining := timeout - now.Sub(arrivedAt)
		if remaining <= 0 {
			if current.hasBarrier {
				return nil, &RefusedError{CauseBarrier, cmp.Or(current.reason, "the replica is applying a schema change or TRUNCATE")}
			}
			return nil, requirement.explainRefusal(current.position, current.freshAsOf, now)
		}
		if err := current.waitForReplacement(ctx, remaining); err != nil {
			return nil, err
		}
	}
}

// IsRequirementMet reports whether the newest snapshot meets the requirement of a read that arrived at arrivedAt.
func (p *Publisher) IsRequirementMet(requirement FreshnessRequirement, arrivedAt Instant) bool {
	current := p.state.Load()
	return current.snapshot != nil && requirement.isMetBy(current.position, current.freshAsOf, arrivedAt, arrivedAt)
}

// WaitForRequirement is Acquire for a caller that reads no snapshot.
func (p *Publisher) WaitForRequirement(ctx context.Context, requirement FreshnessRequirement) error {
	lease, err := p.Acquire(ctx, requirement, idleReader{})
	if err == nil {
		lease.Release()
	}
	return err
}

type idleReader struct{}

func (idleReader) Interrupt(error) {}

// grantLease returns the state that it tested, and a lease if that state meets demand.
func (p *Publisher) grantLease(requirement FreshnessRequirement, reader Reader, arrivedAt, now Instant) (*Lease, *state) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.state.Load()
	if current.snapshot == nil || current.hasBarrier || !requirement.isMetBy(current.position, current.freshAsOf, arrivedAt, now) {
		return nil, current
	}
	lease := &Lease{
		publisher: p, reader: reader, snapshot: current.snapshot, position: current.position, isImporting: true,
		takenBarrier: current.snapshot.lastBarrier,
	}
	lease.freshAsOf.Store(int64(current.freshAsOf))
	lease.clearAcceptedRequirements()
	current.snapshot.exporter.importCount.Add(1)
	p.leases[lease] = struct{}{}
	return lease, current
}

// SnapshotID returns the identifier for SET TRANSACTION SNAPSHOT.
func (l *Lease) SnapshotID() string { return l.snapshot.id }

// Visibility returns the text of pg_current_snapshot() in a transaction that reads the snapshot.
func (l *Lease) Visibility() string { return l.snapshot.visibility }

// Progress compares a snapshot with what is known of the primary. A zero time is unknown.
type Progress struct {
	// The snapshot is at Position, and holds every commit before FreshAsOf.
	Position  change.Position
	FreshAsOf time.Time
	// Every commit before ConfirmedAt is at or before ConfirmedPosition.
	ConfirmedPosition change.Position
	ConfirmedAt       time.Time
}

// Progress describes the leased snapshot and the latest heartbeat.
func (l *Lease) Progress() Progress {
	confirmed := l.publisher.state.Load().confirmed
	return Progress{l.position, Instant(l.freshAsOf.Load()).toTime(), confirmed.position, confirmed.requestedAt.toTime()}
}

// FinishImport reports that the store has executed or skipped the import.
func (l *Lease) FinishImport() {
	if l.isImporting {
		l.isImporting = false
		l.snapshot.exporter.finishImport()
	}
}

// Renew reports whether TryAcquire(demand) would return the leased snapshot again.
// If so, the lease counts as granted now.
func (l *Lease) Renew(requirement FreshnessRequirement) bool {
	// It needs no mutex: the lease stays registered, so a later barrier or withdrawal finds it.
	now := Now()
	current := l.publisher.state.Load()
	if current.snapshot != l.snapshot || current.hasBarrier || l.IsOutdated() || !requirement.isMetBy(l.position, current.freshAsOf, now, now) {
		return false
	}
	l.freshAsOf.Store(int64(current.freshAsOf))
	l.clearAcceptedRequirements()
	return true
}

func (l *Lease) clearAcceptedRequirements() {
	l.acceptedStaleness.Store(int64(AnyStaleness))
	l.acceptedDefault.Store(int64(AnyStaleness))
}

// CheckRequirement returns a *RefusedError unless the snapshot meets the requirement of a statement that arrived at arrivedAt.
// A MaxStaleness that AcceptRequirement has accepted, or a higher one, stays met while the snapshot ages.
func (l *Lease) CheckRequirement(requirement FreshnessRequirement, arrivedAt Instant) error {
	accepted := l.acceptedStaleness.Load()
	if requirement.IsDefault {
		accepted = min(accepted, l.acceptedDefault.Load())
	}
	if requirement.MaxStaleness >= time.Duration(accepted) {
		requirement.MaxStaleness = AnyStaleness
	}
	freshAsOf := Instant(l.freshAsOf.Load())
	if requirement.isMetBy(l.position, freshAsOf, arrivedAt, arrivedAt) {
		return nil
	}
	return requirement.explainRefusal(l.position, freshAsOf, arrivedAt)
}

// AcceptRequirement is CheckRequirement for a requirement that applies to the rest of the transaction.
func (l *Lease) AcceptRequirement(requirement FreshnessRequirement, arrivedAt Instant) error {
	if err := l.CheckRequirement(requirement, arrivedAt); err != nil {
		return err
	}
	accepted := &l.acceptedStaleness
	if requirement.IsDefault {
		accepted = &l.acceptedDefault
	}
	accepted.Store(min(accepted.Load(), int64(requirement.MaxStaleness)))
	return nil
}

// Share returns another lease on the same snapshot, for a reader that imports it from the holder's
// transaction. The snapshot must meet demand now, unless the holder has accepted it.
// The error is a *RefusedError or a *RevokedError.
func (l *Lease) Share(requirement FreshnessRequirement, reader Reader) (*Lease, error) {
	p, now := l.publisher, Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isHeld := p.leases[l]; !isHeld || l.isRevoked || p.state.Load().hasBarrier {
		return nil, &RevokedError{Reason: "the transaction that exported the snapshot has ended or is being ended"}
	}
	shared := &Lease{publisher: p, reader: reader, snapshot: l.snapshot, position: l.position, takenBarrier: l.snapshot.lastBarrier}
	shared.freshAsOf.Store(l.freshAsOf.Load())
	shared.acceptedStaleness.Store(l.acceptedStaleness.Load())
	shared.acceptedDefault.Store(l.acceptedDefault.Load())
	if err := shared.AcceptRequirement(requirement, now); err != nil {
		return nil, err
	}
	p.leases[shared] = struct{}{}
	return shared, nil
}

// Release ends the lease. The reader must return no further result from the snapshot.
func (l *Lease) Release() {
	l.FinishImport()
	p := l.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.leases, l)
	if p.leasesReleased != nil && len(p.leases) == 0 {
		close(p.leasesReleased)
		p.leasesReleased = nil
	}
}
