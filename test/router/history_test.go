package router

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	incrementCounter = "UPDATE counter SET value = value + 1 RETURNING value"
	readCounter      = "SELECT value FROM counter"
)

// waitForReadyStandby returns once a switchover needs no new log.
func (f *fleet) waitForReadyStandby(t *testing.T, relayIndex int) {
	t.Helper()
	pgtest.WaitUntil(t, "the relay's standby is ready", func() bool {
		standbys := f.GetRelayStatus(t, relayIndex).Standbys
		return len(standbys) == 1 && standbys[0].Ready
	})
}

// loseNextCommit stops the relay and the WAL writer, so that nothing flushes an asynchronous commit. The result crashes one process of primary.
func (f *fleet) loseNextCommit(t *testing.T, primary *pgtest.Server) (crash func()) {
	testsupport.RequireNoError(t, f.Relays[0].Stop())
	conn := primary.Open(t)
	pgtest.WaitUntil(t, "the relay's sessions have ended", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT count(*) = 0 FROM pg_stat_activity WHERE application_name = 'slipstream'")
	})
	pgtest.Exec(t, conn, "CHECKPOINT")
	var processID int
	pgtest.WaitUntil(t, "the WAL writer is stopped outside its locks", func() bool {
		processID = pgtest.QueryValue[int](t, conn, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'")
		testsupport.RequireNoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		if pgtest.QueryValue[bool](t, conn, "SELECT wait_event IS NOT DISTINCT FROM 'WalWriterMain' FROM pg_stat_activity WHERE pid = $1", processID) {
			return true
		}
		testsupport.RequireNoError(t, syscall.Kill(processID, syscall.SIGCONT))
		return false
	})
	return func() {
		testsupport.RequireNoError(t, syscall.Kill(processID, syscall.SIGKILL))
		pgtest.WaitUntil(t, "the crash has ended the backends", func() bool { return conn.Ping(t.Context()) != nil })
		pgtest.WaitUntil(t, "the primary has recovered", func() bool {
			return exec.Command(filepath.Join(primary.Installation().BinDirectory, "pg_isready"), "-d", primary.TCPDSN()).Run() == nil
		})
	}
}

// TestSessionsFollowTheRunsOfThePrimary has idle sessions whose last write each event keeps or loses.
func TestSessionsFollowTheRunsOfThePrimary(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	settings := map[string]string{"wal_keep_size": "1GB", "autovacuum": "off", "bgwriter_lru_maxpages": "0", "restart_after_crash": "on"}
	primary := pgtest.StartPrimary(t, settings)
	standby := primary.StartStandby(t, settings)
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture, Source: "wal",
		PrimaryDSN: pgtest.FormatDSN(primary.Port(), standby.Port()) + "&target_session_attrs=read-write"})
	synchronousCommit := "on"
	// The WAL after the commit leaves the session at a position that no commit has.
	write := func(c *client, expected int) {
		t.Helper()
		c.expect(fmt.Sprintf("BEGIN; SET LOCAL synchronous_commit = %s; %s; COMMIT; BEGIN; INSERT INTO event DEFAULT VALUES; ROLLBACK",
			synchronousCommit, incrementCounter), fmt.Sprint(expected, " I"))
		pgtest.WaitUntil(t, "the router has read the session's state", func() bool { return f.GetRouterStatus(t, 0).Primary.ActiveConnections == 0 })
	}
	kept, lostAtOnce, lostLater := f.connect(t), f.connect(t), f.connect(t)

	t.Log("a reset of the statistics is no crash")
	write(kept, 1)
	f.ExecPrimary(t, "SELECT pg_stat_reset_shared('archiver')")
	write(lostLater, 2)
	lostLater.expect(readCounter, "2 I")
	write(kept, 3)
	kept.expect(readCounter, "3 I")

	t.Log("a crash recovery keeps the postmaster")
	crash := f.loseNextCommit(t, primary)
	synchronousCommit = "off"
	for index, c := range []*client{lostAtOnce, lostLater} {
		write(c, 4+index)
	}
	crash()
	synchronousCommit = "on"
	testsupport.RequireNoError(t, f.Relays[0].Start())
	f.ExecPrimary(t, "INSERT INTO item SELECT id, 'new' FROM generate_series(1001, 20000) id")
	f.WaitUntilCaughtUp(t)
	kept.expect(readCounter, "3 I")
	lostAtOnce.expectLostHistory()

	t.Log("a switchover follows a write at once")
	f.waitForReadyStandby(t, 0)
	observer := primary.Open(t)
	pgtest.WaitUntil(t, "the standby has reconnected", func() bool {
		return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND application_name <> $1)",
			"slipstream_replication")
	})
	write(kept, 4)
	primary.Stop()
	standby.Promote(t)
	kept.expect(readCounter, "4 I")
	write(kept, 5)
	lostLater.expectLostHistory()
	if status := f.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

func TestSessionEndsWithoutAProofOfItsHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture}, "--connect-timeout", "10s")
	directories := []string{f.Primary.DataDirectory(), f.Relays[0].DataDirectory, f.Replicas[0].DataDirectory}
	restartMachine := func(script string) {
		testsupport.RequireNoError(t, errors.Join(f.Replicas[0].Stop(), f.Relays[0].Stop()))
		f.Primary.Stop()
		for _, directory := range directories {
			testsupport.RunProgram(t, exec.Command("sh", "-c", script, directory))
		}
		testsupport.RequireNoError(t, errors.Join(f.Primary.Start(t.Context()), f.Relays[0].Start(), f.Replicas[0].Start()))
	}
	restartMachine(`cp -a "$0" "$0_old"`)
	f.ExecPrimary(t, incrementCounter)
	f.WaitUntilCaughtUp(t)
	f.addRoute(t, 0)
	lost := f.connect(t)
	lost.expect(readCounter, "1 I")
	restartMachine(`rm -r "$0" && mv "$0_old" "$0"`)
	f.ExecPrimary(t, "INSERT INTO item SELECT id, 'new' FROM generate_series(1001, 20000) id")
	f.WaitUntilCaughtUp(t)
	f.addRoute(t, 0)
	lost.expectLostHistory()

	t.Log("a session that no replica can vouch for does not stay open without writing")
	unproven := f.connect(t)
	unproven.expect(readCounter, "0 I")
	testsupport.RequireNoError(t, f.Relays[0].Stop())
	f.Primary.Stop()
	testsupport.RequireNoError(t, f.Primary.Start(t.Context()))
	unproven.expect(incrementCounter, "!08007 closed")
}

func TestWriteWaitsForACommitThatAwaitsAStandby(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture, Source: "wal",
		PrimarySettings: map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local"}})
	conn, writer := f.ConnectPrimary(t), f.ConnectPrimary(t)
	for value, restartsRelay := range []bool{false, true} {
		commit := writer.PgConn().Exec(t.Context(), "SET synchronous_commit = on; "+incrementCounter)
		expected := fmt.Sprint(value+1, " I")
		direct := f.ConnectReplicaWithLongWait(t, 0)
		pgtest.Exec(t, direct, "SET slipstream.max_staleness = 0")
		pgtest.WaitUntil(t, "the replica has the commit", func() bool { return pgtest.QueryValue[int](t, direct, readCounter) == value+1 })
		if restartsRelay {
			testsupport.RequireNoError(t, f.Relays[0].Restart())
			pgtest.Exec(t, direct, readCounter)
		}
		c := f.connect(t)
		c.expect(readCounter, expected)
		c.sendQuery("BEGIN; " + readCounter + "; COMMIT")
		f.connect(t).expect("INSERT INTO event DEFAULT VALUES", "I") // It has read nothing, so it does not wait.
		pgtest.Exec(t, conn, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		testsupport.RequireNoError(t, commit.Close())
		c.expectResponse("a read on the primary after one on a replica", expected)
	}
}

// TestFormerPrimaryThatKeepsRunning promotes a standby that only relay 1 and the router reach. Replica 0 lists both relays,
// replica 1 only relay 1, and replica 2 only relay 0.
func TestFormerPrimaryThatKeepsRunning(t *testing.T) {
	t.Parallel()
	settings := map[string]string{"wal_keep_size": "1GB"}
	former := pgtest.StartPrimary(t, settings)
	successor := former.StartStandby(t, settings)
	standbyLink := startLink(t, "127.0.0.1:"+strconv.Itoa(successor.Port()))
	var relays []string
	f := startFleet(t, clustertest.Options{RoutesWrites: true, RelayCount: 2, ReplicaCount: 3, Fixture: writeFixture,
		PrimaryDSN: pgtest.FormatDSN(former.Port(), successor.Port()),
		ConfigureNode: func(config *cluster.NodeConfig) {
			switch config.Role {
			case cluster.RoleRelay:
				relays = append(relays, config.ListenAddress)
			case cluster.RoleReplica:
				config.RelayAddresses = [][]string{relays, relays[1:], relays[:1]}[config.Index]
			}
			if config.Name == "relay-0" || config.Name == "replica-2" {
				config.PrimaryDSN = strings.Replace(config.PrimaryDSN, "127.0.0.1:"+strconv.Itoa(successor.Port()), standbyLink.getAddress(), 1)
			}
		}})
	readFresh := func(index int, maxStaleness string) string {

		output, _ := exec.Command(filepath.Join(former.Installation().BinDirectory, "psql"), "-XqAt", f.Replicas[index].DSN(), "-c",
			"SET slipstream.wait_timeout = '1s'; SET slipstream.max_staleness = "+maxStaleness, "-c", "SELECT value, name FROM counter, item WHERE item.id = 1").Output()
		return strings.TrimSpace(string(output))
	}
	writeBoth := func(server *pgtest.Server, value int) {
		pgtest.Exec(t, server.Open(t), fmt.Sprintf("UPDATE counter SET value = %d; UPDATE item SET name = '%[1]d' WHERE id = 1", value))
	}
	standbyLink.refuse()
	successor.Promote(t)
	writeBoth(former, 1)
	writeBoth(successor, 2)
	f.PrimaryDSN = successor.TCPDSN()
	resync := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), "resync", "item", "--admin-url", f.Replicas[0].AdminURL())
	testsupport.StartProgram(t, resync)
	f.ExecPrimary(t, "INSERT INTO event SELECT generate_series(1, 50000)") // The successor passes the former primary's positions.

	for _, index := range []int{0, 1} {
		pgtest.WaitUntil(t, fmt.Sprintf("replica %d follows the successor", index), func() bool {
			actual := readFresh(index, "0")
			if actual == "1|2" || actual == "2|1" {
				t.Fatalf("replica %d has mixed two histories", index)
			}
			return actual == "2|2"
		})
	}
	pgtest.WaitUntil(t, "relay 0 has learned of the promotion from replica 0", func() bool {
		return strings.Contains(f.GetRelayStatus(t, 0).Reason, "reports timeline 2")
	})
	if actual := readFresh(2, "0"); actual != "" {
		t.Errorf("replica 2 serves %q as fresh", actual)
	}
	f.waitForRoute(t, 2, admin.RouteUnavailable)
	for value := 3; value < 10; value++ {
		f.connect(t).expect(incrementCounter, fmt.Sprint(value, " I"))
		f.connect(t, "options=-c slipstream.max_staleness=off").expect("SELECT value >= 2 FROM counter", "t I")
	}

	standbyLink.heal()
	f.CompareTables(t)
	if value := pgtest.QueryValue[int](t, former.Open(t), readCounter); value != 1 {
		t.Errorf("the former primary has the value %d", value)
	}
}

