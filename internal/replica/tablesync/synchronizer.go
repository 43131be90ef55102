package tablesync

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply"
	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/relay"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
	"slipstream/internal/store"
	"slipstream/internal/watchdog"
)

const (
	minCopyRetryDelay = 100 * time.Millisecond
	maxCopyRetryDelay = 30 * time.Second
	// tableStatePollPeriod lets the copy of a small table end within a reader's default wait_timeout.
	tableStatePollPeriod = 100 * time.Millisecond
)

// Node is what a Synchronizer needs from its replica.
type Node interface {
	// NewRelayConfig is for a subscriber that is no node of the fleet. It prefers the relay that the main engine reads.
	NewRelayConfig() relay.ClientConfig
	NewSeedConfig() seed.Config
	// GetLineage returns the one that the main engine follows. NewRelayConfig accepts only the relays of its run.
	GetLineage() change.Lineage
	// ListPeers returns the gateway addresses of the other replicas of history.
	ListPeers(ctx context.Context, history change.History) []string
	// ConfirmPrimarySnapshot fails unless the log continues a snapshot of the primary's postmaster that started at startTime.
	ConfirmPrimarySnapshot(ctx context.Context, history change.History, position change.Position, startTime time.Time) error
	// IsFresh reports whether a read with the default freshness requirement would be served.
	IsFresh() bool
	// HasCommitsUntil reports whether the published snapshot is known to have all that the primary committed before end.
	HasCommitsUntil(end time.Time) bool
	// RunWithLockPriority calls run with a connection to the store, and meanwhile ends the sessions that block it.
	RunWithLockPriority(ctx context.Context, database string, run func(*pgx.Conn) error) error
	// RequireImage follows a change of the store that the log does not have.
	RequireImage()
	// ReportActivity says whether a copy or a catch-up is running, and the failure of one that will be repeated.
	ReportActivity(isBusy bool, failure error)
	// RefreshTableStatus follows a change of the tables that are not ready.
	RefreshTableStatus(ctx context.Context, conn *pgx.Conn) error
}

// Config has the constants of a Synchronizer.
type Config struct {
	// Store has the Server, Database, Schema and AmbiguousKeys of the catch-ups.
	Store          store.Config
	SpillDirectory string
	Logger         *slog.Logger
}

// Synchronizer schedules the copies and catch-ups of one running store. It outlasts a restart of the main engine.
type Synchronizer struct {
	node     Node
	config   Config
	leader   leadingEngine
	backlogs backlogQueue
	// copyRequests wakes an idle slot that copies tables of any size, and smallCopyRequests wakes smallCopySlot.
	copyRequests, smallCopyRequests chan struct{}
	// mutex guards slots.
	mutex sync.Mutex
	slots [slotCount]slotState
	// claimMutex serializes claimTables, which reads the store, and guards sizes.
	claimMutex sync.Mutex
	sizes      sizeClassifier
	// confirmedStartTime identifies, in Unix microseconds, the primary's postmaster that has passed ConfirmPrimarySnapshot.
	confirmedStartTime atomic.Int64
}

// Each goroutine of a Synchronizer has a store.Config.AuxiliarySlot. The first ones and the last one copy, and the others apply backlogs.
const (
	// maxRunningCopies lets a copy run beside a long one.
	maxRunningCopies = 2
	// smallCopySlot copies only small tables, while the other copying slots are taken.
	smallCopySlot = maxRunningCopies + maxRunningBacklogs
	slotCount     = smallCopySlot + 1
	// smallCopyOpenTime is the least time for which a copy of small tables waits for a source. A large table can keep requesting a slot.
	smallCopyOpenTime = 5 * time.Second
)

// slotState is the state of one goroutine of a Synchronizer.
type slotState struct {
	isBusy bool
	// tables are those that it copies, or tries again after failure.
	tables  []tablestate.Table
	failure error
}

// New returns a Synchronizer that is idle until Run and SetEngine have been called.
func New(node Node, config Config) *Synchronizer {
	return &Synchronizer{node: node, config: config, copyRequests: make(chan struct{}, 1), smallCopyRequests: make(chan struct{}, 1)}
}

