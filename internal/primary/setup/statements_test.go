package setup

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSerializableDDLTakesNoPredicateLockOnMessageTables(t *testing.T) {
	f := newIdentityFixture(t, "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE keyed (id int PRIMARY KEY, mood mood); CREATE TABLE staging (id int PRIMARY KEY)")
	for _, statement := range []string{"CREATE TABLE first (id int PRIMARY KEY)", "CREATE TABLE second (id int)", "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
		"ALTER TABLE staging SET UNLOGGED", "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey", "GRANT SELECT ON keyed TO PUBLIC"} {
		pgtest.Exec(t, f.conn, "VACUUM ANALYZE slipstream.schema_change, slipstream.deferred_table")
		// Predicate locks outlast a commit while an overlapping transaction is open.
		pgtest.Exec(t, f.conn, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT")
		pgtest.Exec(t, f.server.Open(t), "BEGIN ISOLATION LEVEL SERIALIZABLE; "+statement+"; COMMIT")
		if locked := pgtest.QueryValue[string](t, f.conn, `SELECT concat(string_agg(relation::regclass::text, ' ')) FROM pg_locks
			WHERE mode = 'SIReadLock' AND relation::regclass::text ~ 'schema_change|deferred_table|commit_call|snapshot_request'`); locked != "" {
			t.Errorf("%s has predicate locks on %s, which other migrations write", statement, locked)
		}
		pgtest.Exec(t, f.conn, "ROLLBACK")
	}
}

func TestGrantWaitsForAnIdentityChange(t *testing.T) {
	f := newIdentityFixture(t, "CREATE TABLE keyed (id int PRIMARY KEY); CREATE TABLE unrelated (id int PRIMARY KEY)")
	migration, granter := f.server.Open(t), f.server.Open(t)
	pgtest.Exec(t, f.conn, "SET slipstream.is_scan = on; DO $$ BEGIN FOR n IN 1..40 LOOP EXECUTE format('CREATE TABLE pending_%s (id int)', n); END LOOP; END $$")
	pgtest.Exec(t, f.conn, "RESET slipstream.is_scan")
	for _, testCase := range [][2]string{
		{"SELECT slipstream.update_replica_identity('pending_1'::regclass)", "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC"},
		{"SELECT slipstream.update_replica_identity('pending_2'::regclass)", strings.Repeat(" ", 30000) + "REVOKE SELECT ON pending_2 FROM PUBLIC"},
		{"ALTER TABLE keyed DROP CONSTRAINT keyed_pkey", "REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM PUBLIC"},
		{strings.TrimSuffix(SetupSQL(), "COMMIT;\n"), "GRANT EXECUTE ON FUNCTION slipstream.hash_text TO PUBLIC"},
	} {
		pgtest.Exec(t, migration, "BEGIN; "+testCase[0])
		pgtest.Exec(t, granter, "GRANT INSERT ON unrelated TO PUBLIC")
		var group errgroup.Group
		group.Go(func() error { _, err := granter.Exec(t.Context(), testCase[1]); return err })
		pgtest.WaitUntil(t, "the GRANT waits", func() bool {
			return pgtest.QueryValue[bool](t, f.conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		})
		pgtest.Exec(t, migration, "COMMIT")
		if err := group.Wait(); err != nil {
			t.Errorf("%s: %v", strings.TrimSpace(testCase[1]), err)
		}
	}
	// An open GRANT delays only the changes of its own tables.
	pgtest.Exec(t, granter, "BEGIN; GRANT SELECT ON pending_3 TO PUBLIC")
	pgtest.Exec(t, f.conn, "SELECT slipstream.update_replica_identity('pending_4'::regclass)")
	pgtest.Exec(t, granter, "COMMIT")
}

func TestCommandsAreFoundInEveryKindOfText(t *testing.T) {
	f := newIdentityFixture(t, "CREATE ROLE scheduler")
	padding := "SELECT '" + strings.Repeat("x", 5000) + "'; "
	for _, script := range []string{
		"CREATE PROCEDURE prepare_load() LANGUAGE sql AS 'ALTER TABLE t SET UNLOGGED'; COMMIT; CALL prepare_load()",
		`CREATE FUNCTION "prepare load"() RETURNS void LANGUAGE sql AS 'SELECT 1; ALTER TABLE t SET UNLOGGED'; COMMIT; DO $$ BEGIN PERFORM "prepare load"(); END $$`,
		`CREATE FUNCTION helper() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER TABLE t SET UNLOGGED; END';
			CREATE FUNCTION run_job() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN PERFORM helper(); END'; COMMIT; SET SESSION AUTHORIZATION scheduler; SELECT run_job()`,
		`ALTER TABLE U&"\0074" SET UNLOGGED`,
		"ALTER TABLE t ALTER a SET DEFAULT $x$;'$x$, SET UNLOGGED",
		`ALTER TABLE t ALTER a SET DEFAULT E'\';', SET UNLOGGED`,
		`ALTER TABLE t ALTER a SET DEFAULT '; ALTER TABLE \', SET UNLOGGED`,
		"ALTER TABLE t RENAME TO pg_stats; COMMIT; SET search_path = public, pg_catalog; ALTER TABLE pg_stats SET UNLOGGED; ALTER TABLE pg_stats RENAME TO t",
		padding + "ALTER TABLE t ADD b int; COMMIT;ALTER TABLE t SET UNLOGGED",
		padding + "ALTER TABLE t ADD b int; COMMIT; " + padding + "ALTER TABLE t SET UNLOGGED",
		"DO $$ BEGIN EXECUTE $script$" + padding + "ALTER TABLE t ADD b int; ALTER TABLE $script$ || 't SET UNLOGGED'; END $$",
	} {
		pgtest.Exec(t, f.conn, "CREATE TABLE t (id int PRIMARY KEY, a text)")
		for query := range strings.SplitSeq(script, "COMMIT; ") {
			if _, err := f.conn.Exec(t.Context(), query); err != nil {
				t.Errorf("%s: %v", strings.ReplaceAll(script, padding, ""), err)
			}
		}
		pgtest.Exec(t, f.conn, "RESET SESSION AUTHORIZATION; RESET search_path; DROP TABLE IF EXISTS t, public.pg_stats")
	}
	for _, script := range []string{"ALTER TABLE t REPLICA IDENTITY /* comment */ FULL", "ALTER TABLE t REPLICA -- comment\n IDENTITY FULL", "CALL choose_identity()"} {
		pgtest.Exec(t, f.conn, "CREATE TABLE t (a int); CREATE PROCEDURE choose_identity() LANGUAGE sql AS 'ALTER TABLE t REPLICA IDENTITY FULL'")
		pgtest.Exec(t, f.conn, script)
		f.checkState("t", ownFull, script)
		pgtest.Exec(t, f.conn, "DROP TABLE t; DROP PROCEDURE choose_identity")
	}
}

func TestLongQueryIsSearchedOnce(t *testing.T) {
	f := newIdentityFixture(t, "CREATE TABLE t (id int PRIMARY KEY)")
	// Calls of a built-in function are not counted, so this wraps it.
	pgtest.Exec(t, f.conn, `ALTER FUNCTION pg_catalog.current_query RENAME TO read_current_query;
		CREATE FUNCTION pg_catalog.current_query() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN pg_catalog.read_current_query(); END'`)
	countReads := func(repeatCount int) int {
		conn := f.server.Open(t)
		pgtest.Exec(t, conn, "SET track_functions = pl; BEGIN")
		pgtest.Exec(t, conn, "SELECT '"+strings.Repeat("prepare detach expression ", 200)+"';"+
			strings.Repeat("ALTER TABLE t ALTER id SET DEFAULT 1; GRANT SELECT ON t TO PUBLIC; CREATE INDEX i ON t (id); DROP INDEX i;", repeatCount))
		defer pgtest.Exec(t, conn, "ROLLBACK")
		return pgtest.QueryValue[int](t, conn, "SELECT pg_stat_get_xact_function_calls('current_query'::regproc)")
	}
	if short, long := countReads(2), countReads(10); long != short {
		t.Errorf("capture has read the query %d times for 8 commands, and %d times for 40", short, long)
	}
}

// The server is the reference: it runs each generated statement, so each is valid and ends where the generator has ended it.
func TestFirstStatementOfRandomText(t *testing.T) {
	f := newIdentityFixture(t, "")
	random := rand.New(rand.NewPCG(1, 2))
	fragments := []string{";", "'", `"`, `\`, "$", "$a$", "--", "/", "*", "\n", " ", "e", "ALTER TABLE"}
	for range 300 {
		statement, expected := "SELECT 1", "SELECT 1"
		for range 4 {
			var content string
			for range random.IntN(6) {
				content += fragments[random.IntN(len(fragments))]
			}
			name := `"n` + strings.ReplaceAll(content, `"`, `""`) + `"`
			forms := [][2]string{
				{", '" + strings.ReplaceAll(content, "'", "") + "'", ", ''"},
				{", E'" + strings.NewReplacer(`\`, `\\`, "'", `\'`).Replace(content) + "'", ", E''"},
				{", $tag$" + content + " $tag$", ", ''"},
				{", 1 AS " + name, ", 1 AS " + name},
				{"/* /* " + strings.ReplaceAll(content, "*", "") + " */ */", " "},
				{"--" + strings.ReplaceAll(content, "\n", "") + "\n", " "},
			}
			form := forms[random.IntN(len(forms))]
			statement, expected = statement+form[0], expected+form[1]
		}
		testsupport.RequireNoError(t, f.conn.PgConn().Exec(t.Context(), statement).Close())
		var actual string
		testsupport.RequireNoError(t, f.conn.QueryRow(t.Context(), "SELECT slipstream.read_first_statement($1)", fmt.Sprint(statement, "; SELECT 2")).Scan(&actual))
		if actual != expected {
			t.Errorf("read_first_statement(%q) = %q, expected %q", statement, actual, expected)
		}
	}
}
