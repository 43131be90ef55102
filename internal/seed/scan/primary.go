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
	// AdvisoryLockClass is "slsd" in ASCII. It is the first key of a scan's lock.
	AdvisoryLockClass = 0x736c7364

	admissionPollInterval = 50 * time.Millisecond
	slotRetryInterval     = 250 * time.Millisecond
	visibilityTimeout     = 5 * time.Second
	// fallbackDelay is the time after which the other ways to take a snapshot are tried beside the cheapest.
	fallbackDelay = 500 * time.Millisecond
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

// OpenPrimary takes a snapshot of the whole database. A temporary logical slot, which exists only during this call, supplies
// one after every open write transaction has ended. If that takes long and locate is not nil, an ordinary snapshot usually
// comes first. reportWait receives a description of what the call is waiting for.
func OpenPrimary(ctx context.Context, dsn string, locate Locator, reportWait func(description string)) (*Snapshot, error) {
	return openPrimary(ctx, dsn, reportWait, func(ctx context.Context, s *Snapshot) (view, error) {
		return s.openFirstView(ctx, nil, locate, MakeFinal(func(ctx context.Context) (view, error) {
			return s.waitForSlotView(ctx, dsn, "the primary's open write transactions to end", reportWait)
		}))
	})
}

// OpenPrimaryTables takes a snapshot that is valid for at least one of tables, and returns those. It waits only for the
// writers of these tables, unless they commit without a pause and locate is nil or fails. Then a slot supplies the snapshot.
func OpenPrimaryTables(ctx context.Context, dsn string, tables []change.TableID, filterByLog LogFilter, locate Locator, reportWait func(description string),
) (*Snapshot, []change.TableID, error) {
	var chosen view
	snapshot, err := openPrimary(ctx, dsn, reportWait, func(ctx context.Context, s *Snapshot) (_ view, err error) {
		reportWait("waiting for the writers of the tables")
		chosen, err = s.openFirstView(ctx, tables, locate,
			func(ctx context.Context) (view, error) { return s.findQuiescentView(ctx, tables, filterByLog) },
			MakeFinal(DelayAttempt(fallbackDelay, func(ctx context.Context) (view, error) {
				return s.waitForSlotView(ctx, dsn, "the writers of the tables, or the primary's open write transactions to end", reportWait)
			})))
		return chosen, err
	})
	if chosen.tables == nil {
		chosen.tables = tables
	}
	return snapshot, chosen.tables, err
}

// openFirstView returns the first view that one of attempts or findLocatedView opens.
func (s *Snapshot) openFirstView(ctx context.Context, tables []change.TableID, locate Locator, attempts ...Attempt[view]) (view, error) {
	if locate != nil {
		attempts = append(attempts, DelayAttempt(fallbackDelay, func(ctx context.Context) (view, error) { return s.findLocatedView(ctx, tables, locate) }))
	}
	return OpenFirst(ctx, func(opened view) { opened.exporter.close() }, attempts...)
}

func openPrimary(ctx context.Context, dsn string, reportWait func(string), openView func(context.Context, *Snapshot) (view, error)) (_ *Snapshot, err error) {
	snapshot, err := newSnapshot(ctx, func(ctx context.Context) (*pgx.Conn, error) {
		return connectWithRetries(ctx, func(ctx context.Context) (*pgx.Conn, error) { return primary.Connect(ctx, dsn) })
	})
	if err != nil {
		return nil, err
	}
	defer snapshot.closeOnError(&err)
	snapshot.isPrimary = true
	if err := primary.CheckSinglePrimary(ctx, dsn); err != nil {
		return nil, err
	}
	if err := snapshot.acquireAdmission(ctx, reportWait); err != nil {
		return nil, err
	}
	err = snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		opened, err := openView(ctx, snapshot)
		if err != nil {
			return err
		}
		snapshot.exporter, snapshot.History, snapshot.Position = opened.exporter, opened.history, opened.position
		if err := snapshot.exporter.queryRow(ctx, []any{&snapshot.PrimaryStartTime}, primary.StartTimeSQL); err != nil {
			return err
		}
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

// listAdmissionLocksSQL returns $2 keys of class $1: those that scans hold, and then the lowest free ones. Any role can take an
// advisory lock, so it skips the keys of ordinary roles and prepared transactions. pg_locks and the activity are read at
// different times: a holder that has just connected or exited has no activity, and counts as a scan.
const listAdmissionLocksSQL = `WITH held AS (
	SELECT objid::bigint AS key, bool_or(l.pid IS NULL OR EXISTS (
		SELECT FROM pg_stat_get_activity(l.pid) a LEFT JOIN pg_roles r ON r.oid = a.usesysid
		WHERE a.pid = l.pid AND a.usesysid IS NOT NULL AND (rolsuper OR rolreplication OR rolname = session_user) IS NOT TRUE)) AS is_foreign
	FROM pg_locks l WHERE locktype = 'advisory' AND classid = $1::int4::oid AND objsubid = 2
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) GROUP BY 1)
SELECT ARRAY(SELECT key::oid::int4 FROM generate_series(0, $2::int4 + (SELECT count(*) FROM held)) key FULL JOIN held USING (key)
	WHERE is_foreign IS NOT TRUE ORDER BY is_foreign NULLS LAST, key::bigint LIMIT $2::int4)`

// acquireAdmission takes one of the advisory locks that limit concurrent scans. It polls, because
// a session that waits for a lock holds a snapshot, which would hold back vacuum.
func (s *Snapshot) acquireAdmission(ctx context.Context, reportWait func(string)) error {
	for {
		var indexes []int32
		if err := s.observer.queryRow(ctx, []any{&indexes}, listAdmissionLocksSQL, AdvisoryLockClass, MaxPrimaryScans); err != nil {
			return fmt.Errorf("list the scan locks on the primary: %w", err)
		}
		for _, index := range indexes {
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
	replication, err := connectWithRetries(ctx, func(ctx context.Context) (*pgconn.PgConn, error) { return primary.ConnectReplication(ctx, dsn, true) })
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
