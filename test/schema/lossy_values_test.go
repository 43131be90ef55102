package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const sumGenerationsSQL = "SELECT sum(generation)::int FROM slipstream.table_state"

// checkLossyValue writes lossyValue, which typeName receives as similarValue, by each path to tables with each kind of key.
// formatExpression is a format for a value, whose result tells the two apart.
func checkLossyValue(t *testing.T, source, fixture, typeName, lossyValue, similarValue, formatExpression, reason string) {
	c := clustertest.Start(t, clustertest.Options{Source: source, AllowsRepairs: true, Fixture: fixture + fmt.Sprintf(`;
		CREATE DOMAIN value_domain AS %[1]s; CREATE TYPE wrapper AS (id int, value %[1]s);
		CREATE TABLE seeded (id int PRIMARY KEY, value %[1]s); INSERT INTO seeded VALUES (1, %[2]s), (2, %[3]s);
		CREATE TABLE keyless AS TABLE seeded;
		CREATE TABLE large (id int PRIMARY KEY, value value_domain, padding text DEFAULT repeat('x', 1900));
		INSERT INTO large SELECT n, CASE n WHEN 2000 THEN %[2]s ELSE %[3]s END FROM generate_series(1, 2000) n;
		CREATE TABLE nested AS SELECT 1 AS id, ROW(1, %[2]s)::wrapper AS value;
		CREATE TABLE logged (LIKE seeded INCLUDING ALL); CREATE TABLE logged_nested (LIKE nested);
		CREATE TABLE widened (id int PRIMARY KEY); INSERT INTO widened VALUES (1)`, typeName, lossyValue, similarValue)})
	checkColumn := func(table, column string) {
		t.Helper()
		checkExact(t, c, fmt.Sprintf("SELECT array_agg(%s ORDER BY id)::text FROM %s", fmt.Sprintf(formatExpression, column), table), reason)
	}
	for _, table := range []string{"seeded", "keyless", "large"} {
		checkColumn(table, "value")
	}
	checkRefused(t, connectReplica(t, c), "TABLE nested", reason)

	store := c.ConnectStore(t, 0)
	expectedGenerations := pgtest.QueryValue[int](t, store, sumGenerationsSQL)
	c.ExecPrimary(t, fmt.Sprintf(`INSERT INTO logged VALUES (1, %[1]s); UPDATE keyless SET id = 3 WHERE id = 2;
		ALTER TABLE widened ADD similar_value %[2]s DEFAULT %[1]s, ADD document jsonb DEFAULT '{}'`, similarValue, typeName))
	checkColumn("widened", "similar_value")
	if actual := pgtest.QueryValue[int](t, store, sumGenerationsSQL); actual != expectedGenerations {
		t.Errorf("%s had a table copied: the sum of generations is %d, expected %d", similarValue, actual, expectedGenerations)
	}

	c.ExecPrimary(t, fmt.Sprintf("INSERT INTO logged VALUES (2, %s); ALTER TABLE widened ADD value %s DEFAULT %[1]s", lossyValue, typeName))
	checkColumn("logged", "value")
	checkColumn("widened", "value")
	c.ExecPrimary(t, "INSERT INTO keyless VALUES (1, "+similarValue+")")
	c.ExecPrimary(t, "DELETE FROM keyless WHERE ctid = '(0,1)'")
	checkColumn("keyless", "value")
	c.ExecPrimary(t, "INSERT INTO logged_nested TABLE nested")
	if !checkExactOrRefused(t, c, "SELECT "+fmt.Sprintf(formatExpression, "(value).value")+"::text FROM logged_nested", reason) {
		t.Error("logged_nested is readable, expected a refusal")
	}
}

func TestArrayWithEmptyDimensionIsCopied(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		checkLossyValue(t, source, "SELECT", "oid[]", "''::oidvector::oid[]", "'{}'::oid[]", "(%s = '{}')", "a dimension of length 0")
	})
}

func TestPostGISGeographyWithoutSRIDIsCopied(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		const point = "'POINT(1 2)'::geography"
		checkLossyValue(t, source, "CREATE EXTENSION postgis", "geography", "ST_SetSRID("+point+", 0)", point, "ST_SRID(%s::geography)", "SRID 0")
	})
}

