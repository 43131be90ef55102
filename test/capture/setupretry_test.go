package capture

import (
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
