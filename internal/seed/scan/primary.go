package scan

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

const (
	// MaxPrimaryScans is the number of scans that a primary serves at once, across the fleet.
	MaxPrimaryScans = 4
	// advisoryLockClass is "slsd" in ASCII. The second key of a scan's lock is below MaxPrimaryScans.
	advisoryLockClass = 0x736c7364

	admissionPollInterval = 50 * time.Millisecond
	slotRetryInterval     = 250 * time.Millisecond
	visibilityTimeout     = 5 * time.Second
)

// OpenPrimary takes the snapshot of a temporary logical slot. The slot exists only during this
// call. reportWait receives a description of what the call is waiting for.
func OpenPrimary(ctx context.Context, dsn string, reportWait func(description string)) (_ *Snapshot, err error) {
	snapshot, err := newSnapshot(ctx, func(ctx context.Context) (*pgx.Conn, error) { return primary.Connect(ctx, dsn) })
	if err != nil {
		return nil, err
	}
	defer snapshot.closeOnError(&err)
	if err := snapshot.acquireAdmission(ctx, reportWait); err != nil {
		return nil, err
	}
	err = snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		for {
			reportWait("waiting for the primary's open write transactions to end")
			err := snapshot.importSlotSnapshot(ctx, dsn)
			if errors.Is(err, ErrTypeChanged) {
				continue
			}
			if !isTemporarySlotError(err) {
				return err
			}
			reportWait("waiting for a replication slot or connection on the primary: " + err.Error())
			if err := sleep(ctx, slotRetryInterval); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// acquireAdmission takes one of the advisory locks that limit concurrent scans. It polls, because
// a session that waits for a lock holds a snapshot, which would hold back vacuum.
func (s *Snapshot) acquireAdmission(ctx context.Context, reportWait func(string)) error {
	for {
		for index := range MaxPrimaryScans {
			var acquired bool
			if err := s.observer.queryRow(ctx, []any{&acquired}, "SELECT pg_try_advisory_lock($1::int4, $2::int4)", advisoryLockClass, index); err != nil {
				return fmt.Errorf("acquire a scan lock on the primary: %w", err)
			}
			if acquired {
				return nil
			}
		}
		reportWait(fmt.Sprintf("waiting for one of the %d copies that are reading the primary to finish", MaxPrimaryScans))
		if err := sleep(ctx, admissionPollInterval); err != nil {
			return err
		}
	}
}

// isTemporarySlotError recognizes the limits on connections and slots, and a snapshot with too
// many subtransactions to export.
func isTemporarySlotError(err error) bool {
	pgErr, isPgErr := errors.AsType[*pgconn.PgError](err)
	return isPgErr && (pgErr.Code == "53300" || pgErr.Code == "53400" || pgErr.Message == "initial slot snapshot too large")
}

func (s *Snapshot) importSlotSnapshot(ctx context.Context, dsn string) (err error) {
	replication, err := primary.ConnectReplication(ctx, dsn, true)
	if err != nil {
		return err
	}
	defer primary.Close(replication) // Ending the session drops the temporary slot.
	lineage, err := primary.ReadHistory(ctx, replication)
	if err != nil {
		return err
	}
	if _, err := replication.Exec(ctx, abandonmentSettingsSQL).ReadAll(); err != nil {
		return fmt.Errorf("configure the replication session: %w", err)
	}
	earlierLabels, err := s.observer.readLabelVersions(ctx)
	if err != nil {
		return err
	}
	slotName := "slipstream_seed_" + strings.ToLower(rand.Text())
	slot, err := pglogrepl.CreateReplicationSlot(ctx, replication, slotName, "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.LogicalReplication, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return fmt.Errorf("create temporary slot %s: %w", slotName, err)
	}
	s.History = lineage.History
	if s.Position, err = change.ParsePosition(slot.ConsistentPoint); err != nil {
		return err
	}
	s.exporter.close()
	if s.exporter, err = s.openSession(ctx, formatImportSQL(slot.SnapshotName)); err != nil {
		return err
	}
	if err := s.waitUntilCommitsComplete(ctx); err != nil {
		return err
	}
	// The slot does not wait for a transaction that began late in its creation. If a label was
	// renamed meanwhile, that transaction can commit the old label after the snapshot.
	labels, err := s.exporter.readLabelVersions(ctx)
	if err != nil {
		return err
	} else if labels != earlierLabels {
		return ErrTypeChanged
	}
	return s.export(ctx)
}

// readLabelVersions returns a digest that changes whenever an enum label does.
func (s *session) readLabelVersions(ctx context.Context) (digest string, err error) {
	if err := s.queryRow(ctx, []any{&digest}, "SELECT coalesce(sum(hashtextextended(xmin::text, oid::int8)), 0)::text FROM pg_enum"); err != nil {
		return "", fmt.Errorf("read the versions of the enum labels: %w", err)
	}
	return digest, nil
}

// waitUntilCommitsComplete waits for the transactions that the slot's snapshot counts as committed
// because their commit record is in the WAL, but whose backends have not marked them committed
// yet. A scan would take their rows for aborted. A backend that is still listed after
// visibilityTimeout is waiting for a synchronous standby, which comes after that mark.
func (s *Snapshot) waitUntilCommitsComplete(ctx context.Context) error {
	var slotSnapshot string
	// If nothing committed in the last phase of its construction, a slot's snapshot has xmax below
	// xmin. The server reads that as xmax = xmin, but rejects it as input for pg_snapshot.
	if err := s.exporter.queryRow(ctx, []any{&slotSnapshot}, `
		SELECT format('%s:%s:%s', pg_snapshot_xmin(s), greatest(pg_snapshot_xmin(s), pg_snapshot_xmax(s)), split_part(s::text, ':', 3))
		FROM pg_current_snapshot() s`); err != nil {
		return fmt.Errorf("read the slot's snapshot: %w", err)
	}
	for deadline := time.Now().Add(visibilityTimeout); time.Now().Before(deadline); {
		var isComplete bool
		if err := s.observer.queryRow(ctx, []any{&isComplete}, `
				SELECT pg_snapshot_xmax(present) >= pg_snapshot_xmax(slot)
				   AND NOT EXISTS (SELECT FROM pg_snapshot_xip(present) running WHERE pg_visible_in_snapshot(running, slot))
				FROM pg_current_snapshot() present, CAST($1::text AS pg_snapshot) slot`, slotSnapshot); err != nil || isComplete {
			return err
		}
		if err := sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
