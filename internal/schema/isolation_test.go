package schema

import (
	"errors"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

const beginOldSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"

// interleaving leaves first open, commits second in another session, and then runs third and commits.
type interleaving struct{ first, second, third string }

// interleavingFixture is in a schema of its own for each interleaving.
const interleavingFixture = `CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 1, 1); CREATE INDEX by_a ON t (a);
	CREATE TABLE p (id int PRIMARY KEY, a int, b int) PARTITION BY LIST (id); CREATE TABLE parent (id int PRIMARY KEY, a int);
	CREATE VIEW v AS SELECT id FROM t; CREATE TYPE c AS (x int); CREATE TYPE e AS ENUM ('x')`

// checkInterleaving expects the store to follow without a seed and to match.
func (p *pair) checkInterleaving(schema string, steps interleaving) {
	t := p.t
	first, second := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, first, "CREATE SCHEMA "+schema+"; SET search_path = "+schema+";"+interleavingFixture)
	pgtest.Exec(t, first, steps.first)
	pgtest.Exec(t, second, "SET search_path = "+schema+"; SET lock_timeout = '1min';"+steps.second)
	pgtest.Exec(t, first, steps.third+"; COMMIT")
	p.must(p.replayLog())
	p.checkSameResult(schemaSummarySQL) // It must not depend on a relay's poll.
	p.checkConverges()
}

// runInterleavings shares a pair between the cases until one fails.
func runInterleavings(t *testing.T, cases map[string]interleaving) {
	p := startPair(t, "CREATE ROLE alice")
	for name, steps := range cases {
		if !t.Run(name, func(t *testing.T) {
			p.t = t
			p.checkInterleaving(name, steps)
		}) {
			p = startPair(t, "CREATE ROLE alice")
		}
	}
}

func TestDDLOnObjectsNewerThanTheSnapshot(t *testing.T) {
	t.Parallel()
	const create = "CREATE TABLE u (id int PRIMARY KEY, a int DEFAULT 7, b int);"
	const attach = "ALTER TABLE p ATTACH PARTITION t FOR VALUES IN (1)"
	runInterleavings(t, map[string]interleaving{
		"rename_column":   {beginOldSnapshot, create, "ALTER TABLE u RENAME b TO c; INSERT INTO u VALUES (1, 2, 3)"},
		"column_type":     {beginOldSnapshot, create, "ALTER TABLE u ALTER b TYPE text; INSERT INTO u VALUES (1, 2, 'x')"},
		"swap_privileges": {beginOldSnapshot, create + "GRANT SELECT (a) ON u TO alice", "ALTER TABLE u RENAME a TO c; ALTER TABLE u RENAME b TO a; ALTER TABLE u RENAME c TO b"},
		"keep_default":    {beginOldSnapshot, "ALTER TABLE t ADD c int DEFAULT 7", "ALTER TABLE t RENAME c TO d"},
		"keep_generation": {beginOldSnapshot, "ALTER TABLE t ADD c int GENERATED ALWAYS AS (a + 1) STORED", "ALTER TABLE t RENAME c TO d; INSERT INTO t VALUES (2, 2)"},
		"detach":          {beginOldSnapshot, attach, "ALTER TABLE p DETACH PARTITION t"},
		"detach_and_add":  {beginOldSnapshot, attach, "ALTER TABLE p DETACH PARTITION t; ALTER TABLE t ADD c int; ALTER TABLE t DROP b"},
		"no_inherit":      {beginOldSnapshot, "ALTER TABLE t INHERIT parent", "ALTER TABLE t NO INHERIT parent"},
		"replace_view":    {beginOldSnapshot, "CREATE OR REPLACE VIEW v AS SELECT id FROM p", "CREATE OR REPLACE VIEW v AS SELECT id + 1 AS id FROM t"},
		"view_dependency": {beginOldSnapshot, "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE a = 1", "CREATE OR REPLACE VIEW v AS SELECT id FROM p; DROP TABLE t"},
		"row_security":    {beginOldSnapshot, "GRANT SELECT ON t TO alice", "ALTER TABLE t ENABLE ROW LEVEL SECURITY"},
		"alter_policy":    {"CREATE POLICY visible ON t USING (true); COMMIT;" + beginOldSnapshot, "ALTER POLICY visible ON t USING (a > 0)", "ALTER POLICY visible ON t USING (false)"},
		"rename_twice":    {beginOldSnapshot, "ALTER TABLE t RENAME b TO c", "ALTER TABLE t RENAME c TO d; INSERT INTO t VALUES (2)"},
		"create_index":    {beginOldSnapshot, create, "CREATE INDEX ON u (a)"},
		"replace_index":   {beginOldSnapshot, "CREATE INDEX by_b ON t (b)", "ALTER TABLE t ALTER b TYPE bigint; ALTER INDEX by_b RENAME TO renamed"},
		"partition_key":   {beginOldSnapshot, "CREATE TABLE u (id int) PARTITION BY HASH (id)", "ALTER TABLE u RENAME TO w"},
		"comment":         {beginOldSnapshot, create, "COMMENT ON TABLE u IS 'text'"},
		"set_unlogged":    {beginOldSnapshot, create, "ALTER TABLE u SET UNLOGGED; ALTER TABLE u SET LOGGED"},
		"composite_type":  {beginOldSnapshot, "CREATE TABLE u (id int PRIMARY KEY, v c)", "ALTER TYPE c ADD ATTRIBUTE y regclass; ALTER TYPE c DROP ATTRIBUTE y; INSERT INTO u VALUES (1, '(1)')"},
		"serializable":    {"BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE INDEX ON t (b)", "BEGIN ISOLATION LEVEL SERIALIZABLE;" + create + "COMMIT", "ALTER TABLE u RENAME b TO c"},
		"replica_session": {beginOldSnapshot + "; SET LOCAL session_replication_role = replica", create,
			"ALTER TABLE u RENAME b TO c; SELECT 1 / (current_setting('session_replication_role') = 'replica')::int"},
	})
}

