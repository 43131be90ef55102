package primary

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// hostProbe is the answer of one host. Its Timeline is zero on a standby.
type hostProbe struct {
	followedHost
	startTime time.Time
}

// probeHosts returns the hosts of dsn that answer within hostProbeTimeout, or none if there is only one.
func probeHosts(ctx context.Context, dsn string) ([]hostProbe, error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	hosts := SplitHosts(config)
	if len(hosts) < 2 {
		return nil, nil
	}
	probes := make([]hostProbe, len(hosts))
	var group sync.WaitGroup
	for index, h := range hosts {
		group.Go(func() {
			session := NewHostSession(h)
			defer session.Close()
			_ = session.Run(ctx, hostProbeTimeout, func(ctx context.Context, conn *pgx.Conn) error { // A silent host is no primary.
				if err := conn.QueryRow(ctx, StartTimeSQL).Scan(&probes[index].startTime); err != nil {
					return err
				}
				history, err := queryTimeline(ctx, conn.PgConn(), readTimelineSQL)
				probes[index].followedHost = followedHost{h.Address, history.SystemID, history.Timeline}
				return err
			})
		})
	}
	group.Wait()
	return slices.DeleteFunc(probes, func(probe hostProbe) bool { return probe.SystemID == 0 }), nil
}

// listLatestPrimaries returns the primaries among probes whose timeline no other one of their system exceeds.
func listLatestPrimaries(probes []hostProbe) []hostProbe {
	return slices.DeleteFunc(slices.Clone(probes), func(probe hostProbe) bool {
		return probe.Timeline == 0 ||
			slices.ContainsFunc(probes, func(other hostProbe) bool { return other.SystemID == probe.SystemID && other.Timeline > probe.Timeline })
	})
}

// checkEqualTimelines takes the result of listLatestPrimaries. Two addresses of one server have the same start time.
func checkEqualTimelines(primaries []hostProbe) error {
	for index, first := range primaries {
		for _, second := range primaries[index+1:] {
			if first.SystemID == second.SystemID && !first.startTime.Equal(second.startTime) {
				return fmt.Errorf("%s and %s are both primaries of timeline %d; stop the former one", first.Address, second.Address, first.Timeline)
			}
		}
	}
	return nil
}

// CheckSinglePrimary fails if two servers of dsn are primaries of one timeline. A scan could not tell which of them the relays follow.
func CheckSinglePrimary(ctx context.Context, dsn string) error {
	probes, err := probeHosts(ctx, dsn)
	if err != nil {
		return err
	}
	return checkEqualTimelines(listLatestPrimaries(probes))
}

// CheckHosts precedes a relay's use of a new run of the primary. Its error wraps change.ErrFormerPrimary if two hosts of dsn can be the
// primary, and the relay has not seen one replace the other. While a host has the followed system, it rejects those that have another.
func (g *TimelineGuard) CheckHosts(ctx context.Context, dsn string) error {
	probes, err := probeHosts(ctx, dsn)
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	followedSystem := g.state.FollowedHost.SystemID
	hasFollowedSystem := slices.ContainsFunc(probes, func(probe hostProbe) bool { return probe.SystemID == followedSystem })
	var candidates []hostProbe
	for _, probe := range listLatestPrimaries(probes) {
		if hasFollowedSystem && probe.SystemID != followedSystem {
			g.rejectHost(probe.followedHost)
		} else if g.checkSystem(probe.followedHost) == nil && !slices.Contains(g.state.FormerHosts, probe.followedHost) {
			candidates = append(candidates, probe)
		}
	}
	err = checkEqualTimelines(candidates)
	if index := slices.IndexFunc(candidates, func(probe hostProbe) bool { return probe.SystemID != candidates[0].SystemID }); index >= 0 {
		err = fmt.Errorf("%s and %s are primaries of different systems; remove the wrong one from --primary", candidates[0].Address, candidates[index].Address)
	}
	if err != nil {
		return fmt.Errorf("%w, or can be: %w", change.ErrFormerPrimary, err)
	}
	return nil
}
