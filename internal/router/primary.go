package router

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"slipstream/internal/admin"
	"slipstream/internal/errorlog"
	"slipstream/internal/pgwire"
	"slipstream/internal/router/routing"
)

// initialPrimaryPoolSize applies without Config.PrimaryPoolSize until a login has read max_connections.
const initialPrimaryPoolSize = 8

// primaryServer is the primary, on whichever of its hosts that is, with the router's connections to it.
type primaryServer struct {
	hosts atomic.Pointer[[]primaryHost]
	// address is that of the latest successful login.
	address atomic.Pointer[string]
	// standbyAddresses are those that the latest login has found, if it has failed.
	standbyAddresses atomic.Pointer[[]string]
	// route has the connections. No monitor probes it.
	route         *replica
	access        routing.PrimaryAccess
	routines      atomic.Pointer[routineEffects]
	shortcuts     atomic.Pointer[shortcuts]
	fallbackCount atomic.Uint64
	// hasSequenceReaders is set once a client has used currval or lastval. Others are then likely to follow an INSERT with one.
	hasSequenceReaders atomic.Bool
	// pins limits the log records of notePin.
	pins errorlog.Limiter
	// failure is why a login has failed since the last use of a connection, or nil.
	failure atomic.Pointer[string]
	// roleWrites has a *routing.RoleWrites for each role name.
	roleWrites sync.Map
}

func newPrimaryServer(config Config) (*primaryServer, error) {
	hosts, err := parsePrimaryHosts(config.PrimaryDSN)
	if err != nil {
		return nil, err
	}
	p := &primaryServer{route: newReplica(0, "the primary", cmp.Or(config.PrimaryPoolSize, initialPrimaryPoolSize))}
	p.access.FallbackLimit, p.route.connections.isSticky = config.FallbackLimit, true
	p.route.answering.Store(new(context.Background()))
	p.hosts.Store(&hosts)
	p.address.Store(&hosts[0].address)
	return p, nil
}

func (p *primaryServer) newSession(role string) *primarySession {
	writes, _ := p.roleWrites.LoadOrStore(role[:min(len(role), pgwire.MaxNameSize)], &routing.RoleWrites{})
	session := &primarySession{roleWrites: writes.(*routing.RoleWrites), needsAttach: true}
	session.loginWrite.point, session.loginWrite.at = session.roleWrites.GetLatest()
	return session
}

func (p *primaryServer) getStatus() *admin.PrimaryRouteStatus {
	status := &admin.PrimaryRouteStatus{Address: *p.address.Load(), Transactions: p.route.transactionCount.Load(),
		FallbackReads: p.fallbackCount.Load()}
	status.Connections, status.ActiveConnections, status.WaitingClients = p.route.connections.getCounts()
	if failure := p.failure.Load(); failure != nil {
		status.Reason = *failure
	}
	return status
}
