package store

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// The gateway's replacement of age(xid) is too slow for a call per row.
func TestKeylessDeleteTakesNewestRowWithoutCallingAge(t *testing.T) {
	f := newLookupFixture(t)
	operations := f.newKeylessDelete("1", []byte{0, 0, 0, 1}, 1)
	pgtest.Exec(t, f.conn, "INSERT INTO keyless VALUES (1)")
	pgtest.Exec(t, f.conn, "ALTER FUNCTION pg_catalog.age(xid) RENAME TO unavailable_age")
	pgtest.Exec(t, f.writer.conn, "INSERT INTO public.keyless VALUES (1)")
	for _, expected := range []string{`{"(0,1)","(0,2)"}`, `{"(0,1)"}`} {
		f.require(f.writer.Apply(t.Context(), operations))
		if actual := pgtest.QueryValue[string](t, f.writer.conn, "SELECT array_agg(ctid ORDER BY ctid)::text FROM public.keyless"); actual != expected {
			t.Errorf("the rows %s remain, expected %s", actual, expected)
		}
	}
}
