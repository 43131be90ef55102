package pgoutput

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
)

// adoptSlot continues with an existing slot, which unlike a new one does not wait for the open write transactions.
// It returns false after it has dropped the slot.
func (s *logicalSource) adoptSlot(ctx context.Context, replication *pgconn.PgConn, conn *pgx.Conn) (bool, error) {
	name := s.config.SlotName
	// The slot itself can be the reason why the previous log delivered nothing.
	if s.adoptedAt != 0 && s.durable.Load() <= uint64(s.adoptedAt) {
		s.adoptedAt = 0
		return false, slot.Drop(ctx, conn, name)
	}
	if isAdopted, err := slot.Adopt(ctx, conn, name, slot.LogicalSlot); err != nil || !isAdopted {
		return false, err
	}
	// Decoding one record reveals a slot that claims WAL which is gone, as after pg_resetwal.
	if _, err := conn.Exec(ctx, `SELECT FROM pg_logical_slot_peek_binary_changes(
		$1, (SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 1, 'proto_version', '1', 'publication_names', $2)`,
		name, primary.PublicationName); err != nil {
		return false, slot.Drop(ctx, conn, name)
	}
	return true, enableFailover(ctx, replication, conn, name)
}
