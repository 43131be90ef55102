package apply

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

// This file has the leader's side of the deferred queue, and deferredqueue.go that of its session. The package's comment has the invariants.

const (
	// DefaultMaxSchemaWork is the default of Config.MaxSchemaWork.
	DefaultMaxSchemaWork = 250 * time.Millisecond
	// tableWork is about the time of a truncation or a change.TableAction.
	tableWork = 2 * time.Millisecond
	// minSeriesCommits exceeds the audits that follow one command.
	minSeriesCommits = 6
	// seriesCommitWork bounds the time that is assumed for each waiting commit of a series. It is that of a command on one table.
	seriesCommitWork = 11 * time.Millisecond
	// maxRepetitions is the number of times that a transaction can discard its own rows without counting as a loop.
	maxRepetitions = 4
	// maxDeferredCommitBytes bounds the leader's work on one deferred commit, and maxDeferredBytes the queue's memory.
	maxDeferredCommitBytes, maxDeferredBytes = 64 << 20, 192 << 20
)

// DeferralStore is a Store that can keep the deferred queue.
type DeferralStore interface {
	// EstimateSchemaWork returns about the time that ChangeSchema needs for payload.
	EstimateSchemaWork(payload []byte) time.Duration
	// UnfoldLoads returns a transaction's changes in a form that a serialWriter can apply, if there is one.
	UnfoldLoads(changes []byte) (unfolded []byte, isPossible bool)
	// ListBlockers returns sessions that hold a lock which payloads, or a truncation of tables, will need. reader has no transaction.
	ListBlockers(ctx context.Context, reader Session, payloads [][]byte, tables []change.TableID) ([]SessionID, error)
	NewScope() DeferralScope
	// ConnectDeferred is Connect for a session whose schema changes neither suspend nor resume snapshots.
	ConnectDeferred(ctx context.Context) (Session, error)
	// SaveDeferred commits records of commits, and makes the store refuse scans of addedTables. writer has no transaction.
	SaveDeferred(ctx context.Context, writer Session, commits []change.DeferredCommit, addedTables []change.TableID) error
	// ReleaseDeferredTables ends those refusals for later snapshots. The queue is empty, and writer has no transaction.
	ReleaseDeferredTables(ctx context.Context, writer Session) error
	// CommitDeferred commits the transaction of writer together with the removal of the records from first through last.
	CommitDeferred(ctx context.Context, writer Session, first, last change.Position) error
	// RecoverDeferred removes the records after decided, and returns the others in order.
	RecoverDeferred(ctx context.Context, writer Session, decided change.Position) ([]change.DeferredCommit, error)
}

// DeferralScope holds the objects that the deferred schema changes concern.
type DeferralScope interface {
	// PlanExtension returns what deferring payloads, and other changes of tables, would add. The error can wrap
	// change.ErrNotDeferrable. reader has no transaction.
	PlanExtension(ctx context.Context, reader Session, payloads [][]byte, tables []change.TableID) (*change.ScopeExtension, error)
}

// DeferralPublisher keeps readers from the objects of a DeferralScope.
type DeferralPublisher interface {
	// DeferNames makes names unusable on the next snapshot and all later ones, until EndDeferral.
	DeferNames(names []change.NameGroup)
	EndDeferral()
	// BeginPlanEpoch makes readers plan their statements again on the next snapshot. The store refuses a scan only in planning.
	BeginPlanEpoch()
	// BeginBarrier is a change.Barrier that may run during Publisher.Publish.
	BeginBarrier(ctx context.Context, scope change.BarrierScope) error
}

// deferral is the leader's state from the first deferred commit until the queue is empty again.
type deferral struct {
	scope DeferralScope
	// tables are the relations of scope.
	tables map[change.TableID]bool
	// staged, stagedNames and stagedTables belong to the unit that the leader is about to commit.
	staged       []deferredCommit
	stagedNames  []change.NameGroup
	stagedTables []change.TableID
	byteCount    int
}

