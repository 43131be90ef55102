package schema

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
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

// RunMaintenance does the schema work that apply leaves for later: it builds and drops indexes
// concurrently, gives the planner foreign keys, follows the primary's default compression, and removes guards that no
// snapshot needs. It returns when ctx ends, or a *RejectedRowError if apply has to start again (reference_systems.go).
//
// A concurrent build waits for older snapshots and open writers, but blocks only DDL and TRUNCATE.
// Apply terminates its backend if it blocks one of those, and the build then starts again.
func RunMaintenance(ctx context.Context, connect func(context.Context) (*pgx.Conn, error), options Options, logger *slog.Logger) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m := &maintainer{logger: logger, failures: map[string]indexFailure{}}
	guardsDone := make(chan struct{})
	go func() {
		defer close(guardsDone)
		var foreignKeySchedule searchSchedule
		isRetried := map[extensionFailure]bool{}
		var guardSchedule catalogscan.Schedule // Each sequence has a guard.
		repeatTask(ctx, connect, logger, func(ctx context.Context, s session) error {
			return errors.Join(setDefaultCompression(ctx, s), s.exec(ctx, "SELECT slipstream.drop_retired_files()"), addPlannerForeignKeys(ctx, s, &foreignKeySchedule),
				guardSchedule.RunIfDue(ctx, s.conn, func() error {
					return errors.Join(removeGuards(ctx, s), removeChangeGuards(ctx, s), retryExtensionFailures(ctx, s, options, isRetried))
				}))
		})
	}()
	repeatTask(ctx, connect, logger, func(ctx context.Context, s session) error {
		if systems, err := s.loadReferenceSystems(ctx); err != nil || systems.IsCopying {
			return err
		} else if systems.isChanging() {
			cancel(&RejectedRowError{change.TableID(systems.ID), errReferenceSystemsCurrent})
			return nil
		}
		if err := m.loadReplicaIndexes(ctx, s, options); err != nil {
			return err
		}
		return m.maintainIndexes(ctx, s)
	})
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
		// Without the check, a build would go on after this process has ended.
		_, err = conn.Exec(ctx, script.FormatSettings("SET ", ";")+
			"SET statement_timeout = 0; SET lock_timeout = 0; SET client_connection_check_interval = '1s'")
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
			return s.exec(ctx, "DROP STATISTICS IF EXISTS pg_catalog.slipstream_guard_%d", oid)
		}))
	}
	return err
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

// checkDue returns the present catalog version, and whether a search is due.
func (c *searchSchedule) checkDue(ctx context.Context, s session) (version string, isDue bool, err error) {
	version, err = pgclient.QueryValue[string](ctx, s.conn, "SELECT version::text FROM slipstream.catalog_version")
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

type maintainer struct {
	logger         *slog.Logger
	replicaIndexes []replicaIndex
	failures       map[string]indexFailure
	schedule       searchSchedule
	// pendingOIDs are the results of the last search that remain to be built.
	pendingOIDs []uint32
}

// pendingIndex is a described index that the store lacks.
type pendingIndex struct {
	OID, TableOID                      uint32
	Name, TableName, Body, Expressions string
	// Built is the qualified name of its finished build, or empty.
	Built string
}

const pendingIndexesSQL = `
	SELECT i.oid, t.store_oid, i.definition ->> 'name', t.store_oid::regclass::text, i.definition ->> 'body',
	       coalesce(i.definition ->> 'expressions', ''), coalesce((
	           SELECT b.oid::regclass::text FROM pg_class b JOIN pg_index ON indexrelid = b.oid
	           WHERE b.relname = ('` + buildingIndexPrefix + `' || i.oid)::name AND indrelid = t.store_oid AND indisvalid), '')
	FROM slipstream.object i JOIN slipstream.table_state t ON t.id = i.parent
	WHERE i.class = 'index' AND i.error = '' AND t.state = 'ready' AND t.is_leaf AND NOT EXISTS (
		SELECT FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE c.relname = (i.definition ->> 'name')::name AND indrelid = t.store_oid)`

func (m *maintainer) maintainIndexes(ctx context.Context, s session) error {
	if err := analyzeInstalledTables(ctx, s); err != nil {
		return err
	}
	if len(m.pendingOIDs) > 0 {
		oid := m.pendingOIDs[0]
		m.pendingOIDs = m.pendingOIDs[1:]
		return m.completeIndex(ctx, s, oid)
	}
	version, isDue, err := m.schedule.checkDue(ctx, s)
	if err != nil {
		return err
	} else if !isDue {
		return vacuumInstalledTables(ctx, s)
	}
	if err := m.dropObsoleteIndexes(ctx, s); err != nil {
		return err
	}
	if err := clearIndexSnapshotChecks(ctx, s); err != nil {
		return err
	}
	if m.pendingOIDs, err = m.schedule.runSearch(version, func() ([]uint32, error) {
		return pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], "SELECT oid FROM ("+pendingIndexesSQL+") pending ORDER BY oid")
	}); err != nil || len(m.pendingOIDs) > 0 {
		return err
	}
	if err = m.buildReplicaIndexes(ctx, s); err != nil {
		m.schedule.catalogVersion = ""
	}
	return err
}

