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
	noDemand = snapshot.FreshnessRequirement{MaxStaleness: snapshot.AnyStaleness}
	// latestDemand implies every demand for a write that precedes the statement.
	latestDemand = snapshot.FreshnessRequirement{MaxStaleness: 0}
)

// queryDemands holds the demands that the current statement may raise itself, also in views and functions.
//
// Words cannot prove that a function runs, so they only cause a wait. The store's call counters prove it.
type queryDemands struct {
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
	// commandDemand is from the constant SET commands that it appears to reach.
	commandDemand snapshot.FreshnessRequirement
	// These are set once a computed command has assigned or reset that setting.
	computesStaleness, computesMinLSN bool
	// possible is the most that it can demand.
	possible snapshot.FreshnessRequirement

	// counted holds the demands whose functions' counters were read before the statement, and callCounters the values.
	counted      []definitionDemand
	callCounters []string
	isRepeated   bool
	mayHideCalls bool // the statement has the trait hidesCalls
	// calledEntries has a bit for each element of traitIndex.demands that it appears to assign.
	calledEntries uint32

	// isAnalysis is set if the statement is only parsed or described. analysisRefusal is then why the store misses its demand, or nil.
	isAnalysis      bool
	analysisRefusal error
}

func newQueryDemands() *queryDemands {
	return &queryDemands{required: noDemand, expected: noDemand, afterError: noDemand, untraceable: noDemand, restorable: noDemand, assigned: noDemand, possible: noDemand,
		commandDemand: noDemand}
}

// addAssignment records the demand of an assignment that the store has reported.
func (d *queryDemands) addAssignment(demand snapshot.FreshnessRequirement) {
	d.assigned.Raise(demand)
	d.afterError.Raise(demand)
	d.possible.Raise(demand)
}

// addQuery raises the demands by those of a query with the traits found.
func (d *queryDemands) addQuery(query *statement.Statement, found statementEffects, index *traitIndex) {
	if d.addTraits(found, index); namesDemandSetting(query.Words) {
		d.untraceable.Raise(findVisibleDemand(query.Assignments))
		d.afterError.Raise(d.untraceable)
		if d.possible.Raise(d.afterError); query.Command == statement.CommandDo {
			d.commandDemand.Raise(findCommandDemand(query.Text))
		}
	}
}

// addErrorContext raises the demands by those of the functions in the context of an error, which lists the call stack.
func (d *queryDemands) addErrorContext(errorContext string, dialect statement.Dialect, index *traitIndex) {
	for _, match := range contextFunctionPattern.FindAllStringSubmatch(errorContext, -1) {
		mark, _ := statement.GetCallMark(dialect.MaskText(match[1] + match[2]))
		d.addTraits(index.byWord[mark]&calledDemands, index)
	}
}

var contextFunctionPattern = regexp.MustCompile(`(?m)^\S+ function (?:"([^"]+)" |([^(\n]+)\()`)

func (d *queryDemands) addTraits(found statementEffects, index *traitIndex) {
	for demandIndex, entry := range index.demands {
		isNamed := found&(firstNamedDemand<<demandIndex) != 0
		isCalled := found&(firstCalledDemand<<demandIndex) != 0 || isNamed && found&computesSQL != 0
		if isNamed || isCalled || found&computesSQL != 0 {
			d.possible.Raise(entry.demand)
		}
		if isCalled && !entry.isInClause() {
			if d.calledEntries |= 1 << slices.IndexFunc(index.demands, entry.isEquivalent); !entry.isTraceable {
				d.untraceable.Raise(entry.demand)
			}
			if d.commandDemand.Raise(entry.commandDemand); found&entry.erasingTraits != 0 {
				d.restorable.Raise(entry.demand)
			}
		}
		if isCalled {
			if d.afterError.Raise(entry.demand); entry.functionOIDs != "" {
				d.expected.Raise(entry.demand)
			}
		}
	}
	if found&hidesCalls != 0 {
		d.mayHideCalls = true
		d.required.Raise(d.expected)
	}
}

var demandSettingWords = statement.AppendWords(nil, "max_staleness min_lsn")

func namesDemandSetting(words []statement.TokenHash) bool {
	return slices.ContainsFunc(words, func(word statement.TokenHash) bool { return slices.Contains(demandSettingWords, word) })
}

// findVisibleDemand returns the most that a query with assignments can demand, given that it names a demand's setting.
func findVisibleDemand(assignments []statement.Assignment) snapshot.FreshnessRequirement {
	demand, isVisible := noDemand, false
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		if assignment.Name.IsKnown && name != maxStalenessSetting && name != minLSNSetting {
			continue
		}
		if !assignment.Name.IsKnown || !assignment.Value.IsKnown {
			return latestDemand
		}
		demand.Raise(parseDemand(name, assignment.Value.Value))
		isVisible = true
	}
	if !isVisible {
		return latestDemand
	}
	return demand
}

