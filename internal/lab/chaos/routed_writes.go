package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	routedWriterMeanPause = 50 * time.Millisecond
	// primaryPoolSize is below the number of a router's writers, so that they share connections.
	primaryPoolSize = "3"
)

// routedWriteSchemaSQL has no constraint that would hide a repeated write.
const routedWriteSchemaSQL = `
	CREATE TABLE routed_write (id bigserial PRIMARY KEY, number bigint, session_setting bigint DEFAULT current_setting('chaos.session')::bigint);
	CREATE INDEX ON routed_write (number);
	CREATE FUNCTION add_routed_write(number bigint) RETURNS void LANGUAGE plpgsql AS
		'BEGIN EXECUTE ''INSERT INTO routed_write (number) VALUES ($1)'' USING number; END';`

// routedWriteForms has a statement that the router recognizes, one that a replica has to refuse, and a transaction.
var routedWriteForms = []string{"INSERT INTO routed_write (number) VALUES (%d)", "SELECT add_routed_write(%d)",
	"BEGIN; INSERT INTO routed_write (number) VALUES (%d); SELECT pg_sleep(0.01); COMMIT"}

var routedWriteCount atomic.Int64

// isWritingRouter reports whether the router with the given index has the primary.
func (o Options) isWritingRouter(index int) bool { return index >= o.RouterCount-o.WritingRouterCount }

// runRoutedWrites inserts rows through a router, and reads each on the same connection.
func (r *reader) runRoutedWrites(parent context.Context, random *rand.Rand, meanPause time.Duration) {
	defer r.close()
	for taggedNumber := int64(0); notify.Sleep(parent, time.Duration(random.ExpFloat64()*float64(meanPause))); {
		ctx, cancel := context.WithTimeout(parent, readTimeout)
		if conn, err := r.connectWithTag(ctx, &taggedNumber); err != nil {
			notify.Sleep(parent, retryInterval)
		} else {
			r.recorder.record(checker.Event{RoutedWrite: r.writeAndRead(ctx, conn, routedWriteForms[random.IntN(len(routedWriteForms))])})
		}
		cancel()
	}
}

func (r *reader) writeAndRead(ctx context.Context, conn *pgx.Conn, form string) *checker.RoutedWrite {
	write := &checker.RoutedWrite{Node: r.node, Session: r.number, Number: routedWriteCount.Add(1), Start: r.recorder.now()}
	_, err := conn.Exec(ctx, fmt.Sprintf(form, write.Number))
	switch write.End, write.Failure = r.recorder.now(), describeFailure(err); {
	case err == nil:
		write.Outcome = checker.Committed
		if conn.QueryRow(ctx, "SELECT count(*) FROM routed_write WHERE number = $1", write.Number).Scan(&write.ReadCount) != nil {
			write.ReadCount = nil
		}
	case conn.IsClosed():
		write.Outcome = checker.Unknown
	default:
		write.Outcome = checker.Aborted
		r.rollBack(ctx)
	}
	return write
}

func (r *recording) recordRoutedRows(ctx context.Context, primary *pgx.Conn) error {
	rows, _ := primary.Query(ctx, "SELECT number, session_setting FROM routed_write")
	var row checker.RoutedRow
	_, err := pgx.ForEachRow(rows, []any{&row.Number, &row.SessionSetting}, func() error {
		r.record(checker.Event{RoutedRow: new(row)})
		return nil
	})
	return err
}
