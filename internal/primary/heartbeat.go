package primary

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
)

// The walsender reads only flushed WAL, so an asynchronous commit would delay the heartbeat, and
// waiting for a synchronous standby would add nothing.
const writeHeartbeatSQL = `
INSERT INTO slipstream.heartbeat (relay, nonce)
SELECT $1, $2 FROM pg_catalog.set_config('synchronous_commit', 'local', true)
ON CONFLICT (relay) DO UPDATE SET nonce = excluded.nonce`

// WriteHeartbeat commits nonce to the relay's row of slipstream.heartbeat and waits for the flush.
func WriteHeartbeat(ctx context.Context, conn *pgx.Conn, relayID string, nonce change.Nonce) error {
	if _, err := conn.Exec(ctx, writeHeartbeatSQL, relayID, pgtype.UUID{Bytes: nonce, Valid: true}); err != nil {
		return fmt.Errorf("write the heartbeat of relay %s: %w", relayID, err)
	}
	return nil
}
