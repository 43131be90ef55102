package schema

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestTableOfAPreloadedExtensionIsRefusedAlone(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		settings := installExtensionFiles(t, map[string]string{"archive.control": "default_version = '1'", "archive--1.sql": `
			CREATE SCHEMA archive; CREATE TABLE archive.catalog (schema_name name, table_name name PRIMARY KEY);
			CREATE FUNCTION archive.notify() RETURNS trigger LANGUAGE c AS '$libdir/tcn', 'triggered_change_notification';
			CREATE FUNCTION archive.compress(source_name name) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
				PERFORM set_config(name, 'off', true) FROM pg_settings WHERE name = 'event_triggers';
				INSERT INTO archive.catalog VALUES ('public', source_name);
				EXECUTE format('CREATE TABLE archive.%1$I (id serial PRIMARY KEY, packed jsonb);
					WITH moved AS (DELETE FROM %1$I RETURNING *) INSERT INTO archive.%1$I (packed) SELECT jsonb_agg(moved) FROM moved', source_name);
			END $$`})
		primarySettings := maps.Clone(settings)
		primarySettings["shared_preload_libraries"] = "pg_stat_statements,tcn"
		primarySettings["slipstream_capture.passive_extensions"] = "another"
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimarySettings: primarySettings, StoreSettings: settings, Fixture: `
			CREATE EXTENSION archive; CREATE EXTENSION pg_stat_statements;
			CREATE TABLE early (id int PRIMARY KEY); CREATE TABLE late (id int PRIMARY KEY); CREATE TABLE plain (id int PRIMARY KEY);
			CREATE VIEW recent AS TABLE late; INSERT INTO late VALUES (1); INSERT INTO plain VALUES (1); COMMIT; SELECT archive.compress('early')`})
		replica := c.ConnectReplica(t, 0)
		pgtest.Exec(t, replica, "SET slipstream.max_staleness = 0; SET slipstream.wait_timeout = '1min'")
		pgtest.Exec(t, replica, "TABLE recent")
		c.ExecPrimary(t, "SELECT archive.compress('late')")
		for _, name := range []string{"late", "recent", "early", "archive.late"} {
			checkRefused(t, replica, "TABLE "+name, "the extension archive manages it")
		}
		checkSameOutcomes(t, c, "postgres", "TABLE plain", "TABLE archive.catalog")
		checkUndisturbed(t, c)
	})
}

func TestKeylessPartitionCreatedWithoutTriggersCausesNoSeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: "CREATE TABLE event (day int, body text DEFAULT 'a') PARTITION BY LIST (day)"})
		c.ExecPrimary(t, `SELECT set_config(name, 'off', true) FROM pg_settings WHERE name = 'event_triggers';
			CREATE SCHEMA parts; CREATE TABLE parts.event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1)`)
		waitForReplica(t, connectReplica(t, c), "SELECT count(*) = 1 FROM event")
		checkUndisturbed(t, c)
	})
}

func TestScriptThatEndsItsSessionCostsOnlyItsExtension(t *testing.T) {
	t.Parallel()
	const fatalSQL = "SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60) WHERE session_user = 'slipstream_store';"
	files := map[string]string{"updated--1.sql": "CREATE FUNCTION get_kept() RETURNS int RETURN 1", "updated--1--2.sql": fatalSQL}
	for _, name := range []string{"seeded", "applied", "updated"} {
		files[name+".control"] = "default_version = '1'"
		if name != "updated" {
			files[name+"--1.sql"] = strings.ReplaceAll(fatalSQL+`CREATE FUNCTION get_@() RETURNS int RETURN 1;
				CREATE TABLE @_rows (id int PRIMARY KEY); INSERT INTO @_rows VALUES (1)`, "@", name)
		}
	}
	settings := installExtensionFiles(t, files)
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: settings, StoreSettings: settings, Fixture: "CREATE EXTENSION seeded; CREATE EXTENSION updated"})
	c.ExecPrimary(t, "CREATE EXTENSION applied")
	c.ExecPrimary(t, "ALTER EXTENSION updated UPDATE TO '2'")
	checkSameOutcomes(t, c, "postgres", "TABLE seeded_rows", "TABLE applied_rows", "SELECT get_kept()")
	for _, name := range []string{"seeded", "applied"} {
		checkRefused(t, connectReplica(t, c), "SELECT get_"+name+"()", "could not install extension "+name)
		pgtest.WaitUntil(t, "the status names the script of "+name, func() bool {
			return slices.ContainsFunc(c.GetReplicaStatus(t, 0).SchemaProblems, func(problem string) bool {
				return strings.HasPrefix(problem, "extension "+name+": its script ends the store's session")
			})
		})
	}
	checkUndisturbed(t, c)
}

