package relay

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	// minHeartbeatInterval bounds the primary's cost, whatever the number of replicas.
	minHeartbeatInterval  = 10 * time.Millisecond
	idleHeartbeatInterval = time.Second
	// maxPendingHeartbeats bounds the memory of a relay that is minutes behind.
	maxPendingHeartbeats = 1 << 14
)

// heartbeat is one write on the primary.
type heartbeat struct {
	number      uint64
	nonce       change.Nonce
	requestTime time.Time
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
	pending        []heartbeat // started and not proven, in order
	provenNumber   uint64
	provenPosition change.Position
	writeErr       error // of the last write
}

func newHeartbeatTracker() *heartbeatTracker {
	return &heartbeatTracker{wakeups: make(chan struct{}, 1)}
}

// request returns the number that getProof must reach to answer this request.
func (t *heartbeatTracker) request() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requestTime.IsZero() {
		t.requestTime = time.Now()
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
	number := t.request()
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
	write.number, write.requestTime = t.startedNumber, t.requestTime
	if t.requestTime.IsZero() {
		write.requestTime = time.Now()
	}
	t.requestTime = time.Time{}
	select {
	case <-t.wakeups: // This write serves the request that left the wakeup.
	default:
	}
	// At the bound the newest entry is replaced, so that the oldest ones still give proofs.
	t.pending = append(t.pending[:min(len(t.pending), maxPendingHeartbeats-1)], write)
	return write
}

// run performs one write at a time, until ctx ends.
func (t *heartbeatTracker) run(ctx context.Context, logger *slog.Logger, write func(context.Context, heartbeat) error) {
	var failures errorLog
	for ctx.Err() == nil {
		startTime := time.Now()
		err := write(ctx, t.startWrite())
		t.mutex.Lock()
		t.writeErr = err
		t.mutex.Unlock()
		if err != nil {
			if notify.Sleep(ctx, retryInterval) {
				failures.warn(logger, "cannot write a heartbeat", err)
			}
			continue
		}
		notify.Sleep(ctx, minHeartbeatInterval-time.Since(startTime))
		select {
		case <-t.wakeups:
		case <-time.After(idleHeartbeatInterval - time.Since(startTime)):
		case <-ctx.Done():
		}
	}
}
