package gateway

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

const (
	// retentionTime bounds how long a block can start further transactions of the client, and how long an idle session keeps it.
	retentionTime = 25 * time.Millisecond
	// backToBackTime is the idle time below which a session retains its block even if snapshots change faster.
	backToBackTime      = 2 * time.Millisecond
	maxRollbackAttempts = 4

	// READ COMMITTED holds no snapshot between statements.
	beginStagingSQL = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"
)

const verifySQL = "SELECT * FROM slipstream.describe_transaction($1)"

// block is a read-only transaction block in a session's backend. A reading block has imported the
// snapshot of its lease. A staging block has no lease, and runs only statements that read no data.
type block struct {
	session *session
	// lease, startedAt and the results of conflictHistory are set before the block is stored in session.block.
	isStarved, wasInterrupted bool
	lease                     *snapshot.Lease
	startedAt                 time.Time
	interruption              atomic.Pointer[interruption]

	// isImportable is set on a staging block that has taken no snapshot, and so can become the reading block.
	isImportable bool
	// catalogRevision is the newest one whose invalidation messages the backend is known to have read.
	catalogRevision uint64
	// isShared is set if the snapshot comes from another session's transaction.
	isShared bool
	// isRetained is set while the block outlives the client's transaction, to save the next one an import.
	isRetained bool
	blockUsage
	// changedWords holds the words of the names that have changed since the snapshot.
	changedWords    map[statement.TokenHash]bool
	areNamesChecked bool
	laterChanges
}

// blockUsage is what the requests in a block imply.
type blockUsage struct {
	nameUsage
	roleUsage
	// effects is the union of the effects of its queries, and latestEffects holds those of the latest one.
	effects, latestEffects statementEffects
	// directEffects is the result of findDirectEffects for the latest one, if it is traced.
	directEffects statementEffects
	// preparedEffects holds those for which prepareForEffects has run in the current statement.
	preparedEffects statementEffects
	hasNamedPortal  bool
	// attemptReferences has those of each query of a router that a repetition of the attempt would run again.
	attemptReferences [][]statement.Reference
	// needsCommitCheck is set if a Setting or Session since verifyBlock may have evaluated an expression.
	needsCommitCheck bool
	// isUnverified is set if a query was analyzed or run since verifyBlock.
	isUnverified bool
	// hasUncheckedEffects is set if a statement since verifyBlock may have changed settings unseen.
	hasUncheckedEffects bool
}

// hasTransactionSnapshot reports whether the client's current transaction reads in the block, which may be nil.
func (b *block) hasTransactionSnapshot() bool { return b != nil && b.lease != nil && !b.isRetained }

// getLease accepts a nil block.
func (b *block) getLease() *snapshot.Lease {
	if b == nil {
		return nil
	}
	return b.lease
}

// ensureBlock opens a staging block unless the client's transaction has a block.
func (s *session) ensureBlock() bool {
	if current := s.block.Load(); current != nil {
		if !current.isRetained && !current.isImportable {
			return !s.hasError
		}
		s.backend.queueBoundaryCommand(boundaries[boundaryRollback].sql) // No import follows, so a prepared boundary would not be safe.
	}
	s.backend.queueBoundaryCommand(beginStagingSQL)
	s.replaceBlock(&block{session: s})
	return s.replayPrologue()
}

// ensureImportableBlock is ensureBlock for requests that take no snapshot. In an explicit transaction it prefers
// a block that the first query can continue, so that now() is the time of BEGIN.
func (s *session) ensureImportableBlock() bool {
	switch current := s.block.Load(); {
	case current != nil && !current.isRetained:
	case !s.transaction.isExplicit || len(s.transaction.prologue) > 0:
		return s.ensureBlock()
	default: // No import follows at once, so a prepared boundary would not be safe.
		if current != nil {
			s.backend.queueBoundaryCommand(boundaries[boundaryRollback].sql)
		}
		s.backend.queueBoundaryCommand(boundaries[boundaryBegin].sql)
		s.replaceBlock(&block{session: s, isImportable: true})
	}
	return !s.hasError
}

