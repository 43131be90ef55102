package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestNoReadEscapesAGuard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TABLE rate (id int PRIMARY KEY); CREATE UNLOGGED TABLE buffer (id serial);
		CREATE FUNCTION succeeds(query text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN EXECUTE query; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END';
		CREATE TABLE invoice (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE invoice_0 PARTITION OF invoice DEFAULT;
		CREATE FUNCTION count_rates() RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN (SELECT count(*) FROM rate); END'`})

	t.Run("exception handler", func(t *testing.T) {
		reader := connectReplica(t, c)
		for _, query := range []string{"TABLE buffer", "SELECT s FROM pg_seq' || 'uences s", "SELECT pg_current_snapshot()", "SELECT age(''3''::xid)"} {
			checkRefused(t, reader, "SELECT succeeds('"+query+"')", "55000")
		}
		pgtest.Exec(t, reader, "SET client_min_messages = error; BEGIN; SELECT succeeds('SELECT pg_current_wal_lsn()')")
		c.ExecPrimary(t, "ALTER TABLE rate ADD COLUMN note text")
		c.WaitUntilCaughtUp(t)
		checkRefused(t, reader, "SELECT succeeds('TABLE rate')", "40001")
	})

	t.Run("plan that is being cached", func(t *testing.T) {
		reader, store := connectReplica(t, c), c.ConnectStore(t, 0)
		// The planner evaluates count_rates after it has planned the scan of the partition.
		pgtest.Exec(t, reader, "PREPARE cached AS WITH planned AS MATERIALIZED (TABLE invoice) SELECT count_rates() FROM planned")
		pgtest.Exec(t, store, "BEGIN; LOCK public.rate")
		finished := make(chan error)
		go func() {
			_, err := reader.Exec(t.Context(), "EXECUTE cached")
			finished <- err
		}()
		pgtest.WaitUntil(t, "the planner waits", func() bool {
			return pgtest.QueryValue[bool](t, store, "SELECT count(*) > 0 FROM pg_locks w JOIN pg_locks h USING (pid) WHERE NOT w.granted AND h.relation = 'public.invoice_0'::regclass")
		})
		pgtest.Exec(t, store, "SELECT slipstream.install_guard('public.invoice_0'::regclass, NULL); COMMIT")
		if err := <-finished; err != nil {
			t.Fatalf("the execution that began before the guard failed: %v", err)
		}
		checkRefused(t, reader, "EXECUTE cached", "55000")
	})
}
