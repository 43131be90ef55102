package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

var shapeLiterals = []string{
	"POINT(1 2)", "POINT EMPTY", "POINT(-0 89.5)", "LINESTRING(0 0,1 1)", "LINESTRING(0 0,1 1,2 0)", "LINESTRING EMPTY", "POLYGON EMPTY",
	"POLYGON((0 0,9 0,9 9,0 0))", "POLYGON((0 0,9 0,9 9,0 0),(5 1,6 1,6 2,5 1))", "MULTIPOINT(1 2,EMPTY,3 4)", "MULTIPOINT EMPTY",
	"MULTILINESTRING((0 0,1 1),EMPTY)", "MULTIPOLYGON(((0 0,9 0,9 9,0 0)),EMPTY,((0 0,9 0,9 9,0 0),(5 1,6 1,6 2,5 1)))",
	"GEOMETRYCOLLECTION EMPTY", "GEOMETRYCOLLECTION(POINT EMPTY,GEOMETRYCOLLECTION(POLYGON((0 0,9 0,9 9,0 0)),POINT(1 1)))",
}

var planarShapeLiterals = []string{
	"POINT(NaN 1e308)", "LINESTRING(NaN NaN,1 1)", "CIRCULARSTRING(0 0,1 1,2 0)", "CIRCULARSTRING EMPTY",
	"COMPOUNDCURVE(CIRCULARSTRING(0 0,1 1,2 0),(2 0,3 0))", "CURVEPOLYGON(CIRCULARSTRING(0 0,4 0,0 0),(1 0,2 1,3 0,1 0))",
	"MULTICURVE((0 0,1 1),CIRCULARSTRING(0 0,1 1,2 0))", "MULTISURFACE(CURVEPOLYGON(CIRCULARSTRING(0 0,4 0,0 0)),((0 0,9 0,9 9,0 0)))",
	"TRIANGLE((0 0,0 1,1 0,0 0))", "TRIANGLE EMPTY", "TIN(((0 0,0 1,1 0,0 0)),((0 0,0 2,2 0,0 0)))", "TIN EMPTY",
	"POLYHEDRALSURFACE(((0 0,0 1,1 0,0 0)),((0 0,0 2,2 0,0 0)))",
}

// listShapeVariants returns each literal with every combination of dimensions, with and without an SRID.
func listShapeVariants(literals []string, srid int) (variants []string) {
	for _, literal := range literals {
		variants = append(variants, literal)
		for _, function := range []string{"ST_Force2D", "ST_Force3DZ", "ST_Force3DM", "ST_Force4D"} {
			variants = append(variants, fmt.Sprintf("=ST_SetSRID(%s('%s'::geometry), %d)", function, literal, srid))
		}
	}
	return variants
}

func TestPostGISValuesEqualPgoutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.server.RequireExtensions(t, "postgis")
	f.exec("CREATE EXTENSION postgis; CREATE DOMAIN depot AS geometry(Point, 4326); CREATE TYPE shaperange AS RANGE (subtype = geometry)")
	f.startBoth()
	changeCount := f.writeSamples([]typeSample{
		{"geometry", listShapeVariants(shapeLiterals, 999999)},
		{"geometry", listShapeVariants(planarShapeLiterals, 1)},
		{"geography", listShapeVariants(shapeLiterals, 4269)},
		{"geometry", []string{
			"=postgis_addbbox('POINT ZM (1 2 3 4)')", "=postgis_dropbbox('LINESTRING(0 0,1 1,2 0)')",
			"=ST_Buffer(ST_MakePoint(random(), 1), 1, 900)",
			"=ST_MakeLine(array_fill(ST_MakePoint(1, 1), ARRAY[5000]))", "=ST_MakeLine(ARRAY[ST_MakePoint(1, 1)])",
			"01030000000100000002000000" + strings.Repeat("0", 48) + "000000000000F03F", // An unclosed polygon.
		}},
		{"depot", []string{"SRID=4326;POINT(13.4 52.5)"}},
		{"shaperange", []string{`["POINT(1 1)","POINT(1 1)"]`, "=shaperange('LINESTRING(0 0,1 1,2 0)', NULL)"}},
		{"shapemultirange", []string{"=shapemultirange(shaperange(NULL, 'POINT(1 1)'))"}},
	})
	var expected []change.Change
	for _, commit := range f.logical.waitForNonce(f.writeHeartbeat()) {
		expected = append(expected, commit.Changes...)
	}
	// pgoutput adds copy requests, because it cannot tell each nested empty point from one with NaN coordinates.
	expected = slices.DeleteFunc(expected, func(c change.Change) bool { return c.Op == change.OpSchema })
	actual := f.listChanges()
	if len(actual) != changeCount || len(expected) != changeCount {
		t.Fatalf("the decoder delivered %d changes and pgoutput %d rows, expected %d", len(actual), len(expected), changeCount)
	}
	for index := range expected {
		if !bytes.Equal(actual[index].AppendTo(nil), expected[index].AppendTo(nil)) {
			t.Fatalf("change %d differs: %s", index, describeDifference(actual[index], expected[index]))
		}
	}
}

