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

func (r indexRange) getLength() uint64 { return r.end - r.first }

// rangeSet is sorted, disjoint ranges.
type rangeSet []indexRange

// findTouching returns the bounds of the elements that overlap or adjoin target.
func (s rangeSet) findTouching(target indexRange) (low, high int) {
	low = sort.Search(len(s), func(index int) bool { return s[index].end >= target.first })
	high = sort.Search(len(s), func(index int) bool { return s[index].first > target.end })
	return low, high
}

func (s *rangeSet) addRange(added indexRange) {
	if added.getLength() == 0 {
		return
	}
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

func (s rangeSet) containsIndex(index uint64) bool {
	return s.countMissing(indexRange{index, index + 1}) == 0
}

// countMissing returns the number of indexes in target that are not in the set.
func (s rangeSet) countMissing(target indexRange) uint64 {
	count := target.getLength()
	low, high := s.findTouching(target)
	for _, element := range s[low:high] {
		count -= min(element.end, target.end) - max(element.first, target.first)
	}
	return count
}

// indexMap translates the log's indexes of a stream's changes to the stream's own. They differ
// only after a Reset. Its segments cover the log's indexes in order, from zero.
type indexMap []indexSegment

type indexSegment struct {
	logEnd uint64
	own    indexRange
}

func (m indexMap) getLogEnd() uint64 {
	if len(m) == 0 {
		return 0
	}
	return m[len(m)-1].logEnd
}

// appendRange maps the log's next indexes to own.
func (m *indexMap) appendRange(own indexRange) {
	if own.getLength() == 0 {
		return
	}
	logEnd := m.getLogEnd() + own.getLength()
	if last := len(*m) - 1; last >= 0 && (*m)[last].own.end == own.first {
		own.first, *m = (*m)[last].own.first, (*m)[:last]
	}
	*m = append(*m, indexSegment{logEnd, own})
}

// translateRange returns the stream's own indexes for a range of the log's.
func (m indexMap) translateRange(logged indexRange) (own []indexRange) {
	for _, segment := range m[sort.Search(len(m), func(index int) bool { return m[index].logEnd > logged.first }):] {
		logFirst := segment.logEnd - segment.own.getLength()
		first, end := max(logged.first, logFirst), min(logged.end, segment.logEnd)
		if first >= end {
			break
		}
		own = append(own, indexRange{segment.own.first + first - logFirst, segment.own.first + end - logFirst})
	}
	return own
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
