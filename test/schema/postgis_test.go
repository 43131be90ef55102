package schema

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// pointContainers are expressions that contain the point %s.
var pointContainers = []string{
	"%s", "ST_SetSRID(ST_Force4D(%s), 4326)", "%s::geography", "%s::position_domain", "ARRAY[%s]", "ROW(1, ARRAY[%s::position_domain])::route", "ST_Collect(ST_MakePoint(1, 1), %s)",
}

// requirePostGIS skips the test if the installation lacks it. .ci/run has a step with one that has it.
func requirePostGIS(t *testing.T) {
	if !pgtest.QueryValue[bool](t, pgtest.Start(t, nil).Open(t), "SELECT EXISTS (SELECT FROM pg_available_extensions WHERE name = 'postgis')") {
		t.Skip("this PostgreSQL lacks PostGIS")
	}
}

func TestPostGISPointsAreExactOrRefused(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	clustertest.ForEachSource(t, checkPointsAreExactOrRefused)
}

// This ST_Buffer is an SQL function that calls GEOS.
func TestPostGISSQLFunctionHasItsValuesSent(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1, Fixture: "CREATE EXTENSION postgis"})
	c.ExecPrimary(t, "CREATE TABLE site (id int PRIMARY KEY, location geometry, area geometry GENERATED ALWAYS AS (ST_Buffer(location, 1, 8)) STORED)")
	if !pgtest.QueryValue[bool](t, c.ConnectPrimary(t), "SELECT slipstream.sends_generated_columns('site'::regclass)") {
		t.Error("sources do not send the column area")
	}
}

func checkPointsAreExactOrRefused(t *testing.T, source string) {
	const nanPoint, emptyPoint, reason = "ST_MakePoint('NaN', 'NaN')", "'POINT EMPTY'::geometry", "with NaN coordinates"
	c := clustertest.Start(t, clustertest.Options{Source: source, AllowsRepairs: true, Fixture: `
		CREATE EXTENSION postgis; CREATE DOMAIN position_domain AS geometry; CREATE TYPE route AS (id int, stops position_domain[]);
		CREATE TABLE sensor (id int PRIMARY KEY, region int, latitude float8, longitude float8, location geometry, note text)`})
	primary := c.ConnectPrimary(t)
	runScript := func(script string) {
		pgtest.Exec(t, primary, script)
		c.WaitUntilCaughtUp(t)
	}
	checkSameResult := func(query string) {
		t.Helper()
		if expected, actual := pgtest.QueryValue[string](t, primary, query), pgtest.QueryValue[string](t, connectReplica(t, c), query); actual != expected {
			t.Errorf("%s returned %s, expected %s", query, actual, expected)
		}
	}
	checkPointRefused := func(table string) {
		t.Helper()
		reader := connectReplica(t, c)
		pgtest.WaitUntil(t, table+" is refused for its point", func() bool {
			_, err := reader.Exec(t.Context(), "TABLE "+table)
			if err == nil {
				t.Fatalf("%s is readable, expected a refusal", table)
			}
			return strings.Contains(err.Error(), reason)
		})
	}
	checkPointCopied := func(table, container string) {
		t.Helper()
		shape := "value::geometry"
		if strings.HasPrefix(container, "ROW") {
			checkPointRefused(table)
			return
		} else if strings.HasPrefix(container, "ARRAY") {
			shape = "value[1]"
		}
		checkExact(t, c, fmt.Sprintf("SELECT array_agg(ST_AsText(%s) ORDER BY id)::text FROM %s", shape, table), reason)
	}
	for index, container := range pointContainers {
		runScript(fmt.Sprintf(`CREATE TABLE logged_%[1]d AS SELECT 1 AS id, %[2]s AS value; ALTER TABLE logged_%[1]d ADD PRIMARY KEY (id);
			CREATE TABLE copied_%[1]d AS SELECT 2 AS id, %[3]s AS value; ALTER TABLE copied_%[1]d ADD PRIMARY KEY (id)`,
			index, fmt.Sprintf(container, emptyPoint), fmt.Sprintf(container, nanPoint)))
		checkPointCopied(fmt.Sprint("copied_", index), container)
	}

	const generationsSQL = "SELECT sum(generation)::int FROM slipstream.table_state"
	store := c.ConnectStore(t, 0)
	expectedGenerations := pgtest.QueryValue[int](t, store, generationsSQL)
	for index := range pointContainers {
		runScript(fmt.Sprintf("UPDATE logged_%d SET id = 3", index))
		checkSameResult(fmt.Sprintf("SELECT t::text FROM logged_%d t", index))
	}
	// The first four columns of row 1 resemble a stored point. The WAL of these rows exceeds a segment.
	runScript("INSERT INTO sensor SELECT id, 1, 'NaN', 'NaN', 'POINT EMPTY', repeat('x', 1500) FROM generate_series(1, 12000) id ON CONFLICT DO NOTHING")
	_, err := primary.PgConn().CopyFrom(t.Context(), strings.NewReader("-1\tPOINT EMPTY\n-2\tPOINT Z EMPTY\n"), "COPY sensor (id, location) FROM STDIN")
	testsupport.RequireNoError(t, err)
	runScript("ALTER TABLE sensor ADD origin geometry DEFAULT 'POINT EMPTY'; CREATE VIEW empty_constant AS SELECT ST_AsText(" + emptyPoint + ")")
	checkSameResult("SELECT count(*)::text FROM sensor WHERE ST_IsEmpty(location) AND ST_IsEmpty(origin)")
	checkSameResult("TABLE empty_constant")
	if actual := pgtest.QueryValue[int](t, store, generationsSQL); actual != expectedGenerations {
		t.Errorf("an empty point had a table copied: the sum of generations is %d, expected %d", actual, expectedGenerations)
	}

	for index, container := range pointContainers {
		runScript(fmt.Sprintf("INSERT INTO logged_%d TABLE copied_%[1]d", index))
		checkPointCopied(fmt.Sprint("logged_", index), container)
	}
	runScript(`CREATE TABLE compressed (id int PRIMARY KEY, value geometry); CREATE VIEW nan_constant AS SELECT 'POINT(NaN NaN)'::geometry;
		ALTER TABLE sensor ADD target geometry DEFAULT ` + nanPoint)
	runScript("INSERT INTO compressed SELECT 1, ST_Collect(" + nanPoint + ") FROM generate_series(1, 1000)")
	checkPointCopied("compressed", "%s")
	checkExact(t, c, "SELECT count(*)::text FROM sensor WHERE ST_IsEmpty(location) AND NOT ST_IsEmpty(target)", reason)
	checkPointRefused("nan_constant")
}

