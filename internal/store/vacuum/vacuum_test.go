package vacuum

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

const tableName = `"item; 1"`

func TestVacuumWaitsForSnapshotsAndPreparedTransactions(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"autovacuum_naptime": "1d"})
	conn, reader := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE "+tableName+" AS SELECT generate_series(1, 20000) AS id")
	var candidates map[string]candidate
	var vacuumCount int
	review := func() {
		var err error
		if candidates, err = reviewTables(t.Context(), conn, candidates, func(name string) bool {
			if err := vacuumTable(t.Context(), server.Open(t), name); err != nil {
				t.Error(err)
			}
			vacuumCount++
			return true
		}); err != nil {
			t.Fatal(err)
		}
	}
	var sizes []int64
	for begin, end := range map[string]string{
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1":                  "COMMIT",
		"BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION 'worker'": "COMMIT PREPARED 'worker'",
	} {
		vacuumCount = 0
		pgtest.Exec(t, reader, begin)
		writer := server.Open(t)
		pgtest.Exec(t, writer, "UPDATE "+tableName+" SET id = -id")
		_ = writer.Close(t.Context()) // Reports its statistics.
		pgtest.WaitUntil(t, "the table is a candidate", func() bool { review(); return len(candidates) == 1 })
		if review(); vacuumCount != 0 {
			t.Fatalf("a vacuum ran after %q", begin)
		}
		pgtest.Exec(t, reader, end)
		pgtest.WaitUntil(t, "the table has no dead rows", func() bool { review(); return len(candidates) == 0 })
		sizes = append(sizes, pgtest.QueryValue[int64](t, conn, "SELECT pg_relation_size('"+tableName+"')"))
	}
	if sizes[1] > sizes[0]*11/10 {
		t.Errorf("the table's sizes are %v; expected the second update to reuse the space", sizes)
	}
}

func TestVacuumYieldsToSchemaChange(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"autovacuum_naptime": "1d"})
	conn, blocker, writer, vacuumConn := server.Open(t), server.Open(t), server.Open(t), server.Open(t)
	pgtest.Exec(t, writer, "CREATE TABLE item AS SELECT generate_series(1, 20000) AS id; CREATE INDEX item_index ON item (id); DELETE FROM item")
	_ = writer.Close(t.Context())
	// The vacuum waits for the index while it holds the table's lock.
	pgtest.Exec(t, blocker, "BEGIN; ALTER INDEX item_index SET TABLESPACE pg_default")
	ctx, cancel := context.WithCancel(t.Context())
	result, observer := make(chan error, 1), server.Open(t)
	go func() {
		result <- Schedule(ctx, observer, func(_ context.Context, use func(*pgx.Conn) error) error { return use(vacuumConn) })
	}()
	pgtest.WaitUntil(t, "the vacuum runs", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_stat_progress_vacuum)")
	})
	pgtest.Exec(t, conn, "SET lock_timeout = '30s'; BEGIN; LOCK TABLE item")
	cancel()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("Schedule returned %v", err)
	}
}
