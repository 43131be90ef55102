package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const flushPollInterval = 10 * time.Millisecond

// ReadInsertPosition returns the start of the next WAL record.
func ReadInsertPosition(ctx context.Context, conn *pgx.Conn) (change.Position, error) {
	var text string
	if err := conn.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&text); err != nil {
		return 0, err
	}
	return change.ParsePosition(text)
}

// MarkWAL returns the start of the next WAL record, and then commits a transaction whose id is xid. So position
// precedes every record of xid and of all later ids. It returns once the primary can stream a commit after position.
func MarkWAL(ctx context.Context, conn *pgx.Conn) (position change.Position, xid uint32, err error) {
	if position, err = ReadInsertPosition(ctx, conn); err == nil {
		err = conn.QueryRow(ctx, "SELECT pg_current_xact_id()::xid").Scan(&xid)
	}
	// The server streams only flushed WAL, and flushes soon after a commit.
	for isFlushed := false; err == nil && !isFlushed; {
		if err = conn.QueryRow(ctx, "SELECT pg_current_wal_flush_lsn() > $1::text::pg_lsn", position.String()).Scan(&isFlushed); !isFlushed {
			notify.Sleep(ctx, flushPollInterval)
		}
	}
	if err != nil {
		return 0, 0, fmt.Errorf("mark the end of the primary's WAL: %w", err)
	}
	return position, xid, nil
}
