package server

import (
	"context"
	"fmt"
	"time"

	"slipstream/internal/relay/wire"
)

const (
	// maxHopCount ends a request that relays which follow each other would forward for good.
	maxHopCount = 8
	// peerListTimeout bounds the delay of a hold by a slow upstream relay. It allows for a lost SYN on a link between regions.
	peerListTimeout = 2 * time.Second
)

// forwardRequest returns the reply of the present upstream relay to a client's hello.
func (o *upstreamOrigin) forwardRequest(ctx context.Context, hello wire.Hello) (*wire.Reply, error) {
	o.mutex.Lock()
	subscription := o.subscription
	o.mutex.Unlock()
	if hello.HopCount++; subscription == nil || hello.HopCount > maxHopCount {
		return nil, fmt.Errorf("no relay that reads the primary is connected within %d hops", maxHopCount)
	}
	reply, err := o.config.SendRequest(ctx, subscription.GetStatus().Address, hello)
	if err != nil {
		// The refusal's code is about this relay, not about its client.
		return nil, &wire.Refusal{Code: wire.RefusalUnavailable, Message: "upstream " + err.Error()}
	}
	return reply, nil
}

// listPeers returns the peers that the upstream relay offers for a seed, or none if it does not answer in time.
func (o *upstreamOrigin) listPeers(ctx context.Context, hello wire.Hello) []string {
	ctx, cancel := context.WithTimeout(ctx, peerListTimeout)
	defer cancel()
	reply, err := o.forwardRequest(ctx, hello)
	if err != nil {
		return nil
	}
	return reply.Peers
}
