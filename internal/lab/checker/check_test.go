package checker

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	replica     = "replica-0"
	relay       = "relay-0"
	secondRelay = "relay-1"
	// lastSecond is the length of the history that buildHistory returns.
	lastSecond = 200
)

func seconds(count float64) Time { return Time(count * float64(time.Second)) }

func positionAt(second int) LSN { return LSN(1000 * second) }

// buildHistory returns a correct history. In second n, transaction n commits at positionAt(n),
// and half a second later the replica is read and every node is sampled.
func buildHistory(t *testing.T) *History {
	t.Helper()
	history := &History{
		Run:     Run{FormatVersion: FormatVersion, Relays: []string{relay}, Replicas: []string{replica}},
		LoadEnd: seconds(lastSecond + 1),
	}
	state := newModel()
	for second := 1; second <= lastSecond; second++ {
		id, now, position := int64(second), seconds(float64(second)), positionAt(second)
		operations := []Operation{
			{Kind: Insert, Table: Account, First: id, Last: id, Argument: id, RowCount: 1},
			{Kind: Update, Table: Account, First: 1, Last: 1, Argument: id, RowCount: 1},
			{Kind: Insert, Table: Keyless, First: 1, Last: 1, RowCount: 1},
		}
		if err := state.applyTransaction(operations); err != nil {
			t.Fatal(err)
		}
		digests := map[Table]Digest{}
		for _, table := range Tables {
			digests[table] = state[table].digest
		}
		history.Transactions = append(history.Transactions, Transaction{ID: id, Start: now, End: now + 1, Operations: operations, Outcome: Committed})
		history.Commits = append(history.Commits, Commit{TransactionID: id, Position: position})
		now += seconds(0.5)
		history.Reads = append(history.Reads, Read{Node: replica, Start: now, End: now + 1, MaxStaleness: time.Second, Position: position, Digests: digests})
		for _, node := range []string{relay, replica} {
			history.Samples = append(history.Samples, Sample{Node: node, Start: now, End: now + 1, Reachable: true, Healthy: true, Visible: position, Durable: position})
		}
		history.PrimarySamples = append(history.PrimarySamples, PrimarySample{Time: now, Flushed: position, Slots: []Slot{{Name: "slot", Confirmed: position, Restart: position}}})
	}
	final := history.Reads[lastSecond-1]
	final.Node = PrimaryNode
	history.Reads = append(history.Reads, final)
	return history
}

func (h *History) readAt(second int) *Read            { return &h.Reads[second-1] }
func (h *History) relaySampleAt(second int) *Sample   { return &h.Samples[2*second-2] }
func (h *History) replicaSampleAt(second int) *Sample { return &h.Samples[2*second-1] }

// serveOldState makes the read in second return the correct state of an earlier second.
func (h *History) serveOldState(second, earlier int, maxStaleness time.Duration) {
	read := h.readAt(second)
	read.Position, read.Digests, read.MaxStaleness = positionAt(earlier), h.readAt(earlier).Digests, maxStaleness
}

// freezeReplica keeps the replica at the position of second first until second last.
func (h *History) freezeReplica(first, last int) {
	for second := first; second <= last; second++ {
		h.serveOldState(second, first, 0)
		h.replicaSampleAt(second).Visible, h.replicaSampleAt(second).Durable = positionAt(first), positionAt(first)
	}
}

func (h *History) freezeRelay(first, last int) {
	for second := first; second <= last; second++ {
		h.relaySampleAt(second).Durable = positionAt(first)
	}
}

// addCopy makes the primary report a copy from second first to second last.
func (h *History) addCopy(first, last int) {
	for second := first; second <= last; second++ {
		h.PrimarySamples[second-1].CopyCount++
	}
}

// replayCommits sets the replica back by 20 s in second 50, from where it advances steadily until second 70.
func (h *History) replayCommits() {
	for second := 70; second >= 50; second-- {
		h.serveOldState(second, second-20, 0)
		h.replicaSampleAt(second).Visible = positionAt(second - 20)
	}
}

func (h *History) restoreReplica() {
	h.addFault(Fault{Node: replica}, 10, 11)
	h.freezeReplica(10, 40)
	for second := 11; second <= 40; second++ {
		h.replicaSampleAt(second).Restoring = true
	}
}

