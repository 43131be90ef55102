package capture

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// RoleSnapshot identifies the roles that a snapshot of the primary sees.
type RoleSnapshot struct {
	// Hash changes with a role, a membership, the database's owner, and the set of roles that own objects, from
	// which REASSIGN OWNED removes one. So it does with Slipstream's event triggers. It is empty if the roles are unknown.
	Hash        string
	NextXID     uint32
	RunningXIDs []uint32
	// LacksCatalogWrite is set if a commit that is not visible yet has written a catalog that AuditCatalogs reads,
	// or has rewritten a published table without an event trigger. Most other DDL does not set it.
	LacksCatalogWrite bool
}

// roleSnapshotSQL needs no object of set-up, because an upgraded relay streams before that. %s selects a text for each role.
const roleSnapshotSQL = `
SELECT (SELECT sum(hashtextextended(version COLLATE "C", 0))::text FROM (%s
        UNION ALL SELECT concat_ws(' ', roleid, member, xmin) FROM pg_auth_members
        UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')
        UNION ALL SELECT concat_ws(' ', 'database', xmin, ARRAY(SELECT DISTINCT refobjid FROM pg_shdepend
            WHERE dbid = d.oid AND deptype = 'o' AND classid = ANY ('{pg_class,pg_proc,pg_namespace}'::regclass[]::oid[]) AND objid NOT IN (
                SELECT t.objid FROM pg_namespace n, LATERAL (SELECT objid FROM pg_depend WHERE refclassid = n.tableoid AND refobjid = n.oid OFFSET 0) t
                WHERE nspname LIKE 'pg\_temp\_%%') ORDER BY 1))
        FROM pg_database d WHERE datname = current_database()) v(version)),
    pg_snapshot_xmax(s)::xid, ARRAY(SELECT pg_snapshot_xip(s)::xid) FROM pg_current_snapshot() s`

// invisibleWritesSQL selects whether transaction $1, or one that waits for a synchronous standby, has written a catalog of roles, and an audited one.
// A rewrite keeps no lock on a catalog, but one on the row type of its transient table, unlike TRUNCATE. An event trigger would have written schema_change.
const invisibleWritesSQL = `WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted),
invisible AS MATERIALIZED (SELECT * FROM held WHERE database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND (virtualtransaction = ANY (ARRAY(SELECT virtualtransaction FROM held WHERE transactionid = $1::xid))
        OR pid = ANY (ARRAY(SELECT a.pid FROM pg_stat_activity a WHERE wait_event = 'SyncRep'))))
SELECT written && '{pg_authid,pg_auth_members,pg_database,pg_event_trigger}'::regclass[]::oid[],
    written && '{pg_class,pg_attribute,pg_index,pg_proc,pg_type,pg_constraint,pg_operator,pg_collation,pg_namespace,pg_rewrite,pg_inherits,
        pg_policy,pg_publication_rel,pg_enum,pg_extension,pg_cast,pg_ts_dict,pg_ts_config,pg_ts_config_map}'::regclass[]::oid[]
    OR EXISTS (SELECT virtualtransaction FROM invisible WHERE mode = 'AccessExclusiveLock' AND classid = 'pg_type'::regclass
        INTERSECT SELECT virtualtransaction FROM invisible WHERE mode = 'AccessExclusiveLock' AND EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = relation)
        EXCEPT SELECT virtualtransaction FROM invisible WHERE relation = to_regclass('slipstream.schema_change'))
FROM (SELECT ARRAY(SELECT relation FROM invisible WHERE mode = 'RowExclusiveLock') OFFSET 0) locks(written)`

// ReadRoleSnapshot takes a snapshot. invisibleXID, unless it is 0, has its commit record but may not be visible yet,
// as while it waits for a synchronous standby. If it, or another transaction in that wait, is still changing a role, Hash is empty.
func ReadRoleSnapshot(ctx context.Context, primary *pgx.Conn, invisibleXID uint32) (snapshot RoleSnapshot, _ error) {
	var writesRoles bool
	if invisibleXID != 0 {
		// A transaction releases its locks after it has become visible.
		if err := primary.QueryRow(ctx, invisibleWritesSQL, invisibleXID).Scan(&writesRoles, &snapshot.LacksCatalogWrite); err != nil {
			return snapshot, fmt.Errorf("read the locks of transaction %d: %w", invisibleXID, err)
		}
	}
	rolesSQL := "SELECT concat_ws(' ', oid, rolname, rolsuper, rolinherit, rolbypassrls) FROM pg_roles"
	if primary.PgConn().ParameterStatus("is_superuser") == "on" { // A row version also reveals a change that was undone.
		rolesSQL = "SELECT concat_ws(' ', oid, xmin) FROM pg_authid"
	}
	if err := primary.QueryRow(ctx, fmt.Sprintf(roleSnapshotSQL, rolesSQL)).Scan(&snapshot.Hash, &snapshot.NextXID, &snapshot.RunningXIDs); err != nil {
		return snapshot, fmt.Errorf("read the versions of the roles: %w", err)
	}
	if writesRoles {
		snapshot.Hash = ""
	}
	return snapshot, nil
}
