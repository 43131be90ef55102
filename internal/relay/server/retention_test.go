package server

import (
	"context"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/datadir"
	"slipstream/internal/operator"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/testsupport"
)

const followerURL = "http://127.0.0.1:1"

// startRetainer returns the configuration of a follower that runs until stop.
func startRetainer(t *testing.T, relays ...*testRelay) (config relay.ClientConfig, stop func()) {
	config = relay.ClientConfig{AdminURL: followerURL, Retainer: relay.NewRetainer(), Logger: newTestLogger(t)}
	for _, relayNode := range relays {
		config.Addresses = append(config.Addresses, relayNode.address)
	}
	stop = runInBackground(t, func(ctx context.Context) error {
		config.Retainer.Run(ctx, config)
		return nil
	})
	t.Cleanup(stop)
	return config, stop
}

func (r *testRelay) waitForRetention(position change.Position) {
	r.t.Helper()
	pgtest.WaitUntil(r.t, "the relay retains its log from "+position.String(), func() bool {
		retentions := r.node.getStatus().Retentions
		return len(retentions) == 1 && retentions[0].LSN == position
	})
}

// writeUntilTrimmed returns once the log no longer has position.
func (r *testRelay) writeUntilTrimmed(primary *fakePrimary, position change.Position) {
	r.t.Helper()
	pgtest.WaitUntil(r.t, "the log is trimmed", func() bool {
		r.waitUntilDurable(primary.writeCommits(10, 4000))
		return r.node.getStatus().CompleteFromLSN > position
	})
}

func TestEveryRelayKeepsItsLogForAnAbsentFollower(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relays := []*testRelay{startRelay(t, primary, Config{RetentionBytes: minRetentionBytes}), startRelay(t, primary, Config{RetentionBytes: minRetentionBytes})}
	position := primary.writeCommits(1, 10)
	config, stop := startRetainer(t, relays...)
	config.Retainer.SetPosition(position)
	for _, relayNode := range relays {
		relayNode.waitForRetention(position)
	}
	stop()
	relays[0].waitUntilDurable(primary.writeRandom(2000))
	relays[0].stop()
	relays[0].start()
	startRetainer(t, relays[0]) // A follower that has not yet opened its store changes nothing.
	end := primary.writeRandom(2000)
	for _, relayNode := range relays {
		relayNode.waitUntilDurable(end)
		subscribeTo(t, position, relayNode).checkThrough(primary, end)
	}
	if status := relays[1].node.getStatus(); status.Retentions[0].LogBytes <= minRetentionBytes || status.Retentions[0].RemainingSeconds >= status.MaxAbsenceSeconds {
		t.Fatalf("the relay reports %+v, and a maximum absence of %g s", status.Retentions, status.MaxAbsenceSeconds)
	}

	_, err := relays[1].node.server.known.forget(t.Context(), operator.Followers{AdminURLs: []string{followerURL}})
	testsupport.RequireNoError(t, err)
	relays[1].writeUntilTrimmed(primary, position)
}

func TestHoldSurvivesARestartOfTheRelay(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{RetentionBytes: minRetentionBytes})
	snapshotPosition := primary.writeCommits(1, 10)
	config, _ := startRetainer(t, relayNode)
	hold, err := relay.Hold(testsupport.NewContext(t), config)
	testsupport.RequireNoError(t, err)
	defer hold.Close()
	hold.Advance(snapshotPosition)
	end := primary.writeRandom(3000)
	config.Retainer.SetPosition(end) // The follower's engine is ahead of its table copy.
	relayNode.waitForRetention(snapshotPosition)
	relayNode.waitUntilDurable(end)
	relayNode.stop()
	relayNode.start()
	end = primary.writeRandom(1000)
	relayNode.waitUntilDurable(end)
	subscribeTo(t, snapshotPosition, relayNode).checkThrough(primary, end)

	hold.Close()
	relayNode.writeUntilTrimmed(primary, snapshotPosition)
}

func TestRetentionEndsAtItsLimits(t *testing.T) {
	t.Parallel()
	for name, relayConfig := range map[string]Config{"size": {HoldBytes: 4 * minRetentionBytes}, "time": {HoldTime: time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := newFakePrimary(1)
			relayConfig.RetentionBytes = minRetentionBytes
			relayNode := startRelay(t, primary, relayConfig)
			relayNode.node.server.known.retain(followerURL, logtest.StartPosition)
			relayNode.writeUntilTrimmed(primary, logtest.StartPosition)
			if retentions := relayNode.node.getStatus().Retentions; len(retentions) > 0 {
				t.Fatalf("the relay still reports %+v", retentions)
			}
		})
	}
}

func TestHoldsLeaveDiskSpaceFree(t *testing.T) {
	t.Parallel()
	n := &node{config: Config{DataDirectory: t.TempDir(), RetentionBytes: minRetentionBytes, HoldBytes: 1 << 60}}
	_, totalBytes := datadir.MeasureSpace(n.config.DataDirectory)
	if limit := n.getHoldLimit(0); limit < minRetentionBytes || limit > totalBytes-min(totalBytes/10, maxReservedBytes) {
		t.Fatalf("the limit is %d bytes on a file system of %d", limit, totalBytes)
	}
}