// seedReplica makes the replica seed, and refuse reads, from second first to second last.
func (h *History) seedReplica(first, last int) {
	h.freezeReplica(first-1, last)
	for second := first; second <= last; second++ {
		h.failRead(second, "57P03")
		h.replicaSampleAt(second).Seeding, h.replicaSampleAt(second).Healthy = true, false
	}
}

// refuseReads makes the replica stale, for reason, from second first to second last.
func (h *History) refuseReads(first, last int, reason string) {
	h.freezeReplica(first-1, last)
	for second := first; second <= last; second++ {
		h.failRead(second, "72000")
		h.replicaSampleAt(second).Reason = reason
	}
}

// addSeedingPeer adds the samples of another replica that seeds from second first to second last.
func (h *History) addSeedingPeer(first, last int) {
	for second := first; second <= last; second++ {
		h.Samples = append(h.Samples, Sample{Node: "peer", Start: seconds(float64(second)), End: seconds(float64(second)), Reachable: true, Seeding: true})
	}
}

// failRead makes the read in second fail, and returns it.
func (h *History) failRead(second int, sqlState string) *Read {
	read := h.readAt(second)
	read.Position, read.Digests, read.Failure = 0, nil, &Failure{SQLState: sqlState}
	return read
}

func (h *History) failExternalRead(second int, sqlState string) {
	h.Run.Source = ExternalSource
	h.failRead(second, sqlState)
}

func (h *History) failReadAfterTypeChange(readSecond, changeSecond int) {
	transaction := &h.Transactions[changeSecond-1]
	transaction.Operations = append(transaction.Operations, Operation{Kind: TypeChange, Table: LabelConstant})
	h.failRead(readSecond, "40001")
}

func (h *History) missNewFunction(second int, transactionID int64) {
	read := h.failRead(second, "42883")
	read.UsesNewFunction, read.AfterTransaction = true, transactionID
}

// seedAfterLostSlot makes the replica seed in second 10+duration. One of its relays has lost its slot, and the other has secondFault until then.
func (h *History) seedAfterLostSlot(secondFault Fault, duration int) {
	h.addSecondRelay(1)
	h.addFault(Fault{Node: relay, LosesData: true}, 10, float64(11+duration))
	h.addFault(secondFault, 10, float64(11+duration))
	h.replicaSampleAt(10 + duration).Seeding = true
}

func (h *History) restartReplica(second int) {
	for ; second <= lastSecond; second++ {
		h.replicaSampleAt(second).Incarnation++
	}
}

// addSecondRelay adds a healthy relay that has no slot. The replica uses it from firstSecond on.
func (h *History) addSecondRelay(firstSecond int) {
	h.Run.Relays = append(h.Run.Relays, secondRelay)
	for second := 1; second <= lastSecond; second++ {
		sample := *h.relaySampleAt(second)
		sample.Node = secondRelay
		h.Samples = append(h.Samples, sample)
		h.relaySampleAt(second).Slot = "slot"
		h.replicaSampleAt(second).Upstream, h.replicaSampleAt(second).Relay = "address", relay
		if second >= firstSecond {
			h.replicaSampleAt(second).Relay = secondRelay
		}
	}
}

// hangBackendDuringRelayFault stalls the replica for 11 s, during a fault of the second relay.
func (h *History) hangBackendDuringRelayFault() {
	h.addFault(Fault{Node: replica, StallsApply: true}, 10, 22)
	h.addFault(Fault{Node: secondRelay}, 12, 14)
	h.freezeReplica(10, 21)
}

func (h *History) addFault(fault Fault, start, end float64) {
	fault.Start, fault.End = seconds(start), seconds(end)
	h.Faults = append(h.Faults, fault)
}

// addJobReads makes the replica's reads cover the empty tables of the jobs, except from second first to last.
func (h *History) addJobReads(first, last int) {
	h.Run.JobRowCount = 1
	for second := 1; second <= lastSecond; second++ {
		for _, table := range SmallJobTables {
			if second < first || second > last {
				h.readAt(second).Digests[table] = Digest{}
			}
		}
	}
}

// computeDigests returns the state that results from the transactions of the given seconds.
func (h *History) computeDigests(t *testing.T, order ...int) map[Table]Digest {
	state := newModel()
	for _, second := range order {
		if err := state.applyTransaction(h.Transactions[second-1].Operations); err != nil {
			t.Fatal(err)
		}
	}
	return map[Table]Digest{Account: state[Account].digest, Keyless: state[Keyless].digest}
}

