package apply

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/postgres/pgtest"
)

const (
	// loadedRows make a table large enough to receive the files of its shadow table. Some have a TOAST value.
	loadedRows = `SELECT id, CASE WHEN id % 1000 = 0 THEN (SELECT string_agg(md5((id + n)::text), '') FROM generate_series(1, 300) n) ELSE repeat(id::text, 10) END AS body
		FROM generate_series(1, 20000) id`
	loadItems = "INSERT INTO items " + loadedRows + ";"
	// manyItems has more rows than a commit applies itself.
	manyItems      = "INSERT INTO items SELECT id, 'item' FROM generate_series(1, 40000) id;"
	catchUpMessage = "have caught up"
	// listIndexesSQL describes the indexes of the schema $1.
	listIndexesSQL = `SELECT coalesce(string_agg(replace(indexdef, 'UNIQUE ', ''), E'\n' ORDER BY indexname), '') FROM pg_indexes
		WHERE schemaname = $1 AND indexname NOT LIKE 'slipstream_row%'`
)

// checkStorage waits for the store's background work, and then verifies that each index has an entry for each row.
func (s *scenario) checkStorage() {
	s.Helper()
	s.compareTables()
	store, expected := s.cluster.ConnectStore(s.T, 0), pgtest.QueryValue[string](s.T, s.conn, listIndexesSQL, s.schema)
	pgtest.Exec(s.T, store, "SET search_path = "+s.schema+", public")
	pgtest.WaitUntil(s.T, "the store has the primary's indexes, and no shadow table", func() bool {
		return pgtest.QueryValue[string](s.T, store, listIndexesSQL, s.schema) == expected &&
			pgtest.QueryValue[int](s.T, store, "SELECT count(*) FROM pg_class WHERE relnamespace = 'pg_slipstream'::regnamespace") == 0
	})
	pgtest.Exec(s.T, store, fmt.Sprintf("SELECT bt_index_check(oid, true) FROM pg_class WHERE relnamespace = '%s'::regnamespace AND relam = 403 AND relkind = 'i'", s.schema))
}

// fillsEarly returns a case in which table must end up with a file that the store has filled before finish.
func fillsEarly(name, fixture, load, finish, table string) testCase {
	return testCase{name, fixture, func(s *scenario) {
		store, catchUpCount := s.cluster.ConnectStore(s.T, 0), s.countLogLines(catchUpMessage)
		continueLarge := s.begin(load + ";" + pad)
		s.waitForChanges(20_000)
		s.waitForStreams(1)
		files := pgtest.QueryValue[[]uint32](s.T, store, "SELECT ARRAY(SELECT relfilenode FROM pg_class WHERE relnamespace = 'pg_slipstream'::regnamespace AND pg_relation_size(oid) > 0)")
		continueLarge(finish + "; COMMIT")
		s.checkStorage()
		table := s.schema + "." + table
		if file := pgtest.QueryValue[uint32](s.T, store, "SELECT pg_relation_filenode($1::text::regclass)", table); !slices.Contains(files, file) {
			s.Errorf("%s has the file %d; expected one of %v", table, file, files)
		}
		if count := s.countLogLines(catchUpMessage) - catchUpCount; count != 0 {
			s.Errorf("tables had to catch up %d times; expected none", count)
		}
		s.exec(fmt.Sprintf("DELETE FROM %s WHERE id %% 997 = 0; UPDATE %[1]s SET body = 'later' WHERE id %% 991 = 0", table))
		pgtest.WaitUntil(s.T, table+" has statistics", func() bool {
			return pgtest.QueryValue[bool](s.T, store, "SELECT EXISTS (SELECT FROM pg_statistic WHERE starelid = $1::text::regclass)", table)
		})
	}}
}

const keylessItems = "ALTER TABLE items DROP CONSTRAINT items_pkey, REPLICA IDENTITY FULL;"

