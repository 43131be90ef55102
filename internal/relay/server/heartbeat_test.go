package server

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/testsupport"
)

// heartbeatFixture is a real primary, its relay, and a relay that follows that one.
type heartbeatFixture struct {
	t              testing.TB
	primary        *pgtest.Server
	root, follower *node
}

func startHeartbeatFixture(t testing.TB, primarySettings map[string]string) *heartbeatFixture {
	f := &heartbeatFixture{t: t, primary: pgtest.StartPrimary(t, primarySettings)}
	f.root = f.startNode(Config{PrimaryDSN: f.primary.TCPDSN()})
	f.follower = f.startNode(Config{Upstreams: []string{f.root.server.listener.Addr().String()}})
	return f
}

func (f *heartbeatFixture) startNode(config Config) *node {
	config.Source, config.Logger = SourceAuto, slog.New(slog.DiscardHandler)
	config.DataDirectory, config.ListenAddress, config.AdminAddress = f.t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	n, err := newNode(config)
	testsupport.RequireNoError(f.t, err)
	if n.origin = newUpstreamOrigin(n.config, n.admin.URL(), &n.server.latest); config.PrimaryDSN != "" {
		n.origin, err = newPrimaryOrigin(n.config, config.DataDirectory, &n.server.latest)
		testsupport.RequireNoError(f.t, err)
	}
	f.t.Cleanup(runInBackground(f.t, func(ctx context.Context) error {
		defer n.close()
		return n.run(ctx)
	}))
	pgtest.WaitUntil(f.t, "the relay streams", func() bool { return n.getStatus().State == admin.RelayStreaming })
	return n
}

// heartbeatClients are subscribers that request heartbeats periodically, as replicas do.
type heartbeatClients struct {
	mutex sync.Mutex
	// positions has values of the primary's insert position. A token is an index of it.
	positions []change.Position
	// provenTokens has each client's newest answered token.
	provenTokens []uint64
	stop         func()
}

// startClients checks that each answer covers the primary's position before its request.
func (f *heartbeatFixture) startClients(relayNode *node, count int, interval time.Duration, isUrgent bool) *heartbeatClients {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c := &heartbeatClients{positions: []change.Position{0}, provenTokens: make([]uint64, count), stop: func() { cancel(); running.Wait() }}
	f.t.Cleanup(c.stop)
	feed, err := relayNode.getStreamingFeed()
	testsupport.RequireNoError(f.t, err)
	start := feed.log.GetStatus().Published
	for index := range count {
		subscription := relay.Subscribe(relay.ClientConfig{
			Addresses: []string{relayNode.server.listener.Addr().String()}, Logger: slog.New(slog.DiscardHandler),
			OnFresh: func(token uint64, position change.Position) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				if c.provenTokens[index] = token; position < c.positions[token] {
					f.t.Errorf("client %d got position %s for a request after %s", index, position, c.positions[token])
				}
			},
		}, start.History, start.Position)
		running.Go(func() {
			defer subscription.Close()
			for delay := rand.N(interval); notify.Sleep(ctx, delay); delay = interval {
				subscription.RequestHeartbeat(c.createToken(0), isUrgent)
			}
		})
	}
	c.waitUntilProven(f.t, 0)
	return c
}

// createToken returns the token of a request that follows position and all earlier ones.
func (c *heartbeatClients) createToken(position change.Position) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.positions = append(c.positions, max(position, c.positions[len(c.positions)-1]))
	return uint64(len(c.positions) - 1)
}

func (c *heartbeatClients) waitUntilProven(t testing.TB, position change.Position) {
	token := c.createToken(position)
	pgtest.WaitUntil(t, "every client has an answer", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, proven := range c.provenTokens {
			if proven < token {
				return false
			}
		}
		return true
	})
}

