package wal

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
)

// prepareSlot returns the position from which the source's slot retains the WAL. It prefers a slot that covers the open
// transactions already: its own from before the loss of a disk, or a copy of another relay's.
func (s *physicalSource) prepareSlot(ctx context.Context, conn *pgx.Conn) (change.Position, error) {
	name := s.config.SlotName
	isAdopted, err := slot.Adopt(ctx, conn, name, slot.PhysicalSlot)
	if err != nil {
		return 0, err
	}
	if !isAdopted {
		if err := s.replaceSlot(ctx, conn); err != nil {
			return 0, err
		}
	}
	var restart string
	if err := conn.QueryRow(ctx, "SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = $1", name).Scan(&restart); err != nil {
		return 0, fmt.Errorf("read replication slot %s: %w", name, err)
	}
	return change.ParsePosition(restart)
}

// replaceSlot drops the source's slot and creates one that retains the WAL from the primary's last checkpoint.
func (s *physicalSource) replaceSlot(ctx context.Context, conn *pgx.Conn) error {
	if err := slot.Drop(ctx, conn, s.config.SlotName); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, "SELECT pg_create_physical_replication_slot($1, true)", s.config.SlotName); err != nil {
		return fmt.Errorf("create replication slot %s: %w", s.config.SlotName, err)
	}
	return nil
}

// slotState has the start 0 if there is no physical slot that retains WAL.
type slotState struct {
	retainedWAL
	isLost bool
}

func (s *physicalSource) readSlot(ctx context.Context, session *primary.Session) (slot slotState, err error) {
	var start, end string
	err = session.Run(ctx, queryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT coalesce(restart_lsn, '0/0')::text, flushed::text, coalesce(wal_status = 'lost', false)
			FROM pg_current_wal_flush_lsn() flushed LEFT JOIN pg_replication_slots ON slot_name = $1 AND slot_type = 'physical'`,
			s.config.SlotName).Scan(&start, &end, &slot.isLost)
	})
	if err != nil {
		return slot, fmt.Errorf("read replication slot %s: %w", s.config.SlotName, err)
	}
	err = errors.Join(slot.start.UnmarshalText([]byte(start)), slot.end.UnmarshalText([]byte(end)))
	return slot, err
}
