// Package router tests routers in front of real replicas that are killed, paused, cut off and restarted.
package router

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const fixture = `
	CREATE ROLE app LOGIN PASSWORD 'secret';
	CREATE ROLE auditor;
	GRANT auditor TO app;
	CREATE TABLE counter (id int PRIMARY KEY, value int);
	INSERT INTO counter VALUES (1, 0);
	CREATE TABLE item (id int PRIMARY KEY, name text);
	INSERT INTO item SELECT id, 'item ' || id FROM generate_series(1, 1000) id;
	GRANT SELECT ON counter, item TO PUBLIC;
	ALTER ROLE app SET slipstream.wait_timeout = '1min';`

// link is a TCP proxy that stands for a network path.
type link struct {
	listener net.Listener

	mutex sync.Mutex
	// isRefusing closes new connections. While healed is open, no bytes pass, and no end of a connection.
	isRefusing  bool
	healed      chan struct{}
	connections map[net.Conn]bool
}

func startLink(t *testing.T, target string) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	l := &link{listener: listener, healed: make(chan struct{}), connections: map[net.Conn]bool{}}
	close(l.healed)
	t.Cleanup(func() {
		_ = listener.Close()
		l.refuse()
	})
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go l.serve(client, target)
		}
	}()
	return l
}

func (l *link) serve(client net.Conn, target string) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer server.Close()
	l.mutex.Lock()
	isRefusing := l.isRefusing
	l.connections[client] = true
	l.mutex.Unlock()
	if isRefusing {
		return
	}
	finished := make(chan struct{}, 2)
	for _, pair := range [][2]net.Conn{{client, server}, {server, client}} {
		go func() {
			_, _ = io.Copy(pair[0], gatedReader{l, pair[1]})
			finished <- struct{}{}
		}()
	}
	<-finished
}

type gatedReader struct {
	link   *link
	source io.Reader
}

func (r gatedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.link.mutex.Lock()
	healed := r.link.healed
	r.link.mutex.Unlock()
	<-healed
	return count, err
}

func (l *link) getAddress() string { return l.listener.Addr().String() }

// cut makes the link a black hole.
func (l *link) cut() {
	l.heal()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.healed = make(chan struct{})
}

// refuse ends the link's connections and refuses new ones.
func (l *link) refuse() { l.setRefusing(true) }

func (l *link) heal() { l.setRefusing(false) }

func (l *link) setRefusing(isRefusing bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isRefusing = isRefusing; isRefusing {
		for conn := range l.connections {
			_ = conn.Close()
		}
		clear(l.connections)
	}
	select {
	case <-l.healed:
	default:
		close(l.healed)
	}
}

// fleet is a cluster with one router. Each replica has a link from the router and a link to the relay.
type fleet struct {
	*clustertest.Cluster
	routerLinks, relayLinks []*link
}

func startFleet(t *testing.T, options clustertest.Options, routerArguments ...string) *fleet {
	f, configure := &fleet{}, options.ConfigureNode
	options.Fixture, options.ReplicaCount, options.RouterCount = fixture+options.Fixture, cmp.Or(options.ReplicaCount, 2), 1
	options.ConfigureNode = func(config *cluster.NodeConfig) {
		switch config.Role {
		case cluster.RoleReplica:
			f.routerLinks, f.relayLinks = append(f.routerLinks, startLink(t, config.ListenAddress)),
				append(f.relayLinks, startLink(t, config.RelayAddresses[0]))
			config.RelayAddresses = []string{f.relayLinks[config.Index].getAddress()}
		case cluster.RoleRouter:
			config.RelayAddresses, config.ReplicaAddresses = nil, nil
			config.Arguments = append([]string{"--connect-timeout", "1m"}, routerArguments...)
			for _, l := range f.routerLinks {
				config.ReplicaAddresses = append(config.ReplicaAddresses, l.getAddress())
			}
		}
		if configure != nil {
			configure(config)
		}
	}
	f.Cluster = clustertest.Start(t, options)
	return f
}

func (f *fleet) waitForRoute(t *testing.T, index int, states ...admin.RouteState) {
	t.Helper()
	pgtest.WaitUntil(t, fmt.Sprintf("the router sees replica %d as %s", index, states), func() bool {
		return slices.Contains(states, f.GetRouterStatus(t, 0).Replicas[index].State)
	})
}

// addRoute lets the router use a replica.
func (f *fleet) addRoute(t *testing.T, index int) {
	t.Helper()
	f.routerLinks[index].heal()
	f.waitForRoute(t, index, admin.RouteServing)
}

// useOnly leaves the router one replica, and ends its connections to the others.
func (f *fleet) useOnly(t *testing.T, index int) {
	t.Helper()
	f.addRoute(t, index)
	for other, l := range f.routerLinks {
		if other != index {
			l.refuse()
			f.waitForRoute(t, other, admin.RouteUnreachable)
		}
	}
}

// countFaults returns the router's counter of a fault and the action that followed it.
func (f *fleet) countFaults(t *testing.T, fault, action string) int {
	return f.getMetric(t, fmt.Sprintf("faults_total{action=%q,fault=%q}", action, fault))
}

func (f *fleet) getMetric(t *testing.T, name string) (count int) {
	var metrics string
	testsupport.RequireNoError(t, admin.Call(t.Context(), http.MethodGet, f.Routers[0].AdminURL(), "/metrics", nil, &metrics))
	_, sample, _ := strings.Cut(metrics, "\nslipstream_router_"+name+" ")
	_, _ = fmt.Sscan(sample, &count)
	return count
}

