package primary

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/schema/capture"
)

// The walsender reads only flushed WAL, so an asynchronous commit would delay the heartbeat, and
// waiting for a synchronous standby would add nothing.
var writeHeartbeatSQL = `
WITH state AS MATERIALIZED (` + capture.StateSQL() + `),
written AS (
    INSERT INTO slipstream.heartbeat (relay, nonce)
    SELECT $1, $2 FROM state, pg_catalog.set_config('synchronous_commit', 'local', true) WHERE interruption IS NULL
    ON CONFLICT (relay) DO UPDATE SET nonce = excluded.nonce)
SELECT interruption FROM state`

// WriteHeartbeat commits nonce to the relay's row of slipstream.heartbeat and waits for the flush. If an earlier
// commit may not have been captured, it writes nothing and returns an error that wraps ErrCaptureInterrupted.
func WriteHeartbeat(ctx context.Context, conn *pgx.Conn, relayID string, nonce change.Nonce) error {
	var reason *string
	err := conn.QueryRow(ctx, writeHeartbeatSQL, relayID, pgtype.UUID{Bytes: nonce, Valid: true}).Scan(&reason)
	if interruption := findInterruption(reason, err); interruption != nil || err == nil {
		return interruption
	}
	return fmt.Errorf("write the heartbeat of relay %s: %w", relayID, err)
}
