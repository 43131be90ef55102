package router

import (
	"context"
	"strings"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

// formerPrimaryTime is how long a replica may keep receiving heartbeats on an earlier timeline before its pinned sessions end.
// In a switchover those heartbeats have ended before the promotion.
const formerPrimaryTime = 2 * time.Second

// noteRelayHistory follows each status of a relay that the router's configuration names.
func (f *fleet) noteRelayHistory(relayURL string, history change.History) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.histories.NoteReport(routing.Reporter{Kind: routing.ReporterRelay, Address: relayURL}, history)
	f.publish()
}

// admitPrimary is routing.Histories.AdmitPrimary. Once it has returned, no span starts on a replica of an earlier timeline.
func (f *fleet) admitPrimary(address string, isOnlyCandidate bool, run change.Run) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer f.publish()
	return f.histories.AdmitPrimary(address, isOnlyCandidate, run, f.view.Load().states)
}

func (s *session) confirmRestart() (hasAdvanced bool) {
	return s.routing.ConfirmRestart(s.server.fleet.view.Load().states, s.server.fleet.listWitnesses, time.Now())
}

// getMinLSNAge returns routerlink.Attach.MinLSNAge for a connection that has, or is about to get, the session's settings.
func (s *session) getMinLSNAge() time.Duration {
	if !strings.Contains(string(s.state.settings.Value()), "min_lsn") {
		return 0
	}
	return time.Since(s.routing.SettingsChangedAt)
}

// sendMinLSNAge follows the restoration of the session's settings, which the gateway cannot tell from the client's assignment.
func (s *session) sendMinLSNAge() {
	attach := routerlink.Attach{MinLSNAge: s.getMinLSNAge()}
	if attach.MinLSNAge == 0 || !s.connection.replica.acceptsConditions.Load() {
		return
	}
	if s.primary != nil {
		s.addConditions(&attach)
	}
	_, _ = s.connection.conn.Write(attach.AppendConditions(nil)) // A failed write shows as a failed read.
}

func (v *fleetView) checkPrimary(c *connection) error {
	return v.states.CheckPrimary(c.backend.origin.GetRun(), v.expected)
}

// closeFormerPrimaries ends the connections to a server that the replicas no longer follow, which may be silent or still accept writes.
func (s *server) closeFormerPrimaries(ctx context.Context) error {
	connections := &s.primary.route.connections
	for notify.Sleep(ctx, probeInterval) {
		view := s.fleet.view.Load()
		isFormer := func(c *connection) bool { return view.checkPrimary(c) != nil }
		connections.closeIdle(isFormer)
		connections.closeActive(isFormer)
	}
	connections.closeIdle(selectAll)
	connections.closeActive(selectAll)
	return nil
}

// checkHistory takes a replica out of service that has another database or an earlier timeline. It requires the fleet's mutex.
// It reports whether the replica takes a former primary's heartbeats for fresh, so that its open sessions have to end too.
func (m *monitor) checkHistory(h *health, latestTimeline uint32, now time.Time) (followsFormerPrimary bool) {
	histories, reported := &m.server.fleet.histories, h.History
	reported.Timeline = max(reported.Timeline, latestTimeline)
	histories.NoteReport(routing.Reporter{Kind: routing.ReporterReplica, Address: m.replica.address}, reported)
	err := routing.CheckHistory(h.History, histories.GetExpected())
	if err == nil || !h.IsServing {
		m.excludedAt = time.Time{}
		return false
	}
	if h.IsServing, h.reason = false, err.Error(); m.excludedAt.IsZero() {
		m.excludedAt = now
	}
	return now.Sub(m.excludedAt)-formerPrimaryTime > h.Staleness
}
