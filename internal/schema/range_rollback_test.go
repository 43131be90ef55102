package schema

import (
	"context"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

// The session's type cache keeps the collation of the first attempt, because the range gets the same OID again.
func TestRangeKeepsItsCollationAfterRollback(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	if !pgtest.QueryValue[bool](t, p.primary, "SELECT EXISTS (SELECT FROM pg_collation WHERE collprovider = 'i' AND collname = 'en-x-icu')") {
		t.Skip("this build of PostgreSQL lacks ICU")
	}
	p.exec("CREATE COLLATION sorted (provider = icu, locale = 'en'); CREATE TYPE words AS RANGE (SUBTYPE = text, COLLATION = sorted)")
	payloads := p.readPayloads()
	for _, end := range []string{"SELECT 'empty'::public.words; ROLLBACK", "COMMIT"} {
		pgtest.Exec(t, p.store, "BEGIN")
		_, err := ApplyAll(t.Context(), p.store, payloads, p.options, func(context.Context, change.BarrierScope) error { return nil })
		p.must(err)
		pgtest.Exec(t, p.store, end)
	}
	// These bounds are in the wrong order under the collation C.
	if !pgtest.QueryValue[bool](t, p.store, "SELECT '[a,C)'::public.words @> text 'B'") {
		t.Error("the range [a,C) does not contain B, expected the order of its collation")
	}
}
