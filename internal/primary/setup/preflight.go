package setup

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres"
	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/schema/capture"
)

// Preflight inspects the primary without changing it and reports every problem with its fix.
// The error is non-nil only if the inspection itself failed.
func Preflight(ctx context.Context, dsn string, policy capture.KeylessPolicy, isSourceWAL bool) (Report, error) {
	report := Report{Problems: []Problem{}, AlteredTables: []TableChange{}, RefusedTables: []RefusedTable{}}
	conn, err := primary.ConnectAnyVersion(ctx, dsn)
	if err != nil {
		return report, err
	}
	defer primary.Close(conn)

	var majorVersion int
	err = conn.QueryRow(ctx, "SELECT current_setting('server_version'), current_setting('server_version_num')::int / 10000, current_database()::text").
		Scan(&report.ServerVersion, &majorVersion, &report.Database)
	if err != nil {
		return report, fmt.Errorf("read the primary's version: %w", err)
	}
	if !postgres.IsSupported(majorVersion) {
		report.AddProblem(SeverityError, fmt.Sprintf("Use PostgreSQL %d to %d.", postgres.MinimumMajorVersion, postgres.MaximumMajorVersion),
			"PostgreSQL %s is not supported", report.ServerVersion)
		return report, nil
	}
	for _, check := range []func(context.Context, *pgx.Conn, *Report) error{checkSettings, checkSlots, checkReplicationAccess, checkStandbys, checkCatalog, checkFirstRelease} {
		if err := check(ctx, conn, &report); err != nil {
			return report, fmt.Errorf("inspect the primary: %w", err)
		}
	}
	if err := checkTables(ctx, conn, &report, policy, isSourceWAL); err != nil {
		return report, fmt.Errorf("inspect the primary's tables: %w", err)
	}
	return report, nil
}

func checkSettings(ctx context.Context, conn *pgx.Conn, report *Report) error {
	var walLevel, keepSize, standbyNames, fsync string
	err := conn.QueryRow(ctx, `
		SELECT current_setting('wal_level'), current_setting('max_slot_wal_keep_size'),
		       current_setting('synchronous_standby_names'), current_setting('fsync')`).
		Scan(&walLevel, &keepSize, &standbyNames, &fsync)
	if err != nil {
		return err
	}
	if walLevel != "logical" {
		report.AddProblem(SeverityError, "ALTER SYSTEM SET wal_level = logical; then restart the primary.",
			"wal_level is %s, but replication needs logical", walLevel)
	}
	if keepSize == "-1" {
		report.AddProblem(SeverityError,
			"ALTER SYSTEM SET max_slot_wal_keep_size = '50GB'; SELECT pg_reload_conf(); choose a size that the WAL volume can spare.",
			"max_slot_wal_keep_size is -1 (unlimited), so the slot of a dead relay would fill the primary's disk")
	}
	if primary.SelectsRelay(standbyNames) {
		report.AddProblem(SeverityError, primary.SynchronousStandbyFix,
			"synchronous_standby_names is %q, so commits would wait for a relay", standbyNames)
	}
	if fsync != "on" {
		report.AddProblem(SeverityWarning, "ALTER SYSTEM SET fsync = on; SELECT pg_reload_conf();",
			"fsync is off, so after a power loss replicas can hold commits that the primary lost")
	}
	return nil
}

func checkSlots(ctx context.Context, conn *pgx.Conn, report *Report) error {
	// A relay needs one slot and one walsender, and a replica that seeds from the primary another.
	const requiredCount = 2
	for _, resource := range []struct{ setting, usageSQL string }{
		{"max_replication_slots", "SELECT count(*) FROM pg_replication_slots WHERE NOT starts_with(slot_name, '" + slot.Prefix + "')"},
		{"max_wal_senders", "SELECT count(*) FROM pg_stat_replication WHERE application_name <> '" + primary.ReplicationApplicationName + "'"},
	} {
		var limit, usedCount int
		if err := conn.QueryRow(ctx, "SELECT current_setting($1)::int, ("+resource.usageSQL+")", resource.setting).Scan(&limit, &usedCount); err != nil {
			return err
		}
		if limit-usedCount < requiredCount {
			report.AddProblem(SeverityError, fmt.Sprintf("ALTER SYSTEM SET %s = %d; then restart the primary.", resource.setting, usedCount+10),
				"%s is %d and other clients use %d, but a relay and a seeding replica need %d", resource.setting, limit, usedCount, requiredCount)
		}
	}

	// A new relay can take over an inactive slot, and wait for a temporary one.
	var limit, usedCount int
	if err := conn.QueryRow(ctx, `SELECT current_setting('max_replication_slots')::int, count(*) FROM pg_replication_slots
		WHERE NOT temporary AND (active OR NOT starts_with(slot_name, $1))`, slot.Prefix).Scan(&limit, &usedCount); err != nil {
		return err
	}
	if usedCount >= limit && report.Err() == nil {
		report.AddProblem(SeverityError, fmt.Sprintf("ALTER SYSTEM SET max_replication_slots = %d; then restart the primary.", usedCount+10),
			"max_replication_slots is %d and all are in use, so none is left for a further relay or a seeding replica", limit)
	}

	rows, _ := conn.Query(ctx, `
		SELECT slot_name::text, coalesce(pg_size_pretty(pg_current_wal_lsn() - restart_lsn), '0 bytes')
		FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND NOT active ORDER BY slot_name`, slot.Prefix)
	var name, retainedSize string
	_, err := pgx.ForEachRow(rows, []any{&name, &retainedSize}, func() error {
		report.AddProblem(SeverityWarning, fmt.Sprintf("Start its relay. If that relay is gone for good: SELECT pg_drop_replication_slot('%s');", name),
			"replication slot %s is inactive and retains %s of WAL", name, retainedSize)
		return nil
	})
	return err
}

// checkReplicationAccess opens both kinds of replication connection, which tests the role's
// attributes and pg_hba.conf together.
func checkReplicationAccess(ctx context.Context, conn *pgx.Conn, report *Report) error {
	dsn, role := conn.Config().ConnString(), pgx.Identifier{conn.Config().User}.Sanitize()
	for _, logical := range []bool{true, false} {
		replication, err := primary.ConnectReplication(ctx, dsn, logical)
		switch {
		case err == nil:
			primary.Close(replication)
		case errors.Is(err, primary.ErrSynchronousStandby):
			// checkSettings reports it.
		case !primary.HasErrorCode(err, pgerrcode.InvalidAuthorizationSpecification, pgerrcode.InsufficientPrivilege, pgerrcode.TooManyConnections) && logical:
			return err
		case logical:
			report.AddProblem(SeverityError,
				fmt.Sprintf("ALTER ROLE %s REPLICATION; (GRANT rds_replication on Amazon RDS), and leave a walsender free under max_wal_senders.", role),
				"a logical replication connection is refused: %v", err)
			return nil
		default:
			report.AddProblem(SeverityWarning, fmt.Sprintf("Add a line for the database \"replication\" and the role %s to pg_hba.conf.", role),
				"a physical replication connection is refused, so relays can use only the slower pgoutput source: %v", err)
		}
	}
	return nil
}
