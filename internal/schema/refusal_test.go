package schema

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/tablestate"
)

// ineligibleTables each define a table t with a column a.
var ineligibleTables = map[string]struct{ sql, reason string }{
	"keyless":          {`CREATE TABLE t (a int)`, "no primary key"},
	"deferrable_key":   {`CREATE TABLE t (a int PRIMARY KEY DEFERRABLE)`, "deferrable"},
	"unlogged":         {`CREATE UNLOGGED TABLE t (a int PRIMARY KEY)`, "unlogged"},
	"set_unlogged":     {`CREATE TABLE t (a int PRIMARY KEY); ALTER TABLE t SET UNLOGGED`, "unlogged"},
	"dynamic_unlogged": {`CREATE TABLE t (a int PRIMARY KEY); DO $$ BEGIN EXECUTE format('alter table only %I.%I set %s', current_schema, 't', 'unlogged'); END $$`, "unlogged"},
	"lost_key":         {`CREATE TABLE t (a int PRIMARY KEY); ALTER TABLE t DROP CONSTRAINT t_pkey`, "no primary key"},
	"lost_key_column":  {`CREATE DOMAIN d AS int; CREATE TABLE t (a int, k d PRIMARY KEY); DROP DOMAIN d CASCADE`, "no primary key"},
	"lost_index": {`CREATE TABLE t (a int NOT NULL); CREATE UNIQUE INDEX i ON t (a); ALTER TABLE t REPLICA IDENTITY USING INDEX i; DROP INDEX i`,
		"index is missing"},
	"nothing":       {`CREATE TABLE t (a int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY NOTHING`, "NOTHING"},
	"rounded_field": {`CREATE EXTENSION seg; CREATE TYPE c AS (s seg[]); CREATE TABLE t (a int PRIMARY KEY, b c)`, "no binary format"},
	"generated_key": {`CREATE TABLE t (a int, g int GENERATED ALWAYS AS (a) STORED PRIMARY KEY)`, "generated column"},
	"aclitem_array": {`CREATE TABLE t (a int PRIMARY KEY, b aclitem[])`, "no binary format"},
	"nested_regclass": {`CREATE TYPE c AS (n int); CREATE DOMAIN d AS c[]; CREATE TABLE t (a int PRIMARY KEY, b d); ALTER TYPE c ADD ATTRIBUTE r regclass`,
		"OIDs of the primary"},
	"base_type": {`CREATE TYPE b; CREATE FUNCTION b_in(cstring) RETURNS b STRICT LANGUAGE internal AS 'int4in';
		CREATE FUNCTION b_out(b) RETURNS cstring STRICT LANGUAGE internal AS 'int4out'; CREATE TYPE b (INPUT = b_in, OUTPUT = b_out, LIKE = int4);
		CREATE TABLE t (a int PRIMARY KEY, b b)`, "belongs to no extension"},
	"user_generated": {`CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN $1; CREATE TABLE t (a int PRIMARY KEY, g int GENERATED ALWAYS AS (f(a)) STORED)`,
		"user-defined code"},
	"user_partition_key": {`CREATE FUNCTION f(int) RETURNS int IMMUTABLE RETURN $1; CREATE TABLE t (a int) PARTITION BY LIST (f(a));
		CREATE TABLE p PARTITION OF t (PRIMARY KEY (a)) DEFAULT`, "user-defined code"},
	"enum_hash": {`CREATE TYPE e AS ENUM ('x'); CREATE TABLE t (a int, k e) PARTITION BY HASH (k);
		CREATE TABLE p PARTITION OF t (PRIMARY KEY (a)) FOR VALUES WITH (MODULUS 1, REMAINDER 0)`, "hash-partitioned by an enum"},
	"nested_enum_hash": {`CREATE TYPE e AS ENUM ('x'); CREATE TYPE c AS (labels e[]); CREATE TABLE t (a int, k c) PARTITION BY HASH (k);
		CREATE TABLE p PARTITION OF t (PRIMARY KEY (a)) FOR VALUES WITH (MODULUS 1, REMAINDER 0)`, "hash-partitioned by an enum"},
	"enum_expression_hash": {`CREATE TYPE e AS ENUM ('x'); CREATE TABLE t (a int, k e) PARTITION BY HASH ((ARRAY[k]));
		CREATE TABLE p PARTITION OF t (PRIMARY KEY (a)) FOR VALUES WITH (MODULUS 1, REMAINDER 0)`, "hash-partitioned by an enum"},
	"operator_class": {`CREATE TYPE c AS (n int); CREATE TABLE t (a int PRIMARY KEY, b c[]); CREATE FUNCTION compare(c, c) RETURNS int RETURN 0;
		CREATE OPERATOR CLASS c_ops DEFAULT FOR TYPE c USING btree AS FUNCTION 1 compare(c, c)`, "user-defined operator class"},
	"ambiguous_key": {`CREATE TYPE e AS ENUM ('x'); CREATE TABLE t (a int, k e DEFAULT 'x', PRIMARY KEY (a, k)); CREATE CAST (e AS text) WITH INOUT AS IMPLICIT`,
		"makes = ambiguous"},
	"keyless_partition": {`CREATE TABLE t (a int) PARTITION BY LIST (a); CREATE TABLE p PARTITION OF t DEFAULT`, "no primary key"},
}

