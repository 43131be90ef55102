package schema

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// The sum of ledger.amount is 0 in every state. The table is too large for a TRUNCATE to be applied as a DELETE.
const readersFixture = `
	CREATE TABLE customer (id int PRIMARY KEY, depot int); INSERT INTO customer VALUES (1, 1);
	CREATE FUNCTION count_customers() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(depot) FROM customer); END';
	CREATE VIEW customer_count AS SELECT count_customers();
	CREATE UNLOGGED TABLE etl_buffer (id serial);
	CREATE TABLE depot (id int PRIMARY KEY);
	CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE scan_default PARTITION OF scan DEFAULT;
	CREATE TABLE scan_0 PARTITION OF scan FOR VALUES FROM (-10) TO (0);
	CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql RETURN 0;
	CREATE VIEW rate AS SELECT get_rate();
	CREATE FUNCTION read_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE rate); END';
	CREATE FUNCTION count_rows(name text) RETURNS bigint LANGUAGE plpgsql AS
		$$ DECLARE result bigint; BEGIN EXECUTE 'SELECT count(*) FROM ' || name INTO result; RETURN result; END $$;
	CREATE TABLE ledger (id int PRIMARY KEY, amount int); INSERT INTO ledger SELECT n, n FROM generate_series(-20000, 20000) n;
	CREATE TABLE price (id int PRIMARY KEY, amount int); INSERT INTO price VALUES (1, 0);`

func TestSchemaChangeEndsOnlyTheTransactionsThatItAffects(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: readersFixture})
	store := c.ConnectStore(t, 0)
	running, unaffected, late, holding := connectReplica(t, c), connectReplica(t, c), connectReplica(t, c), connectReplica(t, c)

	// This query runs until the test cancels its sleep.
	finished := make(chan error)
	go func() {
		_, err := running.Exec(t.Context(), "SELECT count_customers, pg_sleep(600) FROM customer_count")
		finished <- err
	}()
	pgtest.WaitUntil(t, "the query is running", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	})
	pgtest.Exec(t, unaffected, "BEGIN; TABLE customer_count")

	for _, step := range []struct{ change, affectedQuery string }{
		{"DROP TABLE etl_buffer", "SELECT pg_get_viewdef('rate')"},
		{"ALTER TABLE depot ADD COLUMN name text", "SELECT to_jsonb(depot) FROM depot"},
		{"ALTER TABLE depot DROP COLUMN name", "SELECT count_rows('de' || 'pot')"},
		{"CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10)", "TABLE scan"},
		{"DROP TABLE scan_0", "SELECT * FROM scan WHERE id = -1"},
		{"ALTER TABLE scan DETACH PARTITION scan_1", "TABLE scan"},
		{"TRUNCATE ledger; INSERT INTO ledger VALUES (1, 0)", "SELECT count(*) FROM ledger"},
		{"CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql RETURN 1", "SELECT read_rate()"},
		{"CREATE OR REPLACE VIEW rate AS SELECT 2 AS get_rate", "TABLE rate"},
		{"DROP VIEW rate; CREATE VIEW rate AS SELECT 3", "SELECT read_rate()"},
	} {
		t.Log(step.change)
		pgtest.Exec(t, late, "PREPARE cached AS "+step.affectedQuery+"; EXECUTE cached")
		pgtest.Exec(t, late, "BEGIN; TABLE customer")
		pgtest.Exec(t, holding, "BEGIN; "+step.affectedQuery)
		c.ExecPrimary(t, step.change)
		c.WaitUntilCaughtUp(t)
		pgtest.Exec(t, unaffected, "TABLE customer_count")
		pgtest.Exec(t, late, "TABLE customer")
		checkRefused(t, late, "EXECUTE cached", "40001")
		checkRefused(t, holding, step.affectedQuery, "40001")
		pgtest.Exec(t, late, "ROLLBACK; DEALLOCATE ALL; "+step.affectedQuery)
		pgtest.Exec(t, holding, "ROLLBACK; "+step.affectedQuery)
	}
	pgtest.Exec(t, unaffected, "COMMIT")
	pgtest.Exec(t, store, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	if err := <-finished; err == nil || err.Error() != "ERROR: canceling statement due to user request (SQLSTATE 57014)" {
		t.Errorf("the running query ended with %v, expected the test's cancellation", err)
	}
	checkUndisturbed(t, c)
}

func TestNewReadsWaitForChangesOfTheirObjects(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: readersFixture})
	var readCount, conflictCount atomic.Int64
	var stops []func()
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		for _, invariant := range []string{
			"SELECT count(*) = 3 AND sum(amount) = 0 FROM ledger WHERE id BETWEEN -1 AND 1",
			"SELECT amount = read_rate() FROM price",
			"SELECT count(*) = 0 FROM scan",
		} {
			reader := connectReplica(t, c)
			stops = append(stops, repeatInBackground(t, func(ctx context.Context) error {
				var holds bool
				err := reader.QueryRow(ctx, invariant, mode).Scan(&holds)
				if readCount.Add(1); isLockConflict(err) {
					conflictCount.Add(1)
				} else if err != nil || !holds {
					return errors.Join(fmt.Errorf("%s in mode %s: got %t", invariant, mode, holds), err)
				}
				return nil
			}))
		}
	}
	const roundCount = 3
	for round := 1; round <= roundCount; round++ {
		for _, sql := range []string{
			"TRUNCATE ledger; INSERT INTO ledger SELECT n, n * %[1]d FROM generate_series(-20000, 20000) n",
			"CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql RETURN %[1]d; UPDATE price SET amount = %[1]d",
			`CREATE TABLE next_price (LIKE price INCLUDING ALL); INSERT INTO next_price VALUES (1, %[1]d);
			 ALTER TABLE price RENAME TO old_price; ALTER TABLE next_price RENAME TO price; DROP TABLE old_price`,
			"CREATE TABLE scan_%[1]d PARTITION OF scan FOR VALUES FROM (0) TO (10)", "DROP TABLE scan_%[1]d",
			"ALTER TABLE ledger ADD noise_%[1]d float8 DEFAULT random()", // The replica copies the table.
		} {
			c.ExecPrimary(t, fmt.Sprintf(sql, round))
			c.WaitUntilCaughtUp(t)
		}
		c.CompareTables(t)
	}
	for _, stop := range stops {
		stop()
	}
	t.Logf("%d reads, %d of which held a lock beyond the grace time", readCount.Load(), conflictCount.Load())
	checkUndisturbed(t, c)
}

// isLockConflict recognizes the error of a read that began before a change and outlasted its grace time, as it can on a busy machine.
func isLockConflict(err error) bool {
	return err != nil && strings.Contains(err.Error(), "a schema change or TRUNCATE") && strings.Contains(err.Error(), "40001")
}
