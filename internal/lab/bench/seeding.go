package bench

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/datadir"
	"slipstream/internal/notify"
)

// measureSeeding times a new standby, a new replica and, with --peers logical, a subscription under bookings, one after the other.
// Each is timed from an empty directory until it shows a commit made after its copy. The standby is deleted before the next one starts.
func (r *run) measureSeeding() error {
	stopBookings := r.startBookings()
	notify.Sleep(r.ctx, r.options.WarmUp)
	ctx, cancel := context.WithTimeout(r.ctx, setUpTimeout)
	defer cancel()
	err := r.timeBaseBackup(ctx)
	if err == nil {
		_, err = r.timeNewReplica(ctx, "seed")
	}
	if err == nil && len(r.options.Peers) > 0 {
		_, err = r.timeNewPeer(ctx, SystemLogical, "subscription")
	}
	return errors.Join(err, stopBookings())
}

// timeNewTarget reports the time until the result of add is current, and what the whole machine has used meanwhile.
func (r *run) timeNewTarget(ctx context.Context, name string, add func() (target, error)) error {
	r.logger.Info("adding a replica", "method", name)
	startTime, start := time.Now(), readMachineCounters()
	added, err := add()
	if err == nil {
		err = r.waitUntilCaughtUp(ctx, setUpTimeout, added)
	}
	end := readMachineCounters()
	r.addFigure(name+"_s", time.Since(startTime).Seconds())
	r.addFigure(name+"_machine_cpu_s", end.cpuSeconds-start.cpuSeconds)
	r.addFigure(name+"_machine_written_gib", (end.writtenBytes-start.writtenBytes)/(1<<30))
	return err
}

func (r *run) timeNewPeer(ctx context.Context, system, name string) (target, error) {
	peer, err := r.addPeerTarget(ctx, system, 0)
	if err != nil {
		return peer, err
	}
	return peer, r.timeNewTarget(ctx, name, func() (target, error) { return peer, r.startPeer(ctx, peer) })
}

// timeNewReplica also reports the size of its store and the peak memory of its process.
func (r *run) timeNewReplica(ctx context.Context, name string) (node *cluster.Node, _ error) {
	if err := r.timeNewTarget(ctx, name, func() (_ target, err error) {
		if node, err = r.cluster.AddReplica(); err != nil {
			return target{}, err
		}
		return r.addReplicaTarget(node), node.WaitUntilReady(ctx)
	}); err != nil {
		return nil, err
	}
	_, peakBytes, err := measureProcess(node.PID())
	r.addFigure(name+"_gib", float64(datadir.MeasureSize(filepath.Join(node.StoreDirectory(), "data", "base")))/(1<<30))
	r.addFigure(name+"_go_peak_mib", float64(peakBytes)/(1<<20))
	return node, err
}
