package bench

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/datadir"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const stalenessSamplePeriod = 20 * time.Millisecond

// measureCloning times a new standby and then a new replica under bookings. Each is timed from an empty
// directory until it shows a commit made after its copy. The standby is deleted before the replica starts.
func (r *run) measureCloning() error {
	stopBookings := r.startBookings()
	notify.Sleep(r.ctx, r.options.WarmUp)
	ctx, cancel := context.WithTimeout(r.ctx, setUpTimeout)
	defer cancel()
	err := r.timeBaseBackup(ctx)
	if err == nil {
		err = r.timeClone(ctx)
	}
	return errors.Join(err, stopBookings())
}

func (r *run) timeBaseBackup(ctx context.Context) error {
	startTime := time.Now()
	standby, err := r.timeNewPeer(ctx, SystemStandby, "standby")
	if err != nil {
		return err
	}
	backupEnd, err := workload.QueryValue[time.Time](ctx, standby.dsn, "SELECT pg_postmaster_start_time()")
	if err != nil {
		return err
	}
	r.addFigure("base_backup_s", backupEnd.Sub(startTime).Seconds())
	standby.server.Kill()
	r.targets = r.targets[:len(r.targets)-1]
	r.addFigure("standby_gib", float64(datadir.MeasureSize(filepath.Join(standby.server.DataDirectory(), "base")))/(1<<30))
	return errors.Join(standby.server.Close(), os.RemoveAll(standby.server.DataDirectory()), notify.RetryUntilSuccess(ctx, stalenessSamplePeriod, func() error {
		return workload.Exec(ctx, r.writerDSN, "SELECT pg_drop_replication_slot($1)", strings.ReplaceAll(standby.name, "-", "_"))
	}))
}

func (r *run) timeClone(ctx context.Context) error {
	var maxStaleness float64
	peerURL := r.cluster.Replicas[0].AdminURL()
	stopSampling := startBackground(ctx, func(ctx context.Context) error {
		for notify.Sleep(ctx, stalenessSamplePeriod) {
			if status, err := admin.GetStatus[admin.ReplicaStatus](context.WithoutCancel(ctx), peerURL); err != nil {
				return err
			} else if status.StalenessSeconds != nil {
				maxStaleness = max(maxStaleness, *status.StalenessSeconds)
			}
		}
		return nil
	})
	node, err := r.timeNewReplica(ctx, "clone")
	if err = errors.Join(err, stopSampling()); err != nil {
		return err
	} else if !strings.Contains(cluster.ReadLogTail(node.LogPath(), 1<<20), "received_bytes=") {
		return errors.New("the replica has not cloned its peer; its log has the reason")
	}
	r.addFigure("peer_max_staleness_s", maxStaleness)
	return nil
}
