package checker

import (
	"testing"
	"time"
)

func TestCheckCountsNoHostStall(t *testing.T) {
	t.Parallel()
	addHostStall := func(start, end float64, modify func(*History)) func(*testing.T, *History) {
		return func(_ *testing.T, h *History) {
			modify(h)
			h.HostStalls = []HostStall{{Start: seconds(start), End: seconds(end)}}
		}
	}
	addPause := func(start, end float64, modify func(*History)) func(*testing.T, *History) {
		return func(t *testing.T, h *History) {
			addHostStall(start, end, modify)(t, h)
			h.HostStalls[0].IsPause = true
		}
	}
	stallReplicaLonger := func(h *History) { h.freezeReplica(10, 30) } // The stall lasts 20.5 s.
	stallReplica := func(h *History) { h.freezeReplica(10, 24) }       // The stall lasts 14.5 s.
	delayRecovery := func(h *History) {                                // The recovery lasts 65.5 s.
		h.addFault(Fault{Node: relay}, 10, 11)
		h.freezeRelay(10, 75)
		h.freezeReplica(10, 75)
	}
	retainWAL := func(h *History) { h.PrimarySamples[150].Slots[0].Restart = positionAt(102) }
	runCheckCases(t, buildHistory, []checkCase{
		{"stall contains a host stall of 5 s", accepted, addHostStall(12, 17, stallReplica)},
		{"stall contains a host stall of 4 s", Liveness, addHostStall(12, 16, stallReplica)},
		{"stall follows a host stall", Liveness, addHostStall(1, 12, stallReplica)},
		{"stall of twice the bound lies within contention", Liveness, addHostStall(5, 35, stallReplicaLonger)},
		{"stall of twice the bound contains a pause of 11 s", accepted, addPause(12, 23, stallReplicaLonger)},
		{"stall of twice the bound contains a pause of 10 s", Liveness, addPause(12, 22, stallReplicaLonger)},
		{"stall follows a pause", Liveness, addPause(1, 12, stallReplica)},
		{"stale read during a pause", Freshness, addPause(5, 25, func(h *History) { h.serveOldState(20, 10, time.Second) })},
		{"recovery contains a host stall of 6 s", accepted, addHostStall(20, 26, delayRecovery)},
		{"recovery contains a host stall of 5 s", Liveness, addHostStall(20, 25, delayRecovery)},
		{"slot retains 49 s of WAL with a host stall of 5 s", accepted, addHostStall(120, 125, retainWAL)},
		{"slot retains 49 s of WAL with a host stall of 3 s", PrimarySafety, addHostStall(120, 123, retainWAL)},
		{"stale read during a host stall", Freshness, addHostStall(5, 25, func(h *History) { h.serveOldState(20, 10, time.Second) })},
	})
}

func TestCheckAllowsConflictsOnlyFromTheCommitOfATypeChange(t *testing.T) {
	t.Parallel()
	runCheckCases(t, buildHistory, []checkCase{{"reader ends while the transaction is open", ReadErrors, func(_ *testing.T, h *History) {
		h.failReadAfterTypeChange(9, 11)
		h.Transactions[10].Start, h.Transactions[10].CommitStart = seconds(8), seconds(11)
	}}})
}
