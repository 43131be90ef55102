package capture

import (
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestOpenTransactionDelaysNoOtherTable(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimarySettings: map[string]string{"max_prepared_transactions": "1"}, Fixture: `
			CREATE TABLE booking (day int PRIMARY KEY) PARTITION BY RANGE (day);
			CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY); CREATE TABLE keyed (id int PRIMARY KEY)`})
		job, migration := c.ConnectPrimary(t), c.ConnectPrimary(t)
		const countStagedSQL = "SELECT count(*) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname <> 'slipstream'"

		pgtest.Exec(t, job, "BEGIN; CREATE TABLE rebill (id int PRIMARY KEY); INSERT INTO rebill VALUES (1), (2); DELETE FROM rebill WHERE id = 1")
		pgtest.Exec(t, migration, `BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a; CREATE TABLE lost (id int PRIMARY KEY); ROLLBACK TO a;
			CREATE TABLE booking_1 PARTITION OF booking FOR VALUES FROM (1) TO (2); INSERT INTO booking VALUES (1); COMMIT`)
		c.CompareTables(t)
		pgtest.Exec(t, migration, "BEGIN; SET LOCAL lock_timeout = '30s'; ALTER TABLE first SET UNLOGGED; ALTER TABLE second SET UNLOGGED; DROP TABLE first, second; COMMIT")
		pgtest.Exec(t, job, "PREPARE TRANSACTION 'job'")

		// This transaction locks publication slipstream, so the tables stay in the staging publications after their commits.
		pgtest.Exec(t, job, "BEGIN; ALTER TABLE keyed DROP CONSTRAINT keyed_pkey")
		pgtest.Exec(t, migration, "CREATE TABLE booking_2 PARTITION OF booking FOR VALUES FROM (2) TO (9); INSERT INTO booking VALUES (2)")
		pgtest.Exec(t, migration, "COMMIT PREPARED 'job'")
		pgtest.Exec(t, migration, "UPDATE booking SET day = 3 WHERE day = 2; UPDATE rebill SET id = 5")
		c.WaitUntilCaughtUp(t)
		if sum := pgtest.QueryValue[int](t, c.ConnectReplicaWithLongWait(t, 0), "SELECT sum(day) + (TABLE rebill) FROM booking"); sum != 9 {
			t.Errorf("the replica's sum is %d, expected 9", sum)
		}
		pgtest.Exec(t, job, "ROLLBACK")
		pgtest.WaitUntil(t, "the relay has moved the tables", func() bool { return pgtest.QueryValue[int](t, migration, countStagedSQL) == 0 })
		pgtest.Exec(t, migration, "UPDATE rebill SET id = 6; SELECT FROM slipstream.capture_state FOR UPDATE; SELECT slipstream.audit_catalogs(true)")
		c.CompareTables(t)
		log, err := os.ReadFile(c.Replicas[0].LogPath())
		testsupport.RequireNoError(t, err)
		if strings.Contains(string(log), "copying tables") || c.GetReplicaStatus(t, 0).SeedCount != 1 {
			t.Errorf("the replica has copied a table or seeded again:\n%s", log)
		}

		c.ExecPrimary(t, "DROP PUBLICATION slipstream_staging_1")
		pgtest.WaitUntil(t, "the replica has seeded after the repair", func() bool { return c.GetReplicaStatus(t, 0).SeedCount > 1 })
		c.AwaitReady(t)
		c.ExecPrimary(t, "CREATE TABLE late (id int PRIMARY KEY); INSERT INTO late VALUES (1)")
		c.CompareTables(t)
	})
}

func TestTeardownRemovesPublicationsWithoutTheSchema(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	// The second publication is the user's own.
	for expectedCount, sql := range []string{"DROP SCHEMA slipstream CASCADE", "CREATE PUBLICATION slipstream"} {
		pgtest.Exec(t, conn, sql)
		_, err := setup.Teardown(t.Context(), server.TCPDSN())
		testsupport.RequireNoError(t, err)
		if count := pgtest.QueryValue[int](t, conn, "SELECT count(*) FROM pg_publication"); count != expectedCount {
			t.Errorf("%s: teardown leaves %d publications, expected %d", sql, count, expectedCount)
		}
	}
}
