package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/batch"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
	"slipstream/internal/watchdog"
)

// ErrStopped is returned for a request to an Engine whose Run has ended.
var ErrStopped = errors.New("apply has stopped")

// request is a function for the leader to run between two commits.
type request struct {
	run    func(position change.Position) error
	result chan error
}

func (e *Engine) runLeader(ctx context.Context) error {
	e.runLocked(func() {
		reader := e.newDispatcher()
		// It is a task of its own, because its work is no progress of the leader.
		e.startGoroutine(func(ctx context.Context) error { return watchdog.NewTaskID().Run(ctx, reader.readLog) })
	})
	var commits []queuedCommit
	var pacer notify.Pacer
	for {
		clear(commits)
		e.mutex.Lock()
		for len(e.inbox.commits) == 0 && (len(e.requests) == 0 || e.deferral != nil) && !e.deferredQueue.canEnd() && !e.stopped {
			e.leaderWake.Wait()
		}
		isBehind := e.isInboxFull()
		commits, e.inbox.commits, e.inbox.byteCount = e.inbox.commits, commits[:0], 0
		e.dispatcherWake.Signal()
		e.mutex.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}

		pacer.RecordEvent(e.getBatchInterval())
		e.batch.hasOutdatedSummaries, e.batch.hasNewEstimates = e.batch.hasNewEstimates, false
		e.round = newLeaderRound(commits)
		for index := range commits {
			if err := e.addCommit(ctx, &commits[index]); err != nil {
				return err
			}
		}
		if err := e.flushBatch(ctx); err != nil {
			return err
		}
		if err := e.serveRequests(ctx); err != nil {
			return err
		}
		if !isBehind {
			time.Sleep(pacer.GetDelay())
		}
	}
}

// serveRequests ends a deferral that has little left. Requests wait for that, because they need the store whole.
func (e *Engine) serveRequests(ctx context.Context) (err error) {
	var requests []*request
	var endsDeferral bool
	e.runLocked(func() {
		if endsDeferral = e.deferredQueue.canEnd(); endsDeferral || e.deferral == nil {
			requests, e.requests = e.requests, nil
		}
	})
	if endsDeferral {
		err = e.endDeferral(ctx)
	}
	for index := 0; index < len(requests) && err == nil; index++ {
		requests[index].result <- requests[index].run(e.shared.Committed)
		err = e.reloadAndPublish(ctx, e.shared.Catalog)
	}
	return err
}

// addCommit adds a transaction to the open batch, or applies it after that batch.
func (e *Engine) addCommit(ctx context.Context, next *queuedCommit) (err error) {
	// Staged commits belong to the next unit, so the open batch ends first if it has no room for this one.
	e.refreshSummary(next)
	if next.startsLog || !e.batch.limits.HasRoom(&e.batch.Batch, next.summary) {
		if err := e.flushBatch(ctx); err != nil {
			return err
		}
	}
	e.history = next.history
	if next.summary.ChangesCatalog {
		defer func(startTime time.Time) {
			e.round = leaderRound{e.round.catalogCommitCount - 1, e.round.schemaWork + time.Since(startTime)}
		}(time.Now())
	}
	mustFlush, err := e.deferCommit(ctx, next)
	if err != nil {
		return fmt.Errorf("defer the commit at %s: %w", next.Position, err)
	}
	// Later transactions cannot join one that changes the catalog: a new enum label, for one, is usable only after its commit.
	isAlone := next.stream != nil || next.summary.ChangesCatalog
	if isAlone {
		if err := e.flushBatch(ctx); err != nil {
			return err
		}
	}
	switch {
	case !isAlone:
		if e.batch.AddCommit(next.Commit, next.summary); mustFlush {
			return e.flushBatch(ctx)
		}
	case next.stream != nil:
		err = e.commitStream(ctx, next.stream, next.Position, next.Time)
	default:
		e.beginUnit(unit{position: next.Position, commits: []batch.Commit{next.Commit}, changeCount: next.summary.ChangeCount})
		work := stream.Result{Pending: func(yield func([]byte, error) bool) { yield(next.Changes, nil) }, ChangeCount: uint64(next.summary.ChangeCount)}
		err = e.commitTransaction(ctx, next.Position, next.Time, work, nil)
	}
	if err != nil {
		return fmt.Errorf("apply the commit at %s: %w", next.Position, err)
	}
	return nil
}

// refreshSummary estimates the weight of a queued commit again if the batches since its arrival may have corrected the measurements.
func (e *Engine) refreshSummary(queued *queuedCommit) {
	if queued.stream == nil && !queued.summary.ChangesCatalog && (queued.summary.HasUnmeasuredChanges() || e.batch.hasOutdatedSummaries) {
		queued.summary = rowset.Summary{}
		_ = queued.summary.Add(queued.Changes, e.shared.Catalog) // The dispatcher has decoded them.
	}
}

func (e *Engine) commitStream(ctx context.Context, sealed *stream.Stream, position change.Position, commitTime change.CommitTime) error {
	e.beginUnit(unit{position: position, stream: sealed})
	e.changeStream(sealed, sealed.Finish)
	work, err := e.waitForWorkers(ctx, sealed)
	if err != nil {
		return err
	}
	return e.commitTransaction(ctx, position, commitTime, work, sealed)
}

