package operations

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestAppendOnlyTableIsPublishedWithoutSuperuser(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off"})
	conn, writer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, managedFixture)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()+"&user=administrator"))
	pgtest.Exec(t, conn, `CREATE ROLE auditor; CREATE SCHEMA logs AUTHORIZATION auditor CREATE TABLE plain (id int PRIMARY KEY) CREATE TABLE triggered (id int PRIMARY KEY);
		CREATE TRIGGER unused BEFORE UPDATE ON logs.triggered FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		ALTER TABLE logs.triggered DISABLE TRIGGER unused;
		REVOKE ALL ON logs.plain, logs.triggered FROM auditor; GRANT SELECT, INSERT ON logs.plain, logs.triggered TO auditor; GRANT auditor TO administrator`)
	pgtest.Exec(t, conn, "SELECT slipstream.defer_mispublished_tables()")
	pgtest.Exec(t, writer, "BEGIN; INSERT INTO logs.plain VALUES (1)")
	for _, expected := range []bool{false, true} {
		testsupport.RequireNoError(t, capture.UpdateDeferredTables(t.Context(), conn))
		if actual := pgtest.QueryValue[bool](t, conn, "SELECT slipstream.is_published('logs.plain'::regclass)"); actual != expected {
			t.Errorf("is_published is %t, expected %t", actual, expected)
		}
		pgtest.Exec(t, writer, "COMMIT")
	}
	if state := pgtest.QueryValue[string](t, conn, "SELECT tgenabled::text FROM pg_trigger WHERE tgname = 'unused'"); state != "D" {
		t.Errorf("tgenabled is %q, expected D", state)
	}
}
