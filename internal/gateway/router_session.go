package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
)

// permitTimeout bounds the wait for routerlink.TypePermit.
const permitTimeout = 5 * time.Second

// routerSession is the state of a session whose client is a router. It is zero for any other.
//
// The gateway reports what statements have done to the session, and the router gives another connection the same state with
// ordinary statements. State that the reports cannot express pins the session to this connection.
type routerSession struct {
	hello         routerlink.Hello
	localPassword string
	// credentials are set by a correct password.
	credentials routerlink.Credentials
	permits     chan struct{}
	// outageStaleness is the value of the latest routerlink.TypeOutage.
	outageStaleness time.Duration
	// hasExternalState is set once a statement may have run dblink, or a function may have changed the prepared statements.
	hasExternalState bool
	// hasUnknownStatements is set once EXECUTE or computed SQL may have changed the prepared statements.
	hasUnknownStatements bool
	// statementsWithoutSource holds the names of the prepared statements whose text is unknown.
	statementsWithoutSource map[string]bool
	// conditions is the latest routerlink.TypeAttach or routerlink.TypeConditions, which has arrived at conditionsAt.
	conditions   routerlink.Attach
	conditionsAt time.Time
	// isPrivate is set once the backend has state that the gateway cannot observe, or that is valid only for this session.
	isPrivate bool
	// pinCause is the latest result of getPinCause outside a transaction.
	pinCause string
	// routines is the index of the latest query.
	routines  *routineIndex
	plans     cachedPlans
	functions compiledFunctions
	settingChanges
	routedClient

	// These describe the requests since the last report.
	lacksSnapshot, awaitsTableCopy, awaitsDeferredChanges, hasReadCatalog, hasReadTypes, hasReadRowLocation bool
}

func (r *routerSession) isActive() bool { return r.hello.Purpose == routerlink.PurposeSession }

// handleRouterMessage is handleMessage for a router's connection.
func (s *session) handleRouterMessage(message []byte) {
	switch message[0] {
	case routerlink.TypeAttach:
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		if attach := routerlink.ReadAttach(&fields); fields.IsMalformed || s.transaction.isExplicit {
			s.abort(pgwire.ErrMalformedMessage)
		} else {
			s.attachSession(attach)
		}
	case routerlink.TypeConditions:
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		if s.router.conditions, s.router.conditionsAt = routerlink.ReadAttach(&fields), time.Now(); fields.IsMalformed {
			s.abort(pgwire.ErrMalformedMessage)
		} else {
			s.backdateMinPosition(s.router.conditions.MinLSNAge)
		}
	case routerlink.TypeOutage:
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		if s.router.outageStaleness = routerlink.ReadOutage(&fields); fields.IsMalformed {
			s.abort(pgwire.ErrMalformedMessage)
		}
	case 'H':
		s.drain()
		report := routerlink.Report{IsFlush: true, Failure: s.classifyFailure(), IsPinned: s.isPinned(), NeedsPrimary: s.needsPrimary()}
		s.clientOutput = report.AppendMessage(s.clientOutput)
		s.flushClient()
	case 'P':
		s.handleRoutedParse(message)
	default:
		s.handleMessage(message)
	}
}

// attachSession waits until the published snapshot contains all that the router's session has seen. Later snapshots then do too.
func (s *session) attachSession(attach routerlink.Attach) {
	if !s.admitAddress(attach.Client.Addr()) {
		return
	}
	s.router.conditions, s.router.conditionsAt = attach, time.Now()
	for _, wait := range []func(routerlink.Attach) error{s.waitForLineage, s.waitForPoint} {
		if err := wait(attach); err != nil {
			s.abort(s.convertAttachError(err))
			return
		}
	}
	if !s.handOverBackend(attach) {
		return
	}
	s.replaceClient(attach.Client)
	s.statements.remove("")
	s.settings.minPositionStatedAt = snapshot.Now() // An equal value of another session can be from another timeline.
	s.backdateMinPosition(attach.MinLSNAge)
	if attach.IsFailed || attach.Interruption != nil {
		s.rollbackBlock()
		s.transaction = transaction{isExplicit: true, isFailed: attach.IsFailed, interruption: attach.Interruption}
	}
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, routerlink.TypeAttached)
	s.reportPosition() // The next transaction can continue a retained block.
}

