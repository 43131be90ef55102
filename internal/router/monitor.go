package router

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

const (
	probeInterval = 50 * time.Millisecond
	// silentIntervals is how many of them a probe may take beyond the round trip. They are counted, and not timed, so that a pause
	// of the router is no silence of its replicas. A replica that stops is noticed within 400 ms.
	silentIntervals = 7
	// reconnectIntervals replaces a silent connection, whose retransmissions would delay the end of a partition.
	reconnectIntervals = 40
	// loadTimeConstant is that of the moving average of routing.Replica.Load.
	loadTimeConstant = 500 * time.Millisecond
	// roundTripGrowth lets the minimum of the probes' round trips follow a longer route.
	roundTripGrowth = 1.02
)

// replica is one gateway, with the router's connections to it.
type replica struct {
	id          routing.ReplicaID
	address     string
	connections connectionSet
	// permits carries the process IDs of routerlink.TypePermit to the monitor.
	permits          chan uint32
	sessionCount     atomic.Int64
	transactionCount atomic.Uint64
	// acceptsConditions is that of its latest routerlink.Status.
	acceptsConditions atomic.Bool
	// answering is a context that ends when the replica stops answering probes.
	answering atomic.Pointer[context.Context]
	health    health // guarded by the fleet's mutex
}

type health struct {
	routing.Replica
	// reason says why it is not serving.
	reason      string
	isAnswering bool
	// knownAt is when it was last listed or answered.
	knownAt time.Time
}

func newReplica(id routing.ReplicaID, address string, poolSize int) *replica {
	r := &replica{id: id, address: address, permits: make(chan uint32, poolSize)}
	r.connections.limit = poolSize
	r.health = health{Replica: routing.Replica{ID: id, Staleness: routing.UnknownStaleness}, reason: "it has not answered yet",
		knownAt: time.Now()}
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	r.answering.Store(&ended)
	return r
}

func (r *replica) getAnsweringContext() context.Context { return *r.answering.Load() }

// monitor probes one replica.
type monitor struct {
	server       *server
	replica      *replica
	endAnswering context.CancelFunc
	measuredAt   time.Time
	// excludedAt is since when the replica has had another history than the router expects, or zero.
	excludedAt time.Time
}

// monitorReplica returns when ctx ends or the replica is forgotten.
func (s *server) monitorReplica(ctx context.Context, r *replica) {
	m := &monitor{server: s, replica: r, endAnswering: func() {}, measuredAt: time.Now()}
	defer r.connections.closeIdle(selectAll)
	defer r.connections.closeActive(selectAll)
	defer func() { m.endAnswering() }()
	stopWaking := make(chan struct{})
	defer close(stopWaking)
	go r.wakeWhileSilent(stopWaking)
	for {
		err := m.exchangeProbes(ctx)
		if ctx.Err() != nil {
			return
		}
		m.noteSilence(err)
		r.connections.closeIdle(selectAll)
		if !slices.Contains(s.config.ReplicaAddresses, r.address) && s.fleet.forgetReplica(r) || !notify.Sleep(ctx, 2*probeInterval) {
			return
		}
	}
}

func (r *replica) wakeWhileSilent(stop <-chan struct{}) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
			if r.getAnsweringContext().Err() != nil {
				r.connections.wakeActive(selectAll)
			}
		}
	}
}

// exchangeProbes returns why its connection has ended.
func (m *monitor) exchangeProbes(ctx context.Context) error {
	dialCtx, cancel := context.WithTimeout(ctx, reconnectIntervals*probeInterval)
	defer cancel()
	c, err := m.server.dialReplica(dialCtx, m.replica, nil, routerlink.Hello{Purpose: routerlink.PurposeMonitor, AdminURL: m.server.adminURL,
		HasPrimary: m.server.primary != nil})
	if err != nil {
		return err
	}
	defer c.socket.Close()
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for roundTrip := time.Duration(0); ; {
		sentAt := time.Now()
		if _, err := c.conn.Write(pgwire.AppendMessage(nil, routerlink.TypeProbe)); err != nil {
			return err
		}
		status, err := m.readStatus(c, roundTrip)
		if err != nil {
			return err
		}
		if measured := time.Since(sentAt); roundTrip == 0 {
			roundTrip = measured
		} else {
			roundTrip = min(measured, time.Duration(roundTripGrowth*float64(roundTrip)))
		}
		m.noteStatus(status, sentAt, roundTrip)
		for isDue := false; !isDue; {
			select {
			case <-ticker.C:
				isDue = true
			case processID := <-m.replica.permits:
				_, _ = c.conn.Write(pgwire.AppendMessage(nil, routerlink.TypePermit, pgwire.EncodeUint32(processID))) // The next probe fails too.
			}
		}
	}
}

