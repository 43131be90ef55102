package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

// session is the relay's side of one connection. It shares no queue with other sessions and holds
// no shared lock while it writes, so a slow client delays only itself.
type session struct {
	conn   *wire.Conn
	socket net.Conn
	hello  *wire.Hello
	feed   *logGeneration
	cursor *changelog.Cursor // nil for a hold
	pin    *changelog.Pin    // nil unless it is a hold
	// lineage is that of the reply. Only another reply can tell a subscriber of a new run, or of hidden commits.
	lineage change.Lineage

	creditSignal notify.Signal
	mutex        sync.Mutex
	report       wire.Report
	reportTime   time.Time
	waiters      []heartbeatWaiter // in order of both fields
	state        wire.State
}

// heartbeatWaiter is a client's request, and the relay's heartbeat that answers it.
type heartbeatWaiter struct{ request, number uint64 }

func (s *session) release() {
	if s.cursor != nil {
		s.cursor.Close()
	}
	if s.pin != nil {
		s.pin.Release()
	}
}

// run serves the client until the connection or the feed ends. The read timeout ends blocked writes too.
func (s *session) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { s.socket.Close() })()
	group.Go(s.readReports)
	group.Go(func() error { return s.sendStates(ctx) })
	if s.hello.Purpose == wire.PurposeSubscribe {
		group.Go(func() error { return s.sendFrames(ctx) })
	}
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-s.feed.log.Context().Done():
			return context.Cause(s.feed.log.Context())
		}
	})
	return group.Wait()
}

func (s *session) readReports() error {
	timeout := relay.SubscriberSilenceTimeout
	if s.pin != nil {
		timeout = relay.HoldSilenceTimeout
	}
	for {
		_ = s.socket.SetReadDeadline(time.Now().Add(timeout)) // On failure the read fails too.
		report, err := s.conn.ReadReport()
		if err != nil {
			return err
		}
		if s.pin != nil {
			s.pin.Advance(report.Durable)
		}
		s.mutex.Lock()
		if report.HeartbeatRequest > s.report.HeartbeatRequest {
			// The waiter is registered under the mutex that updateState takes, so it cannot miss its proof.
			waiter := heartbeatWaiter{request: report.HeartbeatRequest, number: s.feed.heartbeats.request(!report.IsDeferrable)}
			count := len(s.waiters)
			if count == maxPendingHeartbeats || (count > 0 && s.waiters[count-1].number == waiter.number) {
				count--
			}
			s.waiters = append(s.waiters[:count], waiter)
		}
		s.report, s.reportTime = report, time.Now()
		s.mutex.Unlock()
		s.creditSignal.Broadcast()
	}
}

// sendStates sends a state at each PingInterval, and as soon as a request is answered or the delay is over.
func (s *session) sendStates(ctx context.Context) error {
	ticker := time.NewTicker(relay.PingInterval)
	defer ticker.Stop()
	var sent wire.State
	for isDue := true; ; {
		proven := s.feed.heartbeats.proofSignal.Changed()
		state := s.updateState()
		if isDue || state.HeartbeatRequest != sent.HeartbeatRequest || sent.Delay > relay.SuspicionDelay {
			if err := s.conn.WriteState(state); err != nil {
				return err
			}
			sent = state
		}
		select {
		case <-proven:
			isDue = false
		case <-ticker.C:
			isDue = true
			if s.pin == nil && s.feed.getOutage() > relay.OutageTimeout {
				return fmt.Errorf("the source has been disconnected for over %s", relay.OutageTimeout)
			}
			if err := s.feed.cycles.checkClient(s.hello); err != nil && s.pin == nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (s *session) updateState() wire.State {
	delay := s.feed.getDelay()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, position := s.feed.heartbeats.getProof()
	for len(s.waiters) > 0 && s.waiters[0].number <= number {
		s.state.HeartbeatRequest, s.state.FreshPosition = s.waiters[0].request, position
		s.waiters = s.waiters[1:]
	}
	s.state.Delay = delay
	return s.state
}

func (s *session) sendFrames(ctx context.Context) error {
	var frames []changelog.Frame
	var sentBytes, creditBytes uint64
	for {
		err := s.creditSignal.WaitUntil(ctx, &s.mutex, func() bool {
			creditBytes = s.report.CreditBytes
			return sentBytes < creditBytes
		})
		if err == nil && len(frames) == 0 {
			frames, err = s.cursor.Next(ctx)
		}
		if err == nil {
			err = s.feed.waitUntilStreaming(ctx)
		}
		if err != nil {
			return err
		}
		if lineage, _ := s.feed.getLineage(); lineage.StartTime != s.lineage.StartTime || lineage.ResetTime != s.lineage.ResetTime {
			return errors.New("the primary's run has changed")
		} else if lineage.HiddenFrom != s.lineage.HiddenFrom {
			return errors.New("a synchronous standby of the primary has stalled or resumed")
		}
		count, previousBytes := 0, sentBytes
		for ; count < len(frames) && sentBytes < creditBytes; count++ {
			sentBytes += uint64(len(frames[count]))
		}
		if err := s.conn.WriteFrames(frames[:count]); err != nil {
			return err
		}
		s.feed.counters.sentBytes.Add(sentBytes - previousBytes)
		frames = frames[count:]
	}
}

func (s *session) getSilence() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.reportTime)
}

func (s *session) getStatus() admin.SubscriberStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remote := s.socket.RemoteAddr()
	adminURL := admin.ResolveWildcardHost(s.hello.AdminURL, getHost(remote.String()))
	if host := getHost(remote.String()); host != getHost(s.socket.LocalAddr().String()) {
		adminURL = admin.ReplaceLoopbackHost(adminURL, host)
	}
	return admin.SubscriberStatus{
		Name: s.hello.Name, DurableLSN: s.report.Durable,
		GatewayAddress: resolveWildcard(s.hello.GatewayAddress, remote), AdminURL: adminURL,
	}
}
