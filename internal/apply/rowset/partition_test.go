package rowset

import (
	"testing"

	"pgregory.net/rapid"

	"slipstream/internal/change"
)

func TestEachRowHasOnePartition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tableIDs := rapid.Map(rapid.IntRange(0, 9), func(id int) change.TableID { return change.TableID(id) })
		weights := rapid.MapOf(tableIDs, rapid.Map(rapid.IntRange(1, 1<<40), func(weight int) TableLoad { return TableLoad{1, Weight(weight)} })).Draw(t, "weights")
		id, row := tableIDs.Draw(t, "table"), rapid.SliceOf(rapid.Byte()).Draw(t, "row")
		ownerCount := 0
		for _, partition := range NewBatchPartitions(rapid.IntRange(1, 8).Draw(t, "count"), weights, Summary{}) {
			if own := partition.selectTable(id); !own.isEmpty && own.containsRow(id, row) {
				ownerCount++
			}
		}
		if ownerCount != 1 {
			t.Fatalf("%d partitions contain the row", ownerCount)
		}
	})
}

func TestPartitionsFollowTableWeights(t *testing.T) {
	for index, partition := range NewBatchPartitions(4, map[change.TableID]TableLoad{1: {10, 10}, 2: {10, 10}, 3: {1, 20}}, Summary{}) {
		for id := change.TableID(1); id <= 3; id++ {
			if expected := int(id) != min(index+1, 3); partition.selectTable(id).isEmpty != expected {
				t.Errorf("partition %d, table %d: expected isEmpty = %t", index, id, expected)
			}
		}
	}
}
