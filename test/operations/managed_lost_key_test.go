package operations

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestLostKeyFailsNoUpdateWithoutSuperuser(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, job := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, managedFixture)
	pgtest.Exec(t, conn, "SET ROLE app; CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY)")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()+"&user=administrator"))

	pgtest.Exec(t, job, "BEGIN; SET ROLE app; CREATE TABLE staging (id int PRIMARY KEY)")
	pgtest.Exec(t, conn, "ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET id = 1")

	pgtest.Exec(t, job, "ALTER TABLE b DROP CONSTRAINT b_pkey")
	_, err := conn.Exec(t.Context(), "ALTER TABLE c DROP CONSTRAINT c_pkey; UPDATE c SET id = 1")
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
