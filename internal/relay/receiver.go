package relay

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/changelog"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

const monitorInterval = 50 * time.Millisecond

// receiver runs one connection of a Subscription.
type receiver struct {
	subscription *Subscription
	conn         *connection
	relayDelay   atomic.Int64 // the time.Duration in the newest State
	// receivedBytes is the size of the frames of this connection. The subscription's mutex guards it.
	receivedBytes uint64
}

// run returns the address to try next, and why the connection ended.
func (r *receiver) run(ctx context.Context) (string, error) {
	defer r.conn.close()
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, r.conn.close)()
	group.Go(r.readUpdates)
	group.Go(func() error { return r.sendReports(ctx) })
	group.Go(func() error { return r.watchSilence(ctx) })
	var alternative atomic.Pointer[string]
	for _, address := range r.subscription.config.Addresses {
		if address == r.conn.address {
			continue
		}
		group.Go(func() error {
			suspicion := r.waitUntilOutperformed(ctx, address)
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
	var answeredRequest uint64
	for {
		frame, state, err := r.conn.ReadUpdate()
		if err != nil {
			return err
		}
		if frame == nil {
			r.relayDelay.Store(int64(state.Delay))
			if onFresh := r.subscription.config.OnFresh; onFresh != nil && state.HeartbeatRequest > answeredRequest {
				answeredRequest = state.HeartbeatRequest
				onFresh(answeredRequest-1, state.FreshPosition)
			}
			continue
		}
		if err := r.enqueueFrame(frame); err != nil {
			return fmt.Errorf("%w: %w", wire.ErrProtocol, err)
		}
	}
}

// getCredit returns the size up to which the relay may start frames. It grows as Next takes frames.
// The caller holds the subscription's mutex.
func (r *receiver) getCredit() uint64 {
	limit := r.receivedBytes + windowBytes
	return limit - min(limit, r.subscription.queuedBytes)
}

// enqueueFrame queues frame and advances the progress in one step, so that a connection can end
// between any two frames.
func (r *receiver) enqueueFrame(frame changelog.Frame) error {
	s := r.subscription
	history, isReset, err := frame.DecodeReset()
	if err != nil {
		return err
	}
	defer s.queueSignal.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if credit := r.getCredit(); r.receivedBytes >= credit {
		return fmt.Errorf("a frame follows %d bytes, but the credit is %d", r.receivedBytes, credit)
	}
	progress := &s.progress
	if err := progress.Bookmark.Advance(frame); err != nil {
		return err
	}
	if isReset {
		progress.History = history
	}
	s.queue = append(s.queue, queueEntry{frame: frame, after: progress.After})
	progress.After = max(progress.After, frame.Position())
	s.queuedBytes += uint64(len(frame))
	r.receivedBytes += uint64(len(frame))
	return nil
}

func (r *receiver) sendReports(ctx context.Context) error {
	s := r.subscription
	return r.conn.sendReports(ctx, s.reportWakeups, func() wire.Report {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return wire.Report{CreditBytes: r.getCredit(), HeartbeatRequest: s.heartbeatRequest, Durable: s.durable}
	})
}

// sendReports sends a report at once, after each wakeup and at each pingInterval.
func (c *connection) sendReports(ctx context.Context, wakeups <-chan struct{}, getReport func() wire.Report) error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		if err := c.WriteReport(getReport()); err != nil {
			return err
		}
		select {
		case <-wakeups:
		case <-ticker.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// getSuspicion returns why the relay seems not to be current, or nil.
func (r *receiver) getSuspicion() error {
	silence, delay := r.conn.getSilence(), time.Duration(r.relayDelay.Load())
	switch {
	case silence > suspicionDelay:
		return fmt.Errorf("the relay has been silent for %s", silence.Round(time.Millisecond))
	case delay > suspicionDelay:
		return fmt.Errorf("the relay has been behind the primary for %s", delay.Round(time.Millisecond))
	}
	return nil
}

func (r *receiver) watchSilence(ctx context.Context) error {
	for notify.Sleep(ctx, pingInterval) {
		suspicion := r.getSuspicion()
		// After a pause of this process, the socket is read before the second check.
		if r.conn.getSilence() > relaySilenceTimeout && notify.Sleep(ctx, switchDelay) && r.conn.getSilence() > relaySilenceTimeout {
			return suspicion
		}
		r.subscription.setLastError(true, suspicion)
	}
	return context.Cause(ctx)
}

// waitUntilOutperformed returns the suspicion against the relay once the one at address has proven
// itself current in the meantime. It returns nil when ctx ends.
func (r *receiver) waitUntilOutperformed(ctx context.Context, address string) error {
	s := r.subscription
	for notify.Sleep(ctx, monitorInterval) {
		if r.getSuspicion() == nil {
			continue
		}
		if !s.config.probe(ctx, address, s.getProgress()) {
			notify.Sleep(ctx, retryInterval)
		} else if notify.Sleep(ctx, switchDelay) {
			if suspicion := r.getSuspicion(); suspicion != nil {
				return suspicion
			}
		}
	}
	return nil
}