func TestConcurrentDDL(t *testing.T) {
	t.Parallel()
	const serializable = "BEGIN ISOLATION LEVEL SERIALIZABLE;"
	runInterleavings(t, map[string]interleaving{
		"two_indexes": {"BEGIN; CREATE INDEX one ON t (a)", "CREATE INDEX two ON t (b)", ""},
		"revoke": {"GRANT SELECT (b) ON t TO alice; COMMIT; BEGIN; ALTER TABLE t SET (fillfactor = 90)",
			"REVOKE SELECT (b) ON t FROM alice; ALTER INDEX t_pkey RENAME TO renamed", ""},
		"rename_index_first": {"BEGIN; ALTER INDEX t_pkey RENAME TO renamed", "ALTER TABLE t ADD c int", ""},
		"add_column_first":   {"BEGIN; ALTER TABLE t ADD c int", "ALTER INDEX t_pkey RENAME TO renamed", ""},
		"rename_type":        {"BEGIN; CREATE TABLE u (k e PRIMARY KEY)", "ALTER TYPE e RENAME TO renamed; CREATE TYPE e AS ENUM ('other')", "INSERT INTO u VALUES ('x')"},
		"two_columns":        {beginOldSnapshot, "ALTER TABLE t ADD c int DEFAULT 3; ALTER TABLE t RENAME a TO aa", "ALTER TABLE t ADD d int DEFAULT 4; INSERT INTO t VALUES (2)"},
		"new_key":            {beginOldSnapshot, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a)", "ALTER TABLE t ADD c int; UPDATE t SET c = NULL WHERE false"},
		"full_identity":      {beginOldSnapshot, "ALTER TABLE t REPLICA IDENTITY FULL", "ALTER TABLE t DROP CONSTRAINT t_pkey; DELETE FROM t WHERE false"},
		"new_table":          {beginOldSnapshot, "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)", "ALTER TABLE u ADD c int DEFAULT 1; CREATE INDEX ON u (c)"},
		"new_child":          {beginOldSnapshot, "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (t)", "ALTER TABLE t ADD c int; INSERT INTO child VALUES (5)"},
		"two_labels":         {beginOldSnapshot, "ALTER TYPE e ADD VALUE 'y'; CREATE INDEX one ON t (a)", "ALTER TYPE e ADD VALUE 'z'; CREATE INDEX two ON t (b)"},
		"two_serializable": {serializable + "CREATE TABLE u (id int PRIMARY KEY)", serializable + "CREATE TABLE w (id int PRIMARY KEY); COMMIT",
			"CREATE TABLE x (id int PRIMARY KEY)"},
	})
}

func TestDDLThatDoesNotLockItsTable(t *testing.T) {
	t.Parallel()
	const rename = "BEGIN; ALTER INDEX t_pkey RENAME TO renamed"
	runInterleavings(t, map[string]interleaving{
		"drop_other_index": {rename, "DROP INDEX by_a", ""},
		"drop_column":      {rename, "ALTER TABLE t DROP a", ""},
	})
}

func TestIndexRenameAfterConcurrentReindex(t *testing.T) {
	t.Parallel()
	p := startPair(t, interleavingFixture)
	p.exec("REINDEX TABLE CONCURRENTLY t")
	p.run("ALTER INDEX by_a RENAME TO renamed")
	p.checkMatch()
}

func TestStatementSucceedsWithADisabledSnapshotTrigger(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	p.exec(skipGuardSQL + "ALTER TABLE slipstream.snapshot_request DISABLE TRIGGER ALL")
	p.exec(beginOldSnapshot + "; ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET id = 2; COMMIT")
	if err := p.replay(); !errors.Is(err, description.ErrReseed) || !strings.Contains(err.Error(), "is disabled") {
		t.Fatalf("replay: %v, expected ErrReseed for a disabled trigger", err)
	}
}

// A VOLATILE function below read_catalogs would read the catalogs with the transaction's snapshot.
// capture_event has the snapshot of the command's start, which only complete_entries may inherit.
func TestStableFunctionsCallNoVolatileOnes(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "")
	if calls := p.queryLines(p.primary, `
		WITH f AS (SELECT * FROM pg_proc WHERE pronamespace = 'slipstream'::regnamespace)
		SELECT caller.proname || ' calls ' || callee.proname
		FROM f caller, regexp_matches(prosrc, '(read_catalogs\(\s*format\(\s*'')?slipstream\.(\w+)\(', 'g') call JOIN f callee ON callee.proname = call[2]
		WHERE CASE WHEN caller.proname = 'capture_event' AND callee.proname !~ '^inspect_' THEN (callee.provolatile = 'v') = (callee.proname = 'complete_entries')
			ELSE (caller.provolatile <> 'v' OR call[1] IS NOT NULL) AND callee.provolatile = 'v' END
		  AND callee.proname <> 'try_lock_table' -- LOCK TABLE needs a VOLATILE function, and its result depends on no snapshot.`); len(calls) > 0 {
		t.Errorf("%q, expected only calls of STABLE or IMMUTABLE functions", calls)
	}
}
