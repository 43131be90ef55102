package schema

import (
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestUnreadableTableWaitsOnlyForItsOwnWork(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: `CREATE TABLE unrelated (id int PRIMARY KEY); CREATE TABLE slow (id int PRIMARY KEY);
		CREATE TABLE copied (id int); INSERT INTO copied VALUES (1);
		CREATE TABLE backfilled (id int PRIMARY KEY); INSERT INTO backfilled SELECT generate_series(1, 50000)`})
	store, reader, idleReader := c.ConnectStore(t, 0), connectReplica(t, c), connectReplica(t, c)
	// Each insert into slow spins, and each one into copied sleeps, while the test holds the advisory lock.
	pgtest.Exec(t, store, `SELECT pg_advisory_lock(1);
		CREATE FUNCTION slipstream.spin() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP END LOOP; RETURN NEW; END';
		CREATE FUNCTION slipstream.sleep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN NEW; END';
		CREATE TRIGGER delay BEFORE INSERT ON public.slow FOR EACH ROW EXECUTE FUNCTION slipstream.spin(); ALTER TABLE public.slow ENABLE ALWAYS TRIGGER delay;
		CREATE TRIGGER delay BEFORE INSERT ON public.copied FOR EACH ROW EXECUTE FUNCTION slipstream.sleep(); ALTER TABLE public.copied ENABLE ALWAYS TRIGGER delay`)
	pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '100ms'")
	pgtest.Exec(t, idleReader, "BEGIN; TABLE slow")

	t.Log("a statement that spins delays only its table")
	c.ExecPrimary(t, "INSERT INTO unrelated VALUES (1), (2); INSERT INTO slow VALUES (1)")
	waitForReplica(t, reader, "SELECT count(*) = 2 FROM unrelated")
	checkRefused(t, reader, "TABLE slow", "catching up")

	t.Log("a catch-up waits neither for a copy nor for another catch-up")
	c.ExecPrimary(t, "ALTER TABLE copied ADD PRIMARY KEY (id)")
	waitForReplica(t, store, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory')")
	c.ExecPrimary(t, "ALTER TABLE backfilled ADD value int; UPDATE backfilled SET value = id")
	waitForReplica(t, reader, "SELECT count(value) = 50000 FROM backfilled")

	t.Log("a copy waits neither for a running copy nor for one that waits for a writer")
	c.ExecPrimary(t, "CREATE TABLE written (id int PRIMARY KEY); CREATE TABLE later AS SELECT 1 AS id")
	c.WaitUntilCaughtUp(t)
	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO written VALUES (1)")
	id := pgtest.QueryValue[uint32](t, writer, "SELECT 'written'::regclass::oid")
	if err := tablestate.RequestCopy(t.Context(), store, change.TableID(id), tablestate.CauseResync, ""); err != nil {
		t.Fatal(err)
	}
	waitForReplica(t, c.ConnectPrimary(t), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'transactionid')")
	c.ExecPrimary(t, "ALTER TABLE later ADD PRIMARY KEY (id)")
	waitForReplica(t, reader, "SELECT count(*) = 1 FROM later")
	pgtest.Exec(t, writer, "COMMIT")

	t.Log("a catch-up ends the reader that blocks it")
	c.ExecPrimary(t, "INSERT INTO slow SELECT generate_series(2, 40000)")
	c.ExecPrimary(t, "TRUNCATE slow")
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, store, "SELECT pg_advisory_unlock(1)")
	c.CompareTables(t)
	if _, err := idleReader.Exec(t.Context(), "TABLE slow"); pgtest.GetSQLState(err) != "40001" {
		t.Errorf("the idle reader has the error %v; expected SQLSTATE 40001", err)
	}
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 || status.WatchdogResolutions == 0 {
		t.Errorf("%d seeds and %d watchdog resolutions; expected 1 and at least 1", status.SeedCount, status.WatchdogResolutions)
	}
}
