package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const walMembersSQL = "SELECT ARRAY(SELECT tablename FROM pg_publication_tables WHERE pubname = 'slipstream_wal' ORDER BY 1)::text"

func checkWALMembers(t *testing.T, c *clustertest.Cluster, expected string) {
	t.Helper()
	if actual := pgtest.QueryValue[string](t, c.ConnectPrimary(t), walMembersSQL); actual != expected {
		t.Errorf("publication slipstream_wal has the tables %s, expected %s", actual, expected)
	}
}

func TestKeylessTablesWithAVirtualColumnAreReplicatedOnTheWALSource(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	if pgtest.QueryValue[int](t, server.Open(t), "SELECT current_setting('server_version_num')::int") < 180000 {
		t.Skip("needs virtual generated columns")
	}
	pgtest.Exec(t, server.Open(t), `CREATE TABLE log (n int, doubled int GENERATED ALWAYS AS (n * 2), tripled int GENERATED ALWAYS AS (n * 3) STORED);
		CREATE TABLE keyed (n int PRIMARY KEY, doubled int GENERATED ALWAYS AS (n * 2)); CREATE TABLE plain (n int);
		CREATE TABLE parent (n int, doubled int GENERATED ALWAYS AS (n * 2)) PARTITION BY LIST (n);
		CREATE TABLE subscribed (n int, doubled int GENERATED ALWAYS AS (n * 2), tripled int GENERATED ALWAYS AS (n * 3) STORED PRIMARY KEY);
		CREATE PUBLICATION own FOR TABLE subscribed WITH (publish_generated_columns = stored);
		INSERT INTO log VALUES (1), (1); INSERT INTO keyed VALUES (1); INSERT INTO plain VALUES (1); INSERT INTO subscribed VALUES (1)`)
	c := clustertest.Start(t, clustertest.Options{Source: "wal", PrimaryDSN: server.TCPDSN()})
	pgtest.Exec(t, connectReplica(t, c), "TABLE log")
	checkWALMembers(t, c, "{log}")
	const updateAll = "UPDATE log SET n = n + 1; UPDATE keyed SET n = n + 1; UPDATE plain SET n = n + 1; UPDATE parent SET n = n + 1;" +
		"UPDATE subscribed SET n = n + 1"
	for _, step := range [][2]string{
		{"INSERT INTO log VALUES (1), (5); DELETE FROM log WHERE ctid = '(0,1)'", "{log}"},
		{"CREATE TABLE part PARTITION OF parent DEFAULT; INSERT INTO parent VALUES (1), (1)", "{log,part}"},
		{"ALTER TABLE keyed DROP CONSTRAINT keyed_pkey", "{keyed,log,part}"},
		{"ALTER TABLE plain ADD doubled int GENERATED ALWAYS AS (n * 2)", "{keyed,log,part,plain}"},
		{"TRUNCATE log; INSERT INTO log VALUES (7); ALTER TABLE plain ALTER doubled SET EXPRESSION AS (n * 4)", "{keyed,log,part,plain}"},
		{"ALTER TABLE keyed ADD PRIMARY KEY (n); ALTER TABLE plain DROP doubled", "{log,part}"},
	} {
		c.ExecPrimary(t, step[0]+";"+updateAll)
		c.ExecPrimary(t, updateAll)
		checkWALMembers(t, c, step[1])
		c.CompareTables(t, "public.subscribed")
	}
	checkRefused(t, connectReplica(t, c), "TABLE subscribed", "generated column")
	checkOneSeedOnWAL(t, c)

	c.ExecPrimary(t, "DROP PUBLICATION slipstream_wal; UPDATE log SET n = 0")
	pgtest.WaitUntil(t, "the replica has seeded again", func() bool { return c.GetReplicaStatus(t, 0).SeedCount > 1 })
	c.AwaitReady(t)
	c.CompareTables(t, "public.subscribed")
}

func TestPgoutputRelayWithdrawsTheTablesThatItCannotDeliver(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		RelayCount: 2, Source: "wal", Fixture: requireExtensions(t, "seg") + `CREATE TABLE other (id int PRIMARY KEY);
			CREATE TABLE spans (id int PRIMARY KEY, value seg[]); INSERT INTO spans VALUES (1, '{1.2345678}');
			CREATE TABLE defaulted (id int); INSERT INTO defaulted VALUES (1); ALTER TABLE defaulted ADD value seg[] DEFAULT '{1.2345678}'`,
		AllowsRepairs: true, // The decoder has only the rounded text of that default.
	})
	c.ExecPrimary(t, "UPDATE defaulted SET id = 2")
	c.CompareTables(t)
	waitForReplica(t, connectReplica(t, c), "SELECT seg_lower(value[1]) = 1.2345678::float4 FROM defaulted")
	restartSecondRelay := func(source string) {
		c.Relays[1].Kill()
		c.Relays[1].Source = source
		testsupport.RequireNoError(t, c.Relays[1].Start())
	}

	primary := c.ConnectPrimary(t)
	restartSecondRelay("pgoutput")
	pgtest.WaitUntil(t, "the second relay streams", func() bool {
		pgtest.Exec(t, primary, "UPDATE spans SET id = id + 1")
		status := c.GetRelayStatus(t, 1)
		return status.Source == "pgoutput" && status.State == "streaming"
	})
	checkWALMembers(t, c, "{}")
	c.WaitUntilCaughtUp(t)
	c.Relays[0].Kill()
	c.ExecPrimary(t, "UPDATE spans SET id = 0; UPDATE defaulted SET id = 3; INSERT INTO other VALUES (1)")
	c.CompareTables(t, "public.spans", "public.defaulted")
	checkRefused(t, connectReplica(t, c), "TABLE spans", "needs the source wal on every relay")

	testsupport.RequireNoError(t, c.Relays[0].Start())
	c.AwaitReady(t)
	restartSecondRelay("wal")
	waitForReplica(t, connectReplica(t, c), "SELECT id = 0 AND seg_lower(value[1]) = 1.2345678::float4 FROM spans")
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded %d times: %s", status.SeedCount, status.SeedReason)
	}
}
