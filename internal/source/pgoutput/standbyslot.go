package pgoutput

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
)

// promoteStandbySlot replaces an unusable slot with the one that the relay kept while the primary was a standby, if that
// can deliver every commit after after. It then drops the latter.
func (s *logicalSource) promoteStandbySlot(ctx context.Context, replication *pgconn.PgConn, after change.Position) error {
	name, standbyName := s.config.SlotName, s.config.SlotName+slot.StandbySuffix
	standbySlot, err := readSlotState(ctx, replication, standbyName)
	if err != nil || standbySlot.invalidation == missingSlotReason {
		return err
	}
	_, ownErr := checkSlot(ctx, replication, name, after)
	if ownErr != nil && !errors.Is(ownErr, change.ErrGap) {
		return ownErr
	}
	session := primary.NewSession(s.config.PrimaryDSN)
	defer session.Close()
	return session.Run(ctx, startTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		if ownErr != nil && standbySlot.invalidation == "" && standbySlot.confirmed != 0 && standbySlot.confirmed <= after {
			if err := slot.Drop(ctx, conn, name); err != nil {
				return err
			}
			if _, err := conn.Exec(ctx, "SELECT pg_copy_logical_replication_slot($1, $2)", standbyName, name); err != nil {
				return fmt.Errorf("copy replication slot %s: %w", standbyName, err)
			}
			ownErr = nil
		}
		if ownErr == nil {
			if err := enableFailover(ctx, replication, conn, name); err != nil {
				return err
			}
		}
		return slot.Drop(ctx, conn, standbyName)
	})
}

// enableFailover lets standbys synchronize a slot that was copied, if the server supports that.
func enableFailover(ctx context.Context, replication *pgconn.PgConn, conn *pgx.Conn, name string) error {
	var lacksFailover bool
	err := conn.QueryRow(ctx, "SELECT (to_jsonb(s) ->> 'failover')::bool IS FALSE FROM pg_replication_slots s WHERE slot_name = $1", name).Scan(&lacksFailover)
	if err == nil && lacksFailover {
		err = replication.Exec(ctx, fmt.Sprintf(`ALTER_REPLICATION_SLOT "%s" (FAILOVER true)`, name)).Close()
	}
	if err != nil {
		return fmt.Errorf("enable failover for replication slot %s: %w", name, err)
	}
	return nil
}