// prepareRead makes the current block one whose snapshot meets the session's requirement.
func (s *session) prepareRead(next *statement.Statement) bool {
	s.getStatementStart()
	if current := s.block.Load(); current != nil && current.hasUncheckedEffects && !s.verifyBlock() {
		return false
	}
	if next = s.resolveExecute(next); !s.awaitRoleWrite() || !s.readSettings() {
		return false
	}
	s.pinDefaultMaxStaleness()
	requirement := s.getRequirement()
	if !s.confirmMinPosition(&requirement) {
		return false
	}
	switch current := s.block.Load(); {
	case current == nil || current.lease == nil:
		s.beginRead(requirement, next)
	case !current.isRetained:
		s.checkLaterRequirement(current)
		s.queueRoleCheck()
	case s.canReuseBlock(current, next) && current.lease.Renew(requirement):
		current.isRetained, current.attemptReferences = false, current.attemptReferences[:0]
		s.server.metrics.reusedSnapshots.Inc()
		s.beginAttempt(nil)
	default:
		s.beginRead(requirement, next)
	}
	return !s.hasError && s.prepareQuery(next)
}

// prepareQuery records a query in the current reading block, and queues what it needs.
func (s *session) prepareQuery(next *statement.Statement) bool {
	current := s.block.Load()
	current.isUnverified, current.latestEffects = true, s.findEffects(next)
	if s.hasError {
		return false
	}
	current.effects |= current.latestEffects
	s.noteQueryWords(next)
	s.queueRoleLookup()
	if s.noteQueryRequirements(next, current.latestEffects) != nil {
		s.acceptRequirements()
	}
	if current.directEffects = 0; current.latestEffects&needsTrace != 0 {
		current.directEffects = s.definitionIndex.findDirectEffects(next, current.latestEffects)
	}
	if current.latestEffects&(readsSessionValue|computesSQL|changesSettings) != 0 {
		s.queueDefaultMaxStaleness()
	}
	if s.router.isActive() && !s.prepareRoutedQuery(next, current.latestEffects) {
		return false
	}
	s.prepareForEffects(current.latestEffects)
	return !s.hasError
}

// canReuseBlock reports whether a transaction that starts with query could not tell a retained block from a new one.
// The block still has the locks of its earlier queries, so query must name the same relations.
func (s *session) canReuseBlock(retained *block, query *statement.Statement) bool {
	if !s.mayReuseBlock || s.transaction.isExplicit || query.HasEffects || query.ReadsSystemRelation ||
		query.IdentifierHash != retained.identifierHash ||
		time.Since(retained.startedAt) >= retentionTime || retained.getInterruption() != nil {
		return false
	}
	index := s.server.definitions.getIndex(s.server.config.Publisher.CatalogRevision())
	return index != nil && s.effectCache.getEffects(index, query.Words)&^handlerEffects == 0
}

// checkEffects runs the query that was queued last, which may change settings, and completes its result
// only if its snapshot meets the requirement that it leaves. Otherwise the query runs again if it can.
func (s *session) checkEffects(query *statement.Statement) {
	defer s.releaseCompletion()
	if !s.verifyBlock() {
		return
	}
	setsOnlySession := s.setsOnlySession(query)
	if s.attempt.state == attemptRepeatable && s.block.Load().lease.CheckRequirement(s.getRequirement(), s.getStatementStart()) != nil {
		requirement := s.getRequirement()
		var wait func()
		if stated := requirement; setsOnlySession { // Only the transaction's later queries need the requirement, so a timeout is no error.
			requirement.MaxStaleness, requirement.MinPosition = snapshot.AnyStaleness, 0
			wait = func() { _ = s.waitForRequirement(stated) }
		}
		if !s.repeatAttempt(requirement, wait) || !s.finishVerification() {
			return
		}
	}
	if setsOnlySession {
		s.acceptRequirements()
	} else if requirement := s.getRequirement(); s.confirmMinPosition(&requirement) {
		s.checkLaterRequirement(s.block.Load())
	}
}

func (s *session) isMinPositionConfirmed(requirement snapshot.FreshnessRequirement) bool {
	return requirement.MinPosition == 0 || !requirement.NeedsConfirmation || s.server.config.Publisher.IsHistoryConfirmed(s.settings.minPositionStatedAt)
}

// confirmMinPosition waits until requirement.MinPosition is known to be on the store's timeline, once for
// each assignment of it. It subtracts the waiting time from requirement.WaitTimeout.
func (s *session) confirmMinPosition(requirement *snapshot.FreshnessRequirement) bool {
	publisher, statedAt := s.server.config.Publisher, s.settings.minPositionStatedAt
	if s.isMinPositionConfirmed(*requirement) {
		return true
	}
	if !s.block.Load().hasTransactionSnapshot() {
		s.releaseLocks()
	}
	if !s.drain() {
		return false
	}
	startedAt := time.Now()
	err := s.runWait(func(ctx context.Context) error { return publisher.ConfirmHistory(ctx, *requirement, statedAt) })
	if err != nil {
		s.fail(s.noteRefusal(err))
	}
	requirement.WaitTimeout -= time.Since(startedAt)
	return !s.hasError
}

