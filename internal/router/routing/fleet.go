package routing

import (
	"math"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

// ReplicaID identifies a replica within one router. Zero is none.
type ReplicaID uint32

// UnknownStaleness is the Staleness of a replica that has applied no heartbeat.
const UnknownStaleness = time.Duration(math.MaxInt64)

const (
	// stalenessMargin exceeds the interval of heartbeats plus that of probes. A smaller difference of staleness means nothing.
	stalenessMargin = 300 * time.Millisecond
	// roundTripPerLoad is the additional round trip that costs as much as one more running transaction. The first one is free.
	roundTripPerLoad = time.Millisecond
	// loadPerSession spreads the sessions of an idle fleet.
	loadPerSession = 0.01
)

// Replica is what a router knows of a replica.
type Replica struct {
	ID ReplicaID
	// IsServing is set if it answers probes and accepts transactions.
	IsServing bool
	routerlink.Point
	// Previous is the Point of the probe before the latest one.
	Previous                       routerlink.Point
	Staleness, DefaultMaxStaleness time.Duration
	RoundTrip, HeartbeatSilence    time.Duration
	SeededAt                       time.Time
	TypeOIDs                       TypeOIDs
	// Load is the recent mean of ActiveCount, the router's transactions that run there. SessionCount counts idle sessions too.
	Load                      float64
	ActiveCount, SessionCount int
}

// Fleet is all replicas of a router.
type Fleet []Replica

// Find returns nil for an unknown id.
func (f Fleet) Find(id ReplicaID) *Replica {
	for index := range f {
		if f[index].ID == id {
			return &f[index]
		}
	}
	return nil
}

// isLagging reports whether another serving replica is clearly fresher than r.
func (f Fleet) isLagging(r *Replica) bool {
	for index := range f {
		if other := &f[index]; other.IsServing && other.Staleness < r.Staleness-stalenessMargin {
			return true
		}
	}
	return false
}

// measureDistances returns the function that gives the cost of a replica's round trip, in units of Load.
func (f Fleet) measureDistances() func(*Replica) float64 {
	nearest := time.Duration(math.MaxInt64)
	for index := range f {
		if f[index].IsServing {
			nearest = min(nearest, f[index].RoundTrip)
		}
	}
	return func(r *Replica) float64 { return max(0, float64(r.RoundTrip-nearest)/float64(roundTripPerLoad)-1) }
}

// hasReached reports whether a snapshot at point probably contains seen. Only the replica can prove that across timelines.
func hasReached(point, seen routerlink.Point) bool {
	return seen.Position == 0 || point.Position >= seen.Position && point.History.Timeline >= seen.History.Timeline &&
		point.History.SystemID == seen.History.SystemID
}
