package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRowWithRedefinedAbbreviationIsComparedWithThePrimary(t *testing.T) {
	t.Parallel()
	const columns = " (id int PRIMARY KEY, moment timestamptz, zone text, local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE zone) STORED);"
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: map[string]string{"timezone_abbreviations": "India"},
		Fixture: "CREATE TABLE named" + columns + "CREATE TABLE abbreviated" + columns + "CREATE TABLE equal" + columns})
	expectedGeneration := getGeneration(t, c, "named")
	c.ExecPrimary(t, `INSERT INTO named VALUES (1, now(), 'Asia/Kolkata'); INSERT INTO abbreviated VALUES (1, now(), 'IST');
		SET LOCAL timezone_abbreviations = 'Default'; INSERT INTO equal VALUES (1, now(), 'IST')`)
	c.ExecPrimary(t, "CREATE TABLE loaded"+columns+"INSERT INTO loaded SELECT id, now(), 'IST' FROM generate_series(1, 20000) id")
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
	testsupport.ExpectKnownIssue(t, "Copies that wait or repeat", "event was copied", checkNoCopy(`INSERT INTO event VALUES (3, NULL, '{"zone": "IST"}')`))
	c.ExecPrimary(t, `INSERT INTO event VALUES (4, now(), '{"zone": "IST"}')`)
	waitForCopies(t, c)
	checkRefused(t, connectReplica(t, c), "TABLE event", "values of its generated columns")
}