// checkCase modifies a correct history so that it violates only the expected promise, or is accepted.
type checkCase struct {
	name     string
	expected Promise
	modify   func(*testing.T, *History)
}

const accepted Promise = ""

func TestCheck(t *testing.T) {
	t.Parallel()
	runCheckCases(t, buildHistory, []checkCase{
		{"correct history", accepted, func(*testing.T, *History) {}},

		{"partial transaction", Prefix, func(_ *testing.T, h *History) { h.readAt(5).Digests[Keyless] = h.readAt(4).Digests[Keyless] }},
		{"reordered commits", Prefix, func(t *testing.T, h *History) { h.readAt(3).Digests = h.computeDigests(t, 1, 3, 2) }},
		{"skipped commit", Prefix, func(t *testing.T, h *History) { h.readAt(3).Digests = h.computeDigests(t, 1, 3) }},
		{"keyless row applied twice", Prefix, func(_ *testing.T, h *History) { h.readAt(5).Digests[Keyless] = h.readAt(6).Digests[Keyless] }},
		{"position just before its commit", Prefix, func(_ *testing.T, h *History) { h.readAt(5).Position-- }},
		{"position between commits", accepted, func(_ *testing.T, h *History) { h.readAt(5).Position++ }},
		{"state from the future", Prefix, func(_ *testing.T, h *History) { h.serveOldState(5, 7, 0) }},
		{"rows without a position", Prefix, func(_ *testing.T, h *History) { h.readAt(5).Position = 0 }},

		{"durable position goes back", Durability, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 9.6, 9.7)
			h.restartReplica(10)
			h.replicaSampleAt(10).Durable = positionAt(8)
		}},
		{"durable position goes back with an old disk", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 9.6, 9.7)
			h.replicaSampleAt(10).Durable = positionAt(8)
		}},
		{"read lacks a durable position after a restart", Durability, func(_ *testing.T, h *History) {
			h.restartReplica(10)
			h.serveOldState(11, 8, 0)
		}},
		{"seed after a crash", Durability, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 9.6, 10.6)
			h.replicaSampleAt(10).Seeding = true
		}},
		{"seed after a lost slot", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay, LosesData: true}, 9.6, 10.6)
			h.replicaSampleAt(10).Seeding = true
		}},
		{"seed while a relay still recovers from a lost slot", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay, LosesData: true}, 9.6, 9.7)
			for second := 10; second <= 20; second++ {
				h.relaySampleAt(second).Healthy = false
			}
			h.addFault(Fault{Node: replica}, 15, 18)
			h.replicaSampleAt(17).Seeding = true
		}},
		{"seed while one relay recovers and another is healthy", Durability, func(_ *testing.T, h *History) {
			h.Run.Relays = append(h.Run.Relays, "relay-1")
			h.addFault(Fault{Node: relay, LosesData: true}, 9.6, 9.7)
			for second := 10; second <= 20; second++ {
				h.relaySampleAt(second).Healthy = false
			}
			h.addFault(Fault{Node: replica}, 15, 18)
			h.replicaSampleAt(17).Seeding = true
		}},
		{"seed although the second relay is healthy", Durability, func(_ *testing.T, h *History) { h.seedAfterLostSlot(Fault{Node: replica}, 5) }},
		{"seed after the second relay was down for 25 s", Durability, func(_ *testing.T, h *History) { h.seedAfterLostSlot(Fault{Node: secondRelay}, 25) }},
		{"seed after the second relay was down for 30 s", accepted, func(_ *testing.T, h *History) { h.seedAfterLostSlot(Fault{Node: secondRelay}, 30) }},
		{"seed after both relays lost data", accepted, func(_ *testing.T, h *History) { h.seedAfterLostSlot(Fault{Node: secondRelay, LosesData: true}, 5) }},
		{"seed after a relay has recovered from a lost slot", Durability, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay, LosesData: true}, 9.6, 9.7)
			h.addFault(Fault{Node: replica}, 15, 18)
			h.replicaSampleAt(17).Seeding = true
		}},
		{"second seed after one damaged disk", Durability, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 9.6, 9.7)
			h.replicaSampleAt(10).Seeding, h.replicaSampleAt(50).Seeding = true, true
		}},

		{"stall of 9 s", accepted, func(_ *testing.T, h *History) { h.freezeReplica(10, 19) }},
		{"stall of 11 s", Liveness, func(_ *testing.T, h *History) { h.freezeReplica(10, 21) }},
		{"stall until the end", Liveness, func(_ *testing.T, h *History) { h.freezeReplica(180, lastSecond) }},
		{"stopped backend stalls for 11 s", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, StallsApply: true}, 10, 22)
			h.freezeReplica(10, 21)
		}},
		{"stall during a fault of an unused relay", Liveness, func(_ *testing.T, h *History) {
			h.addSecondRelay(30)
			h.hangBackendDuringRelayFault()
		}},
		{"stall of 11 s after a crash", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 20)
			h.freezeReplica(10, 30)
		}},
		{"stall of 9 s after a crash", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 20)
			h.freezeReplica(10, 28)
		}},
		{"commits applied again for 20 s after a crash", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 49.6, 49.7)
			h.replayCommits()
		}},
		{"commits applied again for 20 s after a hang", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, StallsApply: true}, 49.6, 49.7)
			h.replayCommits()
		}},
		{"stall of 11 s after the relay has recovered", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 10, 20)
			h.freezeRelay(10, 30)
			h.freezeReplica(10, 41)
		}},
		{"restore of 30 s", accepted, func(_ *testing.T, h *History) { h.restoreReplica() }},
		{"hang of 11 s during a restore", Liveness, func(_ *testing.T, h *History) {
			h.restoreReplica()
			h.addFault(Fault{Node: replica, StallsApply: true}, 15, 26)
		}},
		{"stall during a fault of the replica's relay", accepted, func(_ *testing.T, h *History) {
			h.addSecondRelay(1)
			h.hangBackendDuringRelayFault()
		}},
		{"stall after a move to a relay that is recovering", accepted, func(_ *testing.T, h *History) {
			h.addSecondRelay(14)
			h.hangBackendDuringRelayFault()
		}},
		{"stall during a relay's fault, with an unknown upstream", accepted, func(_ *testing.T, h *History) {
			h.addSecondRelay(30)
			h.replicaSampleAt(12).Relay = ""
			h.hangBackendDuringRelayFault()
		}},
		{"watchdog during a fault of an unused relay", Liveness, func(_ *testing.T, h *History) {
			h.addSecondRelay(lastSecond + 1)
			h.addFault(Fault{Node: secondRelay}, 10, 20)
			for second := 15; second <= lastSecond; second++ {
				h.replicaSampleAt(second).WatchdogResolutions = 1
			}
		}},
		{"recovery in 58 s", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 10, 20)
			h.freezeRelay(10, 75)
			h.freezeReplica(10, 77)
		}},
		{"recovery in 62 s", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 10, 20)
			h.freezeRelay(10, 75)
			h.freezeReplica(10, 81)
		}},
		{"later fault does not excuse an overdue recovery", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 20)
			h.addFault(Fault{Node: replica}, 85, 86)
			h.freezeReplica(10, 90)
		}},
		{"progress with a constant lag of 3 s", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 20)
			for second := 100; second >= 10; second-- {
				h.serveOldState(second, second-4, 0)
			}
		}},
		{"relay never recovers", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 10, 20)
			for second := 10; second <= lastSecond; second++ {
				h.relaySampleAt(second).Healthy = false
			}
		}},
		{"run ends without a recovery", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 180, 190)
			h.freezeReplica(180, lastSecond)
		}},
		{"watchdog without a fault", Liveness, func(_ *testing.T, h *History) { h.replicaSampleAt(lastSecond).WatchdogResolutions = 1 }},
		{"process exits", Liveness, func(_ *testing.T, h *History) { h.Exits = []Exit{{Node: relay}} }},

		{"stale read", Freshness, func(_ *testing.T, h *History) { h.serveOldState(10, 8, time.Second) }},
		{"read within its demand", accepted, func(_ *testing.T, h *History) { h.serveOldState(10, 8, 2*time.Second) }},
		{"read lacks its own write", Freshness, func(_ *testing.T, h *History) {
			h.serveOldState(10, 9, 0)
			h.readAt(10).MinLSN, h.readAt(10).AfterTransaction = positionAt(10), 10
		}},

		{"read with a demand of 0 lacks the last commit", Freshness, func(_ *testing.T, h *History) { h.serveOldState(10, 9, time.Nanosecond) }},

		{"missing table during a fault", Prefix, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 12)
			h.failRead(11, "42P01").HasDDLTables = true
		}},
		{"missing table in a damaged store", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 12)
			h.failRead(30, "42P01")
			h.replicaSampleAt(31).Seeding = true
		}},
		{"DDL ends a reader of its table", accepted, func(_ *testing.T, h *History) { h.failRead(11, "40001").HasDDLTables = true }},
		{"DDL ends a reader of other tables", ReadErrors, func(_ *testing.T, h *History) { h.failRead(11, "40001") }},
		{"type change ends an older reader", accepted, func(_ *testing.T, h *History) { h.failReadAfterTypeChange(11, 11) }},
		{"type change ends a later reader", ReadErrors, func(_ *testing.T, h *History) { h.failReadAfterTypeChange(12, 11) }},
		{"reader deadlocks with DDL", ReadErrors, func(_ *testing.T, h *History) { h.failRead(11, "40P01").HasDDLTables = true }},
		{"reader deadlocks, and the gateway repeats its query", ReadErrors, func(_ *testing.T, h *History) { h.replicaSampleAt(lastSecond).ReaderDeadlocks = 1 }},
		{"refusal before the first answer", ReadErrors, func(_ *testing.T, h *History) { h.failRead(1, "57P03") }},
		{"external replica in its first seed", accepted, func(_ *testing.T, h *History) { h.failExternalRead(1, "57P03") }},
		{"external replica refuses after its first answer", ReadErrors, func(_ *testing.T, h *History) { h.failExternalRead(2, "57P03") }},
		{"external replica fails before its first answer", ReadErrors, func(_ *testing.T, h *History) { h.failExternalRead(1, "XX000") }},
		{"external replica lacks a table before its first answer", Prefix, func(_ *testing.T, h *History) { h.failExternalRead(1, "42P01") }},
		{"function of the demanded write is missing", Prefix, func(_ *testing.T, h *History) { h.missNewFunction(11, 10) }},
		{"connection lost without a fault", ReadErrors, func(_ *testing.T, h *History) { h.failRead(11, "") }},
		{"job's table unreadable for 50 s", accepted, func(_ *testing.T, h *History) { h.addJobReads(20, 70) }},
		{"job's table unreadable for 70 s", Liveness, func(_ *testing.T, h *History) { h.addJobReads(20, 90) }},
		{"job's table unreadable for 70 s after a fault", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 20, 21)
			h.addJobReads(20, 91)
		}},
		{"loaded table is empty", Prefix, func(_ *testing.T, h *History) {
			h.Transactions[9].Operations = append(h.Transactions[9].Operations, Operation{Kind: Insert, Table: Line, Last: SampleStep, RowCount: SampleStep + 1})
			h.readAt(10).Digests[LineSample] = Digest{}
		}},
		{"view has its earlier definition", Prefix, func(_ *testing.T, h *History) {
			for index := range int64(2) {
				h.Transactions[index].Operations = append(h.Transactions[index].Operations, Operation{Kind: Define, Table: ViewConstant, Argument: index})
			}
			h.readAt(2).Digests[ViewConstant] = Digest{RowCount: 1}
		}},

		{"failed write", PrimarySafety, func(_ *testing.T, h *History) {
			h.Transactions = append(h.Transactions, Transaction{ID: 999, Outcome: Aborted, MayConflict: true, Failure: &Failure{SQLState: "55000"}})
		}},
		{"deadlock of an uncontended write", PrimarySafety, func(_ *testing.T, h *History) {
			h.Transactions = append(h.Transactions, Transaction{ID: 999, Outcome: Aborted, Failure: &Failure{SQLState: "40P01"}})
		}},
		{"unique violation of a contended write", accepted, func(_ *testing.T, h *History) {
			h.Transactions = append(h.Transactions, Transaction{ID: 999, Outcome: Aborted, MayConflict: true, Failure: &Failure{SQLState: "23505"}})
		}},
		{"seed for damage that is found after the recovery", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.seedReplica(50, 70)
		}},
		{"overdue seed for damage that is found after the recovery", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.seedReplica(50, 120)
		}},
		{"seed for damage that is found as the load ends", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.seedReplica(lastSecond-3, lastSecond)
		}},
		{"endless seed for damage that is found after the recovery", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.seedReplica(50, lastSecond)
		}},
		{"wait for a turn to seed", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.refuseReads(11, 30, seedTurnReason+": a gap")
			h.addSeedingPeer(11, 30)
		}},
		{"wait for a turn while no replica seeds", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.refuseReads(11, 30, seedTurnReason+": a gap")
			h.addSeedingPeer(11, 12)
		}},
		{"equal wait for another reason", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.refuseReads(11, 30, "apply is behind")
			h.addSeedingPeer(11, 30)
		}},
		{"overdue turn to seed", Liveness, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 11)
			h.refuseReads(11, 90, seedTurnReason+": a gap")
			h.addSeedingPeer(11, 90)
		}},
		{"synchronous standby", PrimarySafety, func(_ *testing.T, h *History) { h.PrimarySamples[9].SynchronousStandbys = 1 }},
		{"slot holds an xmin", PrimarySafety, func(_ *testing.T, h *History) { h.PrimarySamples[9].Slots[0].HoldsXmin = true }},
		{"paused replica holds a snapshot", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 40)
			h.PrimarySamples[30].OldestSnapshotAge = 20 * time.Second
		}},
		{"copy holds a snapshot", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 40)
			h.addCopy(11, 31)
			h.PrimarySamples[30].OldestSnapshotAge = 20 * time.Second
		}},
		{"replica that has lost its disk holds a snapshot without a copy", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 40)
			h.PrimarySamples[30].OldestSnapshotAge = 20 * time.Second
		}},
		{"partition interrupts a table copy, whose lock ends before its snapshot", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 12, 13)
			h.addCopy(12, 27)
			h.PrimarySamples[30].OldestSnapshotAge = 20 * time.Second
		}},
		{"paused replica holds a snapshot beside a short copy", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 40)
			h.addCopy(11, 15)
			h.PrimarySamples[30].OldestSnapshotAge = 20 * time.Second
		}},
		{"copy holds a snapshot without a fault", PrimarySafety, func(_ *testing.T, h *History) {
			h.addCopy(11, 31)
			h.PrimarySamples[30].OldestSnapshotAge = 20 * time.Second
		}},
		{"abandoned copy holds a snapshot", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica, LosesData: true}, 10, 40)
			h.addCopy(11, 111)
			h.PrimarySamples[110].OldestSnapshotAge = 100 * time.Second
		}},
		{"paused replica holds back a slot", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: replica}, 10, 40)
			h.PrimarySamples[30].Slots[0].Confirmed = positionAt(10)
		}},
		{"slot retains WAL during a fault of another relay", PrimarySafety, func(_ *testing.T, h *History) {
			h.addSecondRelay(1)
			h.addFault(Fault{Node: secondRelay}, 140, 160)
			h.PrimarySamples[150].Slots[0].Restart = positionAt(10)
		}},
		{"slot is unconfirmed during a fault of another relay", PrimarySafety, func(_ *testing.T, h *History) {
			h.addSecondRelay(1)
			h.addFault(Fault{Node: secondRelay}, 140, 160)
			h.PrimarySamples[150].Slots[0].Confirmed = positionAt(130)
		}},
		{"slot retains WAL 25 s after its relay's recovery", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 100, 125)
			h.PrimarySamples[150].Slots[0].Restart = positionAt(10)
		}},
		{"slot retains WAL 15 s after its relay's recovery", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 100, 135)
			h.PrimarySamples[150].Slots[0].Restart = positionAt(10)
		}},
		{"relay with a physical slot is 20 s behind", PrimarySafety, func(_ *testing.T, h *History) {
			h.freezeRelay(131, 151)
			h.PrimarySamples[150].Slots[0].Confirmed = 0
		}},
		{"slot retains 44 s of WAL", accepted, func(_ *testing.T, h *History) { h.PrimarySamples[150].Slots[0].Restart = positionAt(107) }},
		{"slot retains 46 s of WAL", PrimarySafety, func(_ *testing.T, h *History) { h.PrimarySamples[150].Slots[0].Restart = positionAt(105) }},
		{"slot retains WAL", PrimarySafety, func(_ *testing.T, h *History) { h.PrimarySamples[150].Slots[0].Restart = positionAt(10) }},
	})
}

