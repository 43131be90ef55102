package batch

import (
	"fmt"
	"testing"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

func TestDistributeInserts(t *testing.T) {
	for _, test := range []struct {
		rowCounts    []int // of each table, in each of two slices
		sessionCount int
		expected     string // each session's row count by table
	}{
		{nil, 4, "[]"},
		{[]int{20, 20, 1}, 4, "[map[0:40] map[1:40] map[2:2]]"},
		{[]int{20, 20, 1}, 2, "[map[0:40] map[1:40 2:2]]"},
		{[]int{10, 10, 10, 10}, 2, "[map[0:20 1:20] map[2:20 3:20]]"},
		{[]int{150}, 4, "[map[0:100] map[0:100] map[0:100]]"},
		{[]int{500, 500}, 4, "[map[0:500] map[0:500] map[1:500] map[1:500]]"},
	} {
		var inserts []commit.EarlyInsert
		for id, count := range test.rowCounts {
			insert := commit.EarlyInsert{Table: &rowset.Table{ID: change.TableID(id)}, Rows: make([]rowset.Row, count)}
			inserts = append(append([]commit.EarlyInsert{insert}, inserts...), insert)
		}
		var actual []map[change.TableID]int
		for _, session := range DistributeInserts(inserts, test.sessionCount, 100) {
			counts := map[change.TableID]int{}
			for _, insert := range session {
				counts[insert.Table.ID] += len(insert.Rows)
			}
			actual = append(actual, counts)
		}
		if fmt.Sprint(actual) != test.expected {
			t.Errorf("%v on %d sessions: %v; expected %s", test.rowCounts, test.sessionCount, actual, test.expected)
		}
	}
}

func TestInsertAfterDeleteStaysInItsSlice(t *testing.T) {
	key := make([]rowset.KeyColumn, 1)
	keyed, replaced, keyless := &rowset.Table{Key: key}, &rowset.Table{Key: key}, &rowset.Table{}
	remaining, inserts := ExtractInserts([]rowset.Operation{
		{Table: replaced, Kind: rowset.Delete}, {Table: replaced, Kind: rowset.Insert},
		{Table: keyed, Kind: rowset.Update}, {Table: keyed, Kind: rowset.Insert}, {Table: keyless, Kind: rowset.Insert},
	}, nil, 5)
	if len(remaining) != 4 || len(inserts) != 1 || inserts[0].Table != keyed || inserts[0].Position != 5 {
		t.Errorf("%d operations remain, and the early inserts are %v; expected 4, and the insert into the table without a delete", len(remaining), inserts)
	}
}

func TestRowsOfABulkCommitAreNotRecurring(t *testing.T) {
	catalog, merged := rowset.Catalog{}, Batch{}
	for index, rowCount := range []int{300, 5000} {
		id := change.TableID(index + 1)
		catalog[id] = &rowset.Table{ID: id, ColumnCount: 1, Key: make([]rowset.KeyColumn, 1)}
		var encoded []byte
		for key := range rowCount {
			encoded = (&change.Change{Op: change.OpInsert, Table: id, New: change.Tuple{}.AppendData(fmt.Append(nil, key))}).AppendTo(encoded)
		}
		var summary rowset.Summary
		if err := summary.Add(encoded, catalog); err != nil {
			t.Fatal(err)
		}
		merged.AddCommit(Commit{Changes: encoded, Position: change.Position(id)}, summary)
	}
	operations, err := merged.MergeCommits(&rowset.Builder{}, catalog, merged.Commits, rowset.Whole)
	if _, inserts := ExtractInserts(operations, nil, 2); len(inserts) != 2 || !inserts[0].GetOperation().IsRecurring || inserts[1].GetOperation().IsRecurring {
		t.Errorf("%d inserts, error %v; expected two, of which only the first is recurring", len(inserts), err)
	}
}
