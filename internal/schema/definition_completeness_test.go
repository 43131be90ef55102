package schema

import (
	"errors"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/migration"
)

func TestScriptsThatAlterTheirExtension(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION pg_stat_statements VERSION '1.8'")
	for _, statement := range []string{"ALTER EXTENSION pg_stat_statements UPDATE", "DROP EXTENSION pg_stat_statements; CREATE EXTENSION pg_stat_statements"} {
		p.run(statement)
		p.checkSameResult("SELECT concat(extversion, to_regclass('pg_stat_statements_info')) FROM pg_extension WHERE extname = 'pg_stat_statements'")
		p.checkNoObjectFailed()
	}
}

func (p *pair) checkNoObjectFailed() {
	p.t.Helper()
	if failures := p.queryLines(p.store, "SELECT concat_ws(' ', class, definition ->> 'name', error) FROM slipstream.object WHERE error <> ''"); len(failures) > 0 {
		p.t.Errorf("objects that are not replicated: %q", failures)
	}
}

func TestReplacedViewRule(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE VIEW rate WITH (security_barrier) AS SELECT 1 AS factor")
	p.exec(`CREATE OR REPLACE RULE "_RETURN" AS ON SELECT TO rate DO INSTEAD SELECT 2 AS factor`)
	p.must(p.replayLog())
	p.checkMatch()
	p.must(p.replay())
}

const (
	movingAggregateFixture = `CREATE AGGREGATE fast_sum (int) (STYPE = int, SFUNC = int4pl,
		MSTYPE = int, MSFUNC = int4pl, MINVFUNC = int4mi, MINITCOND = 100, MFINALFUNC = int4um);`
	movingAggregateQuery = "SELECT (fast_sum(n) OVER (ORDER BY n ROWS 1 PRECEDING))::text FROM generate_series(1, 4) n"
)

func TestAggregateDefinitions(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE AGGREGATE row_count(*) (SFUNC = int8inc, STYPE = bigint, INITCOND = 0)")
	p.run(movingAggregateFixture)
	p.checkSameResult(movingAggregateQuery)
	p.run("ALTER AGGREGATE row_count(*) RENAME TO count_rows")
	p.seed(p.reader)
	p.checkSameResult(movingAggregateQuery)
	p.checkSameResult("SELECT count_rows(*)::text")
	p.run("DROP AGGREGATE count_rows(*)")
	p.checkMatch()
}

const (
	renamedRangeFixture = `CREATE SCHEMA other; CREATE TYPE span AS RANGE (SUBTYPE = int);
		CREATE TABLE driver (id int PRIMARY KEY, hours span_multirange); INSERT INTO driver VALUES (1, '{[8,12)}');
		ALTER TYPE span RENAME TO extent; ALTER TYPE span_multirange RENAME TO roster; ALTER TYPE roster SET SCHEMA other;
		ALTER FUNCTION span(int, int, text) RENAME TO make_span; ALTER FUNCTION span_multirange() SET SCHEMA other;
		CREATE FUNCTION extent(int, int) RETURNS int RETURN 0;
		CREATE VIEW constructed AS SELECT span(1, 2), make_span(1, 2, '[]'), other.span_multirange(), '{}'::other.roster;`
	rangePartsQuery = `SELECT oid::regprocedure::text FROM pg_proc WHERE oid >= 16384 AND prosrc ~ '^(multi)?range_constructor'
		UNION ALL SELECT pg_typeof(hours)::text FROM driver`
)

func TestRenamedRangeParts(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	p.run(renamedRangeFixture)
	for _, prepare := range []func(){func() {}, func() { p.seed(p.reader) }, func() { p.seed(p.primary) }} {
		prepare()
		p.checkSameResult(rangePartsQuery)
		p.checkMatch()
	}
	p.exec("UPDATE pg_type SET typname = 'schedule' WHERE typname = 'roster'")
	if err := p.replay(); !errors.Is(err, description.ErrReseed) {
		t.Errorf("the audit of a direct rename returned %v, expected ErrReseed", err)
	}
}

