package capture

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/sqltext"
)

// This file changes replica identities outside a user's transaction. sql/primary_identity.sql has the invariants.

// KeylessPolicy says what becomes of the tables that have no usable key.
type KeylessPolicy string

// The policies.
const (
	// KeylessReplicate gives them REPLICA IDENTITY FULL.
	KeylessReplicate KeylessPolicy = "replicate"
	// KeylessRefuse leaves their identity to their owners.
	KeylessRefuse KeylessPolicy = "refuse"
)

const (
	// identityMarker is stored on primaries, so it must never change.
	identityMarker = "Slipstream has set REPLICA IDENTITY FULL."
	// A writer waits for at most identityLockTimeout and the duration of the change.
	identityLockTimeout = 30 * time.Millisecond
	holderPollInterval  = 5 * time.Millisecond
	// identityLockClass is "slid" in ASCII, and the first key of the locks of sql/primary_grant_lock.sql.
	identityLockClass = "1936484708"
)

// briefLockSettings release the lock before the commit is on disk. A commit that is lost in a crash is repeated.
var briefLockSettings = fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL synchronous_commit = off;
	SET LOCAL search_path = pg_catalog, pg_temp; SET LOCAL jit = off; SET LOCAL plan_cache_mode = force_generic_plan;
	SET LOCAL lock_timeout = %d;`, identityLockTimeout.Milliseconds())

// ErrTableBusy means that a table could not be locked without delaying its users.
var ErrTableBusy = errors.New("another transaction keeps the table locked")

// expandIdentity expands the placeholders of sql/primary_identity.sql and sql/replica_identity.sql.
func expandIdentity(script, eligibility string) string {
	marker := sqltext.QuoteLiteral(identityMarker)
	return strings.NewReplacer(
		"/* eligibility under FULL */", strings.ReplaceAll(eligibility, "c.relreplident", "'f'::text"),
		"/* eligibility under DEFAULT */", strings.ReplaceAll(eligibility, "c.relreplident", "'d'::text"),
		"/* is identity marker */", "classoid = 'pg_catalog.pg_class'::regclass AND objsubid = -1 AND description = "+marker,
		"/* identity marker */", marker, "/* identity lock timeout */", identityLockTimeout.String(),
		"/* identity lock class */", identityLockClass,
	).Replace(script)
}

// RecordKeylessPolicy tells the event triggers the policy. Without overwrites it keeps that of another relay.
func RecordKeylessPolicy(ctx context.Context, primary *pgx.Conn, policy KeylessPolicy, overwrites bool) error {
	comment := "COMMENT ON FUNCTION slipstream.replicates_keyless_tables IS " + sqltext.QuoteLiteral(string(policy))
	return callCaptureFunction(ctx, primary, "record the policy for keyless tables", fmt.Sprintf(
		"execute_without_triggers(%s) FROM slipstream.replicates_keyless_tables() recorded WHERE recorded IS NULL OR %t AND recorded <> %t",
		sqltext.QuoteLiteral(comment), overwrites, policy == KeylessReplicate))
}

// ListPendingIdentities returns the tables that need UpdateReplicaIdentity.
func ListPendingIdentities(ctx context.Context, primary *pgx.Conn) ([]uint32, error) {
	oids, err := pgclient.QueryValue[[]uint32](ctx, primary, "SELECT slipstream.filter_identity_changes(NULL)")
	if err != nil {
		return nil, fmt.Errorf("list the tables that need another replica identity: %w", err)
	}
	return oids, nil
}

// WarmUpIdentityChange has the connection compile and plan what UpdateReplicaIdentity runs while it holds up a table's users.
// That would otherwise triple the time of the first call.
func WarmUpIdentityChange(ctx context.Context, primary *pgx.Conn) error {
	_, err := primary.PgConn().Exec(ctx, "BEGIN; "+briefLockSettings+" SELECT slipstream.warm_up_identity_change(); ROLLBACK").ReadAll()
	if err != nil && !primary.IsClosed() { // The update itself can still succeed.
		_, err = primary.Exec(ctx, "ROLLBACK")
	}
	return err
}

// UpdateReplicaIdentity gives a table the identity that it needs, and publishes or unpublishes it. The error can wrap ErrTableBusy.
func UpdateReplicaIdentity(ctx context.Context, primary *pgx.Conn, tableOID uint32) error {
	return runWithBriefLock(ctx, primary, tableOID, fmt.Sprintf("SELECT slipstream.update_replica_identity(%d)", tableOID))
}

// IdentityChoice describes a table whose replica identity is not its owner's choice.
type IdentityChoice struct {
	OID uint32
	// Name is quoted and schema-qualified.
	Name string
	// IsFull says whether Slipstream has set FULL, and NeedsFull whether the table should have it.
	IsFull, NeedsFull bool
	// Reason says why the table cannot be replicated under the default identity, without the remedy.
	Reason string
}

// ListIdentityChoices returns the tables that have FULL from Slipstream, or would get it under policy. isSourceWAL applies to the next relay.
// It does not need InstallSQL.
func ListIdentityChoices(ctx context.Context, primary *pgx.Conn, policy KeylessPolicy, isSourceWAL bool) ([]IdentityChoice, error) {
	oids, err := listUserRelations(ctx, primary)
	if err != nil {
		return nil, err
	}
	choices, err := pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[IdentityChoice], `
		SELECT oid, `+tableNameSQL+`, present = 'f', expected = 'f',
			coalesce(split_part(reason, ';', 1), '')
		FROM (`+readAssumingSQL(isSourceWAL, "replica_identity")+`) listed WHERE 'f' IN (present, expected) ORDER BY 2`,
		oids, policy == KeylessReplicate)
	if err != nil {
		return nil, fmt.Errorf("check the tables' replica identities: %w", err)
	}
	return choices, nil
}

// KeepGrantTriggerSQL follows DeactivateSQL in its transaction. Until the next DeactivateSQL, GRANT and REVOKE wait for ResetReplicaIdentity.
// It does nothing if the installed functions cannot provide that.
const KeepGrantTriggerSQL = `
DO $$ BEGIN
	IF to_regproc('slipstream.exclude_identity_changes') IS NOT NULL THEN
		CREATE EVENT TRIGGER "0_slipstream_ddl_command_start" ON ddl_command_start WHEN TAG IN ('GRANT', 'REVOKE') EXECUTE FUNCTION slipstream.prepare_command();
		ALTER EVENT TRIGGER "0_slipstream_ddl_command_start" ENABLE ALWAYS;
	END IF;
EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
	NULL;
END $$;`

// ResetReplicaIdentity undoes UpdateReplicaIdentity after DeactivateSQL. The table keeps FULL if a publication of the user's needs that.
// The error can wrap ErrTableBusy.
func ResetReplicaIdentity(ctx context.Context, primary *pgx.Conn, tableOID uint32) error {
	query := strings.NewReplacer("$1", "ARRAY[table_oid::oid]", "$2", "false").Replace(readSQL("replica_identity"))
	return runWithBriefLock(ctx, primary, tableOID, SuppressUserTriggers(fmt.Sprintf(`
		DO $reset$ DECLARE
			table_oid constant regclass := (SELECT oid FROM pg_class WHERE oid = %d);
			identity "char";
		BEGIN
			IF table_oid IS NOT NULL THEN
				SET LOCAL lock_timeout = '200ms'; -- This wait delays only GRANT and REVOKE.
				PERFORM pg_advisory_xact_lock(`+identityLockClass+`, key) FROM unnest(ARRAY[table_oid::oid::integer, 0]) key;
				SET LOCAL lock_timeout = %d;
				EXECUTE format('ALTER TABLE ONLY %%s SET WITHOUT OIDS', table_oid); -- It only takes the lock.
				SELECT expected INTO identity FROM (%s) i WHERE present = 'f';
			END IF;
			IF identity = 'd' THEN
				EXECUTE format('ALTER TABLE ONLY %%s REPLICA IDENTITY DEFAULT', table_oid);
			END IF;
			IF identity IS NOT NULL THEN
				EXECUTE format('COMMENT ON COLUMN %%s.ctid IS NULL', table_oid);
			END IF;
		END $reset$;`, tableOID, identityLockTimeout.Milliseconds(), query)))
}

// runWithBriefLock runs statements that need the ACCESS EXCLUSIVE lock of a table, in one transaction and one message.
// A request for that lock delays every other user of the table, and fails a worker of pg_dump --jobs. So it
// is made only after the table's present holders have proved to be short transactions.
func runWithBriefLock(ctx context.Context, primary *pgx.Conn, tableOID uint32, statements string) error {
	var holders []string
	for deadline := time.Now().Add(2 * identityLockTimeout); ; {
		var err error
		holders, err = pgclient.QueryValue[[]string](ctx, primary, `SELECT ARRAY(SELECT virtualtransaction FROM pg_catalog.pg_locks
			WHERE locktype = 'relation' AND relation = $1 AND coalesce(virtualtransaction = ANY ($2), true)
			  AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))`, tableOID, holders)
		if err != nil {
			return fmt.Errorf("list the locks on the table with OID %d: %w", tableOID, err)
		} else if len(holders) == 0 {
			break
		} else if time.Now().After(deadline) || !notify.Sleep(ctx, holderPollInterval) {
			return ErrTableBusy
		}
	}
	_, err := primary.PgConn().Exec(ctx, briefLockSettings+statements).ReadAll()
	if failure, isServerError := errors.AsType[*pgconn.PgError](err); isServerError &&
		(failure.Code == pgerrcode.LockNotAvailable || failure.Code == pgerrcode.DeadlockDetected) {
		return ErrTableBusy
	}
	return err
}
