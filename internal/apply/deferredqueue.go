package apply

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/watchdog"
)

const (
	// maxDeferredStepBytes bounds the consecutive commits without a catalog change that one transaction applies.
	maxDeferredStepBytes = 8 << 20
	// maxAwaitedDeferredBytes is the size of such commits that the leader waits for, to end a deferral.
	maxAwaitedDeferredBytes = 256 << 10
	// deferredPollPeriods is the monitor's interval for a step while no session waits for a lock. A step can last seconds, and a poll takes 0.7 ms.
	deferredPollPeriods = 4
)

// deferredCommit is an element of the deferred queue.
type deferredCommit struct {
	change.DeferredCommit
	history change.History
	// addedTables is nil unless the commit changes the catalog. It has the leader's entries, or nil, for the tables that it adds to the deferral.
	addedTables rowset.Catalog
	// stream is set if Changes are its pending changes.
	stream *stream.Stream
}

func (c deferredCommit) changesCatalog() bool { return c.addedTables != nil }

// deferredQueue holds the decided commits of a deferral that its session has yet to commit. Engine.mutex guards it.
type deferredQueue struct {
	commits                       []deferredCommit
	byteCount, catalogCommitCount int
	// isDiverging is set if the latest step has applied only rows, and more have arrived meanwhile.
	isDiverging, isClosed bool
	wake                  sync.Cond
	// completePosition is one through which the store has all commits whole.
	completePosition change.Position
	// catalog is current for the deferred tables. Only the queue's task uses it, until the queue is empty.
	catalog   rowset.Catalog
	startTime time.Time
	task      watchdog.TaskID
	// stepCount increases at the start and at the end of each step, so it is odd during one.
	stepCount uint64
	// sparedPeriods counts the periods in which spareReaders has made it wait.
	sparedPeriods uint64
}

func (q *deferredQueue) addCommits(added []deferredCommit) {
	for _, next := range added {
		if q.byteCount += len(next.Changes); next.changesCatalog() {
			q.catalogCommitCount++
		}
	}
	q.commits = append(q.commits, added...)
	q.wake.Signal()
}

// canEnd reports whether the leader should wait for the rest. Waiting is also the only way to end a queue whose rows outpace its session.
func (q *deferredQueue) canEnd() bool {
	return q != nil && q.catalogCommitCount == 0 && (q.byteCount <= maxAwaitedDeferredBytes || q.isDiverging)
}

// selectStep returns the first commits that share a transaction. One that changes the catalog has its own, as in the leader.
func selectStep(commits []deferredCommit) []deferredCommit {
	count, byteCount := 1, len(commits[0].Changes)
	for ; count < len(commits) && !commits[0].changesCatalog() && !commits[count].changesCatalog() && byteCount < maxDeferredStepBytes; count++ {
		byteCount += len(commits[count].Changes)
	}
	return commits[:count]
}

// removeStep follows the commit of a result of selectStep. earlierByteCount was byteCount at its start.
func (q *deferredQueue) removeStep(step []deferredCommit, earlierByteCount int) {
	for _, applied := range step {
		if q.byteCount -= len(applied.Changes); applied.changesCatalog() {
			q.catalogCommitCount--
		}
	}
	q.isDiverging, q.completePosition = !step[0].changesCatalog() && q.byteCount >= earlierByteCount, step[len(step)-1].Position
	clear(q.commits[:len(step)])
	q.commits = q.commits[len(step):]
}

// startDeferredQueue requires the mutex.
func (e *Engine) startDeferredQueue() {
	q := &deferredQueue{completePosition: e.shared.Committed, catalog: maps.Clone(e.shared.Catalog), startTime: time.Now(), task: watchdog.NewTaskID()}
	q.wake.L, e.deferredQueue = &e.mutex, q
	e.startGoroutine(func(ctx context.Context) error {
		return q.task.Run(ctx, func(ctx context.Context) error { return e.runDeferredQueue(ctx, q) })
	})
}

