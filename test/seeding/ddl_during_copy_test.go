package seeding

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestCopyKeepsItsRowsAcrossDDL(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, ReplicaArguments: []string{"--copy-range-bytes=1600KiB"}, Fixture: `
		CREATE DOMAIN code AS varchar(10); CREATE TABLE item (id int NOT NULL, unused code, label varchar(10), amount int, padding text) WITH (autovacuum_enabled = off);
		INSERT INTO item SELECT n, 'unused', n::text, nullif(n % 50, 0), repeat('p', 1000) FROM generate_series(1, 2700) n; CREATE INDEX ON item (amount);
		CREATE TABLE parent (id int NOT NULL, label text, amount int, padding text, added int) PARTITION BY RANGE (id)`})
	// The table has two ranges. The row 2699 of the second one needs the advisory lock 1, and an update by the catch-up the lock 2.
	// The sequence counts the writes of the row 7, which never changes.
	const rangeLock, catchUpLock = 1, 2
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, `SELECT pg_advisory_lock(1), pg_advisory_lock(2); CREATE SEQUENCE slipstream.write_count;
		CREATE FUNCTION slipstream.observe_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			PERFORM nextval('slipstream.write_count') WHERE NEW.id = 7;
			PERFORM pg_advisory_xact_lock_shared(1) WHERE NEW.id = 2699;
			PERFORM pg_advisory_xact_lock_shared(2) WHERE TG_OP = 'UPDATE';
			RETURN NEW; END$$;
		CREATE TRIGGER observe_write BEFORE INSERT OR UPDATE ON public.item FOR EACH ROW EXECUTE FUNCTION slipstream.observe_write();
		ALTER TABLE public.item ENABLE ALWAYS TRIGGER observe_write`)
	waitForStore := func(condition string) {
		t.Helper()
		pgtest.WaitUntil(t, condition, func() bool { return pgtest.QueryValue[bool](t, store, "SELECT "+condition) })
	}
	waitForLock := func(key int) {
		t.Helper()
		waitForStore(fmt.Sprintf("EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = %d AND NOT granted)", key))
	}
	execAndWait := func(sql string) {
		t.Helper()
		c.ExecPrimary(t, sql)
		c.WaitUntilCaughtUp(t)
	}
	c.ExecPrimary(t, "ALTER TABLE item ADD PRIMARY KEY (id)")
	waitForStore("EXISTS (SELECT FROM slipstream.copy_progress WHERE blocks @> 0::bigint)")

	const writeFormat = ";UPDATE item SET amount = -1 WHERE id IN (%[1]d, 2000 + %[1]d); DELETE FROM item WHERE id = 100 + %[1]d; UPDATE item SET id = -id WHERE id = 200 + %[1]d;"
	for index, statement := range []string{
		"ALTER TABLE item ADD added int DEFAULT 1; UPDATE item SET added = 2 WHERE id < 5",
		"ALTER TABLE item DROP unused",
		"ALTER TABLE item DROP added; ALTER TABLE item ADD added int DEFAULT 3",
		"UPDATE item SET amount = 0 WHERE amount IS NULL; ALTER TABLE item ALTER amount SET NOT NULL",
		"ALTER TABLE item ALTER label TYPE text",
		"ALTER TABLE parent ATTACH PARTITION item DEFAULT",
		"CREATE TABLE sibling PARTITION OF parent (PRIMARY KEY (id)) FOR VALUES FROM (20000) TO (30000)",
	} {
		waitForLock(rangeLock)
		execAndWait(fmt.Sprintf(writeFormat, 10+index) + statement + fmt.Sprintf(writeFormat, 30+index))
	}
	waitForLock(rangeLock)
	execAndWait("UPDATE item SET amount = 1 WHERE id = 8")
	pgtest.Exec(t, store, "SELECT pg_advisory_unlock($1)", rangeLock)
	waitForLock(catchUpLock)
	execAndWait("ALTER TABLE parent DROP padding")
	pgtest.Exec(t, store, "SELECT pg_advisory_unlock($1)", catchUpLock)

	c.CompareTables(t)
	if writeCount := pgtest.QueryValue[int](t, store, "SELECT last_value FROM slipstream.write_count"); writeCount != 1 {
		t.Errorf("the first range was copied %d times, expected once", writeCount)
	}
	waitForStore("count(*) = 2 AND NOT EXISTS (TABLE slipstream.copy_progress) FROM pg_index WHERE indrelid = 'public.item'::regclass AND indisvalid")
}

func TestCopyFromAPeerKeepsItsRowsAcrossDDL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{ReplicaCount: 2, Fixture: `CREATE TABLE item (id int PRIMARY KEY, unused int, padding text);
		INSERT INTO item SELECT n, n, repeat('p', 1000) FROM generate_series(1, 2700) n`,
		ConfigureNode: func(node *cluster.NodeConfig) {
			if node.Role == cluster.RoleReplica && node.Index == 0 {
				node.Arguments = append(node.Arguments, "--exclude-table=public.item")
			}
		}})
	// The second of the two ranges waits while the table slipstream.pause has a row.
	pgtest.Exec(t, c.ConnectStore(t, 0), `CREATE TABLE slipstream.pause AS SELECT;
		CREATE FUNCTION slipstream.delay_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			WHILE EXISTS (TABLE slipstream.pause) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN NEW; END$$;
		CREATE TRIGGER delay_write BEFORE INSERT ON public.item FOR EACH ROW WHEN (NEW.id = 2699) EXECUTE FUNCTION slipstream.delay_write();
		ALTER TABLE public.item ENABLE ALWAYS TRIGGER delay_write`)
	replica := c.Replicas[0]
	c.require(replica.Stop())
	replica.Arguments = slices.DeleteFunc(slices.Clone(replica.Arguments), func(argument string) bool { return strings.HasPrefix(argument, "--exclude-table") })
	pgtest.WaitUntil(t, "the relay names the peer", func() bool {
		return slices.ContainsFunc(c.GetRelayStatus(t, 0).Subscribers, func(subscriber admin.SubscriberStatus) bool {
			return subscriber.GatewayAddress == c.Replicas[1].ListenAddress && subscriber.DurableLSN != 0
		})
	})
	c.require(replica.Start())
	c.AwaitReady(t)
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the second range waits", func() bool {
		return pgtest.QueryValue[bool](t, store, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')
			AND EXISTS (SELECT FROM slipstream.copy_progress WHERE blocks @> 0::bigint)`)
	})
	c.ExecPrimary(t, "UPDATE item SET padding = '' WHERE id = 7; ALTER TABLE item DROP unused")
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, store, "DELETE FROM slipstream.pause")
	c.CompareTables(t)
	// A peer that has failed to supply a snapshot in time is a valid cause for the change of the source.
	if c.countLogLines(replica, "asking the primary too") == 0 {
		c.expectLogLines(replica, 0, tableRestartMessage)
		c.expectAnyLogLine(replica, tableCopyMessage, "peer")
	}
}