func TestScriptChangesNoRoleOfTheStore(t *testing.T) {
	t.Parallel()
	files := map[string]string{"addon.control": "default_version = '1'",
		"addon--1.sql": "CREATE FUNCTION get_addon() RETURNS int RETURN 2; GRANT EXECUTE ON FUNCTION get_addon TO applied_reader"}
	for _, name := range []string{"seeded", "applied"} {
		files[name+".control"] = "default_version = '1'"
		files[name+"--1.sql"] = strings.ReplaceAll(`
			DO $$ BEGIN IF to_regrole('@_reader') IS NULL THEN CREATE ROLE @_reader LOGIN; END IF; END $$;
			GRANT @_reader, auditor TO alice; ALTER ROLE alice BYPASSRLS; ALTER ROLE alice SET work_mem = '77MB';
			CREATE TABLE @_job (id int PRIMARY KEY); INSERT INTO @_job VALUES (1); GRANT SELECT ON @_job TO @_reader;
			CREATE FUNCTION get_@() RETURNS name LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user'; ALTER FUNCTION get_@ OWNER TO @_reader`, "@", name)
	}
	settings := installExtensionFiles(t, files)
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: settings, StoreSettings: settings, Fixture: `
		CREATE ROLE alice; CREATE ROLE auditor; CREATE EXTENSION seeded;
		ALTER ROLE seeded_reader RENAME TO renamed_reader; REVOKE auditor FROM alice; ALTER ROLE alice NOBYPASSRLS; ALTER ROLE alice RESET ALL`})
	const rolesSQL = `SELECT rolname, rolcanlogin, rolbypassrls, pg_has_role('alice', oid, 'USAGE')
		FROM pg_roles WHERE rolname ~ '^(alice|auditor|(seeded|applied|renamed)_reader)$'`
	checkSameOutcomes(t, c, "alice", rolesSQL, "TABLE seeded_job", "SELECT get_seeded()")
	if pgtest.QueryValue[bool](t, c.ConnectStore(t, 0), "SELECT EXISTS (SELECT FROM pg_db_role_setting WHERE setconfig::text ~ '77MB')") {
		t.Error("the store has kept a setting that the primary has reset")
	}
	c.ExecPrimary(t, "CREATE EXTENSION applied; CREATE EXTENSION addon; REVOKE auditor FROM alice")
	checkSameOutcomes(t, c, "alice", rolesSQL, "TABLE applied_job", "SELECT get_applied()", "SELECT get_addon()")
	checkUndisturbed(t, c)
}

// A takeover writes no catalog that has descriptions, and no read requests a heartbeat.
func TestTakeoverWithoutDescriptionHidesNoRows(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		settings := installExtensionFiles(t, map[string]string{"tcn_archive.control": "default_version = '1'", "tcn_archive--1.sql": `
			CREATE FUNCTION notify_change() RETURNS trigger LANGUAGE c AS '$libdir/tcn', 'triggered_change_notification';
			CREATE TABLE by_name (schema_name name, table_name name PRIMARY KEY);
			CREATE TABLE by_oid (relation regclass); ALTER TABLE by_oid REPLICA IDENTITY NOTHING`})
		primarySettings := maps.Clone(settings)
		primarySettings["shared_preload_libraries"] = "tcn"
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimarySettings: primarySettings, StoreSettings: settings, Fixture: `
			CREATE EXTENSION tcn_archive; CREATE TABLE change_log (id serial PRIMARY KEY, schema_name name, table_name name);
			CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE c (LIKE a INCLUDING ALL);
			CREATE TABLE d (LIKE a INCLUDING ALL); INSERT INTO a VALUES (1); INSERT INTO b TABLE a; INSERT INTO c TABLE a; INSERT INTO d TABLE a`})
		// A user's table of the same shape is no evidence, and its writes need no audit.
		commitCount := c.GetRelayStatus(t, 0).UndescribedCommits
		c.ExecPrimary(t, "INSERT INTO change_log (schema_name, table_name) VALUES ('public', 'a')")
		checkSameOutcomes(t, c, "postgres", "TABLE change_log", "TABLE a")
		if actual := c.GetRelayStatus(t, 0).UndescribedCommits; source == "wal" && actual != commitCount {
			t.Errorf("the relay counts %d undescribed commits after a write to change_log, expected %d", actual, commitCount)
		}

		replica := c.ConnectReplica(t, 0)
		pgtest.Exec(t, replica, "SET slipstream.max_staleness = 'off'")
		for _, takeover := range []struct{ table, sql string }{
			{"a", "INSERT INTO by_name VALUES ('public', 'a')"}, {"b", "INSERT INTO by_oid VALUES ('b')"},
			{"c", "UPDATE by_name SET table_name = 'c'"},
			{"d", `SELECT set_config(name, 'off', true) FROM pg_settings WHERE name = 'event_triggers';
				CREATE TRIGGER notification AFTER INSERT ON d FOR EACH ROW EXECUTE FUNCTION notify_change()`},
		} {
			c.ExecPrimary(t, takeover.sql+"; DELETE FROM "+takeover.table)
			pgtest.WaitUntil(t, "the replica refuses table "+takeover.table, func() bool {
				var rowCount int
				err := replica.QueryRow(t.Context(), "SELECT count(*) FROM "+takeover.table).Scan(&rowCount)
				if err == nil && rowCount != 1 {
					t.Fatalf("table %s has %d rows after %s, expected 1 or a refusal", takeover.table, rowCount, takeover.sql)
				}
				return err != nil && strings.Contains(err.Error(), "manages it")
			})
		}
		checkUndisturbed(t, c)
	})
}
