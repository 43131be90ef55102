package cluster_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// startProgram runs a command with only the given environment. stop sends SIGINT and fails the test unless the exit is clean.
func startProgram(t *testing.T, environment, arguments []string) (exited <-chan struct{}, stop func()) {
	t.Helper()
	logFile, err := os.CreateTemp(t.TempDir(), "log")
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env, command.Stdout, command.Stderr = "/", append([]string{}, environment...), logFile, logFile
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	finished := make(chan struct{})
	go func() {
		err = command.Wait()
		close(finished)
	}()
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGINT)
		<-finished
		if err != nil {
			t.Errorf("%s: %v\n%s", arguments[1], err, cluster.ReadLogTail(logFile.Name(), 4000))
		}
	})
	t.Cleanup(stop)
	return finished, stop
}

func startClusterCommand(t *testing.T, directory string, environment []string, flags ...string) (manifest cluster.Manifest, stop func()) {
	t.Helper()
	installation, err := postgres.Find("")
	if err != nil {
		t.Fatal(err)
	}
	arguments := []string{clustertest.BuildExecutable(t), "cluster", "--data-dir", directory, "--pg-bin", installation.BinDirectory}
	exited, stop := startProgram(t, environment, append(arguments, flags...))
	pgtest.WaitUntil(t, "cluster.json exists", func() bool {
		select {
		case <-exited:
			t.Fatal("the cluster command exited")
		default:
		}
		manifest, err = cluster.ReadManifest(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
		return err == nil
	})
	return manifest, stop
}

// runPsql returns the output of psql, run with an empty environment.
func runPsql(t *testing.T, dsn, sql string) string {
	t.Helper()
	installation, err := postgres.Find("")
	if err != nil {
		t.Fatal(err)
	}
	command := exec.Command(installation.GetProgramPath("psql"), "--no-psqlrc", "--no-password", "--no-align", "--tuples-only", "--command", sql, dsn)
	command.Env = []string{}
	output, _ := command.CombinedOutput()
	return strings.TrimSpace(string(output))
}

func waitForOutput(t *testing.T, dsn, sql, expected string) {
	t.Helper()
	pgtest.WaitUntil(t, fmt.Sprintf("%s prints %s", sql, expected), func() bool { return runPsql(t, dsn, sql) == expected })
}

func killNode(t *testing.T, node cluster.NodeEntry) {
	t.Helper()
	if err := syscall.Kill(node.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	pgtest.WaitUntil(t, "the killed node is gone", func() bool { return syscall.Kill(node.PID, 0) != nil })
}

func TestClusterCommandWithOwnPrimary(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	manifest, stop := startClusterCommand(t, directory, nil, "--replicas", "2", "--relays", "2")
	if len(manifest.Relays) != 2 || len(manifest.Replicas) != 2 {
		t.Fatalf("the manifest has %d relays and %d replicas, expected 2 of each", len(manifest.Relays), len(manifest.Replicas))
	}

	primaryURL, err := url.Parse(manifest.Primary.DSN)
	if err != nil {
		t.Fatal(err)
	}
	password, _ := primaryURL.User.Password()
	for _, node := range slices.Concat(manifest.Relays, manifest.Replicas) {
		commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
		if err != nil || string(commandLine) != strings.Join(node.Command, "\x00")+"\x00" || strings.Contains(string(commandLine), password) {
			t.Errorf("process %d runs %q (%v), expected %q and no password", node.PID, commandLine, err, node.Command)
		}
	}
	primaryURL.User = url.UserPassword(primaryURL.User.Username(), "incorrect")
	if _, err := pgx.Connect(t.Context(), primaryURL.String()); err == nil || !strings.Contains(err.Error(), "28P01") {
		t.Errorf("connecting with an incorrect password returned %v, expected SQLSTATE 28P01", err)
	}
	getRelayList := func(node cluster.NodeEntry) []string {
		return strings.Split(node.Command[slices.Index(node.Command, "--relay")+1], ",")
	}
	if first, second := getRelayList(manifest.Replicas[0]), getRelayList(manifest.Replicas[1]); len(first) != 2 || !slices.Equal(second, []string{first[1], first[0]}) {
		t.Errorf("the replicas list the relays %v and %v, expected both relays in rotated order", first, second)
	}

	runPsql(t, manifest.Primary.DSN, "CREATE TABLE item (id integer PRIMARY KEY); INSERT INTO item VALUES (1)")
	waitForOutput(t, manifest.Replicas[0].DSN, "SELECT sum(id) FROM item", "1")
	killNode(t, manifest.Replicas[0])
	runPsql(t, manifest.Primary.DSN, "INSERT INTO item VALUES (2)")
	waitForOutput(t, manifest.Replicas[1].DSN, "SELECT sum(id) FROM item", "3")
	if _, err := admin.GetStatus[admin.ReplicaStatus](t.Context(), manifest.Replicas[0].AdminURL); err == nil {
		t.Fatal("the killed replica was restarted")
	}
	_, stopReplica := startProgram(t, nil, manifest.Replicas[0].Command)
	waitForOutput(t, manifest.Replicas[0].DSN, "SELECT sum(id) FROM item", "3")
	stopReplica()

	stop()
	if _, err := os.Stat(filepath.Join(directory, cluster.ManifestFileName)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after the shutdown cluster.json gives %v, expected it to be removed", err)
	}
	manifest, _ = startClusterCommand(t, directory, nil, "--replicas", "2", "--relays", "2")
	for _, replica := range manifest.Replicas {
		waitForOutput(t, replica.DSN, "SELECT sum(id) FROM item", "3")
		if status, err := admin.GetStatus[admin.ReplicaStatus](t.Context(), replica.AdminURL); err != nil || status.SeedCount != 0 {
			t.Errorf("on its existing directory a replica seeded %d times (%v), expected none", status.SeedCount, err)
		}
	}
}

func TestClusterCommandWithPasswordlessPrimary(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, primary.Open(t), `CREATE ROLE owner; CREATE SCHEMA private AUTHORIZATION owner; SET ROLE owner;
		CREATE TABLE private.item (id integer PRIMARY KEY); INSERT INTO private.item VALUES (1); ALTER TABLE private.item ENABLE ROW LEVEL SECURITY`)
	// The port comes from the environment, which the restarted relay does not have.
	manifest, _ := startClusterCommand(t, t.TempDir(), []string{fmt.Sprintf("PGPORT=%d", primary.Port())},
		"--replicas", "1", "--primary", "host=127.0.0.1 user=postgres dbname="+pgtest.Database)
	waitForOutput(t, manifest.Replicas[0].DSN, "SELECT sum(id) FROM private.item", "1")

	if primaryConfig, err := pgx.ParseConfig(manifest.Primary.DSN); err != nil || int(primaryConfig.Port) != primary.Port() {
		t.Fatalf("the primary's DSN %q (%v) lacks port %d", manifest.Primary.DSN, err, primary.Port())
	}
	killNode(t, manifest.Relays[0])
	runPsql(t, manifest.Primary.DSN, "INSERT INTO private.item VALUES (2)")
	startProgram(t, nil, manifest.Relays[0].Command)
	waitForOutput(t, manifest.Replicas[0].DSN, "SELECT sum(id) FROM private.item", "3")
}

func TestWaitUntilReadyReportsExitWithLog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaArguments: []string{"--no-such-flag"}, SkipReadyWait: true})
	if err := c.WaitUntilReady(t.Context()); err == nil || !strings.Contains(err.Error(), "replica-0 exited") || !strings.Contains(err.Error(), "no-such-flag") {
		t.Errorf("WaitUntilReady returned %v, expected the replica's exit with its message", err)
	}
	if _, err := cluster.Start(t.Context(), cluster.Options{Directory: c.Directory}); err == nil || !strings.Contains(err.Error(), "locked") {
		t.Errorf("a second cluster on the directory returned %v, expected a lock error", err)
	}
}

