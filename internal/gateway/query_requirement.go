package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

var (
	noRequirement = snapshot.FreshnessRequirement{MaxStaleness: snapshot.AnyStaleness}
	// latestRequirement implies every requirement for a write that precedes the statement.
	latestRequirement = snapshot.FreshnessRequirement{MaxStaleness: 0}
)

// queryRequirements holds the requirements that the current statement may raise itself, also in views and functions.
//
// Words cannot prove that a function runs, so they only cause a wait. The store's call counters prove it.
type queryRequirements struct {
	// required is what the statement is known to demand.
	required snapshot.FreshnessRequirement
	// expected is what the SET clauses of the functions that it appears to call demand.
	expected snapshot.FreshnessRequirement
	// afterError is what its snapshot must meet if it fails. An error erases the counters and the assigned settings.
	afterError snapshot.FreshnessRequirement
	// untraceable is the part of afterError that it can assign without a call of set_config.
	untraceable snapshot.FreshnessRequirement
	// restorable is the part of untraceable after which it may restore the setting.
	restorable snapshot.FreshnessRequirement
	// assigned is what its calls of set_config and its computed SET commands have demanded so far.
	assigned snapshot.FreshnessRequirement
	// commandRequirement is from the constant SET commands that it appears to reach.
	commandRequirement snapshot.FreshnessRequirement
	// These are set once a computed command has assigned or reset that setting.
	computesStaleness, computesMinLSN bool
	// possible is the most that it can demand.
	possible snapshot.FreshnessRequirement

	// counted holds the requirements whose functions' counters were read before the statement, and callCounters the values.
	counted      []definitionRequirement
	callCounters []string
	isRepeated   bool
	mayHideCalls bool // the statement has the effect hidesCalls
	// calledEntries has a bit for each element of traitIndex.demands that it appears to assign.
	calledEntries uint32

	// isAnalysis is set if the statement is only parsed or described. analysisRefusal is then why the store misses its requirement, or nil.
	isAnalysis      bool
	analysisRefusal error
}

func newQueryRequirements() *queryRequirements {
	return &queryRequirements{required: noRequirement, expected: noRequirement, afterError: noRequirement, untraceable: noRequirement, restorable: noRequirement, assigned: noRequirement, possible: noRequirement,
		commandRequirement: noRequirement}
}

// addAssignment records the requirement of an assignment that the store has reported.
func (d *queryRequirements) addAssignment(requirement snapshot.FreshnessRequirement) {
	d.assigned.Raise(requirement)
	d.afterError.Raise(requirement)
	d.possible.Raise(requirement)
}

// addQuery raises the requirements by those of a query with the effects found.
func (d *queryRequirements) addQuery(query *statement.Statement, found statementEffects, index *traitIndex) {
	if d.addEffects(found, index); namesRequirementSetting(query.Words) {
		d.untraceable.Raise(findVisibleRequirement(query.Assignments))
		d.afterError.Raise(d.untraceable)
		if d.possible.Raise(d.afterError); query.Command == statement.CommandDo {
			d.commandRequirement.Raise(findCommandRequirement(query.Text))
		}
	}
}

// addErrorContext raises the requirements by those of the functions in the context of an error, which lists the call stack.
func (d *queryRequirements) addErrorContext(errorContext string, dialect statement.Dialect, index *traitIndex) {
	for _, match := range contextFunctionPattern.FindAllStringSubmatch(errorContext, -1) {
		syntheticToken, _ := statement.GetCallToken(dialect.MaskText(match[1] + match[2]))
		d.addEffects(index.byWord[syntheticToken]&calledRequirements, index)
	}
}

var contextFunctionPattern = regexp.MustCompile(`(?m)^\S+ function (?:"([^"]+)" |([^(\n]+)\()`)

func (d *queryRequirements) addEffects(found statementEffects, index *traitIndex) {
	for requirementIndex, entry := range index.requirements {
		isNamed := found&(firstNamedRequirement<<requirementIndex) != 0
		isCalled := found&(firstCalledRequirement<<requirementIndex) != 0 || isNamed && found&computesSQL != 0
		if isNamed || isCalled || found&computesSQL != 0 {
			d.possible.Raise(entry.requirement)
		}
		if isCalled && !entry.isInClause() {
			if d.calledEntries |= 1 << slices.IndexFunc(index.requirements, entry.isEquivalent); !entry.isTraceable {
				d.untraceable.Raise(entry.requirement)
			}
			if d.commandRequirement.Raise(entry.commandRequirement); found&entry.erasingEffects != 0 {
				d.restorable.Raise(entry.requirement)
			}
		}
		if isCalled {
			if d.afterError.Raise(entry.requirement); entry.functionOIDs != "" {
				d.expected.Raise(entry.requirement)
			}
		}
	}
	if found&hidesCalls != 0 {
		d.mayHideCalls = true
		d.required.Raise(d.expected)
	}
}

var requirementSettingWords = statement.AppendWords(nil, "max_staleness min_lsn")

func namesRequirementSetting(words []statement.TokenHash) bool {
	return slices.ContainsFunc(words, func(word statement.TokenHash) bool { return slices.Contains(requirementSettingWords, word) })
}

