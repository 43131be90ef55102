package operations

import (
	"net/url"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestRenamedDatabaseNeedsNoSeed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		source, encoding, oldName, newName string
		storeMedium                        storefiles.Kind
	}{
		{"auto", "UTF8", "postgres", "freight", storefiles.Memory},
		{"pgoutput", "UTF8", "postgres", "frächt", storefiles.Disk},
		{"pgoutput", "UTF8", "freight", "postgres", storefiles.Disk},
		{"pgoutput", "LATIN1", "freight", "frächt", storefiles.Disk},
		{"auto", "LATIN1", "g\xfcter", "fr\xe4cht", storefiles.Memory}, // These names are not UTF-8.
		{"auto", "EUC_JP", "貨物", "日本", storefiles.Disk},                // These are invalid in the database's encoding.
	} {
		t.Run(test.encoding+"_"+url.QueryEscape(test.newName), func(t *testing.T) {
			t.Parallel()
			server, oldName, newName := pgtest.StartPrimary(t, nil), test.oldName, test.newName
			pgtest.Exec(t, clustertest.Connect(t, server.TCPDSN()+"&dbname=template1"), "CREATE DATABASE maintenance TEMPLATE template0 ENCODING SQL_ASCII")
			maintenance := clustertest.Connect(t, server.TCPDSN()+"&dbname=maintenance")
			if oldName != "postgres" {
				pgtest.Exec(t, maintenance, "DROP DATABASE postgres WITH (FORCE)")
				pgtest.Exec(t, maintenance, "CREATE DATABASE "+oldName+" TEMPLATE template0 ENCODING "+test.encoding)
			}
			c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN() + "&dbname=" + url.QueryEscape(oldName), Source: test.source, StoreMedium: test.storeMedium})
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
					return status.Database == strings.ToValidUTF8(newName, "\ufffd") && status.State == admin.ReplicaServing
				})
				reader := clustertest.Connect(t, c.Replicas[0].DSN()+newDatabase)
				pgtest.WaitUntil(t, "the replica has both rows", func() bool {
					var name string
					return reader.QueryRow(t.Context(), "SELECT current_database()::text FROM item HAVING count(*) = 2").Scan(&name) == nil && name == newName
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
