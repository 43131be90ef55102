package operations

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

func TestRelayKeepsItsLogBesideAnotherDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, server.Open(t), "CREATE DATABASE other")
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN(), ReplicaCount: -1})
	c.Relays[0].PrimaryDSN = server.TCPDSN() + "&dbname=other"
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	pgtest.WaitUntil(t, "the relay refuses the database", func() bool {
		status := c.GetRelayStatus(t, 0)
		if status.LogRestarts > 0 {
			t.Fatalf("the relay has discarded its log: %s", status.LogRestartReason)
		}
		return strings.Contains(status.Reason, "correct --primary")
	})
}

func TestOrdinaryRoleCannotHoldTheAdmissionLocks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture + "; CREATE ROLE ordinary LOGIN PASSWORD 'secret'"})
	config := c.ConnectPrimary(t).Config()
	config.User, config.Password = "ordinary", "secret"
	holder, err := pgx.ConnectConfig(t.Context(), config)
	testsupport.RequireNoError(t, err)
	defer holder.Close(t.Context())
	pgtest.Exec(t, holder, "SELECT pg_advisory_lock($1, n) FROM generate_series(0, 100) n", scan.AdvisoryLockClass)
	restartWithEmptyDisk(t, c.Replicas[0])
	c.AwaitReady(t)
	c.CompareTables(t)
}