// findVisibleRequirement returns the most that a query with assignments can demand, given that it names a requirement's setting.
func findVisibleRequirement(assignments []statement.Assignment) snapshot.FreshnessRequirement {
	requirement, isVisible := noRequirement, false
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		if assignment.Name.IsKnown && name != maxStalenessSetting && name != minLSNSetting {
			continue
		}
		if !assignment.Name.IsKnown || !assignment.Value.IsKnown {
			return latestRequirement
		}
		requirement.Raise(parseRequirement(name, assignment.Value.Value))
		isVisible = true
	}
	if !isVisible {
		return latestRequirement
	}
	return requirement
}

// getStatementStart returns the time from which the current statement's requirements count.
func (s *session) getStatementStart() snapshot.Instant {
	if s.transaction.statementStartedAt == 0 {
		s.transaction.statementStartedAt = snapshot.Now()
	}
	return s.transaction.statementStartedAt
}

// finishStatement forgets the state that the messages of one statement share.
func (s *session) finishStatement() {
	s.transaction.statementStartedAt, s.backend.requirements = 0, nil
	if current := s.block.Load(); current != nil {
		current.preparedEffects = 0
	}
}

// noteQueryRequirements adds a query with the effects found to the current statement. It returns nil if that raises no requirement.
func (s *session) noteQueryRequirements(query *statement.Statement, found statementEffects) *queryRequirements {
	if found&changesSettings != 0 {
		if s.backend.requirements == nil {
			s.backend.requirements = newQueryRequirements()
		}
		s.backend.requirements.addQuery(query, found, s.definitionIndex)
	}
	return s.backend.requirements
}

// waitForExpectedRequirement precedes the choice of a snapshot for query. After a timeout the query still runs.
func (s *session) waitForExpectedRequirement(query *statement.Statement) bool {
	publisher := s.server.config.Publisher
	index := s.server.definitions.getIndex(publisher.CatalogRevision())
	if index != nil && len(index.requirements) == 0 || index == nil && !publisher.GetStatus().Published {
		return true
	}
	found := s.findEffects(query)
	if requirements := s.noteQueryRequirements(query, found); requirements != nil && !s.hasError {
		stated := s.getRequirement(s.server.DefaultMaxStaleness())
		expected := stated
		if found&computesSQL != 0 && s.canConversionFail() { // No trace shows a call by a computed name, nor does a counter after an error.
			if requirements.afterError.Raise(requirements.possible); found&hidesCalls != 0 {
				expected.Raise(requirements.possible)
			}
		}
		if expected.Raise(requirements.expected); expected != stated {
			_ = s.waitForRequirement(expected)
		}
	}
	return !s.hasError
}

// waitForRequirement waits, in a transaction without a snapshot, until the store meets demand. It returns the refusal after a timeout.
// Any other error fails the group.
func (s *session) waitForRequirement(requirement snapshot.FreshnessRequirement) (refusal error) {
	publisher, statedAt := s.server.config.Publisher, s.settings.minPositionStatedAt
	isConfirmed := s.isMinPositionConfirmed(requirement)
	if publisher.IsRequirementMet(requirement, s.getStatementStart()) && isConfirmed {
		return nil
	}
	if s.releaseLocks(); !s.drain() {
		return nil
	}
	startedAt := time.Now()
	requirement.WaitTimeout -= s.waitedTime
	err := s.runWait(func(ctx context.Context) error {
		if !isConfirmed {
			if err := publisher.ConfirmHistory(ctx, requirement, statedAt); err != nil {
				return err
			}
			requirement.WaitTimeout -= time.Since(startedAt)
		}
		return publisher.WaitForRequirement(ctx, requirement)
	})
	if _, isRefusal := errors.AsType[*snapshot.RefusedError](err); isRefusal {
		s.waitedTime += time.Since(startedAt)
		return err
	}
	if err != nil {
		s.fail(convertError(err))
	}
	return nil
}

// acceptRequirements records the requirements that the current block's snapshot meets at this statement.
func (s *session) acceptRequirements() {
	lease, startedAt := s.block.Load().lease, s.getStatementStart()
	_ = lease.AcceptRequirement(s.getRequirement(snapshot.AnyStaleness), startedAt)
	if requirements := s.backend.requirements; requirements != nil {
		_ = lease.AcceptRequirement(requirements.expected, startedAt)
	}
}

// queueCallCounters reads the counters of the functions of each of requirements.
func (s *session) queueCallCounters(requirements []definitionRequirement, consume func(counters []string)) {
	calls := make([]string, len(requirements))
	for index, entry := range requirements {
		calls[index] = "slipstream.read_call_counters('{" + entry.functionOIDs + "}')"
	}
	s.backend.queueRowQuery("SELECT "+strings.Join(calls, ", "), consume)
}

// beginCallCounting precedes the planning of a query that may call a function with a requirement in its SET clause.
func (s *session) beginCallCounting(requirements *queryRequirements) {
	all := s.definitionIndex.requirements
	if requirements.counted == nil && requirements.possible != noRequirement && slices.ContainsFunc(all, definitionRequirement.isInClause) {
		requirements.counted = all
		s.queueCallCounters(all, func(counters []string) { requirements.callCounters = counters })
	}
}