// checkLaterRequirement refuses a query if its transaction has raised its requirement beyond its snapshot.
func (s *session) checkLaterRequirement(current *block) {
	if err := current.lease.AcceptRequirement(s.getRequirement(), s.getStatementStart()); err != nil {
		s.refuseLaterRequirement(err)
	}
}

func (s *session) refuseLaterRequirement(err error) {
	refusal := s.noteRefusal(err)
	refusal.Hint = "The transaction already has its snapshot. State the freshness requirement before its first query."
	s.fail(refusal)
}

func (s *session) noteRefusal(err error) *pgwire.Error {
	if refused, ok := errors.AsType[*snapshot.RefusedError](err); ok {
		s.server.metrics.refusals.WithLabelValues(string(refused.Cause)).Inc()
	}
	return convertError(err)
}

// beginRead replaces the current block with one on the newest snapshot that meets requirement.
// query is nil, or the first one of the block.
func (s *session) beginRead(requirement snapshot.FreshnessRequirement, query *statement.Statement) {
	// Earlier requests go first: they could fail, or delay the import until its exporter has ended.
	if current := s.block.Load(); current != nil && !current.isRetained && !s.drain() {
		return
	}
	s.getStatementStart()
	requirement.WaitTimeout -= s.waitedTime
	next := s.acquireBlock(requirement)
	for next != nil && s.waitForDeferredTables(next.lease, query) {
		next = s.acquireBlock(requirement)
	}
	if next == nil {
		return
	}
	prologue := s.transaction.prologue
	if s.openReadingBlock(next, next.lease.SnapshotID()); !s.hasError {
		s.beginAttempt(prologue)
	}
}

// acquireBlock returns a block with a lease that meets requirement, or nil if the group has failed.
func (s *session) acquireBlock(requirement snapshot.FreshnessRequirement) *block {
	if s.hasError {
		return nil
	}
	next := &block{session: s, isStarved: s.transaction.conflicts.isStarved(), wasInterrupted: s.transaction.conflicts.interruptionCount > 0}
	if next.lease = s.server.config.Publisher.TryAcquire(requirement, next); next.lease == nil {
		if s.releaseLocks(); s.hasError {
			return nil
		}
		if err := s.runWait(func(ctx context.Context) (err error) {
			next.lease, err = s.server.config.Publisher.Acquire(ctx, requirement, next)
			return err
		}); err != nil {
			s.fail(s.noteRefusal(err))
			return nil
		}
	}
	return next
}

// beginAttempt follows the choice of the transaction's snapshot.
func (s *session) beginAttempt(prologue []command) {
	s.attempt.begin(&s.backend, prologue)
	s.acceptRequirements()
	s.queueRoleCheck()
}

// refreshCatalogCaches makes a staging block see the definitions that were published after it began. A backend reads invalidation
// messages only at the start of a transaction and at a new lock. The commands take no snapshot and keep no lock.
func (s *session) refreshCatalogCaches() {
	current, catalogRevision := s.block.Load(), s.server.config.Publisher.CatalogRevision()
	if current == nil || current.lease != nil || current.catalogRevision == catalogRevision || s.hasError {
		return
	}
	current.catalogRevision = catalogRevision
	s.backend.queueSavepoint()
	s.backend.queueCommand(command{sql: "LOCK slipstream.progress IN ACCESS SHARE MODE"}, responseDiscard)
	s.backend.queueSavepointRollback()
}

// releaseLocks precedes a wait for a snapshot: a barrier may be waiting for the current block's lease, or a schema change for its locks.
func (s *session) releaseLocks() {
	if current := s.block.Load(); current == nil || !current.isImportable {
		s.rollbackBlock()
	}
}

