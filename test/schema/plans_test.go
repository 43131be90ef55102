package schema

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestIndexesOnUserFunctions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE EXTENSION unaccent; CREATE TABLE small (id int PRIMARY KEY, a text); CREATE TABLE large (LIKE small INCLUDING ALL);
		INSERT INTO large SELECT n, md5(n::text) FROM generate_series(1, 30000) n;
		CREATE FUNCTION seeded(text) RETURNS text IMMUTABLE RETURN upper(replace($1, '-', '')); CREATE INDEX seeded ON large (seeded(a));
		CREATE FUNCTION callee(text) RETURNS text IMMUTABLE RETURN $1`})
	reader, store := connectReplica(t, c), c.ConnectStore(t, 0)
	if plan := pgtest.QueryValue[string](t, reader, "EXPLAIN (FORMAT yaml) SELECT * FROM large WHERE seeded(a) = 'A'"); !strings.Contains(plan, `Index Name: "seeded"`) {
		t.Errorf("plan %s, expected one that uses the index seeded", plan)
	}
	// This body succeeds only on the primary.
	const failingBody = `LANGUAGE plpgsql AS $$ BEGIN ASSERT to_regclass('slipstream.object') IS NULL; RETURN $1; END $$`
	rowCount := 0
	checkIndex := func(name, sql string, isExpected bool) {
		t.Helper()
		rowCount++
		c.ExecPrimary(t, fmt.Sprintf("%s; INSERT INTO small VALUES (%d, 'x')", sql, rowCount))
		c.WaitUntilCaughtUp(t)
		if exists := pgtest.QueryValue[bool](t, store, "SELECT to_regclass('public."+name+"') IS NOT NULL"); exists != isExpected {
			t.Errorf("after %s: index exists = %t, expected %t", sql, exists, isExpected)
		}
	}
	createIndex := func(name, body string) string {
		return fmt.Sprintf("CREATE FUNCTION %[1]s(input text) RETURNS text IMMUTABLE %s; CREATE INDEX %[1]s ON small (%[1]s(a))", name, body)
	}
	for body, isPure := range map[string]bool{
		"LANGUAGE sql STRICT AS $$ SELECT public.unaccent('public.unaccent', $1); $$":           true,
		"LANGUAGE plpgsql SET search_path = public AS $$ BEGIN RETURN callee(input); END $$":    true,
		"RETURN (SELECT string_agg(c, '' ORDER BY c) FROM unnest(string_to_array($1, NULL)) c)": true,
		"RETURN CASE WHEN $1 IN ('a', 'b') THEN concat_ws(' ', $1, length($1)::text) END":       true,
		"RETURN $1 || (SELECT count(*) FROM pg_authid)":                                         false,
		"RETURN $1 || current_user":                                            false,
		"RETURN concat($1, to_timestamp(0))":                                   false,
		"LANGUAGE sql AS $$ SELECT $1 || current_setting('data_directory') $$": false,
		"LANGUAGE sql AS $$ SELECT pg_sleep(0); SELECT $1 $$":                  false,
		failingBody: false,
	} {
		name := fmt.Sprint("f", rowCount)
		checkIndex(name, createIndex(name, body), isPure)
	}

	checkIndex("overloaded", createIndex("overloaded", "LANGUAGE sql AS 'SELECT public.callee($1::varchar)'"), true)
	checkIndex("overloaded", "CREATE FUNCTION callee(varchar) RETURNS text IMMUTABLE "+failingBody, false)
	checkIndex("caller", createIndex("caller", "RETURN callee($1)")+"; CREATE INDEX background ON large (caller(a))", true)
	waitForReplica(t, store, "SELECT to_regclass('public.background') IS NOT NULL")
	checkIndex("caller", "CREATE OR REPLACE FUNCTION callee(text) RETURNS text IMMUTABLE RETURN $1 || ''", true)
	checkIndex("caller", "CREATE OR REPLACE FUNCTION callee(text) RETURNS text IMMUTABLE "+failingBody, false)
	checkIndex("background", "INSERT INTO large VALUES (0, 'x')", false)
	c.CompareTables(t)
	checkUndisturbed(t, c)
}

func TestPlannerStatisticsFollowThePrimary(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{StoreSettings: map[string]string{"autovacuum": "on", "autovacuum_naptime": "1s"}, Fixture: `
		CREATE TABLE shipment (id int PRIMARY KEY, city int, state int, note text);
		INSERT INTO shipment SELECT n, n % 1000, n % 1000 / 10 FROM generate_series(1, 20000) n;
		CREATE STATISTICS seeded (dependencies) ON city, state FROM shipment; ALTER TABLE shipment ALTER city SET STATISTICS 200`})
	for _, sql := range []string{
		"CREATE STATISTICS origin ON city, state FROM shipment; CREATE STATISTICS lowered ON lower(note) FROM shipment",
		"CREATE SCHEMA other; ALTER STATISTICS seeded SET SCHEMA other; ALTER STATISTICS origin SET STATISTICS 300; ALTER STATISTICS lowered RENAME TO renamed",
		"ALTER TABLE shipment RENAME city TO town; ALTER TABLE shipment ALTER note TYPE varchar, ALTER town SET STATISTICS -1, ALTER state SET (n_distinct = 100)",
		"CREATE TABLE copied (LIKE shipment INCLUDING ALL); DROP STATISTICS other.seeded; ALTER TABLE shipment DROP note",
		"SELECT pg_switch_wal(); ALTER TABLE shipment ADD weight int, ALTER weight SET (n_distinct = 5)", "ALTER TABLE shipment ADD volume int",
	} {
		c.ExecPrimary(t, sql)
		checkSameOutcomes(t, c, "NONE",
			"SELECT pg_get_statisticsobjdef(oid), stxstattarget FROM pg_statistic_ext WHERE stxnamespace <> 'pg_catalog'::regnamespace",
			"SELECT attname, attstattarget, substring(attoptions::text FROM 'n_distinct=[0-9]+') FROM pg_attribute WHERE attrelid = 'shipment'::regclass AND attnum > 0 AND NOT attisdropped")
	}
	c.ExecPrimary(t, `CREATE TABLE event (id int PRIMARY KEY) PARTITION BY HASH (id);
		CREATE TABLE event_0 PARTITION OF event FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO event SELECT generate_series(1, 500)`)
	reader := connectReplica(t, c)
	pgtest.WaitUntil(t, "the planner uses the extended statistics", func() bool {
		return strings.Contains(pgtest.QueryValue[string](t, reader, "EXPLAIN SELECT DISTINCT town, state FROM shipment"), " rows=1000 ")
	})
	waitForReplica(t, reader, "SELECT EXISTS (SELECT FROM pg_stats WHERE tablename = 'event')")
	checkUndisturbed(t, c)
}
