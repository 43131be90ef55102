package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// sendsGeneratedValues reports whether the relay delivers the stored values of an expression with a time zone.
func sendsGeneratedValues(t *testing.T, c *clustertest.Cluster) bool {
	t.Helper()
	return c.GetRelayStatus(t, 0).Source == "wal" ||
		pgtest.QueryValue[bool](t, c.ConnectPrimary(t), "SELECT current_setting('server_version_num')::int >= 180000")
}

func TestKeptGeneratedValueIsNotReplacedByAnother(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, Fixture: `
		CREATE TABLE event (id int PRIMARY KEY, view_count int, moment timestamptz DEFAULT 'epoch',
			label text GENERATED ALWAYS AS (repeat(extract(hour FROM moment AT TIME ZONE 'Asia/Seoul')::text, 9000)) STORED);
		ALTER TABLE event ALTER label SET STORAGE EXTERNAL; INSERT INTO event VALUES (1), (2)`})
	if !sendsGeneratedValues(t, c) {
		t.Skip("TestUpdateKeepsTheValueOfEarlierZoneFiles covers this source")
	}
	generation := getGeneration(t, c, "event")
	c.ExecPrimary(t, "UPDATE event SET view_count = 1")
	c.CompareTables(t)
	if actual := getGeneration(t, c, "event"); actual != generation {
		t.Errorf("after updates with equal values the table has the generation %d, expected %d", actual, generation)
	}
	// A value of another input stands for one that earlier zone files have given.
	pgtest.Exec(t, c.ConnectStore(t, 0), "UPDATE public.event SET moment = moment + '1 hour' WHERE id = 1")
	c.ExecPrimary(t, "UPDATE event SET view_count = 2")
	waitForCopies(t, c)
	if getGeneration(t, c, "event") == generation {
		t.Error("the store has changed a value that the primary has kept, and the table was not copied")
	}
}