// leaderRound describes the catalog changes among the commits that the leader has taken from the inbox together.
// Rounds grow if a series of those outpaces it.
type leaderRound struct {
	// catalogCommitCount counts those that remain, and schemaWork is the time that the others have taken.
	catalogCommitCount int
	schemaWork         time.Duration
}

func newLeaderRound(commits []queuedCommit) (round leaderRound) {
	for index := range commits {
		if commits[index].summary.ChangesCatalog {
			round.catalogCommitCount++
		}
	}
	return round
}

// commitOutline is what decides whether a transaction is deferred.
type commitOutline struct {
	// payloads are the primary's schema changes.
	payloads [][]byte
	// tables are truncated, or have a change.TableAction. rowCounts are those of all tables.
	tables    []change.TableID
	rowCounts map[change.TableID]int
	work      time.Duration
	// isBlocked is the result of hasSparedBlocker.
	isBlocked bool
}

func (e *Engine) outlineCommit(ctx context.Context, changes []byte) (outline commitOutline, _ error) {
	outline.rowCounts = map[change.TableID]int{}
	err := change.VisitChanges(changes, func(next *change.Change) error {
		switch next.Op {
		case change.OpTruncate:
			outline.tables, outline.work = append(outline.tables, next.Table), outline.work+tableWork
		case change.OpSchema:
			if selection, err := backlog.ParseSelection(next.Payload); selection != nil || err != nil {
				return err
			} else if action, err := change.ParseTableAction(next.Payload); err != nil {
				return err
			} else if action != nil {
				outline.tables, outline.work = append(outline.tables, action.Table), outline.work+tableWork
			} else {
				outline.payloads, outline.work = append(outline.payloads, next.Payload), outline.work+e.deferralStore.EstimateSchemaWork(next.Payload)
			}
		default:
			outline.rowCounts[next.Table]++
		}
		return nil
	})
	if err == nil {
		outline.isBlocked, err = e.hasSparedBlocker(ctx, outline)
	}
	return outline, err
}

// hasDiscardingLoop reports whether the transaction repeatedly loads or truncates one table, or writes tables that it drops.
func (o commitOutline) hasDiscardingLoop(extension *change.ScopeExtension) bool {
	emptyingCounts, droppedCount := map[change.TableID]int{}, 0
	for _, id := range slices.Concat(o.tables, extension.LoadedTables) {
		if emptyingCounts[id]++; emptyingCounts[id] > maxRepetitions {
			return true
		}
	}
	for _, id := range extension.DroppedTables {
		if o.rowCounts[id] > 0 || emptyingCounts[id] > 0 {
			droppedCount++
		}
	}
	return droppedCount > maxRepetitions
}

// mayDefer reports whether the commit at position may begin a deferral.
func (e *Engine) mayDefer(position change.Position) bool {
	return e.deferralStore != nil && e.config.Deferral != nil && position > e.config.ReplayEnd
}

// needsDeferral reports whether a transaction that changes the catalog would keep the leader for too long, alone or as part of a series.
func (e *Engine) needsDeferral(outline commitOutline) bool {
	roundWork := e.round.schemaWork + time.Duration(e.round.catalogCommitCount)*min(outline.work, seriesCommitWork)
	isInSeries := e.round.catalogCommitCount >= minSeriesCommits && roundWork > e.config.MaxSchemaWork
	return e.deferral != nil || outline.work > e.config.MaxSchemaWork || isInSeries || outline.isBlocked
}

