package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/gateway"
	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/relay"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed"
	"slipstream/internal/watchdog"
)

const (
	positionPollPeriod = 2 * time.Millisecond
	minCopyRetryDelay  = 100 * time.Millisecond
	maxCopyRetryDelay  = 30 * time.Second
	// tableStatePollPeriod lets the copy of a small table end within a reader's default wait_timeout.
	tableStatePollPeriod = 100 * time.Millisecond
	// freshnessTimeout bounds the wait of a stale replica before it tries a copy anyway.
	freshnessTimeout = 30 * time.Second
	// primarySnapshotTimeout bounds the time for which a copy's snapshot holds back the primary's vacuum while
	// the engine is still behind it. positionTimeout is that bound for a peer's snapshot and for a verification.
	primarySnapshotTimeout = 5 * time.Second
	positionTimeout        = 2 * time.Minute
)

// errCopyOutdated ends a copy whose tables were changed by DDL. It is no failure: a new copy follows.
var errCopyOutdated = errors.New("a schema change has made the copy invalid")

// tableCopier moves tables from schema.TableCopying to schema.TableReady while the engine keeps
// applying and the other tables keep serving. The engine and readers ignore such a table, so
// nothing that happens to it matters until the last step, and a crash only repeats the copy.
//
//  1. Note each table's generation, then take a snapshot of a peer or of the primary, at a
//     position P that is not before the engine's.
//  2. When the engine has passed P, copy the tables whose generation is still the same. No DDL
//     lies between the note and P, so the store's definition is the snapshot's.
//  3. A second engine applies their changes after P, never passing the first (catchup.go).
//  4. Between two commits of the first engine, the second reaches the same position, and the
//     tables become ready if their generation is still the same.
//
// A table for which a commit has postponed rows begins with step 3 (backlog.go), and waits for no copy.
type tableCopier struct {
	*node
	leader   leadingEngine
	database string
	backlogs backlogQueue
	// smallCopyRequests wakes smallCopySlot.
	smallCopyRequests chan struct{}
	// slots are guarded by node.mutex.
	slots [slotCount]slotState
	// claimMutex serializes claimTables, which reads the store, and guards sizes.
	claimMutex sync.Mutex
	sizes      sizeClassifier
	// confirmedStartTime identifies, in Unix microseconds, the primary's postmaster that has passed confirmPrimarySnapshot.
	confirmedStartTime atomic.Int64
}

// Each goroutine of a tableCopier has a store.Config.AuxiliarySlot. The first ones and the last one copy, and the others apply backlogs.
const (
	// maxRunningCopies lets a copy run beside a long one.
	maxRunningCopies = 2
	// smallCopySlot copies only small tables, while the other copying slots are taken.
	smallCopySlot = maxRunningCopies + maxRunningBacklogs
	slotCount     = smallCopySlot + 1
	// smallCopyOpenTime is the least time for which a copy of small tables waits for a source. A large table can keep requesting a slot.
	smallCopyOpenTime = 5 * time.Second
)

// slotState is the state of one goroutine of a tableCopier.
type slotState struct {
	isBusy bool
	// tables are those that it copies, or tries again after failure.
	tables  []tablestate.Table
	failure error
}

// requestTableCopy makes the copier look for work.
func (n *node) requestTableCopy() {
	select {
	case n.tableCopyRequests <- struct{}{}:
	default:
	}
}

// watchTableStates requests a copy while a table needs one.
func (c *tableCopier) watchTableStates(ctx context.Context, conn *pgx.Conn) error {
	return notify.RepeatPeriodically(ctx, tableStatePollPeriod, func() error {
		if hasCandidate, err := tablestate.HasCopyingTable(ctx, conn); !hasCandidate {
			return err
		}
		tables, err := c.listUnclaimedTables(ctx, conn)
		if len(tables) > 0 {
			if c.requestTableCopy(); !c.hasFreeCopySlot() {
				notify.Wake(c.smallCopyRequests)
			}
		}
		return err
	})
}