func TestPostGISPointWithNaNCoordinatesIsMarked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.server.RequireExtensions(t, "postgis")
	f.exec("CREATE EXTENSION postgis; CREATE TABLE sensor (locations geometry[]); CALL publish('sensor')")
	f.startDecoder()
	f.exec(`INSERT INTO sensor VALUES (ARRAY[ST_MakePoint('NaN', 'NaN')]), (ARRAY['POINT EMPTY'::geometry]),
		((SELECT ARRAY[ST_Collect(ST_MakePoint('NaN', 'NaN', 1))] FROM generate_series(1, 1000)))`)
	var marks []bool
	for _, row := range f.listChanges() {
		marks = append(marks, row.Layout == change.InexactLayout)
	}
	if actual, expected := fmt.Sprint(marks), "[true false true]"; actual != expected {
		t.Errorf("the rows' marks are %s, expected %s", actual, expected)
	}
}

func TestPostGISRastersEqualPgoutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, map[string]string{"postgis.enable_outdb_rasters": "on"})
	f.server.RequireExtensions(t, "postgis_raster")
	f.exec(`CREATE EXTENSION postgis_raster CASCADE; CREATE DOMAIN tile AS raster;
		CREATE TABLE imagery (pad bool, image tile); ALTER TABLE imagery REPLICA IDENTITY FULL; CALL publish('imagery')`)
	f.startBoth()
	// The last value has a band in an external file, and then an ordinary one.
	f.exec(`INSERT INTO imagery SELECT true, ST_AddBand(
		ST_AddBand(ST_MakeEmptyRaster(size, 3, 0.1, -7, 1.5, -2, 0.25, 0, 4326), kind, 1, 0), kind, 1, NULL)
		FROM unnest('{1BB,2BUI,4BUI,8BSI,8BUI,16BSI,16BUI,32BSI,32BUI,32BF,64BF}'::text[]) kind, unnest('{1,8,5001}'::int[]) size`,
		"INSERT INTO imagery VALUES (true, ST_MakeEmptyRaster(0, 0, 0, 0, 1))",
		"INSERT INTO imagery VALUES (true, ST_AddBand(ST_MakeEmptyRaster(2, 2, 0, 0, 1), '8BUI'::text, 7, 7))",
		`INSERT INTO imagery VALUES (true, ('0100000200' || repeat('00', 52) || '01000100' || 'C5070000'
			|| '2F612E74696600' || '440102')::raster)`,
		"ALTER TABLE imagery ADD thumbnail raster DEFAULT ST_MakeEmptyRaster(1, 1, 0, 0, 1)", "DELETE FROM imagery")
	f.expectChanges(2 * (33 + 3))
}

func TestPgvectorValuesEqualPgoutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.server.RequireExtensions(t, "vector")
	f.exec("CREATE EXTENSION vector; CREATE DOMAIN embedding AS vector(3); CREATE TYPE vectorrange AS RANGE (subtype = vector)")
	f.startBoth()
	const large = "=(SELECT array_agg(random() - 0.5)::vector FROM generate_series(1, 16000))"
	f.expectChanges(f.writeSamples([]typeSample{
		{"vector", []string{"[0]", "[-0,1e-45,3.4e38]", large}},
		{"halfvec", []string{"[1]", "[-0,6e-8,65504]", large}},
		{"sparsevec", []string{"{}/1", "{1:1.5,1000000000:-2}/1000000000", large}},
		{"embedding", []string{"[1,2,3]"}},
		{"vectorrange", []string{`["[1,2]","[3,4]")`}},
	}))
}

// Before version 1.2, ltree has no send functions.
func TestTextOfQueryTypesEqualsPgoutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(`CREATE EXTENSION intarray; CREATE EXTENSION ltree VERSION '1.1';
		CREATE TABLE filter (numbers query_int, words ltxtquery, path lquery); CALL publish('filter')`)
	f.startBoth()
	random := rand.New(rand.NewPCG(1, 2))
	const rowCount = 200
	for range rowCount {
		pgtest.Exec(t, f.conn,
			"INSERT INTO filter VALUES ($1::text::query_int, $1::text::ltxtquery, 'a.*{1,2}')", generateBooleanQuery(random, 4))
	}
	f.exec("INSERT INTO filter VALUES ('-2147483648 | 2147483647')")
	f.expectChanges(rowCount + 1)
}

func generateBooleanQuery(random *rand.Rand, depth int) string {
	switch choice := random.IntN(4); {
	case depth == 0 || choice == 0:
		return fmt.Sprint(random.IntN(1000))
	case choice == 1:
		return "!(" + generateBooleanQuery(random, depth-1) + ")"
	default:
		return fmt.Sprintf("(%s) %c (%s)", generateBooleanQuery(random, depth-1), "&|"[choice-2], generateBooleanQuery(random, depth-1))
	}
}

func TestNumbersOfISNAreReadBackExactly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec("CREATE EXTENSION isn")
	f.startDecoder()
	samples := [][2]string{
		{"ean13", "4006381333931"}, {"ean13", "0000000000000"}, {"ean13", "4006381333932!"},
		{"isbn", "0-393-04002-X"}, {"isbn", "979-10-90636-07-1"},
		{"isbn13", "0-393-04002-1!"}, {"ismn", "M-47999-002-?"}, {"ismn13", "M-47999-002-?"}, {"issn13", "977-1436-452-05-?"},
	}
	for index, sample := range samples {
		f.exec(fmt.Sprintf("CREATE TABLE item_%d (code %s); CALL publish('item_%[1]d'); INSERT INTO item_%[1]d VALUES ('%[3]s')",
			index, sample[0], sample[1]))
	}
	rows := f.listChanges()
	if len(rows) != len(samples) {
		t.Fatalf("the decoder delivered %d rows, expected %d", len(rows), len(samples))
	}
	for index, row := range rows {
		text := string(change.Value(row.New).Data())
		query := fmt.Sprintf("SELECT record_image_eq(ROW(code), ROW($1::text::%s)) FROM item_%d", samples[index][0], index)
		if !pgtest.QueryValue[bool](t, f.conn, query, text) {
			t.Errorf("%s was decoded as %s, which is another value", samples[index], text)
		}
	}
}

// pathGenerator writes random jsonpath text with redundant parentheses.
type pathGenerator struct {
	*rand.Rand
	methods []string
}

func (g pathGenerator) choose(options ...string) string { return options[g.IntN(len(options))] }

func (g pathGenerator) generateExpression(depth int) string {
	switch choice := g.IntN(7); {
	case depth == 0 || choice == 0:
		return g.choose("$", "$", "$x", `$"a b"`, "null", "true", "false", "0", "12", "1.50", "1e30", "1e-20", `"é\t\"\\"`, `""`)
	case choice == 1:
		return g.choose("+", "-") + "(" + g.generateExpression(depth-1) + ")"
	case choice <= 3:
		return "(" + g.generateExpression(depth-1) + ") " + g.choose("+", "-", "*", "/", "%") + " (" + g.generateExpression(depth-1) + ")"
	case choice == 4:
		return "(" + g.generatePredicate(depth-1) + ")" + g.generateStep(depth-1)
	}
	return "(" + g.generateExpression(depth-1) + ")" + g.generateStep(depth-1)
}

