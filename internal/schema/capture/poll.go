package capture

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Several relays may call the functions of this file concurrently.

// Scope is a group of catalogs that are captured together.
type Scope string

// The scopes.
const (
	// ScopeAccess has the catalogs of roles and databases.
	ScopeAccess Scope = "access"
	// ScopeObjects has the catalogs that AuditCatalogs reads.
	ScopeObjects Scope = "objects"
	// ScopeFiles has the pg_class rows of tables with a new file. It has no capture: the relay that marks a commit also ends the mark.
	ScopeFiles Scope = "files"
)

// AccessCatalogs are those of ScopeAccess.
var AccessCatalogs = []string{"pg_authid", "pg_auth_members", "pg_database", "pg_db_role_setting"}

const (
	hasWrittenSQL        = "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
	codeLockNotAvailable = "55P03"
)

// RecordAccess records the changes that fire no event trigger: roles, passwords, memberships, the database's privileges
// and settings, and REASSIGN OWNED. It writes nothing if there are none. Without isExhaustive it is cheap, and
// finds only the changes that SQL statements have made.
func RecordAccess(ctx context.Context, primary *pgx.Conn, isExhaustive bool) error {
	return callCaptureFunction(ctx, primary, "capture roles and database settings", fmt.Sprintf("capture_access(%t)", isExhaustive))
}

// RecordRolesAndSettings is RecordAccess without isExhaustive and without REASSIGN OWNED, so its cost does not grow with the schema.
func RecordRolesAndSettings(ctx context.Context, primary *pgx.Conn) error {
	return callCaptureFunction(ctx, primary, "capture roles and database settings", "capture_access(false, false)")
}

// UpdateDeferredTables publishes or unpublishes the tables that commands have left to a relay.
func UpdateDeferredTables(ctx context.Context, primary *pgx.Conn) error {
	return callCaptureFunction(ctx, primary, "update the publication", "update_deferred_tables()")
}

// AuditCatalogs sends replicas the catalog rows that were written since the last call, so that they notice
// a write that fired no event trigger. It scans the largest catalogs. Without isExhaustive it omits the unchanged lists of objects.
func AuditCatalogs(ctx context.Context, primary *pgx.Conn, isExhaustive bool) (hasFoundChanges bool, _ error) {
	return runCaptureTransaction(ctx, primary, "audit the catalogs", fmt.Sprintf("audit_catalogs(%t)", isExhaustive), hasWrittenSQL)
}

// ProbeCatalogs returns a value that changes with every committed write to a catalog row that AuditCatalogs reads, and with the connection.
// Temporary tables and functions do not change it, and neither does a write of a pg_class row that only replaces its file, as TRUNCATE does.
func ProbeCatalogs(ctx context.Context, primary *pgx.Conn) (version string, _ error) {
	version, _, err := ProbeCatalogsAndFiles(ctx, primary)
	return version, err
}

// ProbeCatalogsAndFiles is ProbeCatalogs that also returns the transactions or subtransactions which have last written
// the pg_class rows of the published tables that have a new file since the connection's previous probe.
func ProbeCatalogsAndFiles(ctx context.Context, primary *pgx.Conn) (version string, writerXIDs []uint32, _ error) {
	if err := primary.QueryRow(ctx, `SELECT version, nullif(current_setting('slipstream.file_writers', true), '')::xid[]
		FROM slipstream.probe_catalogs() version`).Scan(&version, &writerXIDs); err != nil {
		return "", nil, fmt.Errorf("probe the catalogs: %w", err)
	}
	return version, writerXIDs, nil
}

// RegistryCatalogOIDs has the system catalogs that are registries of every extension with hooks.
var RegistryCatalogOIDs = map[string]uint32{"pg_trigger": 2620, "pg_seclabel": 3596}