// getStatementStart returns the time from which the current statement's demands count.
func (s *session) getStatementStart() snapshot.Instant {
	if s.transaction.statementStartedAt == 0 {
		s.transaction.statementStartedAt = snapshot.Now()
	}
	return s.transaction.statementStartedAt
}

// finishStatement forgets the state that the messages of one statement share.
func (s *session) finishStatement() {
	s.transaction.statementStartedAt, s.backend.demands = 0, nil
	if current := s.block.Load(); current != nil {
		current.preparedTraits = 0
	}
}

// noteQueryDemands adds a query with the traits found to the current statement. It returns nil if that raises no demand.
func (s *session) noteQueryDemands(query *statement.Statement, found statementEffects) *queryDemands {
	if found&changesSettings != 0 {
		if s.backend.demands == nil {
			s.backend.demands = newQueryDemands()
		}
		s.backend.demands.addQuery(query, found, s.definitionIndex)
	}
	return s.backend.demands
}

// waitForExpectedDemand precedes the choice of a snapshot for query. After a timeout the query still runs.
func (s *session) waitForExpectedDemand(query *statement.Statement) bool {
	publisher := s.server.config.Publisher
	index := s.server.definitions.getIndex(publisher.CatalogRevision())
	if index != nil && len(index.demands) == 0 || index == nil && !publisher.GetStatus().Published {
		return true
	}
	found := s.findTraits(query)
	if demands := s.noteQueryDemands(query, found); demands != nil && !s.hasError {
		stated := s.getDemand(s.server.DefaultMaxStaleness())
		expected := stated
		if found&computesSQL != 0 && s.canConversionFail() { // No trace shows a call by a computed name, nor does a counter after an error.
			if demands.afterError.Raise(demands.possible); found&hidesCalls != 0 {
				expected.Raise(demands.possible)
			}
		}
		if expected.Raise(demands.expected); expected != stated {
			_ = s.waitForDemand(expected)
		}
	}
	return !s.hasError
}

