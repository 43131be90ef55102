package capture

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSetupIsRepeatedAfterALockConflict(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: ledgerFixture})
	blocker := c.ConnectPrimary(t)
	const writerSQL = "SELECT xmin::text FROM slipstream.installation"
	pgtest.Exec(t, blocker, "BEGIN; LOCK slipstream.installation IN SHARE MODE")
	initialWriter := pgtest.QueryValue[string](t, blocker, writerSQL)
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	pgtest.WaitUntil(t, "the set-up has failed", func() bool {
		log, _ := os.ReadFile(c.Relays[0].LogPath())
		return strings.Contains(string(log), "cannot check or set up")
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	pgtest.WaitUntil(t, "the relay has repeated the set-up", func() bool { return pgtest.QueryValue[string](t, blocker, writerSQL) != initialWriter })
	c.CompareTables(t)
}

func TestRelayIsNotReadyWithoutSetupOrHeartbeat(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1})
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; LOCK slipstream.installation, slipstream.heartbeat IN SHARE MODE")
	testsupport.RequireNoError(t, c.Relays[0].Start())
	pgtest.WaitUntil(t, "/readyz names the set-up", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Relays[0].AdminURL()+"/readyz", nil)
		testsupport.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			t.Fatal("/readyz has succeeded before the set-up and the first heartbeat")
		}
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), "pg_dump")
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	c.AwaitReady(t)
}

func TestSetupIsRepeatedAfterAnyError(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1})
	conn := c.ConnectPrimary(t)
	testsupport.RequireNoError(t, c.Relays[0].Stop())
	const writerSQL = "SELECT xmin::text FROM slipstream.installation"
	initialWriter := pgtest.QueryValue[string](t, conn, writerSQL)
	pgtest.Exec(t, conn, "ALTER TABLE information_schema.slipstream_host_rules RENAME host_rules TO renamed")
	testsupport.RequireNoError(t, c.Relays[0].Start())
	pgtest.WaitUntil(t, "the set-up has failed", func() bool {
		log, _ := os.ReadFile(c.Relays[0].LogPath())
		return strings.Contains(string(log), "cannot check or set up")
	})
	pgtest.Exec(t, conn, "ALTER TABLE information_schema.slipstream_host_rules RENAME renamed TO host_rules")
	pgtest.WaitUntil(t, "the relay has repeated the set-up", func() bool { return pgtest.QueryValue[string](t, conn, writerSQL) != initialWriter })
	c.AwaitReady(t)
}
