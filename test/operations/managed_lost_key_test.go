package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestLostKeyFailsNoUpdateWithoutSuperuser(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, job := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, managedFixture)
	pgtest.Exec(t, conn, "SET ROLE app; CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY);"+
		"CREATE TABLE d (id int PRIMARY KEY)")
	dsn := server.TCPDSN() + "&user=administrator"
	resetIdentities := func() error {
		return (&setup.IdentityUpdater{Policy: capture.KeylessRefuse}).UpdateAll(t.Context(), dsn)
	}
	testsupport.RequireNoError(t, setup.Setup(t.Context(), dsn))
	testsupport.RequireNoError(t, resetIdentities())

	pgtest.Exec(t, job, "BEGIN; SET ROLE app; CREATE TABLE staging (id int PRIMARY KEY)")
	pgtest.Exec(t, conn, "ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET id = 1")

	pgtest.Exec(t, job, "ALTER TABLE b DROP CONSTRAINT b_pkey")
	pgtest.Exec(t, conn, "ALTER TABLE c DROP CONSTRAINT c_pkey; UPDATE c SET id = 1")
	_, err := conn.Exec(t.Context(), "ALTER TABLE d REPLICA IDENTITY NOTHING; UPDATE d SET id = 1")
	pgtest.Exec(t, job, "COMMIT")
	pgtest.WaitUntil(t, "table c is unpublished and has the default identity", func() bool {
		return resetIdentities() == nil && pgtest.QueryValue[bool](t, conn, `SELECT relreplident = 'd'
			AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid) FROM pg_class c WHERE relname = 'c'`)
	})
	if pgtest.QueryValue[int](t, conn, "SELECT current_setting('server_version_num')::int") < 150000 { // It does not lock the publication.
		testsupport.RequireNoError(t, err)
		return
	}
	testsupport.ExpectKnownIssue(t, "A few statements fail on the primary", "does not have a replica identity", err)
}

func TestKnownIssueLostKeyInInaccessibleSchemaFailsUpdates(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, managedFixture)
	pgtest.Exec(t, conn, "CREATE SCHEMA hidden AUTHORIZATION app CREATE TABLE a (id int PRIMARY KEY)")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()+"&user=administrator"))
	pgtest.Exec(t, conn, "ALTER SCHEMA hidden OWNER TO CURRENT_USER")
	_, err := conn.Exec(t.Context(), "ALTER TABLE hidden.a DROP CONSTRAINT a_pkey; UPDATE hidden.a SET id = 1")
	testsupport.ExpectKnownIssue(t, "A few statements fail on the primary", "does not have a replica identity", err)
}

func TestKeylessTablesArePublishedWithoutSuperuser(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off"})
	conn, job, dsn := server.Open(t), server.Open(t), server.TCPDSN()+"&user=administrator"
	pgtest.Exec(t, conn, managedFixture)
	pgtest.Exec(t, conn, `CREATE TABLE foreign_log (id int); SET ROLE app; CREATE TABLE log (id int); REVOKE UPDATE, DELETE, TRUNCATE ON log FROM app;
		CREATE TABLE unpublished (id int PRIMARY KEY); CREATE TABLE lost (id int PRIMARY KEY)`)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), dsn))
	testsupport.RequireNoError(t, (&setup.IdentityUpdater{Policy: capture.KeylessReplicate}).UpdateAll(t.Context(), dsn))
	pgtest.Exec(t, conn, "CREATE TABLE later (id int)")
	pgtest.Exec(t, job, "BEGIN; ALTER TABLE unpublished REPLICA IDENTITY NOTHING") // It locks the publication.
	pgtest.Exec(t, conn, "ALTER TABLE lost DROP CONSTRAINT lost_pkey; UPDATE lost SET id = 1")
	pgtest.Exec(t, job, "COMMIT")
	const fullTablesSQL = `SELECT ARRAY(SELECT relname FROM pg_class c WHERE relreplident = 'f' AND relnamespace = 'public'::regnamespace
		AND ($1 OR EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid)) ORDER BY 1)::text`
	if actual := pgtest.QueryValue[string](t, conn, fullTablesSQL, false); actual != "{later,log,lost}" {
		t.Errorf("the published tables with REPLICA IDENTITY FULL are %s, expected {later,log,lost}", actual)
	}
	_, err := setup.Teardown(t.Context(), dsn)
	if actual := pgtest.QueryValue[string](t, conn, fullTablesSQL, true); err != nil || actual != "{}" {
		t.Errorf("Teardown returned %v, and %s still have REPLICA IDENTITY FULL", err, actual)
	}
}

