package apply

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// tableShape is a table with its own kind of replica identity and the common columns n, counter and document.
type tableShape struct {
	name string
	// columns defines the further columns and the constraints.
	columns string
	// keyColumns lists the columns that keyValues sets. In keyValues, # stands for an integer.
	keyColumns, keyValues string
	// suffix follows the column list. In it, @ stands for the table's name.
	suffix string
}

const fullIdentity = "; ALTER TABLE @ REPLICA IDENTITY FULL"

var tableShapes = []tableShape{
	{"int_key", "k bigint PRIMARY KEY", "k", "#", ""},
	{"composite_key", "a text, b int, c date, PRIMARY KEY (c, a, b)", "a, b, c", "'a' || # % 7, # / 7, date '2020-01-01' + # % 3", ""},
	{"text_key", "k text PRIMARY KEY", "k", `E'k\'"\\,{é ' || #`, ""},
	{"padded_key", "k char(12) PRIMARY KEY", "k", "#::text", ""},
	{"uuid_key", "k uuid PRIMARY KEY", "k", "md5(#::text)::uuid", ""},
	{"numeric_key", "k numeric PRIMARY KEY", "k", "# / 8.0", ""},
	{"float_key", "k float8 PRIMARY KEY", "k", "# / 3.0", ""},
	{"time_key", "k timestamptz PRIMARY KEY", "k", "timestamptz '2020-01-01' + # * interval '1 ms'", ""},
	{"array_key", "k int[] PRIMARY KEY", "k", "ARRAY[# / 10, NULL, # % 10]", ""},
	{"user_type_key", "m mood, p positive, r pair, PRIMARY KEY (m, p, r)", "m, p, r", "(enum_range(NULL::mood))[# % 2 + 1], # / 2 + 1, ROW(1, NULL)::pair", ""},
	{"toasted_key", "k text PRIMARY KEY", "k", "repeat('k', 2300) || #", "; ALTER TABLE @ ALTER k SET STORAGE EXTERNAL"},
	{"covering_key", "k int, PRIMARY KEY (k) INCLUDE (counter)", "k", "#", ""},
	{"index_identity", "id bigserial PRIMARY KEY, k int NOT NULL", "k", "#",
		"; CREATE UNIQUE INDEX index_identity_k ON @ (k); ALTER TABLE @ REPLICA IDENTITY USING INDEX index_identity_k"},
	{"full_with_key", "k int PRIMARY KEY", "k", "#", fullIdentity},
	{"keyless", "k int, location point DEFAULT '(1,2)', absent json", "k", "#", fullIdentity},
	{"generated", "id int GENERATED ALWAYS AS IDENTITY, twice int GENERATED ALWAYS AS (counter * 2 + length(document)) STORED, k int PRIMARY KEY", "k", "#", ""},
	{"dropped_column", "dropped text DEFAULT 'x', k int PRIMARY KEY", "k", "#", "; ALTER TABLE @ DROP dropped, ADD added text DEFAULT 'fast default'"},
	{`"Quoted ""Name"""`, `"select" int PRIMARY KEY, "A b" text DEFAULT ''`, `"select"`, "#", ""},
	{"partitioned", "k int PRIMARY KEY", "k", "#", ` PARTITION BY HASH (k);
		CREATE TABLE partition_0 PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 0) PARTITION BY RANGE (k);
		CREATE TABLE partition_0_default PARTITION OF partition_0 DEFAULT;
		CREATE TABLE partition_reordered (document text, k int NOT NULL, counter int, n int);
		ALTER TABLE @ ATTACH PARTITION partition_reordered FOR VALUES WITH (MODULUS 2, REMAINDER 1)`},
	// The child repeats the parent's keys, and a statement on the parent changes both.
	{"inherited", "k int PRIMARY KEY", "k", "#", `;
		CREATE TABLE child (PRIMARY KEY (k)) INHERITS (@); INSERT INTO child SELECT -n, 0, 'child', n FROM generate_series(1, 20) n`},
}

