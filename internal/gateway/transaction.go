package gateway

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// maxPrologueSize bounds the statements that precede a transaction's first query.
const maxPrologueSize = 1 << 20

// transaction is the transaction that the client sees. The store sees only blocks.
type transaction struct {
	isExplicit   bool
	isFailed     bool
	hasSavepoint bool
	// hasStatement is set once the transaction has executed anything.
	hasStatement bool
	// interruption is the error of a block that was ended between statements, until it is sent.
	interruption *pgwire.Error

	conflicts     conflictHistory
	pinnedDefault pinnedDefault

	// prologue holds the settings and savepoints made before the first query. An import must come
	// first in the store's transaction, so they are made again after it.
	prologue     []command
	prologueSize int

	// needsCommit is set if the transaction may have changed the session on purpose.
	needsCommit bool
	// changedSettings is set if it may have changed a setting of the gateway.
	changedSettings bool
	// statementStartedAt is the value of getStatementStart, or zero.
	statementStartedAt snapshot.Instant
}

func (t *transaction) getStatus() string {
	switch {
	case t.isFailed:
		return "E"
	case t.isExplicit:
		return "T"
	default:
		return "I"
	}
}

// admitStatement refuses statements that cannot run at all, or not in the transaction's state.
func (s *session) admitStatement(next *statement.Statement) bool {
	return s.checkRefusal(next) && s.checkTransactionState(next)
}

func (s *session) checkRefusal(next *statement.Statement) bool {
	if next.RefusalCode == pgerrcode.ReadOnlySQLTransaction && s.transaction.isFailed {
		s.fail(pgwire.ErrInFailedTransaction)
	} else if next.RefusalCode != "" {
		s.fail(&pgwire.Error{Code: next.RefusalCode, Message: next.RefusalMessage})
	}
	return !s.hasError
}

func (s *session) checkTransactionState(next *statement.Statement) bool {
	t := &s.transaction
	switch kind := next.Kind; {
	case kind == statement.Empty, kind == statement.Commit, kind == statement.Rollback:
	case t.interruption != nil:
		s.fail(t.interruption)
		t.interruption = nil
	case t.isFailed && kind != statement.RollbackToSavepoint:
		s.fail(pgwire.ErrInFailedTransaction)
	case s.isCancelPending.Load():
		s.fail(pgwire.ErrCanceledByUser)
	}
	return !s.hasError
}

// prepareStatement opens the block that a forwarded statement needs.
func (s *session) prepareStatement(next *statement.Statement) bool {
	if next.Kind == statement.Query {
		return s.prepareRead(next)
	}
	if next.TakesNoSnapshot && !s.ensureImportableBlock() || !next.TakesNoSnapshot && !s.ensureBlock() {
		return false
	}
	if current := s.block.Load(); !next.TakesNoSnapshot || current.lease != nil {
		current.needsCommitCheck = true
	}
	return true
}

// executeStatement runs an admitted statement. queue sends a forwarded one to the store, and replay
// runs it again. A Query without effects stays queued; any other statement has finished on return, so the
// session's state never depends on a request that may still fail.
func (s *session) executeStatement(next *statement.Statement, assignments []statement.Assignment, replay command, queue func()) {
	t := &s.transaction
	if !next.Kind.IsForwarded() {
		if s.drain() {
			s.executeLocally(next)
		}
		return
	}
	defer s.finishStatement()
	if !s.verifyFetchedCursor(next) {
		return
	}
	if s.needsNoSnapshot(next) {
		s.executeWithoutSnapshot(next, queue)
		return
	}
	if next.Kind == statement.Setting && !s.prepareCatalogSettings(assignments) || !s.prepareStatement(next) {
		return
	}
	effects := s.findLastingEffects(next, s.block.Load().latestEffects)
	// After ROLLBACK TO SAVEPOINT, every older cursor and portal keeps its position.
	if (effects.isPossible || t.hasSavepoint) && !s.finishEarlierExecutions() || effects.isPossible && !s.checkInterruption() {
		return
	}
	if s.router.isActive() && !s.noteRoutedStatement(next, assignments) {
		return
	}
	if name := truncateName(next.Name); next.Command == statement.CommandExecute && !s.checkParameterTypes(name, s.findStatement([]byte(name))) {
		return
	}
	if t.hasStatement = true; !s.prepareDumpStatement(next) {
		return
	}
	if next.CopyTable != "" {
		// COPY of a table bypasses the planner, which is where unreadable tables raise their error. An integer limit needs EXECUTE on int8.
		columns := ""
		if slices.Contains(next.Words, getNameWord("pg_authid")) || slices.Contains(next.Words, relationCatalogWord) { // The trace refuses some of their columns.
			columns = "*"
		}
		s.backend.queueCommand(command{sql: "SELECT " + columns + " FROM ONLY " + next.CopyTable + " LIMIT '1'"}, responseDiscard)
	}
	if s.isPreparingWrite(next) {
		s.backend.queueSavepoint()
		defer func() {
			if s.drain() {
				s.backend.queueSavepointRollback()
			}
		}()
	}
	queue()
	execution := &s.backend.requests[len(s.backend.requests)-1]
	execution.hasLastingEffects, execution.returnsSettings = effects.isPossible, next.Kind != statement.Query
	execution.needsReports = s.block.Load().latestEffects&(catchesErrors|changesSettings|needsTrace) != 0
	s.noteResolutionChanges(next, assignments)
	if s.noteAssignments(assignments) {
		s.block.Load().hasUncheckedEffects = true
	}
	if next.Kind == statement.Query {
		s.finishQuery(next, effects)
		return
	}
	s.backend.forgetBoundaries()
	t.needsCommit = t.needsCommit || next.Kind == statement.Setting
	switch {
	case !s.drain():
	case next.Kind == statement.Setting:
		s.extendPrologue(replay)
	case next.DeallocatesAll:
		s.forgetNamedStatements()
	case next.Name != "":
		s.statements.remove(truncateName(next.Name))
	}
}