func TestRouterDoesNotWriteToAFormerPrimaryOfTheSameTimeline(t *testing.T) {
	t.Parallel()
	former := pgtest.StartPrimary(t, nil)
	present := former.StartStandby(t, nil)
	present.Stop()
	testsupport.RequireNoError(t, os.Remove(filepath.Join(present.DataDirectory(), "standby.signal")))
	former.Stop()
	testsupport.RequireNoError(t, present.Start(t.Context()))
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture, PrimaryDSN: present.TCPDSN(),
		ConfigureNode: func(config *cluster.NodeConfig) {
			if config.Role == cluster.RoleRouter {
				config.PrimaryDSN = pgtest.FormatDSN(former.Port(), present.Port())
			}
		}})
	testsupport.RequireNoError(t, former.Start(t.Context()))
	pgtest.Exec(t, former.Open(t), fixture+writeFixture)
	f.addRoute(t, 0)
	early, late := f.connect(t), f.connect(t)
	early.expect(incrementCounter, "1 I")
	present.Stop()
	f.waitForRoute(t, 0, admin.RouteStale)
	late.sendQuery(incrementCounter)
	pgtest.WaitUntil(t, "the router refuses the former primary", func() bool {
		return strings.Contains(f.GetRouterStatus(t, 0).Primary.Reason, "no replica follows it")
	})
	testsupport.RequireNoError(t, present.Start(t.Context()))
	late.expectResponse("the write during the restart", "2 I")
}

func TestRouterIgnoresAReplicaOfAnotherInstallation(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{})
	f.addRoute(t, 0)
	f.addRoute(t, 1)
	other := clustertest.Start(t, clustertest.Options{Fixture: fixture, ReplicaCount: -1})
	replica := f.Replicas[1]
	testsupport.RequireNoError(t, errors.Join(replica.Stop(), replica.RemoveMemoryFiles(), os.RemoveAll(replica.DataDirectory)))
	replica.PrimaryDSN, replica.RelayAddresses = other.PrimaryDSN, []string{other.Relays[0].ListenAddress}
	testsupport.RequireNoError(t, replica.Start())
	pgtest.WaitUntil(t, "the router has rejected the replica", func() bool {
		route := f.GetRouterStatus(t, 0).Replicas[1]
		return route.State == admin.RouteUnavailable && strings.Contains(route.Reason, "but the fleet has system")
	})
}
