package seed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checksum"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store"
)

// fixture is a prepared primary and an empty store.
type fixture struct {
	primary *pgtest.Server
	conn    *pgx.Conn
	store   *postgres.Server
	config  Config
}

func newFixture(t *testing.T, sql string, settings map[string]string, initdbArguments ...string) *fixture {
	t.Helper()
	f := &fixture{primary: pgtest.StartPrimary(t, settings, initdbArguments...)}
	f.conn = f.primary.Open(t)
	pgtest.Exec(t, f.conn, sql)
	if err := setup.Setup(t.Context(), f.primary.TCPDSN()); err != nil {
		t.Fatal(err)
	}
	var err error
	if f.store, err = postgres.Open(postgres.Config{
		Installation: f.primary.Installation(), Directory: t.TempDir(), Superuser: store.Superuser,
		Settings: map[string]string{"shared_buffers": "64MB", "fsync": "off"}, InitdbArguments: []string{"--data-checksums"},
	}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.store.Kill(); _ = f.store.Close() })
	if err := errors.Join(f.store.Initialize(t.Context()), f.store.OverrideSettings(ListServerSettings()), f.store.Start(t.Context())); err != nil {
		t.Fatal(err)
	}
	f.config = Config{
		PrimaryDSN: f.primary.TCPDSN(), DataDirectory: f.store.DataDirectory(), Progress: &Progress{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		ConnectStore: func(ctx context.Context, database string) (*pgx.Conn, error) {
			return store.ConnectSuperuser(ctx, f.store, database, nil)
		},
	}
	return f
}

func (f *fixture) runSeed(t *testing.T) (Result, *pgx.Conn) {
	t.Helper()
	result, err := Run(t.Context(), f.config)
	if err != nil {
		t.Fatal(err)
	}
	conn, err := f.config.ConnectStore(t.Context(), result.Database)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { primary.Close(conn) })
	return result, conn
}

func (f *fixture) compareTables(t *testing.T, storeConn *pgx.Conn, tables ...string) {
	t.Helper()
	primaryConn := f.primary.Open(t)
	for _, conn := range []*pgx.Conn{primaryConn, storeConn} {
		pgtest.Exec(t, conn, scan.FormatSettingsSQL)
	}
	for _, table := range tables {
		if differences, err := checksum.FindDifferences(t.Context(), primaryConn, storeConn, "public."+table, 3); err != nil || len(differences) > 0 {
			t.Errorf("table %s: %v %q", table, err, differences)
		}
	}
}

func TestCopiesEveryKindOfTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (m mood, n numeric[]);
		CREATE TABLE large (id int PRIMARY KEY, removed int, label text, doubled int GENERATED ALWAYS AS (id * 2) STORED);
		ALTER TABLE large DROP COLUMN removed; CREATE INDEX large_label ON large (label);
		INSERT INTO large SELECT i, lpad(i::text, 1000, 'x') FROM generate_series(1, 50000) i;
		CREATE TABLE "odd ""name" ("a b" int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, pairs pair[], body text);
		INSERT INTO "odd ""name" (pairs, body) SELECT ARRAY[('glad', '{1.50,NULL}')::pair], string_agg(md5(i::text), '') FROM generate_series(1, 9000) i;
		CREATE TABLE textual (id int PRIMARY KEY, grant_item aclitem, at timestamptz, ratio float8);
		INSERT INTO textual VALUES (1, makeaclitem('pg_monitor'::regrole, 'pg_monitor'::regrole, 'SELECT', false), '2020-03-04', 0.1 + 1e-16::float8);
		CREATE TABLE columnless (); ALTER TABLE columnless REPLICA IDENTITY FULL; INSERT INTO columnless SELECT FROM generate_series(1, 3);
		CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (2);
		CREATE TABLE partitioned (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF partitioned DEFAULT; INSERT INTO partitioned VALUES (3);
		CREATE TABLE empty (id int PRIMARY KEY);
		ALTER DATABASE postgres SET datestyle = 'SQL, DMY'; ALTER DATABASE postgres SET extra_float_digits = -3`, nil)
	statistics := map[string]TableStatistics{}
	f.config.PrepareTable = func(ctx context.Context, store *pgx.Conn, table tablestate.Table, tableStatistics TableStatistics) error {
		statistics[table.Name] = tableStatistics
		return nil
	}
	_, storeConn := f.runSeed(t)
	f.compareTables(t, storeConn, "large", `"odd ""name"`, "textual", "columnless", "parent", "child", "leaf", "empty")

	if large := statistics["large"]; large.HeapBytes < 50_000_000 || len(statistics) != 8 {
		t.Errorf("PrepareTable received %+v", statistics)
	}
	if progress := f.config.Progress.Get(); progress.CopiedRows != 50008 || progress.CopiedBytes != progress.TotalBytes || progress.RemainingSeconds == nil || *progress.RemainingSeconds != 0 {
		t.Errorf("the final progress is %+v", progress)
	}
	if !pgtest.QueryValue[bool](t, storeConn, `SELECT relallvisible > 0 AND reltuples > 0 AND (SELECT count(*) = 2 FROM pg_index WHERE indrelid = c.oid)
		FROM pg_class c WHERE oid = 'public.large'::regclass`) {
		t.Error("table large lacks its visibility map, its statistics or an index")
	}
	if names := pgtest.QueryValue[[]string](t, storeConn, `SELECT array_agg((relname, relallvisible, relpages)::text) FROM pg_class
		WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace AND relallvisible < relpages * 0.95`); len(names) > 0 {
		t.Errorf("tables %v are not all-visible", names)
	}
	// Its WAL would have at least 50 MB.
	if walBytes := pgtest.QueryValue[int64](t, storeConn, "SELECT pg_current_wal_insert_lsn() - '0/0'"); walBytes > 50_000_000 {
		t.Errorf("the store's WAL ends at byte %d; expected none for table large", walBytes)
	}
}

func TestKeepsBytesOfOtherEncodings(t *testing.T) {
	t.Parallel()
	for _, encoding := range []string{"LATIN1", "SQL_ASCII"} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "CREATE TABLE item (label text PRIMARY KEY); INSERT INTO item VALUES ('\xe9\xff')", nil, "--encoding", encoding)
			_, storeConn := f.runSeed(t)
			if actual := pgtest.QueryValue[string](t, storeConn, "SELECT encode(textsend(label), 'hex') FROM public.item"); actual != "e9ff" {
				t.Errorf("the store has the bytes %s, expected e9ff", actual)
			}
		})
	}
}

// The oracle is a second slot: the store must hold exactly the inserts that committed through the seed's position.
func TestPositionMatchesRowsUnderLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE event (id bigserial PRIMARY KEY)", nil)
	pgtest.Exec(t, f.conn, "SELECT pg_create_logical_replication_slot('oracle', 'pgoutput')")
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		conn := f.primary.Open(t)
		writers.Go(func() {
			for !isStopped.Load() {
				if _, err := conn.Exec(t.Context(), "INSERT INTO event SELECT FROM pg_sleep(0.002)"); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	pgtest.WaitUntil(t, "the load runs", func() bool { return pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM event") > 50 })
	f.config.PrepareTable = func(context.Context, *pgx.Conn, tablestate.Table, TableStatistics) error {
		pgtest.WaitUntil(t, "the seed's slot is dropped", func() bool {
			return pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM pg_replication_slots") == 1
		})
		return nil
	}
	result, err := Run(t.Context(), f.config)
	isStopped.Store(true)
	writers.Wait()
	if err != nil {
		t.Fatal(err)
	}
	storeConn, err := f.config.ConnectStore(t.Context(), result.Database)
	if err != nil {
		t.Fatal(err)
	}
	defer primary.Close(storeConn)
	expected := pgtest.QueryValue[string](t, f.conn, `
		SELECT string_agg(id::text, ',' ORDER BY id) FROM event WHERE xmin::text IN (
			SELECT xid::text FROM pg_logical_slot_peek_binary_changes('oracle', NULL, NULL, 'proto_version', '1', 'publication_names', 'slipstream')
			WHERE get_byte(data, 0) = ascii('C') AND lsn <= $1::text::pg_lsn)`, result.Position.String())
	if actual := pgtest.QueryValue[string](t, storeConn, "SELECT string_agg(id::text, ',' ORDER BY id) FROM public.event"); actual != expected {
		t.Errorf("at %s the store has the ids\n%s\nexpected\n%s", result.Position, actual, expected)
	}
}

// The slot ignores commits until its second phase, and has none after it, so its xmax stays below its xmin.
func TestSlotSnapshotWithOutdatedXmax(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY)", nil)
	writers := []*pgx.Conn{f.primary.Open(t), f.primary.Open(t)}
	beginWrite := func(id int) {
		pgtest.Exec(t, writers[id%2], fmt.Sprintf("BEGIN; INSERT INTO item VALUES (%d)", id))
	}
	waitForSlot := func(id int) {
		pgtest.WaitUntil(t, fmt.Sprint("the slot waits for writer ", id), func() bool {
			return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE $1 = ANY (pg_blocking_pids(pid)))", writers[id%2].PgConn().PID())
		})
	}
	beginWrite(1)
	result := make(chan error)
	var snapshot *scan.Snapshot
	go func() {
		var err error
		snapshot, err = scan.OpenPrimary(t.Context(), f.config.PrimaryDSN, nil, func(string) {})
		result <- err
	}()
	waitForSlot(1)
	beginWrite(2)
	pgtest.Exec(t, writers[1], "COMMIT")
	waitForSlot(2)
	pgtest.Exec(t, f.conn, "BEGIN; INSERT INTO item VALUES (11); ROLLBACK")
	beginWrite(3)
	pgtest.Exec(t, writers[0], "ROLLBACK")
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	pgtest.Exec(t, writers[1], "COMMIT")
	var ids string
	if err := snapshot.QueryCatalog(t.Context(), func(conn *pgx.Conn) error {
		return conn.QueryRow(t.Context(), "SELECT string_agg(id::text, ',') FROM public.item").Scan(&ids)
	}); err != nil || ids != "1" {
		t.Errorf("the snapshot has the ids %s (%v), expected 1", ids, err)
	}
}

func TestTableChangedAfterSnapshotIsLeftForAnotherCopy(t *testing.T) {
	t.Parallel()
	changed := []string{"truncated", "rewritten", "dropped", "swapped_a", "swapped_b", "renamed_columns"}
	var sql string
	for _, name := range append(changed, "untouched") {
		sql += fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, a text, b text); INSERT INTO %[1]s VALUES (1, '%[1]s', 'b');", name)
	}
	f := newFixture(t, sql, nil)
	var once sync.Once
	f.config.PrepareTable = func(context.Context, *pgx.Conn, tablestate.Table, TableStatistics) error {
		// The seed holds no lock that would make these statements wait.
		once.Do(func() {
			pgtest.Exec(t, f.conn, `SET lock_timeout = '30s'; TRUNCATE truncated; ALTER TABLE rewritten ALTER id TYPE bigint; DROP TABLE dropped;
				ALTER TABLE swapped_a RENAME TO t; ALTER TABLE swapped_b RENAME TO swapped_a; ALTER TABLE t RENAME TO swapped_b;
				ALTER TABLE renamed_columns RENAME a TO c; ALTER TABLE renamed_columns RENAME b TO a; ALTER TABLE renamed_columns RENAME c TO b;
				ALTER TABLE untouched SET (fillfactor = 50); GRANT SELECT ON untouched TO PUBLIC`)
		})
		return nil
	}
	_, storeConn := f.runSeed(t)
	tables, err := tablestate.LoadTables(t.Context(), storeConn)
	if err != nil || len(tables) != len(changed)+1 {
		t.Fatalf("the store has the tables %+v (%v)", tables, err)
	}
	for _, table := range tables {
		if isReady := table.State == tablestate.Ready; isReady != (table.Name == "untouched") {
			t.Errorf("table %s is %s", table.Name, table.State)
		}
	}
	f.compareTables(t, storeConn, "untouched")
}

func TestTableTruncatedBeforeItsDescriptionIsNotTakenForEmpty(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)", nil)
	// The first connection to the store follows the snapshot.
	connectStore, truncateTable := f.config.ConnectStore, sync.OnceFunc(func() { pgtest.Exec(t, f.conn, "TRUNCATE item") })
	f.config.ConnectStore = func(ctx context.Context, database string) (*pgx.Conn, error) {
		truncateTable()
		return connectStore(ctx, database)
	}
	_, storeConn := f.runSeed(t)
	if tables, err := tablestate.LoadTables(t.Context(), storeConn); err != nil || len(tables) != 1 || tables[0].State != tablestate.Copying {
		t.Errorf("the store has the tables %+v (%v); expected one that waits for a copy", tables, err)
	}
}

func TestSwappedEnumLabelsRepeatTheSeed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE item (m mood PRIMARY KEY); INSERT INTO item VALUES ('a')", nil)
	attemptCount := 0
	f.config.PrepareTable = func(context.Context, *pgx.Conn, tablestate.Table, TableStatistics) error {
		if attemptCount++; attemptCount == 1 {
			pgtest.Exec(t, f.conn, "ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'; ALTER TYPE mood RENAME VALUE 'c' TO 'b'")
		}
		return nil
	}
	_, storeConn := f.runSeed(t)
	if labels := pgtest.QueryValue[string](t, storeConn, "SELECT m::text || enum_range(m)::text FROM public.item"); labels != "b{b,a}" || attemptCount != 2 {
		t.Errorf("the store has %s after %d attempts, expected b{b,a} after 2", labels, attemptCount)
	}
}

// A slot waits for two generations of writers. The third writes a label that is then renamed.
func TestSnapshotIncludesWriterThatOverlapsLabelRename(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TYPE mood AS ENUM ('a'); CREATE TABLE item (m mood); ALTER TABLE item REPLICA IDENTITY FULL", nil)
	writers := []*pgx.Conn{f.primary.Open(t), f.primary.Open(t), f.primary.Open(t)}
	pgtest.Exec(t, writers[0], "BEGIN; INSERT INTO item VALUES ('a')")
	result := make(chan error, 1)
	go func() {
		snapshot, err := scan.OpenPrimary(t.Context(), f.config.PrimaryDSN, nil, func(string) {})
		if err == nil {
			snapshot.Close()
		}
		result <- err
	}()
	for index, writer := range writers {
		pgtest.WaitUntil(t, fmt.Sprint("the slot waits for writer ", index), func() bool {
			if len(result) > 0 {
				t.Fatalf("the snapshot was taken while writer %d was open", index)
			}
			return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE $1 = ANY (pg_blocking_pids(pid)))", writer.PgConn().PID())
		})
		if index < 2 {
			pgtest.Exec(t, writers[index+1], "BEGIN; INSERT INTO item VALUES ('a')")
		}
		if index == 1 {
			pgtest.Exec(t, f.conn, "ALTER TYPE mood RENAME VALUE 'a' TO 'b'")
		}
		pgtest.Exec(t, writer, "COMMIT")
	}
	if err := <-result; err != nil {
		t.Fatal(err)
	}
}

func TestPartitionedTablesAreAnalyzed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE root (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE empty PARTITION OF root DEFAULT;
		CREATE TABLE branch PARTITION OF root FOR VALUES FROM (0) TO (999) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF branch DEFAULT;
		INSERT INTO root SELECT generate_series(1, 100)`, nil)
	_, storeConn := f.runSeed(t)
	analyzed := pgtest.QueryValue[string](t, storeConn, "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_stats WHERE schemaname = 'public'")
	rowCount := pgtest.QueryValue[float32](t, storeConn, "SELECT reltuples FROM pg_class WHERE relname = 'empty'")
	if analyzed != "branch leaf root" || rowCount != -1 {
		t.Errorf("tables %q have statistics and the empty partition has reltuples %v; expected branch, leaf and root, and -1", analyzed, rowCount)
	}
}