// planDeferral returns nil unless the transaction needs to be deferred, and can be. accept begins or extends the deferral.
func (e *Engine) planDeferral(ctx context.Context, outline commitOutline) (_ *change.ScopeExtension, accept func(), _ error) {
	if !e.needsDeferral(outline) {
		return nil, nil, nil
	}
	extended := e.deferral
	if extended == nil {
		extended = &deferral{scope: e.deferralStore.NewScope(), tables: map[change.TableID]bool{}}
	}
	sessions, err := e.acquireBatchSessions(ctx, 0, 1)
	if err != nil {
		return nil, nil, err
	}
	var extension *change.ScopeExtension
	err = e.callStore("find the objects of a schema change", sessions, func() (err error) {
		extension, err = extended.scope.PlanExtension(ctx, sessions[0], outline.payloads, outline.tables)
		return err
	})
	if errors.Is(err, change.ErrNotDeferrable) {
		if e.deferral != nil || outline.work > e.config.MaxSchemaWork || outline.isBlocked {
			e.config.Logger.Info("all tables wait for a schema change", "reason", err)
		}
		return nil, nil, nil
	} else if err != nil || e.deferral == nil && len(extension.Tables) == 0 {
		return nil, nil, err
	}
	return extension, func() {
		extension.Accept()
		for _, id := range extension.Tables {
			extended.tables[id] = true
		}
		e.deferral, extended.stagedNames = extended, append(extended.stagedNames, extension.Names...)
		extended.stagedTables = append(extended.stagedTables, extension.Tables...)
	}, nil
}

// stageCommit adds to the next unit. extension is nil unless the commit changes the catalog.
func (e *Engine) stageCommit(staged deferredCommit, extension *change.ScopeExtension) {
	if staged.history = e.history; extension != nil {
		staged.addedTables = rowset.Catalog{}
		for _, id := range extension.Tables {
			staged.addedTables[id] = e.shared.Catalog[id]
		}
	}
	e.deferral.staged, e.deferral.byteCount = append(e.deferral.staged, staged), e.deferral.byteCount+len(staged.Changes)
}

// stageChanges stages the catalog changes of next and its rows of the deferred tables, and leaves it the others.
func (e *Engine) stageChanges(next *queuedCommit, extension *change.ScopeExtension) error {
	var deferred, kept []byte
	var deferredCount uint64
	if err := change.VisitChanges(next.Changes, func(visited *change.Change) error {
		if visited.ChangesCatalog() || e.deferral.tables[visited.Table] {
			deferred, deferredCount = visited.AppendTo(deferred), deferredCount+1
		} else {
			kept = visited.AppendTo(kept)
		}
		return nil
	}); err != nil || deferred == nil && next.stream == nil {
		return err
	}
	if deferred != nil { // A withdrawn stream has nothing to defer if savepoint rollbacks have undone its catalog changes.
		e.stageCommit(deferredCommit{DeferredCommit: change.DeferredCommit{Position: next.Position, Changes: deferred}}, extension)
	}
	if e.config.Counters.Changes.Add(deferredCount); kept == nil {
		e.config.Counters.Transactions.Add(1)
	}
	next.Changes, next.summary, next.stream = kept, rowset.Summary{}, nil
	return next.summary.Add(kept, e.shared.Catalog)
}

// deferCommit stages the part of next that the deferred queue has to apply, or else ends the deferral if there is one.
// Afterwards next is a commit like any other. mustFlush is set if it has to end its batch.
func (e *Engine) deferCommit(ctx context.Context, next *queuedCommit) (mustFlush bool, err error) {
	if e.deferral != nil && (next.startsLog || e.isDeferredQueueFull()) {
		if err := e.endDeferral(ctx); err != nil {
			return false, err
		}
	}
	var isStaged bool
	switch {
	case next.summary.ChangesCatalog && e.mayDefer(next.Position):
		isStaged, mustFlush, err = e.deferCatalogCommit(ctx, next)
	case e.deferral == nil:
		return false, nil
	case next.stream == nil:
		return false, e.stageChanges(next, nil)
	default:
		isStaged, err = e.deferStreamRows(ctx, next)
	}
	if err == nil && !isStaged && e.deferral != nil {
		err = e.endDeferral(ctx)
	}
	return mustFlush, err
}

