package setup

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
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

// SetupSQL returns the script that Setup runs.
func SetupSQL() string { return wrapInTransaction(capture.InstallSQL()) }

// Setup creates the schema slipstream, its tables, the publication and the event triggers in one
// transaction, or repairs them. It is idempotent, and several relays may call it at once. After a repair, call CloseGap.
func Setup(ctx context.Context, dsn string) error { return runSetup(ctx, dsn, SetupSQL()) }

// RepeatSetup is Setup after FindRestore has found nothing. It rolls back if a restore has begun meanwhile.
func RepeatSetup(ctx context.Context, dsn string) error { return repeatSetup(ctx, dsn, "") }

// RefreshSetup is RepeatSetup while capture works, as after VACUUM FULL. It is not urgent, so it gives way to any lock at once:
// it holds locks on catalogs, and a user's deadlock check that fell into a wait of its own would fail the user's statement.
func RefreshSetup(ctx context.Context, dsn string) error {
	return repeatSetup(ctx, dsn, "SET LOCAL lock_timeout = '1ms';\n")
}

func repeatSetup(ctx context.Context, dsn, settings string) error {
	return runSetup(ctx, dsn, wrapInTransaction(settings+capture.InstallSQL()+`
		DO $restore$ BEGIN
			PERFORM pg_stat_clear_snapshot();
			IF (`+primary.FindRestoreSQL+`) <> '' THEN RAISE 'a restore has begun'; END IF;
		END $restore$;`))
}

func runSetup(ctx context.Context, dsn, script string) error {
	conn, err := primary.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer primary.Close(conn)
	if err := runScript(ctx, conn, script); err != nil {
		return fmt.Errorf("set up the primary: %w", err)
	}
	return nil
}

func wrapInTransaction(statements string) string {
	return beginSQL + capture.SuppressUserTriggers(statements) + "\nCOMMIT;\n"
}

// runScript runs a script from wrapInTransaction, again if it could not get a lock.
func runScript(ctx context.Context, conn *pgx.Conn, script string) error {
	for attempt := 1; ; attempt++ {
		err := conn.PgConn().Exec(ctx, script).Close()
		if !primary.HasErrorCode(err, pgerrcode.LockNotAvailable, pgerrcode.DeadlockDetected) {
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
