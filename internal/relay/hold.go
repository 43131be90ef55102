package relay

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/relay/wire"
)

// RetentionHold suspends retention at every reachable relay.
type RetentionHold struct {
	History change.History
	// CompleteFrom is the lowest position from which a subscription succeeds while the hold lasts.
	CompleteFrom change.Position
	// Peers are the gateway addresses of other replicas that serve reads.
	Peers []string
	// Lineage has the ancestors of History.
	Lineage change.Lineage
	// Position is the end of the log when the hold began.
	Position change.Position
	// IsSourceWAL is set if the wire.Reply of every relay on History has it.
	IsSourceWAL bool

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
	holdCtx, cancel := context.WithCancel(context.Background())
	hold := &RetentionHold{cancel: cancel}
	// Each relay contributes its first reply, and nil before that if its first attempt fails.
	replies := make(chan *wire.Reply, 2*len(config.Addresses))
	for _, address := range config.Addresses {
		hold.goroutines.Go(func() { keepHold(holdCtx, config, address, replies) })
	}
	var timeout <-chan time.Time // set once a relay has accepted
	for count := 0; timeout == nil || count < len(config.Addresses); count++ {
		select {
		case reply := <-replies:
			if reply == nil {
				continue
			}
			hold.mergeReply(reply)
			if timeout == nil {
				timeout = time.After(dialStagger)
			}
		case <-timeout:
			return hold, nil
		case <-ctx.Done():
			hold.Close()
			return nil, ctx.Err()
		}
	}
	return hold, nil
}

// ListPeers returns the present RetentionHold.Peers, or none unless a relay on history answers in time.
func (c ClientConfig) ListPeers(ctx context.Context, history change.History) []string {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	c.Logger = slog.New(slog.DiscardHandler) // The caller's own hold reports the unreachable relays.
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
	switch history := reply.Lineage.History; {
	case h.History == change.History{} || history.Timeline > h.History.Timeline:
		h.History, h.CompleteFrom, h.Peers = history, reply.CompleteFrom, reply.Peers
		h.Lineage, h.Position, h.IsSourceWAL = reply.Lineage, reply.Position, reply.IsSourceWAL
	case history == h.History:
		h.CompleteFrom, h.IsSourceWAL = min(h.CompleteFrom, reply.CompleteFrom), h.IsSourceWAL && reply.IsSourceWAL
		for _, peer := range reply.Peers {
			if !slices.Contains(h.Peers, peer) {
				h.Peers = append(h.Peers, peer)
			}
		}
	}
}

// Close ends the hold.
func (h *RetentionHold) Close() {
	h.cancel()
	h.goroutines.Wait()
}

// keepHold holds the relay at address, through reconnections, until ctx ends.
func keepHold(ctx context.Context, config ClientConfig, address string, replies chan<- *wire.Reply) {
	var failures errorlog.Limiter
	hasReplied := false
	for attempt := 0; attempt == 0 || notify.Sleep(ctx, RetryInterval); attempt++ {
		conn, err := config.connect(ctx, address, wire.Hello{Purpose: wire.PurposeHold})
		if err == nil {
			if !hasReplied {
				hasReplied = true
				replies <- conn.reply
			}
			err = exchangePings(ctx, conn)
		} else if attempt == 0 {
			replies <- nil
		}
		if ctx.Err() == nil {
			failures.Warn(config.Logger, "cannot hold the relay's log", err)
		}
	}
}

func exchangePings(ctx context.Context, conn *connection) error {
	defer conn.close()
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, conn.close)()
	group.Go(func() error { return conn.sendReports(ctx, nil, func() wire.Report { return wire.Report{} }) })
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
