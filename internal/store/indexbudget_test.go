package store

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema"
)

const hasEmptyLookupIndexSQL = "SELECT EXISTS (SELECT FROM slipstream.list_empty_lookup_indexes($1))"

func TestToastSizeCountsOnlyForIndexesThatCanReadIt(t *testing.T) {
	f := newLookupFixture(t)
	pgtest.Exec(t, f.conn, `CREATE TABLE document (id int, title text, body text); ALTER TABLE document ALTER body SET STORAGE EXTERNAL;
		INSERT INTO document SELECT n, n, repeat('x', 1 << 20) FROM generate_series(1, 33) n`)
	storeOID := pgtest.QueryValue[uint32](t, f.conn, "SELECT 'document'::regclass::oid")
	for _, testCase := range []struct {
		successiveKeys []string
		expectsEmpty   bool
	}{{[]string{"id"}, false}, {[]string{"id, title"}, true}, {[]string{"length(body), id"}, true}, {[]string{"title", "id"}, true}} {
		pgtest.Exec(t, f.conn, "BEGIN")
		for _, key := range testCase.successiveKeys {
			pgtest.Exec(t, f.conn, "DROP INDEX IF EXISTS document_key; "+schema.FormatLookupIndexCreation("CREATE UNIQUE INDEX document_key ON document ("+key+")", storeOID))
		}
		if isEmpty := pgtest.QueryValue[bool](t, f.conn, hasEmptyLookupIndexSQL, storeOID); isEmpty != testCase.expectsEmpty {
			t.Errorf("keys %q: isEmpty = %t, expected %t", testCase.successiveKeys, isEmpty, testCase.expectsEmpty)
		}
		pgtest.Exec(t, f.conn, "ROLLBACK")
	}
}
