package setup

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// recordInstallationSQL starts the last step of SetupSQL. Commands before it imitate an earlier release.
const recordInstallationSQL = "DELETE FROM slipstream.installation RETURNING"

func TestUserEventTriggersDisturbNoCommandOfCapture(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	// The unqualified name fails under the search_path of capture.
	pgtest.Exec(t, conn, `CREATE TABLE ddl_log (tag text);
		CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO ddl_log VALUES (tg_tag); END';
		CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()`)
	const modeSQL = "SELECT evtenabled::text FROM pg_event_trigger WHERE evtname = 'log_ddl'"
	for _, mode := range []string{"", "ALWAYS"} {
		pgtest.Exec(t, conn, "ALTER EVENT TRIGGER log_ddl ENABLE "+mode)
		expected := pgtest.QueryValue[string](t, conn, modeSQL)
		testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
		pgtest.Exec(t, conn, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
		if !pgtest.QueryValue[bool](t, conn, "SELECT slipstream.is_published('item'::regclass)") {
			t.Errorf("ENABLE %s: the new table is not published", mode)
		}
		pgtest.Exec(t, conn, "ALTER TABLE item DROP CONSTRAINT item_pkey; UPDATE item SET id = 2; DROP TABLE item")
		_, err := Teardown(t.Context(), server.TCPDSN())
		testsupport.RequireNoError(t, err)
		if actual := pgtest.QueryValue[string](t, conn, modeSQL); actual != expected {
			t.Errorf("evtenabled = %s, expected %s", actual, expected)
		}
	}
}

func TestSetupUndoesWhatAUserEventTriggerDidToAnEarlierOne(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	// An earlier release let such commands run before it recorded its objects.
	pgtest.Exec(t, conn, "CREATE ROLE app; CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
	pgtest.Exec(t, conn, strings.Replace(SetupSQL(), recordInstallationSQL, `
		ALTER TABLE slipstream.heartbeat OWNER TO app; ALTER FUNCTION slipstream.describe_secrets OWNER TO app; DROP TRIGGER run_commit_call ON slipstream.commit_call;
		CREATE TRIGGER audit AFTER INSERT ON slipstream.commit_call FOR EACH ROW EXECUTE FUNCTION public.audit();`+recordInstallationSQL, 1))
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	const stateSQL = `SELECT concat((SELECT count(*) FROM pg_shdepend WHERE refobjid = 'app'::regrole),
		ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = 'slipstream.commit_call'::regclass))`
	if actual, expected := pgtest.QueryValue[string](t, conn, stateSQL), "0{run_commit_call}"; actual != expected {
		t.Errorf("the role's objects and the triggers are %s, expected %s", actual, expected)
	}
}