// reloadsWithEarlierRowIndex returns a case in which the row index of a reloaded table hashes a bigint as earlier releases did.
func reloadsWithEarlierRowIndex() testCase {
	reload := fillsEarly("earlier_row_index", keylessItems+"ALTER TABLE items ALTER id TYPE bigint;"+loadItems, "TRUNCATE items;"+loadItems, "", "items")
	return testCase{reload.name, reload.fixture, func(s *scenario) {
		s.compareTables()
		store := s.cluster.ConnectStore(s.T, 0)
		pgtest.Exec(s.T, store, pgtest.QueryValue[string](s.T, store, `SELECT format(
			'DROP INDEX %1$s.slipstream_row_%2$s; CREATE INDEX slipstream_row_%2$s ON %1$s.items (hash_record_extended(ROW(id, body), 0))',
			$1::text, to_regclass($1 || '.items')::oid)`, s.schema))
		s.restartNode(s.cluster.Replicas[0])
		reload.run(s)
	}}
}

// catchesUp returns a case in which a table catches up with script, and with the transaction later.
func catchesUp(name, fixture, script, later string) testCase {
	return testCase{name, fixture, func(s *scenario) {
		catchUpCount := s.countLogLines(catchUpMessage)
		s.exec(script, later)
		s.checkStorage()
		pgtest.WaitUntil(s.T, "a table has caught up", func() bool { return s.countLogLines(catchUpMessage) > catchUpCount })
	}}
}

// requireWALSource skips a case on pgoutput, which does not send the rows of a load.
func requireWALSource(test testCase) testCase {
	return testCase{test.name, test.fixture, func(s *scenario) {
		if strings.Contains(s.Name(), "/pgoutput/") {
			s.Skip("the source is pgoutput")
		}
		test.run(s)
	}}
}

var amcheckOptions = clustertest.Options{Fixture: "CREATE EXTENSION amcheck"}

