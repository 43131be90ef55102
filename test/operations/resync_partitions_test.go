package operations

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestResyncRepairsSeveralPartitions(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TABLE item (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE item_low PARTITION OF item FOR VALUES FROM (0) TO (10); CREATE TABLE item_high PARTITION OF item DEFAULT;
		INSERT INTO item SELECT generate_series(1, 20)`})
	pgtest.Exec(t, connectStore(t, c, 0), "DELETE FROM item WHERE id IN (1, 20)")
	expectOutput(t, []string{"resync", "item", "--admin-url", c.Replicas[0].AdminURL()}, 0, "public.item_low", "public.item_high")
	c.CompareTables(t)
}
