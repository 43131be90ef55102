package batch

import (
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

func TestChangesThatMergeAwayNeedNoMeasurement(t *testing.T) {
	catalog := rowset.Catalog{1: {ID: 1, ColumnCount: 1, Key: []rowset.KeyColumn{{Hashing: rowset.HashBytes}}}}
	row := change.Tuple(nil).AppendData([]byte("key"))
	encoded := (&change.Change{Op: change.OpUpdate, Table: 1, New: row}).AppendTo((&change.Change{Op: change.OpInsert, Table: 1, New: row}).AppendTo(nil))
	merged := Batch{Commits: []Commit{{Changes: encoded}}}
	testsupport.RequireNoError(t, merged.Summary.Add(encoded, catalog))
	operations, err := merged.MergeCommits(&rowset.Builder{}, catalog, merged.Commits, rowset.Whole)
	testsupport.RequireNoError(t, err)
	for _, expectsUnmeasured := range []bool{true, false} {
		var next rowset.Summary
		testsupport.RequireNoError(t, next.Add(encoded, catalog))
		if next.HasUnmeasuredChanges() != expectsUnmeasured {
			t.Errorf("HasUnmeasuredChanges is not %t", expectsUnmeasured)
		}
		rowset.RecordDuration(operations, 0)
	}
}
