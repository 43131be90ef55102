package schema

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

// maintainer finds RunMaintenance's work on tables and their indexes, and gives it to a jobScheduler.
type maintainer struct {
	options   Options
	logger    *slog.Logger
	monitor   *IndexMonitor
	scheduler *jobScheduler
	// catalogMutex serializes the calls of changeCatalog.
	catalogMutex sync.Mutex

	// The remaining fields belong to the goroutine of runJobs.
	schedule   searchSchedule
	searchTime time.Time
	// indexOptions are in effect, and nil before the first search.
	indexOptions   *IndexOptions
	replicaIndexes []replicaIndex
	// hasTrigger is the argument of the latest setBuildTrigger. It is nil if the state of that trigger is unknown.
	hasTrigger *bool
}

func newMaintainer(connect func(context.Context) (*pgx.Conn, error), options Options, logger *slog.Logger) *maintainer {
	return &maintainer{options: options, logger: logger, monitor: cmp.Or(options.IndexMonitor, &IndexMonitor{}), scheduler: newJobScheduler(connect, logger)}
}

// runJobs returns when no job is left. After an error the running ones continue.
func (m *maintainer) runJobs(ctx context.Context, s session) error {
	for {
		if len(m.scheduler.running) > 0 {
			if err := m.scheduler.observeJobs(ctx, s); err != nil {
				return err
			}
		}
		if time.Since(m.searchTime) >= maintenanceInterval {
			if err := m.findJobs(ctx, s); err != nil {
				return err
			}
			m.searchTime = time.Now()
		}
		queuedCount, runningCount := m.scheduler.countJobs(buildJob)
		m.monitor.setBacklog(IndexBacklog{PendingCount: queuedCount + runningCount, RunningCount: runningCount})
		if needsTrigger := queuedCount+runningCount > 0; m.hasTrigger == nil || *m.hasTrigger != needsTrigger {
			m.hasTrigger = nil
			if err := s.setBuildTrigger(ctx, needsTrigger); err != nil {
				return err
			}
			m.hasTrigger = &needsTrigger
		}
		if err := m.scheduler.startJobs(ctx); err != nil {
			return err
		} else if len(m.scheduler.running) == 0 {
			m.scheduler.close(ctx)
			return nil
		}
		m.scheduler.waitForJob(ctx)
	}
}

// changeCatalog is runWithLockTimeout for an action that locks slipstream.catalog_version. Only apply can then make it wait.
func (m *maintainer) changeCatalog(ctx context.Context, s session, action func() error) error {
	m.catalogMutex.Lock()
	defer m.catalogMutex.Unlock()
	return runWithLockTimeout(ctx, s, action)
}

// findJobs updates the scheduler's queue.
func (m *maintainer) findJobs(ctx context.Context, s session) error {
	if systems, err := s.loadReferenceSystems(ctx); err != nil {
		return err
	} else if systems.IsCopying {
		m.scheduler.queue, m.schedule.catalogVersion = nil, ""
		return nil
	} else if systems.isChanging() {
		return &RejectedRowError{change.TableID(systems.ID), errReferenceSystemsCurrent}
	}
	if err := m.followIndexOptions(ctx, s); err != nil {
		return err
	}
	jobs, err := s.listInstalledTableJobs(ctx)
	if err != nil {
		return err
	}
	m.scheduler.replaceJobs(jobs, analyzeJob, vacuumJob)
	version, isDue, err := m.schedule.checkDue(ctx, s)
	if !isDue {
		return err
	}
	_, err = m.schedule.runSearch(version, func() (tableOIDs []uint32, err error) {
		if jobs, err = m.listIndexJobs(ctx, s); err != nil {
			return nil, err
		}
		m.scheduler.replaceJobs(jobs, retireJob, buildJob, cleanupJob)
		for _, found := range jobs {
			tableOIDs = append(tableOIDs, found.tableOID)
		}
		return tableOIDs, nil
	})
	return err
}

func (m *maintainer) followIndexOptions(ctx context.Context, s session) error {
	options := m.options.loadIndexOptions()
	if m.indexOptions != nil {
		if reflect.DeepEqual(*m.indexOptions, options) {
			return nil
		}
		m.logger.Info("the index settings have changed", "replica_indexes", options.ReplicaIndexes, "exclude_indexes", options.ExcludeIndexes)
	}
	return m.setIndexOptions(ctx, s, options)
}