// waitForDemand waits, in a transaction without a snapshot, until the store meets demand. It returns the refusal after a timeout.
// Any other error fails the group.
func (s *session) waitForDemand(demand snapshot.FreshnessRequirement) (refusal error) {
	publisher, statedAt := s.server.config.Publisher, s.settings.minPositionStatedAt
	isConfirmed := s.isMinPositionConfirmed(demand)
	if publisher.IsDemandMet(demand, s.getStatementStart()) && isConfirmed {
		return nil
	}
	if s.releaseLocks(); !s.drain() {
		return nil
	}
	startedAt := time.Now()
	demand.WaitTimeout -= s.waitedTime
	err := s.runWait(func(ctx context.Context) error {
		if !isConfirmed {
			if err := publisher.ConfirmHistory(ctx, demand, statedAt); err != nil {
				return err
			}
			demand.WaitTimeout -= time.Since(startedAt)
		}
		return publisher.WaitForDemand(ctx, demand)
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

// acceptDemands records the demands that the current block's snapshot meets at this statement.
func (s *session) acceptDemands() {
	lease, startedAt := s.block.Load().lease, s.getStatementStart()
	_ = lease.AcceptDemand(s.getDemand(snapshot.AnyStaleness), startedAt)
	if demands := s.backend.demands; demands != nil {
		_ = lease.AcceptDemand(demands.expected, startedAt)
	}
}

// queueCallCounters reads the counters of the functions of each of demands.
func (s *session) queueCallCounters(demands []definitionDemand, consume func(counters []string)) {
	calls := make([]string, len(demands))
	for index, entry := range demands {
		calls[index] = "slipstream.read_call_counters('{" + entry.functionOIDs + "}')"
	}
	s.backend.queueRowQuery("SELECT "+strings.Join(calls, ", "), consume)
}

// beginCallCounting precedes the planning of a query that may call a function with a demand in its SET clause.
func (s *session) beginCallCounting(demands *queryDemands) {
	all := s.definitionIndex.demands
	if demands.counted == nil && demands.possible != noDemand && slices.ContainsFunc(all, definitionDemand.isInClause) {
		demands.counted = all
		s.queueCallCounters(all, func(counters []string) { demands.callCounters = counters })
	}
}

// finishCallCounting follows the current statement, and requires the demands of the functions that it has called.
func (s *session) finishCallCounting() {
	demands := s.backend.demands
	if demands == nil || demands.counted == nil {
		return
	}
	s.queueCallCounters(demands.counted, func(counters []string) {
		for index, entry := range demands.counted {
			if counters[index] != demands.callCounters[index] {
				demands.required.Raise(entry.demand)
			}
		}
	})
}

// setsOnlySession reports whether a query is equivalent to SET statements, and so need not meet the demand that it states.
func (s *session) setsOnlySession(query *statement.Statement) bool {
	if query.SoleCall == 0 {
		return query.SetsOnlySession
	}
	overloads := s.definitionIndex.graph.byWord[query.SoleCall]
	return len(overloads) > 0 && builtinTraits.byWord[query.SoleCall] == 0 &&
		!slices.ContainsFunc(overloads, func(node *definitionNode) bool { return !node.setsOnlySession })
}

// requireErasedDemand follows a statement that began with the demand previous. A caught error or a later assignment
// may have erased one of its demands. The store reports those of set_config and of computed SQL, but not those of a constant SET.
func (s *session) requireErasedDemand(previous snapshot.FreshnessRequirement) {
	demands, current := s.backend.demands, s.settings.demand
	if demands == nil {
		return
	}
	demands.required.Raise(demands.assigned)
	demands.required.Raise(demands.restorable)
	demands.required.Raise(demands.getErasedCommands())
	mayAssignStaleness := current.MaxStaleness != previous.MaxStaleness
	for demandIndex, entry := range s.definitionIndex.demands {
		isCalled := demands.calledEntries&(1<<demandIndex) != 0
		mayAssignStaleness = mayAssignStaleness || isCalled && entry.erasingTraits&restoresStaleness != 0 && entry.demand.MaxStaleness == current.MaxStaleness
	}
	hasSeveralEntries, hasNewPosition := bits.OnesCount32(demands.calledEntries) > 1, current.MinPosition != previous.MinPosition
	mayBeCaught := demands.mayHideCalls && !hasNewPosition
	mayBeReplaced := hasSeveralEntries && (hasNewPosition || mayAssignStaleness)
	mayRepeatAssignment := current.MinPosition != 0 && s.block.Load().latestTraits&namesMinLSN != 0
	if (mayBeCaught || mayBeReplaced) && (!mayRepeatAssignment || s.attempt.state == attemptRepeatable) {
		demands.required.Raise(demands.untraceable)
	}
}

// dataIndependentCodes holds prefixes of the SQLSTATEs that no newer rows or definitions can prevent.
var dataIndependentCodes = strings.Fields("08 25 26 2D 34 40 53 54 57 58 XX 42601 42P03 42P05")

// checkFailedQuery handles the first error of a group, whose body is given, if the statement's snapshot may miss its demands.
// The statement runs again if it can. Otherwise a refusal replaces the error.
func (s *session) checkFailedQuery(demands *queryDemands, code string, body []byte) {
	if slices.ContainsFunc(dataIndependentCodes, func(prefix string) bool { return strings.HasPrefix(code, prefix) }) {
		return
	}
	refusal, mayBeStale := demands.analysisRefusal, demands.analysisRefusal == nil
	if lease := s.block.Load().getLease(); !demands.isAnalysis {
		if lease == nil {
			return
		}
		errorContext, _ := pgwire.FindErrorField(body, 'W')
		demands.addErrorContext(string(errorContext), s.dialect, s.definitionIndex)
		refusal = lease.CheckDemand(demands.afterError, s.getStatementStart())
		mayBeStale = lease.CheckDemand(demands.possible, s.getStatementStart()) != nil
	} else if lease != nil {
		mayBeStale = false
	}
	if a := &s.attempt; mayBeStale && !demands.isRepeated && a.state == attemptRepeatable {
		a.conflict, a.failedDemands, demands.isRepeated = conflictDemand, demands, true
	} else if refusal != nil {
		message, _ := pgwire.FindErrorField(body, 'M')
		replacement := s.noteRefusal(refusal)
		replacement.Hint = fmt.Sprintf("On that snapshot the statement failed with SQLSTATE %s: %s", code, message)
		s.fail(replacement)
	}
}

// repeatFailedQuery queues an attempt that ended in conflictDemand again, and reports whether it has.
func (s *session) repeatFailedQuery(demands *queryDemands) bool {
	demand := s.getDemand(s.server.DefaultMaxStaleness())
	demand.Raise(demands.afterError)
	possible := demand
	if possible.Raise(demands.possible); demands.isAnalysis {
		possible.WaitTimeout = min(possible.WaitTimeout, maxAnalysisRetryWait)
	}
	return s.repeatAttempt(demand, func() { _ = s.waitForDemand(possible) })
}
