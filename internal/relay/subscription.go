package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

const (
	// windowBytes bounds the frames that a relay has sent and Next has not taken. With this flow
	// control the client always reads its socket, so states pass a subscriber that is not calling Next.
	windowBytes = 4 << 20
	// maxDecodedBytes is the uncompressed size from which one call of Next takes no further frame.
	maxDecodedBytes = 1 << 20
)

// queueEntry is a received frame, or else the Reset that begins a connection to another log.
type queueEntry struct {
	frame changelog.Frame
	// after is the position through which earlier entries have had the commits.
	after   change.Position
	history change.History
}

func (e queueEntry) appendRecords(records []change.Record) ([]change.Record, error) {
	if e.frame == nil {
		return append(records, change.Record{Kind: change.KindReset, History: e.history}), nil
	}
	first := len(records)
	records, err := e.frame.DecodeRecords(records)
	if err != nil {
		return nil, err
	}
	end := first
	for end < len(records) && records[end].IsCommit() && records[end].Position <= e.after {
		end++
	}
	return slices.Delete(records, first, end), nil
}

// ErrSubscriptionClosed is what Next returns after Close.
var ErrSubscriptionClosed = errors.New("relay subscription is closed")

// SubscriptionStatus describes a subscription's connection.
type SubscriptionStatus struct {
	Connected bool
	// Address is the present relay, or the last one.
	Address string
	// LastError is why no relay is connected, or why the connected one is suspect.
	LastError error
	// FailoverCount counts the changes of relay.
	FailoverCount uint64
}

// Subscription reads the change log from a set of relays. One goroutine calls Next, and any may
// call the other methods.
type Subscription struct {
	config   ClientConfig
	cancel   context.CancelCauseFunc
	finished chan struct{}
	// queueSignal is broadcast when queue or err has changed.
	queueSignal   notify.Signal
	reportWakeups chan struct{}
	// decodeErr and recordCount, the length of its last result, belong to Next.
	decodeErr   error
	recordCount int

	mutex sync.Mutex
	// progress is the Hello that continues exactly after the last queued frame.
	progress    wire.Hello
	queue       []queueEntry
	queuedBytes uint64
	// takenBytes is the size of the frames that Next has taken since it last asked for a report.
	takenBytes uint64
	err        error
	status     SubscriptionStatus
	durable    change.Position
	// heartbeatRequest is the newest token plus 1, as the wire has no request 0.
	heartbeatRequest uint64
}

// Subscribe starts reading the commits after `after`, which is a position on history.
func Subscribe(config ClientConfig, history change.History, after change.Position) *Subscription {
	config.Logger = getLogger(config.Logger)
	ctx, cancel := context.WithCancelCause(context.Background())
	s := &Subscription{
		config: config, cancel: cancel, finished: make(chan struct{}), reportWakeups: make(chan struct{}, 1),
		progress: wire.Hello{Purpose: wire.PurposeSubscribe, History: history, After: after},
	}
	go func() {
		defer close(s.finished)
		err := s.run(ctx)
		s.mutex.Lock()
		s.err, s.status.Connected, s.status.LastError = err, false, err
		s.mutex.Unlock()
		s.queueSignal.Broadcast()
	}()
	return s
}

// Next blocks until records exist and returns those at hand, in memory that the caller owns.
//
// The first record is a Reset. Then come every commit after `after`, exactly once and in order, and
// each stream from its first chunk, also if it was open at `after`. Such a replay is interleaved with
// later commits of other transactions. A reconnection to the same log is invisible. After a change
// of log come another Reset and another replay.
//
// The error is that of ctx, or ErrSubscriptionClosed, or wraps change.ErrGap or change.ErrHistory
// when no relay can continue and the replica has to seed again. Next decompresses on the caller's
// goroutine, which saves a wakeup for each frame. An error that wraps changelog.ErrCorrupt is final too.
func (s *Subscription) Next(ctx context.Context) ([]change.Record, error) {
	var records []change.Record
	for len(records) == 0 && s.decodeErr == nil {
		entries, err := s.takeEntries(ctx)
		if err != nil {
			return nil, err
		}
		records = slices.Grow(records, s.recordCount+s.recordCount/4)
		for index := 0; index < len(entries) && s.decodeErr == nil; index++ {
			records, s.decodeErr = entries[index].appendRecords(records)
		}
		clear(entries)
	}
	s.recordCount = len(records)
	return records, s.decodeErr
}

