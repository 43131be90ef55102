package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// queryRequirements holds the freshness requirements that the current statement raises itself, also in views and functions.
type queryRequirements struct {
	// required is what its calls of set_config have stated so far. A later call or a caught error erases nothing.
	required snapshot.FreshnessRequirement
	// afterError is what its snapshot must also meet if it fails, perhaps before a call of set_config in its own text.
	afterError snapshot.FreshnessRequirement
	// options holds the latest values that it has given the gateway's other settings.
	options map[string]string
	// setsOnlySession is that method's result.
	setsOnlySession bool
	isRepeated      bool

	// isAnalysis is set if the statement is only parsed or described. analysisRefusal is then why the store misses its requirement, or nil.
	isAnalysis      bool
	analysisRefusal error
}

func newQueryRequirements() *queryRequirements {
	return &queryRequirements{required: noRequirement, afterError: noRequirement}
}

// parseRequirement returns the requirement of one assignment to a lower-case name. An invalid max_staleness requires every commit.
func parseRequirement(name, value string) snapshot.FreshnessRequirement {
	requirement := noRequirement
	if name == maxStalenessSetting || name == minLSNSetting {
		_ = applySetting(&requirement, name, value)
	}
	return requirement
}

// isStricterValue reports whether the value earlier of a setting requires a fresher snapshot than later.
func isStricterValue(name, earlier, later string) bool {
	raised := parseRequirement(name, later)
	raised.Raise(parseRequirement(name, earlier))
	return raised != parseRequirement(name, later)
}

// findVisibleRequirement returns the most that a query with assignments can require, given that it names a requirement's setting.
func findVisibleRequirement(assignments []statement.Assignment) snapshot.FreshnessRequirement {
	requirement := noRequirement
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		if assignment.Name.IsKnown && name != maxStalenessSetting && name != minLSNSetting {
			continue
		}
		if !assignment.Name.IsKnown || !assignment.Value.IsKnown {
			return latestRequirement
		}
		requirement.Raise(parseRequirement(name, assignment.Value.Value))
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

// noteQueryRequirements adds a query with the effects found to the current statement. It returns nil if that changes no setting.
func (s *session) noteQueryRequirements(query *statement.Statement, found statementEffects) *queryRequirements {
	b := &s.backend
	if found&changesSettings != 0 {
		b.requirements = cmp.Or(b.requirements, newQueryRequirements())
		b.requirements.setsOnlySession, s.setCommands.isDue = s.setsOnlySession(query), true
		if builtinEffects.getEffects(query.Words)&namesRequirement != 0 {
			b.requirements.afterError.Raise(findVisibleRequirement(query.Assignments))
		}
	}
	return b.requirements
}

// applyAssignments takes the reported calls of set_config. If they require more than the snapshot has, no further
// row reaches the client, and the statement runs again if it can. Such a statement is the last one of its exchange.
func (s *session) applyAssignments(assignments map[string]string) {
	var caller request
	for index := len(s.backend.requests) - 1; len(assignments) > 0 && index >= 0 && !caller.isFromClient(); index-- {
		caller = s.backend.requests[index]
	}
	current := s.block.Load()
	if !caller.isFromClient() {
		return
	}
	requirements := cmp.Or(caller.requirements, newQueryRequirements())
	for name, value := range assignments {
		if name == notificationTraceSetting {
			s.fail(errAlteredTrace)
		}
		if s.check(checkSettingName(name)); caller.returnsSettings || !strings.HasPrefix(name, statement.SettingPrefix) {
			continue
		}
		stated := parseRequirement(name, value)
		if stated.MinPosition != 0 { // An equal value can be from another timeline.
			s.settings.minPositionStatedAt = max(s.settings.minPositionStatedAt, s.getStatementStart())
		}
		if name == waitTimeoutSetting || name == confirmationSetting {
			addToMap(&requirements.options, name, value)
		} else if !requirements.setsOnlySession {
			requirements.required.Raise(stated)
		}
	}
	if current.getLease() == nil || requirements.isAnalysis || requirements.required == noRequirement {
		return
	}
	current.effects |= changesSettings
	if err := current.lease.AcceptRequirement(requirements.required, s.getStatementStart()); err == nil || s.hasError {
		return
	} else if s.scheduleRepetition(requirements) {
		s.fail(convertError(err))
	} else {
		s.refuseLaterRequirement(err)
	}
}

// scheduleRepetition makes resolveConflict run the failing statement again, once, and reports whether that is possible.
func (s *session) scheduleRepetition(requirements *queryRequirements) bool {
	a := &s.attempt
	if requirements.isRepeated || a.state != attemptRepeatable {
		return false
	}
	a.conflict, a.failedRequirements, requirements.isRepeated = conflictRequirement, requirements, true
	return true
}

// waitForRequirement waits, in a transaction without a snapshot, until the store meets requirement. It returns the refusal after a timeout.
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
	_ = s.block.Load().lease.AcceptRequirement(s.getRequirement(), s.getStatementStart())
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
		refusal = lease.CheckRequirement(requirements.afterError, s.getStatementStart())
		mayBeStale = refusal != nil
	} else if lease != nil {
		mayBeStale = false
	}
	if isRepeated := mayBeStale && s.scheduleRepetition(requirements); !isRepeated && refusal != nil {
		message, _ := pgwire.FindErrorField(body, 'M')
		replacement := s.noteRefusal(refusal)
		replacement.Hint = fmt.Sprintf("On that snapshot the statement failed with SQLSTATE %s: %s", code, message)
		s.fail(replacement)
	}
}

// repeatFailedQuery queues an attempt that ended in conflictRequirement again, and reports whether it has.
func (s *session) repeatFailedQuery(requirements *queryRequirements) bool {
	requirement := s.getRequirement()
	requirement.Raise(requirements.required)
	requirement.Raise(requirements.afterError)
	for name, value := range requirements.options {
		if assigned := requirement; applySetting(&assigned, name, value) == nil {
			requirement = assigned
		}
	}
	if !requirements.isAnalysis {
		return s.repeatAttempt(requirement, nil)
	}
	latest := requirement
	latest.MaxStaleness, latest.WaitTimeout = 0, min(requirement.WaitTimeout, maxAnalysisRetryWait)
	return s.repeatAttempt(requirement, func() { _ = s.waitForRequirement(latest) })
}
