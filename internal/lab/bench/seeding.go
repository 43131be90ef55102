package bench

import (
	"context"
	"errors"
	"time"

	"slipstream/internal/notify"
)

// measureSeeding times three ways to a new replica under bookings, one after the other. Each is
// timed from an empty directory until it shows a commit made after its copy.
func (r *run) measureSeeding() error {
	stopBookings := r.startBookings()
	notify.Sleep(r.ctx, r.options.WarmUp)
	return errors.Join(r.timeSeeds(), stopBookings())
}

func (r *run) timeSeeds() error {
	ctx, cancel := context.WithTimeout(r.ctx, setUpTimeout)
	defer cancel()
	addReplica := func() (target, error) {
		node, err := r.cluster.AddReplica()
		if err != nil {
			return target{}, err
		}
		return r.addReplicaTarget(node), node.WaitUntilReady(ctx)
	}
	addSubscriber := func() (target, error) {
		peer, err := r.addPeerTarget(ctx, SystemLogical, 0)
		if err != nil {
			return target{}, err
		}
		return peer, r.startPeer(ctx, peer)
	}
	// The subscription goes first: it gets the smallest tables and no other replica beside it.
	var durations []float64
	for _, method := range []struct {
		name string
		add  func() (target, error)
	}{{"subscription", addSubscriber}, {"seed_from_primary", addReplica}, {"seed_from_replica", addReplica}} {
		r.logger.Info("adding a replica", "method", method.name)
		startTime := time.Now()
		added, err := method.add()
		if err == nil {
			err = r.waitUntilCaughtUp(ctx, setUpTimeout, added)
		}
		if err != nil {
			return err
		}
		durations = append(durations, time.Since(startTime).Seconds())
		r.addFigure(method.name+"_s", durations[len(durations)-1])
	}
	r.addFigure("seed_speedup", durations[0]/durations[1])
	return nil
}
