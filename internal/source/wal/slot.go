package wal

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

// prepareSlot returns the position from which the source's slot retains the WAL. It prefers a slot that covers the open
// transactions already: its own from before the loss of a disk, or a copy of another relay's.
func (s *physicalSource) prepareSlot(ctx context.Context, conn *pgx.Conn) (change.Position, error) {
	name := s.config.SlotName
	isAdopted, err := primary.AdoptSlot(ctx, conn, name, primary.PhysicalSlot)
	if err != nil {
		return 0, err
	}
	if !isAdopted {
		if _, err := conn.Exec(ctx, "SELECT pg_create_physical_replication_slot($1, true)", name); err != nil {
			return 0, fmt.Errorf("create replication slot %s: %w", name, err)
		}
	}
	var restart string
	if err := conn.QueryRow(ctx, "SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = $1", name).Scan(&restart); err != nil {
		return 0, fmt.Errorf("read replication slot %s: %w", name, err)
	}
	return change.ParsePosition(restart)
}
