package gateway

import (
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway/allowlist"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// For a router with a primary, a statement runs outside a READ ONLY transaction only if the allowlist proves that it writes
// nothing and has the primary's result. The router repeats any other one there. The sole exception is a statement that
// only describes the server, while the router cannot reach the primary.

var (
	errMayWrite = pgwire.NewError(pgerrcode.ReadOnlySQLTransaction,
		"cannot run a statement on a replica that can call a function which may write, or whose result depends on the server")
	errDescribesServer = pgwire.NewError(routerlink.CodePrefersPrimary,
		"cannot run a statement on a replica that reads the server's catalogs, OIDs or parameters")
	errSequenceValue = pgwire.NewError(pgerrcode.FeatureNotSupported, "only the primary has the exact value of a sequence")
	errRowLocation   = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "cannot read the system column ctid on a replica: on the primary, its values identify other rows",
		Hint:    "Read it outside a READ ONLY transaction."}
	errHiddenRecoveryFailure = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "the query can call a function that only the primary runs, such as pg_notify" + hiddenErrorSuffix,
		Hint:    "Run it outside a READ ONLY transaction."}
)

// allowlistCache holds the allowlist of the newest catalog revision that a router has needed.
type allowlistCache struct {
	current atomic.Pointer[allowlist.Index]
	// loading guards loader.
	loading sync.Mutex
	loader  allowlist.Loader
	// isRefreshing is set while a monitor's goroutine loads it.
	isRefreshing atomic.Bool
}

// getAllowlist returns nil unless the allowlist of the published catalog revision is loaded.
func (s *Server) getAllowlist() *allowlist.Index {
	if current := s.routers.allowlist.current.Load(); current != nil && current.CatalogRevision >= s.config.Publisher.CatalogRevision() {
		return current
	}
	return nil
}

// loadAllowlist blocks. Its result covers the catalog revision at the time of the call.
func (s *Server) loadAllowlist() (index *allowlist.Index, err error) {
	cache, requiredRevision := &s.routers.allowlist, s.config.Publisher.CatalogRevision()
	cache.loading.Lock()
	defer cache.loading.Unlock()
	if index = cache.current.Load(); index != nil && index.CatalogRevision >= requiredRevision {
		return index, nil
	}
	cache.loader.RunsSQL = func(name string) bool {
		return builtinEffects.byWord[getNameWord(name)]&(computesSQL|preparesStatement) != 0
	}
	catalogRevision := s.config.Publisher.CatalogRevision()
	if err = s.catalog.run(func(ctx context.Context, conn *pgx.Conn) (err error) {
		index, err = cache.loader.Load(ctx, conn, catalogRevision)
		return err
	}); err != nil {
		s.failures.Warn(s.config.Logger, "could not read which statements of a router need the primary", err)
		return nil, err
	}
	cache.current.Store(index)
	return index, nil
}

// shortcutSender gives one monitor the Shortcuts of the allowlist whenever they change.
type shortcutSender struct {
	index *allowlist.Index
	// loads has the goroutine that loads a newer one. A probe must not wait for it.
	loads sync.WaitGroup
}

// getChange returns nil unless the shortcuts differ from its previous result.
func (m *shortcutSender) getChange(server *Server) allowlist.Table {
	cache := &server.routers.allowlist
	if server.getAllowlist() == nil && server.config.Publisher.GetStatus().Published && cache.isRefreshing.CompareAndSwap(false, true) {
		m.loads.Go(func() {
			defer cache.isRefreshing.Store(false)
			_, _ = server.loadAllowlist() // It logs its error, and the next probe tries again.
		})
	}
	previous := m.index
	if m.index = cache.current.Load(); m.index == previous || previous != nil && maps.Equal(previous.Shortcuts, m.index.Shortcuts) {
		return nil
	}
	return m.index.Shortcuts
}

// findNeeds fails the group if the allowlist cannot be read.
func (s *session) findNeeds(references []statement.Reference) allowlist.Needs {
	index := s.server.getAllowlist()
	if index == nil {
		var err error
		if s.poller.RunBlocking(func() { index, err = s.server.loadAllowlist() }); err != nil {
			s.fail(describeLoadFailure(err))
			return 0
		}
	}
	clientEncoding, serverEncoding := s.getEncodings()
	needs := index.GetNeeds(references, clientEncoding != serverEncoding)
	if s.maySearchInformationSchema() {
		needs |= index.GetInformationSchemaNeeds(references)
	}
	return needs
}

var informationSchemaWord = getNameWord("information_schema")

func (s *session) maySearchInformationSchema() bool {
	return s.login.resolution.schemaWords[informationSchemaWord] || strings.Contains(string(s.router.exportedSettings), "information_schema")
}

// checkAllowlist precedes the execution of a router's forwarded statement, and reports whether it may run.
func (s *session) checkAllowlist(next *statement.Statement) bool {
	next = s.resolveExecute(next)
	needs := s.findNeeds(next.References)
	if next.HidesNames || next.Command == statement.CommandDo {
		needs |= allowlist.MayWrite
	}
	if next.Kind == statement.Query && s.attempt.state != attemptFinal {
		current := s.block.Load()
		current.attemptReferences = append(current.attemptReferences, next.References)
	}
	return s.checkNeeds(needs, next.Kind == statement.Query)
}

// recheckAllowlist precedes the repetition of an attempt on a newer snapshot, where its queries can reach other definitions.
func (s *session) recheckAllowlist() bool {
	for _, references := range s.block.Load().attemptReferences {
		if !s.checkNeeds(s.findNeeds(references), true) {
			return false
		}
	}
	return true
}

func (s *session) checkNeeds(needs allowlist.Needs, isQuery bool) bool {
	switch r := &s.router; {
	case !r.hello.HasPrimary:
		r.hasReadRowLocation = r.hasReadRowLocation || needs&allowlist.ReadsRowLocation != 0
	case s.transaction.isExplicit:
		if needs&allowlist.ReadsRowLocation != 0 {
			s.fail(errRowLocation)
		} else if needs&allowlist.FailsInRecovery != 0 && isQuery && s.block.Load().latestEffects&catchesErrors != 0 {
			s.fail(errHiddenRecoveryFailure)
		}
	case needs&(allowlist.MayWrite|allowlist.ReadsRowLocation) != 0:
		s.fail(errMayWrite)
	case isQuery && mayReadSequence(s.block.Load().latestEffects):
		s.fail(errSequenceValue)
	case needs&allowlist.DescribesServer != 0 && needs&allowlist.ReadsPosition == 0 && r.conditions.PrefersPrimary:
		s.fail(errDescribesServer)
	}
	return !s.hasError
}
