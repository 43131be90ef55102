package store

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/klauspost/compress/s2"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
)

// newEarlyInsert returns the rows [first, end) of a table with the columns (name text, id text) as its key.
func newEarlyInsert(table *rowset.Table, first, end int, position change.Position) commit.EarlyInsert {
	insert := commit.EarlyInsert{Table: table, Position: position}
	for id := first; id < end; id++ {
		key := change.Tuple{}.AppendData([]byte("name")).AppendData(fmt.Append(nil, id))
		insert.Rows = append(insert.Rows, rowset.Row{Key: key, Values: key})
	}
	return insert
}

func TestRecoveryDeletesUndecidedInserts(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil)
	f, ctx := &fixture{t: t, server: server, conn: server.Open(t)}, t.Context()
	seeded := seedTable(f, "CREATE TABLE item (name text, id text, PRIMARY KEY (name, id))")
	// Recovery precedes the migration of a released store, so it must call no function that a migration installs.
	pgtest.Exec(t, f.conn, pgtest.QueryValue[string](t, f.conn, `SELECT string_agg(format('ALTER ROUTINE %s RENAME TO missing_%s', oid::regprocedure, oid), ';')
		FROM pg_proc WHERE pronamespace = 'slipstream'::regnamespace AND proname <> 'position'`))
	decision, expectedCount := seededDecision, 0
	for _, crashesServer := range []bool{false, true} {
		for decidedSlices := range 3 {
			writer, err := f.openStore().Connect(ctx)
			f.require(err)
			catalog, err := writer.LoadCatalog(ctx, nil)
			f.require(err)
			// An undone row is inserted again in the next round. The second slice's keys need TOAST.
			table, sliceEnds := catalog[seeded.ID], []int{expectedCount, expectedCount + 600, expectedCount + 5600}
			f.require(writer.CommitInserts(ctx, []commit.EarlyInsert{
				newEarlyInsert(table, sliceEnds[0], sliceEnds[1], decision.Position+1), newEarlyInsert(table, sliceEnds[1], sliceEnds[2], decision.Position+2),
			}))
			for range decidedSlices {
				decision.Position++
				f.require(writer.CommitDecision(ctx, decision))
			}
			flusher, err := NewFlusher(ctx, f.conn)
			f.require(err)
			f.require(flusher.Flush(ctx, decision.Position))
			if crashesServer {
				f.crashServer()
			}
			recovered, err := f.openStore().ReadPosition(ctx)
			f.require(err)
			expectedCount = sliceEnds[decidedSlices]
			actual := pgtest.QueryValue[string](t, f.conn, "SELECT concat_ws(' ', count(*), coalesce(max(id::int) + 1, 0), (SELECT count(*) FROM slipstream.undo)) FROM public.item")
			if expected := fmt.Sprint(expectedCount, expectedCount, 0); recovered.Position != decision.Position || actual != expected {
				t.Fatalf("crash=%t, %d slices decided: position %s, and rows, end and undo rows %q; expected %s and %q",
					crashesServer, decidedSlices, recovered.Position, actual, decision.Position, expected)
			}
		}
	}
}

func FuzzDecodeUndoKeys(f *testing.F) {
	table := &rowset.Table{ID: 7, Key: make([]rowset.KeyColumn, 2)}
	f.Add([]byte(appendUndoKeys(nil, newEarlyInsert(table, 0, 3, 0))))
	f.Fuzz(func(t *testing.T, keys []byte) {
		catalog := rowset.Catalog{table.ID: table}
		deletes, err := decodeUndoKeys(s2.Encode(nil, keys), catalog)
		if err != nil {
			return
		}
		var encoded change.Tuple
		for _, operation := range deletes {
			encoded = appendUndoKeys(encoded, commit.EarlyInsert{Table: operation.Table, Rows: operation.Rows})
		}
		if again, err := decodeUndoKeys(s2.Encode(nil, encoded), catalog); err != nil || !reflect.DeepEqual(again, deletes) {
			t.Fatalf("round trip = %v, %v; expected %v", again, err, deletes)
		}
	})
}
