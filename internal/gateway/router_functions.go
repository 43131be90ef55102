package gateway

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// compiledFunctions describes the functions that a routed session's backend may have compiled. PL/pgSQL resolves the types of a function's
// variables and scans its strings once, and nothing but a new backend does that again.
//
// Invariant: a session uses a function that another one has compiled only if it would have compiled it alike.
type compiledFunctions struct {
	// effects is the union of those of all queries, and foreignEffects of those before the latest Attach of another session.
	effects, foreignEffects stateEffects
	// catalogRevision is that of the first query with declaresUserType.
	catalogRevision uint64
	// schemas is routerlink.Report.CompiledSchemas.
	schemas string
	// hasUnknownSchemas is set from an assignment that satisfies affectsSchemas until the exported settings are the backend's again.
	hasUnknownSchemas bool
	// loginDialect is the session's before its first statement.
	loginDialect statement.Dialect
}

var (
	errCompiledFunctions = pgwire.NewError(pgerrcode.ConnectionFailure,
		"the connection has compiled a function for another client, under other definitions or another standard_conforming_strings")
	errCompiledSchemas = pgwire.NewError(routerlink.CodeOtherSchemas, "the connection has compiled a function under another client's search path or role")
)

// affectsSchemas takes the same names as classifyBuiltInSetting.
func affectsSchemas(name string) bool {
	return slices.Contains([]string{"search_path", "schema", statement.AllSettings}, name) || classifyBuiltInSetting(name) == settingInImmutableCalls
}

// handOver reports whether the backend can serve another session.
func (f *compiledFunctions) handOver(catalogRevision uint64) bool {
	f.foreignEffects = f.effects
	return f.effects&declaresUserType == 0 || f.catalogRevision == catalogRevision
}

// admitCompiledFunctions precedes a query with effects. If it returns false, the router repeats the request on another connection.
func (s *session) admitCompiledFunctions(effects stateEffects) bool {
	r, catalogRevision := &s.router, s.server.config.Publisher.CatalogRevision()
	f := &r.functions
	// differing has the effects of the functions that the session would compile otherwise than an earlier one has.
	var differing stateEffects
	if s.dialect.BackslashEscapes != f.loginDialect.BackslashEscapes {
		differing |= hasBackslash
	}
	if f.effects&declaresUserType == 0 {
		f.catalogRevision = catalogRevision
	} else if f.catalogRevision != catalogRevision {
		differing |= declaresUserType
	}
	if f.hasUnknownSchemas = f.hasUnknownSchemas || effects&changesSchemas != 0; effects&declaresAmbiguousType != 0 {
		schemas := r.exportedSettings.FormatSchemas()
		if f.hasUnknownSchemas || r.hasUnreportedCommit || f.schemas != "" && f.schemas != schemas || !r.hello.ReadsCompiledSchemas {
			differing |= declaresAmbiguousType
		} else {
			f.schemas = schemas
		}
	}
	switch conflicts := differing & effects & f.foreignEffects; {
	case conflicts&declaresAmbiguousType != 0:
		s.abort(errCompiledSchemas)
	case conflicts != 0 && !s.isPinned(): // A pinned session would end, although PostgreSQL's own sessions keep such functions too.
		s.abort(errCompiledFunctions)
	}
	f.effects |= effects
	r.isPrivate = r.isPrivate || differing&effects&(hasBackslash|declaresAmbiguousType) != 0
	return s.fatalError == nil
}
