package setup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/primary/slot"
	"slipstream/internal/schema/capture"
)

// TeardownReport says what Teardown removed.
type TeardownReport struct {
	// DroppedSchema is false if the database had no schema slipstream, or if there are KeptObjects.
	DroppedSchema bool     `json:"dropped_schema"`
	DroppedSlots  []string `json:"dropped_slots"`
	// DroppedPublications is set even if the schema was already gone.
	DroppedPublications bool `json:"dropped_publications"`
	// ActiveSlots are the dropped slots that were in use. Their nodes are still running and must
	// be stopped, or they prepare the primary again.
	ActiveSlots []string `json:"active_slots"`
	// KeptSlots are the physical slots whose database is unknown, because the role cannot read all databases.
	KeptSlots []string `json:"kept_slots,omitempty"`
	// KeptObjects are the users' objects in the schema slipstream, which then remains.
	KeptObjects []string `json:"kept_objects,omitempty"`
	// ResetIdentities are the tables that have their default replica identity again.
	ResetIdentities []string `json:"reset_identities,omitempty"`
	// KeptIdentities are the tables that keep REPLICA IDENTITY FULL, because a publication of the user's would reject their updates.
	KeptIdentities []string `json:"kept_identities,omitempty"`
	// Standbys are the other hosts of the DSN.
	Standbys []StandbyTeardown `json:"standbys,omitempty"`
}

// StandbyTeardown says what Teardown removed from a standby.
type StandbyTeardown struct {
	Address      string   `json:"address"`
	DroppedSlots []string `json:"dropped_slots"`
	// Error, unless it is empty, is why slots may remain there.
	Error string `json:"error,omitempty"`
}

type slotEntry struct {
	Name     string
	Active   bool
	Physical bool
}

// Teardown removes everything that Slipstream created for the database of dsn: replication slots, also on its standbys,
// event triggers, the publication, the schema slipstream and the replica identities that it has set. It needs no relay and is idempotent.
func Teardown(ctx context.Context, dsn string) (TeardownReport, error) {
	report := TeardownReport{DroppedSlots: []string{}, ActiveSlots: []string{}}
	conn, err := primary.ConnectAnyVersion(ctx, dsn)
	if err != nil {
		return report, err
	}
	defer primary.Close(conn)

	if _, err := conn.Exec(ctx, capture.RejectRunningDumpSQL()+capture.RejectDependentsSQL()); err != nil {
		return report, fmt.Errorf("nothing was removed: %w", err)
	}
	// Slots go first: they retain WAL, and dropping them needs no table lock.
	slots, err := listOwnSlots(ctx, conn, &report)
	if err != nil {
		return report, fmt.Errorf("list replication slots: %w", err)
	}
	for _, replicationSlot := range slots {
		if err := slot.Drop(ctx, conn, replicationSlot.Name); err != nil {
			return report, err
		}
		report.DroppedSlots = append(report.DroppedSlots, replicationSlot.Name)
		if replicationSlot.Active {
			report.ActiveSlots = append(report.ActiveSlots, replicationSlot.Name)
		}
	}

	if report.Standbys, err = dropStandbySlots(ctx, conn, dsn); err != nil {
		return report, err
	}

	err = dropObjects(ctx, conn, &report)
	return report, err
}

// dropObjects drops the event triggers and the publications, resets the identities, and drops the schema.
func dropObjects(ctx context.Context, conn *pgx.Conn, report *TeardownReport) error {
	// A publication of the same name is the user's, unless something shows that set-up has run in this database.
	var hasSchema, hasPublications bool
	err := conn.QueryRow(ctx, "SELECT coalesce(to_regclass('slipstream.heartbeat')::oid, to_regproc('slipstream.capture_event')::oid) IS NOT NULL, "+
		hasAllPublicationsSQL).Scan(&hasSchema, &hasPublications)
	if err != nil {
		return err
	} else if !hasSchema && !hasPublications {
		return resetIdentities(ctx, conn, report)
	}
	if err := deactivateCapture(ctx, conn, capture.DeactivateSQL()+capture.KeepGrantTriggerSQL, hasSchema); err != nil {
		_ = runScript(ctx, conn, wrapInTransaction(capture.DeactivateSQL())) // If this fails too, the next teardown drops the trigger.
		return err
	}
	resetErr := resetIdentities(ctx, conn, report)
	if err := deactivateCapture(ctx, conn, capture.DeactivateSQL(), hasSchema); err != nil {
		return err
	}
	return cmp.Or(dropSchema(ctx, conn, report, hasSchema), resetErr)
}

