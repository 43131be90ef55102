package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestReplacedExpressionOfIndexedPartitions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TABLE parent (id int PRIMARY KEY, derived int GENERATED ALWAYS AS (id + 1) STORED) PARTITION BY LIST (id);
		CREATE TABLE middle PARTITION OF parent DEFAULT PARTITION BY LIST (id); CREATE TABLE child PARTITION OF middle DEFAULT;
		CREATE INDEX ON parent (derived); INSERT INTO parent VALUES (1)`})
	if pgtest.QueryValue[bool](t, c.ConnectPrimary(t), "SELECT current_setting('server_version_num')::int >= 170000") {
		c.ExecPrimary(t, "ALTER TABLE parent ALTER derived SET EXPRESSION AS (id + 2)")
	}
	c.CompareTables(t)
	waitForReplica(t, connectReplica(t, c), "SELECT count(*) = 3 FROM pg_class WHERE relname LIKE '%derived_idx'")
	checkUndisturbed(t, c)
}
