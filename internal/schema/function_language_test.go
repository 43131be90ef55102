package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// A running query keeps the call handler of a function's language, and passes it the body that set-up has committed since.
func TestRunningCallSurvivesUpgradeOfItsFunction(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	// Release 76adb19 has these functions in PL/pgSQL.
	for _, function := range []struct{ signature, call, returnStatement string }{
		{"expand_relations(oid[], oid[])", "expand_relations(ARRAY[n::oid], NULL)", "RETURN NULL"},
		{"is_published(oid)", "is_published(n)", "RETURN NULL"},
		{"is_published_in_snapshot(oid)", "is_published_in_snapshot(n)", "RETURN NULL"},
		{"digest_extension_members(oid)", "digest_extension_members(n), generate_series(1, 1)", "RETURN"},
	} {
		var releasedHeader, definition string
		p.must(p.primary.QueryRow(t.Context(), `SELECT format('CREATE OR REPLACE FUNCTION slipstream.%I(%s) RETURNS %s', proname, pg_get_function_arguments(oid),
			pg_get_function_result(oid)), pg_get_functiondef(oid) FROM pg_proc WHERE oid = to_regprocedure('slipstream.' || $1)`, function.signature).Scan(&releasedHeader, &definition))
		p.execWithoutTriggers(releasedHeader + " LANGUAGE plpgsql AS 'BEGIN " + function.returnStatement + "; END'")
		caller := p.primaryServer.Open(t)
		pgtest.Exec(t, caller, "BEGIN; DECLARE calls CURSOR FOR SELECT slipstream."+function.call+" FROM generate_series(1, 2) n; FETCH calls")
		p.execWithoutTriggers(definition)
		// A new lock makes the session process the invalidation.
		if _, err := caller.Exec(t.Context(), "LOCK pg_largeobject IN ACCESS SHARE MODE; FETCH calls; COMMIT"); err != nil {
			t.Errorf("%s: %v", function.signature, err)
		}
	}
}
