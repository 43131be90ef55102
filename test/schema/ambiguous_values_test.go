package schema

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// checkExactOrRefused waits until query has the primary's result on the replica, or an error with reason. Another result fails at once.
func checkExactOrRefused(t *testing.T, c *clustertest.Cluster, query, reason string) (isRefused bool) {
	t.Helper()
	c.WaitUntilCaughtUp(t)
	expected, reader := pgtest.QueryValue[string](t, c.ConnectPrimary(t), query), connectReplica(t, c)
	pgtest.WaitUntil(t, query+" succeeds, or is refused for "+reason, func() bool {
		var actual string
		err := reader.QueryRow(t.Context(), query).Scan(&actual)
		if err == nil && actual != expected {
			t.Errorf("%s returned %s, expected %s", query, actual, expected)
		}
		isRefused = err != nil && strings.Contains(err.Error(), reason)
		return err == nil || isRefused
	})
	return isRefused
}

func checkExact(t *testing.T, c *clustertest.Cluster, query, reason string) {
	t.Helper()
	if checkExactOrRefused(t, c, query, reason) {
		t.Errorf("%s is refused for %s", query, reason)
	}
}

// PostgreSQL prints regroupedPath and ordinaryPath alike.
const (
	regroupedPath = "'($.a * $.b).abs() + 1'::jsonpath"
	ordinaryPath  = "'$.a * $.b.abs() + 1'::jsonpath"
)

func TestJSONPathWithUnprintedParentheses(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, checkJSONPathsAreExactOrRefused)
}

func checkJSONPathsAreExactOrRefused(t *testing.T, source string) {
	const reason = "whose parentheses PostgreSQL does not send"
	const querySQL = `SELECT array_agg(jsonb_path_query_first('{"a": -2, "b": 3}', %s) ORDER BY id)::text FROM %s`
	// Each write is a format for a table and a path.
	cases := []struct {
		column, write string
		// needsCopy is set if the WAL record does not prove ordinaryPath.
		needsCopy bool
	}{
		{"path", "INSERT INTO %s (id, path) VALUES (2, %s)", false},
		{"path", "UPDATE %s SET path = %s, paths = ARRAY[" + ordinaryPath + "]", false},
		{"paths[2]", "INSERT INTO %s (id, paths) VALUES (2, ARRAY[NULL, %s])", false},
		{"(rule).filter", "INSERT INTO %s (id, rule) VALUES (2, ROW(1, %s))", false},
		{"paths[999]", "INSERT INTO %s (id, path, paths) VALUES (2, " + ordinaryPath + ", array_fill(%s, '{999}'))", true},
	}
	fixture := "CREATE DOMAIN filter AS jsonpath; CREATE TYPE rule AS (id int, filter filter);" +
		"CREATE TABLE seeded (id int PRIMARY KEY, path jsonpath, paths jsonpath[], rule rule);" +
		"INSERT INTO seeded VALUES (1, " + regroupedPath + "); CREATE TABLE keyless AS TABLE seeded;" +
		"CREATE TABLE nested (LIKE seeded INCLUDING ALL); INSERT INTO nested VALUES (1, " + regroupedPath + ", NULL, ROW(1, " + regroupedPath + "));" +
		// Such a table has a frozen writer, and its last range has the path.
		"CREATE TABLE large (id int PRIMARY KEY, path filter, padding text DEFAULT repeat('x', 1900));" +
		"INSERT INTO large (id, path) SELECT n, CASE n WHEN 10000 THEN " + regroupedPath + " END FROM generate_series(1, 10000) n;"
	for index := range cases {
		fixture += fmt.Sprintf("CREATE TABLE logged_%d (LIKE seeded INCLUDING ALL); INSERT INTO logged_%[1]d VALUES (1);", index)
	}
	c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: fixture})
	checkRefused(t, connectReplica(t, c), "TABLE keyless", reason)
	checkRefused(t, connectReplica(t, c), "TABLE nested", reason)
	for _, table := range []string{"seeded", "large"} {
		checkExact(t, c, fmt.Sprintf(querySQL, "path", table), reason)
	}
	store := c.ConnectStore(t, 0)
	for index, testCase := range cases {
		const generationSQL = "SELECT generation FROM slipstream.table_state WHERE store_oid = $1::text::regclass"
		table := fmt.Sprint("public.logged_", index)
		query, generation := fmt.Sprintf(querySQL, testCase.column, table), pgtest.QueryValue[int](t, store, generationSQL, table)
		c.ExecPrimary(t, fmt.Sprintf(testCase.write, table, ordinaryPath))
		if checkExactOrRefused(t, c, query, reason) {
			t.Errorf("%s is refused for an ordinary path", table)
		}
		if !testCase.needsCopy && pgtest.QueryValue[int](t, store, generationSQL, table) != generation {
			t.Errorf("%s was copied for an ordinary path", table)
		}
		c.ExecPrimary(t, "DELETE FROM "+table+" WHERE id = 2;"+fmt.Sprintf(testCase.write, table, regroupedPath))
		if checkExactOrRefused(t, c, query, reason) && (source == "wal" || testCase.column != "(rule).filter") {
			t.Errorf("%s is refused", table)
		}
	}

	// One WAL record has both rows, and only the first is compressed.
	c.ExecPrimary(t, "CREATE TABLE loaded (id int PRIMARY KEY, paths jsonpath[])")
	_, err := c.ConnectPrimary(t).PgConn().CopyFrom(t.Context(), strings.NewReader(
		"1\t{($.a*$.b).abs()+1"+strings.Repeat(",$", 999)+"}\n2\t{$.a*$.b.abs()+1}\n"), "COPY loaded FROM STDIN")
	testsupport.RequireNoError(t, err)
	checkExact(t, c, fmt.Sprintf(querySQL, "paths[1]", "loaded"), reason)
}

