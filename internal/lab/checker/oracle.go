package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
)

const never = Time(math.MaxInt64)

// oracle answers what the primary's state was at a position, and what a position lacks.
type oracle struct {
	commits   []Commit      // in commit order
	positions map[int64]LSN // by transaction id
	// digests[table][n] is the table's digest after the first n commits.
	digests map[Table][]Digest
	// earliestAcknowledgment[n] is the first time at which any of commits[n:] was acknowledged.
	earliestAcknowledgment []Time
	// latestStart[n] is the last time at which any of commits[:n] was begun.
	latestStart []Time
}

// buildOracle executes the recorded transactions in commit order. An error means that the record
// contradicts itself, which is a defect of the recording and says nothing about the product.
func buildOracle(history *History) (*oracle, error) {
	transactions := make(map[int64]*Transaction, len(history.Transactions))
	for index := range history.Transactions {
		transactions[history.Transactions[index].ID] = &history.Transactions[index]
	}
	commits := slices.Clone(history.Commits)
	slices.SortFunc(commits, func(a, b Commit) int { return cmp.Compare(a.Position, b.Position) })
	o := &oracle{commits: commits, positions: map[int64]LSN{}, digests: map[Table][]Digest{}, latestStart: []Time{-1}}
	state := newModel()
	appendDigests := func() {
		for _, table := range allTables {
			o.digests[table] = append(o.digests[table], state.getDigest(table))
		}
	}
	appendDigests()
	for index, commit := range commits {
		transaction := transactions[commit.TransactionID]
		if _, repeated := o.positions[commit.TransactionID]; repeated || transaction == nil || transaction.Outcome == Aborted {
			return nil, fmt.Errorf("transaction %d at %s is repeated, unrecorded or recorded as aborted", commit.TransactionID, commit.Position)
		}
		if err := state.applyTransaction(transaction.Operations); err != nil {
			return nil, fmt.Errorf("transaction %d at %s: %w", commit.TransactionID, commit.Position, err)
		}
		o.positions[commit.TransactionID] = commit.Position
		o.latestStart = append(o.latestStart, max(o.latestStart[index], transaction.Start))
		appendDigests()
	}
	for _, transaction := range history.Transactions {
		if _, found := o.positions[transaction.ID]; !found && transaction.Outcome == Committed && !transaction.Asynchronous {
			return nil, fmt.Errorf("transaction %d was acknowledged but is not in the commit order", transaction.ID)
		}
	}
	o.earliestAcknowledgment = make([]Time, len(commits)+1)
	o.earliestAcknowledgment[len(commits)] = never
	for index := len(commits) - 1; index >= 0; index-- {
		o.earliestAcknowledgment[index] = o.earliestAcknowledgment[index+1]
		if transaction := transactions[commits[index].TransactionID]; transaction.Outcome == Committed {
			o.earliestAcknowledgment[index] = min(o.earliestAcknowledgment[index], transaction.End)
		}
	}
	return o, nil
}

// countCommits returns the number of commits at or before position.
func (o *oracle) countCommits(position LSN) int {
	return sort.Search(len(o.commits), func(index int) bool { return o.commits[index].Position > position })
}

// getLag returns how long before `at` the oldest commit that position lacks was acknowledged.
// An acknowledgment follows its commit, so this is a lower bound of the true lag.
func (o *oracle) getLag(position LSN, at Time) Time {
	return max(0, at-min(at, o.earliestAcknowledgment[o.countCommits(position)]))
}

// includesWriteAfter reports whether position includes a transaction that began at or after `at`.
func (o *oracle) includesWriteAfter(position LSN, at Time) bool {
	return o.latestStart[o.countCommits(position)] >= at
}