// CountMaxSessions returns the most sessions that the catch-ups of a Synchronizer open on the store.
func CountMaxSessions() int {
	return slotCount * apply.CountMaxSessions(catchUpMaxWorkers, catchUpMaxWorkers/stream.MaxResumeFactor+1)
}

// SetEngine follows each start of the main engine.
func (s *Synchronizer) SetEngine(engine *apply.Engine) { s.leader.setEngine(engine) }

// Close releases the queued backlogs. It follows the end of Run and of the main engine.
func (s *Synchronizer) Close() { s.backlogs.discardBacklogs() }

// WatchTableStates requests a copy while a table needs one, and finds the recorded catch-ups.
func (s *Synchronizer) WatchTableStates(ctx context.Context, conn *pgx.Conn) error {
	return notify.RepeatPeriodically(ctx, tableStatePollPeriod, func() error {
		if hasCandidate, err := tablestate.HasCopyingTable(ctx, conn); !hasCandidate {
			return err
		}
		if err := s.queueRecordedCatchUps(ctx, conn); err != nil {
			return err
		}
		tables, err := s.listUnclaimedTables(ctx, conn)
		if len(tables) > 0 {
			if notify.Wake(s.copyRequests); !s.hasFreeCopySlot() {
				notify.Wake(s.smallCopyRequests)
			}
		}
		return err
	})
}

// updateSlot also updates the node's status.
func (s *Synchronizer) updateSlot(slot int, update func(*slotState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.slots[slot])
	var overall slotState
	for _, state := range s.slots {
		overall.isBusy, overall.failure = overall.isBusy || state.isBusy, cmp.Or(state.failure, overall.failure)
	}
	s.node.ReportActivity(overall.isBusy, overall.failure)
}

func (s *Synchronizer) setSlotBusy(slot int, isBusy bool) {
	s.updateSlot(slot, func(state *slotState) { state.isBusy = isBusy })
}

func (s *Synchronizer) listClaimedTables() (tables []tablestate.Table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.slots {
		tables = append(tables, state.tables...)
	}
	return tables
}

func (s *Synchronizer) isClaimed(table tablestate.Table) bool {
	return slices.ContainsFunc(s.listClaimedTables(), func(claimed tablestate.Table) bool { return claimed.ID == table.ID })
}

// Run copies tables and applies backlogs until ctx ends, or until a failure needsApplyRestart.
func (s *Synchronizer) Run(ctx context.Context) error {
	if err := s.leader.waitUntilRecovered(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for slot := range slotCount {
		group.Go(func() error {
			defer s.updateSlot(slot, func(state *slotState) { *state = slotState{} })
			if slot < maxRunningCopies || slot == smallCopySlot {
				return s.runCopies(ctx, slot)
			}
			return s.applyBacklogs(ctx, slot)
		})
	}
	return group.Wait()
}

// needsApplyRestart reports whether the store has to be restarted, an index dropped or the table refused.
func needsApplyRestart(err error) bool {
	return errors.Is(err, watchdog.ErrHung) || pgclient.IsRejectedEntry(err) || errors.As(err, &change.InexactRowError{})
}

func (s *Synchronizer) runCopies(ctx context.Context, slot int) error {
	var choice sourceChoice
	for failureCount, outdatedCount, isIdle := 0, 0, true; ctx.Err() == nil; {
		if isIdle && !s.waitForWork(ctx, slot) {
			return ctx.Err()
		}
		s.waitUntilFresh(ctx)
		isIdle = false
		err := s.node.RunWithLockPriority(ctx, s.config.Store.Database, func(conn *pgx.Conn) error {
			attempt, err := s.claimTables(ctx, conn, slot, failureCount)
			if isIdle = err == nil && len(attempt.tables) == 0; isIdle || err != nil {
				return err
			}
			attempt.prefersPrimary = choice.beginAttempt(attempt.tables)
			return s.copyTables(ctx, conn, attempt)
		})
		s.updateSlot(slot, func(state *slotState) { state.isBusy, state.failure = false, err })
		if err == nil || ctx.Err() != nil {
			failureCount, outdatedCount, choice = 0, 0, sourceChoice{}
			continue
		}
		if needsApplyRestart(err) {
			return err
		}
		s.config.Logger.Warn("a table copy will be repeated", "reason", err)
		choice.recordFailure(err)
		delay := min(minCopyRetryDelay<<min(failureCount-outdatedCount, 10), maxCopyRetryDelay)
		if failureCount++; errors.Is(err, errCopyOutdated) { // Most of the time until the next schema change is left for the copy.
			delay, outdatedCount = minCopyRetryDelay, failureCount
		}
		notify.Sleep(ctx, delay)
	}
	return ctx.Err()
}

// waitForWork returns false when ctx ends.
func (s *Synchronizer) waitForWork(ctx context.Context, slot int) bool {
	requests := s.copyRequests
	if slot == smallCopySlot {
		requests = s.smallCopyRequests
	}
	select {
	case <-ctx.Done():
		return false
	case <-requests:
		return true
	}
}

// hasFreeCopySlot ignores smallCopySlot.
func (s *Synchronizer) hasFreeCopySlot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.slots[:maxRunningCopies], func(state slotState) bool { return len(state.tables) == 0 })
}

