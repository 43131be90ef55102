package scan

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
)

// The planner evaluates parts of a table's index and statistics expressions as the current user, and the table's owner
// can add such an expression while a scan holds its lock. So the primary plans no query on a table with more privileges
// than its owner has. SET ROLE would not do that, because the owner's code can undo it.

// scanDDLSettingsSQL precedes the DDL of a read. Nothing of it is committed.
const scanDDLSettingsSQL = `SAVEPOINT locked;
SELECT set_config('session_replication_role', 'replica', true) WHERE current_setting('is_superuser')::boolean;
SELECT set_config('restrict_nonsystem_relation_kind', '', true) WHERE current_setting('restrict_nonsystem_relation_kind', true) <> '';
SET LOCAL slipstream.is_scan = on;`

// rangeViewSQL binds the query %[2]s to its table, by a view in the schema %[1]s.
// The view reads with this session's privileges, so neither REVOKE nor FORCE ROW LEVEL SECURITY hides rows.
const rangeViewSQL = "CREATE VIEW %[1]s.slipstream_range AS %[2]s;"

// ownerFunctionSQL wraps that view in a SECURITY DEFINER function of the role %[2]s, in which no code can change the role.
const ownerFunctionSQL = `
GRANT SELECT ON %[1]s.slipstream_range TO %[2]s;
CREATE FUNCTION %[1]s.slipstream_read_range() RETURNS SETOF %[1]s.slipstream_range STABLE SECURITY DEFINER
BEGIN ATOMIC SELECT * FROM %[1]s.slipstream_range; END;
ALTER FUNCTION %[1]s.slipstream_read_range() OWNER TO %[2]s`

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

// isSchemaOwnerPrivilegedSQL tests whether only a role with this session's privileges can rename the schema of a table.
const isSchemaOwnerPrivilegedSQL = `SELECT rolsuper OR rolname = current_user FROM pg_roles WHERE oid = (
    SELECT CASE nspowner WHEN 'pg_database_owner'::regrole THEN (SELECT datdba FROM pg_database WHERE datname = current_database()) ELSE nspowner END
    FROM pg_namespace WHERE oid = (SELECT relnamespace FROM pg_class WHERE oid = $1))`

// prepareRestrictedQuery returns a query with the result of query, which reads table, that runs no user's code with this session's privileges.
func (r *Reader) prepareRestrictedQuery(ctx context.Context, table *Table, query string) (string, error) {
	// Parsing takes the lock that keeps the owner from changing. LOCK TABLE rejects a materialized view.
	if _, err := r.conn.PgConn().Prepare(ctx, "", "SELECT FROM ONLY "+table.QualifiedName(), nil); err != nil {
		return "", err
	}
	var version, owner string
	var isOwnerPrivileged, hasUserCode, isSchemaOwnerPrivileged bool
	err := r.snapshot.observer.queryRow(ctx, []any{&version, &owner, &isOwnerPrivileged, &hasUserCode, &isSchemaOwnerPrivileged},
		"SELECT *, ("+isSchemaOwnerPrivilegedSQL+") FROM ("+ownerSQL+") owned", table.SourceOID)
	if errors.Is(err, pgx.ErrNoRows) || err == nil && version != table.version {
		return "", ErrTableChanged
	} else if err != nil || isOwnerPrivileged && isSchemaOwnerPrivileged {
		return query, err
	}
	r.hasWritten = true
	// If this role or the owner lacks TEMPORARY, a new schema holds the objects.
	newSchema := "slipstream_scan_" + strings.ToLower(rand.Text())
	for _, target := range []struct{ schemaName, setupSQL string }{
		{"pg_temp", ""}, {newSchema, fmt.Sprintf("CREATE SCHEMA %[1]s; GRANT CREATE ON SCHEMA %[1]s TO %[2]s;", newSchema, owner)},
	} {
		definitionSQL, restrictedQuery := fmt.Sprintf(rangeViewSQL, target.schemaName, query), "TABLE "+target.schemaName+".slipstream_range"
		if !isOwnerPrivileged {
			// A function in the select list streams its rows. One in FROM would write them to a temporary file.
			definitionSQL += fmt.Sprintf(ownerFunctionSQL, target.schemaName, owner)
			restrictedQuery = "SELECT (result).* FROM (SELECT " + target.schemaName + ".slipstream_read_range() OFFSET 0) streamed(result)"
		}
		if _, err = r.conn.Exec(ctx, scanDDLSettingsSQL+target.setupSQL+definitionSQL); err == nil {
			return restrictedQuery, r.checkViewTarget(ctx, target.schemaName, table)
		} else if !pgclient.IsDefinitionFailure(err) {
			return "", err
		}
		if _, err := r.conn.Exec(ctx, "ROLLBACK TO locked"); err != nil {
			return "", err
		}
	}
	// An event trigger can reject the commands of a role that is no superuser, or that role is no member of the owner.
	if hasUserCode && !isOwnerPrivileged {
		return "", fmt.Errorf("an index or statistics object has user-defined code, which needs a temporary function of the table's owner %s: %w", owner, err)
	}
	return query, nil
}

// checkViewTarget returns ErrTableChanged if an exchange of two schemas' names has bound the view of rangeViewSQL to another table.
func (r *Reader) checkViewTarget(ctx context.Context, schemaName string, table *Table) error {
	var isBound bool
	if err := r.conn.QueryRow(ctx, `SELECT $2::oid IN (SELECT refobjid FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass)
		FROM pg_rewrite r WHERE ev_class = $1::text::regclass`, schemaName+".slipstream_range", table.SourceOID).Scan(&isBound); err != nil || isBound {
		return err
	}
	return ErrTableChanged
}

// classifyReadError adds ErrTableUnreadable to an error that lies in the privileges on table or in the expressions that the planner evaluates.
func classifyReadError(table *Table, err error) error {
	const insufficientPrivilege = "42501"
	switch serverError, isServerError := errors.AsType[*pgconn.PgError](err); {
	case !isServerError:
		return err
	case table.hasExpressions && (pgclient.IsRowFailure(err) || serverError.Routine == "exec_stmt_raise"):
		return fmt.Errorf("%w, whose index and statistics expressions are evaluated as its owner: %w", ErrTableUnreadable, err)
	case serverError.Code == insufficientPrivilege && (pgclient.IsRowFailure(err) || serverError.File == "rls.c"):
		return fmt.Errorf("%w: %w", ErrTableUnreadable, err)
	}
	return err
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
