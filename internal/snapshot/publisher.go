// Package snapshot publishes snapshots of the store and tracks how fresh they are.
//
// The leader calls Publish between commits, so a published snapshot is exactly the primary's
// state at its position. Readers take a Lease on the newest one and import it.
//
// Freshness uses no shared clock. A heartbeat token is this machine's CLOCK_BOOTTIME at the time
// of the request, and the relay answers with a position that covers every commit before the
// request. A snapshot at or after that position is therefore fresh as of the token.
//
// Invariants:
//
//  1. Leases are granted only on the newest snapshot, and only while there is no global barrier and no
//     withdrawal. Both are tested under the mutex that registers the lease, so BeginBarrier and
//     Withdraw see every lease that could read an older snapshot.
//  2. A state is immutable. Each change replaces it and closes its channel. A waiter tests a state
//     and then waits on that same state's channel, so no wakeup can be lost.
//  3. The exporter of the newest snapshot is closed only by Withdraw and when Run returns.
package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
)

const (
	initialReason = "the replica is starting"
	// catalogHistorySize is the number of superseded revisions that GetCatalogFreshness knows.
	catalogHistorySize = 1024
)

// Config configures a Publisher.
type Config struct {
	// Connect opens a superuser connection to the store's replicated database.
	Connect func(context.Context) (*pgconn.PgConn, error)
	// CatalogVersionQuery is optional, and selects one value that changes with the store's definitions.
	CatalogVersionQuery string
	// OnExportError is optional, and can remove the cause of an error before the export is tried again.
	OnExportError func(error)
	// RequestHeartbeat asks the relay for a heartbeat. It must not block. isUrgent means that a reader waits for it.
	RequestHeartbeat func(token uint64, isUrgent bool)
	// AreRolesPolled is optional, and reports whether role changes can arrive after their commit, up to the next heartbeat.
	AreRolesPolled func() bool
	// GraceTime defaults to change.DefaultGraceTime.
	GraceTime time.Duration
	Logger    *slog.Logger
}

// Status describes the newest published snapshot.
type Status struct {
	Published      bool
	Position       change.Position
	Staleness      time.Duration
	StalenessKnown bool
	// Reason says why no snapshot is published.
	Reason      string
	IsSuspended bool
}

// state is what readers can see of the publisher at one moment.
type state struct {
	snapshot  *exportedSnapshot // nil while withdrawn
	position  change.Position
	freshAsOf Instant // zero while unknown
	// confirmed is the latest confirmation. Its position may not be published yet.
	confirmed  confirmation
	hasBarrier bool // a global one
	reason     string
	// lacksRoleChanges is set by Suspend, and hasIncompleteRevocation by announceRevocations.
	lacksRoleChanges, hasIncompleteRevocation bool
	replaced                                  chan struct{}
}

// waitForReplacement returns nil after the next change of state or after timeout, or the cause of the end of ctx.
func (s *state) waitForReplacement(ctx context.Context, timeout time.Duration) error {
	select {
	case <-s.replaced:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Publisher publishes the store's snapshots. It starts withdrawn.
type Publisher struct {
	config           Config
	exporters        *exporterPool
	heartbeatDemands chan struct{}
	state            atomic.Pointer[state] // written under mutex
	catalogRevision  atomic.Uint64
	heartbeatSilence atomic.Int64 // a time.Duration

	mutex           sync.Mutex
	withdrawalCount uint64
	confirmations   confirmationQueue
	lastBarrier     *barrierRecord
	suspension      suspension
	logChange       logChange
	planEpoch       uint64
	// deferredNames are those of the next snapshot.
	deferredNames *DeferredNames
	deferralCount uint64
	// revocations are those since the newest snapshot of which leases have not learned.
	revocations []change.VisibilityChange
	// catalogHistory holds the last freshAsOf of each superseded catalog revision, as a ring buffer.
	catalogHistory [catalogHistorySize]Instant
	leases         map[*Lease]struct{}
	leasesReleased chan struct{} // non-nil while a barrier waits; closed when leases becomes empty
}

// NewPublisher returns a withdrawn Publisher.
func NewPublisher(config Config) *Publisher {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.OnExportError == nil {
		config.OnExportError = func(error) {}
	}
	p := &Publisher{
		config:           config,
		exporters:        &exporterPool{connect: config.Connect, onError: config.OnExportError, catalogVersionQuery: config.CatalogVersionQuery, logger: config.Logger},
		heartbeatDemands: make(chan struct{}, 1),
		leases:           make(map[*Lease]struct{}),
		lastBarrier:      &barrierRecord{},
		planEpoch:        1,
	}
	p.state.Store(&state{reason: initialReason, replaced: make(chan struct{})})
	return p
}

// Run requests heartbeats and retires exporters until ctx ends. It then withdraws and returns nil.
func (p *Publisher) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { p.requestHeartbeats(ctx) })
	p.exporters.retireExporters(ctx)
	group.Wait()
	p.Withdraw("the replica is shutting down")
	p.exporters.background.Wait()
	return nil
}