// runWait calls wait with a context that a cancel request, an interruption or a termination ends.
func (s *session) runWait(wait func(context.Context) error) (err error) {
	if s.attempt.state != attemptRepeatable {
		s.flushClient()
	}
	s.backend.stopIdleTimers()
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	s.setCancelWait(cancel)
	defer s.setCancelWait(nil)
	if cause := s.termination.Load(); cause != nil {
		return cause
	}
	if s.isCanceled.Load() {
		return pgwire.ErrCanceledByUser
	}
	startedAt := time.Now()
	defer func() { s.server.metrics.waitSeconds.Observe(time.Since(startedAt).Seconds()) }()
	s.noteWait(true)
	defer s.noteWait(false)
	s.poller.RunBlocking(func() { err = wait(ctx) })
	return err
}

func (s *session) setCancelWait(cancel context.CancelCauseFunc) {
	s.poller.Lock(&s.mutex)
	s.cancelWait = cancel
	s.mutex.Unlock()
}

// openReadingBlock queues the import, so that it shares one write with the client's query.
func (s *session) openReadingBlock(next *block, snapshotID string) {
	b, current := &s.backend, s.block.Load()
	switch {
	case current == nil:
		b.queueBoundary(boundaryBegin)
	case current.isImportable:
		s.refreshCatalogCaches()
	case current.lease != nil:
		b.queueBoundary(boundaryRestart)
	default:
		b.queueBoundary(boundaryRollback)
		b.queueBoundary(boundaryBegin)
	}
	importing := b.queueBoundaryCommand("SET TRANSACTION SNAPSHOT '" + snapshotID + "'")
	if !next.isShared {
		importing.importingLease = next.lease
	}
	s.replaceBlock(next)
	s.server.metrics.importedSnapshots.Inc()
	if s.discardOtherPlans(next) && (current != nil && current.isImportable || s.replayPrologue()) {
		s.transaction.prologue = nil
	}
}

// discardOtherPlans follows the import of a block's snapshot, and drops the block if that fails. Guards run only in planning,
// so a plan is invalid under a snapshot of another plan epoch, and under a shared one, which can be older than the plan.
func (s *session) discardOtherPlans(current *block) bool {
	b, epoch := &s.backend, current.lease.GetPlanEpoch()
	if current.isShared || b.planEpoch != epoch && b.planEpoch != 0 {
		if b.queueCommand(command{sql: "DISCARD PLANS"}, responseDiscard); !s.drain() {
			s.rollbackBlock()
			return false
		}
	}
	b.planEpoch = epoch
	return true
}

// replayPrologue repeats the transaction's earlier statements in a new block, or drops that block.
func (s *session) replayPrologue() bool {
	prologue := s.transaction.prologue
	if len(prologue) == 0 {
		return !s.hasError
	}
	for _, earlier := range prologue {
		if len(s.backend.output) > maxQueuedBytes && !s.drain() {
			break
		}
		s.backend.queueCommand(earlier, responseDiscard)
	}
	if !s.drain() {
		s.rollbackBlock()
	}
	return !s.hasError
}

// snapshotIDPattern matches the store's own identifier, followed by slipstream.get_snapshot_suffix.
var snapshotIDPattern = regexp.MustCompile(`^([0-9A-F]{8})-([0-9A-F]{8})-[0-9]{1,10}(-[0-9]{1,19})$`)

// importClientSnapshot runs SET TRANSACTION SNAPSHOT. Only a snapshot that a session of this
// gateway exported can be imported: its position and freshness are known, and barriers cover it.
func (s *session) importClientSnapshot(snapshotID string) {
	if s.block.Load().hasTransactionSnapshot() {
		s.fail(pgwire.NewError(pgerrcode.ActiveSQLTransaction, "SET TRANSACTION SNAPSHOT must be called before any query"))
		return
	}
	if !s.readSettings() {
		return
	}
	s.pinDefaultMaxStaleness()
	requirement := s.getRequirement()
	if !s.confirmMinPosition(&requirement) {
		return
	}
	// If the import succeeds, the exporting transaction was open throughout, so this is its lease.
	var exporterLease *snapshot.Lease
	var err error
	s.poller.RunBlocking(func() { exporterLease, err = s.server.findExporterLease(snapshotID) })
	next := &block{session: s, isShared: true}
	if s.router.lacksSnapshot = err != nil; err == nil {
		next.lease, err = exporterLease.Share(requirement, next)
	}
	if err != nil {
		s.fail(s.noteRefusal(err))
		return
	}
	s.openReadingBlock(next, snapshotID[:strings.LastIndexByte(snapshotID, '-')])
}

