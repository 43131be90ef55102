package checker

// listJobReads returns the end and the position of each read of node that covered all relations of the jobs, in time order.
func (h *History) listJobReads(node string) (reads []progress) {
	for _, read := range h.listReads(node) {
		if read.Failure == nil && read.hasDigests(SmallJobTables) {
			reads = append(reads, progress{read.End, read.Position})
		}
	}
	return reads
}

// listOutages returns the periods in which node answered no read of the jobs' tables, or none of the freight tables, at a new position.
// A large table can catch up or be copied on its own, which the visible position does not show.
func (h *History) listOutages(node string) (outages []period) {
	for _, reads := range [][]progress{h.listJobReads(node), h.listBookingCounts(node)} {
		if len(reads) == 0 {
			continue
		}
		last := reads[0]
		for _, read := range append(reads, progress{time: h.LoadEnd}) {
			if read.position != last.position && read.time <= h.LoadEnd {
				outages, last = append(outages, period{last.time, read.time}), read
			}
		}
	}
	return outages
}

// checkOutages checks P3 for single tables: without a fault, no outage lasts for RecoveryBound.
func checkOutages(history *History, episodes map[string][]episode, report *Report) []Violation {
	var violations violationList
	for _, node := range history.Run.Replicas {
		var excused []period
		for _, episode := range episodes[node] {
			excused = append(excused, period{episode.start, episode.recovered})
		}
		for _, whole := range history.listOutages(node) {
			for _, outage := range whole.subtract(excused) {
				duration := history.getJudgedDuration(outage.start, outage.end)
				if report.LongestOutage = max(report.LongestOutage, duration); duration > RecoveryBound {
					violations.addDelay(Liveness, node, outage.start, "a large table was unreadable for %s, expected at most %s", duration, RecoveryBound)
				}
			}
		}
	}
	return violations
}
