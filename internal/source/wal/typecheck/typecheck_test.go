package typecheck

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestListUndecodableColumns(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t, nil).Open(t)
	// The type vector has the name of a convertible type, but another extension.
	pgtest.Exec(t, conn, `CREATE EXTENSION isn; CREATE EXTENSION hstore; ALTER TYPE hstore RENAME TO vector;
		CREATE TYPE mood AS ENUM ('ok'); CREATE DOMAIN item AS aclitem; CREATE TYPE pair AS (id int, items item[]);
		CREATE TYPE span AS RANGE (subtype = vector);
		CREATE TABLE plain (a jsonpath[], b isbn, c mood, d int4multirange, e point, f name, g int2vector, h aclitem,
			i aclitem GENERATED ALWAYS AS (makeaclitem(0, 10, 'SELECT', false)) STORED);
		ALTER TABLE plain DROP h;
		CREATE TABLE "Nested" (id int, "First" pair, second vector); CREATE TABLE ranged (spans span_multirange)`)
	oids := pgtest.QueryValue[[]uint32](t, conn, `SELECT '{plain,"\"Nested\"",ranged}'::regclass[]::oid[]`)
	actual, err := ListUndecodableColumns(t.Context(), conn, oids)
	testsupport.RequireNoError(t, err)
	expected := []Column{{oids[1], `"Nested"`, `"First"`, "aclitem", false}, {oids[2], "ranged", "spans", "vector", false}}
	if !slices.Equal(actual, expected) {
		t.Errorf("the columns are %v, expected %v", actual, expected)
	}
}
