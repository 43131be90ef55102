package checker

import (
	"slices"
	"sort"
	"time"
)

// unreachableRelayBound is how long a node waits for an unreachable relay after another has reported a gap.
const unreachableRelayBound = 30 * time.Second

// checkDurability checks P2 for each replica:
//   - the reported durable position never decreases;
//   - a read that begins after a restart sees every position that was reported durable before it;
//   - the replica seeds again only after a fault destroyed data. A replica repairs a commit that it
//     skipped or applied twice by seeding, which would otherwise hide the defect from checkPrefix.
//
// The first two rules start over when the replica's own disk is replaced or damaged, or the primary loses commits.
func checkDurability(history *History, episodes map[string][]episode) []Violation {
	var violations violationList
	for _, node := range history.Run.Replicas {
		samples := filter(history.listSamples(node), func(sample Sample) bool { return sample.Reachable })
		diskFaults := filter(history.Faults, func(fault Fault) bool { return fault.Node == node && fault.LosesData })
		losses := slices.Clone(diskFaults)
		for _, episode := range episodes[node] {
			if episode.losesCommits() {
				losses = append(losses, Fault{Start: episode.start, End: episode.recovered})
			}
		}
		violations = append(violations, checkDurablePositions(node, samples, history.listReads(node), losses)...)
		violations = append(violations, checkSeeds(history, node, samples, episodes, diskFaults)...)
	}
	return violations
}

func overlapsAny(faults []Fault, start, end Time) bool {
	for _, fault := range faults {
		if fault.Start <= end && start <= fault.End {
			return true
		}
	}
	return false
}

func checkDurablePositions(node string, samples []Sample, reads []Read, diskFaults []Fault) []Violation {
	var violations violationList
	// restart pairs the last report of one process with the first report of a later one.
	type restart struct{ before, after Sample }
	var restarts []restart
	var previous Sample
	for _, sample := range samples {
		if sample.Durable == 0 { // the store has not been opened yet
			continue
		}
		if previous.Durable != 0 && !overlapsAny(diskFaults, previous.Start, sample.End) {
			if sample.Durable < previous.Durable {
				violations.add(Durability, node, sample.End, "durable position went back from %s (reported at %s) to %s",
					previous.Durable, previous.End, sample.Durable)
			}
			if sample.Incarnation != previous.Incarnation {
				restarts = append(restarts, restart{previous, sample})
			}
		}
		previous = sample
	}
	for _, read := range reads {
		count := sort.Search(len(restarts), func(index int) bool { return restarts[index].after.End > read.Start })
		if read.Position == 0 || count == 0 {
			continue
		}
		if before := restarts[count-1].before; read.Position < before.Durable && !overlapsAny(diskFaults, before.Start, read.End) {
			violations.add(Durability, node, read.End, "a read after a restart got position %s, but %s was reported durable at %s",
				read.Position, before.Durable, before.End)
		}
	}
	return violations
}

// listSeeds returns the first sample of each period of seeding.
func listSeeds(samples []Sample) []Sample {
	var seeds []Sample
	seeding := false
	for _, sample := range samples {
		if sample.Seeding && !seeding {
			seeds = append(seeds, sample)
		}
		seeding = sample.Seeding || seeding && !sample.Healthy
	}
	return seeds
}

func checkSeeds(history *History, node string, samples []Sample, episodes map[string][]episode, diskFaults []Fault) []Violation {
	var violations violationList
	var previousSeed Time
	for _, seed := range listSeeds(samples) {
		// Damage to the replica's own disk may be found long after the fault.
		justified := overlapsAny(diskFaults, previousSeed, seed.End)
		if during := findEpisode(episodes[node], seed.End); during != nil {
			justified = justified || history.mayLackCommits(node, episodes, period{during.start, seed.End})
		}
		if !justified {
			violations.add(Durability, node, seed.End, "seeded again although no fault destroyed data that it needed: %s", seed.Reason)
		}
		previousSeed = seed.End
	}
	return violations
}

// mayLackCommits reports whether faults within a period can have destroyed commits that node needs: its own or the primary's data,
// or that of each of its relays, unless that relay was down for unreachableRelayBound. A loss lasts until its node has recovered.
func (h *History) mayLackCommits(node string, episodes map[string][]episode, within period) bool {
	hasEpisode := func(node string, keep func(*episode) bool) bool {
		return overlapsEpisode(episodes, []string{node}, within.start, within.end, keep)
	}
	isDirectLoss := func(fault Fault) bool { return fault.LosesData && (fault.Node == node || fault.Node == PrimaryNode) }
	if hasEpisode(node, func(e *episode) bool { return slices.ContainsFunc(e.faults, isDirectLoss) }) {
		return true
	}
	hasGap := false
	for _, relay := range h.listUpstreams(node) {
		if h.mayLackCommits(relay, episodes, within) {
			hasGap = true
		} else if !hasEpisode(relay, func(e *episode) bool { return min(e.recovered, within.end)-e.start >= unreachableRelayBound }) {
			return false
		}
	}
	return hasGap
}
