package scan

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
)

// The planner evaluates parts of a table's index and statistics expressions as the current user, and the table's owner
// can add such an expression while a scan holds its lock. So the primary plans no query on a table with more privileges
// than its owner has. SET ROLE would not do that, because the owner's code can undo it.

// ownerFunctionSQL wraps the query %[1]s in a SECURITY DEFINER function of the role %[2]s, in which no code can change the role.
// The view reads with this session's privileges, so neither REVOKE nor FORCE ROW LEVEL SECURITY hides rows. Nothing is committed.
const ownerFunctionSQL = `
SELECT set_config('session_replication_role', 'replica', true) WHERE current_setting('is_superuser')::boolean;
SELECT set_config('restrict_nonsystem_relation_kind', '', true) WHERE current_setting('restrict_nonsystem_relation_kind', true) <> '';
SET LOCAL slipstream.is_scan = on;
CREATE TEMPORARY VIEW slipstream_range AS %[1]s;
GRANT SELECT ON pg_temp.slipstream_range TO %[2]s;
CREATE FUNCTION pg_temp.slipstream_read_range() RETURNS SETOF pg_temp.slipstream_range STABLE SECURITY DEFINER SET work_mem = '64MB'
BEGIN ATOMIC SELECT * FROM pg_temp.slipstream_range; END;
ALTER FUNCTION pg_temp.slipstream_read_range() OWNER TO %[2]s`

// ownerSQL selects the version of a table, its owner, whether that role has this session's privileges, and whether
// one of the expressions that the planner evaluates depends on a function, operator or type that a user has defined. An enum has no code.
const ownerSQL = `
SELECT ` + versionExpression + `, relowner::regrole::text, pg_get_userbyid(relowner) = current_user OR (SELECT rolsuper FROM pg_roles WHERE oid = relowner), EXISTS (
    SELECT FROM (SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = c.oid
        UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = c.oid) o(classid, objid) JOIN pg_depend d USING (classid, objid)
    WHERE d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
      AND NOT EXISTS (SELECT FROM pg_type t WHERE d.refclassid = t.tableoid AND t.oid = d.refobjid
          AND 'e' IN (t.typtype, (SELECT element.typtype FROM pg_type element WHERE element.oid = t.typelem AND element.typarray = t.oid)))
      AND NOT EXISTS (SELECT FROM pg_depend e WHERE e.classid = d.refclassid AND e.objid = d.refobjid AND e.deptype = 'e'))
FROM pg_class c WHERE c.oid = $1`

// prepareRestrictedQuery returns a query with the result of query, which reads table, that runs no user's code with this session's privileges.
func (r *Reader) prepareRestrictedQuery(ctx context.Context, table *Table, query string) (string, error) {
	// Parsing takes the lock that keeps the owner from changing. LOCK TABLE rejects a materialized view.
	if _, err := r.conn.PgConn().Prepare(ctx, "", "SELECT FROM ONLY "+table.QualifiedName(), nil); err != nil {
		return "", err
	}
	var version, owner string
	var isOwnerPrivileged, hasUserCode bool
	err := r.snapshot.observer.queryRow(ctx, []any{&version, &owner, &isOwnerPrivileged, &hasUserCode}, ownerSQL, table.SourceOID)
	if errors.Is(err, pgx.ErrNoRows) || err == nil && version != table.version {
		return "", ErrTableChanged
	} else if err != nil || isOwnerPrivileged {
		return query, err
	}
	r.hasWritten = true
	_, err = r.conn.Exec(ctx, "SAVEPOINT locked;"+fmt.Sprintf(ownerFunctionSQL, query, owner))
	switch {
	case !schema.IsDefinitionFailure(err):
		return "SELECT * FROM pg_temp.slipstream_read_range()", err
	case hasUserCode:
		return "", fmt.Errorf("an index or statistics object has user-defined code, which needs a temporary function of the table's owner %s: %w", owner, err)
	}
	// A role that is no superuser can lack the privileges for the function, or an event trigger can reject it.
	_, err = r.conn.Exec(ctx, "ROLLBACK TO locked")
	return query, err
}

// endRead releases the locks of a read. After prepareRestrictedQuery it also releases the transaction ID, which delays
// the creation of slots, and discards the prepared statements, which the owner's code can have replaced.
func (r *Reader) endRead(ctx context.Context) error {
	if !r.hasWritten {
		_, err := r.conn.Exec(ctx, "ROLLBACK TO unlocked")
		return err
	}
	if _, err := r.conn.Exec(ctx, "ROLLBACK; "+r.snapshot.formatReaderSQL()); err != nil {
		return err
	}
	r.hasWritten = false
	return r.conn.DeallocateAll(ctx)
}
