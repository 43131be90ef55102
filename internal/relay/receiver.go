package relay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

const (
	// WindowBytes bounds the frames that a relay has sent and the client has not decoded. With this
	// flow control the client always reads its socket, so states pass a subscriber that is not calling Next.
	WindowBytes     = 4 << 20
	monitorInterval = 50 * time.Millisecond
	// maxInlineFrameBytes takes the reader of the socket under a millisecond to decode.
	maxInlineFrameBytes = 512 << 10
)

// receiver runs one connection of a Subscription.
type receiver struct {
	subscription *Subscription
	conn         *connection
	decodedBytes atomic.Uint64
	relayDelay   atomic.Int64 // the time.Duration in the newest State

	framesSignal notify.Signal
	mutex        sync.Mutex
	frames       []changelog.Frame // received and not decoded
	// deferredCount counts the frames that were added to frames and are not yet in the subscription's queue.
	// decodeFrames owns the further fields while it is positive, and readUpdates otherwise.
	deferredCount atomic.Int64
	records       []change.Record
	reportedBytes uint64
}

// run returns the address to try next, and why the connection ended.
func (r *receiver) run(ctx context.Context) (string, error) {
	defer r.conn.close()
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, r.conn.close)()
	group.Go(r.readUpdates)
	group.Go(func() error { return r.decodeFrames(ctx) })
	group.Go(func() error { return r.sendReports(ctx) })
	group.Go(func() error { return r.watchSilence(ctx) })
	var alternative atomic.Pointer[string]
	for _, address := range r.subscription.config.Addresses {
		if address == r.conn.address {
			continue
		}
		group.Go(func() error {
			suspicion := r.waitForFresherRelay(ctx, address)
			if suspicion != nil {
				alternative.CompareAndSwap(nil, &address)
				return fmt.Errorf("%w, and relay %s is current", suspicion, address)
			}
			return nil
		})
	}
	err := fmt.Errorf("relay %s: %w", r.conn.address, group.Wait())
	alternative.CompareAndSwap(nil, &r.conn.address)
	return *alternative.Load(), err
}

func (r *receiver) readUpdates() error {
	var answeredRequest, receivedBytes uint64
	for {
		frame, state, err := r.conn.ReadUpdate()
		if err != nil {
			return err
		}
		if frame == nil {
			// The heartbeats of a former primary prove nothing.
			if err := r.conn.reply.Lineage.CheckTimeline(r.subscription.config.getLatest()); err != nil {
				return err
			}
			r.relayDelay.Store(int64(state.Delay))
			if onFresh := r.subscription.config.OnFresh; onFresh != nil && state.HeartbeatRequest > answeredRequest {
				answeredRequest = state.HeartbeatRequest
				onFresh(answeredRequest-1, state.FreshPosition)
			}
			continue
		}
		if credit := r.decodedBytes.Load() + WindowBytes; receivedBytes >= credit {
			return fmt.Errorf("%w: a frame follows %d bytes, but the credit is %d", wire.ErrProtocol, receivedBytes, credit)
		}
		receivedBytes += uint64(len(frame))
		if err := r.acceptFrame(frame); err != nil {
			return err
		}
	}
}

// acceptFrame leaves frame to decodeFrames only if it would delay the reading of the socket. That handoff costs more than a small frame.
func (r *receiver) acceptFrame(frame changelog.Frame) error {
	if r.deferredCount.Load() == 0 && frame.RawSize() <= maxInlineFrameBytes && r.subscription.hasRoom() {
		return r.decodeFrame(frame)
	}
	r.deferredCount.Add(1)
	r.mutex.Lock()
	r.frames = append(r.frames, frame)
	r.mutex.Unlock()
	r.framesSignal.Broadcast()
	return nil
}

func (s *Subscription) hasRoom() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queuedBytes < maxQueuedBytes
}

func (r *receiver) decodeFrames(ctx context.Context) error {
	s := r.subscription
	var frames []changelog.Frame
	for {
		err := r.framesSignal.WaitUntil(ctx, &r.mutex, func() bool {
			frames, r.frames = r.frames, nil
			return len(frames) > 0
		})
		if err != nil {
			return err
		}
		for index, frame := range frames {
			if err := s.queueSignal.WaitUntil(ctx, &s.mutex, func() bool { return s.queuedBytes < maxQueuedBytes }); err != nil {
				return err
			}
			if err := r.decodeFrame(frame); err != nil {
				return err
			}
			frames[index] = nil
			r.deferredCount.Add(-1)
		}
	}
}

func (r *receiver) decodeFrame(frame changelog.Frame) (err error) {
	if r.records, err = frame.DecodeRecords(r.records[:0]); err != nil {
		return err
	}
	defer clear(r.records)
	if err := r.checkReset(r.records); err != nil {
		return err
	}
	if err := r.subscription.enqueueRecords(frame, r.records); err != nil {
		return err
	}
	if decodedBytes := r.decodedBytes.Add(uint64(len(frame))); decodedBytes-r.reportedBytes >= WindowBytes/8 {
		r.reportedBytes = decodedBytes
		notify.Wake(r.subscription.reportWakeups)
	}
	return nil
}

