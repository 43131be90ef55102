package schema

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

const (
	// The last phase of CREATE INDEX CONCURRENTLY waits for older snapshots. It has listed them before the migration starts.
	holdSnapshotSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"
	// The last phases of REINDEX CONCURRENTLY wait for the table's readers.
	holdTableSQL = "BEGIN; LOCK t IN ACCESS SHARE MODE"
)

// startBlockedStatement returns once sql waits for a lock of blocker. The returned function waits for the statement to succeed.
func (p *pair) startBlockedStatement(conn, blocker *pgx.Conn, sql string) (waitForSuccess func()) {
	p.t.Helper()
	result, pid, blockerPID := make(chan error, 1), conn.PgConn().PID(), blocker.PgConn().PID()
	go func() {
		_, err := conn.Exec(p.t.Context(), sql)
		result <- err
	}()
	pgtest.WaitUntil(p.t, sql+" waits", func() bool {
		if len(result) > 0 {
			p.t.Fatalf("%s ended with %v, expected it to wait", sql, <-result)
		}
		return pgtest.QueryValue[bool](p.t, p.primary, "SELECT $1::int = ANY (pg_blocking_pids($2))", blockerPID, pid)
	})
	return func() {
		p.t.Helper()
		if err := <-result; err != nil {
			p.t.Fatalf("%s: %v", sql, err)
		}
	}
}

// runBeforeQueuedMigration queues migrationSQL behind commandSQL, which blockerSQL delays. The migration commits after the command.
func (p *pair) runBeforeQueuedMigration(blockerSQL, commandSQL, migrationSQL string) {
	p.t.Helper()
	blocker, command, migration := p.primaryServer.Open(p.t), p.primaryServer.Open(p.t), p.primaryServer.Open(p.t)
	pgtest.Exec(p.t, command, "SET default_transaction_isolation = 'repeatable read'")
	pgtest.Exec(p.t, blocker, blockerSQL)
	waitForCommand := p.startBlockedStatement(command, blocker, commandSQL)
	waitForMigration := p.startBlockedStatement(migration, command, "BEGIN; "+migrationSQL)
	pgtest.Exec(p.t, blocker, "COMMIT")
	waitForCommand()
	waitForMigration()
	p.must(p.replay())
	pgtest.Exec(p.t, migration, "COMMIT")
	p.must(p.replay())
}

func TestIndexCommandEndsWhileAMigrationHoldsItsTable(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, blockerSQL, commandSQL, migrationSQL string }{
		{"create_index_add_column", holdSnapshotSQL, "CREATE INDEX CONCURRENTLY by_sum ON t ((a + b))", "ALTER TABLE t ADD note text"},
		{"create_index_rename_column", holdSnapshotSQL, "CREATE INDEX CONCURRENTLY by_sum ON t ((a + b))", "ALTER TABLE t RENAME b TO c"},
		{"create_index_lock_table", holdSnapshotSQL, "CREATE UNIQUE INDEX CONCURRENTLY by_b ON t (b)", "LOCK t"},
		{"create_index_create_statistics", holdSnapshotSQL, "CREATE INDEX CONCURRENTLY by_b ON t (b)", "CREATE STATISTICS a_and_b ON a, b FROM t"},
		{"reindex_table", holdTableSQL, "REINDEX TABLE CONCURRENTLY t", "ALTER TABLE t ADD note text"},
		{"reindex_index", holdTableSQL, "REINDEX INDEX CONCURRENTLY by_a", "ALTER TABLE t RENAME a TO c"},
		{"reindex_partitioned_table", "BEGIN; LOCK part IN ACCESS SHARE MODE", "REINDEX TABLE CONCURRENTLY parent", "LOCK part"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, `CREATE TABLE parent (id int PRIMARY KEY, a int, b int) PARTITION BY RANGE (id);
				CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE INDEX by_a ON t (a); INSERT INTO t VALUES (1, 2, 3);
				CREATE TABLE part PARTITION OF parent DEFAULT`)
			p.runBeforeQueuedMigration(test.blockerSQL, test.commandSQL, test.migrationSQL)
			p.checkMatch()
		})
	}
}

func TestConcurrentIndexBuildEndsWhileAMigrationHoldsItsMaterializedView(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE MATERIALIZED VIEW totals AS SELECT 1 AS total")
	p.runBeforeQueuedMigration(holdSnapshotSQL, "CREATE INDEX CONCURRENTLY by_total ON totals ((total + 1))", "ALTER MATERIALIZED VIEW totals RENAME total TO amount")
	p.checkSameResult("SELECT indexdef FROM pg_indexes WHERE tablename = 'totals'")
}

// Such a REINDEX commits after each table, so it ends without a lock on any.
func TestReindexOfSeveralTablesEndsWhileAMigrationHoldsOne(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []int{2, 101} {
		t.Run(fmt.Sprint(partitionCount), func(t *testing.T) {
			t.Parallel()
			p := startPair(t, fmt.Sprintf(`CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id);
				DO $$ BEGIN FOR n IN 1 .. %d LOOP EXECUTE format('CREATE TABLE part_%%s PARTITION OF parent FOR VALUES IN (%%1$s)', n); END LOOP; END $$`, partitionCount))
			blocker, command, migration := p.primaryServer.Open(t), p.primaryServer.Open(t), p.primaryServer.Open(t)
			pgtest.Exec(t, blocker, "BEGIN; SELECT FROM part_2 WHERE id = 2")
			waitForCommand := p.startBlockedStatement(command, blocker, "REINDEX TABLE parent")
			pgtest.Exec(t, migration, "BEGIN; LOCK part_1")
			pgtest.Exec(t, blocker, "COMMIT")
			waitForCommand()
			p.must(p.replay())
			pgtest.Exec(t, migration, "COMMIT")
			p.must(p.replay())
			p.checkMatch()
		})
	}
}
