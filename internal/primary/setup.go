package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/schema"
)

// Names of the objects that set-up creates and that the sources read.
const (
	SchemaName        = "slipstream"
	PublicationName   = "slipstream"
	HeartbeatTable    = "heartbeat"
	SchemaChangeTable = "schema_change"
)

const (
	lockAttemptCount  = 5
	lockRetryInterval = time.Second
)

// beginSQL serializes set-ups and teardowns with an advisory lock, whose key is "slipstrm" in
// ASCII. Its short lock_timeout keeps application queries from queueing behind a waiting
// statement, and expires before the default deadlock_timeout could cancel one of them.
const beginSQL = `BEGIN;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL synchronous_commit = local;
SET LOCAL lock_timeout = '30s';
SELECT pg_advisory_xact_lock(8317138479132275309);
SET LOCAL lock_timeout = '500ms';
`

const createObjectsSQL = `
DO $setup$
DECLARE
    schema_owner name;
    grantee text;
BEGIN
    -- The owner of the schema could forge heartbeats and replace the event triggers' functions.
    SELECT r.rolname INTO schema_owner
    FROM pg_namespace n JOIN pg_roles r ON r.oid = n.nspowner
    WHERE n.nspname = 'slipstream' AND r.rolname <> current_user AND NOT r.rolsuper;
    IF FOUND THEN
        RAISE EXCEPTION 'schema slipstream exists and belongs to role %, which is neither % nor a superuser', schema_owner, current_user
            USING ERRCODE = 'duplicate_schema', HINT = 'Rename or drop that schema.';
    END IF;

    IF to_regnamespace('slipstream') IS NULL THEN
        CREATE SCHEMA slipstream;
    END IF;
    IF to_regclass('slipstream.heartbeat') IS NULL OR to_regclass('slipstream.watermark') IS NULL THEN
        CREATE TABLE IF NOT EXISTS slipstream.heartbeat (relay text PRIMARY KEY, nonce uuid NOT NULL);
        CREATE TABLE IF NOT EXISTS slipstream.watermark (
            relay text PRIMARY KEY, id uuid NOT NULL DEFAULT gen_random_uuid(), counter bigint NOT NULL DEFAULT 0);
        -- Undo ALTER DEFAULT PRIVILEGES.
        FOR grantee IN
            SELECT CASE acl.grantee WHEN 0 THEN 'PUBLIC' ELSE acl.grantee::regrole::text END
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, aclexplode(c.relacl || n.nspacl) acl
            WHERE c.oid IN ('slipstream.heartbeat'::regclass, 'slipstream.watermark'::regclass) AND acl.grantee NOT IN (c.relowner, n.nspowner)
        LOOP
            EXECUTE format('REVOKE ALL ON slipstream.heartbeat, slipstream.watermark FROM %s', grantee);
            EXECUTE format('REVOKE ALL ON SCHEMA slipstream FROM %s', grantee);
        END LOOP;
    END IF;
END
$setup$;
`

// SetupSQL returns the script that Setup runs.
func SetupSQL() string { return wrapInTransaction(createObjectsSQL + schema.InstallSQL()) }

// Setup creates the schema slipstream, its tables, the publication and the event triggers in one
// transaction. It is idempotent, and several relays may call it at once.
func Setup(ctx context.Context, dsn string) error {
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer Close(conn)
	if err := runScript(ctx, conn, SetupSQL()); err != nil {
		return fmt.Errorf("set up the primary: %w", err)
	}
	return nil
}

func wrapInTransaction(statements string) string { return beginSQL + statements + "\nCOMMIT;\n" }

// runScript runs a script from wrapInTransaction, again if it could not get a lock.
func runScript(ctx context.Context, conn *pgx.Conn, script string) error {
	for attempt := 1; ; attempt++ {
		err := conn.PgConn().Exec(ctx, script).Close()
		if !HasErrorCode(err, codeLockNotAvailable, codeDeadlockDetected) {
			return err
		}
		if attempt == lockAttemptCount {
			return fmt.Errorf("another session held a conflicting lock during %d attempts (see pg_locks): %w", attempt, err)
		}
		if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
		if !notify.Sleep(ctx, lockRetryInterval) {
			return ctx.Err()
		}
	}
}
