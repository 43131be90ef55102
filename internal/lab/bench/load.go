package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const (
	// A node is killed when a rebill has updated killFraction of its rows, and is started again after restartDelay.
	killFraction = 0.8
	restartDelay = time.Second
	// lagBound is the lag that a replica has to stay under to count as recovered.
	lagBound = 2 * time.Second
)

// loadRun is the state of a run under load. Offsets count from the start of the marker schedule.
type loadRun struct {
	*run
	schedule  markerSchedule
	probes    []*lagProbe
	recorders map[string]*readRecorder
	// availability has one probe for each target, if the job has a probe query.
	availability []*availabilityProbe

	committed, rebillRows    atomic.Int64
	isMeasuring, isRebilling atomic.Bool
	// statuses holds the latest status of each target that has one.
	statuses []atomic.Pointer[admin.ReplicaStatus]
	// initialImageCounts has each target's base images before the load.
	initialImageCounts []uint64

	// These are set by the goroutines of measureLoad and read after they have ended.
	measured     interval
	commitTimes  []time.Duration
	bookingRates []Point
	load         LoadResult
}

// measureLoad runs bookings, rebills, clients and probes together.
func (r *run) measureLoad() error {
	lastMarker, err := r.writeMarker(r.ctx)
	if err != nil {
		return err
	}
	markerConn, err := workload.Connect(r.ctx, r.writerDSN)
	if err != nil {
		return err
	}
	defer markerConn.Close(r.ctx)
	l := &loadRun{
		run: r, schedule: markerSchedule{lastMarker + 1, time.Now()}, recorders: map[string]*readRecorder{},
		statuses: make([]atomic.Pointer[admin.ReplicaStatus], len(r.targets)),
	}
	stopObservers := l.startObservers()
	defer stopObservers()

	r.logger.Info("running the load", "rate", r.options.BookingRate, "set_up", time.Since(r.result.StartTime).Round(time.Second))
	loadCtx, stopLoad := context.WithCancel(r.ctx)
	defer stopLoad()
	group, loadCtx := errgroup.WithContext(loadCtx)
	group.Go(func() error {
		return r.workload.RunBookings(loadCtx, r.writerDSN, workload.Bookings{Rate: r.options.BookingRate, Committed: &l.committed})
	})
	group.Go(func() (err error) {
		l.commitTimes, err = l.schedule.writeMarkers(loadCtx, markerConn)
		return err
	})
	group.Go(func() error {
		l.reportProgress(loadCtx)
		return nil
	})
	group.Go(func() error {
		return l.runScript(loadCtx, stopLoad)
	})
	if err := group.Wait(); err != nil {
		return err
	}

	// The clients keep reading while the replicas catch up, because they are part of what delays some systems.
	r.logger.Info("waiting until the replicas have caught up")
	for deadline := time.Now().Add(r.options.CatchUpTimeout); time.Now().Before(deadline) && notify.Sleep(r.ctx, markerInterval); {
		if !slices.ContainsFunc(l.probes, func(probe *lagProbe) bool { return int(probe.seenCount.Load()) < len(l.commitTimes) }) {
			break
		}
	}
	stopObservers()
	finishOffset := l.getOffset()
	if err := r.ctx.Err(); err != nil {
		return err
	}
	for index := range r.targets {
		l.refreshStatus(r.ctx, index)
	}
	l.summarize(finishOffset)
	return nil
}

