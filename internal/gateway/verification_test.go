package gateway

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/postgres/pgtest"
)

func TestReplacedStatementReadsAPublishedSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const replace = "BEGIN DEALLOCATE step; PREPARE step AS TABLE counter; "
	r.define("CREATE FUNCTION replace_step() RETURNS int LANGUAGE plpgsql AS $$ " + replace + "RETURN 0; END $$; CREATE VIEW replacing AS SELECT replace_step()")
	r.exec("UPDATE counter SET value = 2")
	for replacement, expected := range map[string]string{
		"DO $$ " + replace + "END $$":                         "1 I",
		"DO $$ " + replace + "RAISE division_by_zero; END $$": "1 I",
		"TABLE replacing":                                     "1 I",
		"DO $$ BEGIN EXECUTE 'DEAL' || 'LOCATE step'; EXECUTE 'PRE' || 'PARE step AS TABLE counter'; END $$": "off I",
	} {
		client := r.connect(noWaitKeywords)
		client.expectGroup("I", &pgproto3.Parse{Name: "step", Query: "SHOW slipstream.max_staleness"})
		client.query(replacement)
		client.expectGroup(expected, &pgproto3.Bind{PreparedStatement: "step"}, &pgproto3.Execute{})
	}

	client := r.connect(noWaitKeywords)
	client.expectGroup("off I", makeExtendedQuery("SHOW slipstream.max_staleness")...)
	client.expectGroup("!72000 I", makeExtendedQuery("SELECT value FROM counter, set_config('slipstream.min_lsn', 'F/0', true)")...)
	client.expectGroup("!26000 I", &pgproto3.Bind{}, &pgproto3.Execute{})
}

func TestTypeInASettingRunsOnAPublishedSnapshot(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION note_value(pg_catalog.text) RETURNS boolean RETURN set_config('app.seen', (TABLE counter)::text, false) <> '';
		CREATE DOMAIN public.text AS pg_catalog.text CHECK (note_value(VALUE))`)
	r.exec("UPDATE counter SET value = 2")
	client := r.connect(noWaitKeywords, "app.seen=none", "search_path=public,pg_catalog")
	client.expect("SELECT set_config('app.label', 'x'::text, false); SHOW app.seen", "x none I")
	client.expectGroup("x I",
		&pgproto3.Parse{Query: "SELECT set_config('app.label', $1, false)", ParameterOIDs: []uint32{pgtest.QueryValue[uint32](t, r.admin, "SELECT 'public.text'::regtype::oid")}},
		&pgproto3.Bind{Parameters: [][]byte{[]byte("x")}}, &pgproto3.Execute{})
	client.expect("SHOW app.seen", "1 I")
}

func TestHeldCursorPassesAllChecks(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE INDEX by_value ON counter (value);
		CREATE FUNCTION rewrite() RETURNS int LANGUAGE plpgsql AS 'BEGIN CLUSTER counter USING by_value; RETURN 1; END';
		CREATE VIEW latest AS SELECT value FROM counter, set_config('slipstream.max_staleness', '0', true);
		CREATE VIEW scaled AS SELECT value * 100 AS value FROM counter;
		CREATE FUNCTION read_scaled() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE scaled); END'`)
	client := r.connect(longWaitKeywords)
	client.expectInBothProtocols("DECLARE held CURSOR WITH HOLD FOR SELECT rewrite()", "!25006 I")
	client.expect("DO $$ BEGIN EXECUTE 'DECLARE held CURSOR WITH HOLD FOR SELECT rewrite()'; END $$", "!0A000 I")
	r.expectNextCounter(client, " I", &pgproto3.Query{String: "DECLARE fresh CURSOR WITH HOLD FOR TABLE latest; COMMIT; FETCH fresh"})

	client.expect("BEGIN; SELECT", "T")
	r.beginNamedBarrier("scaled")
	r.define("UPDATE counter SET value = value * 100; CREATE OR REPLACE VIEW scaled AS TABLE counter")
	client.expect("DECLARE later CURSOR WITH HOLD FOR SELECT read_scaled()", "!40001 E")
}

func TestNotificationsInsideCodeAreRefused(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION announce(is_enabled boolean) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF is_enabled THEN NOTIFY channel; END IF; RETURN 1; END'`)
	client := r.connect(noWaitKeywords)
	for _, sql := range []string{"DO 'BEGIN LISTEN channel; END'", "DO $$ BEGIN EXECUTE 'NOT' || 'IFY channel'; END $$", "SELECT announce(true)"} {
		client.expectInBothProtocols(sql, "!25006 I")
	}
	client.expectInBothProtocols("SELECT announce(false) ; SHOW client_min_messages", "1 notice I")
	client.expect("DO 'BEGIN SET LOCAL client_min_messages = error; RESET ALL; LISTEN channel; END'", "!25006 I")
	client.expect("SELECT count(*) FROM pg_listening_channels()", "0 I")
}

func TestResetOfTheIsolationLevelSendsNoRows(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION reset_and_read() RETURNS int LANGUAGE plpgsql AS 'BEGIN RESET transaction_isolation; RETURN (TABLE counter); END';
		CREATE FUNCTION reset_computed() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'RESET trans' || 'action_isolation'; RETURN (TABLE counter); END $$;
		CREATE VIEW resetting AS SELECT reset_and_read()`)
	r.exec("UPDATE counter SET value = 2")
	for _, sql := range []string{
		"TABLE resetting", "SELECT *, repeat('x', 1000) FROM resetting, generate_series(1, 100)", "SELECT *, repeat('x', 1000) FROM resetting, generate_series(1, 2000)",
		"SELECT *, 1 / (3 - n) FROM resetting, generate_series(1, 3) n", "COPY (SELECT reset_computed(), repeat('x', 100000)) TO STDOUT",
	} {
		r.connect(noWaitKeywords).expectInBothProtocols(sql, "!25001 I", "!0A000 I", "!22012 I")
	}
}

func TestImportedSnapshotUsesNoEarlierPlan(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	// Like a guard, this function reads the snapshot while a query is planned.
	r.define("CREATE FUNCTION read_in_planner() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN (TABLE counter); END'")
	snapshotID := strings.TrimSuffix(r.connect(noWaitKeywords).query("BEGIN; SELECT pg_export_snapshot()"), " T")
	r.define("UPDATE counter SET value = 2")
	importer := r.connect(noWaitKeywords)
	importer.expect("PREPARE cached AS SELECT read_in_planner(); EXECUTE cached", "2 I")
	importer.expect("BEGIN; SET TRANSACTION SNAPSHOT '"+snapshotID+"'; EXECUTE cached", "1 T")
}

func TestChecksNeedNoPrivilegeOnBuiltinFunctions(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("REVOKE EXECUTE ON FUNCTION current_setting(text), pg_current_xact_id_if_assigned, pg_cursor, md5(text) FROM PUBLIC")
	r.connect(noWaitKeywords).expect(
		"DECLARE held CURSOR WITH HOLD FOR SELECT pg_is_in_recovery(), count(*) > 0 FROM pg_stat_activity; COMMIT; FETCH held", "t t I")
}