// Publish exports a snapshot of the store, which must hold exactly the commits through position,
// and ends a barrier or withdrawal. No commit may be in flight during the call, and calls must
// not overlap.
func (p *Publisher) Publish(ctx context.Context, position change.Position) error {
	p.mutex.Lock()
	withdrawalCount, isSuspended := p.withdrawalCount, p.suspension.advanceTo(position)
	awaitsHeartbeat, isExpired := p.advanceLogChange(position)
	p.mutex.Unlock()
	if isExpired {
		p.Withdraw(logChangeReason)
	}
	if isSuspended || awaitsHeartbeat {
		return nil
	}

	exported, err := p.exporters.exportSnapshot(ctx)
	if err != nil {
		return fmt.Errorf("export a snapshot at position %s: %w", position, err)
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.state.Load()
	if p.withdrawalCount != withdrawalCount {
		return errors.New("snapshots were withdrawn during the export: " + previous.reason)
	}
	if previous.snapshot == nil || previous.snapshot.catalogVersion != exported.catalogVersion || previous.snapshot.deferredNames != p.deferredNames {
		p.catalogHistory[p.catalogRevision.Load()%catalogHistorySize] = previous.freshAsOf
		p.catalogRevision.Add(1)
	}
	exported.lastBarrier, exported.deferredNames, exported.planEpoch, p.revocations = p.lastBarrier, p.deferredNames, p.planEpoch, nil
	next := state{snapshot: exported, position: position, freshAsOf: previous.freshAsOf, confirmed: previous.confirmed}
	next.hasBarrier = previous.hasBarrier && p.deferredNames != nil
	if previous.snapshot == nil || position < previous.position {
		// Earlier confirmations may refer to another history of the primary.
		next.freshAsOf, next.confirmed = 0, confirmation{}
		p.confirmations.reset(Now())
		p.heartbeatSilence.Store(0)
		p.demandHeartbeat()
	}
	next.freshAsOf = max(next.freshAsOf, p.confirmations.takeThrough(position))
	p.replaceState(next)
	p.exporters.markNewest(exported.exporter)
	return nil
}

// ConfirmFresh records that every commit before RequestHeartbeat(token) is at or before position.
func (p *Publisher) ConfirmFresh(token uint64, position change.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := *p.state.Load()
	received := confirmation{requestedAt: Instant(token), position: position}
	p.suspension.addConfirmation(received)
	p.logChange.addConfirmation(received)
	if next.snapshot == nil || token > uint64(Now()) || !p.confirmations.add(received) {
		return
	}
	if received.requestedAt > next.confirmed.requestedAt {
		next.confirmed = received
		p.heartbeatSilence.Store(0)
	}
	next.freshAsOf = max(next.freshAsOf, p.confirmations.takeThrough(next.position))
	p.replaceState(next)
}

// Withdraw refuses all reads with reason until the next Publish, interrupts running readers,
// closes the exporters and forgets freshness. It does not wait for the store.
func (p *Publisher) Withdraw(reason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.withdrawalCount++
	p.replaceState(state{reason: reason})
	p.revokeLeases(&RevokedError{Reason: reason})
	p.exporters.closeAll()
}

// CatalogRevision increases before a snapshot is published whose definitions may differ from the previous one's.
func (p *Publisher) CatalogRevision() uint64 { return p.catalogRevision.Load() }

// GetCatalogFreshness returns the latest time at which the primary is known to have had the definitions of
// a catalog revision. isKnown is false if the revision is too old.
func (p *Publisher) GetCatalogFreshness(revision uint64) (freshAsOf Instant, isKnown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if age := p.catalogRevision.Load() - revision; age > 0 {
		return p.catalogHistory[revision%catalogHistorySize], age <= catalogHistorySize
	}
	return p.state.Load().freshAsOf, true
}

// GetStatus returns the position and staleness of the newest snapshot.
func (p *Publisher) GetStatus() Status {
	current := p.state.Load()
	status := Status{Published: current.snapshot != nil, Position: current.position, Reason: current.reason, IsSuspended: current.reason == suspensionReason}
	if current.freshAsOf != 0 {
		status.Staleness, status.StalenessKnown = Now().Sub(current.freshAsOf), true
	}
	return status
}

// replaceState requires mutex.
func (p *Publisher) replaceState(next state) {
	next.replaced = make(chan struct{})
	close(p.state.Swap(&next).replaced)
}

// revokeLeases requires mutex.
func (p *Publisher) revokeLeases(cause *RevokedError) {
	for lease := range p.leases {
		if !lease.isRevoked {
			lease.isRevoked = true
			lease.reader.Interrupt(cause)
		}
	}
}
