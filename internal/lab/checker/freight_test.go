package checker

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// buildFreightHistory adds 100 bookings a second to buildHistory's result. The replica and then the primary count them each second.
func buildFreightHistory(t *testing.T) *History {
	t.Helper()
	history := buildHistory(t)
	history.Run.Freight = &FreightLoad{BookingRate: 100}
	for second := 1; second <= lastSecond; second++ {
		now := seconds(float64(second))
		history.FreightWrites = append(history.FreightWrites, FreightWrite{Kind: Bookings, Start: now - seconds(1), End: now, Count: 100})
		for _, node := range []string{replica, PrimaryNode} {
			history.FreightReads = append(history.FreightReads, FreightRead{Node: node, Start: now, End: now + 1, Position: positionAt(second), BookingCount: int64(100 * second)})
		}
	}
	for _, node := range []string{replica, PrimaryNode} {
		history.FreightChecksums = append(history.FreightChecksums, FreightChecksums{Node: node, Tables: map[string]string{"booking": "1", "shipment": "2"}})
	}
	return history
}

func (h *History) replicaCountAt(second int) *FreightRead { return &h.FreightReads[2*second-2] }
func (h *History) primaryCountAt(second int) *FreightRead { return &h.FreightReads[2*second-1] }

// retainRebill adds a rebill from second 50 to endSecond. In second 160 the slot retains the WAL since restartSecond.
func (h *History) retainRebill(endSecond float64, restartSecond int) {
	h.FreightWrites = append(h.FreightWrites, FreightWrite{Kind: Rebill, Start: seconds(50), End: seconds(endSecond)})
	h.PrimarySamples[159].Slots[0].Restart = positionAt(restartSecond)
}

// retainYoungRebill is retainRebill for a rebill from second 72.
func (h *History) retainYoungRebill(endSecond float64, restartSecond int) {
	h.retainRebill(endSecond, restartSecond)
	h.FreightWrites[len(h.FreightWrites)-1].Start = seconds(72)
}

// refuseCountsAfterFault adds a fault from second 10 to 20, after which the replica counts no bookings through endSecond.
func (h *History) refuseCountsAfterFault(endSecond int) {
	h.addFault(Fault{Node: replica}, 10, 20)
	for second := 10; second <= endSecond; second++ {
		read := h.replicaCountAt(second)
		read.Position, read.BookingCount, read.Failure = 0, 0, &Failure{SQLState: "55000"}
	}
}