// startObservers starts the probe, the clients and the status polling of every target.
func (l *loadRun) startObservers() (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var group sync.WaitGroup
	for index, target := range l.targets {
		isFirstOfSystem := l.recorders[target.system] == nil
		if isFirstOfSystem {
			l.recorders[target.system] = newReadRecorder(&l.isMeasuring)
		}
		probe, recorder := &lagProbe{schedule: l.schedule}, l.recorders[target.system]
		l.probes = append(l.probes, probe)
		l.statuses[index].Store(&admin.ReplicaStatus{})
		l.refreshStatus(ctx, index)
		l.initialImageCounts = append(l.initialImageCounts, l.statuses[index].Load().StoreMedium.ImageCount)
		group.Go(func() { probe.run(ctx, target.dsn, l.options.ProbeInterval) })
		if job := l.options.Job; job != nil && job.GetProbe() != "" {
			availability := &availabilityProbe{}
			l.availability = append(l.availability, availability)
			group.Go(func() { availability.run(ctx, target.dsn, job.GetProbe()) })
		}
		group.Go(func() { l.runJobDashboards(ctx, target, recorder) })
		group.Go(func() { l.runClients(ctx, index, recorder, l.options.LongReader && isFirstOfSystem) })
		group.Go(func() {
			for notify.Sleep(ctx, time.Second) {
				l.refreshStatus(ctx, index)
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// refreshStatus also fails the run if the replica has begun a seed or a repair since its previous status: no scenario destroys data.
func (l *loadRun) refreshStatus(ctx context.Context, index int) {
	if adminURL := l.targets[index].adminURL; adminURL != "" {
		if status, err := admin.GetStatus[admin.ReplicaStatus](ctx, adminURL); err == nil {
			previous := l.statuses[index].Swap(&status)
			if previous.State != "" && status.SeedCount > previous.SeedCount {
				l.addFailure("%s seeded again: %s", l.targets[index].name, status.SeedReason)
			}
			if previous.State != "" && status.RepairCount > previous.RepairCount {
				l.addFailure("%s needed a repair: %s", l.targets[index].name, status.RepairReason)
			}
		}
	}
}

func (l *loadRun) getOffset() time.Duration { return time.Since(l.schedule.startTime) }

// toSeconds converts an offset to the time since the start of the measured time.
func (l *loadRun) toSeconds(offset time.Duration) float64 {
	return (offset - l.options.WarmUp).Seconds()
}

// reportProgress samples the number of committed bookings each second and tells the observer.
func (l *loadRun) reportProgress(ctx context.Context) {
	previous := Point{Seconds: l.toSeconds(0)}
	for notify.Sleep(ctx, time.Second-l.getOffset()%time.Second) {
		offset := l.getOffset()
		current := Point{l.toSeconds(offset), float64(l.committed.Load())}
		progress := Progress{Elapsed: offset - l.options.WarmUp, BookingRate: (current.Value - previous.Value) / (current.Seconds - previous.Seconds), RebillFraction: -1}
		if previous.Seconds >= 0 {
			l.bookingRates = append(l.bookingRates, Point{current.Seconds, progress.BookingRate})
		}
		previous = current
		if l.isRebilling.Load() {
			progress.RebillFraction = l.getRebillFraction()
		}
		for index, target := range l.targets {
			progress.Replicas = append(progress.Replicas, ReplicaProgress{target.name, target.system, l.probes[index].getCurrentLag(), *l.statuses[index].Load()})
		}
		if l.observer.OnProgress != nil {
			l.observer.OnProgress(progress)
		}
	}
}

func (l *loadRun) getRebillFraction() float64 {
	return float64(l.rebillRows.Load()) / float64(l.options.Dataset.ShipmentCount)
}

// runScript calls stopLoad at the end of the measured time, before the slow final sample of the resources.
func (l *loadRun) runScript(ctx context.Context, stopLoad func()) error {
	notify.Sleep(ctx, l.options.WarmUp-l.getOffset())
	l.measured.start = l.options.WarmUp
	startOffset, startCount := l.getOffset(), l.committed.Load()
	l.isMeasuring.Store(true)
	stopMonitor := startBackground(ctx, func(ctx context.Context) error {
		l.load.Resources = l.monitorResources(ctx)
		return nil
	})

	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return l.runRounds(groupCtx) })
	group.Go(func() error { return l.runJob(groupCtx) })
	group.Go(func() error { return l.killNode(groupCtx) })
	group.Go(func() error { return l.saveProfiles(groupCtx) })
	err := group.Wait()
	if err == nil {
		if l.load.Kill != nil {
			l.waitForRecovery(ctx)
		}
		notify.Sleep(ctx, l.measured.start+l.options.Duration-l.getOffset())
	}
	l.isMeasuring.Store(false)
	l.measured.end = l.getOffset()
	l.load.BookingRate = float64(l.committed.Load()-startCount) / (l.measured.end - startOffset).Seconds()
	err = errors.Join(err, ctx.Err())
	stopLoad()
	return errors.Join(err, stopMonitor())
}

func (l *loadRun) runRounds(ctx context.Context) error {
	if l.options.RebillCount == 0 {
		return nil
	}
	for range l.options.RoundCount {
		notify.Sleep(ctx, l.options.Margin)
		l.rebillRows.Store(0)
		l.isRebilling.Store(true)
		if err := l.recordBulkWrite("", func() error { return l.runRebills(ctx, &l.rebillRows) }); err != nil {
			return err
		}
		l.isRebilling.Store(false)
	}
	// The first scan after a rebill writes every page of the table, so the measured time has to include it.
	if l.options.DashboardCount > 0 {
		notify.Sleep(ctx, l.options.DashboardInterval)
	}
	notify.Sleep(ctx, l.options.Margin)
	return nil
}

// recordBulkWrite times a round of rebills or, if jobName is set, a job.
func (l *loadRun) recordBulkWrite(jobName string, write func() error) error {
	startOffset, startCount := l.getOffset(), l.committed.Load()
	err := write()
	endOffset := l.getOffset()
	l.load.Rebills = append(l.load.Rebills, RebillResult{
		Job: jobName, StartSeconds: l.toSeconds(startOffset), EndSeconds: l.toSeconds(endOffset), RowCount: l.rebillRows.Load(),
		BookingRate: float64(l.committed.Load()-startCount) / (endOffset - startOffset).Seconds(),
	})
	return err
}

// runRebills runs one round: the rebills that together update every shipment.
func (r *run) runRebills(ctx context.Context, updatedRows *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range r.options.RebillCount {
		group.Go(func() error {
			return r.workload.RunRebill(ctx, r.writerDSN, workload.Rebill{
				Index: index, Count: r.options.RebillCount, Abort: index < r.options.AbortCount,
				Savepoint: r.options.RebillSavepoint, Contention: r.options.RebillContention, UpdatedRows: updatedRows,
			})
		})
	}
	return group.Wait()
}

// killNode kills the first replica, its store, or the relay that it follows, and restarts it.
func (l *loadRun) killNode(ctx context.Context) error {
	if l.options.Kill == "" {
		return nil
	}
	for l.getRebillFraction() < killFraction {
		if !notify.Sleep(ctx, markerInterval) {
			return ctx.Err()
		}
	}
	node := l.cluster.Replicas[0]
	if l.options.Kill == KillRelay {
		l.refreshStatus(ctx, 0)
		address := l.statuses[0].Load().RelayAddress
		index := slices.IndexFunc(l.cluster.Relays, func(relay *cluster.Node) bool { return relay.ListenAddress == address })
		if index < 0 {
			return fmt.Errorf("%s reports the relay address %q, which is no relay's", node.Name, address)
		}
		node = l.cluster.Relays[index]
	}
	l.logger.Info("killing a node", "node", node.Name)
	l.load.Kill = &KillResult{Node: node.Name, Seconds: l.toSeconds(l.getOffset())}
	if l.options.Kill == KillStore {
		l.load.Kill.Node = "the store of " + node.Name
		return node.KillStore()
	}
	if node.Kill(); l.options.Kill == KillMemory {
		if err := node.RemoveMemoryFiles(); err != nil {
			return err
		}
	}
	notify.Sleep(ctx, restartDelay)
	return node.Start()
}

// waitForRecovery keeps the load running until the replicas have recovered from a kill or a job, and for Margin after that.
// It follows the rebill, because a rebill that has to be applied again causes lag only at its commit.
func (l *loadRun) waitForRecovery(ctx context.Context) {
	notify.Sleep(ctx, lagBound)
	for deadline := time.Now().Add(l.options.CatchUpTimeout); time.Now().Before(deadline) && notify.Sleep(ctx, markerInterval); {
		if !slices.ContainsFunc(l.probes[:l.options.ReplicaCount], func(probe *lagProbe) bool { return probe.getCurrentLag() >= lagBound }) &&
			!slices.ContainsFunc(l.availability, func(probe *availabilityProbe) bool { return !probe.isAnswering() }) {
			break
		}
	}
	notify.Sleep(ctx, l.options.Margin)
}

// saveProfiles saves a CPU profile of the first relay and of the first replica.
func (l *loadRun) saveProfiles(ctx context.Context) error {
	if l.options.ProfileDuration == 0 || l.options.OutputDirectory == "" {
		return nil
	}
	notify.Sleep(ctx, l.options.Margin)
	ctx, cancel := context.WithTimeout(ctx, l.options.ProfileDuration+time.Minute)
	defer cancel()
	var group errgroup.Group
	for name, nodes := range map[string][]cluster.NodeEntry{"relay": l.manifest.Relays, "replica": l.manifest.Replicas} {
		if len(nodes) == 0 {
			continue
		}
		group.Go(func() error {
			var profile string
			path := fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(1, l.options.ProfileDuration.Seconds()))
			if err := admin.Call(ctx, http.MethodGet, nodes[0].AdminURL, path, nil, &profile); err != nil {
				l.logger.Warn("no CPU profile", "node", name, "error", err)
				return nil
			}
			return os.WriteFile(filepath.Join(l.options.OutputDirectory, name+".pprof"), []byte(profile), 0o644)
		})
	}
	return group.Wait()
}