// listUnclaimedTables returns the tables in tablestate.Copying that have no valid record of a catch-up, and that no slot copies.
func (s *Synchronizer) listUnclaimedTables(ctx context.Context, conn *pgx.Conn) ([]tablestate.Table, error) {
	// The first list has the catch-ups that end while the tables are loaded, and the second those that begin.
	earlierRecords, err := store.ListCatchUps(ctx, conn)
	if err != nil {
		return nil, err
	}
	tables, err := tablestate.LoadUnavailableTables(ctx, conn)
	if err != nil {
		return nil, err
	}
	deferred, err := tablestate.ListDeferredCopies(ctx, conn)
	if err != nil {
		return nil, err
	}
	records, err := store.ListCatchUps(ctx, conn)
	if err != nil {
		return nil, err
	}
	records = append(records, earlierRecords...)
	return slices.DeleteFunc(tables, func(table tablestate.Table) bool {
		hasRecord := slices.ContainsFunc(records, func(record backlog.Record) bool { return slices.Contains(record.Tables, table.ID) })
		return table.State != tablestate.Copying || table.Cause == tablestate.CauseLaterSnapshot || hasRecord || s.isClaimed(table) || slices.Contains(deferred, table.ID)
	}), nil
}

// copyAttempt is the work of one call of copyTables.
type copyAttempt struct {
	slot   int
	tables []tablestate.Table
	// isConcurrent is set if another slot has tables. The status shows the progress of that one.
	isConcurrent, prefersPrimary bool
	// omitsFinishing is set after repeated failures. DDL would keep ending an index build, which cannot be resumed.
	omitsFinishing bool
	// minOpenTime is the time for which openSourceUntilRequest ignores requests.
	minOpenTime time.Duration
}

// claimTables replaces the tables of a slot that has had failureCount consecutive failures.
func (s *Synchronizer) claimTables(ctx context.Context, conn *pgx.Conn, slot, failureCount int) (copyAttempt, error) {
	s.claimMutex.Lock()
	defer s.claimMutex.Unlock()
	s.updateSlot(slot, func(state *slotState) { state.tables = nil })
	tables, err := s.listUnclaimedTables(ctx, conn)
	var minOpenTime time.Duration
	// The tables of one attempt become ready together, so the small ones get their own. After failures, each table gets its turn below.
	if slot == smallCopySlot || len(tables) > 1 && failureCount <= 1 {
		if small := s.sizes.selectSmallTables(ctx, s.node.NewSeedConfig().PrimaryDSN, tables); slot == smallCopySlot || len(small) > 0 {
			tables, minOpenTime = small, smallCopyOpenTime
		}
	}
	if len(tables) == 0 {
		return copyAttempt{}, err
	}
	if failureCount > 1 {
		// One table that cannot be copied must not hold back the others. Each is tried with both sources.
		tables = tables[failureCount/2%len(tables):][:1]
	}
	attempt := copyAttempt{slot: slot, tables: tables, isConcurrent: len(s.listClaimedTables()) > 0, omitsFinishing: failureCount > 1, minOpenTime: minOpenTime}
	s.updateSlot(slot, func(state *slotState) { state.isBusy, state.tables = true, tables })
	return attempt, s.node.RefreshTableStatus(ctx, conn)
}
