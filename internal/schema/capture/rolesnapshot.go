package capture

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// RoleSnapshot identifies the roles that a snapshot of the primary sees.
type RoleSnapshot struct {
	// Hash changes with a role, a membership, a privilege on a parameter, the database's row and Slipstream's event triggers. It is empty if the roles are unknown.
	Hash    string
	NextXID uint32
	// RunningXIDs also has the visible transactions that still hold their lock. Those may not have sent their invalidations, on which ProbeCatalogs relies.
	RunningXIDs []uint32
}

// Includes reports whether the snapshot sees the committed transaction xid.
func (s RoleSnapshot) Includes(xid uint32) bool {
	return int32(xid-s.NextXID) < 0 && !slices.Contains(s.RunningXIDs, xid)
}

// roleSnapshotSQL needs no object of set-up, because an upgraded relay streams before that. %s selects a text for each role.
const roleSnapshotSQL = `
SELECT (SELECT sum(hashtextextended(version COLLATE "C", 0))::text FROM (%s
        UNION ALL SELECT concat_ws(' ', roleid, member, xmin) FROM pg_auth_members
        UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')
        UNION ALL SELECT concat_ws(' ', 'database', xmin) FROM pg_database WHERE datname = current_database()) v(version)),
    pg_snapshot_xmax(s)::xid, ARRAY(SELECT pg_snapshot_xip(s)::xid UNION ALL SELECT transactionid FROM pg_locks WHERE locktype = 'transactionid' AND granted)
FROM pg_current_snapshot() s`

// ReadRoleSnapshot takes a snapshot.
func ReadRoleSnapshot(ctx context.Context, primary *pgx.Conn) (snapshot RoleSnapshot, _ error) {
	rolesSQL := "SELECT concat_ws(' ', oid, rolname, rolsuper, rolinherit, rolbypassrls) FROM pg_roles"
	if primary.PgConn().ParameterStatus("is_superuser") == "on" { // A row version also reveals a change that was undone.
		rolesSQL = "SELECT concat_ws(' ', oid, xmin) FROM pg_authid"
	}
	if !strings.HasPrefix(primary.PgConn().ParameterStatus("server_version"), "14") {
		rolesSQL += " UNION ALL SELECT concat_ws(' ', 'parameter', oid, xmin) FROM pg_parameter_acl"
	}
	if err := primary.QueryRow(ctx, fmt.Sprintf(roleSnapshotSQL, rolesSQL)).Scan(&snapshot.Hash, &snapshot.NextXID, &snapshot.RunningXIDs); err != nil {
		return snapshot, fmt.Errorf("read the versions of the roles: %w", err)
	}
	return snapshot, nil
}