// The primary keeps a generated value whose inputs an update does not assign, while the store computes it again.
func TestUpdateKeepsTheValueOfEarlierZoneFiles(t *testing.T) {
	t.Parallel()
	const columns = "moment timestamptz DEFAULT 'epoch', local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'Asia/Seoul') STORED"
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", AllowsRepairs: true, Fixture: fmt.Sprintf(`
		CREATE TABLE updated (id int PRIMARY KEY, view_count int, %s); CREATE TABLE moved (LIKE updated INCLUDING ALL); CREATE TABLE keyless (id int, %[1]s);
		INSERT INTO updated VALUES (1); INSERT INTO moved VALUES (1); INSERT INTO keyless VALUES (1)`, columns)})
	if sendsGeneratedValues(t, c) {
		t.Skip("pgoutput sends the values")
	}
	for table, assignment := range map[string]string{"updated": "view_count = 1", "moved": "id = 2", "keyless": "id = 2"} {
		// While the store's catalog has no generated column, its row takes a value that stands for one of earlier zone files.
		const catalogSQL = "UPDATE pg_attribute SET attgenerated = '%s' WHERE attrelid = 'public.%s'::regclass AND attname = 'local';"
		pgtest.Exec(t, c.ConnectStore(t, 0), fmt.Sprintf(catalogSQL, "", table)+
			"UPDATE public."+table+" SET local = local + '1 hour';"+fmt.Sprintf(catalogSQL, "s", table))
		generation := getGeneration(t, c, table)
		c.ExecPrimary(t, "UPDATE "+table+" SET "+assignment)
		waitForCopies(t, c)
		if getGeneration(t, c, table) == generation {
			t.Errorf("the store has replaced a value of table %s that the primary has kept, and the table was not copied", table)
		}
	}
	c.CompareTables(t)
}

// Before version 18, pgoutput sends no generated values.
func TestUnsentValueOfATimeZoneCausesNoCopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `CREATE TABLE event (id int PRIMARY KEY, moment timestamptz DEFAULT now(),
		day date GENERATED ALWAYS AS ((moment AT TIME ZONE 'Europe/Berlin')::date) STORED)`})
	expected := getGeneration(t, c, "event")
	for _, script := range []string{"INSERT INTO event VALUES (1)", "UPDATE event SET moment = 'epoch'", "UPDATE event SET id = 2"} {
		c.ExecPrimary(t, script)
		c.CompareTables(t)
		if actual := getGeneration(t, c, "event"); actual != expected {
			t.Fatalf("after %s, the table has the generation %d, expected %d", script, actual, expected)
		}
	}
	c.ExecPrimary(t, "TRUNCATE event; INSERT INTO event SELECT generate_series(1, 20000)")
	c.CompareTables(t)
}

func TestRowWithAbbreviationIsComparedWithTheStoredValue(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, checkRowsWithAbbreviations)
}

func checkRowsWithAbbreviations(t *testing.T, source string) {
	const columns = " (id int PRIMARY KEY, moment timestamptz, zone text, local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE zone) STORED);"
	c := clustertest.Start(t, clustertest.Options{Source: source,
		Fixture: "CREATE TABLE named" + columns + "CREATE TABLE abbreviated" + columns + "CREATE TABLE equal" + columns})
	const redefineSQL = "SET LOCAL timezone_abbreviations = 'India';" // Neither the log nor a setting of the server shows this.
	expectedGeneration := getGeneration(t, c, "named")
	c.ExecPrimary(t, redefineSQL+`INSERT INTO named VALUES (1, now(), 'Asia/Kolkata'); INSERT INTO abbreviated VALUES (1, now(), 'IST');
		SET LOCAL timezone_abbreviations = 'Default'; INSERT INTO equal VALUES (1, now(), 'IST')`)
	c.ExecPrimary(t, redefineSQL+"CREATE TABLE loaded"+columns+"INSERT INTO loaded SELECT id, now(), 'IST' FROM generate_series(1, 20000) id")
	waitForCopies(t, c)
	reader := connectReplica(t, c)
	for _, table := range []string{"abbreviated", "loaded"} {
		checkRefused(t, reader, "TABLE "+table, "values of its generated columns")
	}
	const sql = "SELECT concat(named.local, equal.local) FROM named, equal"
	if actual, expected := pgtest.QueryValue[string](t, reader, sql), pgtest.QueryValue[string](t, c.ConnectPrimary(t), sql); actual != expected {
		t.Errorf("%s returned %s, expected %s", sql, actual, expected)
	}
	if actual := getGeneration(t, c, "named"); actual != expectedGeneration {
		t.Errorf("the table with a full name has the generation %d, expected %d", actual, expectedGeneration)
	}
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded again: %s", status.SeedReason)
	}
}

func TestRowCheckIgnoresUnreadJSONMembers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: map[string]string{"timezone_abbreviations": "India"}, Fixture: `CREATE TABLE event (
		id int PRIMARY KEY, moment timestamptz, attributes jsonb, local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE (attributes ->> 'zone')) STORED)`})
	checkNoCopy := func(sql string) error {
		expected := getGeneration(t, c, "event")
		c.ExecPrimary(t, sql)
		c.CompareTables(t)
		if actual := getGeneration(t, c, "event"); actual != expected {
			return fmt.Errorf("table event was copied: its generation is %d, expected %d", actual, expected)
		}
		return nil
	}
	testsupport.RequireNoError(t, checkNoCopy(`INSERT INTO event VALUES (1, now(), '{"zone": "UTC", "airport": "IST"}'), (2, now(), NULL)`))
	c.ExecPrimary(t, `INSERT INTO event VALUES (4, now(), '{"zone": "IST"}')`)
	waitForCopies(t, c)
	checkRefused(t, connectReplica(t, c), "TABLE event", "values of its generated columns")
}

func TestRowsThatThePrimaryConfirmsCauseNoCopy(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, PrimarySettings: map[string]string{"timezone_abbreviations": "India"}, Fixture: `
			CREATE DOMAIN zone_name AS text; CREATE TABLE event (n int PRIMARY KEY, inputs timestamptz, "Zone" zone_name, tags text[],
				local timestamp GENERATED ALWAYS AS (inputs AT TIME ZONE coalesce(tags[1], rtrim("Zone"))) STORED);
			ALTER TABLE event ALTER "Zone" SET STORAGE EXTERNAL`})
		expectedGeneration := getGeneration(t, c, "event")
		for _, sql := range []string{
			`INSERT INTO event VALUES (1, NULL, rpad('Asia/Seoul', 9000), NULL), (2, now(), 'Asia/Seoul', '{Asia/Tokyo,"a\"b"}'), (3, now(), rpad('UTC', 9000), NULL)`,
			"UPDATE event SET inputs = inputs + '1 day'",
			"UPDATE event SET n = n + 10; UPDATE event SET n = n + 10",
			"INSERT INTO event SELECT n, NULL, 'Asia/Seoul' FROM generate_series(100, 20000) n",
			"TRUNCATE event; INSERT INTO event SELECT n, NULL, 'Asia/Seoul' FROM generate_series(100, 20000) n",
			"INSERT INTO event VALUES (1, NULL, rpad('Asia/Seoul', 9000))",
		} {
			c.ExecPrimary(t, sql)
			c.CompareTables(t)
			if actual := getGeneration(t, c, "event"); actual != expectedGeneration {
				t.Fatalf("after %s, the table has the generation %d, expected %d", sql, actual, expectedGeneration)
			}
		}
		c.ExecPrimary(t, "SET LOCAL timezone_abbreviations = 'Default'; INSERT INTO event VALUES (2, NULL, rpad('IST', 9000))")
		waitForCopies(t, c)
		c.ExecPrimary(t, "UPDATE event SET inputs = now() WHERE n = 2") // The log omits the unchanged zone.
		waitForCopies(t, c)
		checkRefused(t, connectReplica(t, c), "TABLE event", "values of its generated columns")
	})
}

func TestUpdateThatKeepsAllGeneratedInputsCausesNoCopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: map[string]string{"timezone_abbreviations": "India"}, Fixture: `
		CREATE TABLE event (id int PRIMARY KEY, view_count int, zone text, local timestamp GENERATED ALWAYS AS (timezone(rtrim(zone), timestamptz 'epoch')) STORED);
		ALTER TABLE event ALTER zone SET STORAGE EXTERNAL; SET LOCAL timezone_abbreviations = 'Default'; INSERT INTO event VALUES (1, 0, rpad('IST', 9000))`})
	waitForCopies(t, c)
	expectedGeneration := getGeneration(t, c, "event")
	c.ExecPrimary(t, "UPDATE event SET view_count = 1")
	c.CompareTables(t)
	if actual := getGeneration(t, c, "event"); actual != expectedGeneration {
		t.Errorf("the table has the generation %d, expected %d", actual, expectedGeneration)
	}
}

func TestEveryRowIsConfirmedUnderAnotherMajorVersion(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE TABLE article (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('french', body)) STORED)`})
		// These stand for a store of another version, whose stemmer differs.
		pgtest.Exec(t, c.ConnectStore(t, 0), `ALTER TEXT SEARCH DICTIONARY french_stem (language = 'english');
			CREATE OR REPLACE FUNCTION slipstream.describe_libraries() RETURNS jsonb RETURN jsonb '{"PostgreSQL": "99"}'`)
		testsupport.RequireNoError(t, c.Replicas[0].Restart())
		c.AwaitReady(t)
		expectedGeneration := getGeneration(t, c, "article")
		c.ExecPrimary(t, "INSERT INTO article VALUES (1, 'chat')")
		c.CompareTables(t)
		if actual := getGeneration(t, c, "article"); actual != expectedGeneration {
			t.Errorf("after a row with equal values the table has the generation %d, expected %d", actual, expectedGeneration)
		}
		c.ExecPrimary(t, "INSERT INTO article VALUES (2, 'chevaux')")
		waitForCopies(t, c)
		checkRefused(t, connectReplica(t, c), "TABLE article", "values of its generated columns")
	})
}
