package operations

import (
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/medium"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRenamedDatabaseNeedsNoSeed(t *testing.T) {
	t.Parallel()
	for source, storeMedium := range map[string]medium.Kind{"auto": medium.Memory, "pgoutput": medium.Disk} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			server := pgtest.StartPrimary(t, nil)
			c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN(), Source: source, StoreMedium: storeMedium})
			c.ExecPrimary(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
			c.WaitUntilCaughtUp(t)
			for _, node := range c.Nodes() {
				testsupport.RequireNoError(t, node.Stop())
			}
			maintenance := clustertest.Connect(t, server.TCPDSN()+"&dbname=template1")
			pgtest.WaitUntil(t, "the database has no session", func() bool {
				return pgtest.QueryValue[bool](t, maintenance, "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE datname = 'postgres'")
			})
			pgtest.Exec(t, maintenance, "ALTER DATABASE postgres RENAME TO freight")
			const newDatabase = "&dbname=freight"
			pgtest.Exec(t, clustertest.Connect(t, server.TCPDSN()+newDatabase), "INSERT INTO item VALUES (2)")
			for _, node := range c.Nodes() {
				node.PrimaryDSN += newDatabase
				testsupport.RequireNoError(t, node.Start())
			}
			checkReplica := func() {
				pgtest.WaitUntil(t, "the replica serves the new name", func() bool {
					status := c.GetReplicaStatus(t, 0)
					if status.SeedCount != 0 {
						t.Fatalf("the replica has seeded: %s", status.SeedReason)
					}
					return status.Database == "freight" && status.State == admin.ReplicaServing
				})
				reader := clustertest.Connect(t, c.Replicas[0].DSN()+newDatabase)
				pgtest.WaitUntil(t, "the replica has both rows", func() (isComplete bool) {
					return reader.QueryRow(t.Context(), "SELECT count(*) = 2 AND current_database() = 'freight' FROM item").Scan(&isComplete) == nil && isComplete
				})
			}
			checkReplica()

			// The base image of a store in memory still has the old name.
			c.Replicas[0].Kill()
			testsupport.RequireNoError(t, c.Replicas[0].RemoveMemoryFiles())
			testsupport.RequireNoError(t, c.Replicas[0].Start())
			checkReplica()
		})
	}
}
