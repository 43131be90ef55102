package schema

import (
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// A restart can load other libraries, and the rows that they compute precede the description of their versions in the WAL.
func TestCommitAfterARestartAwaitsTheLibraryVersions(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: "CREATE TABLE item (id int PRIMARY KEY)"})
		c.ExecPrimary(t, "INSERT INTO item VALUES (1)")
		pgtest.WaitUntil(t, "the relay has saved the roles' hash", func() bool { // Without it, a mark for roles would hide the row.
			c.ExecPrimary(t, "UPDATE item SET id = id")
			hash, _ := os.ReadFile(filepath.Join(c.Relays[0].DataDirectory, "source", "role-hash.json"))
			return source == "wal" || len(hash) > len(`""`+"\n")
		})
		c.WaitUntilCaughtUp(t)
		reader, store := connectReplica(t, c), c.ConnectStore(t, 0)
		testsupport.RequireNoError(t, c.Relays[0].Stop())
		c.Primary.Stop()
		testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
		blocker := c.ConnectPrimary(t) // The capture of the versions updates this row.
		pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.server_configuration FOR UPDATE")
		pgtest.Exec(t, c.ConnectPrimary(t), "INSERT INTO item VALUES (2)")
		testsupport.RequireNoError(t, c.Relays[0].Start())

		const countSQL = "SELECT count(*) FROM item"
		pgtest.WaitUntil(t, "the store has the row", func() bool { return pgtest.QueryValue[int](t, store, countSQL) == 2 })
		observer, waitStartTimes := c.ConnectPrimary(t), map[string]bool{}
		pgtest.WaitUntil(t, "several captures have waited", func() bool {
			waitStartTimes[pgtest.QueryValue[string](t, observer, "SELECT concat(max(waitstart)) FROM pg_locks")] = true
			return len(waitStartTimes) > 5
		})
		if count := pgtest.QueryValue[int](t, reader, countSQL); count != 1 {
			t.Errorf("the replica shows %d rows before it has the primary's versions, expected 1", count)
		}

		c.Relays[0].Kill() // The next process has not decoded the marked commit.
		pgtest.Exec(t, blocker, "ROLLBACK")
		testsupport.RequireNoError(t, c.Relays[0].Start())
		c.CompareTables(t)
	})
}
