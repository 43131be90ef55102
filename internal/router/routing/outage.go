package routing

import (
	"slices"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// outageSilence is the HeartbeatSilence, ten intervals of heartbeats, beyond which a replica cannot become fresh by itself.
const outageSilence = time.Second

// IsInOutage reports whether no replica can be fresh. An outage begins when none receives heartbeats, and lasts
// until one of those that receive them again has caught up.
func (f Fleet) IsInOutage(wasInOutage bool) bool {
	return !slices.ContainsFunc(f, func(r Replica) bool {
		return r.IsServing && r.HeartbeatSilence <= outageSilence && (!wasInOutage || r.Staleness <= r.DefaultMaxStaleness)
	}) && (wasInOutage || slices.ContainsFunc(f, func(r Replica) bool { return r.IsServing }))
}

// HasStatedStaleness reports whether the session has a bound of its own, which no policy of the router replaces.
func (s *Session) HasStatedStaleness() bool { return s.maxStaleness != routerlink.UnstatedStaleness }

// retryUnderHigherBound allows each request one repetition for the start of an outage.
func (s *Session) retryUnderHigherBound(attempt Attempt) bool {
	isAllowed := attempt.HasHigherBound && !s.request.hasRaisedBound
	s.request.hasRaisedBound = s.request.hasRaisedBound || isAllowed
	return isAllowed
}
