package wal

import (
	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// A series has at least minSeriesLength role changes, each within maxSeriesGap microseconds of the previous one.
const (
	minSeriesLength                   = 32
	maxSeriesGap    change.CommitTime = 20_000
)

// roleChangeSeries omits marks in a series of role changes, because a replica applies marks more slowly than the primary can commit.
// One mark suspends its snapshots until the next capture, which is then marked in place of the omitted commits.
type roleChangeSeries struct {
	length   int
	lastTime change.CommitTime
	// hasMark and hasOmittedMark are about the commits since the last capture.
	hasMark, hasOmittedMark bool
	// isCaptureComplete has the open transactions of capture.RecordCommits.
	isCaptureComplete map[uint32]bool
}

func (s *roleChangeSeries) observePayload(xid uint32, payload []byte) {
	if !description.CanResumeSnapshots(payload) {
		return
	}
	if s.isCaptureComplete == nil {
		s.isCaptureComplete = map[uint32]bool{}
	}
	s.isCaptureComplete[xid] = description.IsCompleteCapture(payload)
}

// isIncompleteCapture takes each commit, and reports whether it is a capture that can lack a commit without a mark.
func (s *roleChangeSeries) isIncompleteCapture(xid uint32) bool {
	isComplete, isCapture := s.isCaptureComplete[xid]
	if !isCapture {
		return false
	}
	delete(s.isCaptureComplete, xid)
	isIncomplete := s.hasOmittedMark && !isComplete
	s.hasMark, s.hasOmittedMark = false, false
	return isIncomplete
}

// needsMark takes each commit that has changed a role.
func (s *roleChangeSeries) needsMark(commitTime change.CommitTime) bool {
	if commitTime > s.lastTime+maxSeriesGap {
		s.length = 0
	}
	s.length, s.lastTime = s.length+1, commitTime
	isOmitted := s.hasMark && s.length > minSeriesLength
	s.hasMark, s.hasOmittedMark = true, s.hasOmittedMark || isOmitted
	return !isOmitted
}