// updateSlot also updates the node's status.
func (c *tableCopier) updateSlot(slot int, update func(*slotState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.slots[slot])
	c.isCopyingTables, c.tableCopyError = false, nil
	for _, state := range c.slots {
		if c.isCopyingTables = c.isCopyingTables || state.isBusy; state.failure != nil {
			c.tableCopyError = state.failure
		}
	}
}

func (c *tableCopier) setSlotBusy(slot int, isBusy bool) {
	c.updateSlot(slot, func(state *slotState) { state.isBusy = isBusy })
}

func (c *tableCopier) listClaimedTables() (tables []tablestate.Table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, state := range c.slots {
		tables = append(tables, state.tables...)
	}
	return tables
}

func (c *tableCopier) isClaimed(table tablestate.Table) bool {
	return slices.ContainsFunc(c.listClaimedTables(), func(claimed tablestate.Table) bool { return claimed.ID == table.ID })
}

// run copies tables and applies backlogs until ctx ends, or until a failure needsApplyRestart.
func (c *tableCopier) run(ctx context.Context) error {
	if _, err := c.leader.waitForSuccessor(ctx, nil); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for slot := range slotCount {
		group.Go(func() error {
			defer c.updateSlot(slot, func(state *slotState) { *state = slotState{} })
			if slot < maxRunningCopies || slot == smallCopySlot {
				return c.runCopies(ctx, slot)
			}
			return c.applyBacklogs(ctx, slot)
		})
	}
	return group.Wait()
}

// needsApplyRestart reports whether the store has to be restarted, an index dropped or the table refused.
func needsApplyRestart(err error) bool {
	return errors.Is(err, watchdog.ErrHung) || pgclient.IsRejectedEntry(err) || errors.As(err, &change.InexactRowError{})
}

func (c *tableCopier) runCopies(ctx context.Context, slot int) error {
	for failureCount, isIdle := 0, true; ctx.Err() == nil; {
		if isIdle && !c.waitForWork(ctx, slot) {
			return ctx.Err()
		}
		c.waitUntilFresh(ctx)
		isIdle = false
		err := c.runWithLockPriority(ctx, c.database, func(conn *pgx.Conn) error {
			attempt, err := c.claimTables(ctx, conn, slot, failureCount)
			if isIdle = err == nil && len(attempt.tables) == 0; isIdle || err != nil {
				return err
			}
			return c.copyTables(ctx, conn, attempt)
		})
		c.updateSlot(slot, func(state *slotState) { state.isBusy, state.failure = false, err })
		if err == nil || ctx.Err() != nil {
			failureCount = 0
			continue
		}
		if needsApplyRestart(err) {
			return err
		}
		c.logger.Warn("a table copy will be repeated", "reason", err)
		delay := min(minCopyRetryDelay<<min(failureCount, 10), maxCopyRetryDelay)
		if failureCount++; errors.Is(err, errCopyOutdated) {
			delay = min(delay, time.Second)
		}
		notify.Sleep(ctx, delay)
	}
	return ctx.Err()
}

// waitForWork returns false when ctx ends.
func (c *tableCopier) waitForWork(ctx context.Context, slot int) bool {
	requests := c.tableCopyRequests
	if slot == smallCopySlot {
		requests = c.smallCopyRequests
	}
	select {
	case <-ctx.Done():
		return false
	case <-requests:
		return true
	}
}

// hasFreeCopySlot ignores smallCopySlot.
func (c *tableCopier) hasFreeCopySlot() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.slots[:maxRunningCopies], func(state slotState) bool { return len(state.tables) == 0 })
}

// listUnclaimedTables returns the tables in schema.TableCopying for which no backlog is queued or running, and that no slot copies.
func (c *tableCopier) listUnclaimedTables(ctx context.Context, conn *pgx.Conn) ([]tablestate.Table, error) {
	tables, err := tablestate.LoadUnavailableTables(ctx, conn)
	return slices.DeleteFunc(tables, func(table tablestate.Table) bool {
		return table.State != tablestate.Copying || c.backlogs.hasBacklog(table) || c.isClaimed(table)
	}), err
}