// FilterRegistries returns those of tableOIDs that are registries, or that primary does not see. A row of a registry can make an
// extension manage a published table (sql/managed_tables.sql). It does not need InstallSQL.
func FilterRegistries(ctx context.Context, primary *pgx.Conn, tableOIDs []uint32) (registryOIDs []uint32, _ error) {
	// TimescaleDB takes no published table.
	err := primary.QueryRow(ctx, `SELECT ARRAY(SELECT table_oid FROM unnest($1::oid[]) table_oid
		WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = table_oid) OR EXISTS (
			SELECT FROM (`+readExtensionSQL("hooking_extensions")+`) e WHERE extname <> 'timescaledb' AND (table_oid < 16384 OR EXISTS (
				SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = table_oid AND deptype = 'e' AND refobjid = e.oid))))`,
		tableOIDs).Scan(&registryOIDs)
	if err != nil {
		return nil, fmt.Errorf("check whether tables %d belong to an extension with hooks: %w", tableOIDs, err)
	}
	return registryOIDs, nil
}

// RecordCommits captures what undescribed commits have changed in scope, and tells replicas so.
func RecordCommits(ctx context.Context, primary *pgx.Conn, scope Scope, xids []uint32) error {
	_, err := recordCommits(ctx, primary, "capture_commits", scope, xids)
	return err
}

// RecordCommitsWithLocks is RecordCommits for ScopeAccess that, if it can, delays further role changes until it has committed.
// isBlocked is set if another transaction has prevented that.
func RecordCommitsWithLocks(ctx context.Context, primary *pgx.Conn, scope Scope, xids []uint32) (isBlocked bool, _ error) {
	return recordCommits(ctx, primary, "capture_commits_with_locks", scope, xids)
}

func recordCommits(ctx context.Context, primary *pgx.Conn, function string, scope Scope, xids []uint32) (isBlocked bool, _ error) {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(xids), "[]"), " ", ",")
	call := fmt.Sprintf("%s('%s', '{%s}')", function, scope, list)
	return runCaptureTransaction(ctx, primary, "capture a catalog change that fired no event trigger", call,
		"pg_catalog.current_setting('slipstream.has_role_locks', true) = 'f'")
}

// DelayWriters makes the transactions that have not written one of AccessCatalogs yet wait for duration before they do.
// A request for a lock has that effect even while it is not granted.
func DelayWriters(ctx context.Context, primary *pgx.Conn, catalog string, duration time.Duration) error {
	_, err := primary.PgConn().Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = %[1]d; LOCK TABLE pg_catalog.%[2]s IN SHARE MODE;
		SELECT pg_catalog.pg_sleep_until(pg_catalog.now() + interval '%[1]d ms')`, max(duration.Milliseconds(), 1), catalog)).ReadAll()
	if failure, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && failure.Code == codeLockNotAvailable {
		return nil
	}
	return err
}

// MaxCommandPause bounds the effect of PauseCommands. await_audit in sql/primary_start.sql waits no longer either.
const MaxCommandPause = 2 * time.Second

// PauseCommands begins a transaction, until whose end DDL waits if its own transaction has written nothing yet.
func PauseCommands(ctx context.Context, primary *pgx.Conn) error {
	return primary.PgConn().Exec(ctx, fmt.Sprintf(`BEGIN; SET LOCAL lock_timeout = '100ms'; SET LOCAL idle_in_transaction_session_timeout = %d;
		LOCK TABLE slipstream.installation IN SHARE MODE`, 2*MaxCommandPause.Milliseconds())).Close()
}

func callCaptureFunction(ctx context.Context, primary *pgx.Conn, purpose, call string) error {
	_, err := runCaptureTransaction(ctx, primary, purpose, call, "false")
	return err
}

// runCaptureTransaction sends a whole transaction in one message, so that a paused relay holds no lock. The
// transaction does not wait for a synchronous standby either. It evaluates condition after call.
func runCaptureTransaction(ctx context.Context, primary *pgx.Conn, purpose, call, condition string) (isTrue bool, _ error) {
	results, err := primary.PgConn().Exec(ctx, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL synchronous_commit = local; SELECT slipstream."+
		call+"; SELECT WHERE "+condition).ReadAll()
	if err != nil {
		return false, fmt.Errorf("%s: %w", purpose, err)
	}
	return results[len(results)-1].CommandTag.RowsAffected() > 0, nil
}
