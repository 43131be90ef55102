// Package bench measures Slipstream and its peers under the freight workload.
//
// Lag and answers are observed as a client observes them: through SQL, on the clock of this
// process. docs/benchmarks.md describes the method.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/lab/workload"
	"slipstream/internal/postgres"
)

const maxFailureCount = 20

// Observer receives the progress of a run. Every field is optional.
type Observer struct {
	Logger *slog.Logger
	// OnReady is called when the replicas serve, before the load starts.
	OnReady func(cluster.Manifest)
	// OnProgress is called once a second under load.
	OnProgress func(Progress)
	// OnResult is called with a complete result while the nodes still run.
	OnResult func(*Result)
}

// Progress is the state of a run under load.
type Progress struct {
	// Elapsed is negative during the warm-up.
	Elapsed     time.Duration
	BookingRate float64
	// RebillFraction is the progress of the running round of rebills, or negative if there is none.
	RebillFraction float64
	Replicas       []ReplicaProgress
}

// ReplicaProgress is the state of one replica.
type ReplicaProgress struct {
	Name, System string
	// Lag is the age of the oldest marker that the replica has not shown.
	Lag time.Duration
	// Status is the latest status of a Slipstream replica.
	Status admin.ReplicaStatus
}

// run is the state of one execution of a scenario.
type run struct {
	ctx      context.Context
	options  Options
	observer Observer
	logger   *slog.Logger
	workload *workload.Workload
	*deployment
	// baselineDurations are those of the job's timed statements without Slipstream.
	baselineDurations []time.Duration

	mutex  sync.Mutex // Guards result.Failures.
	result Result
}

// Run sets up a scenario, measures it, compares every replica with the primary and removes what it set up.
// A failed check is in Result.Failures; the error is for a run that could not be completed.
func Run(ctx context.Context, options Options, observer Observer) (_ *Result, err error) {
	scenario, err := findScenario(options.Scenario)
	if err == nil {
		err = options.validate()
	}
	if err != nil {
		return nil, err
	}
	options.Seed = cmp.Or(options.Seed, uint64(rand.Uint32())+1)
	r := &run{
		ctx: ctx, options: options, observer: observer, deployment: &deployment{},
		logger: cmp.Or(observer.Logger, slog.New(slog.DiscardHandler)),
		result: Result{FormatVersion: resultFormatVersion, StartTime: time.Now().UTC(), Failures: []string{}},
	}
	defer func() { err = errors.Join(err, r.tearDown()) }()

	r.logger.Info("setting up", "scenario", options.Scenario, "seed", options.Seed)
	if err := r.setUp(); err != nil {
		return nil, err
	}
	if err := r.describeRun(); err != nil {
		return nil, err
	}
	if observer.OnReady != nil {
		observer.OnReady(r.manifest)
	}
	if err := scenario.measure(r); err != nil {
		return nil, err
	}
	if err := r.verifyReplicas(); err != nil {
		return nil, err
	}
	if err := r.writeOutputFiles(); err != nil {
		return nil, err
	}
	if observer.OnResult != nil {
		observer.OnResult(&r.result)
	}
	return &r.result, nil
}

func (r *run) describeRun() (err error) {
	r.result.Options = r.options
	r.result.SetUpSeconds = time.Since(r.result.StartTime).Seconds()
	r.result.Machine = Machine{CPUCount: runtime.NumCPU(), MemoryBytes: postgres.GetMemoryBytes()}
	if len(r.manifest.Relays) > 0 {
		status, err := admin.GetStatus[admin.RelayStatus](r.ctx, r.manifest.Relays[0].AdminURL)
		if err != nil {
			return err
		}
		r.result.Source = status.Source
	}
	r.result.Machine.PostgresVersion, err = workload.QueryValue[string](r.ctx, r.writerDSN, "SELECT split_part(current_setting('server_version'), ' ', 1)")
	return err
}

func (r *run) addFigure(name string, value float64) {
	r.result.Figures = append(r.result.Figures, Figure{name, value})
}

func (r *run) addFailure(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.result.Failures) < maxFailureCount {
		r.result.Failures = append(r.result.Failures, fmt.Sprintf(format, arguments...))
		r.logger.Error("check failed", "failure", r.result.Failures[len(r.result.Failures)-1])
	}
}
