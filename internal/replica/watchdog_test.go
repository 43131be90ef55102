package replica_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// findDescendant returns a descendant of parent whose command line matches pattern, or zero.
func findDescendant(parent int, pattern *regexp.Regexp) int {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(content)) {
			pid, _ := strconv.Atoi(field)
			if commandLine, _ := os.ReadFile("/proc/" + field + "/cmdline"); pattern.Match(commandLine) {
				return pid
			}
			if found := findDescendant(pid, pattern); found != 0 {
				return found
			}
		}
	}
	return 0
}

// waitForProcess polls often enough to find a process of the replica before it has done its work.
func waitForProcess(t *testing.T, c *clustertest.Cluster, pattern string) int {
	t.Helper()
	compiled := regexp.MustCompile(pattern)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Microsecond) {
		if pid := findDescendant(c.Replicas[0].PID(), compiled); pid != 0 {
			return pid
		}
	}
	t.Fatalf("the replica has no process that matches %q", pattern)
	return 0
}

func countInReplicaLog(t *testing.T, c *clustertest.Cluster, text string) int {
	t.Helper()
	log, err := os.ReadFile(c.Replicas[0].LogPath())
	requireNoError(t, err)
	return strings.Count(string(log), text)
}

func TestWatchdogCoversTheWholeLifeOfTheStore(t *testing.T) {
	t.Parallel()
	const continued, restarted = "stopped processes of the store", "restarting the store"
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id serial PRIMARY KEY)"})
	replica := c.Replicas[0]
	startEmptyReplica := func() {
		requireNoError(t, replica.Stop())
		requireNoError(t, os.RemoveAll(replica.DataDirectory))
		requireNoError(t, replica.Start())
	}
	// The replica is paused so that it starts its next store only after the present one has ended.
	crashStore := func() (nextPostmaster int) {
		requireNoError(t, replica.Signal(syscall.SIGSTOP))
		requireNoError(t, replica.KillStore())
		requireNoError(t, replica.Signal(syscall.SIGCONT))
		return waitForProcess(t, c, "cluster_name=")
	}
	for _, fault := range []struct {
		name, expectedAction string
		inject               func()
	}{
		{"stopped initdb", continued, func() {
			startEmptyReplica()
			requireNoError(t, syscall.Kill(waitForProcess(t, c, "initdb.--pgdata"), syscall.SIGSTOP))
		}},
		{"hung checkpointer in a seed", restarted, func() {
			startEmptyReplica()
			pgtest.HangProcess(t, waitForProcess(t, c, "checkpointer"))
		}},
		{"stopped postmaster after a crash", continued, func() { requireNoError(t, syscall.Kill(crashStore(), syscall.SIGSTOP)) }},
		{"hung postmaster after a crash", restarted, func() { pgtest.HangProcess(t, crashStore()) }},
		{"hung housekeeping session", restarted, func() {
			store, pid := c.ConnectStore(t, 0), 0
			pgtest.WaitUntil(t, "a session has flushed", func() bool {
				pid = pgtest.QueryValue[int](t, store, `SELECT coalesce(min(pid), 0) FROM pg_stat_activity WHERE query ~ 'pg_logical_emit_message' AND pid <> pg_backend_pid()`)
				return pid != 0
			})
			pgtest.HangProcess(t, pid)
		}},
		{"hung checkpointer at shutdown", restarted, func() {
			pgtest.HangProcess(t, waitForProcess(t, c, "checkpointer"))
			requireNoError(t, replica.Restart())
		}},
	} {
		actionCount := countInReplicaLog(t, c, fault.expectedAction)
		fault.inject()
		pgtest.WaitUntil(t, "the watchdog has resolved: "+fault.name, func() bool { return countInReplicaLog(t, c, fault.expectedAction) > actionCount })
		c.ExecPrimary(t, "INSERT INTO item DEFAULT VALUES")
		c.AwaitReady(t)
		c.CompareTables(t)
	}
	if count := countInReplicaLog(t, c, "the replica has to seed"); count != 3 {
		t.Errorf("the replica had to seed %d times; expected 3, once for each empty directory", count)
	}
}

func TestFailedHousekeepingNeitherStopsApplyNorSeeds(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY)"})
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, "ALTER VIEW pg_catalog.pg_stat_database RENAME checksum_failures TO renamed")
	pgtest.WaitUntil(t, "the inspection has failed", func() bool { return countInReplicaLog(t, c, "SQLSTATE 42703") > 0 })
	c.ExecPrimary(t, "INSERT INTO item VALUES (1)")
	c.CompareTables(t)
	pgtest.Exec(t, store, "ALTER VIEW pg_catalog.pg_stat_database RENAME renamed TO checksum_failures")
	c.ExecPrimary(t, "CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY)")
	pgtest.WaitUntil(t, "the inspection has resumed", func() bool { return len(c.GetReplicaStatus(t, 0).UnavailableTables) == 1 })
	if seedCount, stopCount := c.GetReplicaStatus(t, 0).SeedCount, countInReplicaLog(t, c, "apply stopped"); seedCount != 1 || stopCount != 0 {
		t.Errorf("%d seeds and %d stops of apply; expected 1 and 0", seedCount, stopCount)
	}
}
