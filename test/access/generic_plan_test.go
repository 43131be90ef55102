package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestPreparedQuerySkipsAnUnreplicatedPartition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE TABLE event (tenant int PRIMARY KEY) PARTITION BY LIST (tenant);
		CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2);
		INSERT INTO event VALUES (1), (2); CREATE VIEW listing AS TABLE event;
		CREATE FUNCTION find_tenant(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT tenant FROM event WHERE tenant = id); END'`})
	reader := clustertest.Connect(t, c.replicaDSN)
	for _, change := range []string{"SELECT", "ALTER TABLE event_2 SET UNLOGGED"} {
		c.exec(change)
		for _, sql := range []string{"SELECT tenant FROM event WHERE tenant = $1", "SELECT tenant FROM listing WHERE tenant = $1", "SELECT find_tenant($1)"} {
			for range 7 {
				if tenant := pgtest.QueryValue[int](t, reader, sql, 1); tenant != 1 {
					t.Errorf("after %s: %s: got %d, expected 1", change, sql, tenant)
				}
			}
		}
	}
	const prepareSQL = "SET plan_cache_mode = force_generic_plan; PREPARE lookup AS SELECT * FROM event WHERE tenant = $1; "
	c.checkReplica("", prepareSQL+"EXECUTE lookup(1)", "1")
	c.checkReplica("", prepareSQL+"EXECUTE lookup(2)", "55000...")
}
