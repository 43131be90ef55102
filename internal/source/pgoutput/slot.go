package pgoutput

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const (
	pluginName        = "pgoutput"
	missingSlotReason = "it does not exist"
	// failoverMajorVersion is the first version that synchronizes slots to standbys.
	failoverMajorVersion = 17

	// slotReleaseTimeout is how long Run waits for the walsender of a closed connection to exit.
	slotReleaseTimeout      = 2 * time.Second
	slotReleasePollInterval = 20 * time.Millisecond
)

// serverState is the state of the primary just before replication starts.
type serverState struct {
	// startTime identifies the running server.
	startTime string
	// snapshotXmax is greater than the id of every completed transaction.
	snapshotXmax  uint32
	flushPosition change.Position
}

// slotState is a row of pg_replication_slots.
type slotState struct {
	// invalidation is why the slot cannot be used again, or empty.
	invalidation string
	// activePID is the process that uses the slot, or empty.
	activePID string
	confirmed change.Position
}

// queryRows runs one statement with the simple protocol.
func queryRows(ctx context.Context, conn *pgconn.PgConn, sql string) ([][][]byte, error) {
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[0].Rows, nil
}

func readServerState(ctx context.Context, conn *pgconn.PgConn) (serverState, error) {
	rows, err := queryRows(ctx, conn, `
		SELECT extract(epoch FROM pg_postmaster_start_time()), pg_snapshot_xmax(pg_current_snapshot()), pg_current_wal_flush_lsn()`)
	if err != nil {
		return serverState{}, fmt.Errorf("read the primary's state: %w", err)
	}
	xmax, xmaxErr := strconv.ParseUint(string(rows[0][1]), 10, 64)
	flushPosition, positionErr := change.ParsePosition(string(rows[0][2]))
	return serverState{startTime: string(rows[0][0]), snapshotXmax: uint32(xmax), flushPosition: flushPosition}, errors.Join(xmaxErr, positionErr)
}

func readSlotState(ctx context.Context, conn *pgconn.PgConn, name string) (slotState, error) {
	// Older versions have no column invalidation_reason.
	rows, err := queryRows(ctx, conn, fmt.Sprintf(`
		SELECT CASE WHEN plugin IS DISTINCT FROM '%s' OR database <> current_database()
		                THEN 'it belongs to another source or database'
		            WHEN wal_status = 'lost' THEN 'its WAL was removed; see max_slot_wal_keep_size'
		            ELSE to_jsonb(s) ->> 'invalidation_reason' END,
		       active_pid, coalesce(confirmed_flush_lsn, '0/0')
		FROM pg_replication_slots s WHERE slot_name = '%s'`, pluginName, name))
	if err != nil {
		return slotState{}, fmt.Errorf("read replication slot %s: %w", name, err)
	}
	if len(rows) == 0 {
		return slotState{invalidation: missingSlotReason}, nil
	}
	confirmed, err := change.ParsePosition(string(rows[0][2]))
	return slotState{invalidation: string(rows[0][0]), activePID: string(rows[0][1]), confirmed: confirmed}, err
}

// checkSlot returns the slot's confirmed position if the slot is free and can deliver every commit
// after after. The server would silently start at a later confirmed position.
func checkSlot(ctx context.Context, conn *pgconn.PgConn, name string, after change.Position) (change.Position, error) {
	for deadline := time.Now().Add(slotReleaseTimeout); ; time.Sleep(slotReleasePollInterval) {
		slot, err := readSlotState(ctx, conn, name)
		switch {
		case err != nil:
			return 0, err
		case slot.invalidation != "":
			return 0, fmt.Errorf("%w: replication slot %s is unusable: %s", change.ErrGap, name, slot.invalidation)
		case slot.confirmed > after:
			return 0, fmt.Errorf("%w: replication slot %s is confirmed through %s, but the log ends at %s", change.ErrGap, name, slot.confirmed, after)
		case slot.activePID == "":
			return slot.confirmed, nil
		case time.Now().After(deadline):
			return 0, fmt.Errorf("replication slot %s is in use by process %s of the primary", name, slot.activePID)
		}
	}
}

// createSlot waits for every transaction that has written and is still open.
func (s *logicalSource) createSlot(ctx context.Context, conn *pgconn.PgConn) error {
	notice := time.AfterFunc(slotCreationLogDelay, func() {
		s.config.Logger.Info("slot creation waits for open write transactions on the primary to end; see pg_stat_activity and pg_prepared_xacts",
			"slot", s.config.SlotName)
	})
	defer notice.Stop()
	options := "NOEXPORT_SNAPSHOT"
	if primary.GetMajorVersion(conn) >= failoverMajorVersion {
		options = "(SNAPSHOT 'nothing', FAILOVER true)"
	}
	command := fmt.Sprintf(`CREATE_REPLICATION_SLOT "%s" LOGICAL %s %s`, s.config.SlotName, pluginName, options)
	if _, err := conn.Exec(ctx, command).ReadAll(); err != nil {
		return fmt.Errorf("create replication slot %s: %w", s.config.SlotName, err)
	}
	return nil
}