// convertAttachError keeps a replica without any snapshot from looking behind, which a router answers only with a fresher replica.
func (s *session) convertAttachError(err error) *pgwire.Error {
	converted := convertError(err)
	if converted.Code == pgerrcode.SnapshotTooOld && !s.server.config.Publisher.GetStatus().Published {
		return pgwire.NewError(pgerrcode.CannotConnectNow, "%s", converted.Message)
	}
	return converted
}

func (s *session) waitForPoint(attach routerlink.Attach) error {
	seen, publisher := attach.Seen, s.server.config.Publisher
	if seen.Position == 0 {
		return nil
	}
	status := publisher.GetStatus()
	if err := checkSeen(attach, status, s.server.config.Routers.GetHistory()); err != nil || status.Position >= seen.Position {
		return err
	}
	return s.waitToAttach(snapshot.FreshnessRequirement{MaxStaleness: snapshot.AnyStaleness, MinPosition: seen.Position,
		WaitTimeout: attach.WaitTimeout}, attach.SeenAge, "position "+seen.Position.String()+", which the session has read or written")
}

// waitToAttach waits for a snapshot that has what description names, which the primary has had age ago.
func (s *session) waitToAttach(requirement snapshot.FreshnessRequirement, age time.Duration, description string) error {
	// The primary has just been up, so heartbeats can resume however long they have been missing.
	isRecentWrite := age < requirement.WaitTimeout
	if s.rollbackBlock(); !s.readSettings() {
		return errors.New("could not read the session's settings")
	}
	requirement.WaitTimeout = max(requirement.WaitTimeout, s.settings.requirement.WaitTimeout, minAttachWait)
	if !isRecentWrite {
		s.skipFutileWait(&requirement)
	}
	err := s.runWait(func(ctx context.Context) error { return s.server.config.Publisher.WaitForRequirement(ctx, requirement) })
	if refused, ok := errors.AsType[*snapshot.RefusedError](err); ok &&
		(refused.Cause == snapshot.CauseMinPosition || refused.Cause == snapshot.CauseStaleness) {
		refused.Reason = "its snapshot is before " + description
	}
	return err
}

// minAttachWait applies even with a shorter slipstream.wait_timeout, because the client has not asked for the move.
const minAttachWait = time.Second

// reportPosition precedes the results of the current block. The history is read last, so it contains the snapshot.
func (s *session) reportPosition() {
	if lease := s.block.Load().getLease(); lease != nil && s.router.isActive() {
		position := lease.Progress().Position
		s.clientOutput = s.server.config.Routers.GetHistory().getPoint(position).AppendMessage(s.clientOutput)
	}
}

var (
	typeCatalogWords = statement.AppendWords(nil, "pg_type regtype to_regtype")
	oidWords         = statement.AppendWords(nil, "oid pg_class pg_attribute")
)

func containsAnyWord(words, candidates []statement.TokenHash) bool {
	return slices.ContainsFunc(words, func(word statement.TokenHash) bool { return slices.Contains(candidates, word) })
}

// noteRoutedStatement precedes the execution of a forwarded statement, and reports whether it may run.
func (s *session) noteRoutedStatement(next *statement.Statement, assignments []statement.Assignment) bool {
	r := &s.router
	if !s.checkAllowlist(next) {
		return false
	}
	s.noteRoutedAssignments(assignments)
	if next.Kind != statement.Query {
		return true
	}
	r.hasReadCatalog = r.hasReadCatalog || (next.ReadsSystemRelation || next.HasEffects) && containsAnyWord(next.Words, oidWords)
	r.hasReadTypes = r.hasReadTypes || containsAnyWord(next.Words, typeCatalogWords)
	if next.Command == statement.CommandExecute { // A Parse message can have prepared any command.
		executed := s.findStatement([]byte(truncateName(next.Name)))
		s.noteRoutedAssignments(executed.Assignments)
		r.hasUnknownStatements = r.hasUnknownStatements || executed.Kind == statement.Session && !executed.IsRepeatable ||
			executed.Command == statement.CommandPrepare || executed.Command == statement.CommandExecute
	}
	found := s.block.Load().latestEffects
	s.noteHiddenAssignments(next, found)
	return s.admitExternalEffects(next, found)
}

var linkToken = getNameToken("dblink_exec")

// admitExternalEffects precedes a query with the effects found. Computed SQL can call dblink, but seldom does, so it pins no session.
func (s *session) admitExternalEffects(query *statement.Statement, found statementEffects) bool {
	switch r := &s.router; {
	case r.hasExternalState:
		return true
	case found&preparesStatement != 0:
		r.hasExternalState = s.waitForPermit()
		return r.hasExternalState
	case query.Command == statement.CommandExecute && query.Name != "" && s.statements.entries[truncateName(query.Name)] == nil:
		return true // It fails, and the router may then restore the statement and repeat it.
	case found&computesSQL != 0 && s.definitionIndex.graph.hasToken[linkToken]:
		return s.waitForPermit()
	}
	return true
}

