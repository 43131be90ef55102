package schema

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/sqltext"
)

func (p *pair) startMaintenance() (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var running sync.WaitGroup
	options := p.options
	running.Go(func() {
		if err := RunMaintenance(ctx, p.connectApply, options, slog.New(slog.NewTextHandler(p.t.Output(), nil))); err != nil {
			p.t.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	p.t.Cleanup(stop)
	return stop
}

func (p *pair) waitForStore(condition string) {
	p.t.Helper()
	pgtest.WaitUntil(p.t, condition, func() bool { return pgtest.QueryValue[bool](p.t, p.store, condition) })
}

func (p *pair) waitForIndexes(expected ...string) {
	p.t.Helper()
	pgtest.WaitUntil(p.t, "the store has the expected indexes", func() bool {
		return slices.Equal(expected, p.queryLines(p.store, `SELECT regexp_replace(relname, '_[0-9a-f]+_[0-9]+$', '') FROM pg_class
			WHERE relkind = 'i' AND relnamespace = 'public'::regnamespace`))
	})
}

func TestIndexesAreBuiltInTheBackground(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT n, n, n FROM generate_series(1, 40000) n")
	p.run("ALTER TABLE t ADD UNIQUE (a); CREATE INDEX dropped ON t (b); CREATE INDEX by_b ON t (b) WHERE b > 0")
	p.run("DROP INDEX dropped; ALTER TABLE t RENAME b TO c; ALTER INDEX by_b RENAME TO by_c")
	p.waitForIndexes("t_pkey")

	// An open writer delays the build, but not the rows. Apply terminates a build that blocks it.
	writer := p.openStore("postgres")
	pgtest.Exec(t, writer, "BEGIN READ WRITE; LOCK public.t IN ROW EXCLUSIVE MODE")
	p.startMaintenance()
	p.waitForStore("SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for writers before build')")
	p.run("INSERT INTO t VALUES (0, 0, 0)")
	pgtest.Exec(t, p.store, "SELECT pg_terminate_backend(pid) FROM pg_stat_progress_create_index")
	pgtest.Exec(t, writer, "COMMIT")
	p.waitForIndexes("by_c", "t_a_key", "t_pkey")
	p.checkMatch()

	p.run("DROP INDEX by_c")
	p.waitForIndexes("t_a_key", "t_pkey")
}

func TestReplicaIndexes(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE EXTENSION pg_trgm; CREATE TABLE t (id int PRIMARY KEY, a text); CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE TABLE p (k int PRIMARY KEY, a text) PARTITION BY LIST (k); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1)`)
	p.options.ReplicaIndexes = []string{"CREATE INDEX search ON t USING gin (a gin_trgm_ops);", "create index on public.p(a)",
		"CREATE INDEX later ON n (a)", "CREATE INDEX untrusted ON t (f(id))"}
	p.seed(p.primary)
	p.waitForIndexes("p1_pkey", "search", "slipstream_index", "t_pkey")

	p.run("CREATE TABLE n (id int PRIMARY KEY, a int); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); ALTER TABLE t ALTER a TYPE varchar")
	stop := p.startMaintenance()
	p.waitForIndexes("later", "n_pkey", "p1_pkey", "p2_pkey", "search", "slipstream_index", "slipstream_index", "t_pkey")
	stop()

	p.options.ReplicaIndexes = p.options.ReplicaIndexes[:1]
	p.startMaintenance()
	p.waitForIndexes("n_pkey", "p1_pkey", "p2_pkey", "search", "t_pkey")
}

func TestReplicaIndexRunsNoSecondStatement(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY, a text); INSERT INTO t VALUES (1, 'a')")
	p.must(createReplicaIndexes(t.Context(), p.store, Options{ReplicaIndexes: []string{
		"CREATE INDEX first ON t (a); COMMIT; DELETE FROM public.t", "CREATE INDEX quoted ON t (a) WHERE a <> ';' -- comment",
	}}))
	p.checkSameResult("SELECT count(*)::text FROM t")
	p.waitForIndexes("quoted", "t_pkey")
}

func TestPatternsWithUnusualBytes(t *testing.T) {
	t.Parallel()
	if (Options{IncludeTables: []string{"\ufeffinvoice"}}).Validate() == nil {
		t.Error("a pattern with a byte order mark was accepted, which would empty every table")
	}
	// The names of a database in SQL_ASCII have any bytes.
	for name, expected := range map[string]bool{"caf\xe9_log": false, "caf\xe8_log": true} {
		if actual := (Options{ExcludeTables: []string{"caf\xe9*"}}).selects([][]byte{[]byte("public")}, [][]byte{[]byte(name)}); actual != expected {
			t.Errorf("the selection of table %q is %t, expected %t", name, actual, expected)
		}
	}
}

func TestReplicaIndexMustBePlain(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"CREATE UNIQUE INDEX i ON t (a)", "DROP TABLE t", "CREATE INDEX i ON t"} {
		if (Options{ReplicaIndexes: []string{statement}}).Validate() == nil {
			t.Errorf("replica index %q was accepted", statement)
		}
	}
}

func TestBackgroundIndexIsHiddenFromAnOlderImportedSnapshot(t *testing.T) {
	t.Parallel()
	const createIndex = "CREATE INDEX by_state ON task (state)"
	for name, addIndex := range map[string]func(*pair){
		"replicated":   func(p *pair) { p.run(createIndex) },
		"replica-only": func(p *pair) { p.options.ReplicaIndexes = []string{createIndex} },
		"awaited":      func(p *pair) { p.options.ReplicaIndexes = []string{createIndex} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, "CREATE TABLE task (id int PRIMARY KEY, state int); INSERT INTO task SELECT n, n FROM generate_series(0, 40000) n")
			addIndex(p)
			exporter := p.openStore("postgres")
			pgtest.Exec(t, exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ")
			snapshotName := pgtest.QueryValue[string](t, exporter, "SELECT pg_export_snapshot()")
			pgtest.Exec(t, p.store, "DELETE FROM public.task WHERE id = 0")
			var stop func()
			if name == "awaited" { // Nothing cancels the wait of a seed's build, so the event trigger hides its index.
				var running sync.WaitGroup
				builder := p.openStore("slipstream_store")
				pgtest.Exec(t, builder, maintenanceSettings)
				running.Go(func() {
					if err := createReplicaIndexes(t.Context(), builder, p.options); err != nil {
						t.Error(err)
					}
				})
				stop = running.Wait
				p.waitForStore("SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots' AND current_locker_pid <> 0)")
			} else {
				stop = p.startMaintenance()
				p.waitForIndexes("by_state", "task_pkey")
			}
			pgtest.Exec(t, p.reader, "SET enable_seqscan = off")
			pgtest.Exec(t, p.reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT "+sqltext.QuoteLiteral(snapshotName))
			pgtest.Exec(t, exporter, "COMMIT")
			p.waitForIndexes("by_state", "task_pkey")

			const query = "SELECT count(*) FROM task WHERE state = 0"
			if rowCount := pgtest.QueryValue[int](t, p.reader, query); rowCount != 1 {
				t.Errorf("the older snapshot has %d rows, expected 1", rowCount)
			}
			pgtest.Exec(t, p.reader, "COMMIT")
			pgtest.WaitUntil(t, "a new snapshot uses the index", func() bool {
				return strings.Contains(strings.Join(p.queryLines(p.reader, "EXPLAIN "+query), ""), "by_state")
			})
			stop()
			p.startMaintenance() // It searches for work at once.
			p.waitForStore("SELECT NOT bool_or(indcheckxmin) FROM pg_index")
		})
	}
}

func TestReplicaIndexYieldsItsNameToThePrimary(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t SELECT n, 0, n FROM generate_series(1, 9) n; CREATE SCHEMA other")
	p.options.ReplicaIndexes = []string{"CREATE INDEX first ON t (a)", "CREATE INDEX second ON t (a DESC)", "CREATE INDEX third ON t (a, b)"}
	p.seed(p.primary)
	p.run("CREATE TABLE first (id int PRIMARY KEY); CREATE INDEX second ON t (b); CREATE TABLE other.third (id int PRIMARY KEY)")
	p.checkSameResult("SELECT count(*)::text FROM first")
	p.checkSameResult("SELECT indkey::text FROM pg_index WHERE indexrelid = 'second'::regclass")
	p.waitForIndexes("first_pkey", "second", "slipstream_index", "slipstream_index", "t_pkey", "third")

	p.options.ReplicaIndexes = nil
	p.startMaintenance()
	p.waitForIndexes("first_pkey", "second", "t_pkey")
}

func TestUnusableReplicaIndexIsReportedWithoutABuild(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0); CREATE VIEW v AS TABLE t")
	// A build of the first index would fail with a division by zero.
	p.options.ReplicaIndexes = []string{"CREATE INDEX v ON t ((1 / id))", "CREATE INDEX ON v (id)"}
	p.options.IndexMonitor = &IndexMonitor{}
	p.startMaintenance()
	pgtest.WaitUntil(t, "both indexes have failed", func() bool { return len(p.options.IndexMonitor.ListFailures()) == 2 })
	if actual, expected := p.options.IndexMonitor.ListFailures(), []string{
		`replica-only index "CREATE INDEX ON v (id)": the table does not exist`,
		`replica-only index "CREATE INDEX v ON t ((1 / id))": another relation has the name v`,
	}; !slices.Equal(actual, expected) {
		t.Errorf("the failures are %q, expected %q", actual, expected)
	}
}
