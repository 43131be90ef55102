package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// runWithoutCopies runs each transaction on the primary, and fails if the replica differs or needs a table copy or a seed.
func runWithoutCopies(t *testing.T, c *clustertest.Cluster, transactions ...string) {
	t.Helper()
	sumGenerations := func() int {
		return pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT sum(generation) FROM slipstream.table_state")
	}
	expected := sumGenerations()
	for _, sql := range transactions {
		c.ExecPrimary(t, sql)
		c.WaitUntilCaughtUp(t) // A batch would merge the changes.
	}
	c.CompareTables(t)
	if actual := sumGenerations(); actual != expected {
		t.Errorf("the tables' generations add up to %d; expected %d, without a copy", actual, expected)
	}
	checkUndisturbed(t, c)
}

func TestRowsAreFoundWhateverTheirTypes(t *testing.T) {
	t.Parallel()
	const updateAll = "UPDATE by_label SET value = value + 1; UPDATE by_code SET value = value + 1; UPDATE keyless SET value = value + 1; UPDATE shape SET value = value + 1"
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE TYPE label AS ENUM ('a'); CREATE DOMAIN label_domain AS label; CREATE DOMAIN code AS text COLLATE "C"; CREATE TYPE pair AS (a int, b int);
			CREATE TABLE by_label (id label_domain PRIMARY KEY, value int); INSERT INTO by_label VALUES ('a', 1);
			CREATE TABLE by_code (id code COLLATE "POSIX" PRIMARY KEY, value int); INSERT INTO by_code VALUES ('a', 1);
			CREATE TABLE keyless (value int, labels label[], payload json, pair pair); ALTER TABLE keyless REPLICA IDENTITY FULL;
			INSERT INTO keyless SELECT n / 2, '{a}', '{"é": 1}', (1, 2)::pair FROM generate_series(1, 4) n;
			CREATE EXTENSION ltree VERSION '1.1'; CREATE EXTENSION cube VERSION '1.4'; CREATE DOMAIN path_domain AS ltree;
			CREATE TABLE shape (value int, path path_domain, extent cube); ALTER TABLE shape REPLICA IDENTITY FULL; INSERT INTO shape VALUES (1, 'a.b', '(1)');
			ALTER TABLE shape ADD added_path ltree DEFAULT 'x.y', ADD added_extent cube DEFAULT '(1, 2),(3, 4)'`})
		runWithoutCopies(t, c,
			`INSERT INTO shape VALUES (2, '', '()'), (3, 'a', '(1e15, 1e-5, 0.0001, -0, 123456789012345.6),(Infinity, -Infinity, NaN, 1e300, 0.1)'), (4, 'b', '(1, 2),(1, 2)')`,
			"ALTER TABLE keyless ADD query tsquery DEFAULT 'a & (!b <-> c & d)', ADD queries tsquery[] DEFAULT '{a & !b}'",
			updateAll,
			"ALTER TYPE label RENAME VALUE 'a' TO 'b'; ALTER TYPE label RENAME TO renamed; ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE c int",
			"ALTER EXTENSION ltree UPDATE",
			updateAll,
			"UPDATE shape SET value = 0; ALTER EXTENSION cube UPDATE; "+updateAll,
			"CREATE FUNCTION get_number() RETURNS int RETURN 1",
			"CREATE OR REPLACE FUNCTION get_number() RETURNS int RETURN 2; ALTER TEXT SEARCH CONFIGURATION english DROP MAPPING FOR url")
		if count := pgtest.QueryValue[int](t, c.ConnectStore(t, 0), "SELECT count(*) FROM pg_indexes WHERE schemaname = 'public' AND indexname LIKE 'slipstream_row_%'"); count != 2 {
			t.Errorf("the store has %d row indexes; expected one for each of 2 keyless tables", count)
		}
	})
}