func (e *Engine) runDeferredQueue(ctx context.Context, q *deferredQueue) (err error) {
	defer context.AfterFunc(ctx, func() { e.runLocked(q.wake.Signal) })()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for session := e.deferredSession; err == nil; {
		for len(q.commits) == 0 && !q.isClosed && ctx.Err() == nil {
			q.wake.Wait()
		}
		if q.isClosed || ctx.Err() != nil {
			return ctx.Err()
		}
		q.stepCount++
		if session == nil {
			e.runUnlocked(func() { session, err = e.deferralStore.ConnectDeferred(ctx) })
			e.deferredSession = session
		} else {
			step, byteCount := slices.Clone(selectStep(q.commits)), q.byteCount
			if e.runUnlocked(func() { q.catalog, err = e.applyDeferredStep(ctx, session, q.catalog, step) }); err == nil {
				q.removeStep(step, byteCount)
				e.leaderWake.Signal()
			}
		}
		q.stepCount++
	}
	return err
}

// applyDeferredStep commits a result of selectStep, and returns the catalog that follows. It modifies catalog.
func (e *Engine) applyDeferredStep(ctx context.Context, session Session, catalog rowset.Catalog, step []deferredCommit) (rowset.Catalog, error) {
	for id, table := range step[0].addedTables {
		if catalog[id] = table; table == nil {
			delete(catalog, id)
		}
	}
	first, last := step[0].Position, step[len(step)-1].Position
	writer := &serialWriter{engine: e, session: session, catalog: catalog, position: last, history: step[0].history, barrier: e.config.Deferral.BeginBarrier}
	err := writer.applyBlocks(ctx, func(yield func([]byte, error) bool) {
		for index := 0; index < len(step) && yield(step[index].Changes, nil); index++ {
		}
	})
	if err == nil {
		crashpoint.Pass(crashpoint.BeforeDeferredCommit)
		err = e.deferralStore.CommitDeferred(ctx, session, first, last)
	}
	if err != nil {
		return nil, fmt.Errorf("apply the deferred changes from %s through %s: %w", first, last, err)
	}
	crashpoint.Pass(crashpoint.AfterDeferredCommit)
	var transaction *backlog.Transaction
	if sealed := step[0].stream; sealed != nil {
		e.dropShadows(sealed.ListShadowNames())
		transaction = sealed.TakeTransaction()
	}
	writer.announceBacklog(transaction)
	return writer.catalog, nil
}

// waitForDeferredQueue closes the queue when it is empty, or the Engine has stopped.
func (e *Engine) waitForDeferredQueue() *deferredQueue {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	q := e.deferredQueue
	e.leaderWait.replace("apply the deferred changes", nil, nil)
	defer e.leaderWait.replace("", nil, nil)
	for e.leaderWait.isForDeferredQueue = true; len(q.commits) > 0 && !e.stopped; e.leaderWait.progress++ {
		e.leaderWake.Wait()
	}
	if !e.stopped {
		q.isClosed, e.deferredQueue = true, nil
		q.wake.Signal()
	}
	return q
}

// closeDeferredStreams follows the end of all goroutines. Recovery needs only the records and the shadow tables.
func (e *Engine) closeDeferredStreams() {
	if e.deferredQueue == nil {
		return
	}
	for _, unapplied := range e.deferredQueue.commits {
		if unapplied.stream != nil {
			unapplied.stream.Close()
		}
	}
}

// recoverDeferredQueue applies the result of RecoverDeferred, after the latest decision is complete.
func (e *Engine) recoverDeferredQueue(ctx context.Context, session Session, saved []change.DeferredCommit) error {
	if len(saved) == 0 {
		return nil
	}
	e.config.Logger.Info("applying deferred changes", "first_position", saved[0].Position, "commits", len(saved))
	commits := make([]deferredCommit, len(saved))
	for index := range saved {
		var summary rowset.Summary
		if err := summary.Add(saved[index].Changes, nil); err != nil {
			return err
		}
		if commits[index] = (deferredCommit{DeferredCommit: saved[index], history: e.history}); summary.ChangesCatalog {
			commits[index].addedTables = rowset.Catalog{}
		}
	}
	catalog, err := session.LoadCatalog(ctx, nil)
	for len(commits) > 0 && err == nil {
		step := selectStep(commits)
		catalog, err = e.applyDeferredStep(ctx, session, catalog, step)
		commits = commits[len(step):]
	}
	return err
}

// deferredLockWait is the monitor's state for one step of the deferred queue.
type deferredLockWait struct {
	stepCount    uint64
	blockPeriods blockPeriodCounts
	// idlePeriods is the number of periods until the next poll.
	idlePeriods int
}