// finishCallCounting follows the current statement, and requires the requirements of the functions that it has called.
func (s *session) finishCallCounting() {
	requirements := s.backend.requirements
	if requirements == nil || requirements.counted == nil {
		return
	}
	s.queueCallCounters(requirements.counted, func(counters []string) {
		for index, entry := range requirements.counted {
			if counters[index] != requirements.callCounters[index] {
				requirements.required.Raise(entry.requirement)
			}
		}
	})
}

// setsOnlySession reports whether a query is equivalent to SET statements, and so need not meet the requirement that it states.
func (s *session) setsOnlySession(query *statement.Statement) bool {
	if query.SoleCall == 0 {
		return query.SetsOnlySession
	}
	overloads := s.definitionIndex.graph.byWord[query.SoleCall]
	return len(overloads) > 0 && builtinEffects.byWord[query.SoleCall] == 0 &&
		!slices.ContainsFunc(overloads, func(node *definitionNode) bool { return !node.setsOnlySession })
}

// requireErasedRequirement follows a statement that began with the requirement previous. A caught error or a later assignment
// may have erased one of its requirements. The store reports those of set_config and of computed SQL, but not those of a constant SET.
func (s *session) requireErasedRequirement(previous snapshot.FreshnessRequirement) {
	requirements, current := s.backend.requirements, s.settings.requirement
	if requirements == nil {
		return
	}
	requirements.required.Raise(requirements.assigned)
	requirements.required.Raise(requirements.restorable)
	requirements.required.Raise(requirements.getErasedCommands())
	mayAssignStaleness := current.MaxStaleness != previous.MaxStaleness
	for requirementIndex, entry := range s.definitionIndex.requirements {
		isCalled := requirements.calledEntries&(1<<requirementIndex) != 0
		mayAssignStaleness = mayAssignStaleness || isCalled && entry.erasingEffects&restoresStaleness != 0 && entry.requirement.MaxStaleness == current.MaxStaleness
	}
	hasSeveralEntries, hasNewPosition := bits.OnesCount32(requirements.calledEntries) > 1, current.MinPosition != previous.MinPosition
	mayBeCaught := requirements.mayHideCalls && !hasNewPosition
	mayBeReplaced := hasSeveralEntries && (hasNewPosition || mayAssignStaleness)
	mayRepeatAssignment := current.MinPosition != 0 && s.block.Load().latestEffects&namesMinLSN != 0
	if (mayBeCaught || mayBeReplaced) && (!mayRepeatAssignment || s.attempt.state == attemptRepeatable) {
		requirements.required.Raise(requirements.untraceable)
	}
}

// dataIndependentCodes holds prefixes of the SQLSTATEs that no newer rows or definitions can prevent.
var dataIndependentCodes = strings.Fields("08 25 26 2D 34 40 53 54 57 58 XX 42601 42P03 42P05")

// checkFailedQuery handles the first error of a group, whose body is given, if the statement's snapshot may miss its requirements.
// The statement runs again if it can. Otherwise a refusal replaces the error.
func (s *session) checkFailedQuery(requirements *queryRequirements, code string, body []byte) {
	if slices.ContainsFunc(dataIndependentCodes, func(prefix string) bool { return strings.HasPrefix(code, prefix) }) {
		return
	}
	refusal, mayBeStale := requirements.analysisRefusal, requirements.analysisRefusal == nil
	if lease := s.block.Load().getLease(); !requirements.isAnalysis {
		if lease == nil {
			return
		}
		errorContext, _ := pgwire.FindErrorField(body, 'W')
		requirements.addErrorContext(string(errorContext), s.dialect, s.definitionIndex)
		refusal = lease.CheckRequirement(requirements.afterError, s.getStatementStart())
		mayBeStale = lease.CheckRequirement(requirements.possible, s.getStatementStart()) != nil
	} else if lease != nil {
		mayBeStale = false
	}
	if a := &s.attempt; mayBeStale && !requirements.isRepeated && a.state == attemptRepeatable {
		a.conflict, a.failedRequirements, requirements.isRepeated = conflictRequirement, requirements, true
	} else if refusal != nil {
		message, _ := pgwire.FindErrorField(body, 'M')
		replacement := s.noteRefusal(refusal)
		replacement.Hint = fmt.Sprintf("On that snapshot the statement failed with SQLSTATE %s: %s", code, message)
		s.fail(replacement)
	}
}

// repeatFailedQuery queues an attempt that ended in conflictRequirement again, and reports whether it has.
func (s *session) repeatFailedQuery(requirements *queryRequirements) bool {
	requirement := s.getRequirement(s.server.DefaultMaxStaleness())
	requirement.Raise(requirements.afterError)
	possible := requirement
	if possible.Raise(requirements.possible); requirements.isAnalysis {
		possible.WaitTimeout = min(possible.WaitTimeout, maxAnalysisRetryWait)
	}
	return s.repeatAttempt(requirement, func() { _ = s.waitForRequirement(possible) })
}