// deferCatalogCommit also takes a stream of limited size, whose workers' work it discards. That spares the wait for its shadow tables.
func (e *Engine) deferCatalogCommit(ctx context.Context, next *queuedCommit) (isStaged, mustFlush bool, err error) {
	changes, sealed := next.Changes, next.stream
	if sealed != nil {
		if sealed.GetByteCount() > maxDeferredCommitBytes {
			return false, false, nil
		} else if changes, err = sealed.CollectChanges(); err != nil {
			return false, false, err
		}
	}
	outline, err := e.outlineCommit(ctx, changes)
	if err != nil || !e.needsDeferral(outline) {
		return false, false, err
	}
	changes, isPossible := e.deferralStore.UnfoldLoads(changes)
	if !isPossible {
		return false, false, nil
	}
	extension, accept, err := e.planDeferral(ctx, outline)
	// A stream's commit omits superseded rows, and deferPending can take the rest.
	if extension == nil || sealed != nil && e.deferral == nil && outline.hasDiscardingLoop(extension) {
		return false, false, err
	}
	for _, id := range extension.Tables {
		delete(outline.rowCounts, id)
	}
	var keptRowCount int
	for id, rowCount := range outline.rowCounts {
		if e.deferral == nil || !e.deferral.tables[id] {
			keptRowCount += rowCount
		}
	}
	if sealed != nil && keptRowCount > maxPendingChanges {
		return false, false, nil
	}
	if extension.ControlsSnapshots { // The earlier commits are published first.
		if err := e.flushBatch(ctx); err != nil {
			return false, false, err
		}
	}
	if accept(); sealed != nil {
		e.changeStream(sealed, func() {
			sealed.Withdraw()
			e.dispatcherWake.Signal()
		})
	}
	next.Changes = changes
	return true, extension.ControlsSnapshots, e.stageChanges(next, extension)
}

var errTooManyDeferredBytes = errors.New("the deferred changes of a commit exceed maxDeferredCommitBytes")

// deferStreamRows takes a stream that changes no catalog. Its workers skip the deferred tables, once the leader's catalog lacks them.
func (e *Engine) deferStreamRows(ctx context.Context, next *queuedCommit) (isStaged bool, err error) {
	if err := e.flushBatch(ctx); err != nil {
		return false, err
	}
	var firstSequence int
	if e.runLocked(func() { firstSequence, isStaged = next.stream.FindFirstChunk(e.deferral.tables) }); !isStaged {
		return false, nil
	}
	var rows []byte
	err = next.stream.VisitSealed(firstSequence, func(row *change.Change) error {
		if !e.deferral.tables[row.Table] {
			return nil
		} else if rows = row.AppendTo(rows); len(rows) > maxDeferredCommitBytes {
			return errTooManyDeferredBytes
		}
		return nil
	})
	if errors.Is(err, errTooManyDeferredBytes) {
		return false, nil
	} else if err == nil && rows != nil {
		e.stageCommit(deferredCommit{DeferredCommit: change.DeferredCommit{Position: next.Position, Changes: rows}}, nil)
	}
	return true, err
}

// deferPending begins a deferral with the pending changes of a stream that deferCatalogCommit has left, if they need it and allow it.
// The queue then owns the stream's shadow tables and chunks.
func (e *Engine) deferPending(ctx context.Context, position change.Position, pending commit.Blocks, sealed *stream.Stream) (isStaged bool, _ error) {
	if pending == nil || e.deferral != nil || !e.mayDefer(position) || !sealed.ChangesCatalog() {
		return false, nil
	}
	var changes []byte
	for block, err := range pending {
		if changes = append(changes, block...); err != nil || len(changes) > maxDeferredCommitBytes {
			return false, err
		}
	}
	outline, err := e.outlineCommit(ctx, changes)
	if err != nil {
		return false, err
	}
	for id := range outline.rowCounts {
		outline.tables = append(outline.tables, id)
	}
	extension, accept, err := e.planDeferral(ctx, outline)
	if extension == nil {
		return false, err
	}
	accept()
	e.stageCommit(deferredCommit{DeferredCommit: change.DeferredCommit{Position: position, Changes: changes}, stream: sealed}, extension)
	return true, nil
}

