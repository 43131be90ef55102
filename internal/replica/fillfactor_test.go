package replica_test

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestLoadedTableHasRoomUntilItGrows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		StoreSettings: map[string]string{"shared_buffers": "32MB"},
		Fixture: `
			CREATE TABLE "loaded; table" (id int PRIMARY KEY, value text); CREATE TABLE appended (LIKE "loaded; table" INCLUDING ALL);
			CREATE TABLE large (LIKE appended INCLUDING ALL); CREATE TABLE small (LIKE appended INCLUDING ALL)`,
	})
	store := c.ConnectStore(t, 0)
	waitForRoom := func(expected string) {
		t.Helper()
		pgtest.WaitUntil(t, "the tables with room are "+expected, func() bool {
			return expected == pgtest.QueryValue[string](t, store, `
				SELECT coalesce(string_agg(relname, ',' ORDER BY relname), '') FROM pg_class WHERE reloptions = '{fillfactor=48}'`)
		})
	}
	c.ExecPrimary(t, "INSERT INTO small SELECT generate_series(1, 300)")
	for _, table := range []string{`"loaded; table"`, "appended", "large"} {
		c.ExecPrimary(t, "INSERT INTO "+table+" SELECT generate_series(1, 40000), 'x'")
	}
	waitForRoom("appended,large,loaded; table")

	c.ExecPrimary(t, "INSERT INTO large SELECT generate_series(40001, 140000), repeat('x', 700)")
	waitForRoom("appended,loaded; table")

	for first := 40001; first < 52000; first += 100 {
		c.ExecPrimary(t, "INSERT INTO appended SELECT generate_series($1::int, $1 + 99)", first)
	}
	waitForRoom("loaded; table")
	c.CompareTables(t)
}
