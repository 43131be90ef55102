package chaos

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/lab/checker"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
	"slipstream/internal/seed/scan"
	"slipstream/internal/storefiles"
)

const (
	statusInterval        = 100 * time.Millisecond
	statusTimeout         = 2 * time.Second
	primarySampleInterval = 500 * time.Millisecond
)

// monitor samples one node's status endpoint.
type monitor struct {
	node      string
	adminURL  string
	isReplica bool
	recorder  *recorder
	// relayNames maps the addresses at which replicas reach relays to node names.
	relayNames map[string]string
	latest     atomic.Pointer[checker.Sample]

	incarnation int64
	previous    *admin.ReplicaStatus
}

func (m *monitor) run(ctx context.Context) {
	for {
		sample := checker.Sample{Node: m.node, Start: m.recorder.now()}
		err := m.readStatus(ctx, &sample)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			m.incarnation++
		}
		sample.End, sample.Reachable, sample.Incarnation = m.recorder.now(), err == nil, m.incarnation
		m.recorder.record(checker.Event{Sample: &sample})
		m.latest.Store(&sample)
		notify.Sleep(ctx, statusInterval)
	}
}

func (m *monitor) readStatus(ctx context.Context, sample *checker.Sample) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if !m.isReplica {
		status, err := admin.GetStatus[admin.RelayStatus](ctx, m.adminURL)
		sample.State, sample.Reason, sample.Durable = status.State, status.Reason, checker.LSN(status.DurableLSN)
		sample.Healthy, sample.Slot = status.State == admin.RelayStreaming, status.Slot
		return err
	}
	status, err := admin.GetStatus[admin.ReplicaStatus](ctx, m.adminURL)
	if err != nil {
		return err
	}
	previous := cmp.Or(m.previous, &status)
	m.previous = &status
	if status.AppliedTransactions < previous.AppliedTransactions {
		m.incarnation++
	}
	sample.State, sample.Reason, sample.Upstream = string(status.State), status.Reason, status.RelayAddress
	sample.Healthy, sample.Relay = status.State == admin.ReplicaServing, m.relayNames[status.RelayAddress]
	if sample.Seeding = status.State == admin.ReplicaSeeding || status.SeedCount > previous.SeedCount; sample.Seeding {
		sample.Reason = cmp.Or(status.SeedReason, status.Reason)
	} else if status.RepairCount > previous.RepairCount { // Like a seed, it needs a fault that destroys data.
		sample.Seeding, sample.Reason = true, "a repair instead of a seed: "+status.RepairReason
	}
	sample.Restoring = status.State == admin.ReplicaStarting && status.StoreMedium.Kind == string(storefiles.Memory)
	sample.Visible, sample.Durable = checker.LSN(status.VisibleLSN), checker.LSN(status.DurableLSN)
	sample.WatchdogResolutions, sample.SpilledBytes = int64(status.WatchdogResolutions), int64(status.SpilledBytes)
	sample.ReaderDeadlocks = int64(status.ReaderDeadlocks)
	return nil
}

const primarySampleSQL = `
SELECT pg_current_wal_flush_lsn() - '0/0',
       (SELECT json_agg(json_build_object('name', slot_name, 'confirmed', confirmed_flush_lsn - '0/0',
                                          'restart', restart_lsn - '0/0', 'holds_xmin', xmin IS NOT NULL))
        FROM pg_replication_slots WHERE starts_with(slot_name, 'slipstream_') AND NOT temporary),
       coalesce(clock_timestamp() - oldest.xact_start, '0'), coalesce(oldest.owner, ''),
       (SELECT count(*) FROM pg_stat_replication WHERE sync_state <> 'async'),
       (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = $3::int4::oid AND objsubid = 2 AND granted)
FROM (SELECT) AS one_row LEFT JOIN (
    SELECT xact_start, format('%s (%s)', application_name, left(query, 100)) AS owner FROM pg_stat_activity
    WHERE backend_type IN ('client backend', 'walsender') AND application_name NOT IN ($1, $2)
      AND (backend_xmin IS NOT NULL OR backend_xid IS NOT NULL)
    ORDER BY xact_start LIMIT 1) AS oldest ON true`

// samplePrimary records what Slipstream holds on the primary, until ctx ends.
func samplePrimary(ctx context.Context, dsn string, recorder *recorder) {
	primary := session{dsn: dsn}
	defer primary.close()
	var previous checker.PrimarySample
	for notify.Sleep(ctx, primarySampleInterval) {
		// Errors are expected while the primary is down.
		if conn, err := primary.connect(ctx); err == nil {
			if sample, err := queryPrimarySample(ctx, conn); err == nil {
				sample.Time = recorder.now()
				sample.OldestSnapshotAge = limitSnapshotAge(previous, sample)
				previous = sample
				recorder.record(checker.Event{PrimarySample: &sample})
			}
		}
	}
}

// limitSnapshotAge keeps the age from growing faster than the run's monotonic clock. The primary measures it
// by the wall clock, which jumps when a paused virtual machine resumes.
func limitSnapshotAge(previous, sample checker.PrimarySample) time.Duration {
	return min(sample.OldestSnapshotAge, previous.OldestSnapshotAge+sample.Time-previous.Time)
}

func queryPrimarySample(ctx context.Context, conn *pgx.Conn) (sample checker.PrimarySample, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err = conn.QueryRow(ctx, primarySampleSQL, applicationName, workload.ApplicationName, scan.AdvisoryLockClass).Scan(
		&sample.Flushed, &sample.Slots, &sample.OldestSnapshotAge, &sample.OldestSnapshotOwner, &sample.SynchronousStandbys, &sample.CopyCount)
	return sample, err
}
