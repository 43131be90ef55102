package primary

import (
	"fmt"
	"slices"
	"time"

	"slipstream/internal/change"
)

// Two hosts can be primaries with one timeline number: a disk copy and its original, or two standbys that were promoted in turn.
// Only the order in which a relay has followed them tells which is the former one. It may return to a host that has its whole log, as one with shared storage does.
// Nor do timelines order two systems, such as a restored dump and its original. Only an operator moves a relay to one at another address.

// rejectionDuration is the time after which a rejected host is examined again.
const rejectionDuration = 10 * time.Second

// followedHost is a host from which a relay has logged commits.
type followedHost struct {
	Address  string `json:"address"`
	SystemID uint64 `json:"system_id"`
	Timeline uint32 `json:"timeline"`
}

// hostSuccession is the part of a TimelineGuard's memory that its file lacks.
type hostSuccession struct {
	// replicating has the latest replication connection. revisited is a former host that was admitted since then, or zero.
	replicating, revisited followedHost
	rejectionTimes         map[followedHost]time.Time
}

// admitHost returns an error that wraps change.ErrFormerPrimary while RejectFormerHost applies to candidate, and for a host of another system.
func (g *TimelineGuard) admitHost(candidate followedHost) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.checkSystem(candidate); err != nil {
		return err
	}
	if time.Since(g.rejectionTimes[candidate]) < rejectionDuration {
		return g.newFormerHostError(candidate)
	}
	if slices.Contains(g.state.FormerHosts, candidate) {
		g.revisited = candidate
	}
	return nil
}

// checkSystem requires the mutex. It admits another system only at the followed address, as after pg_upgrade.
func (g *TimelineGuard) checkSystem(candidate followedHost) error {
	followed := g.state.FollowedHost
	if followed.SystemID == 0 || candidate.SystemID == followed.SystemID || candidate.Address == followed.Address {
		return nil
	}
	return g.newFormerHostError(candidate)
}

// rejectHost requires the mutex.
func (g *TimelineGuard) rejectHost(host followedHost) {
	if g.rejectionTimes == nil {
		g.rejectionTimes = map[followedHost]time.Time{}
	}
	g.rejectionTimes[host] = time.Now()
}

func (g *TimelineGuard) newFormerHostError(former followedHost) error {
	if followed := g.state.FollowedHost; former.SystemID != followed.SystemID {
		return fmt.Errorf("%w, or of another installation: %s has system %d, but the relay follows system %d; to adopt it, remove that system's hosts from --primary",
			change.ErrFormerPrimary, former.Address, former.SystemID, followed.SystemID)
	}
	return fmt.Errorf("%w: %s lacks the commits of %s, which replaced it; to return to it on purpose, remove %[3]s from --primary",
		change.ErrFormerPrimary, former.Address, g.state.FollowedHost.Address)
}

func (g *TimelineGuard) setReplicatingHost(replicating followedHost) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.replicating = replicating
}

// ConfirmFollowedHost records that the latest replication connection has extended the relay's log.
func (g *TimelineGuard) ConfirmFollowedHost() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	state, present := &g.state, g.replicating
	if state.FollowedHost == present {
		return
	}
	state.FormerHosts = slices.DeleteFunc(append(state.FormerHosts, state.FollowedHost), func(former followedHost) bool {
		return former == present || former.SystemID != present.SystemID || former.Timeline != present.Timeline
	})
	state.FollowedHost, g.revisited, g.isUnsaved = present, followedHost{}, true
	g.saveState()
}

// RejectFormerHost follows an error that requires a new log. If a former host can have caused it, connections
// avoid that host for rejectionDuration, and the result wraps change.ErrFormerPrimary.
func (g *TimelineGuard) RejectFormerHost() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	former := g.revisited
	if former == (followedHost{}) {
		return nil
	}
	g.revisited = followedHost{}
	g.rejectHost(former)
	return g.newFormerHostError(former)
}
