package router

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const readCounterOnPrimary = "BEGIN; " + readCounter + "; COMMIT"

// startStalledFleet has a primary on which a commit with synchronous_commit = on waits until it is canceled.
func startStalledFleet(t *testing.T) *fleet {
	t.Helper()
	pgtest.RequireWALDecoder(t)
	settings := map[string]string{"synchronous_standby_names": "absent", "synchronous_commit": "local", "max_prepared_transactions": "2"}
	return startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, Fixture: writeFixture, Source: "wal", PrimarySettings: settings},
		"--connect-timeout", "10s")
}

// waitForReplicaCondition returns once a read that follows a new heartbeat returns true.
func (f *fleet) waitForReplicaCondition(t *testing.T, condition string) {
	t.Helper()
	direct := f.ConnectReplicaWithLongWait(t, 0)
	pgtest.Exec(t, direct, "SET slipstream.max_staleness = 0")
	pgtest.WaitUntil(t, condition, func() bool { return pgtest.QueryValue[bool](t, direct, condition) })
}

// startHiddenCommit returns once the replica meets condition. The result ends the commit's wait for the standby.
// If isPrepared is set, the relay finds no transaction ID in pg_stat_activity.
func (f *fleet) startHiddenCommit(t *testing.T, write, condition string, isPrepared bool) (release func()) {
	t.Helper()
	writer := f.ConnectPrimary(t)
	if isPrepared {
		pgtest.Exec(t, writer, "BEGIN; "+write+"; PREPARE TRANSACTION 'hidden'")
		write = "COMMIT PREPARED 'hidden'"
	}
	pgtest.Exec(t, writer, "SET synchronous_commit = on")
	commit := writer.PgConn().Exec(t.Context(), write)
	f.waitForReplicaCondition(t, condition)
	return func() {
		f.ExecPrimary(t, fmt.Sprintf("SELECT pg_cancel_backend(%d)", writer.PgConn().PID()))
		testsupport.RequireNoError(t, commit.Close())
	}
}

func TestRestartedRelayKnowsEveryCommitThatAwaitsAStandby(t *testing.T) {
	t.Parallel()
	f := startStalledFleet(t)
	releaseFirst := f.startHiddenCommit(t, "INSERT INTO event DEFAULT VALUES", "SELECT EXISTS (SELECT FROM event)", false)
	releaseSecond := f.startHiddenCommit(t, incrementCounter, "SELECT value = 1 FROM counter", true)
	f.waitForReplicaCondition(t, "SELECT true")
	c := f.connect(t)
	c.expect(readCounter, "1 I")

	// The reset gives the relay and the session another run.
	testsupport.RequireNoError(t, f.Relays[0].Stop())
	releaseFirst()
	f.ExecPrimary(t, "SELECT pg_stat_reset_shared('archiver')")
	testsupport.RequireNoError(t, f.Relays[0].Start())
	f.waitForReplicaCondition(t, "SELECT true")
	c.expect(readCounterOnPrimary, "!57P03 I")
	releaseSecond()
	c.expect(readCounterOnPrimary, "1 I")
}

// TestRelayFindsACommitThatItsFileLacks has the state of a relay whose log has begun after the commit.
func TestRelayFindsACommitThatItsFileLacks(t *testing.T) {
	t.Parallel()
	f := startStalledFleet(t)
	readAfterRestart := func(t *testing.T, value int, isPrepared bool) string {
		defer f.startHiddenCommit(t, incrementCounter, fmt.Sprintf("SELECT value = %d FROM counter", value), isPrepared)()
		relay := f.Relays[0]
		testsupport.RequireNoError(t, errors.Join(relay.Stop(), os.Remove(filepath.Join(relay.DataDirectory, "hidden.json")), relay.Start()))
		f.waitForReplicaCondition(t, "SELECT true")
		c := f.connect(t)
		c.expect(readCounter, fmt.Sprint(value, " I"))
		return c.query(readCounterOnPrimary)
	}
	if response := readAfterRestart(t, 1, false); response != "!57P03 I" {
		t.Errorf("the read on the primary returned %q, expected 57P03", response)
	}
	t.Run("COMMIT PREPARED", func(t *testing.T) {
		var err error
		if response := readAfterRestart(t, 2, true); response != "!57P03 I" {
			err = fmt.Errorf("the read on the primary returned %q", response)
		}
		testsupport.ExpectKnownIssue(t, "A new relay can overlook a commit that awaits a stalled synchronous standby", `returned "1 I"`, err)
	})
}