// saveStagedCommits precedes the decisions of their unit.
func (e *Engine) saveStagedCommits(ctx context.Context) error {
	if e.deferral == nil || len(e.deferral.staged) == 0 {
		return nil
	}
	sessions, err := e.acquireBatchSessions(ctx, 0, 1)
	if err != nil {
		return err
	}
	commits := make([]change.DeferredCommit, len(e.deferral.staged))
	for index, staged := range e.deferral.staged {
		commits[index] = staged.DeferredCommit
	}
	if len(e.deferral.stagedTables) > 0 {
		e.config.Deferral.BeginPlanEpoch()
	}
	defer crashpoint.Pass(crashpoint.AfterDeferredSave)
	return e.callStore("record deferred changes", sessions, func() error {
		return e.deferralStore.SaveDeferred(ctx, sessions[0], commits, e.deferral.stagedTables)
	})
}

// queueStagedCommits follows the decisions of their unit, and precedes its snapshot. It takes and returns the argument of finishUnit.
func (e *Engine) queueStagedCommits(catalog rowset.Catalog) rowset.Catalog {
	d := e.deferral
	if d == nil || len(d.staged) == 0 {
		return catalog
	}
	e.config.Deferral.DeferNames(d.stagedNames)
	for _, staged := range d.staged {
		for id, table := range staged.addedTables {
			if table != nil && catalog == nil {
				catalog = maps.Clone(e.shared.Catalog)
			}
			delete(catalog, id)
		}
	}
	e.runLocked(func() {
		if e.deferredQueue == nil {
			e.config.Logger.Info("deferring schema changes, so that the other tables stay fresh", "position", d.staged[0].Position, "relations", len(d.tables))
			e.shared.DeferredFrom = d.staged[0].Position
			e.startDeferredQueue()
		}
		e.deferredQueue.addCommits(d.staged)
	})
	d.staged, d.stagedNames, d.stagedTables, d.byteCount = nil, nil, nil, 0
	return catalog
}

func (e *Engine) isDeferredQueueFull() (isFull bool) {
	e.runLocked(func() {
		isFull = e.deferredQueue != nil && e.deferredQueue.byteCount+e.deferral.byteCount > maxDeferredBytes
	})
	return isFull
}

func (e *Engine) releaseDeferredTables(ctx context.Context) error {
	sessions, err := e.acquireBatchSessions(ctx, 0, 1)
	if err != nil {
		return err
	}
	return e.callStore("release the deferred tables", sessions, func() error { return e.deferralStore.ReleaseDeferredTables(ctx, sessions[0]) })
}

// endDeferral waits until the queue is empty, takes its tables back, and publishes a snapshot on which they can be used.
func (e *Engine) endDeferral(ctx context.Context) error {
	if err := e.flushBatch(ctx); err != nil {
		return err
	}
	e.beginUnit(unit{position: e.shared.Committed, endsDeferral: true})
	ended := e.waitForDeferredQueue()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err := e.releaseDeferredTables(ctx); err != nil {
		return err
	}
	catalog := maps.Clone(e.shared.Catalog)
	for id := range e.deferral.tables {
		if table := ended.catalog[id]; table != nil {
			catalog[id] = table
		}
	}
	e.config.Logger.Info("applied the deferred schema changes", "relations", len(e.deferral.tables), "duration", time.Since(ended.startTime).Round(time.Millisecond))
	e.deferral, e.round.schemaWork = nil, 0
	e.config.Deferral.EndDeferral()
	if err := e.reloadAndPublish(ctx, catalog); err != nil {
		return fmt.Errorf("end the deferral of schema changes: %w", err)
	}
	return nil
}
