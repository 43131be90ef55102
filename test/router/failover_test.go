package router

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRunningReadSurvivesItsReplica(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{})
	node := f.Replicas[0]
	for _, test := range []struct {
		name           string
		inject, repair func() error
	}{
		{"reset", func() error { f.routerLinks[0].refuse(); return nil }, nil},
		{"partition", func() error { f.routerLinks[0].cut(); return nil }, nil},
		{"pause", func() error { return node.Signal(syscall.SIGSTOP) }, func() error { return node.Signal(syscall.SIGCONT) }},
		{"store crash", node.KillStore, nil},
		{"kill", func() error { node.Kill(); return nil }, node.Start},
	} {
		t.Run(test.name, func(t *testing.T) {
			f.useOnly(t, 0)
			simple, extended, copying := f.connect(t), f.connect(t), f.connect(t)
			for index, c := range []*client{simple, extended, copying} {
				c.name += strconv.Itoa(index)
				c.expect(fmt.Sprintf("SET application_name = '%s'", c.name), "application_name="+c.name+" I")
			}
			sql := "SELECT inet_server_port() WHERE " + f.sleepOn(0)
			simple.sendQuery(sql)
			extended.send(&pgproto3.Parse{Name: "named", Query: sql}, &pgproto3.Bind{PreparedStatement: "named"}, &pgproto3.Execute{},
				&pgproto3.Sync{})
			copying.sendQuery("COPY (" + sql + ") TO STDOUT")
			for _, c := range []*client{simple, extended, copying} {
				f.waitUntilSleeping(t, 0, c)
			}
			f.addRoute(t, 1)
			testsupport.RequireNoError(t, test.inject())
			simple.expectResponse("a simple query", f.getPort(1)+" I")
			extended.expectResponse("an extended query", "parsed "+f.getPort(1)+" I")
			copying.expectResponse("COPY", f.getPort(1)+" I")
			if test.repair != nil {
				testsupport.RequireNoError(t, test.repair())
			}
		})
	}
}

func TestFailoverOfTransactions(t *testing.T) {
	t.Parallel()
	startFleet(t, clustertest.Options{
		Fixture: `CREATE EXTENSION dblink; CREATE TABLE effect (id serial PRIMARY KEY); GRANT ALL ON effect, effect_id_seq TO app;
			CREATE TABLE regional AS SELECT 7 AS id; ALTER TABLE regional ADD PRIMARY KEY (id); GRANT SELECT ON regional TO app;
			CREATE UNLOGGED TABLE unreplicated (id int); GRANT SELECT ON unreplicated TO app`,
		ConfigureNode: func(config *cluster.NodeConfig) {
			if config.Role == cluster.RoleReplica && config.Index == 0 {
				config.Arguments = append(config.Arguments, "--exclude-table", "regional")
			}
		},
	}).runInOrder(t,
		namedTest{"identical results", testTransactionMoves}, namedTest{"changed results", testTransactionIsInterrupted},
		namedTest{"large result", testLargeResult}, namedTest{"missing table", testMissingTable}, namedTest{"dblink", testWriteIsNotRepeated},
		namedTest{"cancel", testCancelAndTerminate}, namedTest{"stale replica", testStaleReplica},
		namedTest{"monotonic", testReadsNeverGoBackwards},
		namedTest{"crashing query", testCrashingQuery})
}

func testTransactionMoves(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("BEGIN; SET LOCAL work_mem = '9MB'; SAVEPOINT first", "T")
	c.expect("DECLARE items CURSOR FOR SELECT id FROM item ORDER BY id; FETCH 2 FROM items", "1 2 T")
	c.send(&pgproto3.Parse{Query: "SELECT name FROM item ORDER BY id"}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'},
		&pgproto3.Execute{MaxRows: 1}, &pgproto3.Flush{})
	c.expectResponse("a portal", "parsed item 1 suspended")
	f.useOnly(t, 1)
	c.send(&pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{})
	c.expectResponse("the portal on another replica", "item 2 suspended")
	c.expectResponse("Sync", "T")
	c.expect("FETCH 1 FROM items; SHOW work_mem", "3 9MB T")
	c.expect("SELECT 1 / 0", "!22012 E")
	f.useOnly(t, 0)
	c.expect("ROLLBACK TO first; SELECT inet_server_port(); COMMIT", f.getPort(0)+" I")
}

