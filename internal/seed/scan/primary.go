package scan

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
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
	// AdvisoryLockClass is "slsd" in ASCII. The second key of a scan's lock is below MaxPrimaryScans.
	AdvisoryLockClass = 0x736c7364

	admissionPollInterval = 50 * time.Millisecond
	slotRetryInterval     = 250 * time.Millisecond
	visibilityTimeout     = 5 * time.Second
	// slotDelay is the time after which a table copy also starts to create a slot.
	slotDelay = 500 * time.Millisecond
)

// view is a session inside a snapshot of the primary that has not been exported yet.
type view struct {
	exporter *session
	history  change.History
	position change.Position
	// tables, unless nil, are the only ones for which the snapshot is the state at position.
	tables []change.TableID
}

func (v *view) closeOnError(err *error) {
	if *err != nil {
		v.exporter.close()
	}
}

// OpenPrimary takes the snapshot of a temporary logical slot, which waits for every open write transaction.
// The slot exists only during this call. reportWait receives a description of what the call is waiting for.
func OpenPrimary(ctx context.Context, dsn string, reportWait func(description string)) (*Snapshot, error) {
	return openPrimary(ctx, dsn, reportWait, func(ctx context.Context, s *Snapshot) (view, error) {
		return s.waitForSlotView(ctx, dsn, "the primary's open write transactions to end", reportWait)
	})
}

// OpenPrimaryTables takes a snapshot that is valid for at least one of tables, and returns those. It waits
// only for the writers of these tables, unless they commit without a pause. Then a slot supplies the snapshot.
func OpenPrimaryTables(ctx context.Context, dsn string, tables []change.TableID, filterByLog LogFilter, reportWait func(description string)) (*Snapshot, []change.TableID, error) {
	var chosen view
	snapshot, err := openPrimary(ctx, dsn, reportWait, func(ctx context.Context, s *Snapshot) (view, error) {
		reportWait("waiting for the writers of the tables")
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var slotView view
		var slotErr error
		var slotCreation sync.WaitGroup
		slotCreation.Go(func() {
			if slotErr = sleep(ctx, slotDelay); slotErr == nil {
				slotView, slotErr = s.waitForSlotView(ctx, dsn, "the writers of the tables to pause, or the primary's open write transactions to end", reportWait)
			}
			cancel()
		})
		var err error
		if chosen, err = s.findQuiescentView(ctx, tables, filterByLog); err == nil {
			cancel()
			slotCreation.Wait()
			slotView.exporter.close()
			return chosen, nil
		}
		slotCreation.Wait()
		if slotErr != nil && !errors.Is(err, context.Canceled) {
			slotErr = errors.Join(slotErr, err)
		}
		chosen.tables = tables
		return slotView, slotErr
	})
	return snapshot, chosen.tables, err
}

func openPrimary(ctx context.Context, dsn string, reportWait func(string), openView func(context.Context, *Snapshot) (view, error)) (_ *Snapshot, err error) {
	snapshot, err := newSnapshot(ctx, func(ctx context.Context) (*pgx.Conn, error) { return primary.Connect(ctx, dsn) })
	if err != nil {
		return nil, err
	}
	defer snapshot.closeOnError(&err)
	if err := snapshot.acquireAdmission(ctx, reportWait); err != nil {
		return nil, err
	}
	err = snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		opened, err := openView(ctx, snapshot)
		if err != nil {
			return err
		}
		snapshot.exporter, snapshot.History, snapshot.Position = opened.exporter, opened.history, opened.position
		return snapshot.export(ctx)
	})
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

func (s *Snapshot) waitForSlotView(ctx context.Context, dsn, awaitedEvent string, reportWait func(string)) (view, error) {
	for {
		reportWait("waiting for " + awaitedEvent)
		opened, err := s.openSlotView(ctx, dsn)
		if errors.Is(err, ErrTypeChanged) {
			continue
		}
		if !isTemporarySlotError(err) {
			return opened, err
		}
		reportWait("waiting for a replication slot or connection on the primary: " + err.Error())
		if err := sleep(ctx, slotRetryInterval); err != nil {
			return view{}, err
		}
	}
}

// acquireAdmission takes one of the advisory locks that limit concurrent scans. It polls, because
// a session that waits for a lock holds a snapshot, which would hold back vacuum.
func (s *Snapshot) acquireAdmission(ctx context.Context, reportWait func(string)) error {
	for {
		for index := range MaxPrimaryScans {
			var acquired bool
			if err := s.observer.queryRow(ctx, []any{&acquired}, "SELECT pg_try_advisory_lock($1::int4, $2::int4)", AdvisoryLockClass, index); err != nil {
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

func (s *Snapshot) openSlotView(ctx context.Context, dsn string) (_ view, err error) {
	replication, err := primary.ConnectReplication(ctx, dsn, true)
	if err != nil {
		return view{}, err
	}
	defer primary.Close(replication) // Ending the session drops the temporary slot.
	lineage, err := primary.ReadHistory(ctx, replication)
	if err != nil {
		return view{}, err
	}
	if _, err := replication.Exec(ctx, abandonmentSettingsSQL).ReadAll(); err != nil {
		return view{}, fmt.Errorf("configure the replication session: %w", err)
	}
	earlierLabels, err := s.observer.readLabelVersions(context.WithoutCancel(ctx)) // Cancellation would close the observer.
	if err != nil {
		return view{}, err
	}
	slotName := "slipstream_seed_" + strings.ToLower(rand.Text())
	slot, err := pglogrepl.CreateReplicationSlot(ctx, replication, slotName, "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.LogicalReplication, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return view{}, fmt.Errorf("create temporary slot %s: %w", slotName, err)
	}
	opened := view{history: lineage.History}
	defer opened.closeOnError(&err)
	if opened.position, err = change.ParsePosition(slot.ConsistentPoint); err != nil {
		return view{}, err
	}
	if opened.exporter, err = s.openSession(ctx, formatImportSQL(slot.SnapshotName)); err != nil {
		return view{}, err
	}
	if err := s.waitUntilCommitsComplete(ctx, opened.exporter); err != nil {
		return view{}, err
	}
	// The slot does not wait for a transaction that began late in its creation. If a label was
	// renamed meanwhile, that transaction can commit the old label after the snapshot.
	labels, err := opened.exporter.readLabelVersions(ctx)
	if err != nil {
		return view{}, err
	} else if labels != earlierLabels {
		return view{}, ErrTypeChanged
	}
	return opened, nil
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
func (s *Snapshot) waitUntilCommitsComplete(ctx context.Context, exporter *session) error {
	var slotSnapshot string
	// If nothing committed in the last phase of its construction, a slot's snapshot has xmax below
	// xmin. The server reads that as xmax = xmin, but rejects it as input for pg_snapshot.
	if err := exporter.queryRow(ctx, []any{&slotSnapshot}, `
		SELECT format('%s:%s:%s', pg_snapshot_xmin(s), greatest(pg_snapshot_xmin(s), pg_snapshot_xmax(s)), split_part(s::text, ':', 3))
		FROM pg_current_snapshot() s`); err != nil {
		return fmt.Errorf("read the slot's snapshot: %w", err)
	}
	for deadline := time.Now().Add(visibilityTimeout); time.Now().Before(deadline); {
		var isComplete bool
		if err := s.observer.queryRow(context.WithoutCancel(ctx), []any{&isComplete}, `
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
