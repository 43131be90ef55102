package batch

import (
	"testing"

	"slipstream/internal/apply/rowset"
)

func TestOnlyLargeBatchesAreDivided(t *testing.T) {
	for _, test := range []struct {
		commitCount int
		scaleFactor float64
		expected    Plan
	}{
		{666, 1, Plan{PartitionCount: 1}},
		{667, 1, Plan{SliceCount: 2, InsertSessionCount: 4}},
		{667, 4, Plan{PartitionCount: 1}},
		{1667, 4, Plan{SliceCount: 1, InsertSessionCount: 4}},
	} {
		var planned Batch
		for range test.commitCount {
			planned.AddCommit(Commit{Changes: []byte{0}}, rowset.Summary{ChangeCount: 3, Weight: 3, InsertWeight: 2})
		}
		if actual := NewLimits(8, 2000).PlanBatch(&planned, 0, test.scaleFactor); actual != test.expected {
			t.Errorf("the plan for %d commits at the scale factor %v is %+v; expected %+v", test.commitCount, test.scaleFactor, actual, test.expected)
		}
	}
}