func TestIneligibleTablesAcceptWritesAndRefuseReads(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	for name, table := range ineligibleTables {
		p.run("CREATE SCHEMA " + name + "; SET search_path = " + name + "; " + table.sql)
		p.run("INSERT INTO t (a) VALUES (1), (2); UPDATE t SET a = 3 WHERE a = 1; DELETE FROM t WHERE a = 2; CREATE VIEW v AS SELECT a FROM t; RESET search_path")
	}
	checkRefusals := func() {
		for name, table := range ineligibleTables {
			p.checkRefused("SELECT count(*) FROM "+name+".t", table.reason)
			p.checkRefused("SELECT * FROM "+name+".v", table.reason)
		}
	}
	checkRefusals()
	p.seed(p.reader)
	checkRefusals()
	p.seed(p.primary)
	checkRefusals()

	p.exec(capture.UninstallSQL() + capture.UninstallSQL())
	listed, err := capture.ListIneligibleTables(t.Context(), p.primary, true)
	p.must(err)
	if !slices.Contains(listed, capture.IneligibleTable{Name: "unlogged.t", Reason: "it is unlogged", Cause: capture.CauseUnlogged}) {
		t.Errorf("ineligible tables %v lack unlogged.t", listed)
	}
	p.exec("DROP SCHEMA slipstream")
}

func TestUnreplicatedObjectsRefuseReads(t *testing.T) {
	t.Parallel()
	const objects = `CREATE SEQUENCE s; CREATE MATERIALIZED VIEW m AS SELECT nextval('s') AS n WITH NO DATA; CREATE VIEW over_m AS SELECT * FROM m;
		CREATE FOREIGN TABLE f (a int) SERVER nowhere;
		CREATE VIEW with_call AS SELECT information_schema.primary_only() AS n; CREATE VIEW over_call AS SELECT * FROM with_call;
		CREATE TABLE secured (k int PRIMARY KEY); ALTER TABLE secured ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON secured USING (k = information_schema.primary_only());
		GRANT SELECT ON secured TO PUBLIC; GRANT USAGE ON SCHEMA seeded TO PUBLIC;`
	p := startPair(t, `CREATE FOREIGN DATA WRAPPER w; CREATE SERVER nowhere FOREIGN DATA WRAPPER w; CREATE ROLE alice LOGIN;
		CREATE FUNCTION information_schema.primary_only() RETURNS int RETURN 1;
		SELECT lo_from_bytea(4242, 'x'); CREATE SCHEMA seeded; SET search_path = seeded;`+objects+"RESET search_path")
	p.run(objects + "REFRESH MATERIALIZED VIEW m; REFRESH MATERIALIZED VIEW m WITH NO DATA")
	alice := p.openStore("alice")
	for _, schema := range []string{"seeded", "public"} {
		for query, reason := range map[string]string{
			"SELECT last_value FROM $.s":                "sequence values",
			"SELECT pg_sequence_last_value('$.s')":      "sequence values",
			"SELECT * FROM $.m":                         "has not been populated",
			"SELECT * FROM $.over_m":                    "has not been populated",
			"COPY (SELECT count(*) FROM $.f) TO STDOUT": "foreign tables",
			"SELECT count(*) FROM $.with_call":          "primary_only",
			"SELECT * FROM $.over_call":                 "primary_only",
			"SELECT lo_get(4242)":                       "large objects",
			"SELECT loread(lo_open(4242, 262144), 1)":   "large objects",
		} {
			p.checkRefused(strings.ReplaceAll(query, "$", schema), reason)
		}
		checkError(t, alice, "SELECT * FROM "+schema+".secured", `policy "p" is not replicated`)
	}
	problems, err := tablestate.ListProblems(t.Context(), p.store)
	if p.must(err); len(problems) != 4 {
		t.Errorf("problems %q, expected one view and one policy in each schema", problems)
	}
}

