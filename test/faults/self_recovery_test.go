package faults_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

const itemFixture = "CREATE TABLE item (id serial PRIMARY KEY, body text)"

// replaceWithFIFO makes each reader of path sleep in read(2) until the test ends. After restore, new readers get the file.
func replaceWithFIFO(t *testing.T, path string) (restore func()) {
	t.Helper()
	testsupport.RequireNoError(t, errors.Join(os.Rename(path, path+".saved"), syscall.Mkfifo(path, 0), os.Chmod(path, 0o666)))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	return func() { testsupport.RequireNoError(t, os.Rename(path+".saved", path)) }
}

func TestReplicaRecoversFromAnUnresponsiveStoreWithoutASeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, StoreMedium: storefiles.Disk})
	replica := c.Replicas[0]
	var before admin.ReplicaStatus
	for _, fault := range []struct {
		name   string
		inject func()
	}{
		{"the removal of the socket's directory", func() {
			testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(replica.StoreDirectory(), "socket")))
		}},
		{"that removal beside a failure of apply", func() {
			store := c.ConnectStore(t, 0)
			testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(replica.StoreDirectory(), "socket")))
			_, _ = store.Exec(t.Context(), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'slipstream-%'") // The probe can be first.
		}},
		{"a smart shutdown", func() { testsupport.RequireNoError(t, syscall.Kill(before.StorePID, syscall.SIGTERM)) }},
		{"a hang of the postmaster", func() {
			replaceWithFIFO(t, filepath.Join(replica.StoreDirectory(), "data/pg_hba.conf")) // The next start replaces it.
			testsupport.RequireNoError(t, syscall.Kill(before.StorePID, syscall.SIGHUP))
		}},
		{"a hang of the startup process", func() {
			testsupport.RequireNoError(t, replica.Stop())
			restore := replaceWithFIFO(t, filepath.Join(replica.StoreDirectory(), "data/pg_logical/replorigin_checkpoint"))
			testsupport.RequireNoError(t, replica.Start())
			pgtest.WaitUntil(t, "the watchdog has cancelled the start", func() bool { return c.GetReplicaStatus(t, 0).WatchdogResolutions > 0 })
			restore()
			before.SeedCount = 0
		}},
	} {
		before = c.GetReplicaStatus(t, 0)
		fault.inject()
		pgtest.WaitUntil(t, "the store has restarted after "+fault.name, func() bool {
			pid := c.GetReplicaStatus(t, 0).StorePID
			return pid != 0 && pid != before.StorePID
		})
		c.ExecPrimary(t, "INSERT INTO item DEFAULT VALUES")
		c.CompareTables(t)
		if after := c.GetReplicaStatus(t, 0); after.SeedCount != before.SeedCount {
			t.Fatalf("%s caused a seed: %s", fault.name, after.SeedReason)
		}
	}
}

func TestReplicaIsNotReadyWhileItsStoreRefusesLogins(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture})
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, "ALTER ROLE ALL SET session_preload_libraries = missing_library")
	pgtest.WaitUntil(t, "the status names the library", func() bool { return strings.Contains(c.GetReplicaStatus(t, 0).Reason, "missing_library") })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Replicas[0].AdminURL()+"/readyz", nil)
	testsupport.RequireNoError(t, err)
	pgtest.WaitUntil(t, "/readyz fails", func() bool {
		response, err := http.DefaultClient.Do(request)
		testsupport.RequireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode != http.StatusOK
	})
}

func TestStalledFlushDoesNotStopTheDurablePosition(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, StoreMedium: storefiles.Disk})
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, "BEGIN")
	pgtest.WaitUntil(t, "a row that the flush will delete is locked", func() bool {
		return pgtest.QueryValue[int](t, store, "SELECT count(*) FROM (SELECT FROM slipstream.progress ORDER BY position DESC LIMIT 1 FOR KEY SHARE) locked") > 0
	})
	c.WaitUntilCaughtUp(t)
	visible := c.GetReplicaStatus(t, 0).VisibleLSN
	pgtest.WaitUntil(t, "a later position is durable", func() bool { return c.GetReplicaStatus(t, 0).DurableLSN > visible })
}

func TestRelayStartsANewLogIfItsWALIsMissing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: itemFixture, ReplicaCount: -1})
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	conn := c.ConnectPrimary(t)
	var segments []string
	for range 3 {
		pgtest.Exec(t, conn, "INSERT INTO item DEFAULT VALUES")
		segments = append(segments, pgtest.QueryValue[string](t, conn, "SELECT pg_walfile_name(pg_switch_wal())"))
	}
	pgtest.Exec(t, conn, "CHECKPOINT")
	testsupport.RequireNoError(t, errors.Join(os.Remove(filepath.Join(c.Primary.DataDirectory(), "pg_wal", segments[1])), c.Relays[0].Start()))
	pgtest.WaitUntil(t, "the relay streams into a new log", func() bool {
		status := c.GetRelayStatus(t, 0)
		return status.LogRestarts > 0 && status.State == admin.RelayStreaming
	})
}

func TestRelayReconnectsWithOneFreeWALSender(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, PrimarySettings: map[string]string{"max_wal_senders": "4"}})
	c.ExecPrimary(t, "INSERT INTO item DEFAULT VALUES")
	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO item DEFAULT VALUES") // The WAL decoder has to read this again.
	c.WaitUntilCaughtUp(t)
	for range 3 {
		pgtest.WaitUntil(t, "another client has a walsender", func() bool {
			conn, err := primary.ConnectReplication(t.Context(), c.PrimaryDSN, false)
			if err == nil {
				t.Cleanup(func() { primary.Close(conn) })
			}
			return err == nil
		})
	}
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	pgtest.Exec(t, writer, "COMMIT")
	c.CompareTables(t)
	if status := c.GetRelayStatus(t, 0); status.LogRestarts > 0 {
		t.Errorf("the relay has started a new log: %+v", status)
	}
}

func TestRelayStartsAgainAfterItsDirectoryWasEmptiedWhileItRan(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, testEmptiedRelayDirectory)
}

func testEmptiedRelayDirectory(t *testing.T, source string) {
	c := clustertest.Start(t, clustertest.Options{Source: source, ReplicaCount: -1})
	relay, destination := c.Relays[0], t.TempDir()
	entries, err := os.ReadDir(relay.DataDirectory)
	testsupport.RequireNoError(t, errors.Join(err, relay.Signal(syscall.SIGSTOP)))
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(relay.DataDirectory, entry.Name()), filepath.Join(destination, entry.Name())); !os.IsNotExist(err) {
			testsupport.RequireNoError(t, err)
		}
	}
	testsupport.RequireNoError(t, relay.Signal(syscall.SIGCONT))
	// A pgoutput relay saves no checkpoint, and so notices the loss only at the end of its segment.
	pattern := map[string]string{"wal": "log/*", "pgoutput": "format.json"}[source]
	pgtest.WaitUntil(t, "the relay has written "+pattern, func() bool {
		paths, _ := filepath.Glob(filepath.Join(relay.DataDirectory, pattern))
		return len(paths) > 0
	})
	relay.Kill()
	testsupport.RequireNoError(t, relay.Start())
	c.AwaitReady(t)
}

func TestApplyContinuesAfterTheSpillDirectoryWasRemoved(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, ReplicaArguments: []string{"--queue-bytes=1MiB"}})
	testsupport.RequireNoError(t, os.Remove(filepath.Join(c.Replicas[0].DataDirectory, "spill")))
	c.ExecPrimary(t, "INSERT INTO item (body) SELECT repeat(md5(n::text), 30) FROM generate_series(1, 10000) n")
	c.CompareTables(t)
}
