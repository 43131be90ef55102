package differential

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// deferAllArgument makes a replica defer every schema change that it can.
const deferAllArgument = "--max-schema-work=1ns"

const deferralSetUpSQL = `
	CREATE TABLE other (id int PRIMARY KEY, amount int); INSERT INTO other VALUES (1, 0);
	CREATE TABLE padding (id int PRIMARY KEY, body text); ALTER TABLE padding ALTER body SET STORAGE EXTERNAL;
	CREATE TABLE archive.event (id int PRIMARY KEY); CREATE TABLE first_altered (id int PRIMARY KEY);
	CREATE TABLE sales.event (id int PRIMARY KEY, amount int, note text) PARTITION BY RANGE (id);
	CREATE TABLE sales.event_1 PARTITION OF sales.event FOR VALUES FROM (0) TO (100);
	CREATE TABLE sales.event_2 PARTITION OF sales.event FOR VALUES FROM (100) TO (100000);
	INSERT INTO sales.event SELECT id, id, 'old' FROM generate_series(1, 200) id;
	CREATE TABLE generated (id int PRIMARY KEY, amount int, label text, doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO generated VALUES (1, 1);
	CREATE TABLE virtual (id int PRIMARY KEY, amount int); INSERT INTO virtual VALUES (1, 1);
	CREATE TABLE renamed (id int PRIMARY KEY); CREATE TABLE dropped (id int PRIMARY KEY); CREATE TABLE truncated AS SELECT 1 AS id;
	CREATE TABLE hidden AS SELECT 1 AS id; CREATE TABLE "Quoted Name" AS SELECT 1 AS id;
	CREATE TABLE revoked AS SELECT 1 AS id; CREATE TABLE restricted AS SELECT 1 AS id;
	CREATE TABLE filtered AS SELECT 201 AS id; ALTER TABLE filtered ENABLE ROW LEVEL SECURITY;
	CREATE POLICY has_event ON filtered USING (id IN (SELECT id FROM sales.event));
	CREATE VIEW event_count AS SELECT count(*) FROM sales.event; CREATE VIEW nested_count AS TABLE event_count;
	CREATE VIEW column_count AS SELECT count(*) FROM pg_attribute WHERE attname = 'added';
	CREATE FUNCTION count_events() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM sales.event); END';
	CREATE FUNCTION count_atomically() RETURNS bigint RETURN (SELECT count(*) FROM sales.event);
	CREATE FUNCTION get_rate() RETURNS int STABLE RETURN 1; CREATE VIEW rate AS SELECT get_rate();
	CREATE FUNCTION count_tenant_events(tenant text) RETURNS bigint LANGUAGE plpgsql
		AS $$BEGIN PERFORM set_config('search_path', tenant, true); RETURN (SELECT count(*) FROM event); END$$;
	CREATE FUNCTION format_relation(regclass) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
	CREATE DOMAIN relation_name AS regclass; CREATE TYPE relation_pair AS (relation regclass);
	CREATE VIEW function_name AS SELECT ('new_' || 'function')::regproc::text; CREATE VIEW schema_name AS SELECT current_schema; CREATE TABLE "user" AS SELECT 1 AS id;
	CREATE FUNCTION is_listed(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 IN (TABLE listed); END';
	CREATE TABLE listed AS SELECT 1 AS id; CREATE DOMAIN listed_id AS int CHECK (is_listed(VALUE)); CREATE TYPE wrapper AS (id listed_id);
	CREATE FUNCTION run_query(query text, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN EXECUTE query INTO result; END'`

