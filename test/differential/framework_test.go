package differential

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"slipstream/internal/lab/job"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
)

var frameworkMigrationSize = job.MigrationSize{RowCount: 2000, MaxPartitionCount: 6}

// It runs half of the seeds. Each episode has a migration of each tool. A node or a store is killed during the last one, or with -faults during all.
func TestFrameworkMigrationsAnswerAsStandby(t *testing.T) {
	runFirstEpisodes(t, (*seedCount+1)/2, func(e *episode) {
		e.addRelay()
		e.addReplica()
		for index, tool := range []string{"Rails", "Django", "pg_partman"} {
			var migration job.Migration
			for !strings.HasPrefix(migration.Description, tool) {
				migration = job.GenerateMigration(e.random.Uint64(), frameworkMigrationSize)
			}
			e.runFrameworkMigration(migration, *hasFaults || index == 2)
		}
		e.verifyReplicas()
	})
}

func (e *episode) runFrameworkMigration(migration job.Migration, hasFault bool) {
	e.script = append(e.script, "-- "+migration.Description)
	e.runControlStatement(job.UndoMigrationSQL + ";" + migration.SetUp)
	e.cluster.CompareTables(e.T)
	stopDashboards := e.startDashboards(hasFault)
	faultIndex := e.faultRandom.IntN(len(migration.Statements))
	for index, statement := range migration.Statements {
		if hasFault && index == faultIndex {
			e.injectFault()
		}
		e.script = append(e.script, statement.SQL)
		pgtest.Exec(e.T, e.writer, statement.SQL)
	}
	e.cluster.CompareTables(e.T)
	stopDashboards()

	e.catalog = loadCatalog(e.T, e.writer)
	e.waitForServers()
	queries := []string{job.FormatDashboard(0)}
	for _, relation := range e.Relations {
		queries = append(queries, "TABLE "+relation.Name)
	}
	e.compareQueries("postgres", queries)
	e.compareMetadata("postgres")
	e.checkSeedCounts()
}

// startDashboards repeats a short query and one that outlasts the grace time. Neither may fail, unless mayFail is set.
func (e *episode) startDashboards(mayFail bool) (stop func()) {
	ctx, cancel := context.WithCancel(e.Context())
	var readers sync.WaitGroup
	var answerCount atomic.Int64
	for _, duration := range []time.Duration{0, 400 * time.Millisecond} {
		replica := e.newReader(e.cluster.Replicas[0].DSN(), "postgres")
		replica.config.RuntimeParams["slipstream.max_staleness"], replica.config.RuntimeParams["slipstream.wait_timeout"] = "off", "5min"
		readers.Go(func() {
			defer replica.close()
			for hasRun := false; !hasRun || notify.Sleep(ctx, 20*time.Millisecond); hasRun = true {
				if actual := replica.runQuery(e.Context(), job.FormatDashboard(duration)); actual.err == nil && slices.Contains(actual.lines, `"t"|`) {
					answerCount.Add(1)
				} else if actual.err == nil || !mayFail {
					e.Errorf("the dashboard returned %q and error %v, expected true", actual.lines, actual.err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		readers.Wait()
	}
	e.Cleanup(stop)
	pgtest.WaitUntil(e.T, "a dashboard has been answered", func() bool { return answerCount.Load() > 0 || e.Failed() })
	return stop
}
