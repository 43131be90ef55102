package operations

import (
	"net/url"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/medium"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRenamedDatabaseNeedsNoSeed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		source, oldName, newName string
		storeMedium              medium.Kind
	}{{"auto", "postgres", "freight", medium.Memory}, {"pgoutput", "postgres", "frächt", medium.Disk}, {"pgoutput", "freight", "postgres", medium.Disk}} {
		t.Run(test.newName, func(t *testing.T) {
			t.Parallel()
			server, oldName, newName := pgtest.StartPrimary(t, nil), test.oldName, test.newName
			maintenance := clustertest.Connect(t, server.TCPDSN()+"&dbname=template1")
			if oldName != "postgres" {
				pgtest.Exec(t, maintenance, "DROP DATABASE postgres WITH (FORCE)")
				pgtest.Exec(t, maintenance, "CREATE DATABASE "+oldName)
			}
			c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN() + "&dbname=" + oldName, Source: test.source, StoreMedium: test.storeMedium})
			c.ExecPrimary(t, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
			c.WaitUntilCaughtUp(t)
			for _, node := range c.Nodes() {
				testsupport.RequireNoError(t, node.Stop())
			}
			pgtest.WaitUntil(t, "the database has no session", func() bool {
				return pgtest.QueryValue[bool](t, maintenance, "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity WHERE datname = $1", oldName)
			})
			pgtest.Exec(t, maintenance, "ALTER DATABASE "+oldName+" RENAME TO "+newName)
			newDatabase := "&dbname=" + url.QueryEscape(newName)
			pgtest.Exec(t, clustertest.Connect(t, server.TCPDSN()+newDatabase), "INSERT INTO item VALUES (2)")
			for _, node := range c.Nodes() {
				node.PrimaryDSN = strings.TrimSuffix(node.PrimaryDSN, "&dbname="+url.QueryEscape(oldName)) + newDatabase
				testsupport.RequireNoError(t, node.Start())
			}
			checkReplica := func() {
				pgtest.WaitUntil(t, "the replica serves the new name", func() bool {
					status := c.GetReplicaStatus(t, 0)
					if status.SeedCount != 0 {
						t.Fatalf("the replica has seeded: %s", status.SeedReason)
					}
					return status.Database == newName && status.State == admin.ReplicaServing
				})
				reader := clustertest.Connect(t, c.Replicas[0].DSN()+newDatabase)
				pgtest.WaitUntil(t, "the replica has both rows", func() (isComplete bool) {
					return reader.QueryRow(t.Context(), "SELECT count(*) = 2 AND current_database() = $1 FROM item", newName).Scan(&isComplete) == nil && isComplete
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