// deactivateCapture runs a script that drops event triggers. A running command holds no lock on the functions that those are about to call, so it waits for such commands.
func deactivateCapture(ctx context.Context, conn *pgx.Conn, script string, hasSchema bool) error {
	if err := runScript(ctx, conn, wrapInTransaction(script)); err != nil {
		return fmt.Errorf("drop the event triggers and publications: %w", err)
	} else if !hasSchema {
		return nil
	}
	if err := waitForRunningDDL(ctx, conn); err != nil {
		return fmt.Errorf("dropped the slots and publications and stopped capture, but kept the schema slipstream: %w", err)
	}
	return nil
}

func dropSchema(ctx context.Context, conn *pgx.Conn, report *TeardownReport, hasSchema bool) error {
	if err := runScript(ctx, conn, wrapInTransaction(capture.RejectRunningDumpSQL()+capture.UninstallSQL()+`
		DO $$ BEGIN DROP SCHEMA IF EXISTS slipstream; EXCEPTION WHEN dependent_objects_still_exist THEN NULL; END $$;`)); err != nil {
		return fmt.Errorf("drop the schema slipstream: %w", err)
	}
	err := conn.QueryRow(ctx, `SELECT ARRAY(SELECT pg_describe_object(classid, objid, 0) FROM pg_depend d
		WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace('slipstream')
		  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (d.classid, d.objid, 'e')) ORDER BY 1)`).Scan(&report.KeptObjects)
	report.DroppedSchema, report.DroppedPublications = hasSchema && len(report.KeptObjects) == 0, true
	return err
}

// dropStandbySlots drops the relays' slots that the primary lacks from each standby of dsn. PostgreSQL drops those that it synchronizes.
func dropStandbySlots(ctx context.Context, conn *pgx.Conn, dsn string) (results []StandbyTeardown, err error) {
	standbys, err := inspectStandbys(ctx, conn, dsn)
	if err != nil || len(standbys) == 0 {
		return nil, err
	}
	var primaryState slot.ServerSlots
	if err := primaryState.Read(ctx, conn); err != nil {
		return nil, err
	}
	for _, standby := range standbys {
		result, session := StandbyTeardown{Address: standby.Address, DroppedSlots: []string{}}, primary.NewHostSession(standby.Host)
		for _, replicationSlot := range standby.Slots {
			if standby.err != nil || replicationSlot.IsSynchronized || primaryState.FindOriginal(replicationSlot) != nil {
				continue
			}
			standby.err = session.Run(ctx, slot.DropTimeout, func(ctx context.Context, conn *pgx.Conn) error { return slot.Drop(ctx, conn, replicationSlot.Name) })
			if standby.err == nil {
				result.DroppedSlots = append(result.DroppedSlots, replicationSlot.Name)
			}
		}
		if session.Close(); standby.err != nil {
			result.Error = standby.err.Error()
		}
		results = append(results, result)
	}
	return results, nil
}