func (g pathGenerator) generateStep(depth int) string {
	switch g.IntN(5) {
	case 0:
		return " ? (@ == 1 || " + g.generatePredicate(depth) + ")"
	case 1:
		return "[" + g.generateExpression(depth) + g.choose("", " to last", ", 1 to 2, last - 1") + "]"
	case 2:
		return "." + g.choose(g.methods...)
	}
	return g.choose(".a", `."b c"`, ".last", ".*", "[*]", ".**", ".**{2}", ".**{last}", ".**{0 to 3}", ".**{1 to last}", ".**{last to 2}")
}

func (g pathGenerator) generatePredicate(depth int) string {
	operand := "(" + g.generateExpression(depth) + ")"
	switch choice := g.IntN(7); {
	case choice == 0:
		return "exists " + operand
	case choice == 1:
		return operand + g.choose(` starts with "a"`, " starts with $x",
			` like_regex "\\d"`, ` like_regex "a" flag "ismq"`, ` like_regex "a" flag "xq"`)
	case depth == 0 || choice <= 3:
		return operand + g.choose(" == ", " != ", " <> ", " < ", " > ", " <= ", " >= ") + "(" + g.generateExpression(depth) + ")"
	case choice == 4:
		return fmt.Sprintf(g.choose("!(%s)", "(%s) is unknown"), g.generatePredicate(depth-1))
	}
	return "(" + g.generatePredicate(depth-1) + ")" + g.choose(" && ", " || ") + "(" + g.generatePredicate(depth-1) + ")"
}

// The decoder's text must give the stored path, and must be PostgreSQL's own text wherever that does.
func TestRandomJSONPathsAreReadBackExactly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(`CREATE TABLE filter (id serial, path jsonpath); CALL publish('filter');
		CREATE FUNCTION is_read_back(printed text, path jsonpath) RETURNS bool LANGUAGE plpgsql AS $$
		BEGIN RETURN record_image_eq(ROW(printed::jsonpath), ROW(path)); EXCEPTION WHEN syntax_error THEN RETURN false; END $$`)
	f.startDecoder()
	generator := pathGenerator{rand.New(rand.NewPCG(3, 4)),
		strings.Fields(`type() size() abs() floor() ceiling() double() keyvalue() datetime() datetime("HH24")`)}
	if pgtest.QueryValue[bool](t, f.conn, "SELECT current_setting('server_version_num')::int >= 170000") {
		generator.methods = append(generator.methods, strings.Fields(`bigint() boolean() date() decimal() decimal(4) decimal(+4,-2)
			integer() number()
			string() time() time(1) time_tz() time_tz(2) timestamp() timestamp(3) timestamp_tz() timestamp_tz(4)`)...)
	}
	paths := make([]string, 3000)
	for index := range paths {
		paths[index] = generator.choose("", "strict ") +
			generator.choose(generator.generateExpression(index%5), generator.generatePredicate(index%4))
	}
	pgtest.Exec(t, f.conn, "INSERT INTO filter (path) SELECT unnest($1::text[])::jsonpath", paths)
	var decoded []string
	for _, row := range f.listChanges() {
		values, err := row.New.Split(nil)
		testsupport.RequireNoError(t, err)
		decoded = append(decoded, strings.TrimPrefix(string(values[1].Data()), "\x01"))
	}
	if len(decoded) != len(paths) {
		t.Fatalf("the decoder delivered %d rows, expected %d", len(decoded), len(paths))
	}
	if wrong := pgtest.QueryValue[[]string](t, f.conn, `SELECT ARRAY(SELECT printed || ' for ' || path::text FROM filter
		JOIN unnest($1::text[])
		WITH ORDINALITY d(printed, id) USING (id) WHERE NOT is_read_back(printed, path)
			OR is_read_back(path::text, path) AND printed <> path::text
		ORDER BY length(printed) LIMIT 5)`, decoded); len(wrong) > 0 {
		t.Errorf("the decoder wrote\n%s", strings.Join(wrong, "\n"))
	}
}
