package setup

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestSetupKeepsAUsersSchema(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE SCHEMA slipstream; CREATE TABLE slipstream.installation (customer text)")
	const problem = "objects that set-up did not create"
	assertProblems(t, runPreflight(t, server.TCPDSN()), SeverityError, problem)
	if err := Setup(t.Context(), server.TCPDSN()); err == nil || !strings.Contains(err.Error(), problem) {
		t.Errorf("Setup returned %v, expected an error with %q", err, problem)
	}
	pgtest.Exec(t, conn, "SELECT customer FROM slipstream.installation; DROP TABLE slipstream.installation")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
}

func TestTeardownKeepsUsersObjects(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, `CREATE DOMAIN slipstream.address AS text; CREATE FUNCTION slipstream.double(int) RETURNS int IMMUTABLE RETURN 2 * $1;
		CREATE EXTENSION citext SCHEMA slipstream; SELECT pg_create_physical_replication_slot('slipstream_db_2');
		CREATE TABLE account (id int PRIMARY KEY, email slipstream.address, doubled int GENERATED ALWAYS AS (slipstream.double(id)) STORED)`)
	_, err := Teardown(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	pgtest.Exec(t, conn, "SELECT email, doubled, ''::slipstream.citext FROM account; SELECT pg_drop_replication_slot('slipstream_db_2')")
	if pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_event_trigger) OR to_regclass('slipstream.heartbeat') IS NOT NULL OR to_regproc('slipstream.is_own') IS NOT NULL") {
		t.Error("Teardown has left objects of set-up")
	}
}

func TestFindRestoreRecognizesEachKindOfStatement(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	observer, restore := server.Open(t), server.Open(t)
	pgtest.Exec(t, restore, "SET application_name = psql; CREATE TABLE public.item (id int); CREATE SCHEMA slipstream; CREATE TABLE slipstream.heartbeat (relay text)")
	for index, sql := range []string{"INSERT INTO public.item VALUES (1);", "SELECT * FROM pg_catalog.abs((TABLE public.item));", "INSERT INTO public.item VALUES (2);"} {
		isRestore := index < 2
		if !isRestore { // A restore adds the keys after all rows.
			pgtest.Exec(t, observer, "ALTER TABLE slipstream.heartbeat ADD PRIMARY KEY (relay)")
		}
		pgtest.Exec(t, observer, "BEGIN; LOCK public.item")
		result := restore.PgConn().Exec(t.Context(), sql)
		pgtest.WaitUntil(t, "the statement waits", func() bool {
			return pgtest.QueryValue[bool](t, observer, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pid = $1)", restore.PgConn().PID())
		})
		if session, err := primary.FindRestore(t.Context(), observer); err != nil || (session != "") != isRestore {
			t.Errorf("%s: FindRestore returned %q, %v; expected a session: %t", sql, session, err, isRestore)
		}
		pgtest.Exec(t, observer, "COMMIT")
		_ = result.Close() // Only its text matters.
	}
}