// finishQuery queues the checks of the query that was queued last, and runs both if the query has effects.
func (s *session) finishQuery(query *statement.Statement, effects lastingEffects) {
	current, b := s.block.Load(), &s.backend
	queryIndex := len(b.requests) - 1
	s.queueSnapshotCheck()
	if query.HeldCursor != "" {
		s.materializeCursor(query)
	}
	s.finishTrace()
	s.queueTableLockCheck()
	if !query.HasEffects && !effects.isPossible && current.latestEffects&changesSettings == 0 {
		return
	}
	for index := queryIndex; index < len(b.requests); index++ {
		b.requests[index].precedesRequirementCheck = true
	}
	s.setCommands.outputIndex, s.setCommands.isBuffered = len(s.clientOutput), true
	b.forgetBoundaries()
	current.hasUncheckedEffects, s.transaction.needsCommit = true, true
	isPrepare := query.Command == statement.CommandPrepare
	if current.latestEffects&preparesStatement != 0 || isPrepare && query.Name == "" {
		s.areStatementsOutdated = true
	}
	parsed := s.makeAnalysis(true)
	s.checkEffects(query)
	s.discardLastingEffects(effects)
	switch {
	case s.hasError || query.Name == "":
	case isPrepare:
		s.recordPrepareCommand(query, parsed)
	case query.Command == statement.CommandDeclare:
		s.portals.remove(truncateName(query.Name))
	}
}

func (s *session) forgetNamedStatements() {
	unnamed := s.statements.entries[""]
	s.statements.removeAll()
	s.setStatement("", unnamed)
}

func (s *session) extendPrologue(executed command) {
	t := &s.transaction
	if s.block.Load().lease != nil || executed.sql == "" {
		return
	}
	if t.prologueSize += len(executed.sql) + len(executed.arguments) + entrySize; t.prologueSize > maxPrologueSize {
		s.fail(pgwire.NewError(pgerrcode.ProgramLimitExceeded, "the settings and savepoints before a transaction's first query exceed %d bytes", maxPrologueSize))
		return
	}
	executed.sql = strings.Clone(executed.sql)
	t.prologue = append(t.prologue, executed)
}