func testTransactionIsInterrupted(t *testing.T, f *fleet) {
	clients := []*client{f.connect(t), f.connect(t), f.connect(t), f.connect(t)}
	for _, c := range clients {
		c.expect("SET work_mem = '5MB'", "I")
		c.query("BEGIN; SET work_mem = '6MB'; PREPARE kept AS SELECT 'kept'; SELECT value FROM counter")
	}
	// The router does not keep this transaction's requests.
	clients[3].expect("SELECT length('"+strings.Repeat("x", 2<<20)+"')", strconv.Itoa(2<<20)+" T")
	clients[3].expect("SELECT 1", "1 T")
	f.ExecPrimary(t, "UPDATE counter SET value = value + 1")
	f.WaitUntilCaughtUp(t)
	f.useOnly(t, 1)
	for _, c := range []*client{clients[0], clients[3]} {
		c.expect("SELECT value FROM counter", "!40001 E")
		c.expect("SELECT 1", "!25P02 E")
		c.expect("ROLLBACK", "I")
	}
	clients[1].expect("ROLLBACK", "I")
	clients[2].expect("COMMIT", "!40001 I")
	for _, c := range clients {
		c.expect("SHOW work_mem; EXECUTE kept", "5MB kept I")
	}
}

// testLargeResult loses the replica after the router has delivered a part of the result.
func testLargeResult(t *testing.T, f *fleet) {
	const rowCount = 2000
	run := func(value string) []string {
		f.useOnly(t, 0)
		c := f.connect(t, "options=-c client_connection_check_interval=100")
		c.sendQuery(fmt.Sprintf("SELECT n || repeat(%s::text, 1000) FROM generate_series(1, %d) n "+
			"WHERE CASE WHEN n = %[2]d THEN %s ELSE true END",
			value, rowCount, f.sleepOn(0)))
		transcript := c.receive(1)
		f.useOnly(t, 1)
		transcript = append(transcript, c.receive(unlimited)...)
		c.expect("SELECT 1", "1 I")
		return transcript
	}
	transcript := run("'x'")
	for index, row := range transcript[:min(rowCount, len(transcript))] {
		if expected := strconv.Itoa(index+1) + strings.Repeat("x", 1000); row != expected || len(transcript) != rowCount+1 {
			t.Fatalf("entry %d of %d is %.20q, expected %.20q", index, len(transcript), row, expected)
		}
	}
	transcript = run("inet_server_port()")
	if end := strings.Join(transcript[len(transcript)-2:], " "); end != "!40001 I" ||
		strings.Contains(strings.Join(transcript, " "), strings.Repeat(f.getPort(1), 3)) {
		t.Errorf("a result that differs on the other replica ends with %.100q, or mixes both", end)
	}
}

func testMissingTable(t *testing.T, f *fleet) {
	single, explicit := f.connect(t), f.connect(t)
	single.expect("TABLE regional", "!55000 I")
	explicit.expect("BEGIN; SELECT name FROM item WHERE id = 1", "item 1 T")
	f.addRoute(t, 1)
	single.expect("TABLE regional", "7 I")
	explicit.expect("TABLE regional; COMMIT", "7 I")
	single.expect("TABLE unreplicated", "!55000 I")
	explicit.query("BEGIN; SELECT inet_server_port()")
	explicit.expect("TABLE unreplicated", "!55000 E")
	explicit.expect("ROLLBACK", "I")
}

func testWriteIsNotRepeated(t *testing.T, f *fleet) {
	c, primary := f.connect(t), f.ConnectPrimary(t)
	config := primary.Config()
	c.sendQuery(fmt.Sprintf("SELECT dblink_exec('host=%s port=%d dbname=%s user=app password=secret', "+
		"'INSERT INTO effect DEFAULT VALUES'), %s",
		config.Host, config.Port, config.Database, f.sleepOn(0)))
	f.waitUntilSleeping(t, 0, c)
	f.useOnly(t, 1)
	c.expectResponse("a write through dblink", "!57P01 closed")
	if count := pgtest.QueryValue[int](t, primary, "SELECT count(*) FROM effect"); count != 1 {
		t.Errorf("the write has run %d times", count)
	}
}

func testCancelAndTerminate(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("SELECT " + f.sleepOn(0))
	f.waitUntilSleeping(t, 0, c)
	c.cancel()
	c.expectResponse("a canceled query", "!57014 I")

	c.sendQuery("SELECT " + f.sleepOn(0))
	processID := f.waitUntilSleeping(t, 0, c)
	f.connect(t).expect(fmt.Sprintf("SELECT pg_terminate_backend(%d)", processID), "t I")
	c.expectResponse("a terminated query", "!57P01 closed")
}

// testStaleReplica has a read wait for its wait_timeout of a minute, unless the router moves it.
func testStaleReplica(t *testing.T, f *fleet) {
	waiting, refused := f.connect(t), f.connect(t, "options=-c slipstream.wait_timeout=0")
	f.relayLinks[0].cut()
	defer f.relayLinks[0].heal()
	f.waitForRoute(t, 0, admin.RouteStale)
	refused.expect("SELECT count(*) FROM item", "!72000 I")
	waiting.sendQuery("SELECT inet_server_port() FROM counter")
	f.addRoute(t, 1)
	waiting.expectResponse("a read that waits for a snapshot", f.getPort(1)+" I")
	refused.expect("SET slipstream.wait_timeout = '1min'", "I")
	refused.expect("SELECT inet_server_port() FROM counter", f.getPort(1)+" I")
}

