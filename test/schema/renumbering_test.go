package schema

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

// imitateEarlierStore moves a type below FirstStoreOID. The store then assigns no OIDs, like one of release bbbd2b3.
// A store in memory would lose that change at its next start.
func imitateEarlierStore(t *testing.T, c *clustertest.Cluster) {
	pgtest.Exec(t, c.ConnectStore(t, 0), "SELECT slipstream.renumber_type(t, ARRAY[oid, typarray], '{90000,90001}') FROM pg_type t WHERE oid = 'slipstream.object'::regtype")
}

func TestEarlierStoreServesOnlyThePrimaryOIDs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{StoreMedium: storefiles.Disk})
	checkType := func(name string, expectedSeedCount uint64) {
		t.Helper()
		c.AwaitReady(t)
		oidSQL := "SELECT '" + name + "'::regtype::oid"
		if actual, expected := pgtest.QueryValue[uint32](t, c.ConnectReplicaWithLongWait(t, 0), oidSQL), pgtest.QueryValue[uint32](t, c.ConnectPrimary(t), oidSQL); actual != expected {
			t.Errorf("type %s has the OID %d, expected %d", name, actual, expected)
		}
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != expectedSeedCount || status.LocalTypesReason != "" {
			t.Errorf("%d seeds and local_types_reason %q, expected %d and none", status.SeedCount, status.LocalTypesReason, expectedSeedCount)
		}
	}

	imitateEarlierStore(t, c)
	c.ExecPrimary(t, "CREATE TYPE mood AS ENUM ('sad', 'glad')")
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	c.Primary.Stop()
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	pgtest.WaitUntil(t, "the replica waits for the primary", func() bool {
		if conn, err := pgx.Connect(t.Context(), c.Replicas[0].DSN()); err == nil {
			_ = conn.Close(t.Context())
			t.Fatal("the replica admits a client before its types are renumbered")
		}
		status, err := admin.GetStatus[admin.ReplicaStatus](t.Context(), c.Replicas[0].AdminURL())
		return err == nil && strings.Contains(status.Reason, "waiting for the primary")
	})
	testsupport.RequireNoError(t, c.Primary.Start(t.Context()))
	checkType("mood", 0)

	imitateEarlierStore(t, c)
	c.ExecPrimary(t, `CREATE TYPE couple AS (first mood, second int); CREATE VIEW nested AS SELECT '{"(sad,1)"}'::couple[]`)
	c.WaitUntilCaughtUp(t)
	testsupport.RequireNoError(t, c.Replicas[0].Restart())
	checkType("couple", 1)
}

func TestStartRenumbersTheTypesOfAnEarlierStore(t *testing.T) {
	t.Parallel()
	const valuesSQL = "SELECT string_agg(array_send(moods)::text, ' ' ORDER BY id) FROM tagged"
	c := clustertest.Start(t, clustertest.Options{StoreMedium: storefiles.Disk})
	imitateEarlierStore(t, c)
	c.ExecPrimary(t, `CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE tagged (id int PRIMARY KEY, moods mood[]); INSERT INTO tagged VALUES (1, '{sad}');
		CREATE TABLE plain (mood mood PRIMARY KEY); INSERT INTO plain VALUES ('sad')`)
	c.CompareTables(t)
	if pgtest.QueryValue[string](t, c.ConnectStore(t, 0), valuesSQL) == pgtest.QueryValue[string](t, c.ConnectPrimary(t), valuesSQL) {
		t.Fatal("the store has the primary's OIDs before its restart")
	}

	// A load that is open at a stop leaves its shadow table.
	pgtest.Exec(t, c.ConnectStore(t, 0), "CREATE TABLE pg_slipstream.shadow_1_abandoned AS TABLE public.tagged")
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	c.ExecPrimary(t, "INSERT INTO tagged VALUES (2, '{glad}'); INSERT INTO plain VALUES ('glad')")
	copyBlocker := c.ConnectPrimary(t)
	pgtest.Exec(t, copyBlocker, "BEGIN; LOCK tagged")
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	pgtest.WaitUntil(t, "the replica serves", func() bool {
		status, err := admin.GetStatus[admin.ReplicaStatus](t.Context(), c.Replicas[0].AdminURL())
		return err == nil && status.State == admin.ReplicaServing
	})
	if err := admin.CheckReady(t.Context(), c.Replicas[0].AdminURL()); err == nil {
		t.Error("/readyz succeeds before the table tagged has been copied")
	}
	pgtest.Exec(t, copyBlocker, "ROLLBACK")
	c.AwaitReady(t)
	c.CompareTables(t)
	if actual, expected := pgtest.QueryValue[string](t, c.ConnectReplicaWithLongWait(t, 0), valuesSQL), pgtest.QueryValue[string](t, c.ConnectPrimary(t), valuesSQL); actual != expected {
		t.Errorf("the replica sends the arrays %s, expected %s", actual, expected)
	}
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 || status.LocalTypesReason != "" {
		t.Errorf("%d seeds and local_types_reason %q, expected none", status.SeedCount, status.LocalTypesReason)
	}
	if autovacuum := pgtest.QueryValue[string](t, c.ConnectStore(t, 0), "SHOW autovacuum"); autovacuum != "on" {
		t.Errorf("autovacuum is %s, expected on", autovacuum)
	}
}
