package gateway

import (
	"context"
	"slices"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

const (
	// guardConstraint is the constraint name in the errors of the store's guards that a newer snapshot can pass.
	guardConstraint = "slipstream_guard"
	// copyPollInterval is the time between two attempts to read a table that is being copied.
	copyPollInterval = 20 * time.Millisecond
)

var (
	errChangedDefinition = &sqlError{codeSerializationFailure,
		"canceling the transaction because a definition that it may use was changed after its snapshot", "Retry the transaction."}
	errBlockingLock = &sqlError{codeSerializationFailure,
		"canceling the transaction because it holds a lock that a schema change or TRUNCATE needs", "Retry the transaction."}
)

// conflict is a reason for a failed attempt that a newer snapshot can resolve.
type conflict uint8

const (
	conflictNone conflict = iota
	conflictSchemaChange
	conflictTableCopy
)

// InterruptReader ends the transaction of the client whose backend blocks apply. It returns false if no client has that backend.
func (s *Server) InterruptReader(processID uint32) bool {
	reader := s.findSession(processID)
	if reader == nil {
		return false
	}
	if blocking := reader.block.Load(); blocking != nil && blocking.lease != nil {
		blocking.Interrupt(blocking.lease.DescribeConflict())
	} else if blocking != nil {
		blocking.Interrupt(errBlockingLock)
	}
	return true
}

// nameUsage holds the words of a block's queries, for the comparison with the names that change later.
type nameUsage struct {
	latestWords []statement.Word
	// earlierWords holds those words of the earlier queries that name a definition. A cursor can still use it.
	earlierWords map[statement.Word]bool
	// readsDefinitions is set if a query since the backend was last idle has that trait.
	readsDefinitions bool
}

// noteQueryWords records a query before it is queued in the current block.
func (s *session) noteQueryWords(query *statement.Statement) {
	current, index := s.block.Load(), s.server.definitions.getIndex(0)
	earlier := current.latestWords
	if current.latestTraits&executesStatement != 0 {
		earlier = slices.Concat(earlier, s.preparedWords)
	}
	for _, word := range earlier {
		if index.graph.byWord[word] != nil {
			if current.earlierWords == nil {
				current.earlierWords = map[statement.Word]bool{}
			}
			current.earlierWords[word] = true
		}
	}
	current.readsDefinitions = current.latestTraits&readsDefinitions != 0 || current.readsDefinitions && len(s.backend.requests) > 0
	current.latestWords, current.areNamesChecked = query.Words, false
}

// checkChangedNames interrupts the current block if its queries can reach a definition that has changed since its snapshot.
// It precedes each result and error, because the store's guards cover only tables.
func (s *session) checkChangedNames() {
	current := s.block.Load()
	if current == nil || current.lease == nil || !current.lease.IsOutdated() {
		return
	}
	for _, name := range current.lease.TakeChangedNames() {
		if current.changedWords == nil {
			current.changedWords = map[statement.Word]bool{}
		}
		current.changedWords[getNameWord(name)], current.areNamesChecked = true, false
	}
	index := s.server.definitions.getIndex(0)
	if current.areNamesChecked || index == nil {
		return
	}
	current.areNamesChecked = true
	words := slices.Clone(current.latestWords)
	for word := range current.earlierWords {
		words = append(words, word)
	}
	if current.readsDefinitions || index.graph.canReach(words, current.changedWords) {
		current.interrupt(errChangedDefinition, conflictSchemaChange)
	}
}

// checkInterruption fails the group if no further result of the current block may reach the client.
func (s *session) checkInterruption() bool {
	s.checkChangedNames()
	if current := s.block.Load(); current.getInterruption() != nil && !s.hasError {
		s.attempt.conflict = current.interruption.Load().conflict
		s.fail(current.getInterruption())
	}
	return !s.hasError
}

// noteGuardError notes the conflict if the first error of a group, whose body is given, is a guard's.
func (s *session) noteGuardError(code, body []byte) {
	if constraint, _ := findErrorField(body, 'n'); string(constraint) != guardConstraint || s.hasError {
		return
	}
	if s.attempt.conflict = conflictTableCopy; string(code) == codeSerializationFailure {
		s.attempt.conflict = conflictSchemaChange
	}
}

// resolveConflict queues an attempt that failed in a conflict again on a newer snapshot, and reports whether it has.
func (s *session) resolveConflict() bool {
	a, t := &s.attempt, &s.transaction
	if a.state != attemptRepeatable || a.conflict == conflictNone || s.fatalError != nil {
		return false
	}
	if t.firstConflictAt.IsZero() {
		t.firstConflictAt = time.Now()
	}
	demand, outdated := s.getDemand(s.server.DefaultMaxStaleness()), s.block.Load().lease
	timeout, delay := max(demand.WaitTimeout, snapshot.MinBarrierWait), time.Duration(0)
	if a.conflict == conflictTableCopy {
		timeout, delay = demand.WaitTimeout, copyPollInterval
	}
	remaining := timeout - time.Since(t.firstConflictAt)
	return remaining > 0 && s.repeatAttempt(demand, func(ctx context.Context) error {
		select {
		case <-time.After(min(delay, remaining)):
			outdated.WaitUntilSuperseded(ctx, remaining-delay) // After a timeout the last attempt gives the error.
		case <-ctx.Done():
		}
		return context.Cause(ctx)
	})
}
