package replica

import (
	"context"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/relay"
)

// listPeers returns the gateway addresses of the other replicas that the relays of history serve at present.
func (n *node) listPeers(ctx context.Context, history change.History) []string {
	peers := n.newRelayConfig().ListPeers(ctx, history)
	return slices.DeleteFunc(peers, func(peer string) bool { return peer == n.gateway.Address() })
}

// newAuxiliaryRelayConfig is for a subscriber that is neither a peer for seeds nor a node of the fleet.
func (n *node) newAuxiliaryRelayConfig(purpose string) relay.ClientConfig {
	config := n.newRelayConfig()
	config.Name, config.GatewayAddress, config.AdminURL = config.Name+" "+purpose, "", ""
	return config
}