// getPort returns the value of inet_server_port() on a replica.
func (f *fleet) getPort(index int) string {
	_, port, _ := net.SplitHostPort(f.Replicas[index].ListenAddress)
	return port
}

// sleepOn returns an expression that is true, and that takes very long on one replica.
func (f *fleet) sleepOn(index int) string {
	return "pg_sleep(CASE WHEN inet_server_port() = " + f.getPort(index) + " THEN 600 ELSE 0 END) IS NOT NULL"
}

// waitUntilSleeping returns the process ID of a backend of the replica that runs pg_sleep for client.
func (f *fleet) waitUntilSleeping(t *testing.T, index int, client *client) (processID int) {
	t.Helper()
	store := f.ConnectStore(t, index)
	defer store.Close(t.Context())
	pgtest.WaitUntil(t, "the query is running", func() bool {
		processID = pgtest.QueryValue[int](t, store,
			"SELECT coalesce(min(pid), 0) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND application_name = $1", client.name)
		return processID != 0
	})
	return processID
}

// getDSN returns the router's URL for role app. Each parameter is name=value.
func (f *fleet) getDSN(parameters ...string) string {
	parsed, _ := url.Parse(f.Routers[0].DSN())
	parsed.User = url.UserPassword("app", "secret")
	query := parsed.Query()
	for _, parameter := range parameters {
		name, value, _ := strings.Cut(parameter, "=")
		query.Set(name, value)
	}
	parsed.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	return parsed.String()
}

func (f *fleet) expectLoginError(t *testing.T, expectedCode string, parameters ...string) {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), f.getDSN(parameters...))
	if err == nil {
		_ = conn.Close(t.Context())
	}
	if pgtest.GetSQLState(err) != expectedCode {
		t.Errorf("login with %q: got %v, expected SQLSTATE %s", parameters, err, expectedCode)
	}
}

// client exchanges raw protocol messages.
type client struct {
	t         *testing.T
	name      string
	conn      *pgconn.PgConn
	lastError string
	// omitsWarnings leaves those out of exchange's transcripts. A gateway's differ from PostgreSQL's.
	omitsWarnings bool
}

// connect logs in with the test's name as application_name, so the clients of one test share a pool.
func (f *fleet) connect(t *testing.T, parameters ...string) *client {
	t.Helper()
	name := t.Name()[max(0, len(t.Name())-60):]
	conn, err := pgconn.Connect(t.Context(), f.getDSN(append(parameters, "application_name="+name)...))
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return &client{t: t, name: name, conn: conn}
}

func (c *client) send(messages ...pgproto3.FrontendMessage) {
	for _, message := range messages {
		c.conn.Frontend().Send(message)
	}
	_ = c.conn.Frontend().Flush() // receive reports a closed connection.
}

func (c *client) sendQuery(sql string) { c.send(&pgproto3.Query{String: sql}) }

// receive returns a transcript through ReadyForQuery, the end of the connection or maxCount entries.
// A row is its values, an error is "!" and its SQLSTATE, and ReadyForQuery is its status.
func (c *client) receive(maxCount int) []string {
	_ = c.conn.Conn().SetReadDeadline(time.Now().Add(clustertest.Timeout))
	var transcript []string
	for len(transcript) < maxCount {
		message, err := c.conn.Frontend().Receive()
		if err != nil {
			return append(transcript, "closed")
		}
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			return append(transcript, string(message.TxStatus))
		case *pgproto3.ErrorResponse:
			c.lastError, transcript = message.Message, append(transcript, "!"+message.Code)
		case *pgproto3.DataRow:
			for _, value := range message.Values {
				if value == nil {
					value = []byte("NULL")
				}
				transcript = append(transcript, string(value))
			}
		case *pgproto3.CopyData:
			transcript = append(transcript, strings.TrimSpace(string(message.Data)))
		case *pgproto3.ParameterStatus:
			transcript = append(transcript, message.Name+"="+message.Value)
		case *pgproto3.ParseComplete:
			transcript = append(transcript, "parsed")
		case *pgproto3.PortalSuspended:
			return append(transcript, "suspended")
		}
	}
	return transcript
}

const unlimited = 1 << 30

func (c *client) query(sql string) string {
	c.sendQuery(sql)
	return strings.Join(c.receive(unlimited), " ")
}

func (c *client) expectResponse(description, expected string) {
	c.t.Helper()
	if actual := strings.Join(c.receive(unlimited), " "); actual != expected {
		c.t.Fatalf("%.200s: got %.300q, expected %.300q (last error: %s)", description, actual, expected, c.lastError)
	}
}

func (c *client) expect(sql, expected string) {
	c.t.Helper()
	c.sendQuery(sql)
	c.expectResponse(sql, expected)
}

func (c *client) prepare(name, sql string) {
	c.t.Helper()
	c.send(&pgproto3.Parse{Name: name, Query: sql}, &pgproto3.Sync{})
	c.expectResponse("Parse of "+sql, "parsed I")
}

func (c *client) expectExecution(name, expected string) {
	c.t.Helper()
	c.send(&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{})
	c.expectResponse(fmt.Sprintf("execution of %q", name), expected)
}

func (c *client) cancel() {
	testsupport.RequireNoError(c.t, c.conn.CancelRequest(context.Background()))
}

// runInOrder runs subtests that share f. Each starts with replica 0 as the router's only one.
func (f *fleet) runInOrder(t *testing.T, tests ...namedTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f.useOnly(t, 0)
			test.run(t, f)
		})
	}
}

type namedTest struct {
	name string
	run  func(*testing.T, *fleet)
}
