package router

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const requestFixture = `
	CREATE EXTENSION dblink;
	CREATE ROLE reader LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data;
	CREATE SCHEMA reader;
	CREATE FUNCTION fetch_value(sql text) RETURNS text LANGUAGE plpgsql AS 'DECLARE result text; BEGIN EXECUTE sql INTO result; RETURN result; END';`

// TestRequestsOnReplicas has one connection for each replica, so each request of another client takes it over.
func TestRequestsOnReplicas(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{Fixture: requestFixture}, "--pool-size", "1").runInOrder(t,
		namedTest{"changed result", testChangedResultFailsOnlyItsStatement},
		namedTest{"changed parameter", testStatementKeepsItsParameterTypes},
		namedTest{"missing table", testStatementSurvivesMissingTable},
		namedTest{"hidden table", testOlderCopyIsNotShared},
		namedTest{"delivered Parse", testDeliveredParseSurvivesLoss},
		namedTest{"statements in SQL", testSQLFindsUnrestoredStatements},
		namedTest{"encoded name", testEncodedNameIsRemoved},
		namedTest{"cancel while waiting", testCancelWhileWaitingForConnection},
		namedTest{"canceled statement", testCanceledStatementIsNotReplayed},
		namedTest{"signal", testSignalReachesRead},
		namedTest{"ended transaction", testEndedTransactionFreesItsSlot},
		namedTest{"pipeline without Flush", testErrorNeedsNoFlush},
		namedTest{"refusal after Flush", testRefusalAfterFlushIsRetried},
		namedTest{"dblink", testComputedLinkRunsOnce},
		namedTest{"snapshot", testSnapshotNamesItsStore},
		namedTest{"raised deadlock", testRaisedDeadlockReachesTheClient},
		namedTest{"stopped store", testReadIsNotBlamedForStoppedStore},
		namedTest{"shutdown of a store", testTransactionSurvivesShutdownOfStore})
}

func TestRequestsOnThePrimary(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{RoutesWrites: true, Fixture: writeFixture}, "--primary-pool-size", "2").runInOrder(t,
		namedTest{"lock timeout", testStatementSurvivesLockTimeout},
		namedTest{"migration", testPrepareDoesNotWaitForMigration},
		namedTest{"snapshot after LOCK", testRestorationFollowsLock},
		namedTest{"procedure under other formats", testRestoredProcedureCommits},
		namedTest{"formats inside a query", testPrepareKeepsFormatsOfItsQuery},
		namedTest{"statements of code", testCodeReplacesStatement},
		namedTest{"signal", testSignalReachesWrite},
		namedTest{"ended transaction", testEndedTransactionsFreeThePrimary},
		namedTest{"dead client", testWriteOfDeadClient},
		namedTest{"completed commands", testCompletedCommandsPrecedeFatalError},
		namedTest{"notifications", testNotificationsKeepRowsIntact},
		namedTest{"warning", testWarningDoesNotFailReplay})
}

func (f *fleet) migrate(t *testing.T, sql string) {
	t.Helper()
	f.ExecPrimary(t, sql)
	f.WaitUntilCaughtUp(t)
}

func testChangedResultFailsOnlyItsStatement(t *testing.T, f *fleet) {
	f.migrate(t, "CREATE TABLE audit AS SELECT 100::int8 AS amount, 'delete' AS action; GRANT SELECT ON audit TO app")
	const sql = "SELECT amount FROM audit WHERE action = 'delete'"
	c, other := f.connect(t), f.connect(t)
	c.expect("PREPARE by_sql AS "+sql, "I")
	c.prepare("named", sql)
	c.prepare("", sql)
	f.migrate(t, "ALTER TABLE audit ALTER amount TYPE float8")
	other.expect("SELECT 1", "1 I")
	c.expectExecution("", "!0A000 I")
	c.expect("EXECUTE by_sql", "!0A000 I")
	c.expect("BEGIN; SELECT 1", "1 T")
	c.expectExecution("named", "!0A000 E")
	c.expect("ROLLBACK", "I")
	f.migrate(t, "ALTER TABLE audit ALTER amount TYPE int8")
	c.expectExecution("named", "100 I")
	c.expect("EXECUTE by_sql", "100 I")
}

func testStatementKeepsItsParameterTypes(t *testing.T, f *fleet) {
	f.migrate(t, "CREATE TABLE widened AS SELECT 1 AS id, 'first' AS name; GRANT SELECT ON widened TO app")
	const sql = "SELECT name FROM widened WHERE id = $1"
	c, other := f.connect(t), f.connect(t)
	c.expect("PREPARE by_sql AS "+sql, "I")
	c.prepare("named", sql)
	c.prepare("", sql)
	f.migrate(t, "ALTER TABLE widened ALTER id TYPE int8")
	other.expect("SELECT 1", "1 I")
	for _, name := range []string{"", "named"} {
		c.send(&pgproto3.Bind{PreparedStatement: name, ParameterFormatCodes: []int16{1}, Parameters: [][]byte{{0, 0, 0, 1}}},
			&pgproto3.Execute{}, &pgproto3.Sync{})
		c.expectResponse("a binary int4", "first I")
	}
	c.expect("EXECUTE by_sql (1)", "first I")
}

func testStatementSurvivesMissingTable(t *testing.T, f *fleet) {
	f.migrate(t, "CREATE SCHEMA blue; CREATE TABLE blue.swapped AS SELECT 7; GRANT USAGE ON SCHEMA blue TO app; GRANT SELECT ON blue.swapped TO app")
	c, other := f.connect(t), f.connect(t)
	c.query("SET search_path = blue")
	c.prepare("named", "TABLE swapped")
	c.prepare("removed", "TABLE swapped")
	f.migrate(t, "ALTER SCHEMA blue RENAME TO green")
	other.expect("SELECT 1", "1 I")
	c.expectExecution("named", "!42P01 I")
	c.expect("SELECT 1; EXECUTE named", "1 !42P01 I")
	c.expect("DEALLOCATE removed", "I")
	c.query("SET search_path = green")
	c.expectExecution("named", "7 I")
	c.expectExecution("removed", "!26000 I")
}

