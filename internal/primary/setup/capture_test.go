package setup

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

// summarizeObjectsSQL describes the result of set-up without OIDs, and independently of the product's own comparison.
const summarizeObjectsSQL = `
WITH c AS (SELECT * FROM pg_class WHERE relnamespace = 'slipstream'::regnamespace AND relkind = 'r' AND relname <> 'renamed')
SELECT string_agg(line, E'\n' ORDER BY line) FROM (
    SELECT concat_ws(' ', evtname, evtenabled, evtfoid::regproc, evttags) FROM pg_event_trigger
    UNION ALL SELECT (to_jsonb(p) - 'oid')::text FROM pg_publication p WHERE pubname = 'slipstream'
    UNION ALL SELECT p::text FROM pg_publication_tables p WHERE pubname = 'slipstream'
    UNION ALL SELECT nspowner::regrole::text FROM pg_namespace WHERE nspname = 'slipstream'
    UNION ALL SELECT concat_ws(' ', proname, md5(pg_get_functiondef(oid)), proacl) FROM pg_proc WHERE pronamespace = 'slipstream'::regnamespace
    UNION ALL SELECT concat_ws(' ', relname, relpersistence, relreplident, relrowsecurity, coalesce(relacl, acldefault('r', relowner))) FROM c
    UNION ALL SELECT concat_ws(' ', relname, attname, atttypid) FROM c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
    UNION ALL SELECT concat_ws(' ', relname, pg_get_constraintdef(k.oid)) FROM c JOIN pg_constraint k ON conrelid = c.oid
    UNION ALL SELECT concat_ws(' ', relname, tgfoid::regproc, tgenabled) FROM c JOIN pg_trigger ON tgrelid = c.oid
    UNION ALL SELECT rulename FROM c JOIN pg_rewrite ON ev_class = c.oid
    UNION ALL SELECT 'state' FROM slipstream.capture_state) l(line)`

const trigger = `EVENT TRIGGER "0_slipstream_ddl_command_end"`

// alteration is a change of the objects of set-up. reason is a part of the expected interruption, or empty if it is harmless.
type alteration struct{ sql, reason string }

// checkAlterations runs each alteration as a superuser, and then a relay's repair with the role of dsn.
func checkAlterations(t *testing.T, admin *pgx.Conn, dsn string, alterations []alteration) {
	ctx := t.Context()
	testsupport.RequireNoError(t, Setup(ctx, dsn))
	pgtest.Exec(t, admin, "SELECT pg_create_physical_replication_slot('slipstream_test')")
	relay, err := primary.Connect(ctx, dsn)
	testsupport.RequireNoError(t, err)
	defer primary.Close(relay)
	testsupport.RequireNoError(t, primary.WriteHeartbeat(ctx, relay, "a", change.Nonce{}))
	expectedSummary := pgtest.QueryValue[string](t, admin, summarizeObjectsSQL)
	for index, a := range alterations {
		pgtest.Exec(t, admin, a.sql)
		nonce := change.Nonce{byte(index + 1)}
		err := primary.WriteHeartbeat(ctx, relay, "a", nonce)
		if a.reason == "" && err != nil || a.reason != "" && (!errors.Is(err, primary.ErrCaptureInterrupted) || !strings.Contains(err.Error(), a.reason)) {
			t.Errorf("%s: the heartbeat's error is %v, expected the reason %q", a.sql, err, a.reason)
		}
		if err := Setup(ctx, dsn); err != nil {
			t.Fatalf("%s: %v", a.sql, err)
		}
		err = primary.WriteHeartbeat(ctx, relay, "a", nonce)
		if isWritten := pgtest.QueryValue[bool](t, admin, "SELECT EXISTS (SELECT FROM slipstream.heartbeat WHERE nonce = $1)", [16]byte(nonce)); isWritten != (a.reason == "") {
			t.Errorf("%s: a heartbeat was written before CloseGap: %t (%v)", a.sql, isWritten, err)
		}
		pgtest.WaitUntil(t, "the gap is closed", func() bool {
			transaction, err := primary.CloseGap(ctx, relay)
			testsupport.RequireNoError(t, err)
			return transaction == ""
		})
		if state, err := primary.ReadCaptureState(ctx, relay); err != nil || state.Interruption != nil || state.NeedsSetup {
			t.Fatalf("%s: the state after the repair is %+v (error: %v)", a.sql, state, err)
		}
		if actual := pgtest.QueryValue[string](t, admin, summarizeObjectsSQL); actual != expectedSummary {
			t.Fatalf("%s: the repair has left\n%s\nexpected\n%s", a.sql, actual, expectedSummary)
		}
	}
}

