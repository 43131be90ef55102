package gateway

import (
	"errors"
	"maps"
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
	// guardConstraint is the constraint name in the errors of the store's guards that a newer snapshot can pass.
	guardConstraint = "slipstream_guard"
	// refreshGuardCode is the SQLSTATE of a guard for conflictRefresh. The client gets that of any other copy.
	refreshGuardCode = pgerrcode.ObjectInUse
	// deferralGuardCode is the SQLSTATE of slipstream.check_deferral. The client gets errDeferredChanges.
	deferralGuardCode = pgerrcode.LockNotAvailable
	// copyPollInterval is the time between two attempts to read a table that is being copied.
	copyPollInterval = 20 * time.Millisecond
)

var (
	errChangedDefinition = &pgwire.Error{Code: pgerrcode.SerializationFailure,
		Message: "canceling the transaction because a definition that it may use was changed after its snapshot", Hint: "Retry the transaction."}
	errBlockingLock = &pgwire.Error{Code: pgerrcode.SerializationFailure,
		Message: "canceling the transaction because it holds a lock that a schema change or TRUNCATE needs", Hint: "Retry the transaction."}
)

// conflict is a reason for a failed attempt that a newer snapshot can resolve.
type conflict uint8

const (
	conflictNone conflict = iota
	conflictSchemaChange
	conflictTableCopy
	// conflictRefresh is the copy after a concurrent refresh, for which a query waits as long as for a schema change.
	conflictRefresh
	// conflictRequirement is an error on a snapshot that may miss a requirement of the statement.
	conflictRequirement
)

// InterruptReader ends the transaction of the client whose backend blocks apply. It returns false if no client has that backend.
func (s *Server) InterruptReader(processID uint32) bool {
	reader := s.findSession(processID)
	if reader == nil {
		return false
	}
	if blocking := reader.block.Load(); blocking != nil && blocking.lease != nil {
		blocking.Interrupt(snapshot.ErrConflict)
	} else if blocking != nil {
		blocking.Interrupt(errBlockingLock)
	}
	return true
}

// GetDeadlockCount returns the number of deadlocks that the store has reported to readers.
func (s *Server) GetDeadlockCount() uint64 { return s.deadlockCount.Load() }

// reportDeadlock answers the store's error as a conflict with a schema change, whose locks alone conflict with readers'.
// InterruptReader should have come first, so the deadlock is counted and its cycle logged.
func (s *session) reportDeadlock(errorBody []byte) {
	cycle, _ := pgwire.FindErrorField(errorBody, 'D')
	s.server.deadlockCount.Add(1)
	s.server.failures.Warn(s.server.config.Logger, "a reader deadlocked with apply", errors.New(string(cycle)))
	if !s.hasError {
		s.attempt.conflict = conflictSchemaChange
		s.fail(errBlockingLock)
	}
}

// nameUsage holds the words of a block's queries, for the comparison with the names that change later.
type nameUsage struct {
	latestWords []statement.TokenHash
	// earlierWords holds those words of the earlier queries that name a definition. A cursor can still use it.
	earlierWords map[statement.TokenHash]bool
	// cursorWords holds all words of the queries that may have opened a cursor themselves, or have a named portal.
	cursorWords map[statement.TokenHash]bool
	// hasFailedLookup is set by an error of class 42.
	hasFailedLookup bool
	// readsDefinitions is set if a query since the backend was last idle has that effect.
	readsDefinitions bool
	// usesUnknownDefinition is set if computed SQL used a view or function that is newer than the published definitions.
	usesUnknownDefinition bool
	// identifierHash is that of the latest query, if hasQuery is set.
	identifierHash                uint64
	hasQuery, hasDifferentQueries bool
}

// noteQueryWords records a query before it is queued in the current block.
func (s *session) noteQueryWords(query *statement.Statement) {
	if s.evaluatesNothing(query) {
		if query.Command == statement.CommandPrepare {
			s.waitForDeferredDefinitions(query)
		}
		return
	}
	current := s.block.Load()
	if graph := &s.definitionIndex.graph; !slices.Equal(current.latestWords, query.Words) {
		for _, word := range current.latestWords {
			if graph.byWord[word] != nil || graph.hasToken[word] {
				current.addEarlierWord(word)
			}
		}
	}
	if query.Command == statement.CommandDeclare || query.Command == statement.CommandDo {
		current.addCursorWords(query.Words)
	}
	current.readsDefinitions = current.latestEffects&readsDefinitions != 0 || current.readsDefinitions && len(s.backend.requests) > 0
	current.hasDifferentQueries = current.hasDifferentQueries || current.hasQuery && current.identifierHash != query.IdentifierHash
	current.latestWords, current.identifierHash, current.hasQuery, current.areNamesChecked = query.Words, query.IdentifierHash, true, false
	s.checkDeferredNames(false)
}