// listOwnSlots returns Slipstream's slots for the connection's database. A physical slot has no database. It is included
// if its relay has claimed it for this one, or if no database has such a claim and all could be read.
func listOwnSlots(ctx context.Context, conn *pgx.Conn, report *TeardownReport) ([]slotEntry, error) {
	rows, _ := conn.Query(ctx, `
		SELECT slot_name::text, active, slot_type = 'physical' FROM pg_replication_slots
		WHERE (slot_name ~ $2 OR temporary AND starts_with(slot_name, $1 || 'seed_')) AND (database IS NULL OR database = current_database())
		ORDER BY slot_name`, slot.Prefix, slot.RelaySlotPattern)
	slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[slotEntry])
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(slots, func(slot slotEntry) bool { return slot.Physical }) {
		return slots, nil
	}
	own, err := slot.ListOwners(ctx, conn)
	if err != nil {
		return nil, err
	}
	isUnclaimed := func(replicationSlot slotEntry) bool {
		return replicationSlot.Physical && !slices.ContainsFunc(own, func(claim slot.Owner) bool {
			return claim.Position > 0 && claim.SlotName == strings.TrimSuffix(replicationSlot.Name, slot.StandbySuffix)
		})
	}
	foreign, isComplete, err := listForeignSlotClaims(ctx, conn, slices.ContainsFunc(slots, isUnclaimed))
	if err != nil {
		return nil, err
	}
	var dropped []slotEntry
	for _, replicationSlot := range slots {
		switch {
		case replicationSlot.Physical && slot.IsForeign(replicationSlot.Name, own, foreign):
		case isUnclaimed(replicationSlot) && !isComplete:
			report.KeptSlots = append(report.KeptSlots, replicationSlot.Name)
		default:
			dropped = append(dropped, replicationSlot)
		}
	}
	return dropped, nil
}

// listForeignSlotClaims is slot.ListOwners for the other databases. isComplete is set if the role could read the claims of all.
// One at its connection limit is an error with hasUnclaimedSlot, because it can own that slot and a later attempt can succeed.
func listForeignSlotClaims(ctx context.Context, conn *pgx.Conn, hasUnclaimedSlot bool) (claims []slot.Owner, isComplete bool, _ error) {
	type database struct {
		Name             string
		AllowsConnection bool
	}
	// A connection limit of -2 marks the remains of an interrupted DROP DATABASE.
	rows, _ := conn.Query(ctx, "SELECT datname::text, datallowconn FROM pg_database WHERE datconnlimit <> -2 AND datname NOT IN (current_database(), 'template0')")
	databases, err := pgx.CollectRows(rows, pgx.RowToStructByPos[database])
	if err != nil {
		return nil, false, err
	}
	isComplete = true
	for _, listed := range databases {
		if !listed.AllowsConnection {
			isComplete = false
			continue
		}
		config := conn.Config()
		config.Database = listed.Name
		other, err := primary.ConnectConfig(ctx, config)
		if primary.HasErrorCode(err, pgerrcode.InvalidAuthorizationSpecification, pgerrcode.InsufficientPrivilege) || !hasUnclaimedSlot && primary.HasErrorCode(err, pgerrcode.TooManyConnections) {
			isComplete = false
			continue
		}
		if err != nil {
			return nil, false, err
		}
		databaseClaims, isReadable, err := listReadableOwners(ctx, other)
		primary.Close(other)
		if err != nil {
			return nil, false, fmt.Errorf("read the relays of database %q: %w", listed.Name, err)
		}
		claims, isComplete = append(claims, databaseClaims...), isComplete && isReadable
	}
	return claims, isComplete, nil
}

// listReadableOwners is slot.ListOwners. isReadable is false if the database has claims that the role may not read or cannot trust.
func listReadableOwners(ctx context.Context, conn *pgx.Conn) (claims []slot.Owner, isReadable bool, err error) {
	if claims, err = slot.ListOwners(ctx, conn); primary.HasErrorCode(err, pgerrcode.InsufficientPrivilege) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	err = conn.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM pg_class JOIN pg_roles r ON r.oid = relowner
		WHERE relnamespace = to_regnamespace('slipstream') AND relname = 'watermark' AND NOT r.rolsuper AND r.rolname <> current_user)`).Scan(&isReadable)
	return claims, isReadable, err
}