// deferredMigrations are transactions.
var deferredMigrations = []string{
	"ALTER TABLE sales.event ADD added int DEFAULT 7, DROP note; UPDATE sales.event SET added = id WHERE id < 50; UPDATE other SET amount = amount + 1",
	"CREATE TABLE sales.event_3 PARTITION OF sales.event FOR VALUES FROM (100000) TO (200000); INSERT INTO sales.event VALUES (100000, 1), (201, 1)",
	"ALTER TABLE renamed RENAME TO new_name; DROP TABLE dropped; TRUNCATE truncated, \"Quoted Name\", public.user",
	"CREATE SCHEMA role_1 AUTHORIZATION role_1; CREATE TABLE role_1.hidden AS SELECT 2 AS id; CREATE VIEW new_view AS TABLE other",
	"CREATE TYPE mood AS ENUM ('calm'); CREATE FUNCTION new_function() RETURNS mood RETURN 'calm'::mood; CREATE TABLE created (id serial PRIMARY KEY, mood mood)",
	"ALTER TYPE mood ADD VALUE 'glad'",
	"INSERT INTO created (mood) VALUES ('glad')",
	"CREATE OR REPLACE FUNCTION get_rate() RETURNS int STABLE RETURN 2",
	"REVOKE SELECT ON revoked FROM role_1; ALTER TABLE restricted ENABLE ROW LEVEL SECURITY; INSERT INTO created (mood) VALUES ('calm')",
	"ALTER TABLE sales.event ALTER amount TYPE numeric USING amount / 2.0; ALTER TABLE generated ALTER amount TYPE bigint",
	`DO $$ BEGIN IF current_setting('server_version_num')::int >= 180000 THEN
		EXECUTE 'ALTER TABLE virtual ALTER amount TYPE bigint, ADD doubled int GENERATED ALWAYS AS (id * 2) VIRTUAL'; END IF; END $$`,
	// The primary streams these. The first two leave nothing to defer.
	"SAVEPOINT s; TRUNCATE other; INSERT INTO other SELECT generate_series(1, 30000); ROLLBACK TO s; UPDATE other SET amount = amount + 1",
	"SAVEPOINT s; TRUNCATE other; INSERT INTO other SELECT generate_series(1, 30000); ROLLBACK TO s",
	"INSERT INTO sales.event SELECT id, id FROM generate_series(1000, 30000) id; UPDATE other SET amount = amount + 1",
	"SAVEPOINT s; DELETE FROM sales.event; ROLLBACK TO s; INSERT INTO other SELECT id, 0 FROM generate_series(2, 20000) id; DELETE FROM sales.event WHERE id = 1",
}

// deferredQueries can use what deferredMigrations change. Each has another result before them.
var deferredQueries = []string{
	"SELECT * FROM sales.event WHERE id < 300", "SELECT added FROM sales.event_1", "TABLE sales.event_3", "TABLE generated",
	"TABLE renamed", "TABLE new_name", "TABLE dropped", "TABLE truncated", `TABLE "Quoted Name"`, `TABLE U&"\0074runcated"`, "TABLE hidden",
	"TABLE revoked", "TABLE restricted", "TABLE filtered", "TABLE nested_count", "TABLE new_view", "TABLE created",
	"SELECT new_function()", "TABLE rate", "SELECT 'calm'::mood", "SELECT count_events()", "SELECT count_atomically()", "SELECT run_query('SELECT count(*) FROM trunc' || 'ated')",
	"COPY dropped TO STDOUT", "DO 'BEGIN PERFORM FROM dropped; END'", "DECLARE held CURSOR WITH HOLD FOR TABLE dropped", "PREPARE analyzed AS TABLE dropped",
	"TABLE column_count", "SELECT relname FROM pg_class WHERE relname LIKE 'new%e'", "SELECT to_regclass('drop' || 'ped')",
	"SELECT count(*) FROM information_schema.tables WHERE table_name LIKE 'creat%'", "SELECT has_table_privilege('revo' || 'ked', 'SELECT')", "SELECT current_schema",
	"SELECT count_tenant_events('sal' || 'es')", "SELECT format_relation('drop' || 'ped')", "SELECT ('drop' || 'ped')::relation_name::text", "TABLE function_name",
	"SELECT ('(drop' || 'ped)')::relation_pair::text", "SELECT ('{drop' || 'ped}')::_regclass::text", "TABLE public./**/user", "TABLE schema_name",
	"SELECT strpos(schema_to_xmlschema('sales', true, true, '')::text, 'added') > 0",
	"SELECT count(*) FROM pg_type WHERE typname ~ '^moo'", "SELECT to_regtype('cre' || 'ated')", "SELECT count(*) FROM pg_enum",
	railsTypeLookup + "t.typtype IN ('r', 'e', 'd')", railsTypeLookup + "t.typname IN ('int4', 'event_3')", railsTypeLookup + "t.typname = '_dropped'",
}

