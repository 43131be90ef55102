package primary

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	roleProbeInterval = time.Second
	// roleProbeTimeout bounds the time for which a standby delays a heartbeat.
	roleProbeTimeout = 250 * time.Millisecond
)

// HostRole is the result of the latest probe of a host.
type HostRole struct {
	IsPrimary bool
	// Err wraps change.ErrFormerPrimary for a primary on an earlier timeline.
	Err error
}

// PromotionMonitor reports the timelines of all hosts of a DSN to its TimelineGuard. A standby can be
// promoted while its primary keeps running, and nothing on that primary shows it.
type PromotionMonitor struct {
	guard       *TimelineGuard
	probeSignal notify.Signal
	// mutex guards the elements of probers.
	mutex   sync.Mutex
	probers []*roleProber
}

type roleProber struct {
	host    Host
	wakeups chan struct{}
	role    HostRole
	// startTime is that of the latest completed probe.
	startTime time.Time
	// isAwaited is cleared unless that probe found a standby within roleProbeTimeout.
	isAwaited bool
}

// NewPromotionMonitor returns a monitor that probes nothing before Run, nor if dsn has a single host.
func NewPromotionMonitor(dsn string) (*PromotionMonitor, error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	hosts := SplitHosts(config)
	m := &PromotionMonitor{guard: getTimelineGuard(hosts)}
	if len(hosts) > 1 {
		for _, h := range hosts {
			m.probers = append(m.probers, &roleProber{host: h, wakeups: make(chan struct{}, 1), isAwaited: true})
		}
	}
	return m, nil
}

// Run probes each host every second and on demand, until ctx ends.
func (m *PromotionMonitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, prober := range m.probers {
		group.Go(func() { m.runProber(ctx, prober) })
	}
	group.Wait()
}

func (m *PromotionMonitor) runProber(ctx context.Context, prober *roleProber) {
	session := NewHostSession(prober.host)
	defer session.Close()
	for {
		startTime := time.Now()
		var history change.History
		err := session.Run(ctx, DefaultConnectTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
			if history, err = queryTimeline(ctx, conn.PgConn(), readTimelineSQL); err != nil || history.Timeline == 0 {
				return err
			}
			return m.guard.AdmitSource(prober.host.Address, history)
		})
		if ctx.Err() != nil {
			return
		}
		m.mutex.Lock()
		prober.role, prober.startTime = HostRole{IsPrimary: history.Timeline != 0, Err: err}, startTime
		prober.isAwaited = err == nil && history.Timeline == 0 && time.Since(startTime) < roleProbeTimeout
		m.mutex.Unlock()
		m.probeSignal.Broadcast()
		select {
		case <-prober.wakeups:
		case <-time.After(roleProbeInterval):
		case <-ctx.Done():
			return
		}
	}
}

// ProbeStandbys returns once the guard knows of every promotion before the call. It does not wait for a host that has stopped answering in time.
func (m *PromotionMonitor) ProbeStandbys(ctx context.Context) {
	callTime := time.Now()
	visitPending := func(visit func(*roleProber)) (isComplete bool) {
		isComplete = true
		for _, prober := range m.probers {
			if prober.isAwaited && prober.startTime.Before(callTime) {
				visit(prober)
				isComplete = false
			}
		}
		return isComplete
	}
	m.mutex.Lock()
	visitPending(func(prober *roleProber) { notify.Wake(prober.wakeups) })
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, roleProbeTimeout)
	defer cancel()
	if m.probeSignal.WaitUntil(ctx, &m.mutex, func() bool { return visitPending(func(*roleProber) {}) }) != nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		visitPending(func(prober *roleProber) { prober.isAwaited = false })
	}
}

// GetRole returns the zero value for a host that has not been probed.
func (m *PromotionMonitor) GetRole(address string) HostRole {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, prober := range m.probers {
		if prober.host.Address == address {
			return prober.role
		}
	}
	return HostRole{}
}

// FindSilentHost returns the address of a host whose role is unknown, or "". isComplete is set if all have answered a probe since that time.
func (m *PromotionMonitor) FindSilentHost(since time.Time) (address string, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isComplete = true
	for _, prober := range m.probers {
		if prober.role.Err != nil && !prober.role.IsPrimary || time.Since(prober.startTime) > 2*roleProbeInterval {
			return prober.host.Address, false
		}
		isComplete = isComplete && prober.startTime.After(since)
	}
	return "", isComplete
}