func TestCheckFreight(t *testing.T) {
	t.Parallel()
	failure := &Failure{SQLState: "57P01"}
	runCheckCases(t, buildFreightHistory, []checkCase{
		{"correct history", accepted, func(*testing.T, *History) {}},
		{"wrong answer", Prefix, func(_ *testing.T, h *History) { h.replicaCountAt(5).WrongAnswer = "a shipment is missing" }},
		{"position lacks a booking", Prefix, func(_ *testing.T, h *History) { h.replicaCountAt(5).BookingCount-- }},
		{"booking disappears", Prefix, func(_ *testing.T, h *History) { h.replicaCountAt(5).BookingCount += 101 }},
		{"primary counts long before its position", accepted, func(_ *testing.T, h *History) { h.primaryCountAt(5).BookingCount = 1 }},
		{"primary loses bookings in a crash", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: PrimaryNode}, 5.5, 5.6)
			h.primaryCountAt(5).BookingCount += 150
		}},
		{"bookings are lost long before a crash", Prefix, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: PrimaryNode}, 8, 8.1)
			h.primaryCountAt(5).BookingCount += 150
		}},
		{"checksum differs", Prefix, func(_ *testing.T, h *History) { h.FreightChecksums[0].Tables["shipment"] = "3" }},
		{"checksum of a table is missing", Prefix, func(_ *testing.T, h *History) { delete(h.FreightChecksums[0].Tables, "booking") }},
		{"checksums are refused", Liveness, func(_ *testing.T, h *History) { h.FreightChecksums[0].Failure = failure }},
		{"checksums are not recorded", Liveness, func(_ *testing.T, h *History) { h.FreightChecksums = h.FreightChecksums[1:] }},
		{"freight table is unreadable for 58 s after a fault", accepted, func(_ *testing.T, h *History) { h.refuseCountsAfterFault(77) }},
		{"freight table is unreadable for 62 s after a fault", Liveness, func(_ *testing.T, h *History) { h.refuseCountsAfterFault(81) }},
		{"slot retains an open rebill", accepted, func(_ *testing.T, h *History) { h.retainRebill(150, 50) }},
		{"slot retains WAL from long before an open rebill", PrimarySafety, func(_ *testing.T, h *History) { h.retainRebill(150, 10) }},
		{"slot retains a rebill that has long ended", PrimarySafety, func(_ *testing.T, h *History) { h.retainRebill(65, 50) }},
		{"slot retains 3 s before an open rebill of 88 s", accepted, func(_ *testing.T, h *History) { h.retainYoungRebill(170, 69) }},
		{"slot retains 40 s before an open rebill of 88 s", PrimarySafety, func(_ *testing.T, h *History) { h.retainYoungRebill(170, 32) }},
		{"slot retains 3 s before a rebill that ended 25 s ago", PrimarySafety, func(_ *testing.T, h *History) { h.retainYoungRebill(135, 69) }},
		{"slot retains 91 s without a rebill", PrimarySafety, func(_ *testing.T, h *History) { h.PrimarySamples[159].Slots[0].Restart = positionAt(69) }},
		{"booking fails during a relay's fault", PrimarySafety, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: relay}, 9, 10)
			h.FreightWrites[9].Failure = failure
		}},
		{"booking fails during the primary's fault", accepted, func(_ *testing.T, h *History) {
			h.addFault(Fault{Node: PrimaryNode}, 9, 10)
			h.FreightWrites[9].Failure = failure
		}},
	})
}

func TestCheckRejectsIncompleteFreightLoad(t *testing.T) {
	t.Parallel()
	for expected, modify := range map[string]func(*History){
		"no booking was acknowledged": func(h *History) { h.FreightWrites = nil },
		"checksums are missing":       func(h *History) { h.FreightChecksums = h.FreightChecksums[:1] },
		"replica-0 answered no count": func(h *History) { h.FreightReads = h.FreightReads[1:2] },
		"primary answered no count":   func(h *History) { h.FreightReads = h.FreightReads[:1] },
	} {
		history := buildFreightHistory(t)
		modify(history)
		if _, err := Check(history); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestReportSummarizesFreight(t *testing.T) {
	t.Parallel()
	history := buildFreightHistory(t)
	history.addFault(Fault{Node: replica}, 9, 11)
	for _, second := range []int{10, 50} {
		history.replicaCountAt(second).Failure = &Failure{SQLState: "72000"}
	}
	report, err := Check(history)
	if err != nil {
		t.Fatal(err)
	}
	if summary := report.Freight; summary.BookingRate != 100 || summary.CheckedReads != lastSecond-2 || summary.EqualReplicas != 1 ||
		!maps.Equal(summary.FailedReads, map[string]int{"72000": 2}) || !maps.Equal(summary.FailedReadsWithoutFault, map[string]int{"72000": 1}) {
		t.Errorf("summary = %+v, expected 100 bookings/s, 1 equal replica and 2 refusals, 1 of them without a fault", summary)
	}
}

func TestOverloadExemptsOnlyDelays(t *testing.T) {
	t.Parallel()
	history := buildFreightHistory(t)
	history.Run.Overloaded = true
	history.freezeReplica(10, 30)
	history.serveOldState(50, 40, seconds(1))
	history.Exits = []Exit{{Node: relay, Time: seconds(60)}}
	report, err := Check(history)
	if err != nil {
		t.Fatal(err)
	}
	var promises []Promise
	for _, violation := range report.Violations {
		promises = append(promises, violation.Promise)
	}
	if !slices.Equal(promises, []Promise{Freshness, Liveness}) || len(report.Delays) != 1 {
		t.Errorf("violations = %+v, delays = %+v; expected the stale read and the exit, and the stall as a delay", report.Violations, report.Delays)
	}
}