func TestKillEndsInitdb(t *testing.T) {
	t.Parallel()
	installation, err := postgres.Find("")
	testsupport.RequireNoError(t, err)
	// The server's account cannot enter t.TempDir. This installation's initdb never finishes.
	binDirectory, err := os.MkdirTemp("", "slipstream-bin-")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(binDirectory) })
	testsupport.RequireNoError(t, errors.Join(os.Chmod(binDirectory, 0o755),
		os.WriteFile(filepath.Join(binDirectory, "postgres"), fmt.Appendf(nil, "#!/bin/sh\nexec %q \"$@\"\n", installation.GetProgramPath("postgres")), 0o755),
		os.WriteFile(filepath.Join(binDirectory, "initdb"), []byte("#!/bin/sh\nwhile sleep 0.1; do :; done\n"), 0o755)))
	c := clustertest.Start(t, clustertest.Options{SkipReadyWait: true, ReplicaArguments: []string{"--pg-bin", binDirectory}})
	var initdbID int
	pgtest.WaitUntil(t, "the replica runs initdb", func() bool {
		processes, _ := procfs.AllProcs()
		for _, process := range processes {
			if stat, err := process.Stat(); err == nil && stat.PPID == c.Replicas[0].PID() && stat.Comm == "initdb" {
				initdbID = stat.PID
			}
		}
		return initdbID != 0
	})
	if err := c.Kill(); err != nil {
		t.Fatal(err)
	}
	if process, err := procfs.NewProc(initdbID); err == nil {
		if stat, err := process.Stat(); err == nil && stat.State != "Z" && stat.State != "X" {
			t.Errorf("initdb (process %d) is in state %s after Kill", initdbID, stat.State)
		}
	}
}
