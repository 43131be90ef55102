package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// Watermark is a flushed value of a relay's counter in slipstream.watermark. The zero value demands nothing.
type Watermark struct {
	// Scope identifies the row and the timeline. Within one scope the counter never decreases.
	Scope   string `json:"scope"`
	Counter int64  `json:"counter"`
}

const watermarkScopeSQL = "w.id || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8)"

// A counter that has gone back is left as it is, so it cannot catch up and hide the loss.
const advanceWatermarkSQL = `
INSERT INTO slipstream.watermark AS w (relay)
SELECT $1 FROM pg_catalog.set_config('synchronous_commit', 'local', true)
ON CONFLICT (relay) DO UPDATE SET counter = w.counter + 1 WHERE w.counter >= $3 OR ` + watermarkScopeSQL + ` <> $2
RETURNING ` + watermarkScopeSQL + `, w.counter`

// AdvanceWatermark increments the relay's counter and returns it once it is flushed. The error wraps
// change.ErrRestored if the counter is below previous.
func AdvanceWatermark(ctx context.Context, conn *pgx.Conn, relayID string, previous Watermark) (Watermark, error) {
	var next Watermark
	switch err := conn.QueryRow(ctx, advanceWatermarkSQL, relayID, previous.Scope, previous.Counter).Scan(&next.Scope, &next.Counter); {
	case err == nil:
		return next, nil
	case errors.Is(err, pgx.ErrNoRows):
		return previous, fmt.Errorf("%w (slipstream.watermark is below %d)", change.ErrRestored, previous.Counter)
	default:
		return previous, fmt.Errorf("advance the watermark of relay %s: %w", relayID, err)
	}
}
