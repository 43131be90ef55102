package checker

import (
	"slices"
	"time"
)

const (
	// routerRecoveryTime is how long after its own fault a router may still lack its replicas.
	routerRecoveryTime = 5 * time.Second
	// witnessMargin is how long before and after a failed read another replica must have served, to count as able to answer it.
	witnessMargin = time.Second
)

// checkRouterSessions checks, on the reads of all timelines, that a session's reads never go backwards or continue after a lost
// commit (R1), and that a session sees its own setting (R2).
func checkRouterSessions(recorded, lastTimeline *History) []Violation {
	var violations violationList
	for _, node := range recorded.Run.Routers {
		isOnLastTimeline := map[[2]int64]bool{}
		for _, read := range lastTimeline.listReads(node) {
			isOnLastTimeline[[2]int64{read.Session, int64(read.Start)}] = true
		}
		positions, lostEnds := map[int64]LSN{}, map[int64]LSN{}
		for _, read := range filter(recorded.listReads(node), func(read Read) bool { return read.Position != 0 }) {
			if read.IsPlain && read.SessionSetting != read.Session {
				violations.add(SessionIsolation, node, read.End, "session %d has the setting of session %d", read.Session, read.SessionSetting)
			}
			if previous := positions[read.Session]; read.Position < previous {
				violations.add(Routing, node, read.End, "session %d has read position %s after %s", read.Session, read.Position, previous)
			} else if lostEnd := lostEnds[read.Session]; lostEnd != 0 && read.Position > lostEnd {
				violations.add(Routing, node, read.End, "session %d has read position %s after commits that the primary has lost", read.Session,
					read.Position)
			}
			positions[read.Session] = read.Position
			for _, promotion := range recorded.Promotions {
				if promotion.isAmbiguous(read.Position) && !isOnLastTimeline[[2]int64{read.Session, int64(read.Start)}] {
					lostEnds[read.Session] = max(lostEnds[read.Session], promotion.LostEnd)
				}
			}
		}
	}
	return violations
}

// checkRouterAvailability checks that a plain read does not fail while some replica is free of faults and serves (R1).
func checkRouterAvailability(history *History, episodes map[string][]episode) []Violation {
	var violations violationList
	for _, node := range history.Run.Routers {
		ownFaults, answeredAt := filter(history.Faults, func(fault Fault) bool { return fault.Node == node }), map[int64]Time{}
		for _, read := range filter(history.listReads(node), func(read Read) bool { return read.IsPlain }) {
			// A session learns of the end of its router or its history only at its next read.
			since, hasAnswer := answeredAt[read.Session]
			if !hasAnswer {
				since = read.Start
			}
			if read.Failure == nil {
				answeredAt[read.Session] = read.Start
				continue
			}
			start, end := read.Start-witnessMargin, read.End+witnessMargin
			hasLostHistory := read.Failure.SQLState == "08007" &&
				slices.ContainsFunc(history.Faults, func(fault Fault) bool { return fault.LosesData && fault.Start <= read.End })
			if hasLostHistory || overlapsAny(ownFaults, since-routerRecoveryTime, read.End) ||
				slices.ContainsFunc(history.HostStalls, func(stall HostStall) bool { return stall.Start <= end && start <= stall.End }) {
				continue
			}
			for _, replica := range history.Run.Replicas {
				samples := filter(history.listSamples(replica), func(sample Sample) bool { return sample.Start <= end && start <= sample.End })
				if len(samples) > 0 && !slices.ContainsFunc(samples, func(sample Sample) bool { return sample.State != "serving" }) &&
					!overlapsEpisode(episodes, []string{replica}, start-routerRecoveryTime, end, acceptEveryEpisode) {
					violations.add(Routing, node, read.End, "a read failed although %s could answer it: %s", replica, read.Failure.Message)
					break
				}
			}
		}
	}
	return violations
}
