package batch

import (
	"testing"

	"slipstream/internal/apply/rowset"
)

func TestOnlyLargeBatchesAreDivided(t *testing.T) {
	for _, test := range []struct {
		commitCount     int
		scaleFactor     float64
		hasFallenBehind bool
		expected        Plan
	}{
		{666, 1, true, Plan{PartitionCount: 1}},
		{667, 1, false, Plan{SliceCount: 2, InsertSessionCount: 4}},
		{667, 4, true, Plan{SliceCount: 1, InsertSessionCount: 3}},
		{667, 4, false, Plan{PartitionCount: 1}},
		{1667, 4, false, Plan{SliceCount: 1, InsertSessionCount: 4}},
	} {
		var planned Batch
		for range test.commitCount {
			planned.AddCommit(Commit{Changes: []byte{0}}, rowset.Summary{ChangeCount: 3, Weight: 3, InsertWeight: 2})
		}
		if actual := NewLimits(8, 2000).PlanBatch(&planned, 0, test.scaleFactor, test.hasFallenBehind); actual != test.expected {
			t.Errorf("the plan for %+v is %+v", test, actual)
		}
	}
}
