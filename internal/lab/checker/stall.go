package checker

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"
)

// period is a span of time.
type period struct{ start, end Time }

func (p period) contains(at Time) bool { return p.start <= at && at <= p.end }

// subtract returns the parts of p that none of removed covers.
func (p period) subtract(removed []period) (parts []period) {
	for _, gap := range slices.SortedFunc(slices.Values(removed), func(a, b period) int { return cmp.Compare(a.start, b.start) }) {
		if gap.start >= p.end || gap.end <= p.start {
			continue
		}
		if p.start < gap.start {
			parts = append(parts, period{p.start, gap.start})
		}
		p.start = gap.end
	}
	if p.start < p.end {
		parts = append(parts, p)
	}
	return parts
}

// stall is a period in which a replica had pending commits and made no progress.
type stall struct {
	period
	position LSN
}

// listStalls returns the stalls of a replica, without the periods that episodes excuse.
func listStalls(history *History, oracle *oracle, node string, episodes []episode) []stall {
	samplesByNode := map[string][]Sample{node: history.listSamples(node)}
	for _, relay := range history.listUpstreams(node) {
		samplesByNode[relay] = history.listSamples(relay)
	}
	var stalls []stall
	var last progress
	addStall := func(end Time) {
		whole := stall{period{max(last.time, oracle.earliestAcknowledgment[oracle.countCommits(last.position)]), end}, last.position}
		var excused []period
		for _, episode := range episodes {
			if episode.start < whole.end && whole.start < episode.recovered && !episode.isOnlyHangs() {
				excused = append(excused, listExcludedIntervals(history, node, whole, episode, samplesByNode)...)
			}
		}
		for _, part := range whole.subtract(excused) {
			stalls = append(stalls, stall{part, whole.position})
		}
	}
	for _, sample := range samplesByNode[node] {
		// After an injected crash, applying commits again is progress. After a mere hang only a new position is.
		during := findEpisode(episodes, sample.End)
		isRewound := sample.Visible != 0 && sample.Visible < last.position && during != nil && !during.isOnlyHangs()
		if sample.Visible > last.position || isRewound {
			if last.position != 0 {
				addStall(sample.End)
			}
			last = progress{sample.End, sample.Visible}
		}
	}
	if last.position != 0 {
		addStall(history.LoadEnd)
	}
	return stalls
}

// seedTurnReason begins the status of a replica that serves its last snapshot until fewer others are seeding.
const seedTurnReason = "it waits for its turn to seed"

// listExcludedIntervals returns the periods of an episode in which a stalled replica could not apply:
// a fault other than a stall of apply was in force, the replica was seeding, waiting for another's seed or restoring, or none of its relays had a later position.
func listExcludedIntervals(history *History, node string, stalled stall, during episode, samplesByNode map[string][]Sample) (excused []period) {
	var hangs []period
	for _, fault := range during.faults {
		if fault.StallsApply {
			hangs = append(hangs, period{fault.Start, fault.End})
		} else {
			excused = append(excused, period{fault.Start, fault.End})
		}
	}
	start, end := max(stalled.start, during.start), min(stalled.end, during.recovered)
	listSamples := func(node string) []Sample {
		samples := samplesByNode[node]
		countUntil := func(at Time) int {
			return sort.Search(len(samples), func(index int) bool { return samples[index].End > at })
		}
		return samples[countUntil(start):countUntil(max(start, end))]
	}
	isAnySeeding := func(at Time) bool {
		return slices.ContainsFunc(history.Samples, func(sample Sample) bool { return sample.Seeding && (sample.End-at).Abs() <= time.Second })
	}
	previousEnd := start
	for _, sample := range listSamples(node) {
		if sample.Seeding || sample.Restoring || strings.HasPrefix(sample.Reason, seedTurnReason) && isAnySeeding(sample.End) {
			excused = append(excused, period{previousEnd, sample.End}.subtract(hangs)...)
		}
		previousEnd = sample.End
	}
	available := end
	for _, relay := range history.listUpstreams(node) {
		faults := filter(history.Faults, func(fault Fault) bool { return fault.Node == relay })
		samples := listSamples(relay)
		// The relay has to offer the position from some time until the end of the stall.
		for _, sample := range slices.Backward(samples) {
			if !sample.Healthy || sample.Durable <= stalled.position || overlapsAny(faults, sample.Start, sample.End) {
				break
			}
			available = min(available, sample.End)
		}
	}
	return append(excused, period{start, available})
}
