package stream

import (
	"sort"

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
	runs   []indexRun // in the log's order
	logEnd uint64
}

// indexRun maps the indexes in logged to as many from ownFirst on.
type indexRun struct {
	logged   indexRange
	ownFirst uint64
}

// appendRange maps the log's next indexes to own.
func (m *indexMap) appendRange(own indexRange) {
	logged := rangeset.NewRange(m.logEnd, m.logEnd+own.Len())
	m.logEnd = logged.End
	if count := len(m.runs); count > 0 {
		if last := &m.runs[count-1]; last.logged.End == logged.Start && last.ownFirst+last.logged.Len() == own.Start {
			last.logged.End = logged.End
			return
		}
	}
	if own.Len() > 0 {
		m.runs = append(m.runs, indexRun{logged, own.Start})
	}
}

// findRun returns the number of the first run that ends after logIndex.
func (m *indexMap) findRun(logIndex uint64) int {
	return sort.Search(len(m.runs), func(number int) bool { return m.runs[number].logged.End > logIndex })
}

// removeSuffix maps the log's indexes in [logFirst, logEnd) to nothing.
func (m *indexMap) removeSuffix(logFirst uint64) {
	count := m.findRun(logFirst)
	if count < len(m.runs) && m.runs[count].logged.Start < logFirst {
		m.runs[count].logged.End = logFirst
		count++
	}
	m.runs = m.runs[:count]
}

// translateRange returns the stream's own indexes for a range of the log's.
func (m *indexMap) translateRange(logged indexRange) (own []indexRange) {
	for _, run := range m.runs[m.findRun(logged.Start):] {
		first, end := max(logged.Start, run.logged.Start), min(logged.End, run.logged.End)
		if first >= end {
			break
		}
		ownFirst := run.ownFirst + first - run.logged.Start
		own = append(own, rangeset.NewRange(ownFirst, ownFirst+end-first))
	}
	return own
}
