package checker

import (
	"maps"
	"testing"
	"time"
)

const lostID = 1000

// buildFailoverHistory adds a transaction that commits after that of second 10, and that a failover loses.
func buildFailoverHistory(t *testing.T) *History {
	h := buildHistory(t)
	h.Transactions = append(h.Transactions, Transaction{
		ID: lostID, Start: seconds(10.2), End: seconds(10.3), Outcome: Committed, Operations: []Operation{{Kind: Insert, Table: Claim, RowCount: 1}},
	})
	for index := 10; index < lastSecond; index++ {
		h.Commits[index].Timeline = 1
	}
	h.Commits = append(h.Commits, Commit{TransactionID: lostID, Position: positionAt(10) + 1})
	h.Promotions = []Promotion{{Start: seconds(10.1), End: seconds(10.9), Fork: positionAt(10), LostEnd: positionAt(20)}}
	h.addFault(Fault{Node: PrimaryNode, LosesData: true, LosesCommits: true}, 10.1, 10.9)
	return h
}

// serveLostState makes the read in second return the lost timeline's last state, at a position that is ahead of the new timeline.
func (h *History) serveLostState(second int, maxStaleness time.Duration) *Read {
	read := h.readAt(second)
	read.Position, read.Digests, read.MaxStaleness = positionAt(20), maps.Clone(h.readAt(10).Digests), maxStaleness
	read.Digests[Claim] = Digest{RowCount: 1}
	return read
}

func TestCheckFailover(t *testing.T) {
	t.Parallel()
	runCheckCases(t, buildFailoverHistory, []checkCase{
		{"no read of the lost history", accepted, func(*testing.T, *History) {}},
		{"lost history within max_staleness", accepted, func(_ *testing.T, h *History) { h.serveLostState(11, time.Second) }},
		{"lost history after max_staleness", Freshness, func(_ *testing.T, h *History) { h.serveLostState(12, time.Second) }},
		{"lost history with a min_lsn of the new primary", Freshness, func(_ *testing.T, h *History) {
			read := h.serveLostState(11, 0)
			read.MinLSN, read.AfterTransaction = positionAt(11), 11
		}},
		{"function of a lost commit is missing", accepted, func(_ *testing.T, h *History) { h.missNewFunction(15, lostID) }},
		{"new commits on top of a lost one", Prefix, func(_ *testing.T, h *History) { h.readAt(15).Digests[Claim] = Digest{RowCount: 1} }},
		{"lost durable position and a seed", accepted, func(_ *testing.T, h *History) {
			h.replicaSampleAt(10).Durable, h.replicaSampleAt(11).Seeding = positionAt(20), true
		}},
		{"seed after a switchover", Durability, func(_ *testing.T, h *History) {
			h.Faults[0].LosesData, h.Faults[0].LosesCommits, h.replicaSampleAt(11).Seeding = false, false, true
		}},
	})
}
