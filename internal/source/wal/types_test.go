package wal

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

const userTypesSQL = `
CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE EXTENSION ltree; CREATE EXTENSION cube;
CREATE TYPE mood AS ENUM ('sad', 'ok', 'a label of 63 bytes 0123456789012345678901234567890123456789012');
CREATE DOMAIN positive AS numeric CHECK (VALUE > 0);
CREATE DOMAIN mood_list AS mood[];
CREATE DOMAIN nested_domain AS positive;
CREATE TYPE pair AS (flag bool, removed int8, amount positive, label text, moods mood_list);
ALTER TYPE pair DROP ATTRIBUTE removed;
CREATE TYPE outer_pair AS (small int2, pairs pair[], span numrange, document jsonb);
CREATE TYPE textrange AS RANGE (subtype = text, collation = "C");
CREATE TYPE moodrange AS RANGE (subtype = mood);
CREATE TYPE shortrange AS RANGE (subtype = int2);
CREATE TYPE timetzrange AS RANGE (subtype = timetz);
CREATE TYPE uuidrange AS RANGE (subtype = uuid);
CREATE TABLE row_source (id int, doubled int GENERATED ALWAYS AS (id * 2) STORED, note text);`

// typeSample is a type with literals. A literal that begins with = is an expression.
type typeSample struct {
	name     string
	literals []string
}

