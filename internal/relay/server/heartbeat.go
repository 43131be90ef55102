package server

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/relay"
)

const (
	idleHeartbeatInterval = time.Second
	// maxPendingHeartbeats bounds the memory of a relay that is minutes behind.
	maxPendingHeartbeats = 1 << 14
)

// heartbeatPacing is the least time from the start of one write to that of the next, by the kind of request.
type heartbeatPacing struct{ urgent, deferrable time.Duration }

var (
	// primaryPacing bounds the primary's cost. Each replica has a deferrable request pending before
	// that interval ends, so one replica causes as many writes as any number of them.
	primaryPacing = heartbeatPacing{urgent: 10 * time.Millisecond, deferrable: 100 * time.Millisecond}
	// upstreamPacing only merges requests. A second schedule would add its interval to the staleness.
	upstreamPacing = heartbeatPacing{urgent: time.Millisecond, deferrable: 10 * time.Millisecond}
)

// heartbeat is one write on the primary.
type heartbeat struct {
	number      uint64
	nonce       change.Nonce
	requestTime time.Time
	isUrgent    bool
}

// heartbeatTracker turns requests into writes, and arrivals in the stream into proofs of freshness.
//
// Writes are numbered in the order in which they start. A request gets the number of the next write
// to start, so that write, and every later one, commits after every commit that preceded the
// request. When any of them arrives, its position is an upper bound for those commits.
type heartbeatTracker struct {
	wakeups     chan struct{}
	proofSignal notify.Signal

	mutex          sync.Mutex
	startedNumber  uint64
	requestTime    time.Time   // of the oldest request that no write has started for, or zero
	isUrgent       bool        // one of those requests is urgent
	pending        []heartbeat // started and not proven, in order
	provenNumber   uint64
	provenPosition change.Position
	writeErr       error // of the last write
}

func newHeartbeatTracker() *heartbeatTracker {
	return &heartbeatTracker{wakeups: make(chan struct{}, 1)}
}

// request returns the number that getProof must reach to answer this request.
func (t *heartbeatTracker) request(isUrgent bool) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requestTime.IsZero() {
		t.requestTime = time.Now()
		notify.Wake(t.wakeups)
	}
	if isUrgent && !t.isUrgent {
		t.isUrgent = true
		notify.Wake(t.wakeups)
	}
	return t.startedNumber + 1
}

func (t *heartbeatTracker) getProof() (uint64, change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.provenNumber, t.provenPosition
}

// waitForProof returns an upper bound for the positions of the commits that preceded the call.
func (t *heartbeatTracker) waitForProof(ctx context.Context) (position change.Position, err error) {
	number := t.request(true)
	err = t.proofSignal.WaitUntil(ctx, &t.mutex, func() bool {
		position = t.provenPosition
		return t.provenNumber >= number
	})
	return position, err
}

// getDelay returns the age of the oldest request that has no proof.
func (t *heartbeatTracker) getDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case len(t.pending) > 0:
		return time.Since(t.pending[0].requestTime)
	case !t.requestTime.IsZero():
		return time.Since(t.requestTime)
	}
	return 0
}

func (t *heartbeatTracker) getWriteError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.writeErr
}

func (t *heartbeatTracker) setWriteError(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeErr = err
}

// observeNonce ignores the heartbeats of other relays and of earlier processes.
func (t *heartbeatTracker) observeNonce(nonce change.Nonce, position change.Position) {
	t.mutex.Lock()
	var number uint64
	if index := slices.IndexFunc(t.pending, func(write heartbeat) bool { return write.nonce == nonce }); index >= 0 {
		number = t.pending[index].number
	}
	t.mutex.Unlock()
	t.prove(number, position)
}

// prove records that position bounds every commit that preceded the start of write number.
func (t *heartbeatTracker) prove(number uint64, position change.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if number <= t.provenNumber || number > t.startedNumber {
		return
	}
	t.provenNumber, t.provenPosition = number, position
	for len(t.pending) > 0 && t.pending[0].number <= number {
		t.pending = t.pending[1:]
	}
	t.proofSignal.Broadcast()
}

func (t *heartbeatTracker) startWrite() heartbeat {
	var write heartbeat
	rand.Read(write.nonce[:])
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedNumber++
	write.number, write.requestTime, write.isUrgent = t.startedNumber, t.requestTime, t.isUrgent
	if t.requestTime.IsZero() {
		write.requestTime = time.Now()
	}
	t.requestTime, t.isUrgent = time.Time{}, false
	select {
	case <-t.wakeups: // This write serves the request that left the wakeup.
	default:
	}
	// At the bound the newest entry is replaced, so that the oldest ones still give proofs.
	t.pending = append(t.pending[:min(len(t.pending), maxPendingHeartbeats-1)], write)
	return write
}

// getInterval returns the time between the last write and the next, for the present requests.
func (t *heartbeatTracker) getInterval(pacing heartbeatPacing) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.isUrgent:
		return pacing.urgent
	case !t.requestTime.IsZero():
		return pacing.deferrable
	}
	return idleHeartbeatInterval
}

// run performs one write at a time, until ctx ends.
func (t *heartbeatTracker) run(ctx context.Context, logger *slog.Logger, pacing heartbeatPacing, write func(context.Context, heartbeat) error) {
	var failures errorlog.Limiter
	for ctx.Err() == nil {
		startTime := time.Now()
		err := write(ctx, t.startWrite())
		t.setWriteError(err)
		if err != nil {
			if notify.Sleep(ctx, relay.RetryInterval) {
				failures.Warn(logger, "cannot write a heartbeat", err)
			}
			continue
		}
		for ctx.Err() == nil {
			remaining := t.getInterval(pacing) - time.Since(startTime)
			if remaining <= 0 {
				break
			}
			select {
			case <-t.wakeups:
			case <-time.After(remaining):
			case <-ctx.Done():
			}
		}
	}
}