func TestGuardFollowsEachSnapshot(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	ctx := t.Context()
	openSnapshot := func() *pgx.Conn {
		conn := p.openStore("postgres")
		pgtest.Exec(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		return conn
	}
	pgtest.Exec(t, p.reader, "SET plan_cache_mode = force_generic_plan; PREPARE cached AS SELECT * FROM t; EXECUTE cached")

	beforeCreation, beforeRequest := openSnapshot(), openSnapshot()
	p.run("CREATE TABLE fresh (id int PRIMARY KEY); INSERT INTO fresh VALUES (1)")
	checkError(t, beforeCreation, "SELECT * FROM fresh", "40001")

	p.must(tablestate.RequestCopy(ctx, p.store, p.getTable("t").ID, tablestate.CauseResync, ""))
	outdated := p.getTable("t")
	p.must(tablestate.RequestCopy(ctx, p.store, outdated.ID, tablestate.CauseRejectedRow, "a row is missing"))
	if err := tablestate.MarkReady(ctx, p.store, outdated.ID, outdated.Generation); !errors.Is(err, tablestate.ErrOutdatedCopy) {
		t.Errorf("MarkReady of an old generation: %v, expected ErrOutdatedCopy", err)
	}
	p.checkRefused("EXECUTE cached", "a row is missing")
	duringCopy := openSnapshot()
	p.copyTables()
	stop := p.startMaintenance()
	p.checkMatch()
	checkError(t, beforeRequest, "SELECT * FROM t", "40001")
	checkError(t, duringCopy, "SELECT * FROM t", "being copied")
	if p.barrierScope != nil {
		t.Errorf("a barrier with scope %v, expected none", p.barrierScope)
	}

	for _, conn := range []*pgx.Conn{beforeCreation, beforeRequest, duringCopy} {
		pgtest.Exec(t, conn, "ROLLBACK")
	}
	// Only the permanent guards of catalogs remain.
	p.waitForStore(`SELECT NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxname !~ '^slipstream_(object|trigger|setting|link)_'
		AND stxname NOT IN (SELECT guard FROM slipstream.list_guarded_catalogs()))`)
	stop()
	_, err := p.reader.PgConn().CopyTo(ctx, io.Discard, "COPY t TO STDOUT")
	p.must(err)
}

func TestBarrierPrecedesUnsafeChanges(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, a int); CREATE VIEW v AS SELECT 1 AS n;
		CREATE TABLE p (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)`)
	for _, step := range []struct {
		sql string
		// excluded is "*" for a global barrier, or else the guarded tables and the changed names.
		excluded string
	}{
		{"CREATE TABLE n (id int); ALTER TABLE n ADD PRIMARY KEY (id); CREATE VIEW nv AS TABLE n", ""},
		{"CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)", ""},
		{"CREATE INDEX i ON t (a); GRANT SELECT ON t TO PUBLIC; ALTER TYPE e ADD VALUE 'b'; CREATE ROLE r; COMMENT ON TABLE t IS 'x'", ""},
		{"DROP INDEX i; ALTER TABLE t SET (fillfactor = 50), ADD CHECK (a > 0)", ""},
		{"ALTER TYPE e RENAME VALUE 'a' TO 'c'", "*"},
		{"ALTER TABLE t RENAME TO u", "u"},
		{"ALTER TABLE u ADD b int", "u"},
		{"ALTER TABLE u ALTER b TYPE text", "u"},
		{"ALTER TABLE u ENABLE ROW LEVEL SECURITY", "u"},
		{"CREATE OR REPLACE VIEW v AS SELECT 2 AS n", "v"},
		{"ALTER TABLE p DETACH PARTITION p1", "p p1"},
		{"ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1)", "p1"},
		{"DROP TABLE p2", "p"},
		{"ALTER TABLE u DROP CONSTRAINT t_pkey", "u"},
		{"CREATE SCHEMA s; CREATE TABLE s.p3 PARTITION OF p FOR VALUES IN (3); CREATE FUNCTION s.f() RETURNS int RETURN 1", ""},
		{"ALTER FUNCTION s.f RENAME TO g", "f g"},
		{"ALTER TABLE p ADD c int", "p p1 p3"},
		{"DROP SCHEMA s CASCADE", "g p s"},
		{"CREATE TABLE holder (id int PRIMARY KEY, held n); ALTER TABLE n ADD c int", "*"},
	} {
		p.barrierScope = nil
		lastGuardOID := pgtest.QueryValue[uint32](t, p.store, "SELECT coalesce(max(oid), 0) FROM pg_statistic_ext")
		p.run(step.sql)
		excluded := pgtest.QueryValue[[]string](t, p.store, `SELECT ARRAY(SELECT relname::text FROM pg_statistic_ext s JOIN pg_class c ON c.oid = stxrelid
			WHERE s.oid > $1 AND starts_with(stxname, 'slipstream_change_'))`, lastGuardOID)
		if scope := p.barrierScope; scope != nil && scope.IsGlobal {
			excluded = []string{"*"}
		} else if scope != nil {
			excluded = append(excluded, scope.Names...)
		}
		slices.Sort(excluded)
		if actual := strings.Join(slices.Compact(excluded), " "); actual != step.excluded || (p.barrierScope != nil) != (actual != "") {
			t.Errorf("%s: excluded the readers of %q with scope %v, expected %q", step.sql, actual, p.barrierScope, step.excluded)
		}
	}
}

func TestRevisionMarksChangedTables(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE e AS ENUM (); CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE element (id int PRIMARY KEY);
		CREATE TABLE parent (id int, a varchar(1), b e, c element[]) PARTITION BY LIST (id); CREATE TABLE t PARTITION OF parent (PRIMARY KEY (id)) DEFAULT`)
	for sql, isChanged := range map[string]bool{
		"ALTER TABLE other RENAME TO renamed; CREATE INDEX ON t (a); GRANT SELECT ON t TO PUBLIC": false,
		"ALTER TABLE parent ALTER a TYPE varchar(2)":                                              true,
		"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, b)":                           true,
		"ALTER TYPE e RENAME TO e2":                                                               true,
		"ALTER TABLE element RENAME TO element2":                                                  true,
	} {
		before := p.getTable("t").Revision
		if p.run(sql); (p.getTable("t").Revision > before) != isChanged {
			t.Errorf("%s: revision went from %d to %d; expected an increase: %t", sql, before, p.getTable("t").Revision, isChanged)
		}
	}
}