// INSERT ... SELECT keeps the compression of a value, also in a small row.
func TestPostGISCompressedValueInSmallRowIsCopied(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `CREATE EXTENSION postgis;
		CREATE UNLOGGED TABLE import (id int, shape geometry, remark text); ALTER TABLE import ALTER remark SET STORAGE PLAIN;
		INSERT INTO import VALUES (1, ST_Collect(array_fill(ST_Point(1, 1), '{30}') || ST_Point('NaN', 'NaN')), repeat('x', 3000)),
			(2, 'BOX3D(0 0 0,2 2 2)'::box3d::geometry, repeat('x', 3000));
		CREATE TABLE track (id int PRIMARY KEY, shape geometry); CREATE TABLE building (LIKE track INCLUDING ALL)`})
	c.ExecPrimary(t, "INSERT INTO track SELECT id, shape FROM import WHERE id = 1; INSERT INTO building SELECT id, shape FROM import WHERE id = 2")
	checkExact(t, c, "SELECT ST_NPoints(shape)::text FROM track", "NaN")
	checkExact(t, c, "SELECT ST_3DIntersects(shape, 'POINT(1 1 1)')::text FROM building", "solid")
}

// Without SFCGAL, only the size of a face shows its flag.
const (
	solidFace     = "ST_PatchN('BOX3D(0 0 0,2 2 2)'::box3d::geometry, 1)"
	faceSizesSQL  = "SELECT array_agg(ST_MemSize(postgis_dropbbox(shape)) ORDER BY id)::text FROM face"
	faceTablesSQL = "CREATE EXTENSION postgis; CREATE TABLE face (id int PRIMARY KEY, shape geometry);"
)

func TestPostGISFaceOfSolidIsCopied(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	c := clustertest.Start(t, clustertest.Options{Source: "wal", AllowsRepairs: true, Fixture: faceTablesSQL + "INSERT INTO face VALUES (1, " + solidFace + ")"})
	checkExact(t, c, faceSizesSQL, "solid")
	c.ExecPrimary(t, "INSERT INTO face VALUES (2, "+solidFace+")")
	checkExact(t, c, faceSizesSQL, "solid")
}

func TestKnownIssuePostGISFaceLosesItsFlagOnPgoutput(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: faceTablesSQL})
	c.ExecPrimary(t, "INSERT INTO face VALUES (1, "+solidFace+")")
	c.WaitUntilCaughtUp(t)
	var err error
	if expected, actual := pgtest.QueryValue[string](t, c.ConnectPrimary(t), faceSizesSQL), pgtest.QueryValue[string](t, connectReplica(t, c), faceSizesSQL); actual != expected {
		err = fmt.Errorf("the face has %s bytes, expected %s", actual, expected)
	}
	testsupport.ExpectKnownIssue(t, "A face of a PostGIS solid loses its flag on pgoutput", "the face has", err)
}

