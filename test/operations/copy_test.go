package operations

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

func expectOneSeed(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	if status := c.GetReplicaStatus(t, 0); status.SeedCount > 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

// Every read must either keep the invariant between the copied table and the other one, or be refused.
func TestTableCopyKeepsPrefixUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	transfers := startWrites(t, c, transferSQL)
	reader, secondReader := c.ConnectReplica(t, 0), c.ConnectReplica(t, 0)
	pgtest.Exec(t, reader, "SET slipstream.max_staleness = off")
	reads := startRepeater(t, func() error { return checkInvariantDuringCopy(reader) })
	for round := range 3 {
		c.ExecPrimary(t, fmt.Sprintf("ALTER TABLE account ADD token_%d uuid DEFAULT gen_random_uuid()", round))
		c.WaitUntilCaughtUp(t)
		// Only some handovers coincide with a commit, so there are many.
		for _, table := range []string{"account", "entry", "entry", "entry"} {
			expectOutput(t, []string{"resync", table, "--admin-url", c.Replicas[0].AdminURL()}, 0)
			reads.waitForMore(t, 5)
			pgtest.WaitUntil(t, "a read succeeds between two copies", func() bool { return checkInvariant(secondReader) == nil })
		}
	}
	transfers.stop()
	reads.stop()
	c.CompareTables(t)
	if err := checkInvariant(reader); err != nil {
		t.Errorf("read after the copies: %v", err)
	}
	expectOneSeed(t, c)
}

// blockPrimaryScans takes every admission lock. No snapshot of the primary can be taken until the returned session commits.
func blockPrimaryScans(t *testing.T, c *clustertest.Cluster) *pgx.Conn {
	t.Helper()
	conn := c.ConnectPrimary(t)
	pgtest.Exec(t, conn, fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(%d, i) FROM generate_series(0, %d) i", scan.AdvisoryLockClass, scan.MaxPrimaryScans-1))
	return conn
}

// pauseCopy makes the replica start a copy of table account, and returns when the copy has its
// snapshot and waits for a lock of the returned session.
func pauseCopy(t *testing.T, c *clustertest.Cluster) *pgx.Conn {
	t.Helper()
	return pauseCopyAfter(t, c, rewriteAccountSQL)
}

// formatUnpublished returns SQL after which replicas have to copy table, on either source.
func formatUnpublished(table, sql string) string {
	return fmt.Sprintf("ALTER TABLE %s REPLICA IDENTITY NOTHING; %s; ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT;", table, sql)
}

var rewriteAccountSQL = formatUnpublished("account", "UPDATE account SET note = md5(random()::text)")

// pauseCopyAfter is pauseCopy with SQL that requires a copy of table account, and perhaps of others.
func pauseCopyAfter(t *testing.T, c *clustertest.Cluster, sql string) *pgx.Conn {
	t.Helper()
	writer := blockPrimaryScans(t, c)
	c.ExecPrimary(t, sql)
	c.WaitUntilCaughtUp(t)
	blocker := connectStore(t, c, 0)
	pgtest.Exec(t, blocker, "BEGIN; LOCK TABLE account IN ACCESS SHARE MODE")
	pgtest.Exec(t, writer, "COMMIT")
	waitUntilCopyIsBlocked(t, blocker)
	return blocker
}

func waitUntilCopyIsBlocked(t *testing.T, blocker *pgx.Conn) {
	t.Helper()
	pgtest.WaitUntil(t, "the copy waits for the lock", func() bool {
		return pgtest.QueryValue[bool](t, blocker, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'account'::regclass AND NOT granted)")
	})
}

func TestTableCopyHandsOverOpenTransaction(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: accountFixture})
		blocker := pauseCopy(t, c)
		c.ExecPrimary(t, "UPDATE account SET balance = 1")
		large := c.ConnectPrimary(t)
		pgtest.Exec(t, large, "BEGIN; INSERT INTO entry (amount) SELECT 1 FROM generate_series(1, 20000); UPDATE account SET balance = balance + 1")
		pgtest.WaitUntil(t, "the transaction is streamed", func() bool {
			streams := c.GetReplicaStatus(t, 0).Streams
			return len(streams) == 1 && streams[0].AppliedChanges > 25000
		})
		expectOutput(t, []string{"status", "--admin-url", c.Relays[0].AdminURL()}, 1, "table public.account is copying", "open transaction")

		pgtest.Exec(t, blocker, "COMMIT")
		c.CompareTables(t)
		pgtest.Exec(t, large, "DELETE FROM account WHERE id % 2 = 0; COMMIT")
		c.CompareTables(t)
		expectOneSeed(t, c)
	})
}