var typeSamples = []typeSample{
	{"bool", []string{"t", "f"}},
	{"bytea", []string{"", `\x00ff80`, "=convert_to(random_text(5000), 'UTF8')"}},
	{`"char"`, []string{"a", ""}},
	{"name", []string{"", "pg_class", strings.Repeat("n", 63)}},
	{"int2", []string{"-32768", "258"}},
	{"int4", []string{"-2147483648", "=(random() * 1e9)"}},
	{"int8", []string{"9223372036854775807", "=(random() * -1e18)"}},
	{"int2vector", []string{"1 2 3", ""}},
	{"oidvector", []string{"1 4294967295"}},
	{"oid", []string{"4294967295"}},
	{"tid", []string{"(4000000001,513)"}},
	{"xid", []string{"123456"}},
	{"xid8", []string{"12345678901234"}},
	{"cid", []string{"77"}},
	{"regclass", []string{"pg_class"}},
	{"regtype", []string{"int4"}},
	{"regproc", []string{"now"}},
	{"regprocedure", []string{"now()"}},
	{"regoperator", []string{"+(int4,int4)"}},
	{"regconfig", []string{"english"}},
	{"regdictionary", []string{"simple"}},
	{"regnamespace", []string{"public"}},
	{"regrole", []string{"='postgres'::text"}},
	{"regcollation", []string{`"C"`}},
	{"text", []string{"", "é", "=random_text(126)", "=random_text(127)", "=random_text(3000)", "=repeat('ab', 3000)", "=repeat(random_text(300), 900)"}},
	{"varchar(20)", []string{"abc"}},
	{"char(5)", []string{"ab"}},
	{"refcursor", []string{"portal"}},
	{"json", []string{`{"a":  [1, 2], "a": null}`}},
	{"jsonb", []string{
		"null", "true", `"é\n\"\\\u0001\u001f\b\f\r\t/"`, "-0.000012300", "1e40", "0", "[]", "{}", "[[], {}, [[1]], false]",
		`{"b": {"": [1.50, "x", null]}, "aa": 10000, "c": -99990000.00001, "d": 1e-70}`,
		"=(SELECT jsonb_object_agg('key' || i, CASE i % 3 WHEN 0 THEN to_jsonb(random()::numeric * i) WHEN 1 THEN to_jsonb(random_text(i)) ELSE jsonb_build_array(i, 'x') END) FROM generate_series(1, 150) i)",
	}},
	{"point", []string{"(1.5,-2)"}},
	{"lseg", []string{"[(1,2),(3,4)]"}},
	{"path", []string{"[(1,2),(3,4)]", "((1,2),(3,4),(5,7))"}},
	{"box", []string{"(1,2),(3,4)"}},
	{"polygon", []string{"((0,0),(1,5),(7,2))"}},
	{"line", []string{"{1,2,3}"}},
	{"circle", []string{"<(1,2),3>"}},
	{"float4", []string{"NaN", "-0", "1.5e-30"}},
	{"float8", []string{"-Infinity", "=random()"}},
	{"money", []string{"-12.34"}},
	{"macaddr", []string{"08:00:2b:01:02:03"}},
	{"macaddr8", []string{"08:00:2b:01:02:03:04:05"}},
	{"inet", []string{"192.0.2.1/24", "2001:db8::1"}},
	{"cidr", []string{"192.0.2.0/24", "2001:db8::/32"}},
	{"date", []string{"infinity", "4713-01-01 BC", "2027-01-07"}},
	{"time", []string{"24:00", "01:02:03.456789"}},
	{"timetz", []string{"01:02:03-11:30"}},
	{"timestamp", []string{"-infinity", "1999-12-31 23:59:59.999999"}},
	{"timestamptz", []string{"=clock_timestamp()"}},
	{"interval", []string{"-1 year 2 months -3 days 04:05:06.7"}},
	{"bit(9)", []string{"101010101"}},
	{"varbit", []string{"", "1", "=repeat('10', 20000)"}},
	{"numeric", []string{
		"0", "0.000", "NaN", "Infinity", "-Infinity", "-1.50", "1e-70", "1e-256", "1e252", "-1e300", "1e-1000",
		"=(random()::numeric - 0.5) * 10::numeric ^ (random() * 80 - 40)::int", "=repeat('123456789', 2000)",
	}},
	{"numeric(12,2)", []string{"1234.5"}},
	{"uuid", []string{"=gen_random_uuid()"}},
	{"pg_lsn", []string{"16/B374D848"}},
	{"pg_snapshot", []string{"10:20:10,14,15", "5:5:"}},
	{"txid_snapshot", []string{"10:20:12"}},
	{"tsvector", []string{"", "a bb:1 ccc:2A,3B,16383 é"}},
	{"tsquery", []string{"a", "!a:AB* & (bb | é) <3> dddd"}},
	{"int4range", []string{"empty", "[1,5)", "(,3]", "[7,)", "(,)"}},
	{"int8range", []string{"[1,5000000000)"}},
	{"numrange", []string{"(1.5,1e200]", "=numrange(1, repeat('12345678', 40)::numeric)"}},
	{"daterange", []string{"[2020-01-01,infinity)"}},
	{"tsrange", []string{"[2020-01-01,2021-01-01]"}},
	{"tstzrange", []string{"(,2021-01-01]"}},
	{"textrange", []string{"[a,bcd]", "=textrange('a', 'b' || random_text(200))"}},
	{"moodrange", []string{"[sad,ok]"}},
	{"shortrange", []string{"[1,2]"}},
	{"timetzrange", []string{"[01:00+00,02:00+00]"}},
	{"int4multirange", []string{"{}", "{(,1),[5,7),[9,)}", "=(SELECT range_agg(int4range(i * 3, i * 3 + 1)) FROM generate_series(1, 11) i)"}},
	{"int8multirange", []string{"{[1,2)}", "{[1,2),[4,5),[7,8)}"}},
	{"nummultirange", []string{"=(SELECT range_agg(numrange(i ^ 9, i ^ 9 + 0.5)) FROM generate_series(1.0, 10) i)"}},
	{"tstzmultirange", []string{"{[2020-01-01,2021-01-01],[2022-01-01,)}"}},
	{"textmultirange", []string{"{[a,b],[ccc,dddd],[e,f],[g,hh],[i,jjj],[k,)}"}},
	{"shortmultirange", []string{"{[1,2],[4,5],[7,)}"}},
	{"timetzmultirange", []string{`{[01:00+00,02:00+00],[03:00+00,)}`}},
	{"uuidmultirange", []string{"=uuidmultirange(uuidrange(gen_random_uuid(), NULL))"}},
	{"mood", []string{"sad", "=enum_last(NULL::mood)"}},
	{"nested_domain", []string{"4.25"}},
	{"mood_list", []string{"{ok,NULL,sad}", "{}"}},
	{"pair", []string{"(,,,)", `(t,1.5,x,"{ok}")`, "=ROW(false, 2, random_text(4000), NULL)"}},
	{"outer_pair", []string{`=ROW(1, ARRAY['(t,1,a,{sad})'::pair, NULL], '[1,2]', '{"a": 1}')`}},
	{"row_source", []string{"(1,2,x)"}},
	{"hstore", []string{"", `a=>1, "bb"=>NULL, ""=>"é"`}},
	{"citext", []string{"MiXed"}},
	{"ltree", []string{"", "a.sixsix.seven77.b"}},
	{"lquery", []string{"*", "a.*{2}.!b@|seven77%*|eight888.*{,3}.*{1,}.c{2,4}.d{,}.e{0}.*{0,0}"}},
	{"ltxtquery", []string{"a", "!a@ & (bb* | c%@*) & !(d | e & f) | !!g | (h | i)"}},
	{"jsonpath", []string{"$", `strict $.a[*]."é\n".**{2 to last} ? (@ > -1.50 && @ like_regex "^a" flag "iq").size() + $x`,
		"='$' || repeat('.abc', 3000)"}},
	{"cube", []string{"(1,2,3)", "(1,2),(3,4)"}},
}

