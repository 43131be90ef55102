package store

import (
	"context"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

func TestBulkLoadRebuildsItsIndexesBeforeTheyAreUsed(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	f, ctx := &fixture{t: t, server: server, conn: server.Open(t)}, t.Context()
	seeded := seedTable(f, "CREATE TABLE item (name text, id text, PRIMARY KEY (name, id)); CREATE INDEX ON item (id)")
	opened, err := f.openStore().Connect(ctx)
	f.require(err)
	writer := opened.(*session)
	catalog, err := writer.LoadCatalog(ctx, nil)
	f.require(err)
	table, decision := catalog[seeded.ID], seededDecision
	const rowCount = 2 * minBulkLoadRows
	applyRows := func(kind rowset.Kind, first, end int) error {
		return writer.Apply(ctx, []rowset.Operation{{Table: table, Kind: kind, Rows: newEarlyInsert(table, first, end, 0).Rows}})
	}
	commit := func() error {
		decision.Position++
		return writer.CommitDecision(ctx, decision)
	}
	expectUsableIndexes := func(when string, expected int) {
		t.Helper()
		const sql = "SELECT count(*) FROM pg_index WHERE indrelid = 'public.item'::regclass AND indisready AND indisvalid AND NOT indcheckxmin"
		if actual := pgtest.QueryValue[int](t, writer.conn, sql); actual != expected {
			t.Fatalf("%s, %d indexes are usable; expected %d", when, actual, expected)
		}
	}
	reload := func(expectedIndexCount int) {
		t.Helper()
		f.require(writer.Truncate(ctx, table, func(context.Context, change.BarrierScope) error { return nil }))
		f.require(applyRows(rowset.Insert, 0, rowCount/2))
		f.require(applyRows(rowset.Insert, rowCount/2, rowCount))
		expectUsableIndexes("during a load", expectedIndexCount)
	}

	reload(2) // An empty table is truncated without a lock, so readers may be using its indexes.
	f.require(commit())

	reload(0)
	f.require(commit())
	expectUsableIndexes("after the commit", 2)
	pgtest.Exec(t, f.conn, "SET enable_seqscan = off")
	if actual := pgtest.QueryValue[int](t, f.conn, "SELECT count(*) FROM public.item WHERE id >= ''"); actual != rowCount {
		t.Errorf("an index finds %d rows; expected %d", actual, rowCount)
	}

	// A heap-only update before the load must not keep the planner from using the rebuilt indexes.
	f.require(writer.Truncate(ctx, table, func(context.Context, change.BarrierScope) error { return nil }))
	pgtest.Exec(t, writer.conn, "INSERT INTO public.item VALUES ('', ''); UPDATE public.item SET id = id")
	f.require(applyRows(rowset.Insert, 0, rowCount))
	expectUsableIndexes("during a load after an update", 0)
	f.require(commit())
	expectUsableIndexes("after an update and a load", 2)

	reload(0)
	f.require(applyRows(rowset.Delete, 0, 10))
	expectUsableIndexes("after a delete", 2)

	reload(0)
	f.require(applyRows(rowset.Insert, 0, 1))
	if err := commit(); !IsPermanent(err) {
		t.Errorf("the commit of a duplicate key returned %v; expected a permanent error", err)
	}
}
