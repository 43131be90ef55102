package apply

import (
	"slices"
	"sort"

	"slipstream/internal/change"
)

// indexRange is the change indexes [first, end) of a stream.
type indexRange struct {
	first, end uint64
}

// rangeSet is sorted, disjoint ranges.
type rangeSet []indexRange

// findTouching returns the bounds of the elements that overlap or adjoin target.
func (s rangeSet) findTouching(target indexRange) (low, high int) {
	low = sort.Search(len(s), func(index int) bool { return s[index].end >= target.first })
	high = sort.Search(len(s), func(index int) bool { return s[index].first > target.end })
	return low, high
}

func (s *rangeSet) addRange(added indexRange) {
	low, high := s.findTouching(added)
	if low < high {
		added = indexRange{min(added.first, (*s)[low].first), max(added.end, (*s)[high-1].end)}
	}
	*s = slices.Replace(*s, low, high, added)
}

// copyTouching returns the elements that matter for the indexes in target.
func (s rangeSet) copyTouching(target indexRange) rangeSet {
	low, high := s.findTouching(target)
	return slices.Clone(s[low:high])
}

// visitChanges calls visit for each encoded change whose index is not voided. The first has firstIndex.
func visitChanges(encoded []byte, firstIndex uint64, voided rangeSet, visit func(*change.Change) error) (err error) {
	var decoded change.Change
	for index := firstIndex; len(encoded) > 0; index++ {
		if encoded, err = decoded.Decode(encoded); err != nil {
			return err
		}
		for len(voided) > 0 && voided[0].end <= index {
			voided = voided[1:]
		}
		if len(voided) > 0 && voided[0].first <= index {
			continue
		}
		if err := visit(&decoded); err != nil {
			return err
		}
	}
	return nil
}
