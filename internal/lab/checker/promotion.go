package checker

import (
	"fmt"
	"slices"
)

// Promotion is the end of a timeline. History.Promotions[n] ends timeline n.
type Promotion struct {
	// Start precedes the loss of the first commit, and End the first write on the new primary.
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Fork is the last position that the two timelines share. No node can have received one beyond LostEnd.
	Fork    LSN `json:"fork"`
	LostEnd LSN `json:"lost_end"`
}

// selectTimeline returns the history as it is on one timeline: without the commits that its ancestors lost, and those of later ones.
func (h *History) selectTimeline(timeline int) *History {
	selected := *h
	selected.Commits = filter(h.Commits, func(commit Commit) bool {
		return commit.Timeline == timeline || 0 <= commit.Timeline && commit.Timeline < timeline && commit.Position <= h.Promotions[commit.Timeline].Fork
	})
	var absent []period
	for _, promotion := range h.Promotions[:min(timeline+1, len(h.Promotions))] {
		absent = append(absent, period{promotion.Start, promotion.End})
	}
	if timeline < len(h.Promotions) {
		absent[timeline].end = never
	}
	isElsewhere := map[int64]bool{}
	for _, commit := range h.Commits {
		isElsewhere[commit.TransactionID] = true
	}
	for _, commit := range selected.Commits {
		isElsewhere[commit.TransactionID] = false
	}
	selected.Transactions = filter(h.Transactions, func(transaction Transaction) bool {
		if isElsewhere, hasCommit := isElsewhere[transaction.ID]; hasCommit {
			return !isElsewhere
		}
		return !slices.ContainsFunc(absent, func(p period) bool { return p.contains(transaction.End) })
	})
	return &selected
}

// separateLostHistories returns the history of the last timeline and its oracle, and checks the reads that showed a lost one.
// Such a read is a correct prefix of its timeline. It must meet its requirements there and, taking the fork as its position, on the last timeline too.
// A read that mixes timelines matches none, so it stays in the history, where it violates P1.
func separateLostHistories(recorded *History) (*History, *oracle, []Violation, error) {
	history := recorded.selectTimeline(len(recorded.Promotions))
	lastOracle, err := buildOracle(history)
	if err != nil {
		return nil, nil, nil, err
	}
	var violations []Violation
	history.Samples = slices.Clone(history.Samples)
	for timeline, promotion := range recorded.Promotions {
		if promotion.LostEnd <= promotion.Fork {
			continue
		}
		lostOracle, err := buildOracle(recorded.selectTimeline(timeline))
		if err != nil {
			return nil, nil, nil, fmt.Errorf("timeline %d: %w", timeline, err)
		}
		history.Reads = filter(history.Reads, func(read Read) bool {
			isOnLastTimeline := findMismatch(read, lastOracle) == "" && !lastOracle.includesWriteAfter(read.Position, read.End+1)
			if read.Node == PrimaryNode || !promotion.isAmbiguous(read.Position) || isOnLastTimeline || findMismatch(read, lostOracle) != "" {
				return true
			}
			atFork := read
			atFork.Position = promotion.Fork
			violations = slices.Concat(violations, checkFreshness(&History{Reads: []Read{read}}, lostOracle), checkFreshness(&History{Reads: []Read{atFork}}, lastOracle))
			return false
		})
		promotion.replaceLostPositions(history.Samples)
	}
	return history, lastOracle, violations, nil
}

func (p Promotion) isAmbiguous(position LSN) bool { return p.Fork < position && position <= p.LostEnd }

// replaceLostPositions replaces with the fork each lost position that a node reported before the promotion, for as long as it repeats it.
func (p Promotion) replaceLostPositions(samples []Sample) {
	lostByNode := [2]map[string]LSN{{}, {}}
	for index := range samples {
		sample := &samples[index]
		for field, position := range []*LSN{&sample.Visible, &sample.Durable} {
			if p.isAmbiguous(*position) && (sample.End <= p.End || lostByNode[field][sample.Node] == *position) {
				lostByNode[field][sample.Node], *position = *position, p.Fork
			} else if *position != 0 {
				delete(lostByNode[field], sample.Node)
			}
		}
	}
}
