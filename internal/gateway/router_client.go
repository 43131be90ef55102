package gateway

import (
	"net/netip"
	"runtime/debug"

	"slipstream/internal/gateway/plantrace"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// maxAdmittedAddresses bounds routedClient.admittedAddresses, which is emptied beyond it.
const maxAdmittedAddresses = 4096

// routedClient lets clients at different addresses share a router's connection (journal/decisions/router/client-addresses.md).
type routedClient struct {
	// clientFile is the mapping of the session's client file, or nil if it has none.
	clientFile []byte
	// admittedAddresses caches the successes of admitAddress.
	admittedAddresses map[netip.Addr]bool
	// hasPlannedAddress and hasPlannedPort are set while a cached plan may have that value of the present client.
	hasPlannedAddress, hasPlannedPort bool
	// hasPlannedSessionValue is set from a statement with plansSessionValue to the next Attach.
	hasPlannedSessionValue bool
}

func (c *routedClient) noteClientReads(found *plantrace.Findings) {
	c.hasPlannedAddress, c.hasPlannedPort = c.hasPlannedAddress || found.ReadsClientAddress, c.hasPlannedPort || found.ReadsClientPort
}

// admitAddress ends the session unless its login would have had the same outcome with address.
func (s *session) admitAddress(address netip.Addr) (isAdmitted bool) {
	r := &s.router
	if address == r.hello.Client.GetAddrPort().Addr() || r.admittedAddresses[address] {
		return true
	}
	s.poller.RunBlocking(func() { // A rule can name a host.
		method, refusal := s.selectMethod(s.login.store.Database, address.AsSlice())
		isAdmitted = refusal == nil && method == s.login.ruleMethod
	})
	if !isAdmitted {
		s.abort(pgwire.NewError(routerlink.CodeOtherHostRule, "pg_hba.conf does not admit host %q as it did the connection's first client", address))
		return false
	}
	if len(r.admittedAddresses) >= maxAdmittedAddresses {
		clear(r.admittedAddresses)
	}
	addToMap(&r.admittedAddresses, address, true)
	return true
}

func (s *session) hasPlansOfOtherClient(client netip.AddrPort) bool {
	present := s.login.peer.GetAddrPort()
	return s.router.hasPlannedSessionValue ||
		s.router.hasPlannedAddress && present.Addr() != client.Addr() || s.router.hasPlannedPort && present.Port() != client.Port()
}

// replaceClient requires that the backend runs no statement, and that hasPlansOfOtherClient is false.
func (s *session) replaceClient(client netip.AddrPort) {
	if peer := &s.login.peer; peer.GetAddrPort() != client {
		peer.Address, peer.Port = client.Addr().AsSlice(), int(client.Port())
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // A failure of the disk then ends only this session.
		copy(s.router.clientFile, s.encodeClientFile())
	}
}
