package routing

import (
	"slices"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

const (
	// balanceInterval is the mean time between two comparisons of a session's replica with the others. A move can cost a wait
	// for the other replica's position and a new connection, so not every transaction pays for one.
	balanceInterval = time.Second
	// minImbalance is the share of its replica's cost that a session must save by a move.
	minImbalance = 0.2
	// affinityTime keeps a session on a replica whose OIDs it has read, or that had a table which another one lacked.
	affinityTime = 10 * time.Second
)

// rank orders the replicas for a session. A lower one is better.
type rank uint8

const (
	rankFit rank = iota
	// rankBehind is fresh enough, but may have to catch up with what the session has read.
	rankBehind
	rankStale
	// rankOtherTypes ends the session: see AdmitTypes.
	rankOtherTypes
	rankUnusable
)

func (s *Session) getMaxStaleness(r *Replica) time.Duration {
	if s.maxStaleness == routerlink.UnstatedStaleness {
		return r.DefaultMaxStaleness
	}
	return s.maxStaleness
}

// meetsBound reports whether r is clearly fresh enough for the session. The default bound can differ between replicas.
func (s *Session) meetsBound(r *Replica) bool {
	return r.Staleness <= s.getMaxStaleness(r)-stalenessMargin
}

// isFresher reports whether r is clearly fresher than other, or has a bound that it meets while other exceeds its own.
func (s *Session) isFresher(r, other *Replica) bool {
	return r.Staleness < other.Staleness-stalenessMargin || s.meetsBound(r) && other.Staleness > s.getMaxStaleness(other)
}

func (s *Session) getRank(fleet Fleet, r *Replica) rank {
	switch {
	case !r.IsServing:
		return rankUnusable
	case !s.keepsTypes(r):
		return rankOtherTypes
	case !s.meetsBound(r) && slices.ContainsFunc(fleet, func(other Replica) bool { return other.IsServing && s.isFresher(&other, r) }):
		return rankStale
	case r.ID == s.seenOn || hasReached(r.Point, s.Seen):
		return rankFit
	}
	// Probes trail the session's own reads. A replica that is at most one probe behind the session's will not keep it waiting.
	if source := fleet.Find(s.seenOn); source != nil && source.IsServing && hasReached(r.Point, source.Previous) {
		return rankFit
	}
	if fleet.isLagging(r) {
		return rankStale
	}
	if s.HasSeenPrimary() && r.Staleness <= stalenessMargin { // No probe is as recent as the session's write.
		return rankFit
	}
	return rankBehind
}

// findBest returns the replica with the lowest rank and then the lowest cost, among those that the request has not tried.
func (s *Session) findBest(fleet Fleet, getCost func(*Replica) float64) (best *Replica, bestRank rank) {
	bestRank = rankUnusable
	for index := range fleet {
		r := &fleet[index]
		if slices.Contains(s.request.tried, r.ID) {
			continue
		}
		if rank := s.getRank(fleet, r); rank < bestRank || rank == bestRank && best != nil && getCost(r) < getCost(best) {
			best, bestRank = r, rank
		}
	}
	return best, bestRank
}

func (s *Session) findBestNow(fleet Fleet) (*Replica, rank) {
	getDistance := fleet.measureDistances()
	return s.findBest(fleet, func(r *Replica) float64 {
		return getDistance(r) + r.Load + float64(r.ActiveCount) + loadPerSession*float64(r.SessionCount)
	})
}

// CanStay reports whether Choose would return the session's present replica. It needs neither ActiveCount nor SessionCount.
func (s *Session) CanStay(fleet Fleet, now time.Time) bool {
	current := fleet.Find(s.Replica)
	return current != nil && len(s.request.tried) == 0 && now.Before(s.balanceAt) && s.getRank(fleet, current) == rankFit
}

// Choose sets and returns the replica for the next attempt. It returns zero if none is left. getRandom is uniform in [0, 1).
func (s *Session) Choose(fleet Fleet, now time.Time, getRandom func() float64) ReplicaID {
	if s.CanStay(fleet, now) {
		return s.Replica
	}
	s.postponeBalancing(now.Add(time.Duration((0.5 + getRandom()) * float64(balanceInterval))))
	best, bestRank := s.findBestNow(fleet)
	if best == nil {
		return 0
	}
	current := fleet.Find(s.Replica)
	if current == nil || slices.Contains(s.request.tried, current.ID) || s.getRank(fleet, current) > bestRank {
		s.Replica = best.ID
		return s.Replica
	}
	// All sessions see the same loads, so each moves only with the probability that makes the two equal.
	// No move reduces a distance, so all leave a replica whose distance alone is twice the other's cost.
	getDistance := fleet.measureDistances()
	getCost := func(r *Replica) float64 { return getDistance(r) + r.Load }
	best, _ = s.findBest(fleet, getCost)
	saving := getCost(current) - getCost(best)
	isDistant := getDistance(current) > 2*getCost(best)
	if bestRank == rankFit && saving > minImbalance*getCost(current) && (isDistant || getRandom()*2*getCost(current) < saving) {
		s.Replica = best.ID
	}
	return s.Replica
}

// HasAlternative reports whether a replica that the request has not tried is fresh enough for the session, and satisfies isFree.
func (s *Session) HasAlternative(fleet Fleet, isFree func(ReplicaID) bool) bool {
	return slices.ContainsFunc(fleet, func(r Replica) bool {
		return r.ID != s.Replica && !slices.Contains(s.request.tried, r.ID) && s.getRank(fleet, &r) < rankStale && isFree(r.ID)
	})
}

func (s *Session) postponeBalancing(until time.Time) {
	if until.After(s.balanceAt) {
		s.balanceAt = until
	}
}

// Exclude keeps the current request from a replica that has not accepted a connection for it.
func (s *Session) Exclude(id ReplicaID) {
	if !slices.Contains(s.request.tried, id) {
		s.request.tried = append(s.request.tried, id)
	}
}

// ClearExclusions follows a wait in which no replica was left. It keeps those that have refused the request itself.
func (s *Session) ClearExclusions() {
	s.request.tried = append(s.request.tried[:0], s.request.refusers...)
}
