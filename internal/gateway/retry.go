package gateway

import (
	"cmp"
	"slices"
	"sync/atomic"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// largeAttemptBudget bounds the recorded requests of all attempts that exceed maxIdleBufferSize.
const largeAttemptBudget = 2 * maxMessageSize

type attemptState uint8

const (
	// attemptFinal means that the transaction cannot move to another snapshot.
	attemptFinal attemptState = iota
	// attemptQueued means that nothing has been sent on the transaction's snapshot.
	attemptQueued
	// attemptSent means that the attempt's requests are recorded and sent, and none is answered.
	attemptSent
	// attemptRepeatable means that the client has received no response to the attempt, and the store no further request.
	attemptRepeatable
)

// readAttempt records the first requests on a transaction's snapshot, so that they can run again on a newer one.
// In a staging block it records the analysis of statements.
type readAttempt struct {
	state    attemptState
	conflict conflict
	// isRepeatable tells other goroutines, during an exchange, whether state is attemptSent or attemptRepeatable.
	isRepeatable atomic.Bool
	// failedRequirements belongs to the statement that caused conflictRequirement.
	failedRequirements *queryRequirements
	prologue           []command
	// requestIndex and outputIndex locate the attempt in the backend's queue.
	requestIndex, outputIndex int
	requests                  []request
	output                    []byte
	// clientOutputIndex is where its responses start in session.clientOutput.
	clientOutputIndex int
	reservedBytes     int // its share of largeAttemptBudget
}

// begin starts the attempt after the requests that are queued in b.
func (a *readAttempt) begin(b *backend, prologue []command) {
	a.state, a.prologue, a.requestIndex, a.outputIndex = attemptQueued, prologue, len(b.requests), len(b.output)
}

// endRepeatability follows output that a repetition would lose or duplicate.
func (a *readAttempt) endRepeatability() {
	if a.state == attemptRepeatable {
		a.state = attemptFinal
		a.publishState()
	}
}

func (a *readAttempt) publishState() {
	if isRepeatable := a.state == attemptSent || a.state == attemptRepeatable; a.isRepeatable.Load() != isRepeatable {
		a.isRepeatable.Store(isRepeatable)
	}
}

// recordAttempt runs before the queued requests are sent. They extend a repeatable attempt that has executed nothing.
func (s *session) recordAttempt() {
	a, b := &s.attempt, &s.backend
	requests, output := b.requests, b.output
	switch {
	case a.state == attemptQueued && len(requests) == a.requestIndex:
		a.requestIndex, a.outputIndex = 0, 0
		return
	case a.state == attemptQueued:
		clear(a.requests)
		a.state, a.conflict, a.requests, a.output = attemptSent, conflictNone, a.requests[:0], a.output[:0]
		requests, output = requests[a.requestIndex:], output[a.outputIndex:]
	case !s.canExtendAttempt():
		a.state = attemptFinal
		return
	}
	if a.requests = append(a.requests, requests...); canRepeatRequests(a.requests) && s.reserveAttemptMemory(len(a.output)+len(output)) {
		a.output = append(a.output, output...)
	} else {
		a.state = attemptFinal
	}
}

// hasReachedAttempt reports whether the client's earlier requests are done with, given the number of answered ones. The gateway's own,
// such as the import of the snapshot, need not be: the cancel request of an interruption can hit them.
func (s *session) hasReachedAttempt(answeredCount int) bool {
	firstIndex := s.attempt.requestIndex
	return answeredCount == firstIndex || answeredCount < firstIndex && len(s.clientOutput) < flushThreshold &&
		!slices.ContainsFunc(s.backend.requests[answeredCount:firstIndex], func(earlier request) bool { return earlier.mode != responseDiscard })
}

func (s *session) canExtendAttempt() bool {
	return s.attempt.state == attemptRepeatable && !s.hasError &&
		!slices.ContainsFunc(s.attempt.requests, func(sent request) bool { return sent.isClientExecution() || sent.mode == responseCollect })
}

func (s *session) reserveAttemptMemory(size int) bool {
	a := &s.attempt
	if size <= max(maxIdleBufferSize, a.reservedBytes) {
		return true
	}
	// A repetition is one write, during which nobody reads the notices that a low client_min_messages makes of a large trace.
	if s.block.Load().effects&needsTrace != 0 && len(a.output) > 0 && size-len(a.output) > maxQueuedBytes ||
		!s.server.largeAttempts.TryAcquire(int64(size-a.reservedBytes)) {
		return false
	}
	a.reservedBytes = size
	return true
}

func (s *session) releaseAttemptMemory() {
	if a := &s.attempt; a.reservedBytes > 0 {
		s.server.largeAttempts.Release(int64(a.reservedBytes))
		a.state, a.output, a.reservedBytes = attemptFinal, nil, 0
	}
}

// canRepeatRequests reports false if requests have lasting effects, or close or replace an earlier prepared statement that they may have used.
func canRepeatRequests(requests []request) bool {
	hasClientRequest, hasUnnamedStatement := false, false
	for index := range requests {
		next := &requests[index]
		if next.hasLastingEffects {
			return false
		}
		if next.changesStatement {
			isUnnamed := next.statementName == ""
			if hasClientRequest && next.previousStatement != nil && (!isUnnamed || !hasUnnamedStatement) {
				return false
			}
			hasUnnamedStatement = hasUnnamedStatement || isUnnamed
		}
		hasClientRequest = hasClientRequest || next.mode == responseForward
	}
	return true
}

// repeatAttempt discards the responses to a repeatable attempt, and queues it again on a snapshot that meets requirement.
// wait is optional, and runs in between while the session has no block.
func (s *session) repeatAttempt(requirement snapshot.FreshnessRequirement, wait func()) bool {
	a, b, previous := &s.attempt, &s.backend, s.block.Load()
	a.state, s.hasError, b.values, b.unreportedStatements = attemptFinal, false, nil, nil
	s.clientOutput, s.withheldCompletion = s.clientOutput[:a.clientOutputIndex], s.withheldCompletion[:0]
	s.setCommands.outputIndex = min(s.setCommands.outputIndex, a.clientOutputIndex)
	for _, undone := range slices.Backward(a.requests) {
		// A Parse of a name that was in use has failed, and has changed nothing.
		isDuplicate := undone.messageType == 'P' && undone.statementName != "" && undone.previousStatement != nil
		if undone.changesStatement && !isDuplicate && s.statements.entries[undone.statementName] != nil {
			s.closeStatement(undone.statementName)
		}
	}
	s.rollbackBlock()
	s.transaction.prologue = a.prologue
	if wait != nil && !s.hasError {
		wait()
	}
	if s.hasError || !s.reopenBlock(previous, requirement) {
		return false
	}
	s.queueStatementTimeout()
	b.requests, b.output = append(b.requests, a.requests...), append(b.output, a.output...)
	for _, repeated := range a.requests {
		if repeated.changesStatement {
			s.setStatement(repeated.statementName, repeated.nextStatement)
		}
	}
	if previous.preparedEffects&needsTrace == 0 {
		s.finishTrace() // addGainedEffects may have started a trace.
	}
	return true
}

// reopenBlock opens the successor of the block previous for a repeated attempt.
func (s *session) reopenBlock(previous *block, requirement snapshot.FreshnessRequirement) bool {
	if previous.lease == nil {
		s.ensureBlock()
	} else if s.confirmMinPosition(&requirement) {
		s.beginRead(requirement, nil)
	}
	if s.hasError || !s.repeatSequenceCopy(previous) {
		return false
	}
	current := s.block.Load()
	if current.blockUsage, current.usesUnknownDefinition = previous.blockUsage, false; !current.hasQuery {
		return true
	}
	// The recorded requests lack what the new definitions may need.
	query := &statement.Statement{Words: current.latestWords}
	found := s.findEffects(query)
	hasGainedEffects := found&^(previous.effects|dependsOnTransaction|namesRequirement|handlerEffects) != 0
	if current.effects |= found; s.hasError || hasGainedEffects && !s.addGainedEffects(query, found) {
		return s.check(errChangedDefinition)
	}
	if !s.recheckAllowlist() {
		return false
	}
	s.checkDeferredNames(true)
	return true
}

// addGainedEffects precedes the repetition of a query whose new definitions have the effects found. It reports false
// if they imply lasting effects, or if the attempt is too large for a trace or does not end with the verification of checkEffects.
func (s *session) addGainedEffects(query *statement.Statement, found statementEffects) bool {
	a, current := &s.attempt, s.block.Load()
	if found&(preparesStatement|movesCursor|hasExternalEffects) != 0 || len(a.output) > maxQueuedBytes ||
		!slices.ContainsFunc(a.requests, func(sent request) bool { return sent.precedesRequirementCheck }) {
		return false
	}
	current.latestEffects |= found
	current.readsDefinitions = current.readsDefinitions || found&readsDefinitions != 0
	s.noteResolutionChanges(query, nil)
	if requirements := s.noteQueryRequirements(query, found); requirements != nil {
		for index := range a.requests {
			a.requests[index].requirements = cmp.Or(a.requests[index].requirements, requirements)
		}
	}
	s.prepareForEffects(found)
	return !s.hasError
}
