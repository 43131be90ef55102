package gateway

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

const (
	// maxAnalysisRetryWait bounds the wait for the newest definitions after a Parse has failed on ones that meet the session's demand.
	// A client can state a higher demand between that Parse and its Bind.
	maxAnalysisRetryWait = time.Second
	// maxAnalysisTextSize is the size of session.statements up to which an analysis keeps its text.
	maxAnalysisTextSize = 2 << 20
)

var errOutdatedParameterTypes = &sqlError{codeSnapshotTooOld,
	"the replica refuses the read: the statement's parameter types come from definitions that miss the demand", "Prepare the statement again."}

// analysis identifies the definitions from which the store inferred a statement's parameter types. They never change afterwards.
type analysis struct {
	catalogRevision uint64
	// startedAt is zero if the types are known to be the primary's.
	startedAt snapshot.Instant
}

// prepareAnalysis opens the block in which the store parses or describes a statement, and calls queue.
// That is not yet the transaction's first query, unless a Bind is known to follow.
//
// It waits for the session's demand. After a timeout the analysis still runs, but its errors become refusals.
func (s *session) prepareAnalysis(prepared *preparedStatement, queue func(separate analysis)) {
	if !prepared.Kind.IsForwarded() || prepared.Kind != statement.Query || s.isBindNext() {
		if !prepared.Kind.IsForwarded() || s.prepareStatement(&prepared.Statement) {
			queue(analysis{})
		}
		return
	}
	demands := s.waitForDefinitions()
	if s.hasError || !s.ensureBlock() {
		return
	}
	current, b := s.block.Load(), &s.backend
	if current.isUnverified = true; current.lease == nil && s.attempt.state != attemptQueued {
		s.attempt.begin(b, s.transaction.prologue)
	}
	queue(analysis{s.server.config.Publisher.CatalogRevision(), s.getStatementStart()})
	b.requests[len(b.requests)-1].demands = demands
}

// waitForDefinitions precedes a request that reads definitions but no rows, and returns its demands.
func (s *session) waitForDefinitions() *queryDemands {
	if !s.readSettings() {
		return nil
	}
	demands := newQueryDemands()
	demands.isAnalysis, demands.possible = true, latestDemand
	if current := s.block.Load(); current.hasTransactionSnapshot() {
		demands.analysisRefusal = current.lease.CheckDemand(s.getDemand(snapshot.AnyStaleness), s.getStatementStart())
	} else {
		demands.analysisRefusal = s.waitForDemand(s.getDemand(s.server.DefaultMaxStaleness()))
	}
	return demands
}

// catalogSettings holds the settings whose values the store looks up in its catalog. SET SESSION AUTHORIZATION reads as "authorization".
var catalogSettings = strings.Fields("role authorization session_authorization default_text_search_config")

// prepareCatalogSettings treats a Setting like an analysis if it assigns one of catalogSettings.
func (s *session) prepareCatalogSettings(assignments []statement.Assignment) bool {
	if slices.ContainsFunc(assignments, func(assignment statement.Assignment) bool {
		return !assignment.IsReset && slices.Contains(catalogSettings, statement.LowerASCII(assignment.Name.Value))
	}) {
		s.backend.demands = s.waitForDefinitions()
		s.isRoleUnchecked = s.isRoleUnchecked || !s.hasError && s.backend.demands.analysisRefusal != nil
	}
	return !s.hasError
}

// queueRoleCheck follows the import of a snapshot. It fails the group if the session may not have its unchecked role.
func (s *session) queueRoleCheck() {
	if s.isRoleUnchecked {
		s.backend.queueRowQuery("SELECT pg_catalog.set_config('role', slipstream.current_setting('role', false), true)",
			func([]string) { s.isRoleUnchecked = false })
	}
}

// recordAnalysis keeps what checkParameterTypes needs of a separately parsed statement.
func (s *session) recordAnalysis(prepared *preparedStatement, separate analysis, text string, parameterTypes []byte) {
	if separate.startedAt == 0 || !strings.Contains(text, "$") {
		return
	}
	if prepared.analysis = separate; s.statements.size+len(text) <= maxAnalysisTextSize {
		prepared.Text, prepared.parameterTypes = strings.Clone(text), string(parameterTypes)
	}
}

// checkParameterTypes precedes a Bind. If the statement was parsed on definitions that miss the present demand
// and have been replaced, it fails the group unless the new ones give the same parameter types.
func (s *session) checkParameterTypes(name string, prepared *preparedStatement) bool {
	parsed, publisher := &prepared.analysis, s.server.config.Publisher
	if parsed.startedAt == 0 {
		return true
	}
	catalogRevision := publisher.CatalogRevision()
	freshAsOf, isKnown := publisher.GetCatalogFreshness(parsed.catalogRevision)
	if !isKnown || freshAsOf >= parsed.startedAt {
		parsed.startedAt = 0
		return true
	}
	demand := s.getDemand(s.server.DefaultMaxStaleness())
	if catalogRevision == parsed.catalogRevision || demand.MinPosition == 0 && parsed.startedAt.Sub(freshAsOf) <= demand.MaxStaleness {
		return true
	}
	if prepared.Text == "" {
		return s.check(errOutdatedParameterTypes)
	}
	var currentTypes []byte
	b := &s.backend
	b.queuePrepare(commandStatement, prepared.Text, prepared.parameterTypes)
	b.queue('D', responseDiscard, "S", commandStatement, terminator).consume = func(body []byte) { currentTypes = body }
	b.queue('D', responseDiscard, "S", name, terminator).consume = func(body []byte) {
		if bytes.Equal(body, currentTypes) {
			parsed.catalogRevision = catalogRevision
		} else {
			s.fail(errOutdatedParameterTypes)
		}
	}
	return true
}