func testOlderCopyIsNotShared(t *testing.T, f *fleet) {
	earlier, later := f.connect(t, "user=reader"), f.connect(t, "user=reader")
	earlier.prepare("read", "SELECT value FROM counter")
	earlier.expectExecution("read", "0 I")
	f.migrate(t, "CREATE TABLE reader.counter (value int PRIMARY KEY); INSERT INTO reader.counter VALUES (200)")
	// The earlier client's transaction holds replica 0's connection, so that the later one prepares on replica 1.
	earlier.expect("BEGIN", "T")
	f.addRoute(t, 1)
	later.prepare("read", "SELECT value FROM counter")
	earlier.expect("COMMIT", "I")
	f.useOnly(t, 0)
	later.expectExecution("read", "200 I")
}

func testDeliveredParseSurvivesLoss(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.prepare("", "SELECT 'first'")
	c.send(&pgproto3.Parse{Query: "SELECT inet_server_port()"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{})
	if transcript := strings.Join(c.receive(2), " "); transcript != "parsed "+f.getPort(0) {
		t.Fatalf("got %q, expected the port of replica 0", transcript)
	}
	f.useOnly(t, 1)
	c.send(&pgproto3.Sync{})
	c.expectResponse("a replay with another result", "!40001 I")
	c.expectExecution("", f.getPort(1)+" I")
}

func testSQLFindsUnrestoredStatements(t *testing.T, f *fleet) {
	c, other := f.connect(t), f.connect(t)
	c.prepare("named", "SELECT 'value'")
	other.expect("SELECT 1", "1 I")
	c.expect("BEGIN; SELECT 1 / 0", "!22012 E")
	c.expect("ROLLBACK; EXECUTE named", "value I")
	other.expect("SELECT 1", "1 I")
	const listSQL = "SELECT statement FROM pg_prepared_statements WHERE name = 'named'"
	c.expect(listSQL, "SELECT 'value' I")
	c.prepare("list", listSQL)
	other.expect("SELECT 1", "1 I")
	c.expect("EXECUTE list", "SELECT 'value' I")
}

func testEncodedNameIsRemoved(t *testing.T, f *fleet) {
	c, other := f.connect(t), f.connect(t)
	c.prepare("é", "SELECT 'private'")
	c.query("SET client_encoding = latin1")
	other.expect(`EXECUTE "é"`, "!26000 I")
}

func testStatementSurvivesLockTimeout(t *testing.T, f *fleet) {
	c, locker := f.connect(t), f.ConnectPrimary(t)
	c.expect("SET lock_timeout = 10", "I")
	c.prepare("count", "SELECT count(*) FROM item")
	pgtest.Exec(t, locker, "BEGIN; LOCK item")
	c.expect("BEGIN", "T")
	c.expectExecution("count", "!55P03 E")
	c.expect("ROLLBACK", "I")
	pgtest.Exec(t, locker, "ROLLBACK")
	c.expect("BEGIN", "T")
	c.expectExecution("count", "1000 T")
}

func testPrepareDoesNotWaitForMigration(t *testing.T, f *fleet) {
	c, locker, observer := f.connect(t), f.ConnectPrimary(t), f.ConnectPrimary(t)
	c.expect("BEGIN; PREPARE count_items AS SELECT count(*) FROM item", "T")
	lockResult := locker.PgConn().Exec(t.Context(), "BEGIN; LOCK item")
	pgtest.WaitUntil(t, "the migration waits", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'item'::regclass AND NOT granted)")
	})
	c.expect("COMMIT", "I")
	if err := lockResult.Close(); err != nil {
		t.Fatal(err)
	}
	c.expect(onReplica, "t I")
	pgtest.Exec(t, locker, "ROLLBACK")
	c.expect("EXECUTE count_items", "1000 I")
}

func testCodeReplacesStatement(t *testing.T, f *fleet) {
	f.migrate(t, `CREATE FUNCTION run_prepared() RETURNS int LANGUAGE plpgsql AS
		'DECLARE result int; BEGIN EXECUTE ''EXECUTE replaced'' INTO result; RETURN result; END'`)
	c := f.connect(t)
	c.expect("PREPARE replaced AS SELECT 0", "I")
	c.expect("BEGIN; SELECT run_prepared(); COMMIT", "0 I")
	for value := 1; value <= 2; value++ {
		c.expect(fmt.Sprintf("DO 'BEGIN DEALLOCATE replaced; PREPARE replaced AS SELECT %d; END'", value), "I")
		c.expect("EXECUTE replaced; "+onReplica, fmt.Sprint(value, " t I"))
	}
	c.expect("BEGIN; PREPARE extended AS SELECT 1; DO 'BEGIN DEALLOCATE extended; PREPARE extended AS SELECT 12; END'; COMMIT", "I")
	c.expect("EXECUTE extended; "+onReplica, "12 t I")
	c.expect("DO 'BEGIN DEALLOCATE replaced; END'", "I")
	c.expect("EXECUTE replaced", "!26000 I")

	c.expect(onReplica, "t I")
	c.prepare("replaced", "SELECT 3")
	var checkErr error
	if response := c.query("BEGIN; SELECT run_prepared(); COMMIT"); response != "3 I" {
		checkErr = fmt.Errorf("got %s", response)
	}
	testsupport.ExpectKnownIssue(t, "A function on the primary can miss a driver's prepared statement", "!26000", checkErr)
}
