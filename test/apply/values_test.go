package apply

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
)

// typeSamples holds a type and the text of two of its values. TestXMLKeepsItsDeclaration covers xml, which only one source delivers.
var typeSamples = [][3]string{
	{"bool", "t", "f"}, {"int2", "-32768", "32767"}, {"int4", "-2147483648", "0"}, {"int8", "-9223372036854775808", "9223372036854775807"},
	{"float4", "NaN", "-0"}, {"float8", "-Infinity", "4.9e-324"}, {"numeric", "NaN", "-123456789012345678901234567890.000000000000000000010"},
	{"numeric", "Infinity", "1e-300"}, {"numeric(10,2)", "0", "-1.5"}, {"money", "-1.25", "92233720368547758.07"},
	{"text", "", "é 日本 \"{\\,}\n"}, {"varchar(5)", "abc ", ""}, {"char(5)", "ab", ""}, {`"char"`, "a", ""}, {"name", "pg_class", ""}, {"bytea", `\x00ff`, `\x`},
	{"date", "4713-01-01 BC", "infinity"}, {"time", "24:00", "00:00:00.000001"}, {"timetz", "12:00+15:59", "00:00-01"},
	{"timestamp", "-infinity", "294276-12-31 23:59:59.999999"}, {"timestamptz(3)", "2000-01-01 00:00+05", "infinity"}, {"interval", "-1 year 2 days -03:04:05.678", "24 hours"},
	{"uuid", "00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
	{"json", `{"a": 1,  "a": 2}`, "null"}, {"jsonb", `{"b": [1.50, null, true, {}], "a": "é"}`, `"x"`},
	{"inet", "192.168.0.1/24", "::ffff:1.2.3.4"}, {"cidr", "10.0.0.0/8", "2001:db8::/32"}, {"macaddr", "08:00:2b:01:02:03", "ff:ff:ff:ff:ff:ff"}, {"macaddr8", "08:00:2b:01:02:03:04:05", "00:00:00:00:00:00:00:00"},
	{"bit(3)", "101", "000"}, {"varbit", "", "101010101"},
	{"point", "(1.5,-2)", "(NaN,0)"}, {"line", "{1,2,3}", "{0,1,0}"}, {"lseg", "[(0,0),(1,1)]", "[(2,2),(1,1)]"}, {"box", "(1,1),(0,0)", "(2,0.5),(0,0)"},
	{"path", "[(0,0),(1,1)]", "((0,0),(1,1),(2,0))"}, {"polygon", "((0,0),(1,1),(2,0))", "((0,0))"}, {"circle", "<(0,0),1>", "<(5,5),1>"},
	{"tsvector", "a:1A b:2,3", ""}, {"tsquery", "a & !b <2> c:*", "a"},
	{"int4range", "empty", "[1,)"}, {"numrange", "(1.50,2]", "(,)"}, {"tstzrange", "[2020-01-01 00:00Z,infinity)", "empty"}, {"daterange", "[2020-01-01,2020-02-01]", "(,2020-01-01)"},
	{"int8multirange", "{[1,3),[5,)}", "{}"},
	{"oid", "4294967295", "0"}, {"tid", "(1,2)", "(0,0)"}, {"xid", "7", "0"}, {"xid8", "18446744073709551615", "1"}, {"cid", "3", "0"},
	{"pg_lsn", "16/B374D848", "0/0"}, {"pg_snapshot", "10:20:10,14", "3:3:"}, {"int2vector", "1 2", "3"}, {"oidvector", "1 2", "3"},
	{"mood", "happy", "sad"}, {"positive", "1", "2147483647"}, {"pair", `(1,"a,b")`, "(,)"}, {"nested", `("(1,x)","{sad,NULL}",2)`, "(,{},)"},
	{"moods", "{happy}", "{}"}, {"text_range", "[a,z)", "empty"}, {"hstore", "a=>1, b=>NULL", ""}, {"citext", "Abc", "aBC"},
}

const extensionsFixture = "CREATE EXTENSION hstore; CREATE EXTENSION citext"

// buildTypeCases returns cases for a keyed and a keyless table with each type and its array type.
func buildTypeCases() []testCase {
	var definitions, names []string
	var rows [2][]string
	for index, sample := range typeSamples {
		definitions = append(definitions, fmt.Sprintf("s%d %s, a%[1]d %[2]s[]", index, sample[0]))
		names = append(names, fmt.Sprintf("s%d, a%[1]d", index))
		first, second := fmt.Sprintf("$v$%s$v$::%s", sample[1], sample[0]), fmt.Sprintf("$v$%s$v$::%s", sample[2], sample[0])
		rows[0] = append(rows[0], fmt.Sprintf("%s, array_append(array_append(array_append('{}'::%s[], %s), NULL), %[1]s)", first, sample[0], second))
		rows[1] = append(rows[1], fmt.Sprintf("%s, '{}'", second))
	}
	fixture := fmt.Sprintf(`
		CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN moods AS mood[];
		CREATE TYPE pair AS (a int, b text); CREATE TYPE nested AS (p pair, m mood[], d positive); CREATE TYPE text_range AS RANGE (subtype = text);
		CREATE TABLE keyed (id int PRIMARY KEY, matrix int[] DEFAULT '[0:1][-1:0]={{1,2},{3,NULL}}', %s);
		CREATE TABLE keyless (LIKE keyed INCLUDING DEFAULTS); ALTER TABLE keyless REPLICA IDENTITY FULL;`, strings.Join(definitions, ", "))
	expand := strings.NewReplacer("COLUMNS", strings.Join(names, ", "), "FIRST", strings.Join(rows[0], ", "), "SECOND", strings.Join(rows[1], ", "))
	var scripts []string
	for _, statement := range []string{
		"INSERT INTO # (id, COLUMNS) VALUES (1, FIRST), (2, SECOND), (3, FIRST), (4, SECOND), (5, FIRST); INSERT INTO # (id) VALUES (6), (7)",
		"UPDATE # SET (COLUMNS) = (SECOND) WHERE id IN (1, 6); UPDATE # SET (COLUMNS) = (FIRST) WHERE id = 2",
		"UPDATE # SET id = id + 10 WHERE id IN (3, 4, 7); DELETE FROM # WHERE id = 5",
	} {
		scripts = append(scripts, expand.Replace(strings.ReplaceAll(statement, "#", "keyed")+";"+strings.ReplaceAll(statement, "#", "keyless")))
	}
	return runInEachMode("types", fixture, scripts...)
}

// buildEqualKeyCases returns cases in which a key is replaced by an equal one with other bytes.
func buildEqualKeyCases() []testCase {
	var fixture string
	scripts := make([]string, 5)
	for index, key := range []struct{ typeName, first, second string }{
		{"numeric", "n::numeric(9,1)", "n::numeric(9,3)"},
		{"float8", "(n - 1)::float8", "-((1 - n)::float8)"},
		{"interval", "n * interval '1 day'", "n * interval '24 hours'"},
		{"bpchar", "n::text::bpchar", "(n || '  ')::bpchar"},
		{"citext", "('key' || n)::citext", "('KEY' || n)::citext"},
		{"jsonb", "to_jsonb(n)", "to_jsonb(n::numeric(9,2))"},
		{"numeric[]", "ARRAY[n::numeric(9,1)]", "ARRAY[n::numeric(9,2)]"},
	} {
		expand := strings.NewReplacer("@", fmt.Sprintf("equal_%d", index), "TYPE", key.typeName, "FIRST", key.first, "SECOND", key.second).Replace
		fixture += expand("CREATE TABLE @ (k TYPE PRIMARY KEY, n int, counter int); CREATE TABLE @_keyless (k TYPE); ALTER TABLE @_keyless REPLICA IDENTITY FULL;")
		for step, statement := range []string{
			"INSERT INTO @ SELECT FIRST, n, 0 FROM generate_series(1, 40) n; INSERT INTO @_keyless SELECT k FROM generate_series(1, 9) n, LATERAL (VALUES (FIRST), (SECOND)) v(k);",
			"DELETE FROM @ WHERE n % 2 = 1; INSERT INTO @ SELECT SECOND, n, 1 FROM generate_series(1, 40, 2) n;",
			"UPDATE @ SET k = SECOND WHERE n % 4 = 0; DELETE FROM @_keyless WHERE format('%s', k) IN (SELECT format('%s', SECOND) FROM generate_series(1, 5) n);",
			"UPDATE @ SET counter = counter + 1; UPDATE @ SET k = FIRST WHERE n % 3 = 0;",
			"DELETE FROM @ WHERE n % 5 = 0;",
		} {
			scripts[step] += expand(statement)
		}
	}
	return runInEachMode("equal_keys", fixture, scripts...)
}

func TestValues(t *testing.T) {
	runCases(t, clustertest.Options{Fixture: extensionsFixture}, slices.Concat(
		buildTypeCases(),
		buildEqualKeyCases(),
		runInEachMode("unique_swap", `
			CREATE TABLE seats (id int PRIMARY KEY, seat int UNIQUE DEFERRABLE, code text UNIQUE, during int4range, EXCLUDE USING gist (during WITH &&) DEFERRABLE);
			CREATE UNIQUE INDEX ON seats (lower(code));`,
			"INSERT INTO seats SELECT n, n, 'c' || n, int4range(n, n + 1) FROM generate_series(1, 100) n",
			"UPDATE seats SET seat = 101 - seat, during = int4range(101 - id, 102 - id)",
			"UPDATE seats SET code = 'moved' || id WHERE id <= 50",
			"UPDATE seats SET code = 'c' || id - 50 WHERE id > 50",
			"UPDATE seats SET code = 'c' || id + 50 WHERE id <= 50"),
		runInEachMode("triggers_and_foreign_keys", `
			CREATE TABLE lines (id int PRIMARY KEY, item int REFERENCES items ON UPDATE CASCADE ON DELETE CASCADE);
			CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO padding DEFAULT VALUES; RETURN NEW; END';
			CREATE TRIGGER audit AFTER INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION audit();
			ALTER TABLE items ENABLE ALWAYS TRIGGER audit;`,
			insertItems(1, 50)+"INSERT INTO lines SELECT n, n % 50 + 1 FROM generate_series(1, 200) n",
			"UPDATE items SET id = id + 100 WHERE id % 2 = 0",
			"INSERT INTO items SELECT n, 'upsert' FROM generate_series(1, 60) n ON CONFLICT (id) DO UPDATE SET body = items.body || '+'",
			deleteItems(10, 120)),
		runInEachMode("large_values", "CREATE TABLE compressed (id int PRIMARY KEY, body text);",
			"INSERT INTO items VALUES (1, repeat('a', 5000000)), (2, 'b'); INSERT INTO compressed SELECT n, repeat(md5(n::text), n * n * 100) FROM generate_series(1, 20) n",
			"UPDATE items SET id = id + 10; UPDATE compressed SET id = -id",
			"UPDATE items SET body = repeat('c', 3000000) WHERE id = 12; UPDATE items SET id = id + 10"),
	))
}

// The WAL decoder cannot convert aclitem, which has no binary format and travels as text.
func TestTypesThatNeedPgoutput(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `
		CREATE TABLE keyed (id int PRIMARY KEY, privilege aclitem, query jsonpath DEFAULT '$.a[*] ? (@ > 1)');
		CREATE TABLE keyless (LIKE keyed INCLUDING DEFAULTS); ALTER TABLE keyless REPLICA IDENTITY FULL;
		INSERT INTO keyed VALUES (0, 'pg_monitor=w/pg_monitor')`})
	for _, table := range []string{"keyed", "keyless"} {
		c.ExecPrimary(t, "INSERT INTO "+table+" VALUES (1, 'postgres=r/postgres'), (2, NULL), (3, '=r*/postgres')")
		c.WaitUntilCaughtUp(t)
		c.ExecPrimary(t, "UPDATE "+table+" SET privilege = 'postgres=a/postgres' WHERE id IN (1, 2); DELETE FROM "+table+" WHERE id = 3")
	}
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded %d times: %s", status.SeedCount, status.SeedReason)
	}
}