// executeLocally runs a statement that the store does not receive from the client.
func (s *session) executeLocally(next *statement.Statement) {
	t := &s.transaction
	tag := next.Tag
	if !s.checkTransactionModes(next) {
		return
	}
	if next.Serializable {
		s.warn(pgwire.NewError(pgerrcode.Warning, "a replica runs SERIALIZABLE transactions as REPEATABLE READ"))
	}
	switch next.Kind {
	case statement.Empty:
		s.reply('I')
		return
	case statement.Begin:
		if t.isExplicit {
			s.warn(pgwire.NewError(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress"))
		}
		t.isExplicit = true
	case statement.Commit, statement.Rollback:
		if next.Chain && !s.requireExplicitTransaction(tag+" AND CHAIN") {
			return
		}
		if !t.isExplicit {
			s.warn(pgwire.NewError(pgerrcode.NoActiveSQLTransaction, "there is no transaction in progress"))
		}
		if t.isFailed {
			tag = "ROLLBACK"
		}
		s.endTransaction(tag == "COMMIT")
		t.isExplicit = next.Chain && !s.hasError
	case statement.Savepoint, statement.RollbackToSavepoint:
		s.executeSavepoint(next)
	case statement.ImportSnapshot:
		if s.requireExplicitTransaction("SET TRANSACTION SNAPSHOT") {
			s.importClientSnapshot(next.Name)
		}
	case statement.DiscardAll:
		s.discardAll()
	}
	s.reply('C', tag, pgwire.Terminator)
}

func (s *session) requireExplicitTransaction(commandName string) bool {
	if !s.transaction.isExplicit {
		s.fail(pgwire.NewError(pgerrcode.NoActiveSQLTransaction, "%s can only be used in transaction blocks", commandName))
	}
	return !s.hasError
}

func (s *session) executeSavepoint(next *statement.Statement) {
	t := &s.transaction
	commandName := next.Tag
	if next.Kind == statement.RollbackToSavepoint {
		commandName = "ROLLBACK TO SAVEPOINT"
	}
	if !s.requireExplicitTransaction(commandName) || !s.ensureBlock() {
		return
	}
	executed := command{sql: next.Text}
	s.backend.queueCommand(executed, responseDiscard)
	if !s.drain() {
		return
	}
	t.hasSavepoint, t.isFailed = true, false
	if next.Kind == statement.RollbackToSavepoint && t.changedSettings {
		s.settings.isCurrent = false
	}
	if next.Kind == statement.RollbackToSavepoint {
		s.login.resolution.invalidateRole()
		s.block.Load().hasUncheckedEffects = s.block.Load().hasUncheckedEffects || s.setCommands.isDue
	}
	s.extendPrologue(executed)
}

func (s *session) discardAll() {
	if s.transaction.isExplicit || s.transaction.hasStatement {
		s.fail(pgwire.NewError(pgerrcode.ActiveSQLTransaction, "DISCARD ALL cannot run inside a transaction block"))
		return
	}
	s.rollbackBlock()
	s.backend.queueBoundaryCommand("DISCARD ALL")
	s.queueMark(endTraceSQL, 0, 0)
	s.router.hasChangedSettings = true
	s.router.noteCommit()
	s.backend.forgetBoundaries()
	s.settings.isCurrent = false
	s.login.resolution.invalidateRole()
	if s.drain() {
		s.forgetNamedStatements()
	}
}

// failTransaction handles an error in an explicit transaction. As in PostgreSQL, its locks and
// snapshot are released at once unless a savepoint can revive it.
func (s *session) failTransaction() {
	s.transaction.isFailed = true
	current := s.block.Load()
	if current == nil {
		return
	}
	current.hasUncheckedEffects = false // The failed backend cannot answer; the commit verifies.
	s.settings.isCurrent, s.transaction.changedSettings = false, true
	if !s.transaction.hasSavepoint || current.getInterruption() != nil {
		s.rollbackBlock()
	}
}

// endTransaction commits the client's transaction if commit is set and it has no error.
//
// The store commits only if the transaction may have changed the session, and only after
// verifyBlock. Otherwise it rolls back, which also undoes whatever a view or an operator did unseen.
func (s *session) endTransaction(commit bool) {
	t := &s.transaction
	commit = commit && s.check(t.interruption)
	switch current := s.block.Load(); {
	case commit && t.needsCommit:
		s.queueCommit()
	case current == nil || current.isRetained || s.hasError:
	case s.canRetainBlock(current) && s.predictBlockReuse(current.lease.SnapshotID()):
		if s.drain() {
			s.block.Load().isRetained = true // The block is another one after a conflict.
		}
	default:
		s.backend.queueBoundary(boundaryRollback)
	}
	s.drain()
	if current := s.block.Load(); current != nil && (!current.isRetained || s.hasError) {
		s.rollbackBlock()
	}
	if t.changedSettings {
		s.settings.isCurrent = false
	}
	if t.needsCommit {
		s.login.resolution.invalidateRole()
	}
	*t = transaction{}
	s.portals.removeAll()
}

func (s *session) queueCommit() {
	if !s.ensureBlock() {
		return
	}
	current := s.block.Load()
	if current.isUnverified = current.isUnverified || current.needsCommitCheck; !s.verifyBlock() {
		return
	}
	if s.block.Load().effects&changesSettings != 0 {
		s.transaction.changedSettings = true // A local value can hide the session's new one from verifyBlock.
	}
	s.backend.queueBoundaryCommand("COMMIT")
	s.router.noteCommit()
}