func TestShadowTables(t *testing.T) {
	const parts = "CREATE TABLE parts (id int PRIMARY KEY, body text) PARTITION BY RANGE (id); CREATE INDEX ON parts (length(body)); CREATE TABLE rest PARTITION OF parts DEFAULT; INSERT INTO parts VALUES (0);"
	runCases(t, amcheckOptions, []testCase{
		fillsEarly("new_partition", parts, "CREATE TABLE part PARTITION OF parts FOR VALUES FROM (1) TO (30000); INSERT INTO parts "+loadedRows,
			"UPDATE parts SET id = id + 20001 WHERE id % 500 = 0 AND id < 9000; CREATE INDEX ON part (left(body, 3))", "part"),
		fillsEarly("swap", loadItems+"CREATE INDEX ON items (md5(body)) WHERE id > 5", "CREATE TABLE next (LIKE items INCLUDING ALL); INSERT INTO next SELECT id, upper(body) FROM items",
			"ALTER TABLE items RENAME TO old; ALTER TABLE next RENAME TO items; DROP TABLE old; ALTER TABLE items ALTER body SET NOT NULL", "items"),
		fillsEarly("reload", loadItems+"CREATE INDEX by_length ON items (length(body)); CREATE VIEW long_items AS SELECT id FROM items WHERE length(body) > 100;"+
			"CREATE TYPE color AS ENUM ('red'); ALTER TABLE items ADD spare int, ADD colors color[] DEFAULT '{red}', ADD size int GENERATED ALWAYS AS (length(body)) STORED",
			"UPDATE items SET spare = 1 WHERE id < 99; DROP INDEX by_length; TRUNCATE items; ALTER TABLE items DROP spare, ADD scratch int; ALTER TABLE items DROP scratch, ADD price numeric(5, 2) DEFAULT 1;"+loadItems,
			"CREATE INDEX by_length ON items (length(body))", "items"),
		fillsEarly("keyless", "", "CREATE TABLE notes (LIKE items); ALTER TABLE notes REPLICA IDENTITY FULL; INSERT INTO notes "+loadedRows, "UPDATE notes SET id = 1 WHERE id % 100 = 0", "notes"),
		reloadsWithEarlierRowIndex(),
		fillsEarly("savepoints", loadItems, "SAVEPOINT a; TRUNCATE items;"+loadItems+"ROLLBACK TO a; DELETE FROM items WHERE id = 1; TRUNCATE items;"+loadItems+"SAVEPOINT b; TRUNCATE items;"+manyItems,
			"ROLLBACK TO b; DELETE FROM items WHERE id < 9500", "items"),
		fillsEarly("altered_after_load", "", "TRUNCATE items;"+loadItems, "ALTER TABLE items ADD note text DEFAULT 'none'; UPDATE items SET note = body WHERE id % 500 = 0", "items"),
		// The store's recovery has to repeat the writes that follow the exchange of the files.
		{"store_crashes", loadItems, func(s *scenario) {
			s.exec("TRUNCATE items;" + loadItems + "ALTER TABLE items ADD note text; UPDATE items SET note = 'late' WHERE id % 500 = 0")
			s.compareTables()
			visible := s.getStatus().VisibleLSN
			pgtest.WaitUntil(s.T, "the commit is durable", func() bool { return s.getStatus().DurableLSN >= visible })
			s.requireNoError(s.cluster.Replicas[0].KillStore())
			s.restartNode(s.cluster.Replicas[0])
			s.checkStorage()
		}},
		{"abort", loadItems, func(s *scenario) {
			continueLarge := s.begin("CREATE TABLE lost (LIKE items INCLUDING ALL); INSERT INTO lost TABLE items; TRUNCATE items;" + manyItems)
			s.waitForChanges(50_000)
			s.waitForStreams(1)
			if count := pgtest.QueryValue[int](s.T, s.connectReplica(), "SELECT count(*) FROM items WHERE to_regclass('lost') IS NULL"); count != 20_000 {
				s.Errorf("a reader counts %d items; expected 20000", count)
			}
			continueLarge("ROLLBACK")
			s.checkStorage()
		}},
		{"older_snapshot", insertItems(1, 5), func(s *scenario) {
			reader := s.connectReplica()
			pgtest.Exec(s.T, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM padding")
			s.exec("TRUNCATE items;" + insertItems(1, 7) + pad)
			s.compareTables()
			if count := pgtest.QueryValue[int](s.T, reader, "SELECT count(*) FROM items"); count != 5 {
				s.Errorf("the older snapshot counts %d items after a small reload; expected 5", count)
			}
			pgtest.Exec(s.T, reader, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM padding")
			s.exec("TRUNCATE items;" + loadItems)
			s.compareTables()
			if _, err := reader.Exec(s.Context(), "SELECT FROM items"); !strings.Contains(fmt.Sprint(err), "40001") {
				s.Errorf("the older snapshot gets the error %v after a large reload; expected SQLSTATE 40001", err)
			}
		}},
		{"exchanged_labels", "CREATE TYPE side AS ENUM ('left', 'right'); ALTER TABLE items ADD side side DEFAULT 'left'", func(s *scenario) {
			const exchange = "ALTER TYPE side RENAME VALUE 'left' TO 'x'; ALTER TYPE side RENAME VALUE 'right' TO 'left'; ALTER TYPE side RENAME VALUE 'x' TO 'right';"
			s.exec("CREATE TABLE early (LIKE items INCLUDING ALL); INSERT INTO early " + loadedRows + ";" + exchange + "INSERT INTO early VALUES (0); TRUNCATE items;" + loadItems)
		}},
	})
}

func TestLoads(t *testing.T) {
	const parts = "CREATE TABLE parts (body text, id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE INDEX ON parts (length(body));"
	cases := []testCase{
		fillsEarly("create_as", "", "CREATE TABLE report AS "+loadedRows, "ALTER TABLE report ADD PRIMARY KEY (id); UPDATE report SET body = 'changed' WHERE id % 3 = 0", "report"),
		fillsEarly("attach", parts, "CREATE TABLE part (LIKE parts); INSERT INTO part (id, body) "+loadedRows+"; SAVEPOINT a; INSERT INTO part TABLE part; ROLLBACK TO a",
			"ALTER TABLE parts ATTACH PARTITION part FOR VALUES FROM (1) TO (30000)", "part"),
		fillsEarly("key_dropped_first", loadItems, "ALTER TABLE items DROP CONSTRAINT items_pkey; TRUNCATE items;"+loadItems, "ALTER TABLE items ADD PRIMARY KEY (id)", "items"),
		fillsEarly("rewrite", loadItems+"CREATE INDEX ON items (length(body)); ALTER TABLE items ADD spare int",
			"UPDATE items SET spare = 1 WHERE id < 9; ALTER TABLE items ALTER id TYPE bigint USING id * 2, DROP spare, ADD token float8 DEFAULT random()", "DELETE FROM items WHERE id < 100", "items"),
		fillsEarly("keyless_to_bigint", keylessItems+loadItems, "ALTER TABLE items ALTER id TYPE bigint", "", "items"),
		fillsEarly("keyless_from_bigint", keylessItems+"ALTER TABLE items ALTER id TYPE bigint;"+loadItems, "ALTER TABLE items ALTER id TYPE numeric", "", "items"),
		fillsEarly("generated_column", loadItems, "ALTER TABLE items ADD size int GENERATED ALWAYS AS (length(body)) STORED", "", "items"),
		fillsEarly("set_logged", "", "CREATE UNLOGGED TABLE report (LIKE items INCLUDING ALL); INSERT INTO report "+loadedRows+"; ALTER TABLE report SET LOGGED", "", "report"),
		catchesUp("unexpected_key", "", "CREATE TABLE report AS SELECT -id AS other, * FROM ("+loadedRows+") r; ALTER TABLE report ADD PRIMARY KEY (id); DELETE FROM report WHERE id < 9",
			"UPDATE report SET body = 'later' WHERE id % 7 = 0"),
		catchesUp("identity_full", "", "CREATE TABLE report AS "+loadedRows+"; INSERT INTO report SELECT 1, 'same' FROM generate_series(1, 9); ALTER TABLE report REPLICA IDENTITY FULL",
			"DELETE FROM report WHERE id % 700 = 1"),
		{"small_tables", parts + "CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (9); CREATE TABLE high PARTITION OF parts DEFAULT; INSERT INTO parts VALUES ('1', 1), ('10', 10)", func(s *scenario) {
			s.exec(`CREATE TABLE "Größe" AS SELECT 1 AS "a""b", 'x'::char(3) AS "ä"; ALTER TABLE "Größe" ADD PRIMARY KEY ("ä")`, "ALTER TABLE parts ALTER body TYPE varchar(9) USING body || 0")
		}},
		{"relay_restarts", "", func(s *scenario) {
			continueLarge := s.begin("CREATE TABLE report AS SELECT id, repeat('x', 500) AS body FROM generate_series(1, 30000) id")
			s.waitUntilConfirmed()
			s.waitForChanges(30_000)
			s.restartNode(s.cluster.Relays[0])
			continueLarge("INSERT INTO report VALUES (0); ALTER TABLE report ADD PRIMARY KEY (id); COMMIT")
		}},
	}
	for index, test := range cases {
		cases[index] = requireWALSource(test)
	}
	runCases(t, amcheckOptions, append(cases, testCase{"updated_without_key", "", func(s *scenario) {
		s.mayCopyTables = true
		s.exec("CREATE TABLE report AS " + loadedRows + "; UPDATE report SET body = '' WHERE id = 5; ALTER TABLE report ADD PRIMARY KEY (id); DELETE FROM report WHERE id > 9000")
	}}))
}

func TestPostponedRows(t *testing.T) {
	// A table above 32 MiB gets its new key index after the commit.
	const largeItems = "INSERT INTO items SELECT id, repeat('x', 1900) FROM generate_series(1, 17000) id; ALTER TABLE items ADD other int DEFAULT 1;"
	const backfill = "ALTER TABLE items ADD size int; UPDATE items SET size = id;"
	runCases(t, amcheckOptions, []testCase{
		catchesUp("backfill", manyItems, "UPDATE items SET body = 'early' WHERE id % 2 = 0;"+backfill+"ALTER TABLE items ALTER size SET NOT NULL", "UPDATE items SET size = size + 1 WHERE id % 5 = 0"),
		catchesUp("composite_column", "CREATE TYPE pair AS (a int, b int)", "CREATE TABLE pairs (id int PRIMARY KEY, value pair); INSERT INTO pairs SELECT id, (id, 1)::pair FROM generate_series(1, 40000) id",
			"DELETE FROM pairs WHERE id % 5 = 0"),
		catchesUp("exchanged_keys", "", "TRUNCATE items;"+loadItems+"UPDATE items SET id = -id WHERE id % 1000 = 0; UPDATE items SET id = 21000 + id WHERE id < 0", "DELETE FROM items WHERE id = 1000"),
		catchesUp("new_key", largeItems, "ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (other, id); INSERT INTO items VALUES (1, 'held', 2); DELETE FROM items WHERE id = 2",
			"UPDATE items SET body = 'later' WHERE id = 1"),
		catchesUp("new_row_index", largeItems+"ALTER TABLE items DROP CONSTRAINT items_pkey, REPLICA IDENTITY FULL",
			"ALTER TABLE items ADD size int; UPDATE items SET size = 1 WHERE id < 9; ALTER TABLE items DROP other; DELETE FROM items WHERE id = 2", "UPDATE items SET body = 'later' WHERE id < 5"),
		{"outdated_held_rows", largeItems + "CREATE TABLE dropped (LIKE items INCLUDING ALL); INSERT INTO dropped TABLE items", func(s *scenario) {
			s.mayCopyTables = true
			s.exec("ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (other, id); UPDATE items SET body = 'held' WHERE id = 1; ALTER TABLE items DROP body, ADD body text; DROP TABLE dropped")
			s.checkStorage()
		}},
		// The store attaches the table while it still has the rows outside the bound.
		catchesUp("attach", manyItems+"CREATE TABLE parts (id int PRIMARY KEY, name text) PARTITION BY RANGE (id)",
			"ALTER TABLE items RENAME body TO name; DELETE FROM items WHERE id > 5; ALTER TABLE parts ATTACH PARTITION items FOR VALUES FROM (0) TO (9)", "INSERT INTO parts VALUES (8)"),
		{"several_layouts", manyItems, func(s *scenario) {
			s.mayCopyTables = true
			s.exec(strings.Repeat(backfill+"ALTER TABLE items DROP body; ALTER TABLE items RENAME size TO body;", 4))
		}},
		{"crashes", manyItems + "CREATE TABLE reloaded (LIKE items INCLUDING ALL)", func(s *scenario) {
			s.mayCopyTables = true
			replica := s.cluster.Replicas[0]
			for _, point := range []crashpoint.Point{
				crashpoint.AfterShadowCreation, crashpoint.AfterCommitPrepared, crashpoint.AfterTableAction + ":2", crashpoint.BeforePendingCommit, crashpoint.BeforeShadowDrop, crashpoint.BeforeTableReady,
			} {
				s.requireNoError(replica.Stop())
				s.crashReplica(point, func() {
					const reload = "TRUNCATE reloaded; INSERT INTO reloaded SELECT id, body || random() FROM (" + loadedRows + ") r;"
					s.cluster.AwaitReady(s.T)
					s.exec(reload + reload + "ALTER TABLE items DROP IF EXISTS size;" + backfill)
				})
				s.checkStorage()
			}
		}},
	})
}
