package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

const eventFixture = `
	CREATE TABLE event_0 (id xid8 DEFAULT pg_current_xact_id()); ALTER TABLE event_0 REPLICA IDENTITY FULL;
	CREATE TABLE event_1 (id xid8 DEFAULT pg_current_xact_id()); ALTER TABLE event_1 REPLICA IDENTITY FULL;
	CREATE TABLE unrelated (id serial PRIMARY KEY)`

// eventTransactions are lists of statements, with a pause after each. %[1]d is the index of a table and %[2]d that of the writer.
var eventTransactions = [][]string{
	{"INSERT INTO event_%[1]d DEFAULT VALUES"},
	{"SET LOCAL synchronous_commit = off; INSERT INTO event_%[1]d DEFAULT VALUES"},
	{"SET LOCAL commit_delay = 5000; INSERT INTO event_%[1]d DEFAULT VALUES"},
	{"BEGIN; INSERT INTO event_%[1]d DEFAULT VALUES", "SELECT", "COMMIT"},
	{"BEGIN; INSERT INTO event_%[1]d DEFAULT VALUES", "SET LOCAL synchronous_commit = off; COMMIT"},
	{"BEGIN; INSERT INTO event_%[1]d DEFAULT VALUES", "ROLLBACK"},
	{"BEGIN; SAVEPOINT s; INSERT INTO event_%[1]d DEFAULT VALUES", "ROLLBACK TO s; INSERT INTO event_0 DEFAULT VALUES", "COMMIT"},
	{"BEGIN; INSERT INTO event_%[1]d DEFAULT VALUES; PREPARE TRANSACTION '%[2]d'", "COMMIT PREPARED '%[2]d'"},
}

// snapshotOpener returns a snapshot of the primary, and those of tables for which it is valid.
type snapshotOpener func(ctx context.Context, c *clustertest.Cluster, tables ...change.TableID) (*scan.Snapshot, []change.TableID, error)

func newRelayConfig(c *clustertest.Cluster) relay.ClientConfig {
	return relay.ClientConfig{Addresses: []string{c.Relays[0].ListenAddress}, Logger: slog.New(slog.DiscardHandler)}
}

func openTableSnapshot(ctx context.Context, c *clustertest.Cluster, tables ...change.TableID) (*scan.Snapshot, []change.TableID, error) {
	config := newRelayConfig(c)
	return scan.OpenPrimaryTables(ctx, c.PrimaryDSN, tables, config.ListUnchangedTables, config.LocateSnapshot, func(string) {})
}

func openDatabaseSnapshot(ctx context.Context, c *clustertest.Cluster, tables ...change.TableID) (*scan.Snapshot, []change.TableID, error) {
	snapshot, err := scan.OpenPrimary(ctx, c.PrimaryDSN, newRelayConfig(c).LocateSnapshot, func(string) {})
	return snapshot, tables, err
}

func TestTableSnapshotMatchesItsPositionBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	checkSnapshotPositions(t, openTableSnapshot, 40, 4*time.Millisecond)
}

func TestDatabaseSnapshotMatchesItsPositionBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	checkSnapshotPositions(t, openDatabaseSnapshot, 12, time.Millisecond)
}

// The oracle is a logical slot: a snapshot must have the rows of exactly the transactions that committed through its position.
// SLIPSTREAM_TEST_SNAPSHOT_COUNT sets the number of snapshots.
func checkSnapshotPositions(t *testing.T, openSnapshot snapshotOpener, snapshotCount int, maxPause time.Duration) {
	if count, err := strconv.Atoi(os.Getenv("SLIPSTREAM_TEST_SNAPSHOT_COUNT")); err == nil {
		snapshotCount = count
	}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, ReplicaCount: -1, Fixture: eventFixture,
			PrimarySettings: map[string]string{"max_prepared_transactions": "8", "commit_siblings": "0"}})
		conn := c.ConnectPrimary(t)
		pgtest.Exec(t, conn, "SELECT pg_create_logical_replication_slot('oracle', 'pgoutput')")
		tables := pgtest.QueryValue[[]change.TableID](t, conn, "SELECT '{event_0,event_1}'::regclass[]::int8[]")
		// No further slot can be created while this transaction is open.
		pgtest.Exec(t, c.ConnectPrimary(t), "BEGIN; INSERT INTO unrelated DEFAULT VALUES")
		writers := []*repeater{startWrites(t, c, "INSERT INTO unrelated DEFAULT VALUES")}
		for index := range 4 {
			writer := c.ConnectPrimary(t)
			writers = append(writers, startRepeater(t, func() error {
				tableIndex := rand.IntN(len(tables))
				for _, statement := range eventTransactions[rand.IntN(len(eventTransactions))] {
					if _, err := writer.Exec(context.Background(), fmt.Sprintf(statement+" -- %[2]d", tableIndex, index)); err != nil {
						return err
					}
					time.Sleep(rand.N(maxPause))
				}
				return nil
			}))
		}

		type observation struct {
			tableIndex int
			position   change.Position
			digest     string
		}
		const digestSQL = "SELECT concat(count(*), ' rows with sum ', sum(id::text::int8)) FROM public.event_%d"
		var observations []observation
		for range snapshotCount {
			ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
			snapshot, validTables, err := openSnapshot(ctx, c, tables...)
			cancel()
			if err != nil {
				t.Fatal(err)
			}
			for _, table := range validTables {
				observed := observation{tableIndex: slices.Index(tables, table), position: snapshot.Position}
				if err := snapshot.QueryCatalog(t.Context(), func(conn *pgx.Conn) error {
					return conn.QueryRow(t.Context(), fmt.Sprintf(digestSQL, observed.tableIndex)).Scan(&observed.digest)
				}); err != nil {
					t.Fatal(err)
				}
				observations = append(observations, observed)
			}
			snapshot.Close()
		}
		for _, writer := range writers {
			writer.stop()
		}

		c.ExecPrimary(t, "INSERT INTO unrelated DEFAULT VALUES") // It flushes the asynchronous commits.
		pgtest.Exec(t, conn, `CREATE TEMPORARY TABLE commit_order AS
			SELECT xid::text::xid8, lsn FROM pg_logical_slot_peek_binary_changes('oracle', NULL, NULL, 'proto_version', '1', 'publication_names', 'slipstream')
			WHERE get_byte(data, 0) = ascii('C'); ANALYZE commit_order, event_0, event_1`)
		for _, observed := range observations {
			expected := pgtest.QueryValue[string](t, conn,
				fmt.Sprintf(digestSQL, observed.tableIndex)+" WHERE id IN (SELECT xid FROM commit_order WHERE lsn <= $1::text::pg_lsn)", observed.position.String())
			if observed.digest != expected {
				t.Errorf("at %s, event_%d has %s, expected %s", observed.position, observed.tableIndex, observed.digest, expected)
			}
		}
	})
}

