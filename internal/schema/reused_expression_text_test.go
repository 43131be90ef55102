package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestExpressionIsSetWhenItsTextHasAnotherMeaning(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE state AS ENUM ('active', 'next');
		CREATE TABLE job (id int PRIMARY KEY, state state, net int, gross int, code varchar(5), is_active bool GENERATED ALWAYS AS (state = 'active') STORED,
			twice int GENERATED ALWAYS AS (net * 2) STORED, is_listed bool GENERATED ALWAYS AS (code IN ('a', 'b')) STORED);
		INSERT INTO job VALUES (1, 'next', 1, 2, 'a')`)
	// The store deparses the expression of is_listed differently than the primary.
	const fileSQL = "SELECT pg_relation_filenode('public.job')"
	expected := pgtest.QueryValue[uint32](t, p.store, fileSQL)
	p.checkCopiedTables("ALTER TABLE job ALTER is_listed TYPE bool")
	if actual := pgtest.QueryValue[uint32](t, p.store, fileSQL); actual != expected {
		t.Errorf("the store's table has the file %d, expected %d", actual, expected)
	}
	if p.getPrimaryVersion() < 17 {
		return
	}
	p.run("ALTER TYPE state RENAME VALUE 'active' TO 'retired'; ALTER TYPE state RENAME VALUE 'next' TO 'active'")
	p.run("ALTER TABLE job RENAME net TO old_net; ALTER TABLE job RENAME gross TO net")
	p.checkCopiedTables("ALTER TABLE job ALTER is_active SET EXPRESSION AS (state = 'active'), ALTER twice TYPE bigint, ALTER twice SET EXPRESSION AS (net * 2)", "job")
	p.checkSameResult("SELECT job::text FROM job")
}
