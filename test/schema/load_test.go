package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// No migration changes the account count or the total balance, so a reader gets exactly those or an
// explicit error. An older snapshot with a newer catalog would show other values.
func TestMigrationsUnderLoad(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE TYPE kind AS ENUM ('plain');
			CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL, kind kind DEFAULT 'plain', note varchar(10)) PARTITION BY RANGE (id);
			CREATE TABLE low PARTITION OF account FOR VALUES FROM (0) TO (500);
			CREATE TABLE high PARTITION OF account FOR VALUES FROM (500) TO (1000);
			INSERT INTO account SELECT n, 100 FROM generate_series(0, 999) n;
			CREATE TABLE bulk (id int PRIMARY KEY, a int)`})
		writer, reader, migrator, bulk := c.ConnectPrimary(t), connectReplica(t, c), c.ConnectPrimary(t), c.ConnectPrimary(t)
		stopWriter := repeatInBackground(t, func(ctx context.Context) error {
			time.Sleep(2 * time.Millisecond)
			_, err := writer.Exec(ctx, `WITH pick AS MATERIALIZED (SELECT floor(random() * 500)::int AS n)
				UPDATE account SET balance = balance + CASE WHEN id < 500 THEN 1 ELSE -1 END FROM pick WHERE id IN (n, n + 500)`)
			return err
		})
		readCount := 0
		stopReader := repeatInBackground(t, func(ctx context.Context) error {
			var totals string
			err := reader.QueryRow(ctx, "SELECT concat(count(*), ' ', sum(balance)) FROM account, pg_sleep(0.002)", pgx.QueryExecModeSimpleProtocol).Scan(&totals)
			if reader.IsClosed() {
				reader = connectReplica(t, c)
			}
			if slices.Contains([]string{"40001", "55000", "72000"}, pgtest.GetSQLState(err)) {
				time.Sleep(2 * time.Millisecond)
				return nil
			} else if err == nil && totals != "1000 100000" {
				return fmt.Errorf("a reader saw count and sum %q, expected 1000 100000", totals)
			}
			readCount++
			return err
		})

		pgtest.Exec(t, bulk, "BEGIN; INSERT INTO bulk SELECT n, n FROM generate_series(1, 40000) n")
		for _, migration := range []string{
			"ALTER TABLE account ADD opened timestamptz DEFAULT now()",
			"CREATE INDEX ON account (balance); ALTER TYPE kind ADD VALUE 'gold'",
			"UPDATE account SET kind = 'gold' WHERE id = 7; ALTER TYPE kind RENAME VALUE 'plain' TO 'basic'",
			"ALTER TABLE account ADD token uuid DEFAULT gen_random_uuid()",
			"ALTER TABLE account ALTER note TYPE text; UPDATE account SET note = repeat('x', 20) WHERE id < 5; ALTER TABLE account RENAME note TO remark",
			"BEGIN; ALTER TABLE account DROP balance; ROLLBACK",
			`LOCK account; CREATE TABLE replacement (LIKE high INCLUDING ALL); INSERT INTO replacement TABLE high; DROP TABLE high;
			 ALTER TABLE replacement RENAME TO high; ALTER TABLE account ATTACH PARTITION high FOR VALUES FROM (500) TO (1000)`,
			"ALTER TABLE account ALTER balance TYPE bigint USING balance + 0",
			"LOCK account; CREATE TEMP TABLE saved ON COMMIT DROP AS TABLE account; TRUNCATE account; INSERT INTO account TABLE saved",
			"VACUUM FULL account",
			`LOCK account; CREATE TABLE next (LIKE account INCLUDING ALL); INSERT INTO next TABLE account;
			 ALTER TABLE account RENAME TO previous; ALTER TABLE next RENAME TO account; DELETE FROM previous`,
		} {
			pgtest.Exec(t, migrator, migration)
			c.WaitUntilCaughtUp(t)
		}
		pgtest.Exec(t, bulk, `UPDATE bulk SET a = -a WHERE id % 4 = 0; SAVEPOINT s; ALTER TABLE bulk DROP a; INSERT INTO bulk SELECT generate_series(40001, 50000);
			ROLLBACK TO s; ALTER TABLE bulk ADD b text DEFAULT 'old'; INSERT INTO bulk SELECT n, n, 'new' FROM generate_series(40001, 55000) n; COMMIT`)
		stopWriter()
		c.CompareTables(t)
		stopReader()
		if readCount == 0 {
			t.Error("no read succeeded")
		}
		checkUndisturbed(t, c)
	})
}

func TestIndexBuildDoesNotStallApply(t *testing.T) {
	t.Parallel()
	// Each statement holds the build in one phase, if it runs while the build is in the previous one.
	phases := []struct{ name, holdSQL string }{
		{"waiting for writers before build", "LOCK public.# IN ROW EXCLUSIVE MODE"},
		{"waiting for writers before validation", "LOCK public.# IN ROW EXCLUSIVE MODE"},
		// The build has skipped its wait for oldReader, and has all its entries. It then updates this row.
		{"validated", "SELECT FROM pg_index WHERE indrelid = 'public.#'::regclass AND NOT indisvalid FOR UPDATE"},
	}
	var fixture string
	for index := range phases {
		fixture += fmt.Sprintf("CREATE TABLE t_%d (id int PRIMARY KEY, a int); INSERT INTO t_%[1]d SELECT n, n FROM generate_series(1, 50000) n;", index)
	}
	c := clustertest.Start(t, clustertest.Options{Fixture: fixture})
	primary, store, reader := c.ConnectPrimary(t), c.ConnectStore(t, 0), connectReplica(t, c)
	pgtest.Exec(t, reader, "SET enable_seqscan = off")
	for lastIndex := range phases {
		formatSQL := strings.NewReplacer("#", fmt.Sprint("t_", lastIndex)).Replace
		oldReader := connectReplica(t, c)
		pgtest.Exec(t, oldReader, formatSQL("BEGIN; SELECT count(*) FROM #"))
		var holder *pgx.Conn
		var builderPID int
		for index, phase := range phases[:lastIndex+1] {
			earlierHolder := holder
			holder = c.ConnectStore(t, 0)
			if pgtest.Exec(t, holder, formatSQL("BEGIN; "+phase.holdSQL)); index == 0 {
				pgtest.Exec(t, primary, formatSQL("CREATE INDEX CONCURRENTLY #_by_a ON # (a)"))
			} else {
				pgtest.Exec(t, earlierHolder, "COMMIT")
			}
			findBuilder := func() int {
				return pgtest.QueryValue[int](t, store, `SELECT coalesce(max(pid), 0) FROM pg_stat_activity LEFT JOIN pg_stat_progress_create_index USING (pid)
					WHERE $1 = ANY (pg_blocking_pids(pid)) AND coalesce(phase, 'validated') = $2`, holder.PgConn().PID(), phase.name)
			}
			pgtest.WaitUntil(t, "the build is held in the phase "+phase.name, func() bool {
				builderPID = findBuilder()
				return builderPID != 0
			})

			// Rows keep arriving, and neither the build nor the reader is ended.
			pgtest.Exec(t, primary, formatSQL("UPDATE # SET a = 0 WHERE id <= $1"), 10*(index+1))
			waitForReplica(t, reader, formatSQL(fmt.Sprintf("SELECT count(*) = %d FROM # WHERE a = 0", 10*(index+1))))
			pgtest.Exec(t, oldReader, formatSQL("SELECT count(*) FROM #"))
			if actual := findBuilder(); actual != builderPID {
				t.Fatalf("after an update in the phase %q the held builder is process %d, expected %d", phase.name, actual, builderPID)
			}
		}

		// DDL interrupts the build, which then starts again. Apply also terminates the holder if that has locked the table.
		pgtest.Exec(t, primary, formatSQL("ALTER TABLE # RENAME a TO b"))
		waitForReplica(t, reader, formatSQL("SELECT count(b) > 0 FROM #"))
		_ = holder.Close(t.Context())
		waitForReplica(t, reader, formatSQL("SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('#_by_a')"))
		if actual, expected := pgtest.QueryValue[int](t, reader, formatSQL("SELECT count(*) FROM # WHERE b = 0")), 10*(lastIndex+1); actual != expected {
			t.Errorf("after DDL in the phase %q the index has %d updated rows, expected %d", phases[lastIndex].name, actual, expected)
		}
		_ = oldReader.Close(t.Context())
	}
	c.CompareTables(t)
	checkUndisturbed(t, c)
}
