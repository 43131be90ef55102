package replica_test

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestLoadedTableHasRoomUntilItGrows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		ReplicaArguments: []string{"--parallel-batch-rows=1"},
		Source:           "wal",
		StoreSettings:    map[string]string{"shared_buffers": "32MB"},
		Fixture: `
			CREATE TABLE "loaded; table" (id int PRIMARY KEY, value text); CREATE TABLE appended (LIKE "loaded; table" INCLUDING ALL);
			CREATE TABLE large (LIKE appended INCLUDING ALL); CREATE TABLE small (LIKE appended INCLUDING ALL)`,
	})
	store := c.ConnectStore(t, 0)
	waitForRoom := func(expected string) {
		t.Helper()
		pgtest.WaitUntil(t, "the tables with room are "+expected, func() bool {
			return expected == pgtest.QueryValue[string](t, store, `
				SELECT coalesce(string_agg(relname, ',' ORDER BY relname), '') FROM pg_class WHERE reloptions @> '{fillfactor=48}'`)
		})
	}
	c.ExecPrimary(t, "INSERT INTO small SELECT generate_series(1, 300)")
	for _, table := range []string{`"loaded; table"`, "appended", "large"} {
		// A stream that no worker has begun by its commit joins a batch, and then counts as no load.
		loader := c.ConnectPrimary(t)
		pgtest.Exec(t, loader, "BEGIN; INSERT INTO "+table+" SELECT generate_series(1, 40000), 'x'")
		pgtest.WaitUntil(t, "a worker has begun the stream", func() bool {
			streams := c.GetReplicaStatus(t, 0).Streams
			return len(streams) == 1 && streams[0].AppliedChanges > 0
		})
		pgtest.Exec(t, loader, "COMMIT")
		c.WaitUntilCaughtUp(t)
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

func TestVacuumOfTheStoreTruncatesNoTable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{StoreSettings: map[string]string{"autovacuum": "off"}, Fixture: `
		CREATE TABLE item (id int PRIMARY KEY, note text);
		INSERT INTO item SELECT generate_series(1, 1000), (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 100) n)`})
	c.ExecPrimary(t, "DELETE FROM item")
	c.WaitUntilCaughtUp(t)
	store := c.ConnectStore(t, 0)
	const relations = " FROM pg_class WHERE oid IN ('public.item'::regclass, (SELECT reltoastrelid FROM pg_class WHERE oid = 'public.item'::regclass))"
	pgtest.WaitUntil(t, "truncation is disabled", func() bool {
		return pgtest.QueryValue[bool](t, store, "SELECT bool_and(reloptions IS NOT NULL OR current_setting('vacuum_truncate', true) IS NOT NULL)"+relations)
	})
	pgtest.WaitUntil(t, "VACUUM has removed the rows", func() bool {
		pgtest.Exec(t, store, "VACUUM public.item")
		return pgtest.QueryValue[bool](t, store, "SELECT bool_and(reltuples = 0 AND relallvisible >= relpages / 2)"+relations)
	})
	if size := pgtest.QueryValue[int64](t, store, "SELECT min(pg_relation_size(oid))"+relations); size == 0 {
		t.Error("VACUUM has truncated the table or its TOAST table")
	}
}
