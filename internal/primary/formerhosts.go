package primary

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// Two hosts can be primaries with one timeline number: a disk copy and its original, or two standbys that were promoted in turn.
// Nor do timelines order two systems, such as a restored dump and its original.
// Only the order in which a relay has followed them tells which is the former one. It may return to a host that has its whole log, as one with shared storage does.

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

// admitHost returns an error that wraps change.ErrFormerPrimary while RejectFormerHost applies to candidate, and for a host of a former system.
func (g *TimelineGuard) admitHost(candidate followedHost) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	hasFormerSystem := candidate.SystemID != g.state.FollowedHost.SystemID && candidate.Address != g.state.FollowedHost.Address &&
		slices.ContainsFunc(g.state.FormerHosts, func(former followedHost) bool { return former.SystemID == candidate.SystemID })
	if time.Since(g.rejectionTimes[candidate]) < rejectionDuration || hasFormerSystem {
		return g.newFormerHostError(candidate)
	}
	if slices.Contains(g.state.FormerHosts, candidate) {
		g.revisited = candidate
	}
	return nil
}

func (g *TimelineGuard) newFormerHostError(former followedHost) error {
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
		if former.SystemID != present.SystemID { // At one address, as after pg_upgrade, only an operator can bring the former system back.
			return former.Address == present.Address || former == followedHost{}
		}
		return former == present || former.Timeline != present.Timeline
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
	if g.rejectionTimes == nil {
		g.rejectionTimes = map[followedHost]time.Time{}
	}
	g.revisited, g.rejectionTimes[former] = followedHost{}, time.Now()
	return g.newFormerHostError(former)
}

// CheckSinglePrimary fails if two servers of dsn are primaries of one timeline. A scan could not tell which of them the relays follow.
func CheckSinglePrimary(ctx context.Context, dsn string) error {
	config, err := ParseDSN(dsn)
	if err != nil {
		return err
	}
	hosts := SplitHosts(config)
	if len(hosts) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, hostProbeTimeout)
	defer cancel()
	histories, startTimes := make([]change.History, len(hosts)), make([]time.Time, len(hosts))
	var group sync.WaitGroup
	for index, h := range hosts {
		group.Go(func() {
			session := NewHostSession(h)
			defer session.Close()
			_ = session.Run(ctx, hostProbeTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) { // A silent host is no primary.
				if err = conn.QueryRow(ctx, StartTimeSQL).Scan(&startTimes[index]); err == nil {
					histories[index], err = queryTimeline(ctx, conn.PgConn(), readTimelineSQL)
				}
				return err
			})
		})
	}
	group.Wait()
	latest := slices.MaxFunc(histories, func(a, b change.History) int { return cmp.Compare(a.Timeline, b.Timeline) })
	first := slices.Index(histories, latest)
	for index, history := range histories {
		if history.Timeline != 0 && history == latest && !startTimes[index].Equal(startTimes[first]) {
			return fmt.Errorf("%s and %s are both primaries of timeline %d; stop the former one", hosts[first].Address, hosts[index].Address, latest.Timeline)
		}
	}
	return nil
}