// takeEntries waits until the queue has entries, and removes the first ones.
func (s *Subscription) takeEntries(ctx context.Context) (entries []queueEntry, err error) {
	if s.queueSignal.WaitUntil(ctx, &s.mutex, func() bool {
		if len(s.queue) == 0 {
			err = s.err
			return err != nil
		}
		count := 0
		for rawBytes := 0; count < len(s.queue) && rawBytes < maxDecodedBytes; count++ {
			if frame := s.queue[count].frame; frame != nil {
				rawBytes += frame.RawSize()
				s.queuedBytes -= uint64(len(frame))
				s.takenBytes += uint64(len(frame))
			}
		}
		entries, s.queue = s.queue[:count], s.queue[count:]
		if s.takenBytes >= windowBytes/8 {
			s.takenBytes = 0
			notify.Wake(s.reportWakeups)
		}
		return true
	}) != nil {
		return nil, ctx.Err()
	}
	return entries, err
}

// RequestHeartbeat asks for a call of OnFresh with token or a later one. Tokens must increase.
// It does not block, and the request outlives reconnections.
func (s *Subscription) RequestHeartbeat(token uint64) {
	s.mutex.Lock()
	s.heartbeatRequest = max(s.heartbeatRequest, token+1)
	s.mutex.Unlock()
	notify.Wake(s.reportWakeups)
}

// ReportDurable sets the position that the relay shows for this subscriber. A subscriber is offered
// as a peer for seeding once it has reported one.
func (s *Subscription) ReportDurable(position change.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durable = position
}

// Status returns the state of the connection.
func (s *Subscription) Status() SubscriptionStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// Close ends the subscription. OnFresh is not called after it returns.
func (s *Subscription) Close() {
	s.cancel(ErrSubscriptionClosed)
	<-s.finished
}

func (s *Subscription) getProgress() wire.Hello {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := s.progress
	progress.Bookmark = progress.Bookmark.Clone()
	return progress
}

func (s *Subscription) setLastError(isConnected bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Connected, s.status.LastError = isConnected, err
}

// run connects and reconnects until ctx ends or the subscriber has to seed again.
func (s *Subscription) run(ctx context.Context) error {
	addresses := s.config.Addresses
	var failures errorLog
	var refusedSince time.Time
	for ctx.Err() == nil {
		conn, errs := s.config.connectToAny(ctx, addresses, s.getProgress())
		if conn != nil {
			refusedSince = time.Time{}
			s.acceptConnection(conn)
			nextAddress, err := (&receiver{subscription: s, conn: conn}).run(ctx)
			s.setLastError(false, err)
			if ctx.Err() == nil {
				s.config.Logger.Warn("left the relay", "relay", conn.address, "reason", err)
			}
			addresses = moveToFront(s.config.Addresses, nextAddress)
			notify.Sleep(ctx, retryInterval-time.Since(conn.openTime))
			continue
		}
		if ctx.Err() != nil {
			break
		}
		gracePeriod, seedErr := classifyFailures(errs)
		if seedErr == nil {
			refusedSince = time.Time{}
		} else if refusedSince.IsZero() {
			refusedSince = time.Now()
		}
		if seedErr != nil && time.Since(refusedSince) >= gracePeriod {
			return seedErr
		}
		err := errors.Join(errs...)
		if err == nil {
			err = s.config.Validate()
		}
		s.setLastError(false, err)
		failures.warn(s.config.Logger, "no relay can serve", err)
		notify.Sleep(ctx, retryInterval)
	}
	return context.Cause(ctx)
}

func moveToFront(addresses []string, first string) []string {
	ordered := []string{first}
	for _, address := range addresses {
		if address != first {
			ordered = append(ordered, address)
		}
	}
	return ordered
}

func (s *Subscription) acceptConnection(conn *connection) {
	s.mutex.Lock()
	if s.status.Address != "" && s.status.Address != conn.address {
		s.status.FailoverCount++
	}
	s.status.Connected, s.status.Address, s.status.LastError = true, conn.address, nil
	history := conn.reply.Lineage.History
	if !conn.reply.IsResumed {
		// The relay has checked that both the subscriber's position and its own log are in this history.
		s.progress.Bookmark, s.progress.History = conn.reply.Bookmark, history
		s.queue = append(s.queue, queueEntry{history: history})
	}
	after := s.progress.After
	s.mutex.Unlock()
	s.queueSignal.Broadcast()
	s.config.Logger.Info("subscribed to a relay", "relay", conn.address, "after", after, "resumed", conn.reply.IsResumed)
}
