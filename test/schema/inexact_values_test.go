package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestValuesThatTheirInputFunctionsChange(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `
		CREATE TABLE zone (id int PRIMARY KEY); INSERT INTO zone VALUES (1);
		CREATE TABLE textual (id int PRIMARY KEY, permission aclitem, area box); INSERT INTO textual VALUES (1, NULL, box(circle(point(0, 0), -1)))`})
	primary, reader := c.ConnectPrimary(t), connectReplica(t, c)
	compareAfter := func(script, query string) error {
		pgtest.Exec(t, primary, script)
		c.WaitUntilCaughtUp(t)
		if expected, actual := pgtest.QueryValue[string](t, primary, query), pgtest.QueryValue[string](t, reader, query); actual != expected {
			return fmt.Errorf("the replica has %s, expected %s", actual, expected)
		}
		return nil
	}
	testsupport.RequireNoError(t, compareAfter("ALTER TABLE zone ADD area box DEFAULT box(circle(point(0, 0), -1))", "SELECT area::text FROM zone"))
	testsupport.ExpectKnownIssue(t, "An inverted box that travels as text", `has \(0\.7`, compareAfter("SELECT", "SELECT area::text FROM textual"))
	if pgtest.QueryValue[bool](t, primary, "SELECT EXISTS (SELECT FROM pg_available_extensions WHERE name = 'postgis')") {
		pgtest.Exec(t, primary, "CREATE EXTENSION postgis")
		testsupport.ExpectKnownIssue(t, "A PostGIS point with NaN coordinates", `has POINT EMPTY`,
			compareAfter("ALTER TABLE zone ADD location geometry; UPDATE zone SET location = ST_MakePoint('NaN', 'NaN')", "SELECT ST_AsText(location) FROM zone"))
	}
}