func TestTableSnapshotWaitsForEarlierWritersAndTypeChanges(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1, Fixture: eventFixture + "; CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE event_0 ADD moods mood[]"})
	observer, writer := c.ConnectPrimary(t), c.ConnectPrimary(t)
	table := pgtest.QueryValue[change.TableID](t, observer, "SELECT 'event_0'::regclass::int8")
	pgtest.Exec(t, c.ConnectPrimary(t), "BEGIN; INSERT INTO unrelated DEFAULT VALUES")
	for _, statement := range []string{"INSERT INTO event_0 DEFAULT VALUES", "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'"} {
		pgtest.Exec(t, writer, "BEGIN; "+statement)
		result := make(chan error, 1)
		go func() {
			snapshot, _, err := openTableSnapshot(t.Context(), c, table)
			if err == nil {
				snapshot.Close()
			}
			result <- err
		}()
		pgtest.WaitUntil(t, "the copy also tries a slot", func() bool { return len(result) > 0 || pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })
		if len(result) > 0 {
			t.Fatalf("the call ended with %v while a transaction with %s was open", <-result, statement)
		}
		pgtest.Exec(t, writer, "COMMIT")
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		pgtest.WaitUntil(t, "the slot is dropped", func() bool { return !pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })
	}
}

func TestRewrittenTableIsCopiedBesideAnOpenTransaction(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	large := c.ConnectPrimary(t)
	pgtest.Exec(t, large, "BEGIN; INSERT INTO entry (amount) SELECT 0 FROM generate_series(1, 20000)")
	transfers := startWrites(t, c, transferSQL)
	c.ExecPrimary(t, "ALTER TABLE account ADD token uuid DEFAULT gen_random_uuid()")
	c.WaitUntilCaughtUp(t)
	reader := c.ConnectReplica(t, 0)
	pgtest.WaitUntil(t, "the table is copied and keeps the invariant", func() bool { return checkInvariant(reader) == nil })
	transfers.stop()
	pgtest.Exec(t, large, "COMMIT")
	c.CompareTables(t)
	expectOneSeed(t, c)
}

// expectSnapshotToWait checks that no snapshot of the database is taken until release is called.
func expectSnapshotToWait(t *testing.T, c *clustertest.Cluster, release func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if snapshot, _, err := openDatabaseSnapshot(ctx, c); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the call returned %+v and %v, expected a timeout", snapshot, err)
	}
	release()
	snapshot, _, err := openDatabaseSnapshot(t.Context(), c)
	testsupport.RequireNoError(t, err)
	snapshot.Close()
}

func TestDatabaseSnapshotWaitsForInvisibleCommitsAndOutdatedLabels(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1, Fixture: eventFixture + `;
		CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE diary (id int PRIMARY KEY, moods mood[])`})
	observer, writer := c.ConnectPrimary(t), c.ConnectPrimary(t)
	pgtest.Exec(t, c.ConnectPrimary(t), "BEGIN; INSERT INTO unrelated DEFAULT VALUES")

	pgtest.Exec(t, writer, "BEGIN; INSERT INTO diary VALUES (1, '{sad}')")
	pgtest.Exec(t, observer, "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'")
	expectSnapshotToWait(t, c, func() { pgtest.Exec(t, writer, "COMMIT") })

	// This commit is in the log before the call begins, but stays invisible while it waits for a standby.
	setStandbyNames := func(names string) {
		pgtest.Exec(t, observer, "ALTER SYSTEM SET synchronous_standby_names = '"+names+"'")
		pgtest.Exec(t, observer, "SELECT pg_reload_conf()")
	}
	setStandbyNames("absent")
	commits := startRepeater(t, func() error {
		_, err := writer.Exec(context.Background(), "INSERT INTO event_0 DEFAULT VALUES")
		return err
	})
	pgtest.WaitUntil(t, "a commit waits for the standby", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1", writer.PgConn().PID())
	})
	defer commits.stop()
	defer setStandbyNames("")
	expectSnapshotToWait(t, c, func() { setStandbyNames("") })
}
