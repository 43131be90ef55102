package chaos

import (
	"context"
	"time"

	"slipstream/internal/lab/checker"
	"slipstream/internal/lab/job"
	"slipstream/internal/notify"
)

const (
	migrationPause = time.Second
	// dashboardDuration exceeds the time for which a schema change waits for a reader.
	dashboardDuration = 500 * time.Millisecond
)

var migrationSize = job.MigrationSize{RowCount: 20_000, MaxPartitionCount: 64}

// startMigrations runs one generated migration after another, and a short and a long dashboard query on each replica.
func (r *recording) startMigrations(observerContext, writerContext context.Context) {
	r.writers.Go(func() {
		primary := session{dsn: r.primaryDSN}
		defer primary.close()
		for seed := r.options.Seed << 16; writerContext.Err() == nil; seed++ {
			r.runMigration(context.WithoutCancel(writerContext), &primary, job.GenerateMigration(seed, migrationSize))
			notify.Sleep(writerContext, migrationPause)
		}
	})
	for _, probe := range r.probes {
		for _, duration := range []time.Duration{0, dashboardDuration} {
			r.observers.Go(func() { r.runDashboard(observerContext, probe.node, probe.dsn, job.FormatDashboard(duration)) })
		}
	}
}

// runMigration replaces the schema of the previous migration, which a fault may have interrupted.
func (r *recording) runMigration(ctx context.Context, primary *session, migration job.Migration) {
	ctx, cancel := context.WithTimeout(ctx, jobTimeout)
	defer cancel()
	conn, err := primary.connect(ctx)
	if err != nil || conn.Ping(ctx) != nil {
		return
	}
	event := checker.Migration{Description: migration.Description, Start: r.now()}
	// The lock waits for the session of an interrupted migration.
	_, err = conn.Exec(ctx, "SELECT pg_advisory_lock(-1);"+job.UndoMigrationSQL+";"+migration.SetUp)
	if err == nil {
		notify.Sleep(ctx, migrationPause)
	}
	for index := 0; index < len(migration.Statements) && err == nil; index++ {
		_, err = conn.Exec(ctx, migration.Statements[index].SQL)
	}
	event.End, event.Failure = r.now(), describeFailure(err)
	r.record(checker.Event{Migration: &event})
	primary.rollBack(ctx)
}

func (r *recording) runDashboard(ctx context.Context, node, dsn, query string) {
	client := session{dsn: dsn}
	defer client.close()
	for notify.Sleep(ctx, retryInterval) {
		readContext, cancel := context.WithTimeout(ctx, readTimeout)
		read := checker.DashboardRead{Node: node, Start: r.now()}
		var isConsistent *bool
		conn, err := client.connect(readContext)
		if err == nil {
			err = conn.QueryRow(readContext, query).Scan(&isConsistent)
		}
		cancel()
		if read.End, read.Failure, read.IsWrong = r.now(), describeFailure(err), err == nil && (isConsistent == nil || !*isConsistent); ctx.Err() == nil {
			r.record(checker.Event{DashboardRead: &read})
		}
	}
}
