package access

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// compareAnswer returns an error unless the replica gives the primary's result of sql, or refuses it.
func (c *testCluster) compareAnswer(sql string) error {
	if expected, actual := c.query(c.PrimaryDSN, sql), c.query(c.replicaDSN, sql); actual != expected && !matchResult(actual, refusedRead) {
		return fmt.Errorf("%s: the primary gives %q and the replica %q", sql, expected, actual)
	}
	return nil
}

func TestKnownIssuesOfCatalogsAndCaptureTables(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE MATERIALIZED VIEW summary AS SELECT 1 AS total; CREATE SEQUENCE counter;
		CREATE ROLE writer LOGIN PASSWORD 'secret' IN ROLE pg_write_all_data`})
	testsupport.ExpectKnownIssue(t, "Some catalog facts describe the replica", `gives "m" and the replica "r"`,
		c.compareAnswer("SELECT relkind FROM pg_class WHERE relname = 'summary'"))

	c.exec("UPDATE pg_sequence SET seqincrement = 5 WHERE seqrelid = 'counter'::regclass")
	testsupport.ExpectKnownIssue(t, "A few changes of definitions are not followed", `gives "5" and the replica "1"`,
		c.compareAnswer("SELECT seqincrement FROM pg_sequence WHERE seqrelid = 'counter'::regclass"))

	writer := clustertest.Connect(t, c.PrimaryDSN+formatLogin("writer"))
	pgtest.Exec(t, writer, "BEGIN; LOCK slipstream.heartbeat")
	testsupport.ExpectKnownIssue(t, "A member of pg_write_all_data can make replicas stale", `the replica "72000`,
		c.compareAnswer("SET slipstream.wait_timeout = '500ms'; SELECT 1"))
}