var untouchedQueries = []string{"SELECT count(*), sum(amount) FROM other", "TABLE archive.event", "SELECT pg_is_in_recovery()", "SELECT extname FROM pg_extension",
	railsTypeLookup + "t.typname IN ('int4', 'hstore') OR t.typtype IN ('r')", railsTypeLookup + "t.typelem IN (16, 23)"}

const railsTypeLookup = "SELECT t.oid, t.typname, t.typelem, t.typinput, r.rngsubtype FROM pg_type as t LEFT JOIN pg_range as r ON oid = rngtypid WHERE "

// holdQueueSQL keeps the deferred queue's session in its commit while slipstream.test_hold names a table that it sees.
const holdQueueSQL = `
	CREATE TABLE slipstream.test_hold (relname name);` + waitForReleaseSQL + `
	CREATE TRIGGER hold BEFORE DELETE ON slipstream.deferred_change EXECUTE FUNCTION slipstream.wait_for_release();
	ALTER TABLE slipstream.deferred_change ENABLE ALWAYS TRIGGER hold`

const waitForReleaseSQL = `
	CREATE OR REPLACE FUNCTION slipstream.wait_for_release() RETURNS trigger LANGUAGE plpgsql SET deadlock_timeout = '1h' AS $$ BEGIN
		WHILE EXISTS (SELECT FROM slipstream.test_hold NATURAL JOIN pg_class) LOOP PERFORM count(*), pg_sleep(0.01) FROM generate_series(1, 20000); END LOOP;
		PERFORM pg_advisory_xact_lock(1);
		RETURN NULL;
	END $$;`

const releaseLaterCallsSQL = "CREATE OR REPLACE FUNCTION slipstream.wait_for_release() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"

func TestDeferredSchemaChanges(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		e := startEpisode(t, source, 0, deferAllArgument)
		e.runControlStatement(deferralSetUpSQL)
		e.addRelay()
		e.addReplica()
		pgtest.Exec(t, e.cluster.ConnectStore(t, 0), holdQueueSQL)
		e.compareDuringDeferral()
		e.deferLargeTransaction()
		for index, point := range []crashpoint.Point{crashpoint.AfterDeferredSave, crashpoint.BeforeDeferredCommit, crashpoint.AfterDeferredCommit} {
			e.crashDuringDeferral(point, index)
		}
		e.crashDuringRecovery()
		e.deadlockLeaderWithQueue()
		e.crashStoreDuringDeferral()
		if status := e.cluster.GetReplicaStatus(t, 0); status.SeedCount != 0 {
			t.Errorf("the replica has seeded again: %s", status.SeedReason)
		}
	})
}

// holdDeferredQueue begins a deferral that lasts until the table slipstream.test_hold of the result is emptied. Its session then locks only first_altered.
func (e *episode) holdDeferredQueue(columnName string) (store *pgx.Conn) {
	e.cluster.CompareTables(e.T)
	store = e.cluster.ConnectStore(e.T, 0)
	pgtest.Exec(e.T, store, "INSERT INTO slipstream.test_hold VALUES ('first_altered')")
	e.runControlStatement("ALTER TABLE first_altered ADD " + columnName + " int")
	return store
}

func isDeferralRefusal(actual answer) bool {
	return actual.err != nil && strings.Contains(actual.err.Error(), "still applying a large schema change")
}

