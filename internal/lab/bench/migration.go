package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/workload"
)

const (
	// readJobDashboard is the kind of a job's dashboard query.
	readJobDashboard = "job dashboard"
	// jobDashboardCount clients of each replica run it, each at most once a second.
	jobDashboardCount    = 4
	jobDashboardInterval = time.Second
)

// The goals for a migration.
const (
	maxLagP99, maxLag = 250 * time.Millisecond, time.Second
	// A table may be unavailable for twice the time for which the primary locks it, and unavailableAllowance.
	unavailableAllowance = time.Second
	// A DDL statement may take twice its time without Slipstream, and ddlAllowance.
	ddlAllowance = 10 * time.Millisecond
)

// MigrationResult describes a job with a dashboard query on the primary.
type MigrationResult struct {
	// LockedSeconds is the total time in which the primary blocked the job's probe query.
	LockedSeconds float64 `json:"locked_seconds"`
	// DDLSeconds is the time of the DDLCount timed statements, and BaselineSeconds that without Slipstream, or 0 if that is unknown.
	DDLCount        int     `json:"ddl_statements"`
	DDLSeconds      float64 `json:"ddl_seconds"`
	BaselineSeconds float64 `json:"baseline_ddl_seconds"`
	// SlowDDLCount of them exceeded their goal.
	SlowDDLCount int `json:"slow_ddl_statements"`
}

func newMigrationResult(durations, baseline []time.Duration, locked time.Duration) *MigrationResult {
	result := &MigrationResult{LockedSeconds: locked.Seconds(), DDLCount: len(durations)}
	for index, duration := range durations {
		if result.DDLSeconds += duration.Seconds(); len(baseline) != len(durations) {
			continue
		}
		if result.BaselineSeconds += baseline[index].Seconds(); duration > 2*baseline[index]+ddlAllowance {
			result.SlowDDLCount++
		}
	}
	return result
}

// runJobDashboards runs the dashboard query of the job, if it has one, on one replica until ctx ends.
func (r *run) runJobDashboards(ctx context.Context, target target, recorder *readRecorder) {
	if r.options.Job == nil || r.options.Job.GetDashboard() == "" {
		return
	}
	query := func(ctx context.Context, conn *pgx.Conn, _ *rand.Rand) error {
		var isConsistent *bool
		err := conn.QueryRow(ctx, r.options.Job.GetDashboard()).Scan(&isConsistent)
		// A standby's query takes its snapshot before its locks, and so can see a later definition.
		if err == nil && (isConsistent == nil || !*isConsistent) && target.system == SystemSlipstream {
			return fmt.Errorf("%w: the job's dashboard query is not true", workload.ErrWrongAnswer)
		}
		return err
	}
	var clients sync.WaitGroup
	for range jobDashboardCount {
		clients.Go(func() {
			r.runClient(ctx, target, recorder, r.workload.NewRandom(rand.Uint64()), jobDashboardInterval, []namedQuery{{readJobDashboard, query}})
		})
	}
	clients.Wait()
}

// listMissedGoals names the measures in which system misses its goal during the migration m.
func (m *MigrationResult) listMissedGoals(system SystemResult) (missed []string) {
	for _, goal := range []struct {
		name     string
		isMissed bool
	}{
		{"lag", system.Lag.P99 >= toMilliseconds(maxLagP99) || system.Lag.Max >= toMilliseconds(maxLag)},
		{"unavailable", system.UnavailableSeconds > 2*m.LockedSeconds+unavailableAllowance.Seconds()},
		{"DDL", m.BaselineSeconds > 0 && m.DDLSeconds > 2*m.BaselineSeconds+float64(m.DDLCount)*ddlAllowance.Seconds()},
		{"dashboards", system.Reads[readJobDashboard].ErrorCount > 0},
	} {
		if goal.isMissed {
			missed = append(missed, goal.name)
		}
	}
	return missed
}

// writeMigrationTable writes Slipstream's four measures for each result that has a MigrationResult.
func writeMigrationTable(output io.Writer, results []*Result) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	header := "\nMigration\tlag p99 ms\tmax ms\tunavailable s\tlocked on primary s\tDDL s\twithout Slipstream s\tslow statements\tfailed dashboards\tmissed goals\n"
	for _, result := range results {
		index := slices.IndexFunc(result.Load.Systems, func(system SystemResult) bool { return system.Name == SystemSlipstream })
		if result.Load.Migration == nil || index < 0 {
			continue
		}
		m, system := result.Load.Migration, result.Load.Systems[index]
		dashboards := system.Reads[readJobDashboard]
		fmt.Fprintf(table, "%s%s\t%.0f\t%.0f\t%.1f\t%.1f\t%.2f\t%.2f\t%d of %d\t%d of %d\t%s\n", header, result.Options.Job.Name, system.Lag.P99, system.Lag.Max,
			system.UnavailableSeconds, m.LockedSeconds, m.DDLSeconds, m.BaselineSeconds, m.SlowDDLCount, m.DDLCount,
			dashboards.ErrorCount, dashboards.ErrorCount+dashboards.Latency.Count, strings.Join(m.listMissedGoals(system), ", "))
		header = ""
	}
}