func runCheckCases(t *testing.T, buildCorrectHistory func(*testing.T) *History, cases []checkCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			history := buildCorrectHistory(t)
			test.modify(t, history)
			report, err := Check(history)
			if err != nil {
				t.Fatal(err)
			}
			isOther := func(violation Violation) bool { return violation.Promise != test.expected }
			if slices.ContainsFunc(report.Violations, isOther) || test.expected != accepted && len(report.Violations) == 0 {
				t.Errorf("violations = %+v, expected only and at least one of %q", report.Violations, test.expected)
			}
		})
	}
}

func TestCheckRejectsInconsistentRecording(t *testing.T) {
	t.Parallel()
	for expected, modify := range map[string]func(*History){
		"not in the commit order":    func(h *History) { h.Commits = h.Commits[:lastSecond-1] },
		"recorded as aborted":        func(h *History) { h.Transactions[3].Outcome = Aborted },
		"the model changed 1 rows":   func(h *History) { h.Transactions[3].Operations[1].RowCount = 2 },
		"disagrees with the primary": func(h *History) { h.Transactions[3].Operations[1].Argument++ },
		"answered no read":           func(h *History) { h.Reads = h.Reads[lastSecond:] },
		"did not finish":             func(h *History) { h.LoadEnd = 0 },
	} {
		history := buildHistory(t)
		modify(history)
		if _, err := Check(history); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestReportMeasuresDetectionAndRecovery(t *testing.T) {
	t.Parallel()
	history := buildHistory(t)
	history.addFault(Fault{Kind: "partition", Node: replica}, 10.5, 20.5)
	history.freezeReplica(10, 24)
	history.replicaSampleAt(13).Healthy = false
	report, err := Check(history)
	if err != nil {
		t.Fatal(err)
	}
	summary := report.Faults["partition"]
	if summary.Detection.Round(time.Second) != 3*time.Second || summary.Recovery.Round(time.Second) != 5*time.Second {
		t.Errorf("summary = %+v, expected detection after 3 s and recovery after 5 s", summary)
	}
}

func TestReportMeasuresOutageAfterHang(t *testing.T) {
	t.Parallel()
	history := buildHistory(t)
	history.addFault(Fault{Node: replica, StallsApply: true}, 10.5, 11)
	history.freezeReplica(10, 13)
	history.addJobReads(11, 30)
	if report, err := Check(history); err != nil || len(report.Hangs) != 1 || report.Hangs[0].String() != "3.5/21.0" {
		t.Errorf("report = %+v, error = %v; expected a stall of 3.5 s and an outage of 21 s", report, err)
	}
}

func TestModelDiscardsRolledBackOperations(t *testing.T) {
	t.Parallel()
	insert := func(id int64) Operation {
		return Operation{Kind: Insert, Table: Claim, First: id, Last: id, RowCount: 1}
	}
	state := newModel()
	err := state.applyTransaction([]Operation{
		insert(1), {Kind: Savepoint, Argument: 1}, insert(2), {Kind: Savepoint, Argument: 2}, insert(3),
		{Kind: RollbackTo, Argument: 1}, insert(3),
	})
	if rows := state[Claim].rows; err != nil || len(rows) != 2 || rows[1].copies != 1 || rows[3].copies != 1 {
		t.Errorf("rows = %v, error = %v, expected ids 1 and 3", rows, err)
	}
}

func FuzzReadHistory(f *testing.F) {
	var valid bytes.Buffer
	for _, event := range []Event{{Run: &Run{FormatVersion: FormatVersion}}, {Commit: &Commit{TransactionID: 1, Position: 2}}, {LoadEnd: 1}} {
		if err := json.NewEncoder(&valid).Encode(event); err != nil {
			f.Fatal(err)
		}
	}
	if history, err := ReadHistory(bytes.NewReader(valid.Bytes())); err != nil || len(history.Commits) != 1 {
		f.Fatalf("history = %+v, error = %v, expected one commit", history, err)
	}
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, content []byte) {
		if history, err := ReadHistory(bytes.NewReader(content)); err == nil && history.Run.FormatVersion != FormatVersion {
			t.Errorf("accepted format_version %d", history.Run.FormatVersion)
		}
	})
}
