package operations

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// replaceFunctionsSQL keeps the results of both functions equal to revision.number.
const replaceFunctionsSQL = `DO $$ DECLARE next int; BEGIN
	UPDATE revision SET number = number + 1 RETURNING number INTO next;
	EXECUTE format('CREATE OR REPLACE FUNCTION string_body() RETURNS int LANGUAGE sql AS %L', 'SELECT ' || next);
	EXECUTE format('CREATE OR REPLACE FUNCTION parsed_body() RETURNS int RETURN %s', next);
END $$`

const revisionFixture = "CREATE TABLE revision (id int PRIMARY KEY, number int); INSERT INTO revision VALUES (1, 0);" + replaceFunctionsSQL

// checkFirstAnswers polls a replica that is seeding, and checks its answers until it has applied a commit after the first one.
func checkFirstAnswers(t *testing.T, dsn string) {
	t.Helper()
	var firstNumber, number, stringResult, parsedResult int
	for deadline := time.Now().Add(clustertest.Timeout); number == firstNumber; time.Sleep(time.Millisecond) {
		conn, err := pgx.Connect(t.Context(), dsn+"&options=-cslipstream.max_staleness%3Doff")
		if err == nil {
			err = conn.QueryRow(t.Context(), "SELECT number, string_body(), parsed_body() FROM revision").Scan(&number, &stringResult, &parsedResult)
			_ = conn.Close(t.Context())
		}
		switch {
		case time.Now().After(deadline):
			t.Fatalf("the replica is at revision %d; the last error is %v", number, err)
		case err != nil:
			number = firstNumber
		case stringResult != number || parsedResult != number:
			t.Fatalf("at revision %d the functions return %d and %d", number, stringResult, parsedResult)
		case firstNumber == 0:
			firstNumber = number
		}
	}
}

func TestSeededReplicaShowsNoLaterFunctionBody(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: revisionFixture})
		writer := c.ConnectPrimary(t)
		replacements := startRepeater(t, func() error {
			_, err := writer.Exec(context.Background(), replaceFunctionsSQL+"; SELECT pg_sleep(0.05)")
			return err
		})
		restartWithEmptyDisk(t, c.Replicas[0])
		checkFirstAnswers(t, c.Replicas[0].DSN())
		replacements.stop()
		c.CompareTables(t)
		expectOneSeed(t, c)
	})
}

func TestPeerExportsNoLaterFunctionBody(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: revisionFixture})
	peer := c.ConnectReplicaWithLongWait(t, 0)
	pgtest.Exec(t, peer, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
	c.ExecPrimary(t, replaceFunctionsSQL)
	c.WaitUntilCaughtUp(t)
	if _, err := peer.Exec(t.Context(), "SELECT slipstream.escape_invalid_bytes(e::text) FROM slipstream.export_objects() e"); pgtest.GetSQLState(err) != "40001" {
		t.Errorf("the export from the older snapshot returned %v, expected SQLSTATE 40001", err)
	}
}
