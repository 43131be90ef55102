package operations

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/loopback"
	"slipstream/internal/postgres/pgtest"
)

func TestCommandsFindReplicasThatAreNotSubscribed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture})
	relayURL := c.Relays[0].AdminURL()
	migration := c.ConnectPrimary(t)
	pgtest.Exec(t, migration, "BEGIN; CREATE TABLE added (id int PRIMARY KEY)") // A seed waits for it.
	restartWithEmptyDisk(t, c.Replicas[0])
	observer := c.ConnectPrimary(t)
	pgtest.WaitUntil(t, "the seed creates a slot", func() bool { return pgtest.QueryValue[bool](t, observer, hasTemporarySlotSQL) })
	pgtest.WaitUntil(t, "status lists the seeding replica", func() bool {
		return strings.Contains(runSlipstream(t, "status", "--admin-url", relayURL).stdout, "seeding")
	})
	pgtest.Exec(t, migration, "COMMIT")
	c.AwaitReady(t)

	c.Primary.Stop()
	pgtest.WaitUntil(t, "the relay has refused the replica", func() bool {
		status := c.GetRelayStatus(t, 0)
		return len(status.Subscribers) == 0 && len(status.FollowerURLs) == 1
	})
	expectOutput(t, []string{"default-staleness", "30min", "--admin-url", relayURL}, 0, "30min")
	pgtest.Exec(t, c.ConnectReplica(t, 0), "TABLE added")
}

// startMockReplica serves status, fails every other request with failureCode, and counts those.
func startMockReplica(t *testing.T, status admin.ReplicaStatus, failureCode int, requestCount *atomic.Int32) string {
	status.Role, status.State = "replica", admin.ReplicaServing
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			_ = json.NewEncoder(response).Encode(status)
			return
		}
		requestCount.Add(1)
		http.Error(response, "failed", failureCode)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestResyncStopsAtAReplicaThatMayBeCopying(t *testing.T) {
	t.Parallel()
	for failureCode, expectedCount := range map[int]int32{http.StatusServiceUnavailable: 1, http.StatusBadRequest: 2} {
		var requestCount atomic.Int32
		expectOutput(t, []string{"resync", "item", "--admin-url", startMockReplica(t, admin.ReplicaStatus{}, failureCode, &requestCount),
			"--admin-url", startMockReplica(t, admin.ReplicaStatus{}, failureCode, &requestCount)}, 1, "error: failed")
		if count := requestCount.Load(); count != expectedCount {
			t.Errorf("HTTP status %d: %d replicas got a request, expected %d", failureCode, count, expectedCount)
		}
	}
}

func TestStatusFailsForAnImageThatCannotBeWritten(t *testing.T) {
	t.Parallel()
	url := startMockReplica(t, admin.ReplicaStatus{StoreMedium: admin.MediumStatus{Kind: "memory", Error: "no space left"}}, 0, nil)
	expectOutput(t, []string{"status", "--admin-url", url}, 1, "no space left")
}

func TestTableNamesMatchAsUsersTypeThem(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil, "--encoding=LATIN1", "--locale=C")
	pgtest.Exec(t, clustertest.Connect(t, server.TCPDSN()+"&client_encoding=UTF8"), `CREATE TABLE U&"geh\00e4lter" (id int PRIMARY KEY); CREATE TABLE U&"auftr\00e4ge" (id int PRIMARY KEY, U&"gr\00f6sse" int);
		CREATE TABLE spaced (id int PRIMARY KEY); CREATE TABLE folded (id int PRIMARY KEY); CREATE INDEX U&"\00fcbrig" ON U&"auftr\00e4ge" (id DESC)`)
	c := clustertest.Start(t, clustertest.Options{
		PrimaryDSN:       server.TCPDSN(),
		ReplicaArguments: []string{"--exclude-table", "gehält*, spaced,PUBLIC.Folded", "--replica-index", "CREATE INDEX by_size ON aufträge (grösse)", "--exclude-index", "üb*"},
	})
	expectOutput(t, []string{"indexes", "--admin-url", c.Replicas[0].AdminURL()}, 0, "0 B  public.übrig", "ON aufträge (grösse)")
	reader := c.ConnectReplicaWithLongWait(t, 0)
	for _, table := range []string{`U&"geh\00e4lter"`, "spaced", "folded"} {
		if _, err := reader.Exec(t.Context(), "TABLE "+table); pgtest.GetSQLState(err) != "55000" {
			t.Errorf("TABLE %s returned %v, expected SQLSTATE 55000", table, err)
		}
	}
	pgtest.WaitUntil(t, "the replica has its own index", func() bool { return pgtest.QueryValue[bool](t, reader, "SELECT to_regclass('by_size') IS NOT NULL") })
	expectOutput(t, []string{"verify", "aufträge", "--admin-url", c.Replicas[0].AdminURL()}, 0, "1 of 1 tables are equal")
}

func TestBadValuesGiveExitStatusTwo(t *testing.T) {
	t.Parallel()
	missingPath := filepath.Join(t.TempDir(), "missing")
	for _, arguments := range [][]string{
		{"replica", "--store-setting=work_mem=abc"}, {"replica", "--store-setting=wal_level=logical"}, {"replica", "--replica-index=CREATE UNIQUE INDEX ON item (id)"},
		{"replica", "--hba-file=" + missingPath}, {"replica", "--tls-cert=" + missingPath}, {"replica", "--pg-bin=" + missingPath},
		{"replica", "--reader-password-file=" + missingPath}, {"replica", "--store-medium=memory", "--store-memory-dir=" + missingPath},
		{"relay", "--token-file=" + missingPath},
	} {
		if arguments[0] == "replica" {
			arguments = append(arguments, "--drain-delay=0", "--relay="+loopback.FormatAddress(pgtest.FindFreePort(t)))
		}
		arguments = append(arguments, "--data-dir="+t.TempDir(), "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--primary="+pgtest.FormatDSN(pgtest.FindFreePort(t)))
		if result := runSlipstream(t, arguments...); result.status != 2 || !strings.Contains(result.stderr, "invalid configuration") {
			t.Errorf("%q: %+v, expected exit status 2 and an invalid configuration", arguments, result)
		}
	}
}

func TestPreflightNeedsPLpgSQL(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, server.Open(t), "DROP EXTENSION plpgsql")
	expectOutput(t, []string{"preflight", "--primary", server.TCPDSN()}, 1, "CREATE EXTENSION plpgsql")
	expectOutput(t, []string{"preflight", "--primary", server.TCPDSN() + "&dbname=template1"}, 1, "template1 cannot be replicated")
}
