package seed

import (
	"slices"
	"testing"

	"slipstream/internal/rangeset"
	"slipstream/internal/seed/scan"
)

func TestMissingRangesHaveTheirShareOfBytesAndNoSmallPart(t *testing.T) {
	t.Parallel()
	ranges := []scan.BlockRange{{First: 0, End: 10, Bytes: 100}, {First: 10, End: 20, Bytes: 100}, {First: 20, Bytes: 100}}
	for _, test := range []struct {
		copied   rangeset.Set[int64]
		expected []scan.BlockRange
	}{
		{nil, ranges},
		{rangeset.Set[int64]{{Start: 0, End: 4}}, []scan.BlockRange{{First: 4, End: 10, Bytes: 60}, ranges[1], ranges[2]}},
		{rangeset.Set[int64]{{Start: 0, End: 9}}, []scan.BlockRange{{First: 9, End: 20, Bytes: 110}, ranges[2]}},
		{rangeset.Set[int64]{{Start: 0, End: 19}}, []scan.BlockRange{{First: 19, Bytes: 110}}},
		{rangeset.Set[int64]{{Start: 1, End: 20}}, []scan.BlockRange{{First: 0, End: 1, Bytes: 10}, ranges[2]}},
		{rangeset.Set[int64]{allBlocks}, []scan.BlockRange{emptyRange}},
	} {
		table := &tableLoad{Table: &scan.Table{Ranges: ranges}, copiedBlocks: test.copied}
		if missing := table.listMissingRanges(); !slices.Equal(missing, test.expected) {
			t.Errorf("after the blocks %v, the missing ranges are %v, expected %v", test.copied, missing, test.expected)
		}
	}
}
