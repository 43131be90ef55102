package primary

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// A dump contains the objects of set-up, so its restore would fail if a relay created them first.

// MaxRestorePause is the time for which a restore that has removed the event triggers can be idle before a relay repairs them.
const MaxRestorePause = 15 * time.Minute

// isDumpStatementSQL is a condition on a row of pg_stat_activity.
const isDumpStatementSQL = `(query ~ '^((DROP|CREATE|ALTER|COMMENT|GRANT|REVOKE|SECURITY|SET default_\w+|SET SESSION AUTHORIZATION) |SELECT (\* FROM )?pg_catalog\.|COPY \S+\..* FROM stdin;)'
	-- Ordinary jobs insert too. A restore does so before it has created any key.
	OR application_name = 'psql' AND starts_with(query, 'INSERT INTO ')
	   AND EXISTS (SELECT FROM pg_tables WHERE (schemaname, tablename) = ('slipstream', 'heartbeat') AND NOT hasindexes))`

const describeSessionSQL = `SELECT coalesce(min(format('%s (process %s)', coalesce(nullif(application_name, ''), 'a restore'), pid)), '') FROM pg_stat_activity
	WHERE datname = current_database() AND `

// FindRestoreSQL is the query of FindRestore.
const FindRestoreSQL = describeSessionSQL + `(application_name = 'pg_restore'
	OR application_name = 'psql' AND (state = 'active' OR state_change > now() - interval '1 s') AND ` + isDumpStatementSQL + `)`

// isApplicationStatementSQL holds for the statements of isDumpStatementSQL that no dump has, and that monitoring and applications repeat without end.
// A dump calls few functions, has no temporary object, and qualifies the name of each table.
const isApplicationStatementSQL = `(query ~ '^SELECT (\* FROM )?pg_catalog\.(?!set_config\(.search_path., .., |setval\(|lo_|lowrite\(|pg_restore_)'
	OR query ~ '^(CREATE (GLOBAL |LOCAL )?TEMP|\w+ (UNLOGGED )?(TABLE|VIEW) (IF (NOT )?EXISTS )?(ONLY )?(?!IF |ONLY )(pg_temp\.|(\w+|"[^"]+")[\s;(,]))')`

// A restore drops all event triggers first, in the reverse order of their names, and creates them last, in that order.
// Each statement of a dump ends with a semicolon, and none has CASCADE after DROP.
const findPausedRestoreSQL = describeSessionSQL + `pid <> pg_backend_pid() AND (state = 'active' OR state_change > now() - $1::interval)
	AND (query ~ ';\s*$' OR application_name = 'psql' OR octet_length(query) >= pg_size_bytes(current_setting('track_activity_query_size')) - 4)
	AND query !~* '^DROP .*\mCASCADE\M' AND ` + isDumpStatementSQL + ` AND NOT ` + isApplicationStatementSQL + `
	AND (SELECT count(*) = 0 OR count(*) < 4 AND query ~ '^\w+ EVENT TRIGGER (IF EXISTS )?"0_slipstream_'
			AND max(evtname) = '0_slipstream_' || ('{ddl_command_end,ddl_command_start,sql_drop}'::text[])[count(*)]
		FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_'))`

// FindRestore names a session that seems to be restoring a dump into the database, or returns "".
func FindRestore(ctx context.Context, conn *pgx.Conn) (session string, err error) {
	err = conn.QueryRow(ctx, FindRestoreSQL).Scan(&session)
	return session, err
}

// FindUnfinishedRestore is FindRestore during an interruption of capture, which began at most interruptionAge ago. It also finds a restore
// that waits for its input or has another application_name, if the event triggers are as only a restore leaves them.
func FindUnfinishedRestore(ctx context.Context, conn *pgx.Conn, interruptionAge time.Duration) (session string, err error) {
	if session, err = FindRestore(ctx, conn); err != nil || session != "" {
		return session, err
	}
	err = conn.QueryRow(ctx, findPausedRestoreSQL, min(interruptionAge, MaxRestorePause)).Scan(&session)
	return session, err
}
