package scan

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestEnumIsNotUserCode(t *testing.T) {
	t.Parallel()
	conn := pgtest.StartPrimary(t, nil).Open(t)
	pgtest.Exec(t, conn, `CREATE TYPE mood AS ENUM ('glad'); CREATE DOMAIN checked_mood AS mood;
		CREATE FUNCTION is_glad(mood) RETURNS boolean IMMUTABLE RETURN true; CREATE TABLE person (state mood)`)
	tableOID := pgtest.QueryValue[uint32](t, conn, "SELECT 'person'::regclass::oid")
	for predicate, expected := range map[string]bool{
		"state = 'glad'": false, "state = ANY ('{glad}')": false, "is_glad(state)": true, "state::checked_mood IS NULL": true,
	} {
		pgtest.Exec(t, conn, "DROP INDEX IF EXISTS partial_index; CREATE INDEX partial_index ON person (state) WHERE "+predicate)
		var hasUserCode bool
		testsupport.RequireNoError(t, conn.QueryRow(t.Context(), ownerSQL, tableOID).Scan(nil, nil, nil, &hasUserCode))
		if hasUserCode != expected {
			t.Errorf("hasUserCode is %t for the predicate %s, expected %t", hasUserCode, predicate, expected)
		}
	}
}
