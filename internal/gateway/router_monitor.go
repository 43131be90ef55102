package gateway

import (
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
	"slipstream/internal/textfile"
)

const (
	// routerSilenceTimeout closes the monitor of a router that sends no probes.
	routerSilenceTimeout = 30 * time.Second
	monitorBufferSize    = 256
)

// routerState is what the sessions of all routers share.
type routerState struct {
	token    *textfile.Reloader[string]
	routines routineCache
	// serverDefaults saves each login the reading of pg_settings.
	serverDefaults atomic.Pointer[serverDefaults]
	// pins limits the log records of notePin.
	pins      errorlog.Limiter
	allowlist allowlistCache
	origins   originCache

	mutex sync.Mutex
	// adminURLs has an element for each open monitor, and waiters the routed sessions that wait for a snapshot, by process ID.
	adminURLs []string
	waiters   map[uint32]bool
}

// ListRouterURLs returns the admin URLs of the routers that monitor this replica.
func (s *Server) ListRouterURLs() []string {
	s.routers.mutex.Lock()
	defer s.routers.mutex.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(s.routers.adminURLs)))
}

func (r *routerState) addMonitor(adminURL string) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.adminURLs = append(r.adminURLs, adminURL)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		index := slices.Index(r.adminURLs, adminURL)
		r.adminURLs = slices.Delete(r.adminURLs, index, index+1)
	}
}

// noteWait tells the monitors whether the session waits for a snapshot, which its router may get sooner elsewhere.
func (s *session) noteWait(isWaiting bool) {
	if !s.router.isActive() {
		return
	}
	r := &s.server.routers
	s.poller.Lock(&r.mutex)
	defer r.mutex.Unlock()
	if r.waiters == nil {
		r.waiters = map[uint32]bool{}
	}
	if delete(r.waiters, s.backend.processID); isWaiting {
		r.waiters[s.backend.processID] = true
	}
}

// serveMonitor answers a router's probes. At a shutdown it outlasts the sessions, which the router would otherwise give up.
func (s *session) serveMonitor(hello routerlink.Hello) {
	server, reader := s.server, pgwire.NewMessageReader(s.client, monitorBufferSize)
	defer server.routers.addMonitor(admin.ResolveWildcardHost(hello.AdminURL, s.login.peer.Address.String()))()
	var shortcuts shortcutSender
	defer shortcuts.loads.Wait()
	for probedAt := time.Now(); s.fatalError == nil && time.Since(probedAt) < routerSilenceTimeout; {
		if server.isDraining.Load() && len(server.listSessions()) == 0 {
			return
		}
		_ = s.socket.SetReadDeadline(time.Now().Add(monitorInterval))
		_ = s.socket.SetWriteDeadline(time.Now().Add(routerSilenceTimeout))
		switch message, err := reader.ReadMessage(monitorBufferSize); {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case err != nil:
			return
		case message[0] == routerlink.TypeProbe:
			probedAt = time.Now()
			status := server.getRouterStatus()
			if hello.HasPrimary {
				status.Shortcuts = shortcuts.getChange(server)
			}
			s.clientOutput = routerlink.AppendJSON(s.clientOutput, routerlink.TypeStatus, status)
			s.flushClient()
		case message[0] == routerlink.TypePermit:
			fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
			if permitted := server.findSession(uint32(fields.ReadInt32())); permitted != nil {
				notify.Wake(permitted.router.permits)
			}
		default:
			s.abort(pgwire.ErrMalformedMessage)
		}
	}
}

func (s *Server) hasPrimaryTypeOIDs() bool {
	return s.config.Routers.HasPrimaryTypeOIDs != nil && s.config.Routers.HasPrimaryTypeOIDs()
}

func (s *Server) getRouterStatus() routerlink.Status {
	published, history := s.config.Publisher.GetStatus(), s.config.Routers.GetHistory()
	status := routerlink.Status{Revision: routerlink.Revision, DefaultMaxStaleness: s.DefaultMaxStaleness(),
		Forks: history.Forks, HeartbeatSilence: s.config.Publisher.GetHeartbeatSilence(),
		SeedID: int64(history.SeededAt), SeedAge: snapshot.Now().Sub(history.SeededAt),
		Point: history.getPoint(published.Position), PastRuns: history.PastRuns}
	if getLatest := s.config.Routers.GetLatest; getLatest != nil {
		status.LatestTimeline = getLatest().Timeline
	}
	status.HasPrimaryTypeOIDs, status.AcceptsConditions = s.hasPrimaryTypeOIDs(), true
	if published.StalenessKnown {
		status.Staleness = &published.Staleness
	}
	switch _, err := s.config.Store(); {
	case s.isDraining.Load():
		status.Reason = "the replica is shutting down"
	case err != nil:
		status.Reason = err.Error()
	case !published.Published:
		status.Reason = published.Reason
	}
	s.routers.mutex.Lock()
	defer s.routers.mutex.Unlock()
	for processID := range s.routers.waiters {
		status.WaitingProcessIDs = append(status.WaitingProcessIDs, processID)
	}
	return status
}