// listTablesToCopy includes a table that is catching up only if its backlog is lost.
func (c *tableCopier) listTablesToCopy(ctx context.Context, conn *pgx.Conn) ([]tablestate.Table, error) {
	earlier, err := c.listUnclaimedTables(ctx, conn)
	if !slices.ContainsFunc(earlier, tablestate.Table.IsCatchingUp) {
		return earlier, err
	}
	// The engine hands a backlog over only after its commit.
	if err := c.leader.runBetweenCommits(ctx, func(change.Position) error { return nil }); err != nil {
		return nil, err
	}
	earlier = slices.DeleteFunc(earlier, c.backlogs.hasBacklog)
	tables, err := c.listUnclaimedTables(ctx, conn)
	return slices.DeleteFunc(tables, func(table tablestate.Table) bool {
		return table.IsCatchingUp() && !slices.ContainsFunc(earlier, func(other tablestate.Table) bool { return getBacklogKey(other) == getBacklogKey(table) })
	}), err
}

// copyAttempt is the work of one call of copyTables.
type copyAttempt struct {
	slot   int
	tables []tablestate.Table
	// isConcurrent is set if another slot has tables. The status shows the progress of that one.
	isConcurrent, prefersPrimary bool
	// minOpenTime is the time for which openSourceUntilRequest ignores requests.
	minOpenTime time.Duration
}

