package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/testsupport"
)

// Subscribers join at random positions while connections are cut, sources reconnect and relays
// restart, with streams open all the time. One of the three relays follows the other two.
func TestSubscribersGetExactlyTheLaterTransactionsUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			ctx, random, primary := testsupport.NewContext(t), rand.New(rand.NewPCG(seed, 2)), newFakePrimary(seed)
			relays := []*testRelay{startRelay(t, primary, Config{}), startRelay(t, primary, Config{})}
			relays = append(relays, startRelay(t, primary, Config{Upstreams: []string{relays[0].address, relays[1].address}}))
			first := primary.writeRandom(50)

			readCtx, stopReading := context.WithCancel(ctx)
			defer stopReading()
			var readers errgroup.Group
			var subscribers []*testSubscriber
			for step := range 40 {
				position := primary.writeRandom(random.IntN(100))
				if step%5 == 0 {
					order := slices.Clone(relays)
					random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
					subscriber := subscribeTo(t, first+change.Position(random.Uint64N(uint64(position-first)+1)), order...)
					subscribers = append(subscribers, subscriber)
					readers.Go(func() error { return subscriber.readUntil(readCtx, func() bool { return false }) })
				}
				time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
				switch relayNode := relays[random.IntN(len(relays))]; random.IntN(6) {
				case 0, 1:
					relayNode.cutConnections()
				case 2:
					primary.update(func() { relayNode.origin.generation++ })
				case 3:
					relayNode.stop()
					primary.writeRandom(20)
					time.Sleep(relay.RetryInterval)
					relayNode.start()
				}
			}
			stopReading()
			if err := readers.Wait(); !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}
			end, failoverCount := primary.writeRandom(50), uint64(0)
			for _, subscriber := range subscribers {
				subscriber.checkThrough(primary, end)
				failoverCount += subscriber.GetStatus().FailoverCount
			}
			if failoverCount == 0 {
				t.Error("no subscriber changed its relay")
			}
		})
	}
}

func TestReconnectionToTheSameLogKeepsOpenStreams(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	after := primary.writeRandom(200)
	subscriber := subscribeTo(t, after, relayNode)
	for range 5 {
		subscriber.checkThrough(primary, primary.writeRandom(200))
		primary.writeRandom(200)
		relayNode.cutConnections()
	}
	subscriber.checkThrough(primary, primary.writeRandom(200))
	if subscriber.ResetCount != 1 {
		t.Fatalf("got %d resets, expected 1", subscriber.ResetCount)
	}
}

func TestSubscriberLeavesAFailedRelay(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testRelay){
		"stopped":              func(r *testRelay) { r.stop() },
		"paused":               func(r *testRelay) { r.setPaused(true) },
		"without a primary":    func(r *testRelay) { r.origin.primary.update(func() { r.origin.isDown = true }) },
		"cut off from primary": func(r *testRelay) { r.origin.primary.update(func() { r.origin.isStalled = true }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			primary := newFakePrimary(1)
			first, second := startRelay(t, primary, Config{}), startRelay(t, primary, Config{})
			second.setPaused(true)
			subscriber := subscribeTo(t, primary.writeRandom(1), first, second)
			subscriber.checkThrough(primary, primary.writeRandom(300))
			second.setPaused(false)

			injectFault(first)
			faultTime, end := time.Now(), primary.writeRandom(300)
			position, err := subscriber.requestProof(testsupport.NewContext(t))
			testsupport.RequireNoError(t, err)
			subscriber.checkThrough(primary, position)
			t.Logf("fresh again after %s", time.Since(faultTime))
			if status := subscriber.GetStatus(); position < end || status.Address != second.address {
				t.Fatalf("proof is at %s, expected at least %s; status is %+v", position, end, status)
			}
		})
	}
}

