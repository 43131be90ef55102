package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

const (
	// maxAnalysisRetryWait bounds the wait for the newest definitions after a Parse has failed on ones that meet the session's requirement.
	// A client can state a stricter requirement between that Parse and its Bind.
	maxAnalysisRetryWait = time.Second
	// maxAnalysisTextSize is the size of session.statements up to which an analysis keeps its text.
	maxAnalysisTextSize = 2 << 20
)

var errOutdatedParameterTypes = &pgwire.Error{Code: pgerrcode.SnapshotTooOld,
	Message: "the replica refuses the read: the statement's parameter types come from definitions that miss the freshness requirement", Hint: "Prepare the statement again."}

// analysis identifies the definitions from which the store inferred a statement's parameter types, or on which it allowed
// a role. The store never repeats either.
type analysis struct {
	catalogRevision uint64
	// startedAt is zero if the definitions are known to have been the primary's.
	startedAt snapshot.Instant
	// minPosition is a requirement that they have met.
	minPosition change.Position
}

// makeAnalysis describes the newest definitions. meetsRequirement is set if they meet the session's requirement.
func (s *session) makeAnalysis(meetsRequirement bool) analysis {
	made := analysis{catalogRevision: s.server.config.Publisher.CatalogRevision(), startedAt: s.getStatementStart()}
	if meetsRequirement {
		made.minPosition = s.settings.requirement.MinPosition
	}
	return made
}

// isAnalysisOutdated reports whether the definitions of earlier miss the present requirement and have been replaced.
func (s *session) isAnalysisOutdated(earlier *analysis) bool {
	publisher := s.server.config.Publisher
	if earlier.startedAt == 0 || earlier.catalogRevision == publisher.CatalogRevision() {
		return false
	}
	freshAsOf, isKnown := publisher.GetCatalogFreshness(earlier.catalogRevision)
	if !isKnown || freshAsOf >= earlier.startedAt {
		earlier.startedAt = 0
		return false
	}
	requirement := s.getRequirement()
	return requirement.MinPosition > earlier.minPosition || earlier.startedAt.Sub(freshAsOf) > requirement.MaxStaleness
}

// prepareAnalysis opens the block in which the store parses or describes a statement, and calls queue.
// That is not yet the transaction's first query, unless a Bind is known to follow.
//
// It waits for the session's requirement. After a timeout the analysis still runs, but its errors become refusals.
func (s *session) prepareAnalysis(prepared *preparedStatement, queue func(analysis)) {
	s.notePreparedStatement(&prepared.Statement)
	if !prepared.Kind.IsForwarded() || prepared.Kind != statement.Query || s.isBindNext() && prepared.RefusalCode == "" {
		switch isStaged := s.needsNoSnapshot(&prepared.Statement); {
		case !prepared.Kind.IsForwarded(), isStaged && s.ensureBlock(), !isStaged && s.prepareStatement(&prepared.Statement):
			queue(s.makeAnalysis(true))
		}
		return
	}
	requirements := s.waitForDefinitions()
	if s.waitForDeferredDefinitions(&prepared.Statement); s.hasError || !s.ensureBlock() {
		return
	}
	current, b := s.block.Load(), &s.backend
	if current.isUnverified = true; current.lease == nil && s.attempt.state != attemptQueued {
		s.attempt.begin(b, s.transaction.prologue)
	}
	s.prepareRoutedPlanning()
	if s.mayKeepWriteLock(&prepared.Statement) {
		b.queueSavepoint()
		defer b.queueSavepointRollback()
	}
	queue(s.makeAnalysis(requirements.analysisRefusal == nil))
	b.requests[len(b.requests)-1].requirements = requirements
	if prepared != unknownStatement { // All sessions share that one.
		prepared.analysisRequirements = requirements
	}
}

// raiseToAnalysisRequirement precedes an execution of prepared. The check of a domain can state a requirement while the store parses
// a constant. A rollback of the staging block undoes that assignment, and no execution repeats it, so it stays with the statement.
func (s *session) raiseToAnalysisRequirement(prepared *preparedStatement) {
	analyzed, b := prepared.analysisRequirements, &s.backend
	if analyzed == nil {
		return
	}
	if slices.ContainsFunc(b.requests, func(queued request) bool { return queued.requirements == analyzed }) {
		if index := s.server.definitions.getIndex(0); index == nil || index.global&changesSettings != 0 {
			s.drain()
		}
	}
	if analyzed.required != noRequirement {
		b.requirements = cmp.Or(b.requirements, newQueryRequirements())
		b.requirements.required.Raise(analyzed.required)
	}
}

var writeWords = statement.AppendWords(nil, "insert update delete merge")

// mayKeepWriteLock reports whether the analysis of a statement may leave a RowExclusiveLock, which would block CREATE INDEX
// until the transaction ends. A staging block is dropped when the session is idle.
func (s *session) mayKeepWriteLock(analyzed *statement.Statement) bool {
	return s.block.Load().hasTransactionSnapshot() &&
		slices.ContainsFunc(analyzed.Words, func(word statement.TokenHash) bool { return slices.Contains(writeWords, word) })
}

// isPreparingWrite is mayKeepWriteLock for a statement's execution, which is an analysis only for PREPARE.
func (s *session) isPreparingWrite(executed *statement.Statement) bool {
	return executed.Command == statement.CommandPrepare && s.mayKeepWriteLock(executed)
}

