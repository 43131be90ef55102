package seeding

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// startWithMissingTable returns a cluster whose stopped replica copies the table at its next start.
func startWithMissingTable(t *testing.T, name, creationSQL string) testCluster {
	c := startCluster(t, clustertest.Options{Fixture: creationSQL, ReplicaArguments: []string{"--exclude-table=public." + name}})
	replica := c.Replicas[0]
	c.require(replica.Stop())
	replica.Arguments = slices.DeleteFunc(slices.Clone(replica.Arguments), func(argument string) bool { return strings.HasPrefix(argument, "--exclude-table") })
	return c
}

func TestTableCopyResumes(t *testing.T) {
	t.Parallel()
	c := startWithMissingTable(t, "accounts", accountsSQL)
	replica := c.Replicas[0]
	stopWriter := c.startWriter(writeAccountsSQL)

	c.runUntilCrash(replica, crashpoint.AfterRange+":2", crashpoint.MidRepair+":2")
	c.require(c.Relays[0].Restart())
	c.runUntilCrash(replica, crashpoint.AfterRange, crashpoint.AfterIndexBuild)
	stopWriter()
	c.require(replica.Start())
	c.CompareTables(t)
	c.expectLogLines(replica, 0, tableRestartMessage)
	c.expectAnyLogLine(replica, repairMessage, "public.accounts")
	// The copy has built the index itself, and not left it to the background.
	c.expectLogLines(replica, 0, "built an index")
	c.expectIntactAccounts(0)
}

func TestCopyOfKeylessTableResumesUnlessItIsWritten(t *testing.T) {
	t.Parallel()
	c := startWithMissingTable(t, "events", `CREATE TABLE events (kind int, padding text); ALTER TABLE events REPLICA IDENTITY FULL;
		INSERT INTO events SELECT i % 3, repeat('p', 1000) FROM generate_series(1, 2000) i`)
	replica := c.Replicas[0]
	// A range commits asynchronously, so it survives for certain only if the store completes the shutdown that the crash begins.
	c.startWithCrashPoint(replica, crashpoint.AfterRange)
	pgtest.WaitUntil(t, "the replica has crashed and its store has shut down", func() bool {
		if replica.IsRunning() {
			return false
		}
		_, err := os.Stat(filepath.Join(replica.StoreDirectory(), "data", "postmaster.pid"))
		return errors.Is(err, fs.ErrNotExist)
	})
	c.runUntilCrash(replica, crashpoint.AfterIndexBuild)
	c.expectAnyLogLine(replica, repairMessage, "public.events")
	c.expectLogLines(replica, 0, tableRestartMessage)

	c.ExecPrimary(t, "DELETE FROM events WHERE ctid = '(0,1)'; INSERT INTO events VALUES (2, repeat('p', 1000))")
	c.require(replica.Start())
	c.CompareTables(t)
	var restartErr error
	if c.countLogLines(replica, tableRestartMessage) > 0 {
		restartErr = errors.New(tableRestartMessage)
	}
	testsupport.ExpectKnownIssue(t, "Some tables are copied again after an interruption", tableRestartMessage, restartErr)
}

func TestCopyRepairsNoTableThatItHasNotBegun(t *testing.T) {
	t.Parallel()
	c := startWithMissingTable(t, "*", accountsSQL+`
		CREATE TABLE smaller AS SELECT id, padding FROM accounts LIMIT 2000; ALTER TABLE smaller REPLICA IDENTITY FULL`)
	replica := c.Replicas[0]
	c.require(replica.Start())
	c.CompareTables(t)
	c.expectAnyLogLine(replica, resumptionMessage, "public.accounts")
	c.expectLogLines(replica, 0, resumptionMessage, "public.smaller")
}
