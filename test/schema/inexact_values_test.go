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
		CREATE TABLE textual (id int PRIMARY KEY, permission aclitem, area box, query tsquery);
		INSERT INTO textual VALUES (1, NULL, box(circle(point(0, 0), -1)), 'a & (b & c)');
		CREATE TABLE rejected (id int PRIMARY KEY, types oidvector, area box[], query tsquery); INSERT INTO rejected SELECT id, '', ARRAY[area], query FROM textual`})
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
	for _, table := range []string{"textual", "rejected"} {
		testsupport.RequireNoError(t, compareAfter("SELECT", "SELECT concat(area, tsquerysend(query)) FROM "+table))
	}
}
