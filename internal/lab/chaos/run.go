// Package chaos runs a cluster under load and faults, and records a history for package checker.
//
// Run starts its own cluster and injects a seeded schedule of faults. Observe applies the same load and
// recording to a deployment that someone else runs and faults. CheckDirectory checks the result of either.
// The seed fixes the schedule and every client's statements; the interleaving is the operating system's.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
	"slipstream/internal/storefiles"
)

const historyFileName = "history.jsonl"

// Options describes a run.
type Options struct {
	// OutputDirectory receives the history, the report and the logs. It must hold no earlier run.
	OutputDirectory string
	Seed            uint64
	// Load scales the rate of writes and reads. At 1 the primary commits about 250 transactions a second.
	Load float64
	// Freight, if set, adds the benchmark's workload. The nodes of Run then have their default settings.
	Freight *FreightOptions
	// JobRowCount, unless zero, is the size of the bulk jobs with DDL, and JobPause the time between two of them.
	JobRowCount int64
	JobPause    time.Duration
	// JobPattern is a glob pattern of the kinds of job. The default is all kinds.
	JobPattern string
	// HasMigrations adds generated migrations, and dashboard queries of their tables.
	HasMigrations bool
	// Overloaded declares that the deployment cannot sustain the load. Faults do not wait for recoveries, and delays are not judged.
	Overloaded bool
	// OmitRewrites leaves out the DDL after which replicas copy a table again.
	OmitRewrites bool
	// RecoveryTimeout ends a run whose nodes do not recover. It does not change the checker's bound. It is at least DefaultRecoveryTimeout.
	RecoveryTimeout time.Duration
	Logger          *slog.Logger

	// The remaining fields apply only to Run.
	Executable, PostgresBinDirectory, Source string
	RelayCount, ReplicaCount, BasePort       int
	FaultCount                               int
	// RouterCount adds routers, their readers and their faults.
	RouterCount int
	// WritingRouterCount of the routers have the primary, and writers instead of the readers that use transactions.
	WritingRouterCount int
	// FollowingRelayCount of the relays follow the others. Every second replica then lists only those.
	FollowingRelayCount int
	// HasStandby gives the primary a physical standby, which promotions and restores need.
	HasStandby bool
	// PreviousExecutable, if set, is the previous release. The nodes start with it, and are upgraded before the first round.
	PreviousExecutable string
	// Kinds are glob patterns of fault kinds. The default is all kinds.
	Kinds            []string
	MaxFaultDuration time.Duration
	// MaxDuration, if not zero, is the time under load after which no further round begins.
	MaxDuration time.Duration
	// ExcusesStoreCrashes judges a killed store or backend as a killed replica, not as a stall. The time of its recovery depends on the machine's speed.
	ExcusesStoreCrashes bool
	// ExcusesHostStalls records checker.HostStall events. It suits a machine that other work can overload.
	ExcusesHostStalls bool
	// WarmUp is the time under load before the first fault.
	WarmUp time.Duration
	// Tmpfs puts each relay and replica on a tmpfs, which full-disk faults need.
	Tmpfs bool
	// StoreMedium defaults to storefiles.Disk. storefiles.Memory adds kinds of faults.
	StoreMedium storefiles.Kind
	// PrimarySettings and StoreSettings override server parameters.
	PrimarySettings, StoreSettings map[string]string
}

func (o Options) getRecoveryTimeout() time.Duration {
	return max(o.RecoveryTimeout, DefaultRecoveryTimeout)
}

// listUpstreams returns checker.Run.Upstreams.
func (o Options) listUpstreams() map[string][]string {
	if o.FollowingRelayCount == 0 {
		return nil
	}
	var relays []string
	for index := range o.RelayCount {
		relays = append(relays, formatNodeName(cluster.RoleRelay, index))
	}
	directCount, upstreams := o.RelayCount-o.FollowingRelayCount, map[string][]string{}
	for _, relay := range relays[directCount:] {
		upstreams[relay] = relays[:directCount]
	}
	for index := range o.ReplicaCount {
		upstreams[formatNodeName(cluster.RoleReplica, index)] = [][]string{relays[:directCount], relays[directCount:]}[index%2]
	}
	return upstreams
}

