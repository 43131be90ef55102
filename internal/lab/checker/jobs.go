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

// checkJobTables checks P3 for tables that catch up or are copied on their own: without a fault, no job makes one unreadable for RecoveryBound.
func checkJobTables(history *History, episodes map[string][]episode, report *Report) []Violation {
	if history.Run.JobRowCount == 0 {
		return nil
	}
	var violations violationList
	for _, node := range history.Run.Replicas {
		var excused []period
		for _, episode := range episodes[node] {
			excused = append(excused, period{episode.start, episode.recovered})
		}
		reads := append(history.listJobReads(node), progress{time: history.LoadEnd})
		if len(reads) == 1 {
			violations.add(Liveness, node, history.LoadEnd, "no read of the jobs' tables succeeded")
		}
		for index, read := range reads[1:] {
			for _, outage := range (period{reads[index].time, read.time}).subtract(excused) {
				duration := outage.end - outage.start
				if report.LongestJobOutage = max(report.LongestJobOutage, duration); duration > RecoveryBound {
					violations.addDelay(Liveness, node, outage.start, "the jobs' tables were unreadable for %s, expected at most %s", duration, RecoveryBound)
				}
			}
		}
	}
	return violations
}
