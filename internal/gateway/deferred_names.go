package gateway

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// A snapshot can lack the schema changes that apply has deferred, and the later rows of their tables. The store refuses to scan
// those tables (slipstream.check_deferral). This file makes a statement that can reach one of snapshot.DeferredNames wait before it runs,
// because not every statement can run twice. It alone covers views, functions and catalogs, which have no guard.

var errDeferredChanges = &pgwire.Error{Code: pgerrcode.SerializationFailure,
	Message: "the replica is still applying a large schema change to a relation or catalog that the statement may use",
	Hint:    "Retry the transaction, or raise slipstream.wait_timeout."}

// deferredWords is the index of a snapshot.DeferredNames.
type deferredWords struct {
	all      map[statement.TokenHash]bool
	bySchema map[string]map[statement.TokenHash]bool
}

func buildDeferredWords(groups []change.NameGroup) any {
	index := &deferredWords{map[statement.TokenHash]bool{}, map[string]map[statement.TokenHash]bool{}}
	for _, group := range groups {
		words := index.bySchema[group.Schema]
		for _, name := range group.Names {
			word := getNameToken(name)
			addToSet(&words, word)
			index.all[word] = true
		}
		index.bySchema[group.Schema] = words
	}
	return index
}

// canUseDeferredNames reports whether a statement with words and effects can use one of names.
func (s *session) canUseDeferredNames(names *snapshot.DeferredNames, words []statement.TokenHash, effects statementEffects) bool {
	index, graph := names.GetIndex(buildDeferredWords).(*deferredWords), s.definitionIndex.graph
	if effects&computesSQL != 0 {
		return true
	}
	if words = slices.Clip(words); slices.Contains(words, statement.TypeLookupToken) {
		words = slices.DeleteFunc(slices.Clone(words), func(word statement.TokenHash) bool { return word == statement.TypeCatalogWord })
	}
	for _, word := range graph.checkedDomainWords { // A statement needs no word to use a domain inside another type.
		if !index.all[word] { // Otherwise those types are deferred too.
			words = append(words, word)
		}
	}
	// A statement that changes settings can put any schema into its search path.
	if canReach := graph.canReach(words, index.all); !canReach || effects&changesSettings != 0 {
		return canReach
	}
	for schema, targets := range index.bySchema {
		if graph.canReach(words, targets) && s.canUseSchema(schema, graph, words) {
			return true
		}
	}
	return false
}

// checkDeferredNames interrupts a reading block whose latest query can use a deferred name.
// isRepetition is set if the block's earlier queries are about to run too. Their words are lost.
func (s *session) checkDeferredNames(isRepetition bool) {
	current := s.block.Load()
	if current.getLease() == nil {
		return
	}
	names := current.lease.GetDeferredNames()
	if names != nil && (isRepetition && current.hasDifferentQueries || s.canUseDeferredNames(names, current.latestWords, current.latestEffects)) {
		current.interrupt(errDeferredChanges, conflictSchemaChange)
	}
}

// waitForDeferredTables takes the lease for a transaction's first query, which can be nil. If that can use a deferred name,
// it releases the lease, waits for the deferred changes and returns true. So it does if the group fails.
func (s *session) waitForDeferredTables(lease *snapshot.Lease, query *statement.Statement) (isReleased bool) {
	names := lease.GetDeferredNames()
	if names == nil || query == nil {
		return false
	} else if effects := s.findEffects(query); !s.hasError && !s.canUseDeferredNames(names, query.Words, effects) {
		return false
	}
	lease.Release()
	s.waitForDeferredChanges(names)
	return true
}

// waitForDeferredDefinitions precedes the analysis of a statement, which reads the store's newest definitions.
// It fails the group unless those that the statement can use are the ones of its snapshot, or else of the newest one.
func (s *session) waitForDeferredDefinitions(analyzed *statement.Statement) {
	isAffected := func(names *snapshot.DeferredNames) bool {
		return names != nil && !s.hasError && s.loadDefinitionIndex() && (analyzed.HidesNames || s.canUseDeferredNames(names, analyzed.Words, 0))
	}
	if current := s.block.Load(); current.hasTransactionSnapshot() {
		if isAffected(current.lease.GetDeferredNames()) {
			s.fail(errDeferredChanges)
		}
		return
	}
	for names := s.server.config.Publisher.GetDeferredNames(); isAffected(names); names = s.server.config.Publisher.GetDeferredNames() {
		s.waitForDeferredChanges(names)
		s.refreshCatalogCaches()
	}
}

// waitForDeferredChanges fails the group if the statement has already waited for as long as it would for a barrier.
func (s *session) waitForDeferredChanges(names *snapshot.DeferredNames) {
	timeout := s.getSchemaChangeTimeout() - snapshot.Now().Sub(s.getStatementStart())
	if timeout <= 0 {
		s.fail(errDeferredChanges)
	} else if s.releaseLocks(); s.drain() {
		if err := s.runWait(func(ctx context.Context) error {
			s.server.config.Publisher.WaitForDeferredChanges(ctx, names, timeout)
			return context.Cause(ctx)
		}); err != nil {
			s.fail(convertError(err))
		}
	}
}
