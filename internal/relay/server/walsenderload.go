package server

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/change"
)

const (
	// utilizationSampleCount is the number of polls over which the walsender's utilization is averaged.
	utilizationSampleCount = 30
	// maxWALSenderSampleAge is how long a sample describes the walsender if no poll succeeds.
	maxWALSenderSampleAge = 2 * pollTimeout
	// standbyWaitEvent is the wait for the standbys of synchronized_standby_slots.
	standbyWaitEvent = "Client:WaitForStandbyConfirmation"
)

// walSenderSampleSQL counts only a wait for WAL, or for its arrival at a standby, as idle time. A walsender at its limit also waits for its socket, which the relay reads in intervals.
const walSenderSampleSQL = `
SELECT coalesce(lower(a.wait_event) NOT IN ('walsenderwaitforwal', 'walsendermain', 'waitforstandbyconfirmation'), true), coalesce(a.wait_event_type || ':' || a.wait_event, ''),
	(r.sent_lsn - '0/0')::bigint, (pg_current_wal_flush_lsn() - '0/0')::bigint
FROM pg_replication_slots s JOIN pg_stat_replication r ON r.pid = s.active_pid JOIN pg_stat_activity a ON a.pid = r.pid
WHERE s.slot_name = $1 AND r.sent_lsn IS NOT NULL`

type walSenderSample struct {
	isBusy           bool
	waitEvent        string
	decoded, flushed change.Position
}

// walSenderMonitor samples the process that runs pgoutput on the primary, whose one core limits the rate of that source.
// It is saturated if it is busy, and has not decoded the WAL that had been flushed at the previous sample.
type walSenderMonitor struct {
	mutex     sync.Mutex
	status    admin.WALSenderStatus
	sampledAt time.Time
	flushed   change.Position
	// busySamples has one bit for each recent sample.
	busySamples uint64
}

func (m *walSenderMonitor) takeSample(ctx context.Context, conn *pgx.Conn, slotName string) error {
	var sample walSenderSample
	err := conn.QueryRow(ctx, walSenderSampleSQL, slotName).Scan(&sample.isBusy, &sample.waitEvent, &sample.decoded, &sample.flushed)
	if err != nil && !errors.Is(err, pgx.ErrNoRows) { // A slot without a walsender counts as idle.
		return err
	}
	m.addSample(sample, time.Now())
	return nil
}

func (m *walSenderMonitor) addSample(sample walSenderSample, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.busySamples = m.busySamples << 1 & (1<<utilizationSampleCount - 1); sample.isBusy {
		m.busySamples |= 1
	}
	m.status = admin.WALSenderStatus{
		IsSaturated: sample.isBusy && sample.decoded < m.flushed, WaitEvent: sample.waitEvent,
		Utilization:  float64(bits.OnesCount64(m.busySamples)) / utilizationSampleCount,
		BacklogBytes: max(int64(sample.flushed)-int64(sample.decoded), 0),
	}
	m.flushed, m.sampledAt = sample.flushed, now
}

// getStatus returns the zero value without a recent sample.
func (m *walSenderMonitor) getStatus(now time.Time) admin.WALSenderStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.sampledAt) > maxWALSenderSampleAge {
		return admin.WALSenderStatus{}
	}
	return m.status
}