// waitForDefinitions precedes a request that reads definitions but no rows, and returns its requirements.
func (s *session) waitForDefinitions() *queryRequirements {
	if !s.awaitRoleWrite() || !s.readSettings() {
		return nil
	}
	requirements := newQueryRequirements()
	requirements.isAnalysis = true
	if current := s.block.Load(); current.hasTransactionSnapshot() {
		requirements.analysisRefusal = current.lease.CheckRequirement(s.getRequirement(), s.getStatementStart())
	} else {
		requirements.analysisRefusal = s.waitForRequirement(s.getRequirement())
		s.waitForMemberships()
		s.refreshCatalogCaches()
	}
	return requirements
}

// waitForMemberships waits while the store has a commit's REVOKE, but may lack the membership that replaces the privilege.
func (s *session) waitForMemberships() {
	publisher := s.server.config.Publisher
	if s.hasError || !publisher.HasIncompleteRevocation() {
		return
	}
	if s.releaseLocks(); !s.drain() {
		return
	}
	startedAt, timeout := time.Now(), s.getRequirement().WaitTimeout-s.waitedTime
	if err := s.runWait(func(ctx context.Context) error { return publisher.WaitForCompleteRevocations(ctx, timeout) }); err != nil {
		s.fail(convertError(err))
	}
	s.waitedTime += time.Since(startedAt)
}

// catalogSettings holds the settings whose values the store looks up in its catalog. SET SESSION AUTHORIZATION reads as "authorization".
var catalogSettings = strings.Fields("role authorization session_authorization default_text_search_config")

// prepareCatalogSettings treats a Setting like an analysis if it assigns one of catalogSettings.
func (s *session) prepareCatalogSettings(assignments []statement.Assignment) bool {
	if slices.ContainsFunc(assignments, func(assignment statement.Assignment) bool {
		return !assignment.IsReset && slices.Contains(catalogSettings, statement.LowerASCII(assignment.Name.Value))
	}) {
		if s.backend.requirements = s.waitForDefinitions(); !s.hasError {
			s.isRoleUnchecked = s.isRoleUnchecked || s.backend.requirements.analysisRefusal != nil
			s.noteRoleAssignment(s.server.config.Publisher.CatalogRevision())
		}
	}
	return !s.hasError
}

// noteRoleAssignment records a statement that may assign the role on catalogRevision. It may also leave an earlier role in place.
func (s *session) noteRoleAssignment(catalogRevision uint64) {
	s.isRoleUnchecked = s.isRoleUnchecked || s.isAnalysisOutdated(&s.roleAnalysis)
	merged := s.makeAnalysis(!s.isRoleUnchecked)
	merged.catalogRevision = catalogRevision
	if earlier := s.roleAnalysis; earlier.startedAt != 0 {
		merged.catalogRevision, merged.minPosition = min(catalogRevision, earlier.catalogRevision), min(merged.minPosition, earlier.minPosition)
	}
	s.roleAnalysis = merged
}

// queueRoleCheck precedes a query in a reading block. It fails the group if the session may not have a role that it got on definitions that miss the requirement.
func (s *session) queueRoleCheck() {
	if !s.hasError && (s.isRoleUnchecked || s.isAnalysisOutdated(&s.roleAnalysis)) {
		catalogRevision := s.block.Load().catalogRevision
		s.backend.queueCommand(command{sql: "SET LOCAL role FROM CURRENT"}, responseDiscard) // The primary may revoke set_config.
		s.backend.queueRowQuery("SHOW role", func([]string) { s.isRoleUnchecked, s.roleAnalysis.catalogRevision = false, catalogRevision })
	}
}

// recordAnalysis keeps what checkParameterTypes needs of a query.
func (s *session) recordAnalysis(prepared *preparedStatement, parsed analysis, text string, parameterTypes []byte) {
	if prepared.Kind != statement.Query || prepared.Command == statement.CommandPrepare || !strings.Contains(text, "$") {
		return
	}
	if prepared.analysis = parsed; s.statements.size+len(text) <= maxAnalysisTextSize {
		prepared.Text, prepared.parameterTypes = strings.Clone(text), string(parameterTypes)
	}
}

// checkParameterTypes precedes a Bind or EXECUTE. If the statement's analysis is outdated,
// it fails the group unless the new definitions give the same parameter types.
func (s *session) checkParameterTypes(name string, prepared *preparedStatement) bool {
	if !s.isAnalysisOutdated(&prepared.analysis) {
		return true
	}
	b, catalogRevision := &s.backend, s.server.config.Publisher.CatalogRevision()
	switch {
	case prepared.Text == "":
		return s.check(errOutdatedParameterTypes)
	case prepared.isFromSQL:
		b.queue('C', responseDiscard, "S", comparisonStatement, pgwire.Terminator)
		b.queueCommand(command{sql: `PREPARE "` + comparisonStatement + `" ` + prepared.Text}, responseDiscard)
	default:
		b.queuePrepare(comparisonStatement, prepared.Text, prepared.parameterTypes)
	}
	var currentTypes []byte
	b.queue('D', responseDiscard, "S", comparisonStatement, pgwire.Terminator).consume = func(body []byte) { currentTypes = body }
	b.queue('C', responseDiscard, "S", comparisonStatement, pgwire.Terminator)
	b.queue('D', responseDiscard, "S", name, pgwire.Terminator).consume = func(body []byte) {
		if bytes.Equal(body, currentTypes) {
			prepared.analysis.catalogRevision = catalogRevision
		} else {
			s.fail(errOutdatedParameterTypes)
		}
	}
	return true
}
