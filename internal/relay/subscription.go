package relay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

const (
	// maxQueuedBytes bounds the decoded records that wait for Next.
	maxQueuedBytes = 16 << 20
	// recordOverheadBytes is roughly the size of a change.Record without its changes.
	recordOverheadBytes = 96
)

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
	// Received is the position of the last commit that has been queued for Next.
	Received change.Position
	// MarksRoleChanges is that of the relay's wire.Reply.
	MarksRoleChanges bool
}

// Subscription reads the change log from a set of relays. Its methods are safe for concurrent use.
type Subscription struct {
	config   ClientConfig
	cancel   context.CancelCauseFunc
	finished chan struct{}
	// queueSignal is broadcast when queue or err has changed.
	queueSignal   notify.Signal
	reportWakeups chan struct{}

	mutex sync.Mutex
	// progress is the Hello that continues exactly after the last queued record.
	progress wire.Hello
	lineage  change.Lineage
	queue    []change.Record
	// frames hold the records of queue if keepsFrames is set.
	frames      []changelog.Frame
	keepsFrames bool
	queuedBytes int
	err         error
	status      SubscriptionStatus
	durable     change.Position
	// heartbeatRequest is the newest token plus 1, as the wire has no request 0.
	heartbeatRequest uint64
	// urgentRequest is the newest heartbeatRequest that was urgent.
	urgentRequest uint64
	// isSourceWAL is that of the relay's wire.Reply. hasChangedLog is set from a reset to the next commit or heartbeat.
	isSourceWAL, hasChangedLog bool
}

// Subscribe starts reading the commits after `after`, which is a position on history.
func Subscribe(config ClientConfig, history change.History, after change.Position) *Subscription {
	return startSubscription(config, history, after, false)
}

// SubscribeWithFrames is Subscribe for a subscriber that also stores the frames of NextWithFrames.
func SubscribeWithFrames(config ClientConfig, history change.History, after change.Position) *Subscription {
	return startSubscription(config, history, after, true)
}

func startSubscription(config ClientConfig, history change.History, after change.Position, keepsFrames bool) *Subscription {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancelCause(context.Background())
	s := &Subscription{
		config: config, cancel: cancel, finished: make(chan struct{}), reportWakeups: make(chan struct{}, 1),
		progress: wire.Hello{Purpose: wire.PurposeSubscribe, History: history, After: after, CommitTime: config.CommitTime}, keepsFrames: keepsFrames,
		lineage: config.Lineage, hasChangedLog: config.IsLogUnknown || config.CommitTime == 0,
	}
	go func() {
		defer close(s.finished)
		err := s.runSavingHeartbeats(ctx)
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
// when no relay can continue and the replica has to seed again.
func (s *Subscription) Next(ctx context.Context) ([]change.Record, error) {
	records, _, err := s.NextWithFrames(ctx)
	return records, err
}

// NextWithFrames is Next. After SubscribeWithFrames it also returns the records' frames, for changelog.Log.AppendFrames.
func (s *Subscription) NextWithFrames(ctx context.Context) (records []change.Record, frames []changelog.Frame, err error) {
	if s.queueSignal.WaitUntil(ctx, &s.mutex, func() bool {
		if len(s.queue) == 0 {
			err = s.err
			return err != nil
		}
		records, frames, s.queue, s.frames, s.queuedBytes = s.queue, s.frames, nil, nil, 0
		return true
	}) != nil {
		return nil, nil, ctx.Err()
	}
	s.queueSignal.Broadcast()
	return records, frames, err
}

// WaitUntilAccepted returns nil once a relay has found the subscriber's position in the primary's history, or else the error of Next.
func (s *Subscription) WaitUntilAccepted(ctx context.Context) (err error) {
	waitErr := s.queueSignal.WaitUntil(ctx, &s.mutex, func() bool {
		err = s.err
		return err != nil || s.status.Address != ""
	})
	return cmp.Or(waitErr, err)
}

// RequestHeartbeat asks for a call of OnFresh with token or a later one. Tokens must increase.
// It does not block, and the request outlives reconnections. An urgent request causes a heartbeat
// at once. Any other waits for the next one of the relay's schedule, and so costs the primary nothing more.
func (s *Subscription) RequestHeartbeat(token uint64, isUrgent bool) {
	s.mutex.Lock()
	s.heartbeatRequest = max(s.heartbeatRequest, token+1)
	if isUrgent {
		s.urgentRequest = s.heartbeatRequest
	}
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

// GetStatus returns the state of the connection.
func (s *Subscription) GetStatus() SubscriptionStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	status.Received = s.progress.After
	return status
}

// Close ends the subscription. OnFresh is not called after it returns.
func (s *Subscription) Close() {
	s.cancel(ErrSubscriptionClosed)
	<-s.finished
}

// reportLogChange precedes the queuing of a commit or heartbeat at position. It requires mutex.
func (s *Subscription) reportLogChange(position change.Position) {
	if s.hasChangedLog && !s.isSourceWAL && s.config.OnLogChange != nil {
		s.config.OnLogChange(position)
	}
	s.hasChangedLog = false
}

// setLineage requires mutex.
func (s *Subscription) setLineage(lineage change.Lineage) {
	if s.lineage = lineage.Extend(s.lineage, s.progress.After); s.config.OnLineage != nil {
		s.config.OnLineage(s.lineage)
	}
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
	var failures errorlog.Limiter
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
			notify.Sleep(ctx, RetryInterval-time.Since(conn.openTime))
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
		failures.Warn(s.config.Logger, "no relay can serve", err)
		notify.Sleep(ctx, RetryInterval)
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
	if s.config.OnSource != nil {
		s.config.OnSource(conn.reply.IsSourceWAL)
	}
	s.mutex.Lock()
	s.isSourceWAL = conn.reply.IsSourceWAL
	// A subscriber with one relay begins in the log that it has left.
	s.hasChangedLog = s.hasChangedLog || !conn.reply.IsResumed && (s.status.Address != "" || len(s.config.Addresses) > 1)
	if s.status.Address != "" && s.status.Address != conn.address {
		s.status.FailoverCount++
	}
	s.status.Connected, s.status.Address, s.status.LastError = true, conn.address, nil
	s.status.MarksRoleChanges = conn.reply.MarksRoleChanges
	history := conn.reply.Lineage.History
	s.setLineage(conn.reply.Lineage)
	if !conn.reply.IsResumed {
		// The relay has checked that both the subscriber's position and its own log are in this history.
		s.progress.Bookmark, s.progress.History = conn.reply.Bookmark, history
		s.queue = append(s.queue, change.Record{Kind: change.KindReset, History: history})
		if s.keepsFrames {
			s.frames = append(s.frames, changelog.EncodeReset(history))
		}
	}
	after := s.progress.After
	s.mutex.Unlock()
	s.queueSignal.Broadcast()
	s.config.Logger.Info("subscribed to a relay", "relay", conn.address, "after", after, "resumed", conn.reply.IsResumed)
}
