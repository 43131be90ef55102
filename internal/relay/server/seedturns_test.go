package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/relay"
)

func TestHalfOfTheReplicasSeedFirst(t *testing.T) {
	t.Parallel()
	const logEnd = 100
	for replicaCount := 1; replicaCount <= 12; replicaCount++ {
		var turns seedTurns
		now, waiting := time.Now(), map[string]bool{}
		for index := range replicaCount {
			waiting[fmt.Sprint(index)] = true
		}
		requestAll := func(servingPositions ...change.Position) {
			for range 3 {
				for url := range waiting {
					if turns.request(url, false, logEnd, servingPositions, now) {
						delete(waiting, url)
					}
				}
			}
		}
		requestAll(logEnd, logEnd) // These two have yet to reach the cause.
		if len(waiting) != replicaCount/2 {
			t.Fatalf("%d of %d replicas wait", len(waiting), replicaCount)
		}
		// Seeding replicas that have died leave their turns to the others.
		expected := len(waiting) / 2
		now = now.Add(relay.SeedTurnTimeout + 1)
		if requestAll(); len(waiting) != expected {
			t.Fatalf("%d of %d replicas wait after the timeout, expected %d", len(waiting), replicaCount, expected)
		}
		if requestAll(slices.Repeat([]change.Position{logEnd + 1}, replicaCount/2)...); len(waiting) > 0 {
			t.Fatalf("%d of %d replicas wait although half of them are serving", len(waiting), replicaCount)
		}
	}
}