func (m *maintainer) listIndexJobs(ctx context.Context, s session) ([]job, error) {
	excluded, err := s.listExcludedIndexes(ctx, m.indexOptions.ExcludeIndexes)
	if err != nil {
		return nil, err
	}
	excludedOIDs := []uint32{}
	var jobs []job
	for _, index := range excluded {
		if excludedOIDs = append(excludedOIDs, index.OID); index.StoreOID != 0 {
			jobs = append(jobs, job{jobKey: jobKey{retireJob, index.TableOID, index.Name}, run: func(ctx context.Context, b *concurrentBuild) error {
				return m.excludeIndex(ctx, b.session, index)
			}})
		}
	}
	pending, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[pendingIndex],
		pendingIndexesSQL+" AND i.oid NOT IN (SELECT unnest($1::oid[])) ORDER BY i.oid", excludedOIDs)
	if err != nil {
		return nil, err
	}
	builtNames := []string{}
	for _, index := range pending {
		builtNames = append(builtNames, fmt.Sprint(buildingIndexPrefix, index.OID))
		jobs = append(jobs, job{jobKey: jobKey{buildJob, index.TableOID, index.Name}, run: func(ctx context.Context, b *concurrentBuild) error {
			return m.completeIndex(ctx, b, index.OID)
		}})
	}
	replicaJobs, replicaErr := m.listReplicaIndexJobs(ctx, s)
	unconfiguredJobs, unconfiguredErr := m.listUnconfiguredIndexJobs(ctx, s)
	cleanupJobs, cleanupErr := s.listCleanupJobs(ctx, builtNames)
	if err := cmp.Or(replicaErr, unconfiguredErr, cleanupErr); err != nil {
		return nil, err
	}
	jobs = slices.Concat(jobs, replicaJobs, unconfiguredJobs, cleanupJobs)
	return jobs, s.measureTables(ctx, jobs)
}

// measureTables sets the tableBytes of the jobs that read their table, to at most 1 GiB. pg_relation_size would wait for a lock.
func (s session) measureTables(ctx context.Context, jobs []job) error {
	if len(jobs) == 0 {
		return nil
	}
	oids := make([]uint32, len(jobs))
	for index, measured := range jobs {
		oids[index] = choose(measured.kind == buildJob || measured.kind == vacuumJob, measured.tableOID, 0)
	}
	sizes, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[int64], `SELECT coalesce((pg_stat_file(pg_relation_filepath(oid), true)).size, 0)
		FROM unnest($1::oid[]) WITH ORDINALITY t(oid, ordinal) ORDER BY ordinal`, oids)
	for index, size := range sizes {
		jobs[index].tableBytes = size
	}
	return err
}

// listUnconfiguredIndexJobs returns a job for each replica-only index that has left the options.
func (m *maintainer) listUnconfiguredIndexJobs(ctx context.Context, s session) (jobs []job, _ error) {
	markers := []string{}
	for _, index := range m.replicaIndexes {
		markers = append(markers, index.marker)
	}
	type unconfiguredIndex struct {
		OID, TableOID uint32
		Name          string
	}
	indexes, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[unconfiguredIndex], `
		SELECT c.oid, indrelid, relname::text FROM pg_description JOIN pg_class c ON c.oid = objoid JOIN pg_index ON indexrelid = c.oid
		WHERE classoid = 'pg_class'::regclass AND starts_with(description, $1) AND description <> ALL ($2) AND `+isUndescribedSQL, replicaIndexMarker, markers)
	for _, index := range indexes {
		jobs = append(jobs, job{jobKey: jobKey{retireJob, index.TableOID, index.Name}, run: func(ctx context.Context, b *concurrentBuild) error {
			return runWithLockTimeout(ctx, b.session, func() error {
				if err := b.lockGuardedTable(ctx, index.TableOID); err != nil {
					return err
				}
				result, err := b.conn.Exec(ctx, "DELETE FROM pg_description WHERE objoid = $1 AND classoid = 'pg_class'::regclass", index.OID)
				if result.RowsAffected() == 0 {
					return err
				}
				return b.retireIndex(ctx, index.OID)
			})
		}})
	}
	return jobs, err
}