func TestAlteredObjectsStopHeartbeatsUntilTheyAreRepaired(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	admin := server.Open(t)
	pgtest.Exec(t, admin, "CREATE ROLE alice; CREATE TABLE t (id int PRIMARY KEY, a int); CREATE TABLE keyless (a int)")
	alterations := []alteration{
		{"VACUUM FULL slipstream.heartbeat, slipstream.installation, slipstream.capture_state, pg_proc, pg_event_trigger, pg_publication", ""},
		{"VACUUM (FREEZE, ANALYZE)", ""},
		{"REINDEX SCHEMA slipstream", ""},
		{"GRANT ALL ON ALL TABLES IN SCHEMA slipstream TO alice; REVOKE SELECT ON ALL TABLES IN SCHEMA slipstream FROM alice", ""},
		{"GRANT ALL ON ALL FUNCTIONS IN SCHEMA slipstream TO PUBLIC; COMMENT ON FUNCTION slipstream.capture_event IS 'text'", ""},
		{"ALTER TABLE slipstream.heartbeat SET (fillfactor = 50); ALTER TABLE slipstream.commit_call DISABLE TRIGGER ALL", ""},
		{"ALTER SCHEMA slipstream OWNER TO alice", ""},
		{"TRUNCATE slipstream.heartbeat, slipstream.watermark, slipstream.schema_change, slipstream.deferred_table", ""},
		{"CREATE PUBLICATION other FOR TABLE t; ALTER PUBLICATION other DROP TABLE t; DROP PUBLICATION other", ""},
		{"ALTER PUBLICATION slipstream ADD TABLE keyless, slipstream.deferred_table; DELETE FROM keyless", ""},

		{"DROP PUBLICATION slipstream", "publication slipstream was dropped"},
		{"ALTER PUBLICATION slipstream RENAME TO renamed", "publication slipstream was dropped or renamed"},
		{"DROP PUBLICATION slipstream, renamed; CREATE PUBLICATION slipstream FOR ALL TABLES", "publication slipstream"},
		{"ALTER PUBLICATION slipstream SET (publish = 'insert')", "publication slipstream was altered"},
		{"ALTER PUBLICATION slipstream SET (publish_via_partition_root); ALTER PUBLICATION slipstream SET (publish_via_partition_root = off)", "publication slipstream"},
		{"ALTER PUBLICATION slipstream OWNER TO alice", "publication slipstream was altered"},
		{"ALTER PUBLICATION slipstream SET TABLE keyless", "publication of table slipstream.heartbeat"},
		{"ALTER PUBLICATION slipstream DROP TABLE slipstream.schema_change; ALTER PUBLICATION slipstream ADD TABLE slipstream.schema_change", "slipstream.schema_change"},
		{"DROP " + trigger, "event trigger"},
		{"ALTER " + trigger + " RENAME TO renamed", "event trigger"},
		{"ALTER " + trigger + " DISABLE; ALTER PUBLICATION slipstream ADD TABLE keyless", "event trigger"},
		{"ALTER " + trigger + " DISABLE; ALTER " + trigger + " ENABLE ALWAYS", "event trigger"},
		{"CREATE OR REPLACE FUNCTION slipstream.capture_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'", "function slipstream.capture_event() was altered"},
		{`DO $$ DECLARE original text := pg_get_functiondef('slipstream.capture_event'::regproc); BEGIN
			CREATE OR REPLACE FUNCTION slipstream.capture_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; EXECUTE original; END $$`, "function"},
		{"ALTER FUNCTION slipstream.capture_event SECURITY INVOKER", "function slipstream.capture_event() was altered"},
		{"UPDATE pg_proc SET prosrc = 'BEGIN END' WHERE proname = 'emit_payload'", "function slipstream.emit_payload"},
		{"DROP FUNCTION slipstream.require_capture_role CASCADE", "function slipstream.require_capture_role() was dropped"},
		{"CREATE FUNCTION slipstream.is_user_schema(regnamespace) RETURNS boolean RETURN false", "was created"},
		{"DROP SCHEMA slipstream CASCADE", "does not exist"},
		{"DROP TABLE slipstream.heartbeat", "slipstream.heartbeat"},
		{"DROP TABLE slipstream.schema_change", "slipstream.schema_change"},
		{"DROP TABLE slipstream.installation", "slipstream.installation"},
		{"ALTER TABLE slipstream.deferred_table RENAME TO renamed", "slipstream.deferred_table"},
		{"ALTER TABLE slipstream.heartbeat RENAME nonce TO other", "nonce"},
		{"ALTER TABLE slipstream.heartbeat REPLICA IDENTITY NOTHING", "heartbeat"},
		{"ALTER TABLE slipstream.schema_change ALTER definition TYPE varchar(10)", "table slipstream.schema_change was altered"},
		{"CREATE RULE discard AS ON INSERT TO slipstream.schema_change DO INSTEAD NOTHING; DROP RULE discard ON slipstream.schema_change", "slipstream.schema_change"},
		{"CREATE TRIGGER discard BEFORE INSERT ON slipstream.schema_change FOR EACH ROW EXECUTE FUNCTION slipstream.discard_restored_row()", "slipstream.schema_change"},
		{"DELETE FROM slipstream.capture_state", "table slipstream.capture_state was altered"},
		{"TRUNCATE slipstream.installation, slipstream.capture_gap", "table slipstream.installation was altered"},
	}
	if pgtest.QueryValue[int](t, admin, "SELECT current_setting('server_version_num')::int") >= 150000 {
		alterations = append(alterations,
			alteration{"ALTER PUBLICATION slipstream ADD TABLES IN SCHEMA public; DELETE FROM keyless", ""},
			alteration{"ALTER PUBLICATION slipstream SET TABLE t, slipstream.heartbeat, slipstream.schema_change WHERE (id < 0)", "slipstream.schema_change"},
			alteration{"ALTER " + trigger + " DISABLE; ALTER PUBLICATION slipstream DROP TABLE t; ALTER PUBLICATION slipstream ADD TABLE t (id)", "event trigger"})
	}
	checkAlterations(t, admin, server.TCPDSN(), alterations)
}