func TestSubscriberStaysWhenEveryRelayIsBehind(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	first, second := startRelay(t, primary, Config{}), startRelay(t, primary, Config{})
	after := primary.writeRandom(100)
	second.waitUntilDurable(after)
	second.setPaused(true)
	subscriber := subscribeTo(t, after, first, second)
	subscriber.waitUntilConnectedTo(first)
	second.setPaused(false)

	primary.update(func() { first.origin.isStalled, second.origin.isStalled = true, true })
	pgtest.WaitUntil(t, "the relay is suspect", func() bool { return subscriber.GetStatus().LastError != nil })
	time.Sleep(3 * relay.ProbeHeartbeatTimeout)
	if status := subscriber.GetStatus(); status.FailoverCount != 0 || !strings.Contains(status.LastError.Error(), "behind the primary") {
		t.Fatalf("status is %+v, expected the first relay, suspect", status)
	}
}

func TestSubscriberThatDoesNotReadGetsProofsAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	idle, active := subscribeTo(t, logtest.StartPosition, relayNode), subscribeTo(t, logtest.StartPosition, relayNode)
	const commitBytes = 256 << 10
	end := primary.writeCommits(8*relay.WindowBytes/commitBytes, commitBytes)
	active.checkThrough(primary, end)

	position, err := idle.requestProof(testsupport.NewContext(t))
	testsupport.RequireNoError(t, err)
	if queued := idle.GetStatus().Received; position < end || queued >= end {
		t.Fatalf("proof is at %s and the queue at %s, expected them after and before %s", position, queued, end)
	}
	idle.checkThrough(primary, end)
}

func TestProofsCoverEarlierCommitsAtABoundedCost(t *testing.T) {
	t.Parallel()
	ctx, primary := testsupport.NewContext(t), newFakePrimary(1)
	startTime := time.Now()
	relayNode := startRelay(t, primary, Config{})
	follower := startRelay(t, primary, Config{Upstreams: []string{relayNode.address}})
	var group errgroup.Group
	for index := range 40 {
		subscriber := subscribeTo(t, logtest.StartPosition, []*testRelay{relayNode, follower}[index%2])
		group.Go(func() error {
			for range 25 {
				committed := primary.writeCommits(1, 10)
				if position, err := subscriber.requestProof(ctx); err != nil || position <= committed {
					return fmt.Errorf("proof at %s (%w) for a request after the commit at %s", position, err, committed)
				}
			}
			return nil
		})
	}
	testsupport.RequireNoError(t, group.Wait())
	if count, limit := relayNode.node.counters.heartbeats.Load(), uint64(time.Since(startTime)/primaryPacing.urgent)+1; count > limit {
		t.Fatalf("the relay wrote %d heartbeats, expected at most %d", count, limit)
	}
}

func TestWriteThatStartedBeforeARequestDoesNotAnswerIt(t *testing.T) {
	t.Parallel()
	tracker := newHeartbeatTracker()
	early := tracker.startWrite()
	number := tracker.request(true)
	tracker.observeNonce(early.nonce, 10)
	tracker.observeNonce(change.Nonce{1}, 20)
	if proven, _ := tracker.getProof(); proven >= number {
		t.Fatalf("proof %d answers request %d", proven, number)
	}
	tracker.startWrite() // This write is lost.
	tracker.observeNonce(tracker.startWrite().nonce, 30)
	if proven, position := tracker.getProof(); proven < number || position != 30 || tracker.getDelay() != 0 {
		t.Fatalf("proof %d at %s with delay %s, for request %d", proven, position, tracker.getDelay(), number)
	}
}

func TestGapIsFinalOnlyWhenNoOtherRelayCanServe(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	primary := newFakePrimary(1)
	complete := startRelay(t, primary, Config{})
	end := primary.writeRandom(100)
	late := startRelay(t, primary, Config{})
	subscribeTo(t, logtest.StartPosition, late).requireFinalError(change.ErrGap)

	primary.update(func() { complete.origin.isDown = true })
	complete.waitForState(admin.RelayConnecting)
	subscriber := subscribeTo(t, logtest.StartPosition, late, complete)
	pgtest.WaitUntil(t, "both relays have refused", func() bool { return subscriber.GetStatus().LastError != nil })
	time.Sleep(relay.UnreachableGracePeriod)
	primary.update(func() { complete.origin.isDown = false })
	subscriber.checkThrough(primary, end)

	complete.stop()
	subscribeTo(t, logtest.StartPosition, late, complete).requireFinalError(change.ErrGap)
}