// shapeStatements run in order on every shape. KEY(x) is the key for the integer x.
var shapeStatements = []string{
	"INSERT INTO @ (n, counter, document, KEYS) SELECT n, 0, CASE WHEN n % 4 > 0 THEN repeat(md5(n::text), n % 4 * 70) END, KEY(n) FROM generate_series(1, 60) n",
	"UPDATE @ SET counter = counter + 1 WHERE n % 2 = 0",
	"UPDATE @ SET (KEYS) = ROW(KEY(n + 100)) WHERE n > 0 AND n % 3 = 0",
	"UPDATE @ SET counter = counter + 1, document = CASE n % 7 WHEN 0 THEN repeat('new', 1000) WHEN 1 THEN NULL ELSE document END WHERE n > 0",
	"INSERT INTO @ (n, counter, document, KEYS) SELECT n + 1000, 0, repeat('reused', 500), KEY(n) FROM generate_series(3, 60, 6) n",
	"DELETE FROM @ WHERE n > 0 AND n % 5 = 0",
	"UPDATE @ SET (KEYS) = ROW(KEY(n)) WHERE n BETWEEN 1 AND 60 AND n % 6 = 0; UPDATE @ SET (KEYS) = ROW(KEY(n + 200)) WHERE n BETWEEN 1 AND 60 AND n % 4 = 2",
	"INSERT INTO @ (n, counter, KEYS) SELECT n, 7, KEY(n) FROM generate_series(10, 60, 10) n; UPDATE @ SET counter = counter + 1",
}

func buildShapesFixture() string {
	fixture := "CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE pair AS (a int, b text);"
	for _, shape := range tableShapes {
		fixture += strings.ReplaceAll(
			fmt.Sprintf("CREATE TABLE @ (n int, counter int, document text, %s)%s; ALTER TABLE @ ALTER document SET STORAGE EXTERNAL;", shape.columns, shape.suffix),
			"@", shape.name)
	}
	return fixture
}

// expandForAllShapes returns statement once for each shape.
func expandForAllShapes(statement string) string {
	var script strings.Builder
	for _, shape := range tableShapes {
		replacements := []string{"@", shape.name, "KEYS", shape.keyColumns}
		for _, number := range []string{"n", "n + 100", "n + 200"} {
			replacements = append(replacements, "KEY("+number+")", strings.ReplaceAll(shape.keyValues, "#", "("+number+")"))
		}
		script.WriteString(strings.NewReplacer(replacements...).Replace(statement) + ";")
	}
	return script.String()
}

// runInEachMode returns a case for each way in which the replica can receive the scripts.
func runInEachMode(name, fixture string, scripts ...string) []testCase {
	return []testCase{
		{name + "_separately", fixture, func(s *scenario) {
			for _, script := range scripts {
				s.exec(script)
				s.cluster.WaitUntilCaughtUp(s.T)
			}
		}},
		{name + "_in_one_batch", fixture, func(s *scenario) { s.runAsOneBatch(func() { s.exec(scripts...) }) }},
		{name + "_in_one_chunk", fixture, func(s *scenario) {
			s.exec(scripts[0])
			s.exec(strings.Join(scripts[1:], ";") + ";" + pad)
		}},
		{name + "_across_chunks", fixture, func(s *scenario) {
			continueLarge := s.begin(strings.Join(scripts, "; INSERT INTO padding SELECT FROM generate_series(1, 4100);") + ";" + pad)
			s.waitForChanges(9000)
			if count := pgtest.QueryValue[int](s.T, s.connectReplica(), "SELECT count(*) FROM padding"); count != 0 {
				s.Errorf("%d rows of an open transaction are visible", count)
			}
			continueLarge("COMMIT")
		}},
	}
}

func TestTableShapes(t *testing.T) {
	var scripts []string
	for _, statement := range shapeStatements {
		scripts = append(scripts, expandForAllShapes(statement))
	}
	cases := runInEachMode("shapes", buildShapesFixture(), scripts...)
	cases = append(cases, runInEachMode("truncate", buildShapesFixture(),
		scripts[0], scripts[1]+expandForAllShapes("TRUNCATE @"), scripts[0], "TRUNCATE partition_reordered", scripts[2],
		"DO $$ BEGIN TRUNCATE int_key, keyless; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END $$")...)
	runCases(t, clustertest.Options{}, cases)
}