func TestTableCopyIsRepeatedAfterInterference(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture + `
		CREATE TABLE twin (LIKE account INCLUDING ALL); INSERT INTO twin SELECT id, 0, 'twin' FROM account;`})
	for _, sql := range []string{
		"ALTER TABLE account RENAME TO swapped; ALTER TABLE twin RENAME TO account; ALTER TABLE swapped RENAME TO twin",
		"TRUNCATE account; INSERT INTO account SELECT * FROM twin",
	} {
		blocker := pauseCopy(t, c)
		c.ExecPrimary(t, sql)
		c.WaitUntilCaughtUp(t)
		_ = blocker.Close(t.Context()) // Apply may have ended the session already.
		c.CompareTables(t)
	}
	expectOneSeed(t, c)

	pauseCopy(t, c)
	c.Replicas[0].Kill()
	if err := errors.Join(c.Replicas[0].KillStore(), c.Replicas[0].Start()); err != nil {
		t.Fatal(err)
	}
	c.CompareTables(t)
	expectOneSeed(t, c)
}

// Renaming a schema locks no table, and a statement that has waited for a lock resolves its table's name again.
func TestTableCopyNeverWritesTheTableThatTakesItsName(t *testing.T) {
	t.Parallel()
	for step, pause := range map[string]func(*testing.T, *clustertest.Cluster) *pgx.Conn{"truncation": pauseCopy, "early_inserts": pauseCatchUp} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture + `
		CREATE SCHEMA staging; CREATE TABLE staging.account (LIKE account INCLUDING ALL); INSERT INTO staging.account VALUES (1, 0, 'twin')`})
			blocker := pause(t, c)
			c.ExecPrimary(t, "ALTER SCHEMA public RENAME TO swapped; ALTER SCHEMA staging RENAME TO public; ALTER SCHEMA swapped RENAME TO staging")
			c.WaitUntilCaughtUp(t)
			_ = blocker.Close(t.Context())
			c.CompareTables(t)
			expectOneSeed(t, c)
		})
	}
}

// pauseCatchUp is like pauseCopy, but the copy waits with early inserts of rows that were committed after its snapshot.
// The paused relay withholds those until the table is locked.
func pauseCatchUp(t *testing.T, c *clustertest.Cluster) *pgx.Conn {
	t.Helper()
	blocker, relay := pauseCopy(t, c), c.Relays[0]
	c.ExecPrimary(t, "INSERT INTO account SELECT i, 0, 'inserted early' FROM generate_series(20001, 23000) i")
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, relay.Signal(syscall.SIGSTOP))
	pgtest.Exec(t, blocker, "COMMIT")
	pgtest.WaitUntil(t, "the catch-up has loaded the catalog", func() bool {
		return pgtest.QueryValue[bool](t, blocker, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ~ '^slipstream-apply-(auxiliary|slot-)' AND query = 'COMMIT')")
	})
	pgtest.Exec(t, blocker, "BEGIN; LOCK TABLE account IN SHARE MODE")
	testsupport.RequireNoError(t, relay.Signal(syscall.SIGCONT))
	waitUntilCopyIsBlocked(t, blocker)
	return blocker
}