func testReadsNeverGoBackwards(t *testing.T, f *fleet) {
	const options = "options=-c slipstream.max_staleness=off -c slipstream.wait_timeout=0"
	f.useOnly(t, 1)
	f.WaitUntilCaughtUp(t)
	older := f.connect(t, options).query("SELECT value FROM counter")
	f.relayLinks[1].cut()
	defer f.relayLinks[1].heal()
	f.useOnly(t, 0)
	f.ExecPrimary(t, "UPDATE counter SET value = -1")
	c, unrelated := f.connect(t, options), f.connect(t, options)
	pgtest.WaitUntil(t, "the client has read the update", func() bool { return c.query("SELECT value FROM counter") == "-1 I" })

	f.routerLinks[1].heal()
	f.waitForRoute(t, 1, admin.RouteServing, admin.RouteStale)
	f.routerLinks[0].refuse()
	unrelated.expect("SELECT value FROM counter", older)
	c.expect("SELECT value FROM counter", "!72000 I")
	f.relayLinks[1].heal()
	f.WaitUntilCaughtUp(t)
	c.expect("SELECT value FROM counter", "-1 I")
}

// testCrashingQuery kills the backend of each execution, which stops its store.
func testCrashingQuery(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.sendQuery("SELECT pg_sleep(600)")
	testsupport.RequireNoError(t, syscall.Kill(f.waitUntilSleeping(t, 0, c), syscall.SIGKILL))
	pgtest.WaitUntil(t, "the router has seen the crash", func() bool { return f.countFaults(t, "store_lost", "replay") == 1 })
	f.routerLinks[1].heal()
	f.routerLinks[0].refuse()
	testsupport.RequireNoError(t, syscall.Kill(f.waitUntilSleeping(t, 1, c), syscall.SIGKILL))
	c.expectResponse("a query that has crashed two stores", "!40001 I")
	c.expect("SELECT 1", "1 I")
}

// expectLostHistory tolerates refusals, because only a fresh replica ends the session.
func (c *client) expectLostHistory() {
	c.t.Helper()
	var response string
	pgtest.WaitUntil(c.t, "a fresh replica answers", func() bool {
		response = c.query("SELECT value FROM counter")
		return response != "!72000 I"
	})
	if response != "!08007 closed" {
		c.t.Errorf("a session that has read lost commits got %q", response)
	}
}

func TestFailoverOfThePrimary(t *testing.T) {
	t.Parallel()
	settings := map[string]string{"wal_keep_size": "1GB"}
	primary := pgtest.StartPrimary(t, settings)
	standby := primary.StartStandby(t, settings)
	f := startFleet(t, clustertest.Options{PrimaryDSN: pgtest.FormatDSN(primary.Port(), standby.Port()) + "&target_session_attrs=read-write"})
	shared, lost := f.connect(t), f.connect(t)
	shared.expect("SELECT value FROM counter", "0 I")
	position := pgtest.QueryValue[string](t, primary.Open(t), "SELECT pg_current_wal_flush_lsn()::text")
	replaying := standby.Open(t)
	pgtest.WaitUntil(t, "the standby has what the first client has read", func() bool {
		return pgtest.QueryValue[bool](t, replaying, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position)
	})
	standby.Stop()
	f.ExecPrimary(t, "UPDATE counter SET value = 1")
	f.WaitUntilCaughtUp(t)
	lost.expect("SELECT value FROM counter", "1 I")

	primary.Kill()
	testsupport.RequireNoError(t, standby.Start(t.Context()))
	standby.Promote(t)
	// The new timeline passes the positions of the old one.
	f.ExecPrimary(t, "INSERT INTO item SELECT id, 'new' FROM generate_series(1001, 20000) id")
	f.CompareTables(t)
	f.addRoute(t, 0)
	f.addRoute(t, 1)
	shared.expect("SELECT value, (SELECT count(*) FROM item) FROM counter", "0 20000 I")
	lost.expectLostHistory()
}

// waitUntilFreshAfter waits until the router has seen a replica with a heartbeat that follows start.
func (f *fleet) waitUntilFreshAfter(t *testing.T, index int, start time.Time) {
	position, err := change.ParsePosition(pgtest.QueryValue[string](t, f.ConnectPrimary(t), "SELECT pg_current_wal_insert_lsn()::text"))
	testsupport.RequireNoError(t, err)
	pgtest.WaitUntil(t, "the router has seen a later heartbeat", func() bool {
		route := f.GetRouterStatus(t, 0).Replicas[index]
		return route.VisibleLSN > position && route.StalenessSeconds != nil && *route.StalenessSeconds+0.5 < time.Since(start).Seconds()
	})
}