func TestGroupingByKeyThatIsNotBuilt(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE customer (id int NOT NULL, code int NOT NULL UNIQUE, name text);
		ALTER TABLE customer REPLICA IDENTITY USING INDEX customer_code_key;
		INSERT INTO customer SELECT n, n, repeat('x', 1000) FROM generate_series(1, 2000) n`)
	p.run(`ALTER TABLE customer ADD PRIMARY KEY (id); CREATE VIEW summary AS SELECT id, name FROM customer GROUP BY id;
		CREATE FUNCTION get_code() RETURNS int RETURN (SELECT code FROM customer GROUP BY id ORDER BY id LIMIT 1);
		CREATE SCHEMA sales CREATE TABLE item (id int PRIMARY KEY, name text) CREATE VIEW summary AS SELECT id, name FROM item GROUP BY id;
		CREATE POLICY known ON sales.item USING (name IN (SELECT name FROM customer GROUP BY id))`)
	p.checkNoObjectFailed()
	p.checkSameResult("SELECT concat(count(*), get_code(), (SELECT count(*) FROM sales.summary)) FROM summary")
	if count := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM ONLY pg_constraint WHERE conrelid = 'public.customer'::regclass AND contype = 'p'"); count != 0 {
		t.Errorf("table customer has %d primary keys before the build of the index, expected 0", count)
	}
}

func TestCommentsCopiedByLike(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE booking (id int PRIMARY KEY, weight int); COMMENT ON COLUMN booking.weight IS 'kilograms'")
	p.run("CREATE TABLE archive (LIKE booking INCLUDING ALL); CREATE SCHEMA sales CREATE TABLE item (LIKE public.booking INCLUDING ALL)")
	p.checkMatch()
}

func TestIndexesFollowRenamedObjects(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE SCHEMA tools; CREATE FUNCTION tools.twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
		CREATE TABLE item (id int PRIMARY KEY); CREATE INDEX item_twice ON item (tools.twice(id));
		CREATE TABLE large (id int PRIMARY KEY, name text); INSERT INTO large SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) n`)
	const indexQuery = "SELECT coalesce(to_regclass('public.item_twice')::oid, 0)"
	expected := pgtest.QueryValue[uint32](t, p.store, indexQuery)
	p.run("CREATE INDEX large_twice ON large (tools.twice(id)); ALTER FUNCTION tools.twice RENAME TO doubled; ALTER SCHEMA tools RENAME TO library")
	if actual := pgtest.QueryValue[uint32](t, p.store, indexQuery); actual != expected {
		t.Errorf("index item_twice has OID %d after the rename, expected %d", actual, expected)
	}
	p.run("CREATE OR REPLACE FUNCTION library.doubled(int) RETURNS int IMMUTABLE RETURN $1 + $1")
	p.startMaintenance()
	p.waitForStore("SELECT NOT EXISTS (" + pendingIndexesSQL + ")")
	p.checkSameResult(schemaSummarySQL)
}

func TestTypedTableKeepsItsType(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE address AS (id int, city text); CREATE TABLE office OF address (PRIMARY KEY (id));
		CREATE FUNCTION format_address(address) RETURNS text LANGUAGE sql AS 'SELECT upper($1.city)'`)
	p.checkSameResult("SELECT format_address(office) FROM office")
	// Release 76adb19 leaves this state, which the first statement repairs.
	pgtest.Exec(t, p.store, "UPDATE pg_class SET reloftype = 0 WHERE relname = 'office'; UPDATE slipstream.object SET definition = definition - 'ofType'")
	for _, statement := range []string{
		"ALTER TABLE office OF address",
		"ALTER TYPE address ALTER ATTRIBUTE id TYPE bigint CASCADE",
		"INSERT INTO office VALUES (1, 'Oslo'); CREATE TABLE depot (id bigint PRIMARY KEY, city text); ALTER TABLE depot OF address",
		"ALTER TYPE address ADD ATTRIBUTE code int CASCADE",
		"ALTER TYPE address RENAME ATTRIBUTE code TO zip CASCADE",
		"ALTER TYPE address DROP ATTRIBUTE zip CASCADE",
		"ALTER TABLE depot NOT OF; ALTER TABLE depot ADD size int",
	} {
		p.run(statement)
		p.checkSameResult("SELECT format_address(office) FROM office UNION ALL SELECT relname FROM pg_class WHERE reloftype <> 0")
		p.checkMatch()
	}
	p.run("DROP TYPE address CASCADE")
	p.checkMatch()
}

func TestFunctionWithSuperuserSetting(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE dashboard LOGIN;
		CREATE FUNCTION get_total(n int) RETURNS int LANGUAGE plpgsql SECURITY DEFINER SET log_statement = none SET temp_file_limit = '1GB'
			SET session_replication_role = replica SET plpgsql.variable_conflict = use_variable AS 'BEGIN RETURN n FROM (SELECT 2) t(n); END'`)
	dashboard := p.openStore("dashboard")
	if (session{p.store}).getMajorVersion() < 15 {
		checkError(t, dashboard, "SELECT get_total(1)", "permission denied to set parameter")
	} else if total := pgtest.QueryValue[int](t, dashboard, "SELECT get_total(1)"); total != 1 {
		t.Errorf("get_total(1) = %d, expected 1", total)
	}
	checkError(t, dashboard, "SET log_statement = none", "permission denied")
	p.checkRefused("SET session_preload_libraries = ''", "permission denied")
}

func TestDatabaseNameThatStoreCannotTakeNeedsSeed(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "", "--encoding=LATIN1", "--locale=C")
	p.seed(p.primary)
	p.exec("UPDATE pg_database SET datname = 'frächt' WHERE datname = current_database()") // ALTER DATABASE needs all sessions to end.
	p.must(p.replay())
	if err := CheckDatabaseName(t.Context(), p.store); !errors.Is(err, ErrDatabaseRenamed) {
		t.Errorf("CheckDatabaseName returned %v, expected ErrDatabaseRenamed", err)
	}
	// Another database of the store has this name.
	pgtest.Exec(t, p.store, `UPDATE slipstream.object SET definition = definition || '{"name": "template0"}' WHERE class = 'database'`)
	if err := ApplyOptions(t.Context(), p.store, p.options); !errors.Is(err, description.ErrReseed) {
		t.Errorf("ApplyOptions returned %v, expected ErrReseed", err)
	}
}

