package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestExtensionAndItsPrerequisiteMoveApart(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION earthdistance CASCADE")
	p.run(`CREATE SCHEMA "geo (1)"; ALTER EXTENSION earthdistance SET SCHEMA "geo (1)"`)
	earlierDigests := p.queryLines(p.store, "SELECT digest FROM pg_extension, slipstream.digest_extension_members(oid, true) WHERE extname = 'earthdistance'")
	if count := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM pg_extension, slipstream.list_other_members(oid, $1) WHERE extname = 'earthdistance'", earlierDigests); count != 0 {
		t.Errorf("%d members differ from the digests of the previous release, expected 0", count)
	}
	p.run(`CREATE SCHEMA shapes; ALTER EXTENSION cube SET SCHEMA shapes; ALTER FUNCTION "geo (1)".ll_to_earth COST 5`)
	const setPathSQL = `SET search_path = "geo (1)", shapes` // Version 1.1 needs it.
	p.exec(setPathSQL)
	pgtest.Exec(t, p.reader, setPathSQL)
	p.checkSameResult(`SELECT "geo (1)".ll_to_earth(60, 10)::text`)
	p.checkNoObjectFailed()
}
