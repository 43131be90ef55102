package schema

import (
	"bytes"
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
)

func TestProbeChangesWithEachCatalogWrite(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE TABLE t (id int PRIMARY KEY, a varchar(5)); CREATE TYPE e AS ENUM ('a'); CREATE POLICY y ON t USING (true)")
	p.exec("ALTER SYSTEM SET autovacuum = off")
	p.primaryServer.Stop() // A vacuum's statistics change the probe too.
	p.must(p.primaryServer.Start(t.Context()))
	p.primary = p.primaryServer.Open(t)
	relay := p.primaryServer.Open(t)
	previous, err := capture.ProbeCatalogs(t.Context(), relay)
	p.must(err)
	for _, step := range []struct {
		sql       string
		isChanged bool
	}{
		{"INSERT INTO t VALUES (1)", false},
		{"UPDATE pg_attribute SET atttypmod = 20 WHERE attrelid = 't'::regclass AND attname = 'a'", true},
		{"UPDATE pg_index SET indisprimary = false WHERE indrelid = 't'::regclass", true},
		{"EXPLAIN ANALYZE CREATE TABLE u AS SELECT 1 AS b", true},
		{"UPDATE pg_attribute SET attname = 'c' WHERE attrelid = 'u'::regclass AND attname = 'b'", true},
		{"UPDATE pg_class SET relacl = NULL WHERE relname = 'pg_am'", true},
		{"UPDATE pg_enum SET enumlabel = 'b'", true},
		{"DELETE FROM pg_policy", true},
		{"CREATE TEMP TABLE first ()", true}, // It creates a schema.
		{"CREATE TEMP TABLE second (id serial PRIMARY KEY, a text); CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1; DROP TABLE first", false},
		{"CREATE TEMP VIEW v AS TABLE second; CREATE TEMP TABLE child () INHERITS (second); CREATE POLICY y ON second USING (true)", false},
		{"BEGIN; ALTER TABLE t ADD b int", false},
		{"COMMIT", true},
	} {
		p.exec(step.sql)
		version, err := capture.ProbeCatalogs(t.Context(), relay)
		if p.must(err); (version != previous) != step.isChanged {
			t.Errorf("the probe went from %s to %s after %s, expected a change: %t", previous, version, step.sql, step.isChanged)
		}
		previous = version
	}
}

func TestAuditSendsARowOnceBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	p := startPair(t, "SELECT")
	pgtest.Exec(t, p.primaryServer.Open(t), "BEGIN; SELECT pg_current_xact_id()")
	p.run("CREATE TABLE earlier_table (id int PRIMARY KEY)")
	p.payloads = nil
	p.run("CREATE TABLE later_table (id int PRIMARY KEY)")
	if bytes.Contains(slices.Concat(p.payloads...), []byte("earlier_table")) {
		t.Error("the second audit has described earlier_table again")
	}
}

func TestAuditFindsConversionOfAColumnWithAMissingValue(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1)")
	for sql, expectedCount := range map[string]int{"ALTER TABLE t ALTER a TYPE int USING a * 2": 1, "CLUSTER t USING t_pkey": 0, "VACUUM FULL t": 0} {
		p.run("ALTER TABLE t DROP IF EXISTS a, ADD a int DEFAULT 5")
		if expectedCount > 0 {
			p.execWithoutTriggers(sql)
		} else {
			p.exec(sql)
		}
		p.run("SELECT")
		if copied := p.copyTables(); len(copied) != expectedCount {
			t.Errorf("%s: copied %q, expected %d tables", sql, copied, expectedCount)
		}
		p.checkMatch()
	}
}