func TestHeartbeatRateIsIndependentOfClientCount(t *testing.T) {
	t.Parallel()
	f := startHeartbeatFixture(t, nil)
	writer := f.primary.Open(t)
	pgtest.Exec(t, writer, "CREATE TABLE event (id serial PRIMARY KEY)")
	for name, relayNode := range map[string]*node{"the primary's relay": f.root, "a follower": f.follower} {
		clients := f.startClients(relayNode, 100, 50*time.Millisecond, false)
		startTime, startCount := time.Now(), f.root.counters.heartbeats.Load()
		for range 8 {
			position, err := change.ParsePosition(pgtest.QueryValue[string](t, writer, "INSERT INTO event DEFAULT VALUES RETURNING pg_current_wal_insert_lsn()::text"))
			testsupport.RequireNoError(t, err)
			clients.waitUntilProven(t, position)
		}
		count := f.root.counters.heartbeats.Load() - startCount
		if limit := uint64(time.Since(startTime)/primaryPacing.deferrable) + 2; count > limit {
			t.Errorf("100 clients of %s caused %d heartbeats, expected at most %d", name, count, limit)
		}
		clients.stop()
	}
}

func TestUrgentRequestDoesNotWaitForTheSchedule(t *testing.T) {
	t.Parallel()
	tracker, writes := newHeartbeatTracker(), make(chan heartbeat, 2)
	t.Cleanup(runInBackground(t, func(ctx context.Context) error {
		tracker.run(ctx, newTestLogger(t), heartbeatPacing{deferrable: time.Hour}, func(_ context.Context, write heartbeat) error {
			tracker.request(false)
			writes <- write
			return nil
		})
		return nil
	}))
	<-writes
	number := tracker.request(true)
	if write := <-writes; write.number != number || !write.isUrgent {
		t.Errorf("the write is %+v, expected an urgent one with number %d", write, number)
	}
}

// An urgent request stays urgent if a deferrable one replaces it before the next report, and through a follower.
func TestUrgencyReachesThePrimarysRelay(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	subscriber := subscribeTo(t, primary.writeCommits(1, 10), startRelay(t, primary, Config{Upstreams: []string{relayNode.address}}))
	_, err := subscriber.requestProof(testsupport.NewContext(t))
	testsupport.RequireNoError(t, err)
	for token := subscriber.requestedToken + 1; token < 20; token += 2 {
		urgentCount := relayNode.origin.urgentWriteCount.Load()
		subscriber.RequestHeartbeat(token, true)
		subscriber.RequestHeartbeat(token+1, false)
		pgtest.WaitUntil(t, "the relay starts an urgent write", func() bool { return relayNode.origin.urgentWriteCount.Load() > urgentCount })
	}
}

// BenchmarkHeartbeats reports what idle replicas cost the primary. The urgent cases show the cost without the schedule.
func BenchmarkHeartbeats(b *testing.B) {
	f := startHeartbeatFixture(b, map[string]string{"fsync": "on"})
	for _, isUrgent := range []bool{true, false} {
		for _, relayNode := range []*node{f.root, f.follower} {
			for _, count := range []int{1, 100} {
				b.Run(fmt.Sprintf("urgent=%t/follower=%t/clients=%d", isUrgent, relayNode == f.follower, count), func(b *testing.B) {
					interval := 25 * time.Millisecond
					if isUrgent {
						interval = 100 * time.Millisecond
					}
					defer f.startClients(relayNode, count, interval, isUrgent).stop()
					startCount, startCPU := f.root.counters.heartbeats.Load(), f.measurePrimaryCPU()
					for b.Loop() {
						time.Sleep(time.Second)
					}
					b.ReportMetric(float64(f.root.counters.heartbeats.Load()-startCount)/b.Elapsed().Seconds(), "heartbeats/s")
					b.ReportMetric(1000*(f.measurePrimaryCPU()-startCPU).Seconds()/b.Elapsed().Seconds(), "primary-millicores")
				})
			}
		}
	}
}

// measurePrimaryCPU returns the CPU time of the primary's present processes.
func (f *heartbeatFixture) measurePrimaryCPU() (total time.Duration) {
	_, children := f.primary.FindProcesses()
	for _, pid := range children {
		var used time.Duration
		if content, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid)); err == nil {
			_, err = fmt.Sscan(string(content), &used)
			testsupport.RequireNoError(f.t, err)
		}
		total += used
	}
	return total
}
