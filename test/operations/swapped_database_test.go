package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestNodesFollowADatabaseThatTakesTheName(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		server := pgtest.StartPrimary(t, nil)
		maintenance := server.Open(t)
		for _, name := range []string{"shop", "replacement"} {
			pgtest.Exec(t, maintenance, "CREATE DATABASE "+name)
			conn := clustertest.Connect(t, server.TCPDSN()+"&dbname="+name)
			pgtest.Exec(t, conn, "CREATE TABLE origin (name text PRIMARY KEY); INSERT INTO origin VALUES (current_database())")
			primary.Close(conn)
		}
		testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()+"&dbname=replacement"))
		c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN() + "&dbname=shop", Source: source})

		pgtest.Exec(t, maintenance, "ALTER DATABASE shop ALLOW_CONNECTIONS false")
		pgtest.WaitUntil(t, "the databases have swapped their names", func() bool {
			pgtest.Exec(t, maintenance, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'shop'")
			_, err := maintenance.Exec(t.Context(), "ALTER DATABASE shop RENAME TO retired; ALTER DATABASE retired ALLOW_CONNECTIONS true; ALTER DATABASE replacement RENAME TO shop")
			return err == nil
		})
		pgtest.WaitUntil(t, "the replica has seeded again", func() bool { return c.GetReplicaStatus(t, 0).SeedCount > 1 })
		c.AwaitReady(t)
		if name := pgtest.QueryValue[string](t, c.ConnectReplicaWithLongWait(t, 0), "TABLE origin"); name != "replacement" {
			t.Errorf("the replica has the rows of database %s, expected those of replacement", name)
		}
	})
}
