package faults_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// reducedStoreSettings are the only parameters in which the other tests' stores may differ from a user's.
var reducedStoreSettings = []string{"shared_buffers", "wal_buffers", "maintenance_work_mem", "effective_cache_size"}

// Replica 0 has no --store-setting, and replica 1 has those of the other tests. Both run the static program of a release.
func TestDefaultSettingsSurviveVacuumAndCrashes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		Executable: clustertest.BuildStaticExecutable(t), ReplicaCount: 2,
		Fixture: "CREATE TABLE item (id int PRIMARY KEY, note text); INSERT INTO item SELECT i, md5(i::text) FROM generate_series(1, 50000) i",
		ConfigureNode: func(config *cluster.NodeConfig) {
			if config.Role == cluster.RoleReplica && config.Index == 0 {
				config.StoreSettings = nil
			}
		},
	})
	store := c.ConnectStore(t, 0)
	defaults, reduced := listConfiguredSettings(t, store), listConfiguredSettings(t, c.ConnectStore(t, 1))
	if !slices.Equal(defaults, reduced) {
		t.Errorf("the tests' stores have the settings\n%q, expected the defaults\n%q", reduced, defaults)
	}
	testsupport.RequireNoError(t, c.Replicas[1].Stop())

	// The file guard must not take a truncation by VACUUM for damage, neither at run time nor after a crash.
	c.ExecPrimary(t, "DELETE FROM item WHERE id > 1000")
	c.WaitUntilCaughtUp(t)
	initialBytes := pgtest.QueryValue[int](t, store, "SELECT pg_relation_size('public.item')")
	pgtest.WaitUntil(t, "VACUUM truncates the store's table", func() bool {
		pgtest.Exec(t, store, "VACUUM (TRUNCATE) public.item")
		return pgtest.QueryValue[int](t, store, "SELECT pg_relation_size('public.item')") < initialBytes
	})
	pgtest.Exec(t, store, "SELECT pg_switch_wal(); CHECKPOINT")

	writer := c.ConnectPrimary(t)
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO item SELECT i, 'streamed' FROM generate_series(100001, 120000) i")
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, c.Replicas[0].KillStore())
	pgtest.Exec(t, writer, "COMMIT")
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("%d seeds (%s) after a crash of the store, expected 1", status.SeedCount, status.SeedReason)
	}

	for _, node := range []*cluster.Node{c.Relays[0], c.Replicas[0]} {
		node.Kill()
		c.ExecPrimary(t, "UPDATE item SET note = $1 WHERE id <= 1000", node.Name)
		testsupport.RequireNoError(t, node.Start())
	}
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
		t.Errorf("%d seeds (%s) after a crash of the replica, expected none", status.SeedCount, status.SeedReason)
	}
}

// listConfiguredSettings returns "name=value" for the size of the WAL's segments, and for what the replica has set.
func listConfiguredSettings(t *testing.T, store *pgx.Conn) []string {
	return pgtest.QueryValue[[]string](t, store, `SELECT array_agg(name || '=' || setting ORDER BY name) FROM pg_settings
		WHERE (source IN ('configuration file', 'command line') OR name = 'wal_segment_size')
		  AND name <> ALL ($1) AND name NOT IN ('cluster_name', 'unix_socket_directories')`, reducedStoreSettings)
}