const (
	// isUndescribedSQL tests that the primary has no index with the name relname on the table indrelid.
	isUndescribedSQL = `NOT EXISTS (SELECT FROM slipstream.object JOIN slipstream.table_state t ON t.id = parent
		WHERE class = 'index' AND definition ->> 'name' = relname::text AND t.store_oid = indrelid)`
	// obsoleteIndexesSQL selects the retired indexes, and the results of builds whose names are not in $1.
	obsoleteIndexesSQL = `SELECT indrelid, c.oid::regclass::text AS name FROM pg_class c JOIN pg_index ON indexrelid = c.oid
		WHERE relname >= 'slipstream_' AND relname < 'slipstream` + "`" + `' AND relkind = 'i' AND (starts_with(relname, '` + retiredIndexPrefix + `')
			OR starts_with(relname, '` + buildingIndexPrefix + `') AND relname::text NOT IN (SELECT unnest($1::text[]))) AND ` + isUndescribedSQL
)

// listCleanupJobs takes the names of the builds that a buildJob will use or replace.
func (s session) listCleanupJobs(ctx context.Context, builtNames []string) (jobs []job, _ error) {
	tableOIDs, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32],
		"SELECT indrelid FROM ("+obsoleteIndexesSQL+") obsolete UNION SELECT indrelid FROM pg_index WHERE "+passedSnapshotCheckSQL, builtNames)
	for _, oid := range tableOIDs {
		jobs = append(jobs, job{jobKey: jobKey{kind: cleanupJob, tableOID: oid}, run: func(ctx context.Context, b *concurrentBuild) error {
			if err := b.clearSnapshotChecks(ctx, oid); err != nil {
				return err
			}
			return b.dropObsoleteIndexes(ctx, oid, builtNames)
		}})
	}
	return jobs, err
}

// dropObsoleteIndexes waits for the table's readers.
func (s session) dropObsoleteIndexes(ctx context.Context, tableOID uint32, builtNames []string) error {
	names, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[string], "SELECT name FROM ("+obsoleteIndexesSQL+" AND indrelid = $2) obsolete", builtNames, tableOID)
	for _, name := range names {
		if err == nil {
			err = s.exec(ctx, "DROP INDEX CONCURRENTLY IF EXISTS %s", name)
		}
	}
	return err
}

// listInstalledTableJobs returns the jobs of the tables that have got a shadow table's files. The store's statistics
// attribute their rows to that table, so autovacuum does not process them.
func (s session) listInstalledTableJobs(ctx context.Context) (jobs []job, _ error) {
	type installedTable struct {
		StoreOID   uint32
		IDs        []int64
		IsAnalyzed bool
	}
	tables, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[installedTable], `
		SELECT store_oid, array_agg(i.id), is_analyzed FROM slipstream.installed_table i LEFT JOIN slipstream.table_state USING (store_oid)
		WHERE state IS DISTINCT FROM 'copying' GROUP BY store_oid, is_analyzed`)
	for _, table := range tables {
		kind, command, recordSQL := analyzeJob, AnalyzeCommand, "UPDATE slipstream.installed_table SET is_analyzed = true"
		if table.IsAnalyzed {
			kind, command, recordSQL = vacuumJob, "VACUUM (TRUNCATE false)", "DELETE FROM slipstream.installed_table"
		}
		jobs = append(jobs, job{jobKey: jobKey{kind: kind, tableOID: table.StoreOID}, run: func(ctx context.Context, b *concurrentBuild) error {
			names, err := pgclient.QueryRows(ctx, b.conn, pgx.RowTo[string], `SELECT store_oid::regclass::text FROM slipstream.table_state
				WHERE store_oid = $1 AND EXISTS (SELECT FROM slipstream.installed_table WHERE id = ANY ($2) AND is_analyzed = $3)`, table.StoreOID, table.IDs, table.IsAnalyzed)
			if len(names) > 0 {
				err = IgnoreRowFailure(b.exec(ctx, "%s %s", command, names[0]))
			}
			if err == nil {
				_, err = b.conn.Exec(ctx, recordSQL+" WHERE id = ANY ($1)", table.IDs)
			}
			return err
		}})
	}
	return jobs, cmp.Or(err, s.measureTables(ctx, jobs))
}
