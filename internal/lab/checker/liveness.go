package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// The bounds of P3.
const (
	StallBound    = 10 * time.Second
	RecoveryBound = 60 * time.Second
	LagBound      = 2 * time.Second
)

// checkLiveness checks P3:
//   - every relay and replica recovers within RecoveryBound after its faults heal;
//   - a replica's visible position never stands still for StallBound while commits are pending,
//     also during a recovery, except in the periods of listExcludedIntervals;
//   - the watchdog fires only during a fault, and no process exits by itself.
//
// A fault of a relay that the replica does not use permits neither a stall nor the watchdog.
func checkLiveness(history *History, oracle *oracle, episodes map[string][]episode, report *Report) []Violation {
	var violations violationList
	for _, node := range slices.Concat(history.Run.Relays, history.Run.Replicas) {
		for _, episode := range episodes[node] {
			if history.getJudgedDuration(episode.healed, episode.recovered) <= RecoveryBound {
				continue
			}
			fault, result := episode.getLastHealed(), "never"
			if episode.recovered != never {
				result = "after " + (episode.recovered - episode.healed).String()
			}
			violations.addDelay(Liveness, node, episode.healed, "expected lag under %s within %s after %s of %s healed; recovered %s; states: %s",
				LagBound, RecoveryBound, fault.Kind, fault.Node, result, describeStates(history.listSamples(node), episode.healed, episode.recovered))
		}
	}
	episodes = buildDirectEpisodes(history, oracle, episodes)
	for _, node := range history.Run.Replicas {
		for _, stall := range listStalls(history, oracle, node, episodes[node]) {
			duration := history.getJudgedDuration(stall.start, stall.end)
			if report.LongestStall = max(report.LongestStall, duration); duration > StallBound {
				violations.addDelay(Liveness, node, stall.start, "the visible position stood at %s for %s, expected at most %s; states: %s",
					stall.position, duration, StallBound, describeStates(history.listSamples(node), stall.start, stall.end))
			}
		}
		for _, sample := range listWatchdogResolutions(history.listSamples(node)) {
			if findEpisode(episodes[node], sample.Start) == nil && findEpisode(episodes[node], sample.End) == nil {
				violations.add(Liveness, node, sample.End, "the watchdog fired without a fault")
			}
		}
	}
	for _, exit := range history.Exits {
		violations.add(Liveness, exit.Node, exit.Time, "the process exited by itself: %s", exit.Status)
	}
	return violations
}

// describeStates returns the time that a node spent in each state between start and end, in the order of first occurrence.
func describeStates(samples []Sample, start, end Time) string {
	var states []string
	durations := map[string]time.Duration{}
	for _, sample := range samples {
		if sample.End <= start || sample.End > end {
			continue
		}
		state := cmp.Or(sample.State, "unreachable")
		if durations[state] == 0 {
			states = append(states, state)
		}
		durations[state] += sample.End - start
		start = sample.End
	}
	for index, state := range states {
		states[index] += " " + formatSeconds(durations[state])
	}
	return strings.Join(states, ", ")
}

func listWatchdogResolutions(samples []Sample) []Sample {
	return listIncrements(samples, func(sample Sample) int64 { return sample.WatchdogResolutions })
}

// listIncrements returns, for each increment of a counter, the sample that shows it.
// Its Start is moved back to the previous sample, so that it spans the time of the increment.
func listIncrements(samples []Sample, getCounter func(Sample) int64) []Sample {
	var increments []Sample
	var previous Sample
	for _, sample := range samples {
		if !sample.Reachable {
			continue
		}
		spanning := sample
		spanning.Start = previous.Start
		for range getCounter(sample) - getCounter(previous) {
			increments = append(increments, spanning)
		}
		previous = sample
	}
	return increments
}
