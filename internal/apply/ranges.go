package apply

import (
	"sort"

	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

type (
	// indexRange is a range of the indexes of a stream's changes.
	indexRange = rangeset.Range[uint64]
	rangeSet   = rangeset.Set[uint64]
)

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
	logged := rangeset.NewRange(m.logEnd, m.logEnd+own.Len())
	m.logEnd = logged.End
	if count := len(m.segments); count > 0 {
		if last := &m.segments[count-1]; last.logged.End == logged.Start && last.ownFirst+last.logged.Len() == own.Start {
			last.logged.End = logged.End
			return
		}
	}
	if own.Len() > 0 {
		m.segments = append(m.segments, indexSegment{logged, own.Start})
	}
}

// findSegment returns the number of the first segment that ends after logIndex.
func (m *indexMap) findSegment(logIndex uint64) int {
	return sort.Search(len(m.segments), func(number int) bool { return m.segments[number].logged.End > logIndex })
}

// removeSuffix maps the log's indexes in [logFirst, logEnd) to nothing.
func (m *indexMap) removeSuffix(logFirst uint64) {
	count := m.findSegment(logFirst)
	if count < len(m.segments) && m.segments[count].logged.Start < logFirst {
		m.segments[count].logged.End = logFirst
		count++
	}
	m.segments = m.segments[:count]
}

// translateRange returns the stream's own indexes for a range of the log's.
func (m *indexMap) translateRange(logged indexRange) (own []indexRange) {
	for _, segment := range m.segments[m.findSegment(logged.Start):] {
		first, end := max(logged.Start, segment.logged.Start), min(logged.End, segment.logged.End)
		if first >= end {
			break
		}
		ownFirst := segment.ownFirst + first - segment.logged.Start
		own = append(own, rangeset.NewRange(ownFirst, ownFirst+end-first))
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
		for len(voided) > 0 && voided[0].End <= index {
			voided = voided[1:]
		}
		if len(voided) > 0 && voided[0].Start <= index {
			continue
		}
		if err := visit(&decoded); err != nil {
			return err
		}
	}
	return nil
}
