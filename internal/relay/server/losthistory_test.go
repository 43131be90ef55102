package server

import (
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/datadir"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

func TestRefusalKeepsTheLostHeartbeat(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	config := relay.ClientConfig{Addresses: []string{startRelay(t, primary, Config{}).address}, LastHeartbeatPath: filepath.Join(t.TempDir(), relay.LastHeartbeatFileName)}
	position := primary.writeCommits(3, 10)
	datadir.WriteHint(config.LastHeartbeatPath, wire.Heartbeat{History: logtest.History, Position: position, Nonce: change.Nonce{1}})
	for range 2 {
		subscriber := subscribeWith(t, config, logtest.History, position)
		if _, err := subscriber.Next(t.Context()); !relay.NeedsSeed(err) {
			t.Fatalf("Next returned %v, expected a history error", err)
		}
	}
}

func TestRelayOfAFormerPrimaryCausesNoSeed(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	config, promoted := relay.ClientConfig{Addresses: []string{startRelay(t, primary, Config{}).address}}, logtest.History
	promoted.Timeline++
	subscriber := subscribeWith(t, config, promoted, primary.writeCommits(3, 10))
	pgtest.WaitUntil(t, "the relay refuses as one of a former primary", func() bool {
		err := subscriber.GetStatus().LastError
		if relay.NeedsSeed(err) {
			t.Fatalf("the subscriber has to seed: %v", err)
		}
		return err != nil && strings.Contains(err.Error(), "former primary")
	})
}

// A gap would make the subscriber wait 30 s for its other relays.
func TestLogOfARestoredPrimaryIsRefusedAsLostHistory(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	lost := primary.writeCommits(3, 10)
	relayNode.waitUntilDurable(lost)
	relayNode.stop()
	restored := primary.writeCommits(3, 10)
	primary.update(func() { relayNode.origin.restorePosition = restored })
	primary.writeCommits(3, 10)
	relayNode.start()
	subscribeTo(t, lost, relayNode).requireFinalError(change.ErrHistory)
	subscribeTo(t, restored, relayNode).requireFinalError(change.ErrGap)
}
