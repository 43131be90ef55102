package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestUnchangedTypeOfGeneratedColumnRewritesNothing(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE note (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO note VALUES (1)")
	const fileSQL = "SELECT pg_relation_filenode('public.note')"
	expected := pgtest.QueryValue[uint32](t, p.store, fileSQL)
	p.run("ALTER TABLE note ALTER twice TYPE int")
	if actual := pgtest.QueryValue[uint32](t, p.store, fileSQL); actual != expected {
		t.Errorf("the store's table has the file %d, expected %d", actual, expected)
	}
	p.checkSameResult("SELECT twice::text FROM note")
}

func TestStoredIndexTextFollowsARenamedLabel(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE state AS ENUM ('open'); CREATE TABLE job (id int PRIMARY KEY, state state); CREATE INDEX by_state ON job (id) WHERE state = 'open'")
	pgtest.Exec(t, p.store, "DROP INDEX public.by_state") // A large table's index is still missing at this point.
	p.run("ALTER TYPE state RENAME VALUE 'open' TO 'new'")
	defer p.startMaintenance()()
	p.waitForStore("SELECT to_regclass('public.by_state') IS NOT NULL OR EXISTS (SELECT FROM slipstream.object WHERE class = 'index' AND error <> '')")
	p.checkSameResult("SELECT indexdef FROM pg_indexes WHERE indexname = 'by_state'")
}