// checkReset ends the connection at a timeline that the relay's reply lacked, unless the subscription has reached
// ClientConfig.RequiredPosition. Only the reply to the next connection has the position of the fork.
func (r *receiver) checkReset(records []change.Record) error {
	s := r.subscription
	if len(records) == 0 || records[0].Kind != change.KindReset || r.conn.reply.Lineage.CheckPosition(records[0].History, 0) == nil ||
		s.getProgress().After >= s.config.RequiredPosition {
		return nil
	}
	return fmt.Errorf("timeline %d has begun, and may lack position %s", records[0].History.Timeline, s.config.RequiredPosition)
}

// enqueueRecords queues the records of frame and advances the progress in one step, so that a
// connection can end between any two frames.
func (s *Subscription) enqueueRecords(frame changelog.Frame, records []change.Record) error {
	defer s.queueSignal.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := &s.progress
	if err := progress.Bookmark.Advance(frame); err != nil {
		return fmt.Errorf("%w: %w", wire.ErrProtocol, err)
	}
	for len(records) > 0 && records[0].IsCommit() && records[0].Position <= progress.After {
		records = records[1:]
	}
	if len(records) > 0 && records[0].Kind == change.KindReset {
		if history := records[0].History; s.lineage.CheckPosition(history, 0) != nil {
			fork := change.Fork{Timeline: progress.History.Timeline, Position: progress.After}
			s.setLineage(change.Lineage{History: history, Forks: append(slices.Clone(s.lineage.Forks), fork)})
		}
		progress.History, s.hasChangedLog = records[0].History, true // A following relay can have changed its upstream.
	}
	for index := range records {
		record := &records[index]
		if record.IsCommit() && record.Position > progress.After {
			s.reportLogChange(record.Position)
			progress.After, progress.CommitTime = record.Position, progress.CommitTime.Advance(record.CommitTime)
		}
		if record.Kind == change.KindHeartbeat {
			progress.LastHeartbeat = wire.Heartbeat{History: progress.History, Position: record.Position, Nonce: record.Nonce}
		}
	}
	if frame.Position() > progress.After {
		progress.After, progress.CommitTime = frame.Position(), 0
	}
	s.queue = append(s.queue, records...)
	if len(records) > 0 {
		s.queuedBytes += frame.RawSize() + len(records)*recordOverheadBytes
		if s.keepsFrames {
			s.frames = append(s.frames, frame)
		}
	}
	return nil
}

func (r *receiver) sendReports(ctx context.Context) error {
	s := r.subscription
	var sentRequest uint64
	return r.conn.sendReports(ctx, s.reportWakeups, func() wire.Report {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isDeferrable := s.urgentRequest <= sentRequest
		sentRequest = s.heartbeatRequest
		return wire.Report{CreditBytes: r.decodedBytes.Load() + WindowBytes, HeartbeatRequest: sentRequest, IsDeferrable: isDeferrable, Durable: s.durable}
	})
}

// sendReports sends a report at once, after each wakeup and at each PingInterval.
func (c *connection) sendReports(ctx context.Context, wakeups <-chan struct{}, getReport func() wire.Report) error {
	schedule := notify.NewSchedule(PingInterval)
	for {
		if err := c.WriteReport(getReport()); err != nil {
			return err
		}
		select {
		case <-wakeups:
		case <-schedule.Due():
			schedule.Advance()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// getSuspicion returns why the relay seems not to be current, or nil.
func (r *receiver) getSuspicion() error {
	silence, delay := r.conn.getSilence(), time.Duration(r.relayDelay.Load())
	switch {
	case silence > SuspicionDelay:
		return fmt.Errorf("the relay has been silent for %s", silence.Round(time.Millisecond))
	case delay > SuspicionDelay:
		return fmt.Errorf("the relay has been behind the primary for %s", delay.Round(time.Millisecond))
	}
	return nil
}

func (r *receiver) watchSilence(ctx context.Context) error {
	for schedule := notify.NewSchedule(PingInterval); schedule.Wait(ctx); {
		suspicion := r.getSuspicion()
		// After a pause of this process, the socket is read before the second check.
		if r.conn.getSilence() > relaySilenceTimeout && notify.Sleep(ctx, switchDelay) && r.conn.getSilence() > relaySilenceTimeout {
			return suspicion
		}
		r.subscription.setLastError(true, suspicion)
	}
	return context.Cause(ctx)
}

// waitForFresherRelay returns the suspicion against the relay once the one at address has proven
// itself current in the meantime. It returns nil when ctx ends.
func (r *receiver) waitForFresherRelay(ctx context.Context, address string) error {
	s := r.subscription
	for schedule := notify.NewSchedule(monitorInterval); schedule.Wait(ctx); {
		if r.getSuspicion() == nil {
			continue
		}
		if !s.config.probe(ctx, address, s.getProgress()) {
			notify.Sleep(ctx, RetryInterval)
		} else if notify.Sleep(ctx, switchDelay) {
			if suspicion := r.getSuspicion(); suspicion != nil {
				return suspicion
			}
		}
	}
	return nil
}