func TestKeyColumns(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE full_key (a int, b int, c int UNIQUE, PRIMARY KEY (b, a) INCLUDE (c)); ALTER TABLE full_key REPLICA IDENTITY FULL;
		CREATE TABLE full_deferrable (a int PRIMARY KEY DEFERRABLE); ALTER TABLE full_deferrable REPLICA IDENTITY FULL;
		CREATE TABLE by_index (a int PRIMARY KEY, b int NOT NULL UNIQUE); ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_b_key`)
	for name, expected := range map[string][]string{"full_key": {"b", "a"}, "full_deferrable": nil, "by_index": {"b"}} {
		if table := p.getTable(name); table.State != tablestate.Ready || !slices.Equal(table.KeyColumns, expected) {
			t.Errorf("table %s is %s with key %q, expected ready with %q", name, table.State, table.KeyColumns, expected)
		}
	}
	unique := p.queryLines(p.reader, "SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class c ON c.oid = indrelid "+
		"WHERE indisunique AND indimmediate AND relnamespace = 'public'::regnamespace")
	if expected := []string{"by_index_b_key", "full_key_pkey"}; !slices.Equal(unique, expected) {
		t.Errorf("unique indexes %q, expected %q", unique, expected)
	}
}

func TestTableSubset(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE TABLE kept (id int PRIMARY KEY); CREATE TABLE log_a (id int PRIMARY KEY); INSERT INTO log_a VALUES (1);
		CREATE TABLE events (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE part PARTITION OF events DEFAULT`)
	p.options = Options{IncludeTables: []string{"public.*"}, ExcludeTables: []string{"log_*", "events"}}
	p.seed(p.primary)
	p.run("CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO kept VALUES (1); INSERT INTO events VALUES (1)")
	p.checkSameResult("SELECT id::text FROM kept")
	for _, name := range []string{"log_a", "events", "s.t"} {
		p.checkRefused("TABLE "+name, "patterns exclude it")
	}

	p.run("ALTER TABLE kept RENAME TO log_b; ALTER TABLE events RENAME TO selected")
	p.checkRefused("TABLE log_b", "patterns exclude it")
	if copied := p.copyTables(); !slices.Equal(copied, []string{"part"}) {
		t.Errorf("copied %q, expected the renamed table's partition", copied)
	}

	peer := p.reader
	p.options = Options{}
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	p.checkRefused("TABLE log_a", "being copied")
	p.seed(peer)
	if copied, expected := p.copyTables(), []string{"log_a", "log_b", "t"}; !slices.Equal(copied, expected) {
		t.Errorf("copied %q after a seed from a peer that lacks %q", copied, expected)
	}
	p.checkMatch()
}

func TestParentOfUnattachedPartitionRefusesReads(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF parent FOR VALUES IN (1)")
	pgtest.Exec(t, p.store, "CREATE TABLE public.overlapping PARTITION OF public.parent FOR VALUES IN (2)")
	p.run("CREATE TABLE two PARTITION OF parent FOR VALUES IN (2)")
	p.checkRefused("TABLE parent", "could not be attached")
	p.run("CREATE TABLE three PARTITION OF parent FOR VALUES IN (3)")
	p.checkRefused("TABLE parent", "could not be attached")
	pgtest.Exec(t, p.store, "DROP TABLE public.overlapping")
	p.run("DROP TABLE two; INSERT INTO parent VALUES (1), (3)")
	p.checkMatch()
}
