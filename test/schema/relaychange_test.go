package schema

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// The second relay's probe covers both commits, so it marks the one that the replica already has.
func TestRowsFollowTheAuditAfterARelayChange(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", RelayCount: 2, Fixture: payrollFixture + "CREATE TABLE note (id int PRIMARY KEY)"})
	c.ExecPrimary(t, "INSERT INTO note VALUES (1)") // A relay marks the first commit of a connection.
	c.WaitUntilCaughtUp(t)
	c.WaitUntilCaughtUp(t)
	address := c.GetReplicaStatus(t, 0).RelayAddress
	index := slices.IndexFunc(c.Relays, func(relay *cluster.Node) bool { return relay.ListenAddress == address })
	first, second := c.Relays[index], c.Relays[1-index]
	testsupport.RequireNoError(t, second.Signal(syscall.SIGSTOP))
	c.ExecPrimary(t, "INSERT INTO note VALUES (2)")
	c.WaitUntilCaughtUp(t)
	first.Kill()

	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE") // It delays the audit.
	c.ExecPrimary(t, "UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; INSERT INTO salary VALUES (1)")
	testsupport.RequireNoError(t, second.Signal(syscall.SIGCONT))
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the store has the row", func() bool { return pgtest.QueryValue[int](t, store, countSalaries) == 2 })
	c.ExecPrimary(t, "INSERT INTO note VALUES (3)") // The replica publishes a commit before it applies the next.
	pgtest.WaitUntil(t, "the store has the next commit", func() bool { return pgtest.QueryValue[int](t, store, "SELECT count(*) FROM note") == 3 })
	if queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries) == "2" {
		t.Fatal("alice has read the row that committed with her revocation")
	}

	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	c.ExecPrimary(t, "INSERT INTO note VALUES (4)")
	pgtest.WaitUntil(t, "the restarted replica applies", func() bool { return c.GetReplicaStatus(t, 0).RelayAddress != "" })
	store = c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the store has the last commit", func() bool { return pgtest.QueryValue[int](t, store, "SELECT count(*) FROM note") == 4 })
	if queryAsAlice(t, c.Replicas[0].DSN(), acceptStale, countSalaries) == "2" {
		t.Fatal("after a restart, alice has read the row that committed with her revocation")
	}
	pgtest.Exec(t, blocker, "ROLLBACK")
	checkNoLeak(t, c, countSalaries)
}

// The second relay's probe covers both commits, so it marks the one that the seed's snapshot contains.
func TestRowsFollowTheAuditAfterASeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", RelayCount: 2, Fixture: payrollFixture + "CREATE TABLE note (id int PRIMARY KEY)"})
	first, second, replica := c.Relays[0], c.Relays[1], c.Replicas[0]
	c.ExecPrimary(t, "INSERT INTO note VALUES (0)") // A relay marks the first commit of a connection.
	c.WaitUntilCaughtUp(t)
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, errors.Join(replica.Stop(), os.RemoveAll(replica.DataDirectory), second.Signal(syscall.SIGSTOP)))
	c.ExecPrimary(t, "INSERT INTO note VALUES (1)")
	// A replica with several addresses takes each connection for a change of log.
	replica.RelayAddresses, replica.Environment = []string{first.ListenAddress}, []string{"SLIPSTREAM_CRASH_POINT=" + string(crashpoint.AfterSeedSave)}
	testsupport.RequireNoError(t, replica.Start())
	pgtest.WaitUntil(t, "the seed has ended", func() bool { return !replica.IsRunning() })
	first.Kill()

	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; SELECT FROM slipstream.capture_state FOR UPDATE") // It delays the audit.
	c.ExecPrimary(t, "UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; INSERT INTO salary VALUES (1)")
	testsupport.RequireNoError(t, second.Signal(syscall.SIGCONT))
	replica.RelayAddresses, replica.Environment = []string{second.ListenAddress}, nil
	testsupport.RequireNoError(t, errors.Join(replica.KillStore(), replica.Start()))
	pgtest.WaitUntil(t, "the replica applies", func() bool { return c.GetReplicaStatus(t, 0).RelayAddress != "" })
	store := c.ConnectStore(t, 0)
	pgtest.WaitUntil(t, "the store has the row", func() bool { return pgtest.QueryValue[int](t, store, countSalaries) == 2 })
	c.ExecPrimary(t, "INSERT INTO note VALUES (2)") // The replica publishes a commit before it applies the next.
	pgtest.WaitUntil(t, "the store has the next commit", func() bool { return pgtest.QueryValue[int](t, store, "SELECT count(*) FROM note") == 3 })
	if queryAsAlice(t, replica.DSN(), acceptStale, countSalaries) == "2" {
		t.Fatal("alice has read the row that committed with her revocation")
	}
	pgtest.Exec(t, blocker, "ROLLBACK")
	checkNoLeak(t, c, countSalaries)
}
