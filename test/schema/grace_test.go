package schema

import (
	"context"
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSchemaChangeWaitsForItsReadersWhileOtherTablesStayFresh(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: readersFixture, ReplicaArguments: []string{"--reader-grace-time=1h"}})
	store, primary, holding, other := c.ConnectStore(t, 0), c.ConnectPrimary(t), connectReplica(t, c), connectReplica(t, c)
	waitUntilBlocked := func(index int, change string) {
		t.Log(change)
		pgtest.Exec(t, primary, change)
		pgtest.Exec(t, primary, fmt.Sprint("UPDATE customer SET depot = ", index))
		waitForReplica(t, other, fmt.Sprintf("SELECT depot = %d FROM customer", index))
		pgtest.WaitUntil(t, "apply waits for the reader", func() bool {
			return pgtest.QueryValue[bool](t, store, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock')")
		})
	}
	for index, step := range []struct{ change, table string }{
		{"ALTER TABLE ledger ADD note text", "ledger"},
		{"CREATE POLICY all_rows ON ledger USING (true)", "ledger"},
		{"TRUNCATE ledger", "ledger"},
		{"CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10)", "scan"},
		{"ALTER TABLE scan DETACH PARTITION scan_1", "scan"},
		{"DROP TABLE scan_0", "ONLY scan"},
	} {
		query := "SELECT count(*) FROM " + step.table
		pgtest.Exec(t, holding, "BEGIN")
		expected := pgtest.QueryValue[int](t, holding, query)
		waitUntilBlocked(index+2, step.change)
		if actual := pgtest.QueryValue[int](t, holding, query); actual != expected {
			t.Errorf("the reader counted %d rows, expected %d", actual, expected)
		}
		pgtest.Exec(t, holding, "COMMIT")
		c.WaitUntilCaughtUp(t)
	}

	// A change that cannot be deferred ends the wait.
	pgtest.Exec(t, holding, "BEGIN; TABLE ledger")
	waitUntilBlocked(0, "ALTER TABLE ledger DROP note")
	pgtest.Exec(t, primary, "CREATE TYPE pair AS (first int, second int)")
	c.CompareTables(t, "public.etl_buffer")
	checkRefused(t, holding, "TABLE ledger", "40001")
	checkUndisturbed(t, c)
}

func TestQueryFinishesDuringEndlessSchemaChanges(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 1)"})
	store, primary, reader := c.ConnectStore(t, 0), c.ConnectPrimary(t), connectReplica(t, c)
	// Each attempt meets a change, and outlasts the grace time.
	changeCount := 0
	stop := repeatInBackground(t, func(ctx context.Context) error {
		var isUnopposed bool
		if err := store.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND pid <> pg_backend_pid())
			AND NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) FROM pg_sleep(0.3)`).Scan(&isUnopposed); !isUnopposed {
			return err
		}
		changeCount++
		_, err := primary.Exec(ctx, fmt.Sprintf("ALTER TABLE price ADD note_%d text", changeCount))
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	_, err := reader.Exec(ctx, "SELECT amount, pg_sleep(1.5) FROM price")
	stop()
	testsupport.RequireNoError(t, err)
	c.CompareTables(t)
	checkUndisturbed(t, c)
}
