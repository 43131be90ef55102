package server

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// followerRetention exceeds the time in which a refused node tries its other relays and returns.
const followerRetention = 15 * time.Second

// followerSet has the admin URLs of the nodes that use this relay, also of those that are seeding or that it cannot serve.
// Operator commands find nodes through it.
type followerSet struct {
	mutex     sync.Mutex
	followers map[string]follower
}

type follower struct {
	connectionCount int
	// expiry applies while connectionCount is zero.
	expiry time.Time
}

// addConnection returns the function that ends the connection. With isRetained, the node stays listed for followerRetention.
func (s *followerSet) addConnection(adminURL string) (remove func(isRetained bool)) {
	s.update(adminURL, 1, false)
	return func(isRetained bool) { s.update(adminURL, -1, isRetained) }
}

func (s *followerSet) update(adminURL string, addedConnections int, isRetained bool) {
	if adminURL == "" {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.followers == nil {
		s.followers = map[string]follower{}
	}
	updated := follower{connectionCount: s.followers[adminURL].connectionCount + addedConnections}
	if isRetained && len(s.followers) <= maxConnections {
		updated.expiry = time.Now().Add(followerRetention)
	}
	s.followers[adminURL] = updated
	s.removeExpired()
}

func (s *followerSet) removeExpired() {
	now := time.Now()
	maps.DeleteFunc(s.followers, func(_ string, f follower) bool { return f.connectionCount == 0 && now.After(f.expiry) })
}

func (s *followerSet) listURLs() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeExpired()
	return slices.Sorted(maps.Keys(s.followers))
}