func (e *episode) expectRefusal(query string, actual answer) {
	if !isDeferralRefusal(actual) {
		e.Errorf("%s during the deferral: %q and error %v, expected a refusal", query, actual.lines, actual.err)
	}
}

func (e *episode) compareDuringDeferral() {
	store := e.holdDeferredQueue("held")
	older := e.connectFreshReader("postgres")
	// Drivers run this when they connect, and no schema has changed so far.
	testsupport.RequireNoError(e.T, older.runQuery(e.Context(), "SELECT FROM other; SELECT current_schema(), count(*) FROM pg_namespace").err)
	// No type has changed either.
	testsupport.RequireNoError(e.T, older.runQuery(e.Context(), "SELECT FROM other; SELECT to_regtype('hstore'), count(format_type(oid, NULL)) FROM pg_type").err)
	for _, migration := range deferredMigrations {
		e.runControlStatement("BEGIN; " + migration + "; COMMIT")
	}
	e.waitForStandby()
	standby, replica := e.newStandbyReader("role_1"), e.connectFreshReader("role_1")
	defer standby.close()
	compare := func(query string, actual answer) {
		expected := standby.runQueryWithRetries(e.Context(), query)
		if pgtest.GetSQLState(expected.err) != pgtest.GetSQLState(actual.err) || !slices.Equal(expected.lines, actual.lines) {
			e.Errorf("%s: %.200q and error %v, expected %.200q and error %v", query, fmt.Sprint(actual.lines), actual.err, fmt.Sprint(expected.lines), expected.err)
		}
	}

	testsupport.RequireNoError(e.T, replica.runQuery(e.Context(), "SELECT").err) // The replica has reached the migrations' position.

	// A transaction's first query waits, and so does the analysis of a statement.
	var waiting sync.WaitGroup
	answers := make([]answer, len(deferredQueries))
	for index, query := range deferredQueries {
		waiter := e.connectFreshReader("role_1")
		waiting.Go(func() {
			if index%2 == 0 {
				answers[index] = waiter.runQuery(e.Context(), query)
			} else if _, answers[index].err = waiter.conn.Prepare(e.Context(), "prepared", query, nil); answers[index].err == nil {
				answers[index] = newAnswer(waiter.conn.ExecPrepared(e.Context(), "prepared", nil, nil, nil).Read())
			}
		})
	}
	// A later query cannot wait.
	runAsLaterQuery := func(query string) answer {
		testsupport.RequireNoError(e.T, replica.conn.Exec(e.Context(), "BEGIN; SELECT FROM other").Close())
		return replica.runAndRollBack(e.Context(), query)
	}
	for _, query := range untouchedQueries {
		compare(query, runAsLaterQuery(query))
	}
	for _, query := range deferredQueries {
		e.expectRefusal(query, runAsLaterQuery(query))
	}
	for _, typeName := range []string{"mood", "sales.event_3", "new_name"} {
		query := railsTypeLookup + "t.typelem = " + pgtest.QueryValue[string](e.T, e.writer, "SELECT $1::text::regtype::oid::text", typeName)
		e.expectRefusal(query, runAsLaterQuery(query))
	}
	testsupport.RequireNoError(e.T, replica.conn.Exec(e.Context(), "BEGIN; SELECT FROM other").Close())
	const regclassOID = 2205
	e.expectRefusal("a parameter of type regclass", newAnswer(replica.conn.ExecParams(e.Context(), "SELECT $1::text", [][]byte{[]byte("dropped")}, []uint32{regclassOID}, nil, nil).Read()))
	testsupport.RequireNoError(e.T, replica.conn.Exec(e.Context(), "ROLLBACK").Close())
	testsupport.RequireNoError(e.T, older.conn.Exec(e.Context(), "BEGIN; SELECT FROM other").Close())

	// This comes last, because it makes every statement wait.
	e.runControlStatement("TRUNCATE listed")
	pgtest.WaitUntil(e.T, "the replica refuses a domain whose constraint reads a deferred table", func() bool {
		return isDeferralRefusal(replica.runQuery(e.Context(), "SET LOCAL slipstream.max_staleness = '1h'; SET LOCAL slipstream.wait_timeout = 0; SELECT '(1)'::wrapper"))
	})

	pgtest.Exec(e.T, store, "DELETE FROM slipstream.test_hold")
	waiting.Wait()
	for index, query := range deferredQueries {
		if strings.Contains(fmt.Sprint(answers[index].err), "must not change result type") {
			e.Errorf("%s was described with its earlier columns", query)
		}
		compare(query, answers[index])
	}
	// Its snapshot has the position of the migrations, but not their changes.
	if actual := older.runAndRollBack(e.Context(), "TABLE truncated"); pgtest.GetSQLState(actual.err) != "40001" {
		e.Errorf("a snapshot of the deferral shows %q and error %v afterwards, expected 40001", actual.lines, actual.err)
	}
	e.cluster.CompareTables(e.T)
}