func TestGapLastsUntilItsWritersHaveEnded(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"max_prepared_transactions": "1"})
	admin, earlier, later := server.Open(t), server.Open(t), server.Open(t)
	pgtest.Exec(t, admin, "CREATE TABLE t (id int PRIMARY KEY)")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, admin, "SELECT pg_create_physical_replication_slot('slipstream_test'); DROP PUBLICATION slipstream")
	pgtest.Exec(t, earlier, "BEGIN; INSERT INTO t VALUES (1)")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	expectBlocker := func(expected string) {
		t.Helper()
		if actual, err := primary.CloseGap(t.Context(), admin); err != nil || !strings.HasPrefix(actual, expected) || expected == "" && actual != "" {
			t.Fatalf("CloseGap waits for %q (error: %v), expected %q", actual, err, expected)
		}
	}
	expectBlocker("the write transaction")
	pgtest.Exec(t, later, "BEGIN; INSERT INTO t VALUES (2)")
	pgtest.Exec(t, earlier, "PREPARE TRANSACTION 'p'")
	expectBlocker("the prepared transaction 'p'")
	pgtest.Exec(t, earlier, "COMMIT PREPARED 'p'")
	expectBlocker("")
}

// Privileges bind only a role that is no superuser, as on a managed service.
func TestRevokedPrivilegesAreRestored(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	admin, dsn := server.Open(t), server.TCPDSN()+"&user=relay"
	pgtest.Exec(t, admin, "CREATE ROLE relay LOGIN SUPERUSER; GRANT CREATE ON DATABASE postgres TO relay")
	testsupport.RequireNoError(t, Setup(t.Context(), dsn))
	pgtest.Exec(t, admin, "ALTER ROLE relay NOSUPERUSER")
	checkAlterations(t, admin, dsn, []alteration{
		{"REVOKE ALL ON slipstream.heartbeat FROM relay", "permission denied"},
		{"REVOKE INSERT ON slipstream.schema_change FROM relay; GRANT INSERT ON slipstream.schema_change TO relay", "schema_change"},
		{"REVOKE ALL ON ALL TABLES IN SCHEMA slipstream FROM relay", "permission denied"},
		{"REVOKE ALL ON FUNCTION slipstream.emit_payload FROM relay", "function slipstream.emit_payload"},
		// The event trigger would make these commands fail.
		{"ALTER " + trigger + " DISABLE; REVOKE ALL ON ALL FUNCTIONS IN SCHEMA slipstream FROM relay; ALTER TABLE IF EXISTS t ADD a int", "event trigger"},
		{"ALTER " + trigger + " DISABLE; REVOKE ALL ON SCHEMA slipstream FROM relay; ALTER TABLE IF EXISTS t ADD a int", "schema slipstream"},
	})
}

func TestSchemaChangeThatCannotBeSentStopsHeartbeats(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	admin, user := server.Open(t), server.Open(t)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, admin, "BEGIN; LOCK TABLE slipstream.schema_change")
	pgtest.Exec(t, user, "CREATE VIEW v AS SELECT 1")
	pgtest.Exec(t, admin, "COMMIT")
	if err := primary.WriteHeartbeat(t.Context(), admin, "a", change.Nonce{}); !errors.Is(err, primary.ErrCaptureInterrupted) || !strings.Contains(err.Error(), "CREATE VIEW") {
		t.Errorf("the heartbeat's error is %v, expected an interruption that names the command", err)
	}
}