// restartPrimary runs a shell script, with the data directory as $0, while the primary and the relay are down.
func (f *fleet) restartPrimary(t *testing.T, script string) {
	testsupport.RequireNoError(t, f.Relays[0].Stop())
	f.Primary.Kill()
	testsupport.RunProgram(t, exec.Command("sh", "-c", script, f.Primary.DataDirectory()))
	testsupport.RequireNoError(t, f.Primary.Start(t.Context()))
	testsupport.RequireNoError(t, f.Relays[0].Start())
}

// TestReplicaBehindTheDiskCopy has a replica that never sees the lost commits, and so continues without a seed.
func TestReplicaBehindTheDiskCopy(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{})
	f.useOnly(t, 0)
	kept := f.connect(t)
	kept.expect("SELECT value FROM counter", "0 I")
	f.relayLinks[1].refuse()
	f.restartPrimary(t, "true")
	f.relayLinks[1].heal()
	f.WaitUntilCaughtUp(t)
	f.waitUntilFreshAfter(t, 0, time.Now())
	f.useOnly(t, 1)
	kept.expect("SELECT value FROM counter", "0 I")

	// The relay's directory is part of the copy, so its log still has the replica's position.
	relayDirectory := f.Relays[0].DataDirectory
	f.useOnly(t, 0)
	f.relayLinks[1].refuse()
	f.restartPrimary(t, fmt.Sprintf(`cp -a "$0" "$0_old" && cp -a %q %[1]q_old`, relayDirectory))
	f.ExecPrimary(t, "UPDATE counter SET value = 1")
	lost, unbounded := f.connect(t), f.connect(t, "options=-c slipstream.max_staleness=off")
	pgtest.WaitUntil(t, "the client has read the update", func() bool { return lost.query("SELECT value FROM counter") == "1 I" })
	unbounded.expect("SELECT value FROM counter", "1 I")
	f.relayLinks[0].refuse()
	f.restartPrimary(t, fmt.Sprintf(`rm -r "$0" %q && mv "$0_old" "$0" && mv %[1]q_old %[1]q`, relayDirectory))
	f.ExecPrimary(t, "INSERT INTO item SELECT id, 'new' FROM generate_series(1001, 20000) id")
	f.relayLinks[1].heal()
	f.useOnly(t, 1)
	f.connect(t, "options=-c slipstream.max_staleness=0").expect("SELECT value, (SELECT count(*) FROM item) FROM counter", "0 20000 I")
	lost.expectLostHistory()
	kept.expect("SELECT value FROM counter", "0 I")

	// The replica still tells the two histories apart after a restart without a relay.
	f.relayLinks[1].refuse()
	testsupport.RequireNoError(t, errors.Join(f.Replicas[1].Stop(), f.Replicas[1].Start()))
	f.waitForRoute(t, 1, admin.RouteStale)
	unbounded.expect("SELECT value FROM counter", "!72000 I")
	kept.expect("SET slipstream.max_staleness = off; SELECT value FROM counter", "0 I")
}

// TestRestoredPrimary reuses positions on one timeline.
func TestRestoredPrimary(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{})
	f.restartPrimary(t, `cp -a "$0" "$0_old"`)
	f.ExecPrimary(t, "UPDATE counter SET value = 1; UPDATE item SET name = 'lost'")
	f.WaitUntilCaughtUp(t)
	lost, idle := f.connect(t), f.connect(t)
	lost.expect("SELECT value FROM counter", "1 I")
	idle.expect("SELECT value FROM counter", "1 I")
	emptyReplica := func() {
		node := f.Replicas[1]
		testsupport.RequireNoError(t, errors.Join(node.Stop(), node.RemoveMemoryFiles(), os.RemoveAll(node.DataDirectory)))
	}

	// A seed alone ends no session.
	emptyReplica()
	testsupport.RequireNoError(t, f.Replicas[1].Start())
	f.WaitUntilCaughtUp(t)
	f.addRoute(t, 1)
	f.waitForRoute(t, 0, admin.RouteServing)
	f.waitUntilFreshAfter(t, 0, time.Now())
	f.useOnly(t, 1)
	idle.expect("SELECT value FROM counter", "1 I")

	// This replica does not notice the restore.
	emptyReplica()
	f.restartPrimary(t, `rm -r "$0" && mv "$0_old" "$0"`)
	testsupport.RequireNoError(t, f.Replicas[1].Start())
	f.ExecPrimary(t, "INSERT INTO item SELECT id, 'new' FROM generate_series(1001, 20000) id")
	f.CompareTables(t)
	lost.expectLostHistory()
	f.connect(t).expect("SELECT value FROM counter", "0 I")
}
