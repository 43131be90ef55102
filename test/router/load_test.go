package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// startReaders runs clients that check that they get no error, no older value than before, and their own setting.
// The result stops them, and returns the number of reads and the longest one's duration.
func startReaders(t *testing.T, f *fleet, count int, parameters ...string) (stop func() (int64, time.Duration)) {
	var isStopped atomic.Bool
	var readCount, maxDuration atomic.Int64
	var group sync.WaitGroup
	ctx, writer := context.Background(), f.ConnectPrimary(t)
	group.Go(func() {
		for ; !isStopped.Load(); time.Sleep(2 * time.Millisecond) {
			if _, err := writer.Exec(ctx, "UPDATE counter SET value = value + 1"); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for index := range count {
		mode := []string{"cache_statement", "describe_exec", "exec", "simple_protocol"}[index%4]
		conn := clustertest.Connect(t, f.getDSN(append(parameters, "default_query_exec_mode="+mode)...))
		pgtest.Exec(t, conn, fmt.Sprintf("SET app.client = %d", index))
		group.Go(func() {
			for previous := 0; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				var value, owner int
				startedAt := time.Now()
				err := conn.QueryRow(ctx, "SELECT value, current_setting('app.client')::int FROM counter WHERE id = $1", 1).Scan(&value, &owner)
				if err != nil || value < previous || owner != index {
					t.Errorf("client %d has read %d after %d, with the setting of client %d: %v", index, value, previous, owner, err)
					return
				}
				previous = value
				readCount.Add(1)
				for duration, longest := int64(time.Since(startedAt)), maxDuration.Load(); duration > longest &&
					!maxDuration.CompareAndSwap(longest, duration); {
					longest = maxDuration.Load()
				}
			}
		})
	}
	stop = func() (int64, time.Duration) {
		isStopped.Store(true)
		group.Wait()
		return readCount.Load(), time.Duration(maxDuration.Load())
	}
	t.Cleanup(func() { stop() })
	return stop
}

// waitForShare waits until a replica answers further transactions.
func (f *fleet) waitForShare(t *testing.T, index int) {
	t.Helper()
	getCount := func() uint64 { return f.GetRouterStatus(t, 0).Replicas[index].Transactions }
	f.waitForRoute(t, index, admin.RouteServing)
	startCount := getCount()
	pgtest.WaitUntil(t, fmt.Sprintf("replica %d gets its share", index), func() bool { return getCount() > startCount+100 || t.Failed() })
}

// injectFaults gives the replicas one fault after the other, each while it has a share of the reads.
func (f *fleet) injectFaults(t *testing.T) {
	for number, fault := range []func(index int, node *cluster.Node) (repair func() error){
		func(_ int, node *cluster.Node) func() error { node.Kill(); return node.Start },
		func(_ int, node *cluster.Node) func() error {
			testsupport.RequireNoError(t, node.Signal(syscall.SIGSTOP))
			return func() error { return node.Signal(syscall.SIGCONT) }
		},
		func(index int, _ *cluster.Node) func() error {
			f.routerLinks[index].cut()
			return func() error { f.routerLinks[index].heal(); return nil }
		},
		func(index int, _ *cluster.Node) func() error {
			f.relayLinks[index].cut()
			return func() error { f.relayLinks[index].heal(); return nil }
		},
		func(_ int, node *cluster.Node) func() error {
			testsupport.RequireNoError(t, node.Stop())
			return node.Start
		},
	} {
		index := number % len(f.Replicas)
		f.waitForShare(t, index)
		repair := fault(index, f.Replicas[index])
		f.waitForRoute(t, index, admin.RouteUnreachable, admin.RouteStale)
		f.waitForShare(t, (index+1)%len(f.Replicas))
		testsupport.RequireNoError(t, repair())
		f.waitForShare(t, index)
	}
}

// TestTimedReadsSurviveFaults has fewer connections than clients, which use the default settings.
func TestTimedReadsSurviveFaults(t *testing.T) {
	f := startFleet(t, clustertest.Options{ReplicaCount: 3}, "--pool-size", "6")
	stop := startReaders(t, f, 16, "options=-c slipstream.wait_timeout=1s")
	f.injectFaults(t)
	readCount, maxDuration := stop()
	t.Logf("%d reads, the longest took %s", readCount, maxDuration)
	if maxDuration > 2*time.Second { // The race detector and a shared machine add to the 400 ms of the detection.
		t.Errorf("a read took %s", maxDuration)
	}
}

func TestDiscoveryAndShutdown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: fixture, RouterCount: 1,
		ConfigureNode: func(config *cluster.NodeConfig) { config.ReplicaAddresses = nil }})
	f := &fleet{Cluster: c}
	_, err := c.AddReplica()
	testsupport.RequireNoError(t, err)
	pgtest.WaitUntil(t, "the router has discovered the new replica", func() bool { return len(c.GetRouterStatus(t, 0).Replicas) == 2 })
	f.waitForRoute(t, 1, admin.RouteServing)
	pgtest.WaitUntil(t, "the replica lists the router", func() bool {
		return fmt.Sprint(c.GetReplicaStatus(t, 1).RouterURLs) == "["+c.Routers[0].AdminURL()+"]"
	})
	if dsn := c.GetManifest().Routers[0].DSN; dsn != c.Routers[0].DSN() {
		t.Errorf("the manifest has the DSN %q", dsn)
	}

	c.Relays[0].Kill()
	c.Replicas[0].Kill()
	f.waitForRoute(t, 1, admin.RouteStale)
	const options = "options=-c slipstream.max_staleness=off"
	idle, open := f.connect(t, options), f.connect(t, options)
	open.expect("BEGIN; SELECT inet_server_port() FROM counter", f.getPort(1)+" T")

	testsupport.RequireNoError(t, c.Routers[0].Signal(syscall.SIGTERM))
	idle.expectResponse("an idle client at a shutdown", "!57P01 closed")
	open.expect("SELECT count(*) FROM item; COMMIT", "1000 I")
	testsupport.RequireNoError(t, c.Routers[0].Stop())
	if _, err := pgx.Connect(t.Context(), f.getDSN()); err == nil {
		t.Error("the stopped router accepts clients")
	}
}
