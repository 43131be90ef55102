package server

import (
	"maps"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

// seedTurns keeps about half of the replicas serving when all of them have to seed. Its state lasts only while they repeat their
// requests, so no failure leaves a replica waiting: without a seeding replica, the next request gets its turn.
type seedTurns struct {
	mutex    sync.Mutex
	replicas map[string]seedTurn
	// startPosition is the end of the log at the first of the present requests. A subscriber beyond it needs no seed.
	startPosition change.Position
}

type seedTurn struct {
	isSeeding   bool
	requestTime time.Time
}

func (s *server) answerSeedTurn(client *session) *wire.Reply {
	var logEnd change.Position
	if feed, err := s.getFeed(); err == nil {
		logEnd = feed.log.GetStatus().Published.Position
	}
	var servingPositions []change.Position
	for _, subscriber := range s.listSubscribers(maxPeerSilence) {
		if subscriber.GatewayAddress != "" {
			servingPositions = append(servingPositions, subscriber.DurableLSN)
		}
	}
	return &wire.Reply{HasSeedTurn: s.seedTurns.request(client.getStatus().AdminURL, client.hello.IsSeeding, logEnd, servingPositions, time.Now())}
}

// request reports whether the replica has its turn. servingPositions are those of the replicas that read the log.
func (t *seedTurns) request(adminURL string, isSeeding bool, logEnd change.Position, servingPositions []change.Position, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.replicas, func(_ string, turn seedTurn) bool { return now.Sub(turn.requestTime) > relay.SeedTurnTimeout })
	if len(t.replicas) == 0 {
		t.replicas, t.startPosition = map[string]seedTurn{}, logEnd
	}
	var seedingCount, servingCount int
	for url, turn := range t.replicas {
		switch {
		case url == adminURL:
		case turn.isSeeding:
			seedingCount++
		default:
			servingCount++
		}
	}
	for _, position := range servingPositions {
		if position > t.startPosition {
			servingCount++
		}
	}
	isSeeding = isSeeding || seedingCount <= servingCount
	t.replicas[adminURL] = seedTurn{isSeeding, now}
	return isSeeding
}

// finish follows the subscription of a replica.
func (t *seedTurns) finish(adminURL string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.replicas, adminURL)
}
