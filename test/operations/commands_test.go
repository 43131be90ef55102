package operations

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestDefaultStalenessServesReadsDuringOutage(t *testing.T) {
	t.Parallel()
	tokenPath := testsupport.WriteFile(t, "file", "0123456789abcdef0123456789abcdef\n")
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, ReplicaArguments: []string{"--admin-token-file", tokenPath}})
	if err := c.WriteManifest(); err != nil {
		t.Fatal(err)
	}
	override := func(value string) []string {
		return []string{"default-staleness", value, "--data-dir", c.Directory, "--admin-token-file", tokenPath}
	}
	dashboard, strict := c.ConnectReplica(t, 0), c.ConnectReplica(t, 0)
	pgtest.Exec(t, strict, "SET slipstream.max_staleness = '2s'")
	c.Primary.Kill()
	pgtest.WaitUntil(t, "the replica is stale", func() bool { return pgtest.GetSQLState(checkInvariant(dashboard)) == "72000" })
	expectOutput(t, []string{"status", "--data-dir", c.Directory}, 1, "stale", "reason:", "next action:")

	expectOutput(t, override("off")[:4], 1, "admin token is missing")
	expectOutput(t, override("banana"), 1, "invalid duration")
	expectOutput(t, override("30min"), 0, "30min")
	expectOutput(t, []string{"status", "--data-dir", c.Directory}, 1, "30min")
	if err := checkInvariant(dashboard); err != nil {
		t.Errorf("a read without a demand failed: %v", err)
	}
	if err := admin.CheckReady(t.Context(), c.Replicas[0].AdminURL()); err != nil {
		t.Errorf("a load balancer would not use the replica: %v", err)
	}
	if err := checkInvariant(strict); pgtest.GetSQLState(err) != "72000" {
		t.Errorf("a read with its own demand returned %v, expected SQLSTATE 72000", err)
	}
	expectOutput(t, override("reset"), 0, "built-in")
	if err := checkInvariant(dashboard); pgtest.GetSQLState(err) != "72000" {
		t.Errorf("a read after the reset returned %v, expected SQLSTATE 72000", err)
	}
}

func TestNodeLifecycle(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	relay, replica, dsnPath := c.Relays[0], c.Replicas[0], testsupport.WriteFile(t, "file", c.PrimaryDSN)

	t.Run("failure to start names the cause", func(t *testing.T) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		for _, role := range [][]string{{"relay"}, {"replica", "--relay", relay.ListenAddress}} {
			expectFailure := func(status int, text string, arguments ...string) {
				t.Helper()
				expectOutput(t, slices.Concat(role, []string{"--primary-file", dsnPath, "--data-dir", t.TempDir(),
					"--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0"}, arguments), status, text)
			}
			expectFailure(1, "address already in use", "--listen", listener.Addr().String())
			expectFailure(1, "address already in use", "--admin-listen", listener.Addr().String())
			if role[0] == "relay" {
				expectFailure(1, "locked by another", "--data-dir", relay.DataDirectory)
			} else {
				expectFailure(1, "locked by another", "--data-dir", replica.DataDirectory)
				expectFailure(2, "/nonexistent", "--pg-bin", "/nonexistent")
			}
		}
	})

	t.Run("SIGTERM stops nodes and teardown cleans the primary", func(t *testing.T) {
		expectOutput(t, []string{"preflight", "--primary-file", dsnPath}, 0, "is ready")
		expectOutput(t, []string{"preflight", "--sql"}, 0, "CREATE EVENT TRIGGER")
		if err := errors.Join(replica.Stop(), relay.Stop()); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(replica.StoreDirectory(), "data", "postmaster.pid")); err == nil {
			t.Error("the store was not shut down")
		}
		if report := runJSON[setup.TeardownReport](t, 0, "teardown", "--primary-file", dsnPath); !report.DroppedSchema || len(report.DroppedSlots) != 1 {
			t.Errorf("teardown reported %+v", report)
		}
		expectOutput(t, []string{"teardown", "--primary-file", dsnPath}, 0, "holds nothing")
	})
}

func TestPreflightNamesProblemAndFix(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	expectOutput(t, []string{"preflight", "--primary", server.TCPDSN()}, 1, "wal_level", "fix:", "is not ready")
}