func TestStoredRowFollowsClearedMissingValue(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking VALUES (1); ALTER TABLE booking ADD priority int DEFAULT 5;
			CREATE TABLE history (old_rows booking[]);
			CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (ARRAY[OLD]); RETURN NULL; END';
			CREATE TRIGGER record_history AFTER UPDATE ON booking FOR EACH ROW EXECUTE FUNCTION record_history()`})
		for _, script := range []string{"UPDATE booking SET priority = 6", "VACUUM FULL booking"} {
			c.ExecPrimary(t, script)
			checkExact(t, c, "SELECT old_rows::text FROM history", "is not replicated")
		}
	})
}

// pgoutput sends the old values of both rows without a declaration.
func TestKeylessDeleteOfXMLOnPgoutputTakesItsOwnRow(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `
		CREATE TABLE document (body xml); INSERT INTO document VALUES ('<?xml version="1.0"?><a/>'), ('<a/>')`})
	c.ExecPrimary(t, "DELETE FROM document WHERE body::text LIKE '<?xml%'")
	checkExact(t, c, "SELECT body::text FROM document", "is not replicated")
}

// The type grade receives every byte but 0 as 1.
func TestValueOfUnknownTypeIsExactOrRefused(t *testing.T) {
	t.Parallel()
	const reason = "the receive function of its type changes a value"
	settings := installExtensionFiles(t, map[string]string{"grade.control": "default_version = '1'", "grade--1.sql": `
		CREATE TYPE grade; CREATE FUNCTION grade_in(cstring) RETURNS grade LANGUAGE internal STRICT IMMUTABLE AS 'charin';
		CREATE FUNCTION grade_out(grade) RETURNS cstring LANGUAGE internal STRICT IMMUTABLE AS 'charout';
		CREATE FUNCTION grade_receive(internal) RETURNS grade LANGUAGE internal STRICT IMMUTABLE AS 'boolrecv';
		CREATE FUNCTION grade_send(grade) RETURNS bytea LANGUAGE internal STRICT IMMUTABLE AS 'charsend';
		CREATE TYPE grade (INPUT = grade_in, OUTPUT = grade_out, RECEIVE = grade_receive, SEND = grade_send, LIKE = "char")`})
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", AllowsRepairs: true, PrimarySettings: settings, StoreSettings: settings, Fixture: `
		CREATE EXTENSION grade; CREATE TABLE seeded (id int PRIMARY KEY, value grade, history grade[]); INSERT INTO seeded VALUES (1, 'a');
		CREATE TABLE logged (LIKE seeded INCLUDING ALL); INSERT INTO logged VALUES (1, '', '{"",NULL}'); CREATE TABLE nested AS TABLE logged`})
	checkRefused(t, connectReplica(t, c), "TABLE seeded", reason)

	store := c.ConnectStore(t, 0)
	expectedGenerations := pgtest.QueryValue[int](t, store, sumGenerationsSQL)
	c.ExecPrimary(t, "UPDATE logged SET id = 2; UPDATE nested SET id = 2")
	checkExact(t, c, "SELECT (logged, nested)::text FROM logged, nested", reason)
	if actual := pgtest.QueryValue[int](t, store, sumGenerationsSQL); actual != expectedGenerations {
		t.Errorf("an exact value had a table copied: the sum of generations is %d, expected %d", actual, expectedGenerations)
	}
	c.ExecPrimary(t, "UPDATE logged SET value = 'a'; UPDATE nested SET history[2] = 'a'")
	for _, table := range []string{"logged", "nested"} {
		if !checkExactOrRefused(t, c, "SELECT t::text FROM "+table+" t", reason) {
			t.Errorf("%s is readable, expected a refusal", table)
		}
	}
}

// The relay starts after the column was added, so it reads the default through a query.
func TestKeylessDeleteOfRowOlderThanXMLDefault(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", AllowsRepairs: true, Fixture: `
		CREATE TABLE document (number int); INSERT INTO document VALUES (1);
		ALTER TABLE document ADD body xml DEFAULT '<?xml version="1.0"?><a/>'; INSERT INTO document VALUES (1, '<a/>');
		CREATE TABLE note AS SELECT 1 AS number; ALTER TABLE note ADD body xml DEFAULT '<a/>', ADD parts xml[] DEFAULT '{<a/>,b}'`})
	store := c.ConnectStore(t, 0)
	expectedGenerations := pgtest.QueryValue[int](t, store, sumGenerationsSQL)
	c.ExecPrimary(t, "UPDATE note SET number = 2")
	checkExact(t, c, "SELECT note::text FROM note", "is not replicated")
	if actual := pgtest.QueryValue[int](t, store, sumGenerationsSQL); actual != expectedGenerations {
		t.Errorf("a default without a declaration had a table copied: the sum of generations is %d, expected %d", actual, expectedGenerations)
	}
	c.ExecPrimary(t, "DELETE FROM document WHERE body::text LIKE '<?xml%'")
	checkExact(t, c, "SELECT body::text FROM document", "is not replicated")
}

func TestKnownIssueKeylessDeleteIgnoresNewlineOfXMLDefault(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", Fixture: `CREATE TABLE document (number int); INSERT INTO document VALUES (1);
		ALTER TABLE document ADD body xml DEFAULT E'\n<a/>'; INSERT INTO document VALUES (1, '<a/>')`})
	c.ExecPrimary(t, "DELETE FROM document WHERE body::text <> '<a/>'")
	c.WaitUntilCaughtUp(t)
	var err error
	if actual := pgtest.QueryValue[string](t, connectReplica(t, c), "SELECT body::text FROM document"); actual != "<a/>" {
		err = fmt.Errorf("the replica has kept %q, expected <a/>", actual)
	}
	testsupport.ExpectKnownIssue(t, "A keyless delete can ignore a newline in an xml default", "the replica has kept", err)
}

// Once received, the old key of the delete is that of the other row.
func TestKeyWithEmptyDimensionIdentifiesItsOwnRow(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, Fixture: `
		CREATE TABLE routine (argument_types oid[] PRIMARY KEY, name text); INSERT INTO routine VALUES (''::oidvector::oid[], 'cast'), ('{}', 'literal')`})
	const query = "SELECT array_agg(name ORDER BY name)::text FROM routine"
	checkExact(t, c, query, "is not replicated")
	c.ExecPrimary(t, "DELETE FROM routine WHERE name = 'cast'")
	checkExact(t, c, query, "is not replicated")
}

// The type seg has no binary format, so the copy searches the primary for an array with an empty dimension.
func TestRangeOfArraysIsCopiedAsText(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", Fixture: `
		CREATE EXTENSION seg; CREATE TYPE version_range AS RANGE (SUBTYPE = oid[]);
		CREATE TABLE ordinary (versions version_range, tolerance seg); INSERT INTO ordinary VALUES (version_range('{}', '{1,2}')), (version_range('{1}', NULL));
		CREATE TABLE lossy AS SELECT version_range(''::oidvector::oid[], '{1}') AS versions`})
	checkExact(t, c, "SELECT array_agg(versions ORDER BY versions)::text FROM ordinary", "is not replicated")
	checkRefused(t, connectReplica(t, c), "TABLE lossy", "a dimension of length 0")
}
