package primary

import (
	"context"
	"fmt"
	"time"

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

// StoredHeartbeats has the last heartbeat of each relay on one server.
type StoredHeartbeats struct {
	Nonces [][16]byte
	// Position is not before any of their commits.
	Position change.Position
	// StartTime is that of the server's postmaster.
	StartTime time.Time
}

// Read replaces the content of s.
func (s *StoredHeartbeats) Read(ctx context.Context, conn *pgx.Conn) error {
	return conn.QueryRow(ctx, StartTimeSQL+", ARRAY(SELECT nonce FROM slipstream.heartbeat), pg_current_wal_lsn() - '0/0'").
		Scan(&s.StartTime, &s.Nonces, (*uint64)(&s.Position))
}
