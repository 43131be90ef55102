package checker

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// unflushedCommitBound exceeds the age of any asynchronous commit that a crash of the primary loses.
const unflushedCommitBound = 2 * time.Second

// FreightLoad describes the benchmark's workload, which ran beside the recorded transactions. It has too
// many transactions to model, so its clients check their own answers, and checksums cover its final state.
type FreightLoad struct {
	BookingRate   float64 `json:"booking_rate"`
	ShipmentCount int64   `json:"shipments"`
	// ClientCount is the number of clients of each replica.
	ClientCount int `json:"clients"`
}

// FreightWriteKind distinguishes the freight workload's writers.
type FreightWriteKind string

// The kinds of FreightWrite.
const (
	Bookings      FreightWriteKind = "bookings"
	Rebill        FreightWriteKind = "rebill"
	AbortedRebill FreightWriteKind = "aborted-rebill"
	// CancelledRebill was open when the load ended.
	CancelledRebill FreightWriteKind = "cancelled-rebill"
)

// FreightWrite is one rebill, or the bookings of a period.
type FreightWrite struct {
	Kind  FreightWriteKind `json:"kind"`
	Start Time             `json:"start"`
	End   Time             `json:"end"`
	// Count is the number of acknowledged bookings, or of updated shipments.
	Count   int64    `json:"count,omitempty"`
	Failure *Failure `json:"failure,omitempty"`
}

