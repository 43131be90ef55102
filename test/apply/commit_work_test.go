package apply

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestWorkOfACommitIsBounded(t *testing.T) {
	const backfill = "ALTER TABLE items ADD code int; UPDATE items SET code = id;"
	// newSlowCase makes the store need over 60 s for backfill on the session of the commit, and little on those of a catch-up.
	newSlowCase := func(name, script string, mayCopyTables bool) testCase {
		return testCase{name, "INSERT INTO items SELECT generate_series(1, 12000)", func(s *scenario) {
			pgtest.Exec(s.T, s.cluster.ConnectStore(s.T, 0), `SET search_path = `+name+`; CREATE SEQUENCE slipstream.`+name+`;
				CREATE FUNCTION slipstream.`+name+`() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					PERFORM pg_sleep(0.005), nextval('slipstream.`+name+`') WHERE current_setting('application_name') = 'slipstream-apply'; RETURN NEW; END $$;
				CREATE TRIGGER delay BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION slipstream.`+name+`(); ALTER TABLE items ENABLE ALWAYS TRIGGER delay`)
			s.mayCopyTables = mayCopyTables
			s.exec(script, "DELETE FROM items WHERE id % 100 = 0")
			s.checkStorage()
			if count := pgtest.QueryValue[int](s.T, s.cluster.ConnectStore(s.T, 0), "SELECT last_value FROM slipstream."+name); count > 3000 {
				s.Errorf("the commit has waited for %d slow rows", count)
			}
		}}
	}
	runCases(t, amcheckOptions, []testCase{
		newSlowCase("slow_rows", backfill+"UPDATE items SET id = -id WHERE id % 7 = 0; CREATE INDEX ON items (code)", false),
		newSlowCase("slow_rows_before_ddl", backfill+"ALTER TABLE items DROP body; INSERT INTO items VALUES (-1, 1)", true),
		newSlowCase("slow_rows_before_truncate", backfill+"TRUNCATE items; INSERT INTO items VALUES (11999, 'new', 1)", false),
		{"truncate_loop", "", func(s *scenario) {
			pgtest.Exec(s.T, s.cluster.ConnectStore(s.T, 0), `CREATE SEQUENCE slipstream.installation_count;
				CREATE FUNCTION slipstream.count_installation() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					PERFORM nextval('slipstream.installation_count') WHERE current_query() ~ 'insert_shadow_rows'; RETURN NULL; END $$;
				CREATE TRIGGER counter BEFORE INSERT ON truncate_loop.items EXECUTE FUNCTION slipstream.count_installation();
				ALTER TABLE truncate_loop.items ENABLE ALWAYS TRIGGER counter`)
			s.exec(pad + "DO $$ BEGIN FOR round IN 1..50 LOOP TRUNCATE items; INSERT INTO items SELECT generate_series(1, 100), round; END LOOP; END $$")
			s.checkStorage()
			if count := pgtest.QueryValue[int](s.T, s.cluster.ConnectStore(s.T, 0), "SELECT last_value FROM slipstream.installation_count"); count > 1 {
				s.Errorf("the commit has installed %d shadow tables, expected only the last", count)
			}
		}},
		catchesUp("key_collation", "CREATE TABLE large (id text PRIMARY KEY, note text); INSERT INTO large SELECT n, repeat('x', 1900) FROM generate_series(1, 18000) n; CREATE INDEX ON large (lower(id))",
			`ALTER TABLE large ALTER id TYPE text COLLATE "POSIX"; UPDATE large SET note = '' WHERE id = '7'`, "DELETE FROM large WHERE id = '8'"),
	})
}