// commitTransaction commits and publishes one transaction of the primary. sealed is its stream, or nil. After an error that remains for the Handover.
func (e *Engine) commitTransaction(ctx context.Context, position change.Position, commitTime change.CommitTime, work stream.Result, sealed *stream.Stream) error {
	var isPendingDeferred bool
	var err error
	if sealed != nil {
		if isPendingDeferred, err = e.deferPending(ctx, position, work.Pending, sealed); isPendingDeferred {
			work.Pending = nil
		}
	}
	if err = cmp.Or(err, e.saveStagedCommits(ctx)); err != nil {
		return err
	}
	// The workers that have prepared have left their sessions. New ones would take longer to open than the commit takes.
	sessionCount := min(max(len(work.PreparedIDs), 1), e.batch.limits.MaxPartitions)
	borrowed := e.takeIdleSessions(sessionCount - 1)
	sessions, err := e.acquireBatchSessions(ctx, 0, sessionCount-len(borrowed))
	if err != nil {
		return err
	}
	sessions = slices.Concat(sessions, borrowed)
	if work.Decider != nil {
		e.runLocked(func() { sessions = slices.Concat([]Session{e.workerSessions[work.Decider]}, sessions) })
	}
	writer := e.newSerialWriter(sessions[0], position)
	writer.deferred.isEnabled = e.shared.MayOmitRows(position)
	decision := commit.Decision{History: e.history, Position: position, CommitTime: commitTime, PreparedIDs: work.PreparedIDs, Pending: work.Pending}
	if err := e.callStore("commit a transaction", sessions, func() error {
		if work.Pending != nil && len(work.PreparedIDs) == 0 {
			// The deciding transaction has all the locks, so the pending changes can join it and need no record.
			if err := writer.applyInLeader(ctx, work.Pending); err != nil {
				return err
			}
			decision.Pending = nil
		}
		return commit.Commit(ctx, sessions, decision, writer.applyInLeader)
	}); err != nil {
		return err
	}
	e.runLocked(func() { e.idleSessions = append(e.idleSessions, borrowed...) })
	var transaction *backlog.Transaction
	if sealed != nil {
		e.runLocked(func() {
			sealed.EndDecision()
			e.releaseWorkerSession(work.Decider)
			e.removeStream(sealed)
			e.dispatcherWake.Signal()
		})
		if !isPendingDeferred {
			e.dropShadows(sealed.ListShadowNames())
			transaction = sealed.TakeTransaction()
		}
	}
	writer.announceBacklog(transaction)
	e.config.Counters.Transactions.Add(1)
	e.config.Counters.Changes.Add(work.ChangeCount)
	return e.finishUnit(ctx, position, writer.loadedCatalog)
}

// finishUnit publishes a committed unit. A non-nil catalog is the one that the unit leaves behind.
func (e *Engine) finishUnit(ctx context.Context, position change.Position, catalog rowset.Catalog) error {
	catalog = e.queueStagedCommits(catalog)
	e.runLocked(func() {
		if e.deferral == nil {
			e.shared.DeferredFrom = 0
		}
		if previous := e.shared.Catalog; catalog != nil {
			e.shared.Catalog = catalog
			catalog.InvalidateMeasurements()
			e.batch.invalidateSummaries()
			for _, open := range e.streams {
				open.CheckCatalog(previous)
			}
		}
		e.shared.Committed, e.unit = position, unit{}
		e.scheduleAllStreams()
	})
	crashpoint.Pass(crashpoint.BeforePublish)
	return e.publishSnapshot(ctx)
}

func (e *Engine) publishSnapshot(ctx context.Context) error {
	return e.callStore("publish a snapshot", nil, func() error { return e.config.Publisher.Publish(ctx, e.shared.Committed) })
}

// RunBetweenCommits calls run while the store is at the position that run receives, and returns
// its result. Apply waits meanwhile. It then reloads the catalog and publishes a new snapshot.
// During a deferral the call waits for its end. If ctx ends first, run may still be called.
func (e *Engine) RunBetweenCommits(ctx context.Context, run func(position change.Position) error) error {
	pending := &request{run: run, result: make(chan error, 1)}
	e.mutex.Lock()
	e.requests = append(e.requests, pending)
	e.leaderWake.Signal()
	e.mutex.Unlock()
	select {
	case err := <-pending.result:
		return err
	case <-e.done:
		return ErrStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// reloadAndPublish keeps the entries of previous that are current.
func (e *Engine) reloadAndPublish(ctx context.Context, previous rowset.Catalog) error {
	sessions, err := e.acquireBatchSessions(ctx, 0, 1)
	if err != nil {
		return err
	}
	var catalog rowset.Catalog
	if err := e.callStore("load the catalog", sessions, func() (err error) {
		catalog, err = sessions[0].LoadCatalog(ctx, previous)
		return err
	}); err != nil {
		return err
	}
	return e.finishUnit(ctx, e.shared.Committed, catalog)
}