func (u *nameUsage) addCursorWords(words []statement.TokenHash) {
	for _, word := range words {
		addToSet(&u.cursorWords, word)
	}
}

func (b *block) addEarlierWord(word statement.TokenHash) {
	if b.earlierWords == nil {
		b.earlierWords = map[statement.TokenHash]bool{}
	}
	if !b.earlierWords[word] {
		b.earlierWords[word], b.areNamesChecked = true, false
	}
}

func (b *block) addChangedName(name string) {
	if b.changedWords == nil {
		b.changedWords = map[statement.TokenHash]bool{}
	}
	b.changedWords[getNameToken(name)], b.areNamesChecked = true, false
}

// noteTracedObjects takes plantrace.Findings.ObjectOIDs.
func (s *session) noteTracedObjects(objectOIDs map[uint32]bool) {
	for oid, isDefinition := range objectOIDs {
		s.notePlannedEffects(s.definitionIndex.byOwner[oid])
		if s.definitionIndex.byOwner[oid]&hasExternalEffects != 0 {
			s.attempt.endRepeatability()
		}
		if s.noteTracedObject(oid); isDefinition {
			s.noteTracedDefinition(oid)
		}
	}
}

// noteTracedDefinition records a view or function that the store has used in the current block, perhaps by a computed name.
func (s *session) noteTracedDefinition(oid uint32) {
	current := s.block.Load()
	if nodes := s.definitionIndex.graph.byOwner[oid]; len(nodes) > 0 {
		current.addEarlierWord(nodes[0].nameWord)
		current.addEarlierWord(nodes[0].nameToken)
	} else {
		current.usesUnknownDefinition, current.areNamesChecked = true, false
	}
}

// noteComputedNameError takes a failed lookup in computed SQL, which leaves no trace, for the use of an unknown definition.
func (s *session) noteComputedNameError(code string) {
	if current := s.block.Load(); current != nil && strings.HasPrefix(code, "42") {
		current.hasFailedLookup, current.areNamesChecked = true, false
		current.usesUnknownDefinition = current.usesUnknownDefinition || current.latestEffects&computesSQL != 0
	}
}

// checkChangedNames interrupts the current block if its queries can reach a definition that has changed since its snapshot.
// It precedes each result and error, because the store's guards cover only tables.
func (s *session) checkChangedNames() {
	current := s.block.Load()
	if current == nil || current.lease == nil || !current.lease.IsOutdated() || !current.hasQuery {
		return
	}
	for _, name := range current.lease.TakeChangedNames() {
		current.addChangedName(name)
	}
	additions, hasBarrier := current.lease.TakeVisibilityChanges()
	if hasBarrier && !current.hasBarrier || len(additions) > 0 {
		current.additions, current.hasBarrier, current.areNamesChecked = append(current.additions, additions...), current.hasBarrier || hasBarrier, false
		current.hasImplicitChange = current.hasImplicitChange || slices.ContainsFunc(additions, func(added change.VisibilityChange) bool { return added.IsImplicit })
	}
	index := s.server.definitions.getIndex(0)
	if current.areNamesChecked || index == nil {
		return
	}
	words := slices.Clone(current.latestWords)
	for word := range current.earlierWords {
		words = append(words, word)
	}
	if current.hasImplicitChange {
		if words = slices.AppendSeq(words, maps.Keys(current.cursorWords)); current.effects&computesSQL != 0 || current.hasFailedLookup {
			current.addChangedName("")
		}
	}
	s.addReachableAdditions(current, index.graph, words)
	current.areNamesChecked = true
	if current.readsDefinitions && current.hasBarrier || current.usesUnknownDefinition && len(current.changedWords) > 0 || index.graph.canReach(words, current.changedWords) {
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

// noteGuardConflict notes that the first error of a group, with code, is a guard's that a newer snapshot can pass.
func (s *session) noteGuardConflict(code string) {
	switch code {
	case pgerrcode.SerializationFailure:
		s.attempt.conflict = conflictSchemaChange
	case refreshGuardCode:
		s.attempt.conflict = conflictRefresh
	default:
		s.attempt.conflict = conflictTableCopy
	}
	s.router.awaitsTableCopy = s.attempt.conflict != conflictSchemaChange
}

// checkPrivilegeError takes a denied privilege for a conflict while the store lacks a part of a commit. It may have that
// commit's REVOKE, but not yet the membership that replaces the privilege.
func (s *session) checkPrivilegeError(code string) {
	if code == pgerrcode.InsufficientPrivilege && !s.hasError && s.block.Load().hasTransactionSnapshot() && s.server.config.Publisher.GetStatus().IsSuspended {
		s.attempt.conflict = conflictSchemaChange
		s.fail(errChangedDefinition)
	}
}
