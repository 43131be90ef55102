package operations

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// balancer runs deploy/haproxy.cfg with only its addresses replaced.
type balancer struct {
	dsn, monitorURL string
}

func startBalancer(t *testing.T, nodes []*cluster.Node) *balancer {
	t.Helper()
	address, monitorAddress := fmt.Sprint("127.0.0.1:", pgtest.FindFreePort(t)), fmt.Sprint("127.0.0.1:", pgtest.FindFreePort(t))
	var servers string
	for _, node := range nodes {
		_, adminPort, _ := net.SplitHostPort(node.AdminAddress)
		servers += fmt.Sprintf("    server %s %s port %s\n", node.Name, node.ListenAddress, adminPort)
	}
	config := regexp.MustCompile(`(?m)(^ +server .*\n)+`).ReplaceAllString(readDeployFile(t, "haproxy.cfg"), servers)
	config = regexp.MustCompile(`bind .*`).ReplaceAllString(config, "bind "+address)
	// The monitor answers 200 while both servers are up, which tells the test what HAProxy believes.
	config += fmt.Sprintf("frontend monitor\n mode http\n no log\n bind %s\n monitor-uri /readyz\n monitor fail if { nbsrv(fresh) lt 2 }\n", monitorAddress)

	testsupport.StartProgram(t, exec.Command("haproxy", "-db", "-f", testsupport.WriteFile(t, "file", config)))
	b := &balancer{dsn: strings.Replace(nodes[0].DSN(), nodes[0].ListenAddress, address, 1), monitorURL: "http://" + monitorAddress}
	b.waitForServers(t, true)
	return b
}

func (b *balancer) waitForServers(t *testing.T, areBothUp bool) {
	t.Helper()
	pgtest.WaitUntil(t, fmt.Sprint("HAProxy's view of both servers being up is ", areBothUp), func() bool {
		return (admin.CheckReady(t.Context(), b.monitorURL) == nil) == areBothUp
	})
}

// read makes one read with the default demand, on a new connection.
func (b *balancer) read() error {
	conn, err := pgx.Connect(context.Background(), b.dsn)
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	return checkInvariant(conn)
}

// The HAProxy tests are not parallel: a busy machine would make the replicas stale, which they rightly report.
func TestHAProxy(t *testing.T) {
	requirePrograms(t, "haproxy")
	var link *pausableLink
	c := clustertest.Start(t, clustertest.Options{RelayCount: 2, ReplicaCount: 2, Fixture: accountFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleReplica && config.Index == 0 {
			link = &pausableLink{}
			config.RelayAddresses = []string{link.forward(t, config.RelayAddresses[0]), link.forward(t, config.RelayAddresses[1])}
		}
	}})
	writes := startWrites(t, c, transferSQL)
	b := startBalancer(t, c.Replicas)
	waitUntilStale := func(t *testing.T, node *cluster.Node) {
		pgtest.WaitUntil(t, node.Name+" is stale", func() bool { return admin.CheckReady(t.Context(), node.AdminURL()) != nil })
	}

	t.Run("routes around a stale replica", func(t *testing.T) {
		link.gate.Lock()
		waitUntilStale(t, c.Replicas[0])
		b.waitForServers(t, false)
		reads := startRepeater(t, b.read)
		reads.waitForMore(t, 30)
		if err := checkInvariant(c.ConnectReplica(t, 0)); pgtest.GetSQLState(err) != "72000" {
			t.Errorf("a direct read of the stale replica returned %v, expected SQLSTATE 72000", err)
		}
		link.gate.Unlock()
		b.waitForServers(t, true)
		reads.waitForMore(t, 30)
	})

	t.Run("refuses no read during a rolling restart", func(t *testing.T) {
		reads := []*repeater{startRepeater(t, b.read), startRepeater(t, b.read)}
		for _, node := range c.Nodes() {
			reads[0].waitForMore(t, 10)
			if err := node.Restart(); err != nil {
				t.Fatal(err)
			}
			c.AwaitReady(t)
			b.waitForServers(t, true)
		}
		reads[0].waitForMore(t, 10)
	})

	t.Run("reaches a stale replica when none is fresh", func(t *testing.T) {
		writes.stop()
		c.Primary.Kill()
		for _, node := range c.Replicas {
			waitUntilStale(t, node)
		}
		if err := b.read(); pgtest.GetSQLState(err) != "72000" {
			t.Errorf("a read with the default demand returned %v, expected SQLSTATE 72000", err)
		}
		if err := checkInvariant(clustertest.Connect(t, b.dsn+"&slipstream.max_staleness=off")); err != nil {
			t.Errorf("a read that accepts any staleness failed: %v", err)
		}
	})
}

func TestHAProxyBeforeRouters(t *testing.T) {
	requirePrograms(t, "haproxy")
	c := clustertest.Start(t, clustertest.Options{RouterCount: 2, Fixture: accountFixture})
	b := startBalancer(t, c.Routers)
	reads := startRepeater(t, b.read)
	for _, node := range c.Routers {
		reads.waitForMore(t, 10)
		testsupport.RequireNoError(t, node.Restart())
		c.AwaitReady(t)
		b.waitForServers(t, true)
	}
	reads.waitForMore(t, 10)
	for _, node := range c.Routers {
		checkCancelAfterReturn(t, c, b, node)
	}
	pgtest.WaitUntil(t, "the status lists the routers", func() bool { return len(c.GetReplicaStatus(t, 0).RouterURLs) == 2 })
	expectOutput(t, []string{"status", "--admin-url", c.Relays[0].AdminURL()}, 0, c.Routers[1].ListenAddress)
}

// checkCancelAfterReturn cancels a query whose session has begun while router was down.
func checkCancelAfterReturn(t *testing.T, c *clustertest.Cluster, b *balancer, router *cluster.Node) {
	testsupport.RequireNoError(t, router.Stop())
	b.waitForServers(t, false)
	conn, store := clustertest.Connect(t, b.dsn).PgConn(), c.ConnectStore(t, 0)
	result := conn.Exec(t.Context(), "SELECT pg_sleep(170)")
	pgtest.WaitUntil(t, "the query is running", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
	})
	testsupport.RequireNoError(t, router.Start())
	c.AwaitReady(t)
	b.waitForServers(t, true)
	testsupport.RequireNoError(t, conn.CancelRequest(t.Context()))
	if err := result.Close(); pgtest.GetSQLState(err) != "57014" {
		t.Errorf("after the return of %s, the canceled query returned %v", router.Name, err)
	}
}

// pausableLink forwards TCP connections, except while gate is locked.
type pausableLink struct{ gate sync.RWMutex }

// forward returns an address that leads to target.
func (l *pausableLink) forward(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			go l.copyData(client, server)
			go l.copyData(server, client)
		}
	}()
	return listener.Addr().String()
}

func (l *pausableLink) copyData(destination, source net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
		l.gate.RLock()
		_, _ = destination.Write(buffer[:size]) // After a failure the opposite direction closes source.
		l.gate.RUnlock()
	}
}