func TestRowSecurityFailsTheCopyOfItsTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2);
		ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY only_one ON item USING (id = 1);
		CREATE ROLE restricted LOGIN REPLICATION IN ROLE pg_read_all_data`, nil)
	pgtest.Exec(t, f.conn, "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA slipstream TO restricted")
	f.config.PrimaryDSN = strings.Replace(f.config.PrimaryDSN, "postgres@", "restricted@", 1)
	f.runSeedWithUnreadableTables(t, map[string]string{"item": "row-level security"})
}

func TestUnusablePeerFallsBackToPrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)", nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	// The listener never answers.
	f.config.ListPeers = func(context.Context) []string { return []string{listener.Addr().String()} }
	_, storeConn := f.runSeed(t)
	f.compareTables(t, storeConn, "item")
}

func TestSnapshotOutlastsServerTimeoutsWhileStoreIsSlow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)", nil)
	f.config.PrepareTable = func(ctx context.Context, store *pgx.Conn, _ tablestate.Table, _ TableStatistics) error {
		_, err := store.Exec(ctx, "SELECT pg_sleep(22)")
		return err
	}
	_, storeConn := f.runSeed(t)
	f.compareTables(t, storeConn, "item")
}

func TestStoppedPrimaryFailsTheSeed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE item (id int PRIMARY KEY)", nil)
	f.config.PrepareTable = func(context.Context, *pgx.Conn, tablestate.Table, TableStatistics) error {
		for _, pid := range pgtest.QueryValue[[]int](t, f.conn, "SELECT array_agg(pid) FROM pg_stat_activity WHERE application_name = $1", primary.ApplicationName) {
			if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
				return err
			}
			t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
		}
		return nil
	}
	if _, err := Run(t.Context(), f.config); !errors.Is(err, scan.ErrUnresponsive) {
		t.Errorf("the seed returned %v, expected ErrUnresponsive", err)
	}
}

func TestFleetSharesFewSlots(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"max_replication_slots": "1", "max_wal_senders": "2"})
	var openCount, completedCount atomic.Int64
	var group sync.WaitGroup
	for range 12 {
		group.Go(func() {
			snapshot, err := scan.OpenPrimary(t.Context(), server.TCPDSN(), nil, func(string) {})
			if err != nil {
				t.Error(err)
				return
			}
			defer snapshot.Close()
			if count := openCount.Add(1); count > scan.MaxPrimaryScans {
				t.Errorf("%d snapshots are open, expected at most %d", count, scan.MaxPrimaryScans)
			}
			time.Sleep(time.Second)
			openCount.Add(-1)
			completedCount.Add(1)
		})
	}
	group.Wait()
	if completedCount.Load() != 12 {
		t.Errorf("%d of 12 snapshots were taken", completedCount.Load())
	}
}