// A table that is empty when it becomes replicable again is ready at once, although a copy from an earlier snapshot is running.
func TestTableCopyNeverWritesATableThatHasBecomeReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture + "INSERT INTO entry (amount) VALUES (1)"})
	blocker := pauseCopyAfter(t, c, rewriteAccountSQL+formatUnpublished("entry", "SELECT")+"TRUNCATE entry")
	c.ExecPrimary(t, "ALTER TABLE entry REPLICA IDENTITY NOTHING")
	c.ExecPrimary(t, "ALTER TABLE entry REPLICA IDENTITY DEFAULT")
	c.ExecPrimary(t, "INSERT INTO entry (amount) VALUES (2)")
	c.CompareTables(t, "public.account")
	pgtest.Exec(t, blocker, "COMMIT")
	c.CompareTables(t, "public.entry")
	c.CompareTables(t)
	expectOneSeed(t, c)
}

func TestPrimaryReleasesCopyOfPausedReplica(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	blocker := pauseCopy(t, c)
	if err := c.Replicas[0].Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	primary := c.ConnectPrimary(t)
	pgtest.WaitUntil(t, "the primary has released the copy's snapshot and its admission lock", func() bool {
		return pgtest.QueryValue[bool](t, primary, `SELECT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')
			AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE state = 'idle in transaction')`)
	})
	pgtest.Exec(t, blocker, "COMMIT")
	if err := c.Replicas[0].Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	c.CompareTables(t)
	expectOneSeed(t, c)
}

func TestLaggingReplicaReleasesTheSnapshotOfACopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	writer, observer := blockPrimaryScans(t, c), c.ConnectPrimary(t)
	c.ExecPrimary(t, rewriteAccountSQL)
	pgtest.WaitUntil(t, "the copy waits for admission", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(query, 'SELECT pg_try_advisory_lock'))")
	})
	// The snapshot includes this insert, so the replica cannot reach its position while the relay is paused.
	if err := c.Relays[0].Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, writer, "INSERT INTO entry (amount) VALUES (0); COMMIT")
	pgtest.WaitUntil(t, "the copy ends with its short timeout", func() bool {
		return strings.HasSuffix(c.GetReplicaStatus(t, 0).TableCopyError, "within 5s")
	})
	if err := c.Relays[0].Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	c.CompareTables(t)
	expectOneSeed(t, c)
}

func TestNewReplicaSeedsFromPeer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture + varietyFixture, ReplicaArguments: []string{"--seed-method", "logical"}})
	transfers := startWrites(t, c, transferSQL)
	transfers.waitForMore(t, 20)
	node, err := c.AddReplica()
	if err != nil {
		t.Fatal(err)
	}
	c.AwaitReady(t)
	transfers.stop()
	c.CompareTables(t, "public.unreplicated")
	expectInLog(t, node, `msg=seeded source="peer `+c.Replicas[0].ListenAddress)
}

func TestTableIsCopiedFromPeerUnlessAnOperatorAsks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, ReplicaCount: 2})
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	c.ExecPrimary(t, formatUnpublished("account", "ALTER TABLE account ADD token uuid; UPDATE account SET token = gen_random_uuid()"))
	c.CompareTables(t)

	writer := blockPrimaryScans(t, c)
	transfers := startWrites(t, c, transferSQL)
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	c.WaitUntilCaughtUp(t)
	reader := c.ConnectReplica(t, 0)
	pgtest.WaitUntil(t, "the table is copied", func() bool {
		_, err := reader.Exec(t.Context(), "SELECT count(token) FROM account")
		return err == nil
	})
	transfers.stop()
	c.CompareTables(t)
	pgtest.Exec(t, writer, "COMMIT")

	pgtest.Exec(t, connectStore(t, c, 1), "UPDATE account SET token = NULL")
	c.ExecPrimary(t, "CREATE TABLE published_after_the_damage (id int PRIMARY KEY)")
	c.WaitUntilCaughtUp(t)
	for _, node := range c.Replicas {
		expectOutput(t, []string{"resync", "account", "--admin-url", node.AdminURL()}, 0)
	}
	c.CompareTables(t)
	expectOneSeed(t, c)
}
