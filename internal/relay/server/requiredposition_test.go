package server

import (
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/relay"
)

// The relay's log ends before the fork, so it is not rewound, and its subscribers stay connected across the failover.
func TestConnectedSubscriberFailsOnlyIfAFailoverLosesItsRequiredPosition(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	received := primary.writeCommits(10, 100)
	relayNode.waitUntilDurable(received)
	primary.update(func() { relayNode.origin.isStalled = true })
	fork := primary.writeCommits(10, 100)
	subscribeRequiring := func(position change.Position) *testSubscriber {
		config := relay.ClientConfig{Addresses: []string{relayNode.address}, RequiredHistory: logtest.History, RequiredPosition: position}
		subscriber := subscribeWith(t, config, logtest.History, logtest.StartPosition)
		subscriber.readThrough(received)
		return subscriber
	}
	atFork, pastFork := subscribeRequiring(fork), subscribeRequiring(fork+1)

	primary.forkTimeline(fork)
	primary.update(func() { relayNode.origin.isStalled = false })
	atFork.checkThrough(primary, primary.writeCommits(10, 100))
	pastFork.requireFinalError(change.ErrHistory)
	if pastFork.Position > fork {
		t.Errorf("the subscriber has read through %s, expected nothing after the fork at %s", pastFork.Position, fork)
	}
}
