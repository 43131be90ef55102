package gateway

import (
	"context"
	"slices"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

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
type readAttempt struct {
	state    attemptState
	conflict conflict
	prologue []command
	// requestIndex and outputIndex locate the attempt in the backend's queue.
	requestIndex, outputIndex int
	requests                  []request
	output                    []byte
	// clientOutputIndex is where its responses start in session.clientOutput.
	clientOutputIndex int
}

// begin starts the attempt after the requests that are queued in b.
func (a *readAttempt) begin(b *backend, prologue []command) {
	a.state, a.prologue, a.requestIndex, a.outputIndex = attemptQueued, prologue, len(b.requests), len(b.output)
}

// record runs before the requests that are queued in b are sent.
func (a *readAttempt) record(b *backend) {
	switch {
	case a.state != attemptQueued || len(b.output) > maxIdleBufferSize || !canRepeatRequests(b.requests[a.requestIndex:]):
		a.state = attemptFinal
	case len(b.requests) == a.requestIndex:
		a.requestIndex, a.outputIndex = 0, 0
	default:
		clear(a.requests)
		a.state, a.conflict = attemptSent, conflictNone
		a.requests, a.output = append(a.requests[:0], b.requests[a.requestIndex:]...), append(a.output[:0], b.output[a.outputIndex:]...)
	}
}

// canRepeatRequests reports false if requests close or replace an earlier prepared statement that they may have used.
func canRepeatRequests(requests []request) bool {
	hasClientRequest, hasUnnamedStatement := false, false
	for index := range requests {
		next := &requests[index]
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

// repeatAttempt discards the responses to a repeatable attempt, and queues it again on a snapshot that meets demand.
// wait is optional, and runs in between while the session has no block.
func (s *session) repeatAttempt(demand snapshot.Demand, wait func(context.Context) error) bool {
	a, b, previous := &s.attempt, &s.backend, s.block.Load()
	a.state, s.hasError, b.values = attemptFinal, false, nil
	s.clientOutput, s.withheldCompletion = s.clientOutput[:a.clientOutputIndex], s.withheldCompletion[:0]
	for _, undone := range slices.Backward(a.requests) {
		if !undone.changesStatement {
			continue
		}
		if undone.previousStatement == nil && s.statements.entries[undone.statementName] != nil {
			b.queue('C', responseDiscard, "S", undone.statementName, terminator)
		}
		s.setStatement(undone.statementName, undone.previousStatement)
	}
	s.rollbackBlock()
	s.transaction.prologue = a.prologue
	if wait != nil && !s.hasError {
		if err := s.runWait(wait); err != nil {
			s.fail(convertError(err))
		}
	}
	if s.hasError || !s.confirmMinPosition(&demand) {
		return false
	}
	if s.beginRead(demand); s.hasError {
		return false
	}
	current := s.block.Load()
	current.blockUsage = previous.blockUsage
	// The recorded requests lack what the new definitions may need.
	current.traits |= s.findTraits(&statement.Statement{Words: current.latestWords})
	if current.traits&^previous.traits&^dependsOnTransaction != 0 || s.hasError {
		return s.check(errChangedDefinition)
	}
	b.requests, b.output = append(b.requests, a.requests...), append(b.output, a.output...)
	for _, repeated := range a.requests {
		if repeated.changesStatement {
			s.setStatement(repeated.statementName, repeated.nextStatement)
		}
	}
	return true
}