func TestPostGISSolidsAreCopied(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	clustertest.ForEachSource(t, checkSolidsAreCopied)
}

func checkSolidsAreCopied(t *testing.T, source string) {
	// Only the solid contains the point of the query.
	const solid, surface = "'BOX3D(0 0 0,2 2 2)'::box3d::geometry", "'BOX3D(0 0 0,2 2 2)'::box3d::geometry::bytea::geometry"
	const querySQL = "SELECT array_agg(ST_3DIntersects(ST_SetSRID(%s, 0), 'POINT(1 1 1)') ORDER BY id)::text FROM %s"
	c := clustertest.Start(t, clustertest.Options{Source: source, AllowsRepairs: true, ReplicaArguments: []string{"--seed-method", "logical"},
		Fixture: fmt.Sprintf(`CREATE EXTENSION postgis;
		CREATE TABLE seeded (id int PRIMARY KEY, shape geometry, shapes geometry[]); INSERT INTO seeded VALUES (1, %[1]s);
		CREATE TABLE nested (LIKE seeded INCLUDING ALL); INSERT INTO nested VALUES (1, NULL, ARRAY[%[1]s]);
		CREATE TABLE beside_text (id int PRIMARY KEY, shape geometry, bounds box2d); INSERT INTO beside_text VALUES (1, %[1]s);
		CREATE TABLE logged (LIKE seeded INCLUDING ALL); INSERT INTO logged VALUES (1, %[2]s), (2, 'POINT EMPTY');
		CREATE TABLE collected (id int PRIMARY KEY, shape geometry); INSERT INTO collected VALUES (1, ST_ForceSFS(%[1]s));
		CREATE TABLE area (id int PRIMARY KEY, shape geography);
		INSERT INTO area VALUES (1, 'GEOMETRYCOLLECTION Z (POINT Z EMPTY, LINESTRING Z (0 0 0, 2 2 2))');
		CREATE TABLE widened (id int PRIMARY KEY); INSERT INTO widened VALUES (1)`, solid, surface)})
	c.ExecPrimary(t, "INSERT INTO logged VALUES (3, "+surface+"); ALTER TABLE widened ADD hull geometry DEFAULT "+surface)
	for _, query := range []string{
		fmt.Sprintf(querySQL, "shape", "logged"), fmt.Sprintf(querySQL, "hull", "widened"), fmt.Sprintf(querySQL, "shape::geometry", "area"),
	} {
		if checkExactOrRefused(t, c, query, "solid") {
			t.Errorf("%s is refused, but reads no solid", query)
		}
	}
	c.ExecPrimary(t, "INSERT INTO logged VALUES (4, "+solid+"); ALTER TABLE widened ADD shape geometry DEFAULT "+solid)
	for _, table := range []string{"seeded", "collected", "logged", "widened"} {
		checkExact(t, c, fmt.Sprintf(querySQL, "shape", table), "solid")
	}
	checkExact(t, c, fmt.Sprintf(querySQL, "shapes[1]", "nested"), "solid")
	if source == "wal" {
		checkExact(t, c, fmt.Sprintf(querySQL, "shape", "beside_text"), "solid")
	}
	c.ExecPrimary(t, "UPDATE seeded SET id = 2")
	checkExact(t, c, fmt.Sprintf(querySQL, "shape", "seeded WHERE id = 2"), "solid")
	_, err := c.AddReplica()
	testsupport.RequireNoError(t, err)
	c.AwaitReady(t)
	waitForReplica(t, c.ConnectReplicaWithLongWait(t, 1), "SELECT ST_3DIntersects(shape, 'POINT(1 1 1)') FROM seeded")
}
