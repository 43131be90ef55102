package pgoutput

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
)

// adoptSlot continues with an existing slot, which unlike a new one does not wait for the open write transactions.
// It returns the position from which Run is complete, or 0 after it has dropped the slot.
//
// That position is the end of the WAL, as with a new slot. A relay without a log cannot tell whether the primary was
// restored from a disk copy, so it must not offer to continue a replica's earlier position.
func (s *logicalSource) adoptSlot(ctx context.Context, replication *pgconn.PgConn, conn *pgx.Conn) (change.Position, error) {
	name := s.config.SlotName
	// The slot itself can be the reason why the previous log delivered nothing.
	if s.adoptedAt != 0 && s.durable.Load() <= uint64(s.adoptedAt) {
		s.adoptedAt = 0
		return 0, slot.Drop(ctx, conn, name)
	}
	if isAdopted, err := slot.Adopt(ctx, conn, name, slot.LogicalSlot); err != nil || !isAdopted {
		return 0, err
	}
	// Decoding one record reveals a slot that claims WAL which is gone, as after pg_resetwal.
	if _, err := conn.Exec(ctx, `SELECT FROM pg_logical_slot_peek_binary_changes(
		$1, (SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 1, 'proto_version', '1', 'publication_names', $2)`,
		name, primary.PublicationName); err != nil {
		return 0, slot.Drop(ctx, conn, name)
	}
	if err := enableFailover(ctx, replication, conn, name); err != nil {
		return 0, err
	}
	var err error
	s.adoptedAt, _, err = primary.MarkWAL(ctx, conn)
	return s.adoptedAt, err
}