// completeIndex runs both steps of buildIndex, each only if the store still lacks the index.
func (m *maintainer) completeIndex(ctx context.Context, s session, oid uint32) error {
	for step := range 2 {
		pending, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[pendingIndex], pendingIndexesSQL+" AND i.oid = $1", oid)
		// A build can have run on a table that took the name meanwhile. The next search drops its result.
		if len(pending) == 0 || step > 0 && pending[0].Built == "" {
			return err
		}
		if err := m.buildIndex(ctx, s, pending[0]); err != nil {
			return err
		}
	}
	return nil
}

// dropObsoleteIndexes drops retired indexes, the results of interrupted or unneeded builds, and
// replica-only indexes that are no longer configured.
func (m *maintainer) dropObsoleteIndexes(ctx context.Context, s session) error {
	configured := []string{}
	for _, index := range m.replicaIndexes {
		configured = append(configured, index.marker)
	}
	names, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[string], `
		SELECT c.oid::regclass::text FROM pg_class c JOIN pg_index ON indexrelid = c.oid
		LEFT JOIN pg_description ON objoid = c.oid AND classoid = 'pg_class'::regclass
		WHERE relkind = 'i' AND (starts_with(relname, $1) OR starts_with(description, $3) AND description <> ALL ($4)
			OR starts_with(relname, $2) AND (NOT indisvalid OR c.oid::regclass::text NOT IN (SELECT built FROM (`+pendingIndexesSQL+`) p(a, b, c, d, e, f, built))))
		  AND NOT EXISTS (SELECT FROM slipstream.object WHERE class = 'index' AND definition ->> 'name' = relname::text)`,
		retiredIndexPrefix, buildingIndexPrefix, replicaIndexMarker, configured)
	for _, name := range names {
		if err := s.exec(ctx, "DROP INDEX CONCURRENTLY IF EXISTS %s", name); err != nil {
			return err
		}
	}
	return err
}

// buildIndex builds the index under a temporary name, so that apply never sees an invalid index.
// The next call gives it its name, if the primary still has it.
func (m *maintainer) buildIndex(ctx context.Context, s session, index pendingIndex) error {
	if index.Built != "" {
		return runWithLockTimeout(ctx, s, func() error { return m.finishIndex(ctx, s, index) })
	}
	started := time.Now()
	err := s.buildCheckedIndex(ctx, index)
	if err == nil {
		m.logger.Info("built an index", "index", index.Name, "table", index.TableName, "duration", time.Since(started).Round(time.Millisecond))
		return nil
	}
	return m.recordFailure(ctx, s, index, err)
}

// recordFailure marks the index as not replicated, unless the error is transient or its definition has changed.
func (m *maintainer) recordFailure(ctx context.Context, s session, index pendingIndex, cause error) error {
	failure := pgclient.DescribeFailure(cause)
	if failure == "" {
		return fmt.Errorf("build index %q on %s: %w", index.Name, index.TableName, cause)
	}
	result, err := s.conn.Exec(ctx, `UPDATE slipstream.object SET error = $2
		WHERE class = 'index' AND oid = $1 AND definition ->> 'body' = $3 AND $4::oid::regclass::text = $5`,
		index.OID, failure, index.Body, index.TableOID, index.TableName)
	if result.RowsAffected() > 0 {
		m.logger.Warn("an index is not replicated", "index", index.Name, "table", index.TableName, "reason", failure)
	}
	return err
}

func (m *maintainer) finishIndex(ctx context.Context, s session, index pendingIndex) error {
	// Apply locks this row before it renames or drops the index.
	descriptions := newCatalog(s.conn)
	described, err := descriptions.find(ctx, description.ObjectKey{Class: description.ClassIndex, OID: index.OID})
	if described == nil || described.Name != index.Name {
		return err
	}
	existing, err := s.loadIndexes(ctx, index.TableOID)
	built, exists := existing[fmt.Sprint(buildingIndexPrefix, index.OID)]
	if !exists {
		return err
	}
	failure, err := s.attempt(ctx, func() error {
		if built.UserFunction != "" {
			return describeUserFunction(built.UserFunction)
		}
		if err := descriptions.checkBindings(ctx, described, "pg_class", built.OID, 0); err != nil {
			return err
		}
		if err := s.renameIndex(ctx, built.OID, index.Name); err != nil {
			return err
		}
		if err := s.setIndexRole(ctx, built.OID, false, described.Constraint); err != nil {
			return err
		}
		return s.displayRelations(ctx, described.parent)
	})
	if failure != "" {
		return m.recordFailure(ctx, s, index, pgclient.UnsupportedError(failure))
	}
	return err
}