// FreightRead is one query of the freight tables.
type FreightRead struct {
	Node  string `json:"node"`
	Kind  string `json:"kind"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// Position is set if the query counted the bookings. On the primary it is at or after every counted commit.
	Position     LSN   `json:"position,omitempty"`
	BookingCount int64 `json:"booking_count,omitempty"`
	// WrongAnswer describes an answer that no committed state gives.
	WrongAnswer string   `json:"wrong_answer,omitempty"`
	Failure     *Failure `json:"failure,omitempty"`
}

// FreightChecksums is a node's final content of the freight tables, or why it could not be read.
type FreightChecksums struct {
	Node    string            `json:"node"`
	Time    Time              `json:"time"`
	Tables  map[string]string `json:"tables,omitempty"`
	Failure *Failure          `json:"failure,omitempty"`
}

func (h *History) findFreightChecksums(node string) FreightChecksums {
	if index := slices.IndexFunc(h.FreightChecksums, func(checksums FreightChecksums) bool { return checksums.Node == node }); index >= 0 {
		return h.FreightChecksums[index]
	}
	return FreightChecksums{Node: node, Time: h.LoadEnd, Failure: &Failure{Message: "the history has none"}}
}

// listBookingCounts returns the end and the position of each count that node answered, in time order.
func (h *History) listBookingCounts(node string) []progress {
	var counts []progress
	for _, read := range h.FreightReads {
		if read.Node == node && read.Position != 0 {
			counts = append(counts, progress{read.End, read.Position})
		}
	}
	slices.SortFunc(counts, func(a, b progress) int { return cmp.Compare(a.time, b.time) })
	return counts
}

// validateFreight rejects a history in which the announced freight workload did not run.
func validateFreight(history *History) error {
	if history.Run.Freight == nil {
		return nil
	}
	if !slices.ContainsFunc(history.FreightWrites, func(write FreightWrite) bool { return write.Kind == Bookings && write.Count > 0 }) {
		return errors.New("no booking was acknowledged")
	}
	if checksums := history.findFreightChecksums(PrimaryNode); len(checksums.Tables) == 0 {
		return fmt.Errorf("the primary's freight checksums are missing: %+v", checksums.Failure)
	}
	for _, node := range append([]string{PrimaryNode}, history.Run.Replicas...) {
		if len(history.listBookingCounts(node)) == 0 {
			return fmt.Errorf("%s answered no count of the bookings", node)
		}
	}
	return nil
}

// checkFreight checks the freight workload:
//   - P1: no answer is wrong, the number of bookings agrees with the position, and the final checksums are the primary's;
//   - P3: every replica catches up and yields its checksums;
//   - P5: a write fails only during a fault of the primary.
func checkFreight(history *History) []Violation {
	if history.Run.Freight == nil {
		return nil
	}
	violations := checkBookingCounts(history)
	for _, read := range history.FreightReads {
		if read.WrongAnswer != "" {
			violations.add(Prefix, read.Node, read.End, "%s", read.WrongAnswer)
		}
	}
	primaryFaults := history.listFaultsAffecting(PrimaryNode)
	for _, write := range history.FreightWrites {
		if write.Failure != nil && !overlapsAny(primaryFaults, write.Start, write.End) {
			violations.add(PrimarySafety, PrimaryNode, write.End, "%s failed: %s", write.Kind, write.Failure.Message)
		}
	}
	expected := history.findFreightChecksums(PrimaryNode).Tables
	for _, node := range history.Run.Replicas {
		actual := history.findFreightChecksums(node)
		if actual.Failure != nil {
			violations.add(Liveness, node, actual.Time, "no final checksums: %s", actual.Failure.Message)
			continue
		}
		for _, table := range slices.Sorted(maps.Keys(expected)) {
			if actual.Tables[table] != expected[table] {
				violations.add(Prefix, node, actual.Time, "table %s has the final checksum %q, expected %q", table, actual.Tables[table], expected[table])
			}
		}
	}
	return violations
}

// checkBookingCounts requires that a replica shows at least as many bookings as any node showed at the same
// or an earlier position. That ties the freight tables to the position, which checkFreshness judges.
func checkBookingCounts(history *History) violationList {
	primaryFaults := history.listFaultsAffecting(PrimaryNode)
	reads := filter(history.FreightReads, func(read FreightRead) bool {
		mayBeLost := read.Node == PrimaryNode && overlapsAny(primaryFaults, read.Start, read.End+unflushedCommitBound)
		return read.Position != 0 && !mayBeLost
	})
	slices.SortFunc(reads, func(a, b FreightRead) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(b.BookingCount, a.BookingCount))
	})
	var violations violationList
	var highest FreightRead
	for _, read := range reads {
		if read.BookingCount > highest.BookingCount {
			highest = read
		} else if read.Node != PrimaryNode && read.BookingCount < highest.BookingCount {
			violations.add(Prefix, read.Node, read.End, "position %s has %d bookings, but %s had %d at %s",
				read.Position, read.BookingCount, highest.Node, highest.BookingCount, highest.Position)
		}
	}
	return violations
}

// FreightSummary is the freight load that a run achieved.
type FreightSummary struct {
	// BookingRate is the mean per second, outside the primary's faults.
	BookingRate float64 `json:"booking_rate"`
	// Rebills counts those that ran to their commit or rollback.
	Rebills       map[FreightWriteKind]int `json:"rebills"`
	LongestRebill time.Duration            `json:"longest_rebill"`
	CheckedReads  int                      `json:"checked_reads"`
	// FailedReads counts by SQLSTATE. FailedReadsWithoutFault is the part that overlapped no fault and no recovery.
	FailedReads             map[string]int `json:"failed_reads"`
	FailedReadsWithoutFault map[string]int `json:"failed_reads_without_fault"`
	// EqualReplicas is the number of replicas whose final checksums are the primary's.
	EqualReplicas int `json:"equal_replicas"`
}

func summarizeFreight(history *History, episodes map[string][]episode) *FreightSummary {
	if history.Run.Freight == nil {
		return nil
	}
	summary := &FreightSummary{Rebills: map[FreightWriteKind]int{}, FailedReads: map[string]int{}, FailedReadsWithoutFault: map[string]int{}}
	primaryFaults := history.listFaultsAffecting(PrimaryNode)
	var bookingCount int64
	var bookingTime time.Duration
	for _, write := range history.FreightWrites {
		switch {
		case write.Failure != nil || write.Kind == CancelledRebill:
		case write.Kind != Bookings:
			summary.Rebills[write.Kind]++
			summary.LongestRebill = max(summary.LongestRebill, write.End-write.Start)
		case !overlapsAny(primaryFaults, write.Start, write.End):
			bookingCount, bookingTime = bookingCount+write.Count, bookingTime+write.End-write.Start
		}
	}
	summary.BookingRate = float64(bookingCount) / max(bookingTime, time.Second).Seconds()
	for _, read := range history.FreightReads {
		switch {
		case read.Node == PrimaryNode:
		case read.Failure == nil:
			summary.CheckedReads++
		default:
			summary.FailedReads[read.Failure.SQLState]++
			if !overlapsEpisode(episodes, []string{read.Node}, read.Start, read.End, acceptEveryEpisode) {
				summary.FailedReadsWithoutFault[read.Failure.SQLState]++
			}
		}
	}
	for _, node := range history.Run.Replicas {
		if maps.Equal(history.findFreightChecksums(node).Tables, history.findFreightChecksums(PrimaryNode).Tables) {
			summary.EqualReplicas++
		}
	}
	return summary
}

func (s *FreightSummary) print(output io.Writer, offered FreightLoad) {
	fmt.Fprintf(output, "freight: %.0f of %.0f bookings/s; rebills of %d rows: %v, the longest in %s; replicas with equal checksums: %d\n",
		s.BookingRate, offered.BookingRate, offered.ShipmentCount, s.Rebills, formatSeconds(s.LongestRebill), s.EqualReplicas)
	fmt.Fprintf(output, "freight reads checked: %d; failed, by SQLSTATE: %v; of these without a fault: %v\n", s.CheckedReads, s.FailedReads, s.FailedReadsWithoutFault)
}