// resolveDeferredLockWaits is resolveLockWaits for the session of the deferred queue. It runs once in each period of the monitor.
func (e *Engine) resolveDeferredLockWaits(ctx context.Context, observed *deferredLockWait) error {
	e.mutex.Lock()
	q, session, epoch, sequence := e.deferredQueue, e.deferredSession, e.shared.GetEpoch(), e.leaderWait.sequence
	isWaiting := q != nil && session != nil && q.stepCount%2 == 1 && q.stepCount == observed.stepCount
	if !isWaiting && (q != nil || observed.stepCount != 0) {
		if *observed = (deferredLockWait{blockPeriods: blockPeriodCounts{bySession: map[SessionID]int{}}}); q != nil {
			observed.stepCount = q.stepCount
		}
	}
	e.terminatedDeferredBlocker = observed.blockPeriods.terminated
	e.mutex.Unlock()
	if observed.idlePeriods--; !isWaiting || observed.idlePeriods > 0 {
		return nil
	}
	lockWaits, err := e.config.Store.ListLockWaits(ctx)
	if err != nil {
		return err
	} else if len(lockWaits) == 0 {
		observed.idlePeriods = deferredPollPeriods
	}
	foreign, isDeadlocked := e.yieldToDeferredQueue(session.ID(), sequence, epoch, lockWaits)
	if isDeadlocked {
		return fmt.Errorf("the deferred changes are deadlocked with the leader, so recovery has to apply them: %v", lockWaits)
	}
	if e.spareReaders(q, foreign) {
		return nil
	}
	return e.endForeignBlockers(ctx, foreign, &observed.blockPeriods)
}

// yieldToDeferredQueue is yieldBlockingWorkers for the queue's session. The leader's locks are released without help, unless it waits for that session.
func (e *Engine) yieldToDeferredQueue(session SessionID, sequence uint64, epoch stream.Epoch, lockWaits []LockWait) (foreign []SessionID, isDeadlocked bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.scheduleAllStreams()
	leaderWork, _ := e.listAwaitedWork()
	blocksLeader := e.leaderWait.sequence == sequence &&
		slices.ContainsFunc(lockWaits, func(wait LockWait) bool { return wait.Holder == session && slices.Contains(leaderWork, wait.Waiter) })
	for _, wait := range lockWaits {
		switch holder := e.findWorker(wait.Holder); {
		case wait.Waiter != session:
		case wait.Holder == PreparedHolder:
			isDeadlocked = isDeadlocked || blocksLeader
			for _, speculative := range e.streams {
				if !e.shared.HasDiscardedSegments(epoch) {
					speculative.YieldSegments()
				}
			}
		case holder != nil && holder.GetStream().GetPhase() != stream.Finishing && holder.GetStream().GetPhase() != stream.Deciding:
			holder.YieldLocks(epoch)
		case holder != nil || e.isOwnSession(wait.Holder):
			isDeadlocked = isDeadlocked || blocksLeader && slices.Contains(leaderWork, wait.Holder)
		case !slices.Contains(foreign, wait.Holder):
			foreign = append(foreign, wait.Holder)
		}
	}
	return foreign, isDeadlocked
}

// isOwnSession reports whether id is that of one of the Engine's sessions that no worker has. It requires the mutex.
func (e *Engine) isOwnSession(id SessionID) bool {
	hasID := func(session Session) bool { return session != nil && session.ID() == id }
	for task := range e.tasks {
		if task.Worker == nil && hasID(task.session) {
			return true
		}
	}
	return hasID(e.deferredSession) || slices.ContainsFunc(e.idleSessions, hasID) || slices.ContainsFunc(e.batchSessions[:], hasID)
}

// appendDeferredSession requires the mutex.
func (e *Engine) appendDeferredSession(sessions []SessionID) []SessionID {
	if e.deferredSession == nil {
		return sessions
	}
	return append(sessions, e.deferredSession.ID())
}

// isBlockedByDeferredQueue reports whether its session holds a lock that any other waits for during the leader's wait. It requires the mutex.
func (e *Engine) isBlockedByDeferredQueue() bool {
	return e.deferredSession != nil && slices.ContainsFunc(e.lockWaits, func(wait LockWait) bool { return wait.Holder == e.deferredSession.ID() })
}