// claimTables replaces the tables of a slot that has had failureCount consecutive failures.
func (c *tableCopier) claimTables(ctx context.Context, conn *pgx.Conn, slot, failureCount int) (copyAttempt, error) {
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	c.updateSlot(slot, func(state *slotState) { state.tables = nil })
	tables, err := c.listTablesToCopy(ctx, conn)
	var minOpenTime time.Duration
	// The tables of one attempt become ready together, so the small ones get their own. After failures, each table gets its turn below.
	if slot == smallCopySlot || len(tables) > 1 && failureCount <= 1 {
		if small := c.sizes.selectSmallTables(ctx, c.config.PrimaryDSN, tables); slot == smallCopySlot || len(small) > 0 {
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
	// A peer that fails in mid-copy must not prevent the copy for good.
	attempt := copyAttempt{slot: slot, tables: tables, isConcurrent: len(c.listClaimedTables()) > 0, prefersPrimary: failureCount%2 == 1, minOpenTime: minOpenTime}
	c.updateSlot(slot, func(state *slotState) { state.isBusy, state.tables = true, tables })
	return attempt, c.listUnavailableTables(ctx, conn)
}

// openSourceUntilRequest is openSource, which can wait long for the tables' writers. If no slot is left for another table, its
// request ends that wait without a source or an error, and the next attempt takes whichever tables have no writer.
func (c *tableCopier) openSourceUntilRequest(ctx context.Context, hold *relay.RetentionHold, attempt copyAttempt) (*seed.TableCopy, error) {
	if !attempt.isConcurrent {
		return c.openSource(ctx, hold, attempt)
	}
	openCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if !notify.Sleep(openCtx, attempt.minOpenTime) {
			return
		}
		select {
		case <-c.tableCopyRequests: // watchTableStates repeats the request.
			cancel()
		case <-openCtx.Done():
		}
	}()
	source, err := c.openSource(openCtx, hold, attempt)
	if err != nil && openCtx.Err() != nil {
		return nil, ctx.Err()
	}
	return source, err
}

func (c *tableCopier) copyTables(ctx context.Context, conn *pgx.Conn, attempt copyAttempt) error {
	startTime := time.Now()
	hold, err := relay.Hold(ctx, c.newAuxiliaryRelayConfig("table copy"))
	if err != nil {
		return err
	}
	defer hold.Close()
	source, err := c.openSourceUntilRequest(ctx, hold, attempt)
	if source == nil {
		return err
	}
	defer source.Close()
	timeout := positionTimeout
	if source.IsFromPrimary() {
		timeout = primarySnapshotTimeout
	}
	if err := waitUntilCommitted(ctx, &c.leader, source.Position, timeout); err != nil {
		return err
	}
	if source.IsFromPrimary() && c.confirmedStartTime.Load() != source.PrimaryStartTime.UnixMicro() {
		confirmCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if _, err := c.confirmPrimarySnapshot(confirmCtx, source.History, source.Position, source.PrimaryStartTime); err != nil {
			return fmt.Errorf("confirm the source of the copy: %w", err)
		}
		c.confirmedStartTime.Store(source.PrimaryStartTime.UnixMicro())
	}
	guard, err := newDefinitionGuard(ctx, conn, source.Tables)
	if err != nil {
		return err
	}
	if len(guard.tables) > 0 {
		c.logger.Info("copying tables", "tables", listTableNames(guard.tables), "source", source.Source, "position", source.Position)
		if guard.tables, err = source.Run(ctx, c.database, guard.tables); err != nil {
			return err
		}
	}
	if len(guard.tables) == 0 {
		return errCopyOutdated
	}
	if err := c.catchUp(ctx, guard, apply.Backlog{History: source.History, Position: source.Position}, attempt.slot); err != nil {
		return fmt.Errorf("apply the changes since the copy: %w", err)
	}
	c.logger.Info("copied tables", "tables", listTableNames(guard.tables), "duration", time.Since(startTime).Round(time.Millisecond))
	return c.listUnavailableTables(ctx, conn)
}

func (c *tableCopier) openSource(ctx context.Context, hold *relay.RetentionHold, attempt copyAttempt) (*seed.TableCopy, error) {
	config, tables := c.newSeedConfig(), attempt.tables
	if attempt.isConcurrent {
		config.Progress = nil
	}
	config.FilterByLog = c.newAuxiliaryRelayConfig("table copy").ListUnchangedTables
	// An operator requests a copy when rows are in doubt, and a peer can have the same ones.
	if !slices.ContainsFunc(tables, func(table tablestate.Table) bool { return table.Cause.NeedsPrimary() }) {
		config.ListPeers = func(ctx context.Context) []string { return c.listPeers(ctx, hold.History) }
		// GetCommitted can still precede the schema change that made the copy necessary.
		if err := c.leader.runBetweenCommits(ctx, func(position change.Position) error {
			config.MinimumPosition = max(hold.CompleteFrom, position)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	source, err := seed.BeginTableCopy(ctx, config, tables, attempt.prefersPrimary)
	if err == nil && !source.IsFromPrimary() && source.History != hold.History {
		source.Close()
		return nil, fmt.Errorf("the %s has history %+v, but the relay has %+v", source.Source, source.History, hold.History)
	}
	return source, err
}

// waitUntilFresh delays a copy while the engine has a backlog, which it would have to apply before the snapshot can be read.
func (c *tableCopier) waitUntilFresh(ctx context.Context) {
	deadline := time.Now().Add(freshnessTimeout)
	for ctx.Err() == nil && time.Now().Before(deadline) && !isFresh(c.publisher.GetStatus(), gateway.DefaultMaxStaleness) {
		time.Sleep(10 * positionPollPeriod)
	}
}

func waitUntilCommitted(ctx context.Context, engine interface{ GetCommitted() change.Position }, position change.Position, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); engine.GetCommitted() < position; time.Sleep(positionPollPeriod) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the replica is at %s and did not reach the snapshot's position %s within %s", engine.GetCommitted(), position, timeout)
		}
	}
	return nil
}

// listPeers returns the gateway addresses of the other replicas that the relays of history serve at present.
func (n *node) listPeers(ctx context.Context, history change.History) []string {
	peers := n.newRelayConfig().ListPeers(ctx, history)
	return slices.DeleteFunc(peers, func(peer string) bool { return peer == n.gateway.Address() })
}

// newAuxiliaryRelayConfig is for a subscriber that is neither a peer for seeds nor a node of the fleet.
func (n *node) newAuxiliaryRelayConfig(purpose string) relay.ClientConfig {
	config := n.newRelayConfig()
	config.Name, config.GatewayAddress, config.AdminURL = config.Name+" "+purpose, "", ""
	return config
}

func listTableNames(tables []tablestate.Table) []string {
	names := make([]string, len(tables))
	for index, table := range tables {
		names[index] = table.FormatName()
	}
	return names
}
