package checker

import "time"

// HostStall is a period by which the machine delayed a probe that uses no node. The host stalls of a history do not overlap.
type HostStall struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
	// IsPause means that the machine did not wake a sleeping thread. Otherwise the probe waited for a CPU or the disk, which the nodes also use.
	IsPause bool `json:"is_pause,omitempty"`
}

// sumHostStalls returns the time of each kind of host stall between start and end.
func (h *History) sumHostStalls(start, end Time) (pauseTime, contentionTime time.Duration) {
	for _, stall := range h.HostStalls {
		if overlap := max(0, min(end, stall.End)-max(start, stall.Start)); stall.IsPause {
			pauseTime += overlap
		} else {
			contentionTime += overlap
		}
	}
	return pauseTime, contentionTime
}

// getJudgedDuration returns the time from start to end without host stalls. A node can cause
// contention for the disk, so contention excuses at most half of the time for which the machine has run.
func (h *History) getJudgedDuration(start, end Time) time.Duration {
	pauseTime, contentionTime := h.sumHostStalls(start, end)
	runningTime := end - start - pauseTime
	return runningTime - min(contentionTime, max(0, runningTime/2))
}