// getExpression returns the literal at index as an expression of the type.
func (s typeSample) getExpression(index int) string {
	literal := s.literals[index%len(s.literals)]
	if expression, found := strings.CutPrefix(literal, "="); found {
		return fmt.Sprintf("(%s)::%s", expression, s.name)
	}
	return fmt.Sprintf("$literal$%s$literal$::%s", literal, s.name)
}

// writeSamples inserts, updates and deletes each value as a column at odd offsets, as an array element, as a field of a composite
// and as the default of a column that is added later.
func (f *fixture) writeSamples(samples []typeSample) (changeCount int) {
	f.t.Helper()
	for number, sample := range samples {
		table := fmt.Sprint("sample_", number)
		f.exec(fmt.Sprintf(`CREATE TYPE %[1]s_row AS (pad bool, value %[2]s);
			CREATE TABLE %[1]s (pad bool, value %[2]s, second_pad bool, elements %[2]s[], field %[1]s_row, last int2);
			ALTER TABLE %[1]s REPLICA IDENTITY FULL; CALL publish('%[1]s')`, table, sample.name))
		for index := range sample.literals {
			elements := "ARRAY[v, NULL, v]::" + sample.name + "[]"
			if strings.HasSuffix(sample.name, "2vector") || sample.name == "oidvector" {
				elements = `'{"1 2",NULL}'`
			}
			f.exec(fmt.Sprintf("INSERT INTO %s SELECT true, v, false, %s, ROW(true, v)::%[1]s_row, 7 FROM (SELECT %[3]s AS v OFFSET 0) s",
				table, elements, sample.getExpression(index)))
		}
		if !strings.HasPrefix(sample.literals[0], "=") {
			f.exec(fmt.Sprintf("ALTER TABLE %s ADD added %s DEFAULT %s", table, sample.name, sample.getExpression(0)))
		}
		f.exec("UPDATE "+table+" SET last = 8", "DELETE FROM "+table)
		changeCount += 3 * len(sample.literals)
	}
	return changeCount
}