func (m *monitor) readStatus(c *connection, roundTrip time.Duration) (status routerlink.Status, err error) {
	timeout := probeInterval + min(roundTrip, silentIntervals*probeInterval)
	for intervalCount := 1; ; intervalCount, timeout = intervalCount+1, probeInterval {
		_ = c.socket.SetReadDeadline(time.Now().Add(timeout))
		message, err := c.readHandshakeMessage()
		switch {
		case err == nil && message[0] == routerlink.TypeStatus:
			return status, json.Unmarshal(message[pgwire.HeaderSize:], &status)
		case err == nil:
			return status, errors.New("it is no replica, or of a release without routers")
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return status, err
		case intervalCount >= silentIntervals:
			err = fmt.Errorf("it has not answered within %s", silentIntervals*probeInterval)
			if m.noteSilence(err); intervalCount >= reconnectIntervals {
				return status, err
			}
		}
	}
}

func (m *monitor) noteSilence(cause error) {
	m.updateHealth(func(h *health) { h.IsServing, h.isAnswering, h.reason = false, false, cause.Error() })
	m.endAnswering()
	m.replica.connections.wakeActive(selectAll)
}

func (m *monitor) noteStatus(status routerlink.Status, sentAt time.Time, roundTrip time.Duration) {
	r, now := m.replica, time.Now()
	if status.Revision < routerlink.Revision {
		status.Reason = "its release is older than the router's"
	}
	if r.acceptsConditions.Store(status.AcceptsConditions); status.Shortcuts != nil && m.server.primary != nil {
		m.server.primary.noteShortcuts(&status)
	}
	if r.getAnsweringContext().Err() != nil {
		answering, cancel := context.WithCancel(context.Background())
		r.answering.Store(&answering)
		m.endAnswering = cancel
	}
	elapsed := max(now.Sub(m.measuredAt), time.Nanosecond)
	load, weight := float64(r.connections.takeActiveTime(now))/float64(elapsed), 1-math.Exp(-float64(elapsed)/float64(loadTimeConstant))
	m.measuredAt = now
	var followsFormerPrimary bool
	m.updateHealth(func(h *health) {
		h.IsServing, h.isAnswering, h.reason, h.knownAt = status.Reason == "", true, status.Reason, now
		h.Previous, h.Point, h.RoundTrip, h.Load = h.Point, status.Point, roundTrip, h.Load+weight*(load-h.Load)
		h.HeartbeatSilence = status.HeartbeatSilence
		h.TypeOIDs = routing.TypeOIDs{IsPrimary: status.HasPrimaryTypeOIDs, Replica: r.id, SeedID: status.SeedID}
		if h.Staleness, h.DefaultMaxStaleness = routing.UnknownStaleness, status.DefaultMaxStaleness; status.Staleness != nil {
			h.Staleness = *status.Staleness
		}
		if h.SeededAt = now.Add(-status.SeedAge); h.IsServing && status.Staleness != nil {
			witness := routing.Witness{Point: status.Point, Forks: status.Forks, PastRuns: status.PastRuns, SeededAt: h.SeededAt,
				FreshAt: sentAt.Add(-h.Staleness)}
			m.server.fleet.recordWitness(storeID{r.id, status.SeedID, status.GetRun()}, witness)
		}
		followsFormerPrimary = m.checkHistory(h, status.LatestTimeline, now)
	})
	if followsFormerPrimary {
		r.connections.closeActive(selectAll)
	}
	if len(status.WaitingProcessIDs) > 0 {
		r.connections.wakeActive(func(c *connection) bool {
			isWaiting := slices.Contains(status.WaitingProcessIDs, c.key.ProcessID)
			if isWaiting {
				c.waitingAt.Store(int64(now.Sub(processStart) - roundTrip))
			}
			return isWaiting
		})
	}
	// A pool keeps its last connection, which outlives a change of the role's password.
	r.connections.closeIdle(func(c *connection) bool {
		return status.Reason != "" || now.Sub(c.releasedAt) > idleConnectionTimeout && c.partition.connectionCount > 1
	})
}

func (m *monitor) updateHealth(update func(*health)) {
	f, r := &m.server.fleet, m.replica
	f.mutex.Lock()
	previous := r.health
	update(&r.health)
	current := r.health
	f.publish()
	f.mutex.Unlock()
	if logger := m.server.config.Logger; current.IsServing && !previous.IsServing {
		logger.Info("a replica serves", "replica", r.address)
	} else if !current.IsServing && previous.IsServing {
		logger.Warn("a replica has stopped serving", "replica", r.address, "reason", current.reason)
	}
}
