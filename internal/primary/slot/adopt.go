package slot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// Kind says which slots a relay without a log can take over. Its SQL is on pg_replication_slots s, and $1 is the relay's own slot.
type Kind struct{ conditionSQL, orderSQL, copyFunction string }

var (
	// PhysicalSlot prefers the slot that retains the most WAL.
	PhysicalSlot = Kind{"slot_type = 'physical'", "restart_lsn, slot_name <> $1", "pg_copy_physical_replication_slot"}
	// LogicalSlot excludes a slot that would take long to catch up, and one that can predate the publication:
	// it would omit the earlier rows of a transaction that is still open.
	LogicalSlot = Kind{`plugin = 'pgoutput' AND database = current_database() AND pg_current_wal_lsn() - confirmed_flush_lsn < 2 ^ 30
		AND (SELECT bool_and(age(p.xmin) > age(s.catalog_xmin)) FROM pg_publication p WHERE ` + IsStreamedPublicationSQL + `)`,
		"slot_name <> $1, restart_lsn DESC", "pg_copy_logical_replication_slot"}
)

// Adopt makes name a free slot that covers the transactions that are open, as a new one would not. It keeps the
// slot of that name or copies that of another running relay. If neither is usable it drops the slot and returns false.
func Adopt(ctx context.Context, conn *pgx.Conn, name string, kind Kind) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, DropTimeout)
	defer cancel()
	var original string
	for isActive := true; isActive; {
		err := conn.QueryRow(ctx, `SELECT slot_name::text, CASE WHEN slot_name = $1 AND active THEN pg_terminate_backend(active_pid) IS NOT NULL ELSE false END
			FROM (SELECT * FROM pg_replication_slots s
			      WHERE (slot_name = $1 OR active AND slot_name ~ '^`+Prefix+`[0-9a-f]{12}$') AND NOT temporary
			        AND wal_status IN ('reserved', 'extended') AND to_jsonb(s) ->> 'invalidation_reason' IS NULL AND `+kind.conditionSQL+`
			      ORDER BY `+kind.orderSQL+` LIMIT 1) chosen`, name).Scan(&original, &isActive)
		switch {
		case errors.Is(err, pgx.ErrNoRows):
			return false, Drop(ctx, conn, name)
		case err != nil:
			return false, fmt.Errorf("find a replication slot for %q to continue: %w", name, err)
		case isActive:
			time.Sleep(dropSlotRetryInterval)
		}
	}
	if original == name {
		return true, nil
	}
	if err := Drop(ctx, conn, name); err != nil {
		return false, err
	}
	// The server refuses the copy if the original is dropped or invalidated meanwhile. A new slot serves then.
	if _, err := conn.Exec(ctx, "SELECT "+kind.copyFunction+"($1, $2)", original, name); err != nil {
		return false, Drop(ctx, conn, name)
	}
	return true, nil
}