func TestValuesEqualPgoutput(t *testing.T) {
	t.Parallel()
	for _, encoding := range []string{"UTF8", "LATIN1"} {
		t.Run(encoding, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil, "--encoding="+encoding, "--locale=C")
			f.exec("SET client_encoding = 'UTF8'", userTypesSQL)
			f.startBoth()
			changeCount := f.writeSamples(typeSamples)
			f.exec(`CREATE TABLE shapes (value int8[]); CALL publish('shapes');
				INSERT INTO shapes VALUES ('{}'), ('[-2:-1][5:7]={{1,2,3},{4,NULL,6}}'), (array_fill(1, ARRAY[2,2,2,2,2,2])), (array_fill(NULL::int8, ARRAY[70000]))`)
			f.expectChanges(changeCount + 4)
			if err := CheckSupport(t.Context(), f.dsn); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestTOASTValuesEqualPgoutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.startBoth()
	changeCount := 0
	for _, method := range []string{"pglz", "lz4"} {
		if !f.hasMethod("default_toast_compression", method) {
			continue
		}
		f.exec("SET default_toast_compression = "+method,
			`CREATE TABLE documents (key text PRIMARY KEY, counter int, compressed text, plain text, inline text);
			ALTER TABLE documents ALTER plain SET STORAGE EXTERNAL, ALTER inline SET STORAGE MAIN, ALTER key SET STORAGE EXTERNAL; CALL publish('documents')`,
			`INSERT INTO documents SELECT i || random_text(2400), 0, repeat(random_text(900), 3000), random_text(30000), repeat('x', 100000) FROM generate_series(1, 2) i`,
			"UPDATE documents SET counter = 1",
			"UPDATE documents SET key = 'k' || key, plain = compressed",
			"INSERT INTO documents SELECT key, 2, random_text(9000) FROM documents UNION ALL SELECT 'new', 2, random_text(9000) ON CONFLICT (key) DO UPDATE SET plain = excluded.compressed",
			"ALTER TABLE documents REPLICA IDENTITY FULL",
			"UPDATE documents SET counter = 3",
			"DELETE FROM documents")
		// One multi-row record refers to the values of several rows.
		var rows strings.Builder
		for index := range 40 {
			fmt.Fprintf(&rows, "%d\t%s\n", index, strings.Repeat(fmt.Sprint(index), 3000))
		}
		if _, err := f.conn.PgConn().CopyFrom(t.Context(), strings.NewReader(rows.String()), "COPY documents (key, plain) FROM STDIN"); err != nil {
			t.Fatal(err)
		}
		f.exec("DROP TABLE documents")
		changeCount += 2 + 2 + 2 + 3 + 3 + 3 + 40
	}
	f.expectChanges(changeCount)
}

// Columns that were added before Initialize get their defaults from a query, not from the WAL.
func TestMissingValuesFromSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(userTypesSQL, `CREATE TABLE old (id int); ALTER TABLE old REPLICA IDENTITY FULL; CALL publish('old');
		INSERT INTO old SELECT generate_series(1, 6);
		ALTER TABLE old ADD zero int8 DEFAULT 0, ADD note text DEFAULT repeat('long', 900), ADD feeling mood DEFAULT 'ok',
			ADD numbers int[] DEFAULT '{1,2}', ADD empty text DEFAULT '', ADD nothing int;
		CREATE TABLE unpublished (id int); ALTER TABLE unpublished ADD permission aclitem DEFAULT 'postgres=r/postgres';
		CREATE ROLE reader; GRANT SELECT (zero, note) ON old TO reader`)
	f.startBoth()
	f.exec("DELETE FROM old WHERE id = 1",
		"ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'", "ALTER TABLE old RENAME zero TO renamed", "REVOKE ALL ON old FROM reader",
		"DELETE FROM old WHERE id = 2",
		"ALTER TABLE old ALTER note TYPE varchar, DROP numbers", "DELETE FROM old WHERE id = 3")
	f.waitForCheckpoint()
	f.decoder.restart()
	f.exec("UPDATE old SET id = 7 WHERE id = 4", "VACUUM FULL old", "DELETE FROM old")
	f.expectChanges(7)
}

func TestValueWithoutConversionMarksOnlyItsRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(`CREATE EXTENSION isn; CREATE TYPE shelf AS (book isbn);
		CREATE TABLE grants (id int PRIMARY KEY, permission aclitem, books shelf, note text); CALL publish('grants');
		CREATE TABLE unpublished (id int); ALTER TABLE unpublished ADD books isbn[] DEFAULT '{978-0-393-04002-9}'`)
	testsupport.RequireNoError(t, CheckSupport(t.Context(), f.dsn))
	f.startDecoder()
	f.exec("INSERT INTO grants VALUES (1, NULL, NULL, 'a'), (2, 'postgres=r/postgres', NULL, 'b'), (3, NULL, '(978-0-393-04002-9)', 'c')",
		"INSERT INTO grants VALUES (4, 'postgres=r/postgres', NULL, 'd') ON CONFLICT DO NOTHING",
		"ALTER TABLE grants REPLICA IDENTITY FULL", "UPDATE grants SET permission = NULL WHERE id = 2",
		"INSERT INTO grants (id, note) VALUES (5, 'e')")
	var actual []string
	for _, row := range f.listChanges() {
		values, err := row.New.Split(nil)
		testsupport.RequireNoError(t, err)
		actual = append(actual, fmt.Sprintf("%d %s %t", values[0].Data()[3], values[3].Data(), row.Layout == change.InexactLayout))
	}
	if expected := []string{"1 a false", "2 b true", "3 c true", "4 d true", "2 b true", "5 e false"}; !slices.Equal(actual, expected) {
		t.Errorf("the rows' ids, notes and marks are %q, expected %q", actual, expected)
	}
}

// listChanges returns all that the decoder has delivered, after it has caught up.
func (f *fixture) listChanges() (changes []change.Change) {
	f.t.Helper()
	for _, commit := range f.catchUp() {
		changes = append(changes, commit.Changes...)
	}
	return changes
}