func TestPostGISRedefinedReferenceSystemIsFollowed(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	clustertest.ForEachSource(t, checkRedefinedReferenceSystems)
}

func checkRedefinedReferenceSystems(t *testing.T, source string) {
	c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
		CREATE EXTENSION postgis; INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900001, '+proj=utm +zone=31 +datum=WGS84');
		CREATE TABLE depot (id int PRIMARY KEY, location geometry); CREATE INDEX by_location ON depot USING gist (ST_Transform(location, 900001));
		CREATE TABLE gate (LIKE depot, PRIMARY KEY (id), easting int GENERATED ALWAYS AS (ST_X(ST_Transform(location, 900001))) STORED)`})
	runInNewSession := func(sql string) { // A session keeps the projections that it has used.
		pgtest.Exec(t, c.ConnectPrimary(t), sql)
		waitForCopies(t, c)
		waitForReplica(t, c.ConnectStore(t, 0), "SELECT indisvalid FROM pg_index, pg_trigger WHERE indexrelid = to_regclass('public.by_location') AND tgenabled = 'A'")
	}
	countIndexedRows := func() int {
		reader := connectReplica(t, c)
		pgtest.Exec(t, reader, "SET enable_seqscan = off")
		return pgtest.QueryValue[int](t, reader, "SELECT count(*) FROM depot WHERE ST_Transform(location, 900001) && ST_Transform('SRID=4326;POINT(9 0)'::geometry, 900001)")
	}
	runInNewSession("INSERT INTO depot VALUES (0, 'SRID=4326;POINT(9 0)'); INSERT INTO gate TABLE depot")
	for index, redefinition := range []string{
		"UPDATE spatial_ref_sys SET proj4text = '+proj=utm +zone=32 +datum=WGS84' WHERE srid = 900001",
		`TRUNCATE spatial_ref_sys; INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (4326, '+proj=longlat +datum=WGS84'), (900001, '+proj=utm +zone=33 +datum=WGS84')`,
	} {
		runInNewSession(redefinition)
		runInNewSession(fmt.Sprintf("INSERT INTO depot VALUES (%d, 'SRID=4326;POINT(9 0)'); REINDEX TABLE depot", index+1))
		if count := countIndexedRows(); count != index+2 {
			t.Errorf("after %s the index finds %d rows, expected %d", redefinition, count, index+2)
		}
		checkRefused(t, connectReplica(t, c), "TABLE gate", "values of its generated columns")
	}

	// On pgoutput, the rewrite causes a copy of spatial_ref_sys, which contains the update.
	runInNewSession(`ALTER TABLE spatial_ref_sys ALTER auth_srid TYPE int USING auth_srid + 0;
		UPDATE spatial_ref_sys SET proj4text = '+proj=utm +zone=31 +datum=WGS84' WHERE srid = 900001; REINDEX TABLE depot`)
	if count := countIndexedRows(); count != 3 {
		t.Errorf("after a copy of spatial_ref_sys the index finds %d rows, expected 3", count)
	}
	checkUndisturbed(t, c)

	// The second change arrives while the replica catches up with the first, whose projection its sessions have used.
	testsupport.RequireNoError(t, c.Replicas[0].Stop())
	for index, zone := range []int{34, 35} {
		pgtest.Exec(t, c.ConnectPrimary(t), fmt.Sprintf(`UPDATE spatial_ref_sys SET proj4text = '+proj=utm +zone=%d +datum=WGS84' WHERE srid = 900001;
			CREATE TABLE IF NOT EXISTS dock (LIKE gate INCLUDING ALL); DELETE FROM dock; INSERT INTO dock (id, location) TABLE depot;
			INSERT INTO depot VALUES (%d, 'SRID=4326;POINT(9 0)'); REINDEX TABLE depot`, zone, 10+index))
	}
	testsupport.RequireNoError(t, c.Replicas[0].Start())
	c.AwaitReady(t)
	runInNewSession("SELECT")
	c.CompareTables(t, "public.gate")

	// A resync restores a row that only the store has changed.
	pgtest.Exec(t, c.ConnectStore(t, 0), `BEGIN; SELECT slipstream.set_reference_system_trigger(false);
		UPDATE public.spatial_ref_sys SET proj4text = '+proj=utm +zone=36 +datum=WGS84' WHERE srid = 900001;
		REINDEX TABLE public.depot; SELECT slipstream.set_reference_system_trigger(true); COMMIT`)
	checkCommand(t, c, true, "", "resync", "spatial_ref_sys")
	runInNewSession("INSERT INTO depot VALUES (20, 'SRID=4326;POINT(9 0)')")
	if count := countIndexedRows(); count != 6 {
		t.Errorf("after a resync of spatial_ref_sys the index finds %d rows, expected 6", count)
	}
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

func TestPostGISGeneratedColumnNeedsThePrimarysLibraries(t *testing.T) {
	t.Parallel()
	requirePostGIS(t)
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE EXTENSION postgis;
		CREATE TABLE site (id int PRIMARY KEY, location geometry(Point, 4326) GENERATED ALWAYS AS (ST_SetSRID(ST_MakePoint(id, 1), 4326)) STORED);
		CREATE TABLE zone (id int PRIMARY KEY, area geometry GENERATED ALWAYS AS (ST_Buffer(ST_MakePoint(id, 1), 2)) STORED)`})
	const insertSQL = "INSERT INTO site VALUES (%d); INSERT INTO zone VALUES (%[1]d)"
	expectedGeneration := getGeneration(t, c, "zone")
	c.ExecPrimary(t, fmt.Sprintf(insertSQL, 1))
	c.CompareTables(t)
	if actual := getGeneration(t, c, "zone"); actual != expectedGeneration {
		t.Errorf("under equal libraries the table has the generation %d, expected %d", actual, expectedGeneration)
	}
	// Another function in place of the one that reports it stands for another GEOS.
	pgtest.Exec(t, c.ConnectStore(t, 0), `ALTER FUNCTION public.postgis_geos_version RENAME TO unused_geos_version;
		ALTER FUNCTION public.postgis_proj_version RENAME TO postgis_geos_version`)
	testsupport.RequireNoError(t, c.Replicas[0].Restart())
	c.AwaitReady(t)
	c.ExecPrimary(t, fmt.Sprintf(insertSQL, 2))
	c.CompareTables(t, "public.zone")
	checkRefused(t, connectReplica(t, c), "TABLE zone", "depends on GEOS, whose version is")
}
