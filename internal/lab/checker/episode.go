package checker

import (
	"slices"
	"sort"
)

// episode is a period in which one node was affected by faults, up to its recovery. A fault that begins
// before the node has recovered from the previous one joins the same episode.
type episode struct {
	faults    []Fault
	start     Time
	healed    Time // when the last of the faults ended
	recovered Time // never, if the history shows no recovery
}

func (e *episode) losesCommits() bool {
	return slices.ContainsFunc(e.faults, func(fault Fault) bool { return fault.LosesCommits })
}

func (e *episode) isOnlyHangs() bool {
	return !slices.ContainsFunc(e.faults, func(fault Fault) bool { return !fault.StallsApply })
}

func acceptEveryEpisode(*episode) bool { return true }

// getLastHealed returns the fault whose end started the recovery.
func (e *episode) getLastHealed() Fault {
	return slices.MaxFunc(e.faults, func(a, b Fault) int { return int(a.End - b.End) })
}

func findEpisode(episodes []episode, at Time) *episode {
	for index := range episodes {
		if episodes[index].start <= at && at <= episodes[index].recovered {
			return &episodes[index]
		}
	}
	return nil
}

// overlapsEpisode reports whether the period overlaps an episode of one of nodes that satisfies keep.
func overlapsEpisode(episodes map[string][]episode, nodes []string, start, end Time, keep func(*episode) bool) bool {
	for _, node := range nodes {
		for index := range episodes[node] {
			if e := &episodes[node][index]; e.start <= end && start <= e.recovered && keep(e) {
				return true
			}
		}
	}
	return false
}

// buildEpisodes returns the episodes of every relay and replica.
//
// A replica has recovered when a read of all tables succeeds that includes a write begun after the fault
// healed and lags by less than LagBound. A relay has recovered when it reports such a position as durable.
// Under the freight workload a replica must also have counted the bookings at such a position, which reads every table that changes.
// With jobs it must have read their tables too. Damage that it finds only after its recovery begins a further episode.
// Only the faults that satisfy keep count.
func buildEpisodes(history *History, oracle *oracle, keep func(fault Fault, node string) bool) map[string][]episode {
	episodes := map[string][]episode{}
	for _, node := range slices.Concat(history.Run.Relays, history.Run.Replicas) {
		var proofs, freightProofs, jobProofs []progress
		isReplica := slices.Contains(history.Run.Replicas, node)
		if isReplica {
			freightProofs, jobProofs = history.listBookingCounts(node), history.listJobReads(node)
			for _, read := range history.listReads(node) {
				if read.Failure == nil && read.hasDigests(Tables) && oracle.getLag(read.Position, read.Start) < LagBound {
					proofs = append(proofs, progress{read.End, read.Position})
				}
			}
		} else {
			for _, sample := range history.listSamples(node) {
				if sample.Healthy && oracle.getLag(sample.Durable, sample.Start) < LagBound {
					proofs = append(proofs, progress{sample.End, sample.Durable})
				}
			}
		}
		var list []episode
		discoveries := history.listDamageDiscoveries(node)
		faults := slices.Concat(history.listFaultsAffecting(node), discoveries)
		slices.SortStableFunc(faults, func(a, b Fault) int { return int(a.Start - b.Start) })
		for _, fault := range faults {
			hasRecovered := len(list) == 0 || list[len(list)-1].recovered < fault.Start
			if !keep(fault, node) || !hasRecovered && slices.Contains(discoveries, fault) {
				continue
			}
			if hasRecovered {
				list = append(list, episode{start: fault.Start})
			}
			current := &list[len(list)-1]
			if len(current.faults) > 0 && fault.Start > current.healed+RecoveryBound {
				// A later fault must not restart the clock of a recovery that is overdue already.
				list = append(list, episode{start: fault.Start})
				current = &list[len(list)-1]
			}
			current.faults = append(current.faults, fault)
			current.healed = max(current.healed, fault.End)
			current.recovered = findRecovery(proofs, oracle, current.healed)
			if isReplica && history.Run.Freight != nil {
				current.recovered = max(current.recovered, findRecovery(freightProofs, oracle, current.healed))
			}
			if isReplica && history.Run.JobRowCount > 0 {
				current.recovered = max(current.recovered, findRecovery(jobProofs, oracle, current.healed))
			}
			if current.recovered == never && slices.Contains(discoveries, fault) {
				list = list[:len(list)-1] // The load does not wait for this recovery, so StallBound judges it.
			}
		}
		episodes[node] = list
	}
	return episodes
}

// listDamageDiscoveries returns each fault of a replica's disk again, at the start of the next seed.
func (h *History) listDamageDiscoveries(node string) (discoveries []Fault) {
	seeds := listSeeds(h.listSamples(node))
	for _, fault := range h.Faults {
		if index := slices.IndexFunc(seeds, func(seed Sample) bool { return seed.End > fault.End }); index >= 0 && fault.Node == node && fault.LosesData {
			fault.Start, fault.End = seeds[index].Start, seeds[index].End
			discoveries = append(discoveries, fault)
		}
	}
	return discoveries
}

func keepEveryFault(Fault, string) bool { return true }

// buildDirectEpisodes returns episodes without the faults of relays that a replica did not use, from the
// start of the fault until the recovery of that relay.
func buildDirectEpisodes(history *History, oracle *oracle, episodes map[string][]episode) map[string][]episode {
	connectedSamples := map[string][]Sample{}
	for _, node := range history.Run.Replicas {
		connectedSamples[node] = filter(history.listSamples(node), func(sample Sample) bool { return sample.Upstream != "" })
	}
	return buildEpisodes(history, oracle, func(fault Fault, node string) bool {
		if fault.Node == node || fault.Node == PrimaryNode {
			return true
		}
		end := fault.End
		if relayEpisode := findEpisode(episodes[fault.Node], fault.End); relayEpisode != nil {
			end = relayEpisode.recovered
		}
		// The last sample before the fault counts too, as it shows the relay that a disconnected replica has lost.
		samples := connectedSamples[node]
		first := sort.Search(len(samples), func(index int) bool { return samples[index].End > fault.Start }) - 1
		return first < 0 || slices.ContainsFunc(samples[first:], func(sample Sample) bool {
			return sample.Start <= end && (sample.Relay == "" || history.affects(fault, sample.Relay))
		})
	})
}

// progress is evidence that a node had reached position by time.
type progress struct {
	time     Time
	position LSN
}

func findRecovery(proofs []progress, oracle *oracle, healed Time) Time {
	first, _ := slices.BinarySearchFunc(proofs, healed, func(proof progress, at Time) int { return int(proof.time - at) })
	for _, proof := range proofs[first:] {
		if oracle.includesWriteAfter(proof.position, healed) {
			return proof.time
		}
	}
	return never
}
