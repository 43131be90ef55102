package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
)

// listLockWaitsSQL leaves out the locks that are released within a statement, such as relation
// extension. It avoids pg_locks, which scans the whole lock table while it keeps every backend out of it.
// $1 replaces the process ID 0 of a prepared transaction.
const listLockWaitsSQL = `
SELECT pid, unnest(array_replace(pg_blocking_pids(pid), 0, $1)) FROM pg_stat_get_activity(NULL)
WHERE wait_event_type = 'Lock' AND wait_event IN ('transactionid', 'tuple', 'relation', 'object', 'virtualxid', 'advisory')`

// deadlockTimeout lets a prepared transaction commit that does not depend on the waiting session.
const deadlockTimeout = 200 * time.Millisecond

// hasDeadlockSQL finds a session of the store named $1 that has waited for $2 behind a foreign one, which waits for a prepared transaction of that store.
const hasDeadlockSQL = `
WITH locks AS MATERIALIZED (TABLE pg_locks), own AS (SELECT pid FROM pg_stat_get_activity(NULL) WHERE application_name = $1 AND usesysid = current_user::regrole)
SELECT EXISTS (SELECT FROM own JOIN locks waiting USING (pid), locks queued JOIN locks held USING (relation)
	WHERE now() - waiting.waitstart > $2 AND NOT queued.granted AND queued.pid = ANY (pg_blocking_pids(waiting.pid)) AND queued.pid NOT IN (TABLE own)
		AND held.pid IS NULL AND held.virtualtransaction IN (
			SELECT virtualtransaction FROM locks JOIN pg_prepared_xact() ON transaction = transactionid WHERE granted AND starts_with(gid, $1)))`

// ListLockWaits implements apply.Store. An auxiliary store fails if it is deadlocked with a schema change:
// the main engine cannot roll back its prepared transactions, and the server sees no cycle.
func (s *Store) ListLockWaits(ctx context.Context) ([]apply.LockWait, error) {
	rows, _ := s.control.Query(ctx, listLockWaitsSQL, apply.PreparedHolder) // CollectRows returns the error.
	waits, err := pgx.CollectRows(rows, pgx.RowToStructByPos[apply.LockWait])
	if !s.isAuxiliary() || !slices.ContainsFunc(waits, func(wait apply.LockWait) bool { return wait.Holder == apply.PreparedHolder }) {
		return waits, err
	}
	var hasDeadlock bool
	if err := s.control.QueryRow(ctx, hasDeadlockSQL, s.name, deadlockTimeout).Scan(&hasDeadlock); !hasDeadlock {
		return waits, err
	}
	return nil, fmt.Errorf("%w: it is deadlocked with a schema change", tablestate.ErrOutdatedCopy)
}

var _ apply.BlockerPredictor = (*Store)(nil)

// TakeUpcomingBlockers implements apply.BlockerPredictor.
func (s *Store) TakeUpcomingBlockers(ctx context.Context) ([]apply.SessionID, error) {
	payloads := s.runningSchemaChanges.Swap(nil)
	if payloads == nil {
		return nil, nil
	}
	return listBlockers(ctx, s.control, *payloads, nil)
}

// IsChangingSchema implements apply.BlockerPredictor.
func (s *Store) IsChangingSchema() bool { return s.runningSchemaChanges.Load() != nil }

// ListBlockers implements apply.DeferralStore.
func (s *Store) ListBlockers(ctx context.Context, reader apply.Session, payloads [][]byte, tables []change.TableID) ([]apply.SessionID, error) {
	return listBlockers(ctx, reader.(*session).conn, payloads, tables)
}

func listBlockers(ctx context.Context, conn *pgx.Conn, payloads [][]byte, truncated []change.TableID) ([]apply.SessionID, error) {
	relationOIDs, err := schema.ListLockedRelations(ctx, conn, payloads)
	if len(relationOIDs)+len(truncated) == 0 || err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, `SELECT DISTINCT pid FROM pg_locks WHERE granted AND pid IS NOT NULL AND relation IN (
		SELECT unnest($1::oid[]) UNION ALL SELECT store_oid FROM slipstream.table_state WHERE id = ANY ($2))`, relationOIDs, truncated) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[apply.SessionID])
}

// Interrupt implements apply.Store.
func (s *Store) Interrupt(ctx context.Context, id apply.SessionID) error {
	_, err := s.control.Exec(ctx, "SELECT pg_cancel_backend($1)", id)
	return err
}

// Terminate implements apply.Store.
func (s *Store) Terminate(ctx context.Context, id apply.SessionID) error {
	_, err := s.control.Exec(ctx, "SELECT pg_terminate_backend($1)", id)
	return err
}