// largeMigrationSQL exceeds the size up to which the leader defers a whole transaction, and has a shadow table and rows that catch up.
const largeMigrationSQL = `
	BEGIN; INSERT INTO padding SELECT id, repeat('x', 1 << 20) FROM generate_series(1, 70) id;
	CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded SELECT generate_series(1, 40000);
	ALTER TABLE sales.event ADD backfilled int; INSERT INTO sales.event (id, backfilled) SELECT id, id FROM generate_series(40000, 80000) id; COMMIT`

func (e *episode) deferLargeTransaction() {
	e.cluster.CompareTables(e.T)
	store := e.cluster.ConnectStore(e.T, 0)
	pgtest.Exec(e.T, store, "INSERT INTO slipstream.test_hold VALUES ('loaded')")
	e.runControlStatement(largeMigrationSQL)
	e.runControlStatement("UPDATE loaded SET id = -id WHERE id < 10; UPDATE sales.event SET backfilled = 0 WHERE id = 40000")
	if actual := e.connectFreshReader("postgres").runQuery(e.Context(), "SELECT count(*) FROM padding"); !slices.Contains(actual.lines, `"70"|`) {
		e.Errorf("the rows that workers have applied are %q with error %v, expected 70 during the deferral", actual.lines, actual.err)
	}
	pgtest.Exec(e.T, store, "DELETE FROM slipstream.test_hold")
	e.cluster.CompareTables(e.T, "public.padding")
	e.runControlStatement("DROP TABLE padding")
}

// writeAroundMigration changes a table and others in a way that a lost or a repeated commit would show.
func (e *episode) writeAroundMigration(columnName string) {
	e.runControlStatement(fmt.Sprintf("ALTER TABLE sales.event ADD %[1]s int; UPDATE sales.event SET %[1]s = id WHERE id < 300; UPDATE other SET amount = amount + 1 WHERE id = 1", columnName))
	for range 3 {
		e.runControlStatement("INSERT INTO truncated VALUES (1); INSERT INTO sales.event (id) SELECT max(id) + 1 FROM sales.event; INSERT INTO revoked VALUES (1)")
		e.runControlStatement("ALTER TABLE truncated ALTER id SET DEFAULT 1; INSERT INTO truncated DEFAULT VALUES")
	}
}

func (e *episode) crashDuringDeferral(point crashpoint.Point, index int) {
	e.restartUntilCrash(point, func() { e.writeAroundMigration(fmt.Sprint("crash_", index)) })
}

// restartUntilCrash kills the replica, lets it run until point, and then without a crash point.
func (e *episode) restartUntilCrash(point crashpoint.Point, write func()) {
	node := e.cluster.Replicas[0]
	environment := node.Environment
	node.Kill()
	node.Environment = append(slices.Clone(environment), "SLIPSTREAM_CRASH_POINT="+string(point))
	testsupport.RequireNoError(e.T, node.Start())
	node.Environment = environment
	write()
	pgtest.WaitUntil(e.T, "the replica has reached the crash point "+string(point), func() bool { return !node.IsRunning() })
	testsupport.RequireNoError(e.T, node.Start())
	e.cluster.CompareTables(e.T)
}