// waitForPermit ensures that the router knows of a statement that it must never repeat, even if this replica fails during it.
func (s *session) waitForPermit() bool {
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, routerlink.TypeExternalEffect)
	s.flushClient()
	if err := s.runWait(func(ctx context.Context) error {
		select {
		case <-s.router.permits:
			return nil
		case <-time.After(permitTimeout):
			return pgwire.NewError(pgerrcode.ConnectionFailure, "the router did not confirm within %s that it will not repeat the statement",
				permitTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}); err != nil {
		s.fail(convertError(err))
		return false
	}
	return true
}

// reportToRouter precedes ReadyForQuery.
func (s *session) reportToRouter() {
	r := &s.router
	if !r.isActive() || s.fatalError != nil {
		return
	}
	report := routerlink.Report{Failure: s.classifyFailure(), HasReadCatalog: r.hasReadCatalog, HasReadTypes: r.hasReadTypes}
	report.NeedsPrimary, report.HasReadRowLocation, r.hasReadRowLocation = s.needsPrimary(), r.hasReadRowLocation, false
	r.lacksSnapshot, r.awaitsTableCopy, r.awaitsDeferredChanges, r.hasReadCatalog, r.hasReadTypes = false, false, false, false, false
	r.hasLocalSettings = r.hasLocalSettings && s.transaction.isExplicit
	if r.hasChangedSettings && !s.transaction.isExplicit {
		s.exportSettings(&report)
	}
	if len(s.materializedCursors) > 0 && !s.transaction.isExplicit {
		s.exportHeldCursors()
	}
	s.finishRoutedPlanning()
	for name := range s.statements.changedNames {
		changed := routerlink.StatementChange{Name: name}
		delete(r.statementsWithoutSource, name)
		if prepared := s.statements.entries[name]; prepared != nil {
			changed.Signature, changed.Settings = prepared.signature.GetHash(s.server.hasPrimaryTypeOIDs()), prepared.settings
			if changed.Source = prepared.source; changed.Source == "" {
				addToSet(&r.statementsWithoutSource, name)
			}
		}
		report.Statements = append(report.Statements, changed)
	}
	clear(s.statements.changedNames)
	report.CompiledSchemas = r.functions.schemas
	if report.IsPinned, report.IsPrivate = s.isPinned(), r.isPrivate; !s.transaction.isExplicit {
		s.notePin()
	}
	s.clientOutput = report.AppendMessage(s.clientOutput)
}

var storageErrorCodes = []string{pgerrcode.DataCorrupted, pgerrcode.IndexCorrupted, pgerrcode.IOError, pgerrcode.UndefinedFile,
	pgerrcode.DiskFull}

// classifyFailure leaves the error to the client if a savepoint can revive the transaction, which a failed move would lose.
func (s *session) classifyFailure() routerlink.Failure {
	switch {
	case !s.hasError || s.transaction.hasSavepoint:
		return routerlink.FailureNone
	case s.errorCode == pgerrcode.SnapshotTooOld && !s.server.config.Publisher.GetStatus().Published:
		return routerlink.FailureMissing // The router's last probe may show a fresh replica, so that no other one seems fresher.
	case s.errorCode == pgerrcode.SnapshotTooOld:
		return routerlink.FailureStale
	case s.errorCode == pgerrcode.SerializationFailure && s.router.awaitsDeferredChanges:
		return routerlink.FailureMissing
	case s.errorCode == pgerrcode.SerializationFailure:
		return routerlink.FailureConflict
	case s.errorCode == pgerrcode.ObjectNotInPrerequisiteState, s.router.lacksSnapshot, slices.Contains(storageErrorCodes, s.errorCode):
		return routerlink.FailureMissing
	}
	return routerlink.FailureNone
}

// reportStoreLoss precedes the session's fatal error.
func (s *session) reportStoreLoss() {
	if s.router.isActive() && s.isInGroup && s.fatalError.Code == pgerrcode.AdminShutdown && s.fatalError != errShutdown {
		s.clientOutput = (&routerlink.Report{Failure: routerlink.FailureStoreLost}).AppendMessage(s.clientOutput)
	}
}
