package checker

import "time"

// HostStall is a period in which the machine did not run or did not flush the work of a probe that uses no node.
// No bound on a duration counts it. The host stalls of a history do not overlap.
type HostStall struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// getJudgedDuration returns the time from start to end without host stalls.
func (h *History) getJudgedDuration(start, end Time) time.Duration {
	duration := end - start
	for _, stall := range h.HostStalls {
		duration -= max(0, min(end, stall.End)-max(start, stall.Start))
	}
	return duration
}
