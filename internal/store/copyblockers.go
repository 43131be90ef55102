package store

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres"
	"slipstream/internal/schema/tablestate"
)

// ConnectForCopy is ConnectSuperuser for a session that empties, fills or indexes a table which is not ready.
func ConnectForCopy(ctx context.Context, server *postgres.Server, database string) (*pgx.Conn, error) {
	return ConnectSuperuser(ctx, server, database, map[string]string{"application_name": copyApplicationName})
}

// CopyBlocker is a session outside apply for whose lock a session of ConnectForCopy, or of an auxiliary Store, waits.
type CopyBlocker struct {
	ProcessID uint32
	// IsMaintenance is set for a vacuum, an analysis, and the concurrent build or drop of an index.
	IsMaintenance bool
}

const listCopyBlockersSQL = `
WITH own AS (SELECT * FROM pg_stat_get_activity(NULL) WHERE starts_with(application_name, $1) AND usesysid = current_user::regrole)
SELECT holder, EXISTS (SELECT FROM pg_locks WHERE pid = holder AND mode = 'ShareUpdateExclusiveLock') FROM (
	SELECT unnest(pg_blocking_pids(pid)) FROM own WHERE application_name <> $1 AND wait_event = 'relation'
	EXCEPT SELECT pid FROM own) blocking(holder)`

// ListCopyBlockers takes a connection of ConnectSuperuser.
func ListCopyBlockers(ctx context.Context, conn *pgx.Conn) ([]CopyBlocker, error) {
	rows, _ := conn.Query(ctx, listCopyBlockersSQL, applicationName) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[CopyBlocker])
}

// TerminateMaintenance ends the sessions outside apply that vacuum or analyze one of tables, or build or drop one of its indexes. Their work starts again later.
func TerminateMaintenance(ctx context.Context, conn *pgx.Conn, tables []tablestate.Table) error {
	var storeOIDs []uint32
	for _, table := range tables {
		storeOIDs = append(storeOIDs, table.StoreOID)
	}
	_, err := conn.Exec(ctx, `SELECT pg_terminate_backend(pid, timeout => 2000) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation = ANY ($1) AND mode = 'ShareUpdateExclusiveLock' AND granted AND pid <> pg_backend_pid() AND NOT starts_with(application_name, $2)`,
		storeOIDs, applicationName)
	return err
}