// crashDuringRecovery kills the replica with a queue of several commits, and again after recovery has applied the first.
func (e *episode) crashDuringRecovery() {
	const recoveryMessage = "applying deferred changes"
	store := e.holdDeferredQueue("held_for_recovery")
	e.writeAroundMigration("recovery_crash")
	testsupport.RequireNoError(e.T, e.connectFreshReader("postgres").runQuery(e.Context(), "TABLE other").err)
	// Only the running call keeps waiting. The flush makes the queue durable.
	pgtest.Exec(e.T, store, "SET synchronous_commit = on; "+releaseLaterCallsSQL)
	recoveryCount := e.countLogLines(recoveryMessage)
	e.restartUntilCrash(crashpoint.AfterDeferredCommit, func() {})
	if count := e.countLogLines(recoveryMessage) - recoveryCount; count < 2 {
		e.Errorf("the replica has recovered a queue %d times, expected at least 2", count)
	}
	pgtest.Exec(e.T, e.cluster.ConnectStore(e.T, 0), "DELETE FROM slipstream.test_hold; "+waitForReleaseSQL)
}

// deadlockLeaderWithQueue makes each of the two wait for a lock of the other. The store's own detection is disabled, as for a prepared transaction's lock.
func (e *episode) deadlockLeaderWithQueue() {
	pgtest.Exec(e.T, e.cluster.ConnectStore(e.T, 0), `
		CREATE FUNCTION slipstream.lock_deferred_table() RETURNS trigger LANGUAGE plpgsql SET deadlock_timeout = '1h' AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(1); LOCK public.first_altered IN ACCESS SHARE MODE; RETURN NULL;
		END $$;
		CREATE TRIGGER lock AFTER INSERT ON archive.event EXECUTE FUNCTION slipstream.lock_deferred_table();
		ALTER TABLE archive.event ENABLE ALWAYS TRIGGER lock`)
	store := e.holdDeferredQueue("held_for_deadlock")
	waitForLock := func(condition string) {
		pgtest.WaitUntil(e.T, "first_altered has a lock with "+condition, func() bool {
			return pgtest.QueryValue[bool](e.T, store, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'public.first_altered'::regclass AND "+condition+")")
		})
	}
	waitForLock("mode = 'AccessExclusiveLock' AND granted")
	e.runControlStatement("INSERT INTO archive.event VALUES (1)")
	waitForLock("NOT granted")
	pgtest.Exec(e.T, store, "DELETE FROM slipstream.test_hold")
	e.cluster.CompareTables(e.T)
	if e.countLogLines("deadlocked with the leader") == 0 {
		e.Error("the replica has logged no deadlock")
	}
}

func (e *episode) countLogLines(text string) int {
	log, err := os.ReadFile(e.cluster.Replicas[0].LogPath())
	testsupport.RequireNoError(e.T, err)
	return strings.Count(string(log), text)
}

// crashStoreDuringDeferral leaves recovery a queue of several commits.
func (e *episode) crashStoreDuringDeferral() {
	store := e.holdDeferredQueue("held_again")
	e.writeAroundMigration("store_crash")
	testsupport.RequireNoError(e.T, e.connectFreshReader("postgres").runQuery(e.Context(), "TABLE other").err)
	if count := pgtest.QueryValue[int](e.T, store, "SELECT count(*) FROM slipstream.deferred_change"); count < 8 {
		e.Errorf("%d commits are deferred, expected at least 8", count)
	}
	// Only the running call keeps waiting. The flush makes the queue durable.
	pgtest.Exec(e.T, store, "SET synchronous_commit = on; "+releaseLaterCallsSQL)
	testsupport.RequireNoError(e.T, e.cluster.Replicas[0].KillStore())
	e.cluster.CompareTables(e.T)
}
