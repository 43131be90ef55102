package access

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestChangesEndOnlyTheReadersThatCanUseThem(t *testing.T) {
	t.Parallel()
	fixture := "CREATE ROLE analyst; CREATE ROLE author; CREATE ROLE alice LOGIN PASSWORD 'secret' IN ROLE analyst; CREATE SCHEMA first; CREATE SCHEMA second;"
	for _, table := range []string{"item", "first.item", "second.item", "a", "b", "c", "d", "e", "shape", "price", "allowed", "secured", `"Order"`, `"order"`, "ancestor"} {
		fixture += "CREATE TABLE " + table + " (id int PRIMARY KEY); INSERT INTO " + table + " VALUES (1);"
	}
	for _, parent := range []string{"booking", "rotated", "split"} {
		fixture += fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY) PARTITION BY LIST (id);
			CREATE TABLE %[1]s_1 PARTITION OF %[1]s FOR VALUES IN (1); INSERT INTO %[1]s VALUES (1);`, parent)
	}
	c := startCluster(t, clustertest.Options{Fixture: fixture + `
		CREATE TABLE split_default PARTITION OF split DEFAULT; INSERT INTO split VALUES (2); CREATE TYPE mood AS ENUM ();
		GRANT SELECT ON item, first.item, secured TO PUBLIC; GRANT SELECT ON d, e TO alice; GRANT USAGE ON SCHEMA first TO alice;
		CREATE FUNCTION run(sql text, OUT result text) LANGUAGE plpgsql AS 'BEGIN EXECUTE sql INTO result; END';
		CREATE FUNCTION read_item() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'TABLE item'; ALTER FUNCTION read_item OWNER TO author;
		CREATE FUNCTION read_c() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'TABLE c'; ALTER FUNCTION read_c OWNER TO author;
		CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS 'DECLARE x price.id%TYPE := 1.25; BEGIN RETURN x; END';
		CREATE FUNCTION upper(varchar) RETURNS text RETURN $1; REVOKE EXECUTE ON FUNCTION initcap FROM PUBLIC;
		ALTER TABLE secured ENABLE ROW LEVEL SECURITY; CREATE POLICY listed ON secured USING (id IN (TABLE allowed));
		CREATE VIEW shown AS TABLE secured; ALTER VIEW shown OWNER TO author; GRANT SELECT ON shown TO PUBLIC`})
	queryAfterChange := func(change, login, query string) string {
		reader, err := pgconn.Connect(t.Context(), c.replicaDSN+login)
		testsupport.RequireNoError(t, err)
		defer func() { testsupport.RequireNoError(t, reader.Close(context.Background())) }()
		c.querySession(reader, "BEGIN; SELECT 1")
		c.exec(change)
		c.checkReplica("", "SELECT 1", "1")
		return c.querySession(reader, query)
	}
	alice := formatLogin("alice")
	const conflict, orderedQuery = "40001...", "SELECT id AS shape FROM item ORDER BY id"
	for _, step := range []struct{ change, login, query, expected string }{
		{"GRANT SELECT ON a TO alice", alice, "SELECT run('TABLE item')", "1"},
		{"REVOKE ALL ON d FROM alice; REVOKE ALL ON SCHEMA public FROM PUBLIC; GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT SELECT ON d TO alice", alice, "TABLE d", "1"},
		{"GRANT SELECT ON b TO author", alice, "SELECT read_item()", "1"},
		{"GRANT SELECT ON c TO author", alice, "SELECT read_c()", conflict},
		{"GRANT SELECT ON d TO analyst", alice, "TABLE d", "1"},
		{"GRANT SELECT ON e TO analyst", alice, "SET LOCAL ROLE analyst; TABLE e", conflict},
		{"GRANT SELECT ON allowed TO author", alice, "TABLE shown", conflict},
		{"GRANT EXECUTE ON FUNCTION initcap TO PUBLIC", alice, "SELECT initcap('x')", conflict},
		{"REVOKE USAGE ON SCHEMA first FROM alice", formatLogin("alice", "search_path", "first,public"), "TABLE item", conflict},
		{"DROP SCHEMA first CASCADE", "", "TABLE item", "1"},
		{"DROP SCHEMA second CASCADE", "&search_path=second,public", "TABLE item", conflict},
		{"DROP FUNCTION upper(varchar)", "", "SELECT run('SELECT up' || 'per(''x''::varchar)')", conflict},
		{`GRANT SELECT ON "Order", "order" TO alice; CREATE VIEW "2026_sales" AS SELECT; CREATE VIEW "отчёт" AS SELECT`, alice, orderedQuery, "1"},
		{`CREATE VIEW "2027_sales" AS SELECT 1`, "", `TABLE "2027_sales"`, conflict},
		{`CREATE VIEW "2028_sales" AS SELECT 1`, "", `SELECT run(format('TABLE %I', '2028_sales'))`, conflict},
		{`CREATE VIEW "group" AS SELECT 1`, "", "TABLE public.group", conflict},
		{"CREATE VIEW итог AS SELECT 1", "", "TABLE итог", conflict},
		{"CREATE OPERATOR ||| (FUNCTION = int4mi, LEFTARG = int, RIGHTARG = int)", "", orderedQuery, "1"},
		{`ALTER TABLE shape ADD label text; ALTER TABLE "order" ADD label text`, "", orderedQuery, "1"},
		{"ALTER TABLE shape RENAME label TO status", "", `SELECT jsonb_populate_record(NULL::public.shape, '{"status": 1}')`, conflict},
		{"ALTER TABLE price ALTER id TYPE numeric", "", "SELECT get_price()", conflict},
		{"CREATE EXTENSION pg_trgm; CREATE EXTENSION citext", "", "SELECT max(id) % 2 FROM item", "1"},
		{"CREATE EXTENSION fuzzystrmatch", "", "SELECT soundex('x')", conflict},
		{"CREATE EXTENSION intarray", "", "SELECT ARRAY[1] @> ARRAY[1]", conflict},
		{"CREATE TABLE booking_2 PARTITION OF booking FOR VALUES IN (2); INSERT INTO booking VALUES (2)", "", "SELECT sum(id), run('TABLE booking') FROM booking", "1|1"},
		{"CREATE TABLE booking_3 PARTITION OF booking FOR VALUES IN (3)", "", "TABLE booking_3", conflict},
		{"CREATE TABLE booking_4 PARTITION OF booking FOR VALUES IN (4)", "", "SELECT run('TABLE booking_' || 4)", conflict},
		{"CREATE TABLE booking_5 (id int NOT NULL); INSERT INTO booking_5 VALUES (5); ALTER TABLE booking ATTACH PARTITION booking_5 FOR VALUES IN (5)",
			"", "TABLE booking_5", conflict},
		{"CREATE TABLE booking_6 (LIKE booking INCLUDING ALL); ALTER TABLE booking ATTACH PARTITION booking_6 FOR VALUES IN (6)", "", "SELECT min(id) FROM booking WHERE id <> 5", "1"},
		{"CREATE TABLE staging PARTITION OF booking FOR VALUES IN (7); INSERT INTO staging VALUES (7); ALTER TABLE staging RENAME TO booking_7", "", "TABLE booking_7", conflict},
		{"CREATE TABLE heir (PRIMARY KEY (id)) INHERITS (ancestor); INSERT INTO heir VALUES (2)", "", "SELECT sum(id) FROM ancestor", "1"},
		{"DROP TABLE rotated_1; CREATE TABLE rotated_2 PARTITION OF rotated FOR VALUES IN (1)", "", "SELECT * FROM rotated WHERE id = 1", conflict},
		{"DELETE FROM split WHERE id = 2; CREATE TABLE split_2 PARTITION OF split FOR VALUES IN (2)", "", "SELECT * FROM split WHERE id = 2", conflict},
	} {
		if actual := queryAfterChange(step.change, step.login, step.query); !matchResult(actual, step.expected) {
			t.Errorf("after %s: %s: got %q, expected %q", step.change, step.query, actual, step.expected)
		}
	}
	c.checkSeedCount(1)
}
