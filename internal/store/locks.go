package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
)

// listLockWaitsSQL leaves out the locks that are released within a statement, such as relation
// extension. It avoids pg_locks, which scans the whole lock table while it keeps every backend out of it.
// $1 replaces the process ID 0 of a prepared transaction.
const listLockWaitsSQL = `
SELECT pid, unnest(array_replace(pg_blocking_pids(pid), 0, $1)) FROM pg_stat_get_activity(NULL)
WHERE wait_event_type = 'Lock' AND wait_event IN ('transactionid', 'tuple', 'relation', 'object', 'virtualxid', 'advisory')`

// ListLockWaits implements apply.Store.
func (s *Store) ListLockWaits(ctx context.Context) ([]apply.LockWait, error) {
	rows, _ := s.control.Query(ctx, listLockWaitsSQL, apply.PreparedHolder) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[apply.LockWait])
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
