package cli

import (
	"net"
	"net/url"
	"slices"

	"slipstream/internal/admin"
)

// resolveFollowerURL replaces a loopback host in followerURL, which means the relay's machine, if that is another one.
func resolveFollowerURL(followerURL, relayURL string) string {
	relay, err := url.Parse(relayURL)
	if err != nil || isLocalHost(relay.Hostname()) {
		return followerURL
	}
	return admin.ReplaceLoopbackHost(followerURL, relay.Hostname())
}

// getLoopbackURL returns "" unless adminURL has another address of this machine. Its node may listen only on loopback.
func getLoopbackURL(adminURL string) string {
	parsed, err := url.Parse(adminURL)
	if err != nil || admin.IsLoopbackHost(parsed.Hostname()) || !isLocalHost(parsed.Hostname()) {
		return ""
	}
	parsed.Host = net.JoinHostPort("127.0.0.1", parsed.Port())
	return parsed.String()
}

// isLocalHost returns false if a lookup fails. The node is then reported as unreachable.
func isLocalHost(host string) bool {
	hostAddresses, _ := net.LookupIP(host)
	localAddresses, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(localAddresses, func(address net.Addr) bool {
		network, isIP := address.(*net.IPNet)
		return isIP && slices.ContainsFunc(hostAddresses, network.IP.Equal)
	})
}
