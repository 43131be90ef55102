package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/job"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
	"slipstream/internal/postgres"
)

const (
	availabilityInterval = 20 * time.Millisecond
	// A probe's answer that takes longer than blockedReadDuration has waited for its table.
	blockedReadDuration = 100 * time.Millisecond
)

func (r *run) newJobRunner(dsn string) (job.Runner, error) {
	installation, err := postgres.Find(r.options.PostgresBinDirectory)
	return job.Runner{Installation: installation, DSN: dsn, ApplicationName: workload.ApplicationName}, err
}

// setUpJob leaves the job's tables vacuumed and analyzed, as tables are that have existed for a while.
func (r *run) setUpJob(ctx context.Context, dsn string) error {
	if r.options.Job == nil || r.options.Job.SetUp == "" {
		return nil
	}
	r.logger.Info("setting up the job", "job", r.options.Job.Name)
	runner, err := r.newJobRunner(dsn)
	if err != nil {
		return err
	}
	if err := runner.RunSetUp(ctx, *r.options.Job); err != nil || r.options.ManifestPath != "" {
		return err
	}
	return workload.Exec(ctx, dsn, "VACUUM (ANALYZE)")
}

// measureJobBaseline runs a job that can be undone once under the bookings, before Slipstream is installed on the primary.
func (r *run) measureJobBaseline(ctx context.Context, dsn string) error {
	if r.options.Job == nil || r.options.Job.GetUndo() == "" {
		return nil
	}
	runner, err := r.newJobRunner(dsn)
	if err = cmp.Or(err, r.setUpJob(ctx, dsn)); err != nil {
		return err
	}
	r.logger.Info("running the job without Slipstream", "job", r.options.Job.Name)
	stopBookings := startBackground(ctx, func(ctx context.Context) error {
		return r.workload.RunBookings(ctx, dsn, workload.Bookings{Rate: r.options.BookingRate, Committed: new(atomic.Int64)})
	})
	r.baselineDurations, err = runner.RunScript(ctx, *r.options.Job)
	if err := errors.Join(err, stopBookings()); err != nil {
		return err
	}
	return workload.Exec(ctx, dsn, r.options.Job.GetUndo())
}

// runJob keeps the load running until the replicas have recovered from the job.
func (l *loadRun) runJob(ctx context.Context) error {
	if l.options.Job == nil {
		return nil
	}
	runner, err := l.newJobRunner(l.manifest.Primary.DSN)
	if err != nil {
		return err
	}
	notify.Sleep(ctx, l.options.Margin)
	var durations []time.Duration
	var primaryProbe availabilityProbe
	stopProbe := startBackground(ctx, func(ctx context.Context) error {
		if query := l.options.Job.GetProbe(); query != "" && l.options.Job.GetDashboard() != "" {
			primaryProbe.run(ctx, l.writerDSN, query)
		}
		return nil
	})
	err = l.recordBulkWrite(l.options.Job.Name, func() (err error) {
		durations, err = runner.RunScript(ctx, *l.options.Job)
		return err
	})
	notify.Sleep(ctx, 2*blockedReadDuration) // The probe's last wait ends.
	if err := errors.Join(err, stopProbe()); err != nil {
		return err
	}
	if l.options.Job.GetDashboard() != "" {
		l.load.Migration = newMigrationResult(durations, l.baselineDurations, primaryProbe.unavailable)
	}
	l.waitForRecovery(ctx)
	return nil
}

// availabilityProbe measures the time in which a replica refuses or blocks a job's probe query.
type availabilityProbe struct {
	// unavailable is read after run has returned.
	unavailable time.Duration
	// answeredAt is the start, in Unix nanoseconds, of the latest read that got an answer.
	answeredAt atomic.Int64
}

func (p *availabilityProbe) run(ctx context.Context, dsn, query string) {
	client := &session{dsn: dsn}
	defer client.close()
	for ctx.Err() == nil {
		startTime := time.Now()
		latency, err := client.read(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, query, pgx.QueryExecModeSimpleProtocol) // A migration can change the result's type.
			return err
		})
		notify.Sleep(ctx, availabilityInterval)
		switch {
		case err == nil:
			p.answeredAt.Store(startTime.UnixNano())
		case ctx.Err() == nil:
			p.unavailable += time.Since(startTime)
			continue
		}
		if latency > blockedReadDuration {
			p.unavailable += latency
		}
	}
}

func (p *availabilityProbe) isAnswering() bool {
	return time.Since(time.Unix(0, p.answeredAt.Load())) < lagBound/2
}

// WriteJobTable writes one row for each result of the scenario jobs.
func WriteJobTable(output io.Writer, results []*Result) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer writeMigrationTable(output, results)
	defer table.Flush()
	for index, result := range results {
		if index == 0 {
			fmt.Fprint(table, "\nJob\tchecks\tseconds\tbookings/s\tcommit max ms")
			for _, system := range result.Load.Systems {
				fmt.Fprintf(table, "\t%s p99\tmax ms\tfailed reads\tunavailable s", system.Name)
			}
			fmt.Fprintln(table)
		}
		write := result.Load.Rebills[len(result.Load.Rebills)-1]
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%.0f\t%.0f", result.Options.Job.Name, result.formatChecks(), write.EndSeconds-write.StartSeconds, write.BookingRate, result.Load.MarkerCommit.Max)
		for _, system := range result.Load.Systems {
			fmt.Fprintf(table, "\t%.0f\t%.0f\t%d\t%.1f", system.Lag.P99, system.Lag.Max, system.countFailedReads(), system.UnavailableSeconds)
		}
		fmt.Fprintln(table)
	}
}