// The catalogs then equal those after CLUSTER alone (journal/bugs/capture/conversion-evidence.md).
func TestAuditFindsAConversionBeforeClusterAndAnUnchangedColumnRow(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	// Some servers record each change of a column's type in its options, which would reveal the conversion.
	const clearOptionsSQL = "; UPDATE pg_attribute SET attoptions = NULL WHERE attrelid = 't'::regclass AND attname = 'a'"
	p.run("ALTER TABLE t ADD a int DEFAULT 5; ALTER TABLE t ALTER a DROP DEFAULT" + clearOptionsSQL)
	p.execWithoutTriggers("ALTER TABLE t ALTER a TYPE int USING a * 2" + clearOptionsSQL)
	p.execWithoutTriggers("COMMIT; CLUSTER t USING t_pkey; ALTER TABLE t ALTER a SET STORAGE PLAIN; COMMIT")
	p.run("SELECT")
	p.copyTables()
	if value := pgtest.QueryValue[int](t, p.reader, "SELECT a FROM t"); value != 10 {
		t.Errorf("the store has %d, expected 10", value)
	}
}

// Otherwise the store would have the new privilege beside the old membership.
func TestAuditIncludesTheRolesOfItsTransactions(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE team; CREATE ROLE member IN ROLE team")
	p.run("SELECT")
	p.execWithoutTriggers("REVOKE team FROM member; GRANT SELECT ON t TO team")
	p.pollSQL = "SELECT slipstream.audit_catalogs()"
	p.run("SELECT")
	const privilegesSQL = "SELECT concat(has_table_privilege('team', 't', 'SELECT'), has_table_privilege('member', 't', 'SELECT'))"
	if privileges := pgtest.QueryValue[string](t, p.reader, privilegesSQL); privileges != "tf" {
		t.Errorf("the privileges of team and member are %q, expected tf", privileges)
	}
}

func TestPauseDelaysOnlyTheFirstCommandOfATransaction(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE TABLE t (id int PRIMARY KEY)")
	relay := p.primaryServer.Open(t)
	p.must(capture.PauseCommands(t.Context(), relay))
	pgtest.Exec(t, relay, "SET LOCAL idle_in_transaction_session_timeout = 0")
	// With this timeout, a command that waits would block the test.
	p.exec("UPDATE pg_proc SET proconfig = proconfig || '{lock_timeout=1h}' WHERE proname = 'await_audit'")
	const commentSQL = "COMMENT ON TABLE t IS 'note'"
	for _, sql := range []string{"INSERT INTO t VALUES (1)", "SET LOCAL statement_timeout = '10s'"} {
		p.exec(sql + ";" + commentSQL)
	}
	command := p.primary.PgConn().Exec(t.Context(), commentSQL)
	pgtest.WaitUntil(t, "the command waits", func() bool {
		return pgtest.QueryValue[bool](t, relay, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	})
	pgtest.Exec(t, relay, "ROLLBACK")
	p.must(command.Close())

	// A command outlasts a pause that does not end.
	p.exec("UPDATE pg_proc SET proconfig = proconfig || '{lock_timeout=10ms}' WHERE proname = 'await_audit'")
	p.must(capture.PauseCommands(t.Context(), relay))
	p.exec(commentSQL)
}

// REFRESH MATERIALIZED VIEW CONCURRENTLY gives its session a temporary schema.
func TestPauseDelaysARefreshInASessionWithTemporaryObjects(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE MATERIALIZED VIEW m AS SELECT 1 AS id; CREATE UNIQUE INDEX ON m (id)")
	const refreshSQL = "REFRESH MATERIALIZED VIEW CONCURRENTLY m"
	p.exec(refreshSQL)
	p.exec("UPDATE pg_proc SET proconfig = proconfig || '{lock_timeout=1h}' WHERE proname = 'await_audit'")
	relay := p.primaryServer.Open(t)
	p.must(capture.PauseCommands(t.Context(), relay))
	pgtest.Exec(t, relay, "SET LOCAL idle_in_transaction_session_timeout = 0")
	p.exec("CREATE TEMP TABLE scratch ()")
	command := p.primary.PgConn().Exec(t.Context(), refreshSQL)
	pgtest.WaitUntil(t, "the refresh waits", func() bool {
		return pgtest.QueryValue[bool](t, relay, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	})
	pgtest.Exec(t, relay, "ROLLBACK")
	p.must(command.Close())
}