// verifyBlock checks what the block's queries may have done inside functions, and reads the settings.
// Before PostgreSQL 16, RESET in a function can make a transaction writable or READ COMMITTED.
func (s *session) verifyBlock() bool {
	current := s.block.Load()
	if !current.isUnverified && !current.hasUncheckedEffects {
		return !s.hasError
	}
	current.isUnverified, current.hasUncheckedEffects, current.needsCommitCheck, current.isImportable = false, false, false, false
	s.queueWithTraceKey(verifySQL, responseCollect)
	return s.finishVerification()
}

// finishVerification runs the queued requests, the last of which is verifyBlock's.
func (s *session) finishVerification() bool {
	isAnswered := s.drain()
	current := s.block.Load()
	if !isAnswered {
		if current != nil {
			current.isUnverified = true
		}
		return false
	}
	values := s.backend.takeValues(5 + len(settingNames))
	transactionID, readOnly, isolation, settings, heldCursors := values[0], values[1], values[2], settingValues(values[5:]), values[3]
	if settings != s.settings.values {
		s.transaction.changedSettings = true
	}
	switch {
	case !s.finishSetCommandCheck(values[4]):
		return false
	case transactionID != "" || readOnly != "on":
		s.fail(pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "cannot write, assign a transaction ID or leave read-only mode on a replica"))
	case current.lease != nil && isolation != "repeatable read":
		s.fail(errIsolationChanged)
	case !s.checkHeldCursors(heldCursors):
		s.fail(pgwire.NewError(pgerrcode.FeatureNotSupported, "a function cannot declare a WITH HOLD cursor on a replica"))
	default:
		return s.check(s.settings.update(settings))
	}
	s.rollbackBlock() // No savepoint may revive this block.
	return false
}

// canRetainBlock reports whether the client could not tell the block from a new one.
func (s *session) canRetainBlock(current *block) bool {
	t := &s.transaction
	return current.lease != nil && !current.isShared && !current.hasNamedPortal && current.effects&^handlerEffects == 0 && !current.hasDifferentQueries && !t.isExplicit &&
		!t.needsCommit && !t.hasSavepoint && !t.isFailed && current.getInterruption() == nil
}

// predictBlockReuse reports whether the next transaction will probably come in time to use a block on
// snapshotID. If it does not, the block's rollback costs a timer and a round trip of its own.
func (s *session) predictBlockReuse(snapshotID string) bool {
	isUnchanged := snapshotID == s.previousSnapshotID
	s.previousSnapshotID = snapshotID
	return s.idleTime < backToBackTime || s.idleTime < retentionTime && isUnchanged
}

// canDropBlock reports whether the block holds locks that the client's transaction does not need.
func (s *session) canDropBlock() bool {
	current := s.block.Load()
	if current == nil {
		return false
	}
	isAfterAnalysis := current.lease == nil && current.isUnverified && !current.hasNamedPortal && !s.isInGroup
	return current.isRetained || isAfterAnalysis
}

// dropIdleBlock keeps the backend of an explicit transaction in a block, so that the right idle timeout applies.
func (s *session) dropIdleBlock() {
	if !s.canDropBlock() {
		return
	}
	s.rollbackBlock()
	if t := &s.transaction; t.isExplicit && !t.isFailed && !s.hasError {
		s.ensureBlock()
		s.drain()
	}
}

// rollbackBlock ends the current block, if there is one, and leaves the backend idle.
func (s *session) rollbackBlock() {
	s.drain()
	s.isRollingBack = true
	for attempt := 0; s.backend.status != 'I' && s.fatalError == nil; attempt++ {
		if attempt == maxRollbackAttempts {
			s.abort(pgwire.NewError(pgerrcode.InternalError, "the store did not roll back in %d attempts", attempt))
			break
		}
		s.backend.queueBoundaryCommand("ROLLBACK")
		s.drain()
	}
	s.isRollingBack = false
	s.releaseBlock()
}

func (s *session) releaseBlock() { s.replaceBlock(nil) }

// replaceBlock waits for a cancel request in flight, so that it cannot hit the next block.
func (s *session) replaceBlock(next *block) {
	s.attempt.state = attemptFinal
	if next != nil {
		next.startedAt, next.catalogRevision = time.Now(), s.server.config.Publisher.CatalogRevision()
	}
	s.poller.Lock(&s.mutex)
	previous := s.block.Swap(next)
	s.mutex.Unlock()
	if previous != nil && previous.lease != nil {
		previous.lease.Release()
	}
	s.reportPosition()
	if next != nil && next.getInterruption() != nil {
		go next.enforceInterruption() // It was interrupted before it became current.
	}
}
