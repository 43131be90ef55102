package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
)

func TestSetupIgnoresUnloadedSettings(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"app.loaded": "old", "shared_buffers": "16MB"})
	conn := server.Open(t)
	// The modification time of a file has a resolution of one second.
	pgtest.WaitUntil(t, "the configuration is 2 s old", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT now() > pg_conf_load_time() + interval '2 s'")
	})
	for _, sql := range []string{"ALTER SYSTEM SET app.loaded = 'new'", "SET app.added = ''", "ALTER SYSTEM SET app.added = 'new'",
		"ALTER SYSTEM SET bytea_output = escape", "ALTER ROLE postgres SET bytea_output = hex"} {
		pgtest.Exec(t, conn, sql)
	}
	pgtest.Exec(t, server.Open(t), capture.InstallSQL())
	const expected = `{"app.loaded": "old", "bytea_output": null}`
	if actual := pgtest.QueryValue[string](t, conn, `SELECT jsonb_object_agg(key, value)::text
		FROM slipstream.server_configuration, jsonb_each(settings) WHERE key ~ '^(app[.]|bytea_output)'`); actual != expected {
		t.Errorf("the captured settings are %s, expected %s", actual, expected)
	}
}

func TestReassignmentInTheCreatingTransaction(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE ROLE migrator LOGIN; GRANT CREATE ON SCHEMA public TO migrator")
	p.pollSQL = "SELECT slipstream.capture_access(false)" // It precedes each heartbeat, and the audit does not.
	p.run("BEGIN; SET LOCAL ROLE migrator; CREATE TABLE t (id int PRIMARY KEY); RESET ROLE; REASSIGN OWNED BY migrator TO postgres; COMMIT")
	checkError(t, p.openStore("migrator"), "TABLE t", "permission denied")
}

func TestOtherRolesCannotWriteCaptureTables(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE ROLE loader IN ROLE pg_write_all_data")
	p.exec("SET ROLE loader")
	checkError(t, p.primary, "UPDATE slipstream.watermark SET counter = 0", "permission denied")
	checkError(t, p.primary, "INSERT INTO slipstream.heartbeat (relay, nonce) VALUES ('other', gen_random_uuid())", "permission denied")
	for _, table := range []string{"heartbeat", "watermark", "capture_state", "installation", "capture_gap", "server_configuration", "deferred_table"} {
		checkError(t, p.primary, "DELETE FROM slipstream."+table, "permission denied")
	}
}
