package schema

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
	"slipstream/internal/store/catalogscan"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// searchInterval is the time between two searches for work in a schema that has not changed.
	searchInterval = 10 * time.Second
	// A search reads the whole schema. The time until the next one is at least this many times its duration, with and without a change.
	changedSearchCostFactor, idleSearchCostFactor = 10, 500
)

// Without the check of the connection, a build would go on after this process has ended.
var maintenanceSettings = script.FormatSettings("SET ", ";") + "SET statement_timeout = 0; SET lock_timeout = 0; SET client_connection_check_interval = '1s';"

// RunMaintenance does the schema work that apply leaves for later: it builds and drops indexes
// concurrently, gives the planner foreign keys, follows the primary's default compression, and removes guards that no
// snapshot needs. It returns when ctx ends, or a *RejectedRowError if apply has to start again (reference_systems.go).
//
// A concurrent build waits for its table's open writers, but blocks only DDL and TRUNCATE.
// Apply terminates its backend if it blocks one of those, and the build then starts again.
func RunMaintenance(ctx context.Context, connect func(context.Context) (*pgx.Conn, error), options Options, logger *slog.Logger) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m := newMaintainer(connect, options, logger)
	guardsDone := make(chan struct{})
	go func() {
		defer close(guardsDone)
		var foreignKeySchedule searchSchedule
		isRetried := map[extensionFailure]bool{}
		releaser := partitionReleaser{}
		var guardSchedule catalogscan.Schedule // Each sequence has a guard.
		repeatTask(ctx, connect, logger, func(ctx context.Context, s session) error {
			return errors.Join(releaser.releaseUnusedPartitions(ctx, s, options.Snapshots),
				setDefaultCompression(ctx, s), s.exec(ctx, "SELECT slipstream.drop_retired_files()"), addPlannerForeignKeys(ctx, s, &foreignKeySchedule),
				guardSchedule.RunIfDue(ctx, s.conn, func() error {
					return errors.Join(removeDeferralGuards(ctx, s), removeGuards(ctx, s), removeChangeGuards(ctx, s),
						deleteRetiredGuards(ctx, s), retryExtensionFailures(ctx, s, options, isRetried))
				}))
		})
	}()
	repeatTask(ctx, connect, logger, func(ctx context.Context, s session) error {
		err := m.runJobs(ctx, s)
		if errors.Is(err, errReferenceSystemsCurrent) {
			cancel(err)
		}
		return err
	})
	m.scheduler.close(ctx)
	<-guardsDone
	if cause := context.Cause(ctx); errors.Is(cause, errReferenceSystemsCurrent) {
		return cause
	}
	return nil
}

// repeatTask runs task until ctx ends, on a new connection after each error.
func repeatTask(ctx context.Context, connect func(context.Context) (*pgx.Conn, error), logger *slog.Logger, task func(context.Context, session) error) {
	wait := func() {
		notify.Sleep(ctx, maintenanceInterval)
	}
	for ; ctx.Err() == nil; wait() {
		conn, err := connect(ctx)
		if err != nil {
			continue // The store's supervisor reports why it is down.
		}
		_, err = conn.Exec(ctx, maintenanceSettings)
		for ; err == nil; wait() {
			err = task(ctx, session{conn})
		}
		if ctx.Err() == nil {
			logger.Info("schema maintenance was interrupted and starts again", "error", err)
		}
		_ = conn.Close(ctx)
	}
}

// removeGuards drops the guards of tables that are ready in every snapshot.
func removeGuards(ctx context.Context, s session) error {
	const removable = `
		SELECT store_oid FROM pg_statistic_ext JOIN slipstream.table_state t ON store_oid = stxrelid
		WHERE stxnamespace = 'pg_catalog'::regnamespace AND starts_with(stxname, 'slipstream_guard_') AND state = 'ready'
		  AND store_oid NOT IN (SELECT parent_oid FROM slipstream.list_misrouting_tables() UNION ALL SELECT slipstream.list_untrusted_parents())
		  AND t.id NOT IN (SELECT id FROM slipstream.deferral_scope)
		  AND age(t.xmin) > (SELECT max(age(backend_xmin)) FROM pg_stat_activity)`
	oids, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], removable)
	for _, oid := range oids {
		err = errors.Join(err, runWithLockTimeout(ctx, s, func() error {
			if err := s.lockGuardedTable(ctx, oid); err != nil {
				return err
			}
			locked, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], removable+" AND store_oid = $1 FOR UPDATE OF t SKIP LOCKED", oid)
			if len(locked) == 0 {
				return err
			}
			return s.exec(ctx, "SELECT slipstream.retire_guard('slipstream_guard_%d')", oid)
		}))
	}
	return err
}

// deleteRetiredGuards completes slipstream.retire_guard.
func deleteRetiredGuards(ctx context.Context, s session) error {
	return s.exec(ctx, "SELECT slipstream.delete_retired_guards()")
}

// lockGuardedTable keeps apply from replacing or dropping the guards of a table, if that still exists.
func (s session) lockGuardedTable(ctx context.Context, oid uint32) error {
	return s.exec(ctx, `DO $$ BEGIN
		EXECUTE coalesce((SELECT format('LOCK ONLY %%s IN SHARE UPDATE EXCLUSIVE MODE', oid::regclass) FROM pg_class WHERE oid = %d), '');
	END $$`, oid)
}

// runWithLockTimeout runs action in a transaction, and abandons it if a lock is not free within 50 ms.
func runWithLockTimeout(ctx context.Context, s session, action func() error) error {
	err := pgx.BeginFunc(ctx, s.conn, func(pgx.Tx) error {
		if err := s.exec(ctx, "SET LOCAL lock_timeout = '50ms'"); err != nil {
			return err
		}
		return action()
	})
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == "55P03" {
		return nil
	}
	return err
}

// searchSchedule skips the searches for work in a schema that has not changed.
type searchSchedule struct {
	// catalogVersion identifies the schema in which the last search found nothing to do.
	catalogVersion string
	searchedAt     time.Time
	duration       time.Duration
}

// checkDue returns the present catalog version, which also changes at the end of a copy, and whether a search is due.
func (c *searchSchedule) checkDue(ctx context.Context, s session) (version string, isDue bool, err error) {
	version, err = pgclient.QueryValue[string](ctx, s.conn, `SELECT concat_ws(' ', version,
		(SELECT count(*) FROM slipstream.table_state WHERE is_leaf AND state <> 'ready')) FROM slipstream.catalog_version`)
	interval := changedSearchCostFactor * c.duration
	if version == c.catalogVersion {
		interval = max(idleSearchCostFactor*c.duration, searchInterval)
	}
	return version, err == nil && time.Since(c.searchedAt) >= interval, err
}

// runSearch returns the results of search, which are the OIDs of the objects that need work.
func (c *searchSchedule) runSearch(version string, search func() ([]uint32, error)) ([]uint32, error) {
	startTime := time.Now()
	oids, err := search()
	// A search that a busy machine has slowed down must not postpone the next one for long.
	c.duration = min(time.Since(startTime), 2*c.duration+10*time.Millisecond)
	c.catalogVersion, c.searchedAt = choose(err == nil && len(oids) == 0, version, ""), time.Now()
	return oids, err
}
