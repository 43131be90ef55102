package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// writePastRetention writes about 2 MiB, which is 32 times the relays' --retention-bytes, and waits until the relay has it on disk.
func writePastRetention(t *testing.T, c *clustertest.Cluster, relayIndex int) {
	t.Helper()
	primary := c.ConnectPrimary(t)
	for range 32 {
		pgtest.Exec(t, primary, "INSERT INTO item (body) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 4000) n GROUP BY n % 100")
	}
	expected := pgtest.QueryValue[uint64](t, primary, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
	pgtest.WaitUntil(t, "the relay has the rows", func() bool { return uint64(c.GetRelayStatus(t, relayIndex).DurableLSN) >= expected })
}

func isLogHeld(t *testing.T, c *clustertest.Cluster, relayIndex int, holder *cluster.Node) bool {
	return slices.ContainsFunc(c.GetRelayStatus(t, relayIndex).Retentions, func(held admin.RetentionStatus) bool { return held.AdminURL == holder.AdminURL() })
}

func requireSeedCount(t *testing.T, c *clustertest.Cluster, expected uint64) {
	t.Helper()
	c.AwaitReady(t)
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != expected {
		t.Fatalf("the replica has seeded %d times, expected %d: %s", status.SeedCount, expected, status.SeedReason)
	}
}

// The replica follows relay 1, which follows relay 0.
func TestRelaysKeepTheLogForAbsentNodes(t *testing.T) {
	t.Parallel()
	var upstreamAddress, followerAddress string
	c := clustertest.Start(t, clustertest.Options{RelayCount: 2, Fixture: itemFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		switch {
		case config.Role == cluster.RoleReplica:
			config.RelayAddresses = []string{followerAddress}
			return
		case config.Index == 0:
			upstreamAddress = config.ListenAddress
		default:
			config.RelayAddresses, followerAddress = []string{upstreamAddress}, config.ListenAddress
		}
		config.Arguments = append(config.Arguments, "--retention-bytes", "64KiB")
	}})
	upstream, follower, replica := c.Relays[0], c.Relays[1], c.Replicas[0]
	pgtest.WaitUntil(t, "both relays hold the log", func() bool { return isLogHeld(t, c, 0, follower) && isLogHeld(t, c, 1, replica) })

	replica.Kill()
	writePastRetention(t, c, 1)
	follower.Kill()
	writePastRetention(t, c, 0)
	upstream.Kill()
	testsupport.RequireNoError(t, upstream.Start())
	writePastRetention(t, c, 0)
	testsupport.RequireNoError(t, upstream.Restart())
	testsupport.RequireNoError(t, follower.Start())
	writePastRetention(t, c, 1)
	testsupport.RequireNoError(t, replica.Start())
	requireSeedCount(t, c, 0)
	pgtest.WaitUntil(t, "the relays have released the log", func() bool {
		return max(c.GetRelayStatus(t, 0).LogBytes, c.GetRelayStatus(t, 1).LogBytes) < 512<<10
	})
}

func TestHoldYieldsToAFillingDisk(t *testing.T) {
	t.Parallel()
	const diskBytes = 32 << 20
	directory, err := testsupport.MountTmpfs(t, diskBytes)
	if err != nil {
		t.Skip(err)
	}
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleRelay {
			config.DataDirectory, config.Arguments = filepath.Join(directory, "relay"), append(config.Arguments, "--retention-bytes", "64KiB")
		}
	}})
	replica := c.Replicas[0]
	pgtest.WaitUntil(t, "the relay holds the log", func() bool { return isLogHeld(t, c, 0, replica) })
	replica.Kill()
	writePastRetention(t, c, 0)
	if !isLogHeld(t, c, 0, replica) {
		t.Fatal("the relay has released the log although its disk has room")
	}
	// Another program takes all the remaining space. A running relay would release its log meanwhile, and lose that space too.
	testsupport.RequireNoError(t, c.Relays[0].Signal(syscall.SIGSTOP))
	if err := os.WriteFile(filepath.Join(directory, "other"), make([]byte, diskBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the disk gives %v, expected ENOSPC", err)
	}
	testsupport.RequireNoError(t, c.Relays[0].Signal(syscall.SIGCONT))
	writePastRetention(t, c, 0)
	if isLogHeld(t, c, 0, replica) {
		t.Fatal("the relay holds the log on a full disk")
	}
	testsupport.RequireNoError(t, replica.Start())
	requireSeedCount(t, c, 1)
}
