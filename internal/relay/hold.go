package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

// RetentionHold keeps the log complete from CompleteFrom at every reachable relay, within that relay's limits.
type RetentionHold struct {
	History change.History
	// CompleteFrom is the lowest position from which a subscription succeeds while the hold lasts.
	CompleteFrom change.Position
	// Peers are the gateway addresses of other replicas that serve reads.
	Peers []string
	// FirstSeeder is set if the wire.Reply of every relay on History has one.
	FirstSeeder string
	// Lineage has the ancestors of History.
	Lineage change.Lineage
	// Position is the end of the log when the hold began.
	Position change.Position
	// IsSourceWAL is set if the wire.Reply of every relay on History has it.
	IsSourceWAL bool
	// CaptureGapEnd is the latest that a wire.Reply has.
	CaptureGapEnd change.Position

	retainer *Retainer
	// advanced is the change.Position of Advance, or zero.
	advanced   atomic.Uint64
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Hold waits until a relay is streaming, and then keeps the log from being trimmed until Close.
// A seed keeps the hold until its subscription has caught up. ctx bounds only the wait.
func Hold(ctx context.Context, config ClientConfig) (*RetentionHold, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	hold, err := connectHold(ctx, config)
	if err == nil && config.Retainer != nil {
		hold.retainer = config.Retainer
		hold.retainer.addHold(hold)
	}
	return hold, err
}

func connectHold(ctx context.Context, config ClientConfig) (*RetentionHold, error) {
	holdCtx, cancel := context.WithCancel(context.Background())
	hold := &RetentionHold{cancel: cancel}
	// Each relay contributes its first reply, and nil before that if its first attempt fails.
	replies := make(chan *wire.Reply, 2*len(config.Addresses))
	for _, address := range config.Addresses {
		hold.goroutines.Go(func() { hold.keep(holdCtx, config, address, replies) })
	}
	var timeout <-chan time.Time // set once a relay has accepted
	var otherDatabases []*wire.Reply
	for count := 0; timeout == nil || count < len(config.Addresses); count++ {
		select {
		case reply := <-replies:
			if reply == nil {
				continue
			}
			if config.Database != (change.History{}) && !config.Database.IsSameDatabase(reply.Lineage.History) {
				if otherDatabases = append(otherDatabases, reply); len(otherDatabases) < len(config.Addresses) {
					continue
				}
				for _, other := range otherDatabases {
					hold.mergeReply(other)
				}
			} else {
				hold.mergeReply(reply)
			}
			if timeout == nil {
				timeout = time.After(dialStagger)
			}
		case <-timeout:
			return hold, nil
		case <-ctx.Done():
			hold.Close()
			if len(otherDatabases) > 0 {
				return nil, fmt.Errorf("%w; %d of them follow another database, which this node adopts only if all do", ctx.Err(), len(otherDatabases))
			}
			return nil, ctx.Err()
		}
	}
	return hold, nil
}

// ListPeers returns the present RetentionHold.Peers, or none unless a relay on history answers in time.
func (c ClientConfig) ListPeers(ctx context.Context, history change.History) []string {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	c.Logger, c.Retainer = slog.New(slog.DiscardHandler), nil // The caller's own hold reports the unreachable relays.
	hold, err := Hold(ctx, c)
	if err != nil {
		return nil
	}
	defer hold.Close()
	if hold.History != history {
		return nil
	}
	return hold.Peers
}

// mergeReply prefers the newest timeline: a relay on an older one has not noticed a failover yet.
func (h *RetentionHold) mergeReply(reply *wire.Reply) {
	h.CaptureGapEnd = max(h.CaptureGapEnd, reply.CaptureGapEnd)
	switch history := reply.Lineage.History; {
	case h.History == change.History{} || h.History.CheckTimeline(history) != nil:
		h.History, h.CompleteFrom, h.Peers, h.FirstSeeder = history, reply.CompleteFrom, reply.Peers, reply.FirstSeeder
		h.Lineage, h.Position, h.IsSourceWAL = reply.Lineage, reply.Position, reply.IsSourceWAL
	case history == h.History:
		h.CompleteFrom, h.IsSourceWAL = min(h.CompleteFrom, reply.CompleteFrom), h.IsSourceWAL && reply.IsSourceWAL
		if reply.FirstSeeder == "" {
			h.FirstSeeder = ""
		}
		for _, peer := range reply.Peers {
			if !slices.Contains(h.Peers, peer) {
				h.Peers = append(h.Peers, peer)
			}
		}
	}
}

// Advance gives up the log through position, such as that of the snapshot that has been opened under the hold.
func (h *RetentionHold) Advance(position change.Position) { h.advanced.Store(uint64(position)) }

func (h *RetentionHold) getPosition() change.Position {
	return max(h.CompleteFrom, change.Position(h.advanced.Load()))
}

// Close ends the hold.
func (h *RetentionHold) Close() {
	if h.retainer != nil {
		h.retainer.removeHold(h)
	}
	h.cancel()
	h.goroutines.Wait()
}

// keep holds the relay at address, through reconnections, until ctx ends.
func (h *RetentionHold) keep(ctx context.Context, config ClientConfig, address string, replies chan<- *wire.Reply) {
	var failures errorlog.Limiter
	hasReplied := false
	for attempt := 0; attempt == 0 || notify.Sleep(ctx, RetryInterval); attempt++ {
		conn, err := config.connect(ctx, address, wire.Hello{Purpose: wire.PurposeHold})
		if err == nil {
			if !hasReplied {
				hasReplied = true
				replies <- conn.reply
			}
			err = h.exchangePings(ctx, conn)
		} else if attempt == 0 {
			replies <- nil
		}
		if ctx.Err() == nil {
			failures.Warn(config.Logger, "cannot hold the relay's log", err)
		}
	}
}

func (h *RetentionHold) exchangePings(ctx context.Context, conn *connection) error {
	defer conn.close()
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, conn.close)()
	group.Go(func() error {
		return conn.sendReports(ctx, nil, func() wire.Report { return wire.Report{Durable: change.Position(h.advanced.Load())} })
	})
	group.Go(func() error {
		for {
			_ = conn.socket.SetReadDeadline(time.Now().Add(HoldSilenceTimeout)) // On failure the read fails too.
			if _, _, err := conn.ReadUpdate(); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}