// On PostgreSQL 18 each of these commands has to take its table out of publication slipstream, whose lock lasts until the commit.
func TestConcurrentGeneratedColumnsFailNoUpdateWithoutSuperuser(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off"})
	conn, job, dsn := server.Open(t), server.Open(t), server.TCPDSN()+"&user=administrator"
	pgtest.Exec(t, conn, managedFixture)
	pgtest.Exec(t, conn, "SET ROLE app; CREATE TABLE a (id int); CREATE TABLE b (id int)")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), dsn))
	testsupport.RequireNoError(t, (&setup.IdentityUpdater{Policy: capture.KeylessReplicate}).UpdateAll(t.Context(), dsn))
	pgtest.Exec(t, job, "BEGIN; ALTER TABLE a ADD doubled int GENERATED ALWAYS AS (id * 2) STORED; UPDATE a SET id = 1")
	_, err := conn.Exec(t.Context(), "ALTER TABLE b ADD doubled int GENERATED ALWAYS AS (id * 2) STORED; UPDATE b SET id = 1")
	if pgtest.QueryValue[int](t, conn, "SELECT current_setting('server_version_num')::int") < 180000 {
		testsupport.RequireNoError(t, err)
		return
	}
	testsupport.ExpectKnownIssue(t, "A few statements fail on the primary", `cannot update table "b"`, err)
}

// Each command moves its table out of publication slipstream, whose lock lasts until the commit.
func TestConcurrentGeneratedTimesCauseNoSeedWithoutSuperuser(t *testing.T) {
	t.Parallel()
	const addSQL = " ADD local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC') STORED"
	server := pgtest.StartPrimary(t, nil)
	conn, job := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, managedFixture)
	pgtest.Exec(t, conn, "SET ROLE app; CREATE TABLE a (id int PRIMARY KEY, moment timestamptz); CREATE TABLE b (LIKE a INCLUDING ALL); INSERT INTO b VALUES (1, now())")
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: server.TCPDSN() + "&user=administrator", Source: "pgoutput"})
	pgtest.Exec(t, job, "BEGIN; ALTER TABLE a"+addSQL)
	pgtest.Exec(t, conn, "ALTER TABLE b"+addSQL+"; UPDATE b SET id = 2")
	pgtest.Exec(t, conn, "SET TimeZone = 'UTC+3'; CREATE INDEX ON b (local); INSERT INTO b VALUES (3, 'epoch')")
	c.WaitUntilCaughtUp(t)
	const readSQL = "SELECT local::text FROM b WHERE id = 3"
	var actual string
	if expected := pgtest.QueryValue[string](t, conn, readSQL); c.ConnectReplicaWithLongWait(t, 0).QueryRow(t.Context(), readSQL).Scan(&actual) == nil && actual != expected {
		t.Errorf("the replica has %s, expected %s or a refusal", actual, expected)
	}
	pgtest.Exec(t, conn, "DELETE FROM b WHERE id = 3")
	pgtest.Exec(t, job, "COMMIT")
	reader := c.ConnectReplicaWithLongWait(t, 0)
	pgtest.WaitUntil(t, "table b is readable", func() bool { _, err := reader.Exec(t.Context(), "TABLE b"); return err == nil })
	c.CompareTables(t, "cron.job")
	if count := c.GetReplicaStatus(t, 0).SeedCount; count != 1 {
		t.Errorf("the replica has seeded %d times, expected 1", count)
	}
}

func TestInaccessibleSchemaCostsOnlyItsTables(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, server.Open(t), managedFixture+"; CREATE SCHEMA hidden CREATE TABLE a (id int PRIMARY KEY); ALTER TABLE hidden.a OWNER TO app")
	dsn := server.TCPDSN() + "&user=administrator"
	expectOutput(t, []string{"preflight", "--primary", dsn}, 0, "GRANT USAGE ON SCHEMA hidden TO administrator", "refused: 2")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), dsn))
}