func TestUpgradeRepairsIncompleteDefinitions(t *testing.T) {
	t.Parallel()
	p := startPair(t, movingAggregateFixture+renamedRangeFixture+`CREATE VIEW summary AS SELECT id, hours FROM driver GROUP BY id;
		CREATE TABLE booking (id int PRIMARY KEY) PARTITION BY RANGE (id)`)
	// This is the state in which release 76adb19 can leave these objects.
	pgtest.Exec(t, p.store, `CREATE OR REPLACE AGGREGATE public.fast_sum (int) (STYPE = int, SFUNC = int4pl);
		UPDATE slipstream.object SET definition = definition || '{"create": "CREATE OR REPLACE AGGREGATE public.fast_sum (int) (STYPE = int, SFUNC = int4pl)"}'
			WHERE definition ->> 'name' = 'fast_sum';
		ALTER TYPE other.roster RENAME TO span_multirange; UPDATE slipstream.object SET definition = definition - 'multirange';
		CREATE OR REPLACE VIEW public.summary AS SELECT * FROM public.driver WHERE slipstream.refuse('placeholder');
		UPDATE slipstream.object SET error = 'column "driver.hours" must appear in the GROUP BY clause' WHERE definition ->> 'name' = 'summary';
		UPDATE pg_class SET relhasindex = false WHERE relname = 'booking';
		DELETE FROM slipstream.migration WHERE name = '066_incomplete_definitions'`)
	p.must(migration.MigrateStore(t.Context(), p.store))
	p.must(p.repeatUncheckedDefinitions())
	p.checkSameResult(movingAggregateQuery)
	p.checkSameResult(rangePartsQuery)
	p.checkSameResult("SELECT relhasindex::text FROM pg_class WHERE relname = 'booking'")
	p.checkMatch()
}

func TestTypeModifierThatTheStoreCannotValidate(t *testing.T) {
	t.Parallel()
	// Like PostGIS's geography, this type looks up its modifier in a table, which is empty on the store.
	const validation = `CREATE TABLE information_schema.modifier (code int);
		CREATE FUNCTION information_schema.read_modifier(cstring[]) RETURNS int LANGUAGE plpgsql
			AS 'DECLARE result int; BEGIN SELECT code INTO STRICT result FROM information_schema.modifier; RETURN result; END';
		UPDATE pg_type SET typmodin = 'information_schema.read_modifier'::regproc WHERE typname IN ('hstore', '_hstore');`
	p := startPair(t, "CREATE EXTENSION hstore;"+validation+"INSERT INTO information_schema.modifier VALUES (7)")
	pgtest.Exec(t, p.store, validation)
	p.run(`CREATE DOMAIN tags AS hstore(7); CREATE TABLE depot (id int PRIMARY KEY, a hstore(7), b tags) PARTITION BY LIST (id);
		CREATE TABLE depot_1 PARTITION OF depot DEFAULT; ALTER TABLE depot ADD c hstore(7)[]; INSERT INTO depot VALUES (1, 'a=>b')`)
	p.checkSameResult(schemaSummarySQL)
	p.checkSameResult("SELECT typtypmod::text FROM pg_type WHERE typname = 'tags' UNION ALL SELECT a::text FROM depot")
}

func TestAnalysisKeepsIndexesOfPartitionedTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE booking (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF booking DEFAULT; INSERT INTO booking VALUES (1)")
	p.run("ALTER TABLE booking ALTER id SET STATISTICS 10")
	p.waitForStore("SELECT EXISTS (SELECT FROM slipstream.installed_table)")
	p.startMaintenance()
	p.waitForStore("SELECT NOT EXISTS (SELECT FROM slipstream.installed_table WHERE NOT is_analyzed)")
	p.checkSameResult("SELECT relhasindex::text FROM pg_class WHERE relname = 'booking'")
}

func TestIndexBuildBesideExchangeOfTableNames(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE rate (id int PRIMARY KEY, lane text); CREATE TABLE staging (LIKE rate INCLUDING ALL);
		INSERT INTO staging SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) n`)
	p.run("CREATE INDEX lane_index ON staging (lane)")
	// The build has read its table's name when it waits for this lock.
	pgtest.Exec(t, p.store, "BEGIN; LOCK public.staging IN SHARE MODE")
	observer := p.openStore("slipstream_store")
	p.startMaintenance()
	pgtest.WaitUntil(t, "the build waits", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'relation' AND starts_with(query, 'CREATE INDEX')")
	})
	p.run("ALTER TABLE rate RENAME TO previous; ALTER TABLE staging RENAME TO rate; ALTER TABLE previous RENAME TO staging")
	p.waitForStore("SELECT NOT EXISTS (" + pendingIndexesSQL + ")")
	p.checkSameResult(schemaSummarySQL)
}
