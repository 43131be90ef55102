package apply

import (
	"fmt"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// delayUpdates makes each of the store's statements that updates the items slow, until that table is catching up.
func delayUpdates(test testCase) testCase {
	return testCase{test.name, test.fixture, func(s *scenario) {
		store := s.cluster.ConnectStore(s.T, 0)
		pgtest.Exec(s.T, store, fmt.Sprintf(`
			CREATE FUNCTION slipstream.delay_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				PERFORM pg_sleep(1) FROM slipstream.table_state WHERE store_oid = TG_RELID AND reason = '';
				RETURN NULL;
			END $$;
			CREATE TRIGGER delay_update AFTER UPDATE ON %[1]s.items EXECUTE FUNCTION slipstream.delay_update();
			ALTER TABLE %[1]s.items ENABLE ALWAYS TRIGGER delay_update`, s.schema))
		defer pgtest.Exec(s.T, store, "DROP FUNCTION slipstream.delay_update CASCADE")
		test.run(s)
	}}
}

// precedesCatchUp returns a case in which the replica applies the transaction later before the items can catch up with a backfill.
func precedesCatchUp(name, fixture, column, value, later string) testCase {
	return testCase{name, manyItems + fixture + "; CREATE TABLE earlier (LIKE items INCLUDING ALL); INSERT INTO earlier TABLE items", func(s *scenario) {
		s.mayCopyTables = true
		s.requireNoError(s.cluster.Replicas[0].Stop())
		s.exec("ALTER TABLE earlier ADD size int; UPDATE earlier SET size = 1; UPDATE earlier SET size = 2",
			fmt.Sprintf("ALTER TABLE items ADD added %s; UPDATE items SET added = %s", column, value), later)
		s.restartNode(s.cluster.Replicas[0])
	}}
}

func TestUnappliedRows(t *testing.T) {
	const (
		emptyItems = "INSERT INTO items SELECT id FROM generate_series(1, 60000) id;"
		accounts   = "CREATE TABLE accounts (email citext PRIMARY KEY, body text); INSERT INTO accounts SELECT 'ÜSer' || id, body FROM (" + loadedRows + ") r;"
	)
	options := amcheckOptions
	options.Fixture += "; CREATE EXTENSION citext"
	runCases(t, options, []testCase{
		// The store adds the constraint while it has rows that violate it.
		delayUpdates(catchesUp("slow_workers", emptyItems+"CREATE TABLE notes (id int PRIMARY KEY); CREATE TABLE staging (id int PRIMARY KEY)",
			"UPDATE items SET body = repeat('x', 200); UPDATE items SET id = -id WHERE id % 100 = 0; ALTER TABLE items ALTER body SET NOT NULL;"+
				"INSERT INTO notes VALUES (1); ALTER TABLE notes ADD body text; INSERT INTO notes VALUES (2, 'x'); TRUNCATE staging; INSERT INTO staging VALUES (1)",
			"DELETE FROM items WHERE id < 9; UPDATE notes SET body = 'later'")),
		// The store has none of the notes when it alters the configuration, with which it would compute other words than the primary has.
		delayUpdates(testCase{"altered_configuration", emptyItems + `CREATE TEXT SEARCH CONFIGURATION search (COPY = english);
			CREATE TABLE notes (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('search', body)) STORED)`, func(s *scenario) {
			s.mayCopyTables = true
			s.exec("UPDATE items SET body = repeat('x', 200); INSERT INTO notes SELECT id, 'running' FROM generate_series(1, 40000) id;" +
				"ALTER TEXT SEARCH CONFIGURATION search ALTER MAPPING FOR asciiword WITH simple")
			s.cluster.WaitUntilCaughtUp(s.T)
			store, state := s.cluster.ConnectStore(s.T, 0), ""
			pgtest.WaitUntil(s.T, "the notes are no longer being copied", func() bool {
				state = pgtest.QueryValue[string](s.T, store, "SELECT state FROM slipstream.table_state WHERE store_oid = $1::text::regclass", s.schema+".notes")
				return state != "copying"
			})
			if state != "unreplicated" {
				s.Errorf("the notes are %s with the words %s; expected that they are refused", state,
					pgtest.QueryValue[string](s.T, store, "SELECT min(words::text) FROM "+s.schema+".notes"))
			}
			s.exec("DROP TABLE notes")
			s.compareTables()
		}}),
		precedesCatchUp("exchanged_labels", "CREATE TYPE side AS ENUM ('left', 'right')", "side[]", "'{left}'",
			"ALTER TYPE side RENAME VALUE 'left' TO 'x'; ALTER TYPE side RENAME VALUE 'right' TO 'left'; ALTER TYPE side RENAME VALUE 'x' TO 'right'"),
		precedesCatchUp("replaced_attribute", "CREATE TYPE pair AS (a int, b int)", "pair", "(1, 2)", "ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE b int"),
		precedesCatchUp("replaced_column", "CREATE TABLE pair (a int PRIMARY KEY, b int)", "pair", "(1, 2)", "ALTER TABLE pair DROP b, ADD b int"),
		precedesCatchUp("reloaded_table", "", "int", "1", "TRUNCATE items;"+loadItems),
		// The last row is applied ahead of the key changes, one of which then finds an equal key.
		{"equal_pending_key", accounts, func(s *scenario) {
			s.mayCopyTables = true
			s.exec(manyItems + "DELETE FROM accounts WHERE email = 'ÜSer1'; UPDATE accounts SET email = 'ÜSer1' WHERE email = 'ÜSer1000';" +
				"UPDATE accounts SET email = 'moved' WHERE email = 'ÜSer1'; INSERT INTO accounts VALUES ('ÜSER1')")
		}},
		{"lowercase_keys", accounts, func(s *scenario) {
			const message = "applying rows again"
			restartCount := s.countLogLines(message)
			s.exec("UPDATE accounts SET email = lower(email)")
			if s.compareTables(); s.countLogLines(message) != restartCount {
				s.Error("the transaction was applied again on one worker")
			}
		}},
	})
}