func TestSubscriberOfARelayInALongOutageLearnsThatItMustSeed(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	primary := newFakePrimary(1)
	first := startRelay(t, primary, Config{})
	follower := startRelay(t, primary, Config{Upstreams: []string{first.address}})
	second := startRelay(t, primary, Config{})
	second.stop()
	subscriber := subscribeTo(t, primary.writeRandom(1), first, second)
	subscriber.checkThrough(primary, primary.writeRandom(100))

	primary.update(func() { first.origin.isDown = true })
	primary.writeRandom(100)
	second.config.DataDirectory = t.TempDir()
	second.start()
	subscriber.requireFinalError(change.ErrGap)
	follower.waitForState(admin.RelayConnecting)

	primary.update(func() { first.origin.isDown = false })
	subscribeTo(t, subscriber.Position, follower).checkThrough(primary, primary.writeRandom(100))
}

func TestSubscriberAheadOfTheRelayWaitsForIt(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	primary.update(func() { relayNode.origin.isStalled = true })
	subscriber := subscribeTo(t, primary.writeRandom(300), relayNode)
	pgtest.WaitUntil(t, "the relay says that it is behind", func() bool {
		return strings.Contains(fmt.Sprint(subscriber.GetStatus().LastError), "has not caught up")
	})
	primary.update(func() { relayNode.origin.isStalled = false })
	subscriber.checkThrough(primary, primary.writeRandom(300))
}

func TestPositionOutsideThePrimarysHistoryIsRefused(t *testing.T) {
	t.Parallel()
	relayNode := startRelay(t, newFakePrimary(1), Config{})
	subscribeTo(t, 1<<40, relayNode).requireFinalError(change.ErrHistory)
	otherSystem := change.History{SystemID: 8, DatabaseOID: 5, Timeline: 1}
	subscribeWith(t, relay.ClientConfig{Addresses: []string{relayNode.address}}, otherSystem, logtest.StartPosition).requireFinalError(change.ErrHistory)
}

func TestHoldKeepsTheLogAndListsPeers(t *testing.T) {
	t.Parallel()
	ctx, primary := testsupport.NewContext(t), newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{RetentionBytes: minRetentionBytes})
	config := relay.ClientConfig{Addresses: []string{relayNode.address}, GatewayAddress: "127.0.0.1:1", Logger: newTestLogger(t)}
	subscribeWith(t, config, logtest.History, logtest.StartPosition).ReportDurable(logtest.StartPosition)
	config.GatewayAddress = "127.0.0.1:2"
	subscribeWith(t, config, logtest.History, logtest.StartPosition) // It has nothing to offer yet.
	config.GatewayAddress = "0.0.0.0:3"
	subscribeWith(t, config, logtest.History, logtest.StartPosition).ReportDurable(logtest.StartPosition)
	pgtest.WaitUntil(t, "two replicas have reported", func() bool { return len(relayNode.node.server.listPeers("")) == 2 })

	config.GatewayAddress = "127.0.0.1:1"
	hold, err := relay.Hold(ctx, config)
	testsupport.RequireNoError(t, err)
	defer hold.Close()
	if hold.History != logtest.History || hold.CompleteFrom != logtest.StartPosition || !slices.Equal(hold.Peers, []string{"127.0.0.1:3"}) {
		t.Fatalf("hold has history %+v, start %s and peers %q", hold.History, hold.CompleteFrom, hold.Peers)
	}
	end := primary.writeRandom(3000)
	relayNode.waitUntilDurable(end)
	subscribeTo(t, hold.CompleteFrom, relayNode).checkThrough(primary, end)

	hold.Close()
	pgtest.WaitUntil(t, "the log is trimmed", func() bool { return relayNode.node.getStatus().CompleteFromLSN > hold.CompleteFrom })
	subscribeTo(t, hold.CompleteFrom, relayNode).requireFinalError(change.ErrGap)
}
