package clients

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	_ "github.com/lib/pq"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const (
	requirementSQL = "SELECT set_config('slipstream.min_lsn', $1, true)"
	impossibleSQL  = "SELECT set_config('slipstream.min_lsn', 'FFFF/0', true), set_config('slipstream.wait_timeout', '10ms', true)"
	countNotesSQL  = "SELECT count(*) FROM note WHERE client = $1"
	insertNoteSQL  = "INSERT INTO note VALUES ($1, $2)"
	getPositionSQL = "SELECT pg_current_wal_insert_lsn()::text"
)

func expectCode(t *testing.T, err error, expected string) {
	t.Helper()
	var coded interface{ SQLState() string }
	if !errors.As(err, &coded) || coded.SQLState() != expected {
		t.Fatalf("got %v, expected SQLSTATE %s", err, expected)
	}
}

// writeNote commits a client's next note and returns a min_lsn that covers it.
func writeNote(t testing.TB, primary *pgx.Conn, client string, number int) string {
	pgtest.Exec(t, primary, insertNoteSQL, client, number)
	return pgtest.QueryValue[string](t, primary, getPositionSQL)
}

func readOwnWrite(t *testing.T, primary, replica *pgx.Conn, client string, number int) {
	t.Helper()
	position := writeNote(t, primary, client, number)
	var count int
	err := pgx.BeginFunc(t.Context(), replica, func(tx pgx.Tx) error {
		if _, err := tx.Exec(t.Context(), requirementSQL, position); err != nil {
			return err
		}
		return tx.QueryRow(t.Context(), countNotesSQL, client).Scan(&count)
	})
	if err != nil || count != number+1 {
		t.Fatalf("read after write %d: got %d notes, %v", number, count, err)
	}
}

func expectRefusal(t *testing.T, replica *pgx.Conn) {
	t.Helper()
	batch := &pgx.Batch{}
	batch.Queue(impossibleSQL)
	batch.Queue("SELECT count(*) FROM item")
	expectCode(t, replica.SendBatch(t.Context(), batch).Close(), "72000")
}

func testPgx(t *testing.T, e *environment) {
	primary := clustertest.Connect(t, e.primary.getURL())
	for _, mode := range []string{"cache_statement", "cache_describe", "describe_exec", "exec", "simple_protocol"} {
		replica := clustertest.Connect(t, e.replica.getURL()+"&target_session_attrs=standby&default_query_exec_mode="+mode)
		for number := 0; number < 10; number += 2 {
			readOwnWrite(t, primary, replica, mode, number)
			expectRefusal(t, replica)

			// A batch is one implicit transaction, so it needs a single round trip.
			batch, count := &pgx.Batch{}, 0
			batch.Queue(requirementSQL, writeNote(t, primary, mode, number+1))
			batch.Queue(countNotesSQL, mode).QueryRow(func(row pgx.Row) error { return row.Scan(&count) })
			if err := replica.SendBatch(t.Context(), batch).Close(); err != nil || count != number+2 {
				t.Fatalf("%s: batch after write %d: got %d notes, %v", mode, number+1, count, err)
			}
		}
		var copied strings.Builder
		for _, sql := range []string{"COPY scratch.unreplicated TO STDOUT", `COPY scratch . "unreplicated" (value) TO STDOUT`} {
			_, err := replica.PgConn().CopyTo(t.Context(), &copied, sql)
			expectCode(t, err, "55000")
		}
		if tag, err := replica.PgConn().CopyTo(t.Context(), &copied, "COPY item TO STDOUT"); err != nil || tag.RowsAffected() != 1000 {
			t.Errorf("%s: COPY returned %q, %v", mode, tag, err)
		}
	}
}

func testLibPQ(t *testing.T, e *environment) {
	primary := clustertest.Connect(t, e.primary.getURL())
	replica, err := sql.Open("postgres", e.replica.getURL())
	if err != nil {
		t.Fatal(err)
	}
	defer replica.Close()
	replica.SetMaxOpenConns(1)
	runTransaction := func(options *sql.TxOptions, requirement string, arguments ...any) (count int, err error) {
		tx, err := replica.BeginTx(t.Context(), options)
		if err != nil {
			return 0, err
		}
		if _, err = tx.Exec(requirement, arguments...); err == nil {
			err = tx.QueryRow(countNotesSQL, "lib/pq").Scan(&count)
		}
		return count, errors.Join(err, tx.Commit())
	}
	for number, options := range []*sql.TxOptions{nil, {Isolation: sql.LevelReadCommitted}, {Isolation: sql.LevelSerializable, ReadOnly: true}} {
		if count, err := runTransaction(options, requirementSQL, writeNote(t, primary, "lib/pq", number)); err != nil || count != number+1 {
			t.Fatalf("read after write %d: got %d notes, %v", number, count, err)
		}
		_, err = runTransaction(options, impossibleSQL)
		expectCode(t, err, "72000")
	}
	_, err = replica.Exec(insertNoteSQL, "lib/pq", -1)
	expectCode(t, err, "25006")

	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		var observers []*pgx.Conn
		for _, node := range e.cluster.Replicas {
			observers = append(observers, clustertest.Connect(t, parseEndpoint(t, node.DSN()).getURL()))
		}
		const runningSQL = "SELECT count(*) = 1 FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(601)' AND wait_event = 'PgSleep'"
		pgtest.WaitUntil(t, "the query is running", func() bool {
			return slices.ContainsFunc(observers, func(observer *pgx.Conn) bool { return pgtest.QueryValue[bool](t, observer, runningSQL) })
		})
	}()
	_, err = replica.ExecContext(ctx, "SELECT pg_sleep(601)")
	expectCode(t, err, "57014")
}