func (o Options) startRecording() (*recording, error) {
	if o.Load <= 0 || o.RelayCount < 1 || o.ReplicaCount < 1 {
		return nil, fmt.Errorf("load (%g), relay count (%d) and replica count (%d) must be positive", o.Load, o.RelayCount, o.ReplicaCount)
	}
	if o.FollowingRelayCount < 0 || o.FollowingRelayCount >= o.RelayCount {
		return nil, fmt.Errorf("the count of following relays is %d, expected 0 to %d", o.FollowingRelayCount, o.RelayCount-1)
	}
	if o.RouterCount < 0 || o.RouterCount > 0 && o.PreviousExecutable != "" {
		return nil, fmt.Errorf("the router count is %d, but must not be negative, and must be 0 with a previous release", o.RouterCount)
	}
	if o.WritingRouterCount < 0 || o.WritingRouterCount > o.RouterCount {
		return nil, fmt.Errorf("the count of writing routers is %d, expected 0 to %d", o.WritingRouterCount, o.RouterCount)
	}
	if o.JobRowCount != 0 && o.JobRowCount < minJobRowCount {
		return nil, fmt.Errorf("the row count of jobs is %d, expected 0 or at least %d", o.JobRowCount, minJobRowCount)
	}
	if len(selectJobs(o)) == 0 {
		return nil, fmt.Errorf("no kind of job that the other options permit matches %q", o.JobPattern)
	}
	if o.Freight != nil {
		if err := o.Freight.validate(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(o.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	return createRecording(filepath.Join(o.OutputDirectory, historyFileName), o)
}

// Run runs the schedule and checks the history. It stops early when a node does not recover.
// It can return both a report and an error; a run has passed only without an error and without violations.
func Run(ctx context.Context, options Options) (*checker.Report, error) {
	if options.MaxFaultDuration < minFaultDuration {
		return nil, fmt.Errorf("the maximum fault duration is %s, expected at least %s", options.MaxFaultDuration, minFaultDuration)
	}
	recording, err := options.startRecording()
	if err != nil {
		return nil, err
	}
	rounds, err := buildSchedule(options)
	if err != nil {
		return nil, errors.Join(err, recording.close())
	}
	deployment, err := startDeployment(ctx, options, recording)
	if err != nil {
		return nil, errors.Join(err, recording.close())
	}
	recording.nodes = deployment.Nodes()
	if err = recording.start(ctx, deployment.GetManifest()); err == nil {
		err = deployment.runRounds(ctx, rounds)
	}
	if err != nil {
		deployment.saveDiagnostics()
	}
	err = errors.Join(err, recording.finish(ctx), deployment.close(), recording.close())
	report, checkError := CheckDirectory(options.OutputDirectory, nil)
	return report, errors.Join(err, checkError)
}

func (d *deployment) runRounds(ctx context.Context, rounds []round) error {
	startTime := time.Now()
	notify.Sleep(ctx, d.options.WarmUp)
	if err := d.waitUntilRecovered(ctx); err != nil {
		return fmt.Errorf("before the first fault: %w", err)
	}
	if d.options.PreviousExecutable != "" {
		if err := d.upgradeNodes(ctx); err != nil {
			return err
		}
	}
	for number, faults := range rounds {
		if d.options.MaxDuration > 0 && time.Since(startTime) > d.options.MaxDuration {
			break
		}
		failures := make([]error, len(faults))
		var group sync.WaitGroup
		for index, planned := range faults {
			group.Go(func() { failures[index] = d.injectFault(ctx, planned) })
		}
		group.Wait()
		if err := errors.Join(append(failures, d.waitUntilRecovered(ctx))...); err != nil {
			return fmt.Errorf("round %d of %d: %w", number+1, len(rounds), err)
		}
		d.options.Logger.Info("round ended", "end", d.recording.now().Round(time.Millisecond).Seconds(), "round", number+1, "round_count", len(rounds))
	}
	return nil
}

func (d *deployment) injectFault(ctx context.Context, planned plannedFault) error {
	if !notify.Sleep(ctx, planned.delay) {
		return nil
	}
	injection := &injection{
		ctx: ctx, deployment: d, duration: planned.duration, random: rand.New(rand.NewPCG(planned.seed, 0)),
		fault: checker.Fault{
			Kind: planned.kind.name, Node: planned.node, Start: d.recording.now(),
			LosesData: planned.kind.losesData, StallsApply: planned.kind.stallsApply || planned.kind.crashesStore && !d.options.ExcusesStoreCrashes,
		},
	}
	if planned.kind.role != rolePrimary {
		injection.node = d.findNode(planned.node)
	}
	err := planned.kind.inject(injection)
	injection.recordFault()
	if err != nil {
		return fmt.Errorf("inject %s on %s: %w", planned.kind.name, planned.node, err)
	}
	if planned.followUp != nil {
		return d.injectFault(ctx, *planned.followUp)
	}
	return nil
}

// waitUntilRecovered waits until every node has caught up. It fails early if a node has exited.
func (d *deployment) waitUntilRecovered(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	for _, node := range d.Nodes() {
		watchers.Go(func() {
			select {
			case <-node.Exited():
				d.recordExit(node)
				cancel(fmt.Errorf("%s exited", node.Name))
			case <-ctx.Done():
			}
		})
	}
	err := d.recording.waitUntilRecovered(ctx)
	cancel(nil)
	watchers.Wait()
	return err
}

// recordExit records that a node which should be running has exited, if it has.
func (d *deployment) recordExit(node *cluster.Node) {
	if !node.IsRunning() {
		d.recording.record(checker.Event{Exit: &checker.Exit{Node: node.Name, Time: d.recording.now(), Status: cluster.ReadLogTail(node.LogPath(), 500)}})
	}
}
