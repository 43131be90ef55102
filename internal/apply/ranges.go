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
// only after a Reset.
type indexMap struct {
	segments []indexSegment // in the log's order
	logEnd   uint64
}

// indexSegment maps the indexes in logged to as many from ownFirst on.
type indexSegment struct {
	logged   indexRange
	ownFirst uint64
}

// appendRange maps the log's next indexes to own.
func (m *indexMap) appendRange(own indexRange) {
	logged := indexRange{m.logEnd, m.logEnd + own.getLength()}
	m.logEnd = logged.end
	if count := len(m.segments); count > 0 {
		if last := &m.segments[count-1]; last.logged.end == logged.first && last.ownFirst+last.logged.getLength() == own.first {
			last.logged.end = logged.end
			return
		}
	}
	if own.getLength() > 0 {
		m.segments = append(m.segments, indexSegment{logged, own.first})
	}
}

// findSegment returns the number of the first segment that ends after logIndex.
func (m *indexMap) findSegment(logIndex uint64) int {
	return sort.Search(len(m.segments), func(number int) bool { return m.segments[number].logged.end > logIndex })
}

// removeSuffix maps the log's indexes in [logFirst, logEnd) to nothing.
func (m *indexMap) removeSuffix(logFirst uint64) {
	count := m.findSegment(logFirst)
	if count < len(m.segments) && m.segments[count].logged.first < logFirst {
		m.segments[count].logged.end = logFirst
		count++
	}
	m.segments = m.segments[:count]
}

// translateRange returns the stream's own indexes for a range of the log's.
func (m *indexMap) translateRange(logged indexRange) (own []indexRange) {
	for _, segment := range m.segments[m.findSegment(logged.first):] {
		first, end := max(logged.first, segment.logged.first), min(logged.end, segment.logged.end)
		if first >= end {
			break
		}
		ownFirst := segment.ownFirst + first - segment.logged.first
		own = append(own, indexRange{ownFirst, ownFirst + end - first})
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
