package schema

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

// formatInsertTrigger returns the SQL that makes the store run statement before each insert into table.
func formatInsertTrigger(table, statement string) string {
	return fmt.Sprintf(`CREATE FUNCTION slipstream.delay_%[1]s() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %[2]s; RETURN NEW; END$$;
		CREATE TRIGGER delay BEFORE INSERT ON public.%[1]s FOR EACH ROW EXECUTE FUNCTION slipstream.delay_%[1]s();
		ALTER TABLE public.%[1]s ENABLE ALWAYS TRIGGER delay;`, table, statement)
}

func TestLongCopiesNeitherDelayASmallOneNorRestart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: `CREATE TABLE unrelated (id int PRIMARY KEY);
		CREATE TABLE slow_1 (id int PRIMARY KEY); CREATE TABLE slow_2 (id int); ALTER TABLE slow_2 REPLICA IDENTITY FULL;
		CREATE TABLE long_1 AS SELECT 1 AS id; CREATE TABLE long_2 AS SELECT 1 AS id; CREATE TABLE small AS SELECT 1 AS id`})
	store, reader := c.ConnectStore(t, 0), connectReplica(t, c)
	const waitSQL, spinSQL = "PERFORM pg_advisory_xact_lock_shared(1)", "WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP END LOOP"
	pgtest.Exec(t, store, "SELECT pg_advisory_lock(1);"+formatInsertTrigger("long_1", waitSQL)+formatInsertTrigger("long_2", waitSQL)+
		formatInsertTrigger("slow_1", spinSQL)+formatInsertTrigger("slow_2", spinSQL))
	pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '100ms'")
	const waitingCopiesSQL = " FROM pg_stat_activity WHERE wait_event = 'advisory'"
	for count := 1; count <= 2; count++ {
		c.ExecPrimary(t, fmt.Sprintf("ALTER TABLE long_%d ADD PRIMARY KEY (id)", count))
		waitForReplica(t, store, fmt.Sprint("SELECT count(*) = ", count, waitingCopiesSQL))
	}
	listCopyProcesses := func() string {
		return pgtest.QueryValue[string](t, store, "SELECT ARRAY(SELECT pid"+waitingCopiesSQL+" ORDER BY pid)::text")
	}

	t.Log("two restarts of apply at one position end no copy and no catch-up")
	expectedProcesses := listCopyProcesses()
	c.ExecPrimary(t, "INSERT INTO slow_1 VALUES (1); INSERT INTO slow_2 VALUES (1); INSERT INTO unrelated VALUES (1)")
	waitForReplica(t, reader, "SELECT count(*) = 1 FROM unrelated")
	if actual := listCopyProcesses(); actual != expectedProcesses {
		t.Errorf("the copies have the processes %s; expected %s", actual, expectedProcesses)
	}
	checkRefused(t, reader, "TABLE slow_1", "catching up")
	checkRefused(t, reader, "TABLE slow_2", "catching up")

	t.Log("a small table does not wait for two long copies")
	c.ExecPrimary(t, "ALTER TABLE small ADD PRIMARY KEY (id)")
	waitForReplica(t, reader, "SELECT count(*) = 1 FROM small")

	pgtest.Exec(t, store, "SELECT pg_advisory_unlock(1)")
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

func TestCopyFinishesAfterItsProcessHangsAsleep(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: "CREATE TABLE copied AS SELECT 1 AS id", StoreMedium: storefiles.Disk})
	store, reader := c.ConnectStore(t, 0), connectReplica(t, c)
	path := filepath.Join(c.Replicas[0].StoreDirectory(), "data", "hang")
	testsupport.RequireNoError(t, syscall.Mkfifo(path, 0))
	testsupport.RequireNoError(t, os.Chmod(path, 0o666))
	pgtest.Exec(t, store, formatInsertTrigger("copied", "PERFORM pg_read_file('hang', 0, 1, true)"))
	checkRefused(t, reader, "TABLE copied", "no primary key")
	c.ExecPrimary(t, "ALTER TABLE copied ADD PRIMARY KEY (id)")
	pgtest.WaitUntil(t, "the watchdog has detected the hang", func() bool { return c.GetReplicaStatus(t, 0).WatchdogResolutions > 0 })
	testsupport.RequireNoError(t, os.Remove(path))
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

func TestCopyIgnoresAnOpenChangeOfAnotherType(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, Fixture: `CREATE TYPE state AS ENUM ('open'); CREATE TYPE pair AS (a int); CREATE TYPE mood AS ENUM ('good');
		CREATE TABLE labeled AS SELECT 1 AS id, '{open}'::state[] AS states; CREATE TABLE paired AS SELECT 1 AS id, ROW(1)::pair AS pair;
		CREATE TABLE unrelated AS SELECT 1 AS id, 'good'::mood AS mood`})
	reader, migration := connectReplica(t, c), c.ConnectPrimary(t)
	pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '100ms'")
	pgtest.Exec(t, migration, "BEGIN; ALTER TYPE state RENAME VALUE 'open' TO 'new'")
	c.ExecPrimary(t, "ALTER TABLE unrelated ADD PRIMARY KEY (id); ALTER TABLE labeled ADD PRIMARY KEY (id); ALTER TABLE paired ADD PRIMARY KEY (id)")
	waitForReplica(t, reader, "SELECT count(*) = 1 FROM unrelated, paired")
	if state := pgtest.QueryValue[string](t, c.ConnectStore(t, 0), "SELECT state FROM slipstream.table_state WHERE store_oid = 'public.labeled'::regclass"); state != "copying" {
		t.Errorf("the table with the changed type is %s; expected copying", state)
	}
	pgtest.Exec(t, migration, "COMMIT")
	c.CompareTables(t)
}
