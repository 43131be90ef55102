package schema

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// startBlockedCommand runs sql until it waits for blocker. The result arrives on the channel.
func startBlockedCommand(t *testing.T, c *clustertest.Cluster, blocker *pgx.Conn, sql string) (conn *pgx.Conn, result <-chan error) {
	t.Helper()
	conn, observer, done := c.ConnectPrimary(t), c.ConnectPrimary(t), make(chan error, 1)
	pgtest.Exec(t, conn, "SET default_transaction_isolation = 'repeatable read'")
	go func() {
		_, err := conn.Exec(t.Context(), sql)
		done <- err
	}()
	pgtest.WaitUntil(t, sql+" waits", func() bool {
		if len(done) > 0 {
			t.Fatalf("%s ended with %v, expected it to wait", sql, <-done)
		}
		return pgtest.QueryValue[bool](t, observer, "SELECT $1::int = ANY (pg_blocking_pids($2))", blocker.PgConn().PID(), conn.PgConn().PID())
	})
	return conn, done
}

func TestWritesSucceedWhileIdentityIndexIsDropped(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE t (id int NOT NULL); CREATE UNIQUE INDEX "by ""id""" ON t (id);
		ALTER TABLE t REPLICA IDENTITY USING INDEX "by ""id"""; INSERT INTO t VALUES (1), (2)`})
	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; TABLE t")
	_, result := startBlockedCommand(t, c, blocker, `/* migration */ drop index concurrently -- comment
		if exists "by ""id""" restrict;`)
	c.ExecPrimary(t, "UPDATE t SET id = 3 WHERE id = 1; DELETE FROM t WHERE id = 2")
	pgtest.Exec(t, blocker, "COMMIT")
	if err := <-result; err != nil {
		t.Fatal(err)
	}
	c.WaitUntilCaughtUp(t)
	checkRefused(t, connectReplica(t, c), "TABLE t", "index is missing")
	c.ExecPrimary(t, "ALTER TABLE t REPLICA IDENTITY FULL")
	c.CompareTables(t)
	checkUndisturbed(t, c)
}

func TestPendingDetachHidesThePartition(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `CREATE TABLE p (k int PRIMARY KEY) PARTITION BY LIST (k);
			CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); INSERT INTO p VALUES (1), (2)`})
		blocker := c.ConnectPrimary(t)
		pgtest.Exec(t, blocker, "BEGIN; TABLE p")
		conn, result := startBlockedCommand(t, c, blocker, "ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY")
		checkRows := func(expected string) {
			t.Helper()
			c.WaitUntilCaughtUp(t)
			for name, reader := range map[string]*pgx.Conn{"primary": c.ConnectPrimary(t), "replica": connectReplica(t, c)} {
				if rows := pgtest.QueryValue[string](t, reader, "SELECT array_agg(k ORDER BY k)::text FROM p"); rows != expected {
					t.Errorf("the %s returns %s, expected %s", name, rows, expected)
				}
			}
		}
		checkRows("{2}")
		c.ExecPrimary(t, "SELECT pg_cancel_backend($1)", conn.PgConn().PID())
		if err := <-result; pgtest.GetSQLState(err) != "57014" {
			t.Fatalf("DETACH ended with %v, expected a cancellation", err)
		}
		pgtest.Exec(t, blocker, "COMMIT")
		c.ExecPrimary(t, "CREATE INDEX ON p1 (k); ALTER TABLE p REPLICA IDENTITY FULL")
		checkRows("{2}")
		c.ExecPrimary(t, "ALTER TABLE p DETACH PARTITION p1 FINALIZE")
		c.ExecPrimary(t, "ALTER TABLE p DETACH PARTITION p2 CONCURRENTLY")
		c.ExecPrimary(t, "ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1)")
		checkRows("{1}")
		c.CompareTables(t)
		checkUndisturbed(t, c)
	})
}

func TestRowsThatOverlapALabelRename(t *testing.T) {
	t.Parallel()
	const swap = "ALTER TYPE e RENAME VALUE 'a' TO 'swap'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e RENAME VALUE 'swap' TO 'b'"
	const create = "CREATE TABLE t (id int PRIMARY KEY, v e);"
	// Each step is SQL for the renamer or, with an even index, for the writer. The writer then inserts, and the renamer commits first.
	scenarios := map[string][]string{
		"existing_table":     {create, "BEGIN;" + swap, "BEGIN"},
		"reused_label":       {create, "BEGIN; ALTER TYPE e RENAME VALUE 'a' TO 'old'; ALTER TYPE e ADD VALUE 'a'", "BEGIN"},
		"table_after_swap":   {"", "BEGIN;" + swap, create, "", "BEGIN"},
		"old_snapshot":       {"", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", create, swap, "BEGIN"},
		"uncommitted_table":  {"BEGIN;" + create, "BEGIN;" + swap},
		"uncommitted_key":    {"BEGIN; CREATE TABLE t (id int, v e); ALTER TABLE t ADD PRIMARY KEY (id)", "BEGIN;" + swap},
		"uncommitted_column": {"CREATE TABLE t (id int PRIMARY KEY)", "BEGIN;" + swap, "BEGIN; ALTER TABLE t ADD v e"},
	}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimarySettings: map[string]string{"logical_decoding_work_mem": "64kB"}})
		conns := []*pgx.Conn{c.ConnectPrimary(t), c.ConnectPrimary(t)}
		writer, renamer := conns[0], conns[1]
		run := func(schema string, steps []string, rowCount int) {
			c.ExecPrimary(t, fmt.Sprintf("CREATE SCHEMA %[1]s; CREATE TYPE %[1]s.e AS ENUM ('a', 'b'); CREATE TABLE %[1]s.idle (v %[1]s.e PRIMARY KEY)", schema))
			pgtest.Exec(t, writer, "SET search_path = "+schema)
			pgtest.Exec(t, renamer, "SET search_path = "+schema)
			for index, step := range steps {
				pgtest.Exec(t, conns[index%2], step)
			}
			pgtest.Exec(t, writer, "INSERT INTO t SELECT generate_series(1, $1::int), 'a'", rowCount)
			c.WaitUntilCaughtUp(t)
			pgtest.Exec(t, renamer, "COMMIT")
			pgtest.Exec(t, writer, "INSERT INTO t VALUES (0, 'a'); COMMIT; INSERT INTO idle VALUES ('a')")
		}
		for name, steps := range scenarios {
			for _, rowCount := range []int{1, 20_000} { // The larger transaction is streamed.
				run(fmt.Sprint(name, "_", rowCount), steps, rowCount)
			}
		}
		c.CompareTables(t)
		checkUndisturbed(t, c)

		run("constant", []string{create, "BEGIN;" + swap, "BEGIN; CREATE VIEW v AS SELECT 'a'::e AS label"}, 1)
		c.CompareTables(t)
		if label := pgtest.QueryValue[string](t, connectReplica(t, c), "SELECT label::text FROM constant.v"); label != "b" {
			t.Errorf("the view returns %q, expected the renamed label b", label)
		}
	})
}
