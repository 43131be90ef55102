package checker

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

const (
	maxPrintedViolationsPerNode = 3
	hangGracePeriod             = 5 * time.Second
)

// FaultSummary holds the worst times of one kind of fault.
type FaultSummary struct {
	Count int `json:"count"`
	// Detection is the time from injection until a status endpoint first showed the fault. It is taken
	// only from faults that overlapped no other, and is absent where no status changed.
	Detection time.Duration `json:"detection,omitempty"`
	// Recovery is the time from healing until the affected node's lag was under LagBound, for a fault
	// that overlapped no other; OverlappedRecovery is for one that healed last among several.
	Recovery           time.Duration `json:"recovery,omitempty"`
	OverlappedRecovery time.Duration `json:"overlapped_recovery,omitempty"`
	// Stall is the longest period without progress on a replica during a fault that overlapped no other.
	Stall time.Duration `json:"stall,omitempty"`
}

// HangSummary holds the longest times, after one hang, without a visible commit and without a read of the large tables at a new position.
type HangSummary struct {
	Stall  time.Duration `json:"stall"`
	Outage time.Duration `json:"outage"`
}

func (s HangSummary) String() string {
	return fmt.Sprintf("%.1f/%.1f", s.Stall.Seconds(), s.Outage.Seconds())
}

// Report is the result of checking a history.
type Report struct {
	Run          Run                      `json:"run"`
	Duration     time.Duration            `json:"duration"`
	Transactions map[Outcome]int          `json:"transactions"`
	CheckedReads int                      `json:"checked_reads"`
	FailedReads  map[string]int           `json:"failed_reads"` // by SQLSTATE
	FaultCount   int                      `json:"fault_count"`
	Faults       map[string]*FaultSummary `json:"faults"`
	Seeds        int                      `json:"seeds"`
	// WatchdogResolutions counts all resolutions; one without a fault is also a violation.
	WatchdogResolutions int         `json:"watchdog_resolutions"`
	MaxSpilledBytes     int64       `json:"max_spilled_bytes"`
	Violations          []Violation `json:"violations"`
	// JudgedSlotSamples counts those of SlotSamples to which the bound on retained WAL applied.
	SlotSamples       int `json:"slot_samples"`
	JudgedSlotSamples int `json:"judged_slot_samples"`
	// Delays are the missed bounds of an overloaded run.
	Delays     []Violation       `json:"delays,omitempty"`
	Freight    *FreightSummary   `json:"freight,omitempty"`
	Migrations *MigrationSummary `json:"migrations,omitempty"`
	// HostStallTime is the sum of the host stalls under load.
	HostStallTime time.Duration `json:"host_stall_time,omitempty"`
	// LongestStall is the longest one to which StallBound applied.
	LongestStall time.Duration `json:"longest_stall"`
	// Hangs has each stall of apply that overlapped no other fault, in ascending order.
	Hangs []HangSummary `json:"hangs,omitempty"`
	// Jobs counts the committed transactions of each kind of job.
	Jobs map[string]int `json:"jobs,omitempty"`
	// LongestOutage is the longest time without a fault in which a replica answered no read of its large tables at a new position.
	LongestOutage time.Duration `json:"longest_outage,omitempty"`
}

func buildReport(history *History, oracle *oracle, episodes map[string][]episode) *Report {
	pauseTime, contentionTime := history.sumHostStalls(0, history.LoadEnd)
	report := &Report{
		Run: history.Run, Duration: history.LoadEnd, FaultCount: len(history.Faults), Freight: summarizeFreight(history, episodes),
		Transactions: map[Outcome]int{}, FailedReads: map[string]int{}, Faults: map[string]*FaultSummary{}, Jobs: map[string]int{},
		HostStallTime: pauseTime + contentionTime, Migrations: summarizeMigrations(history, episodes),
	}
	for _, transaction := range history.Transactions {
		report.Transactions[transaction.Outcome]++
		if transaction.IsJob && transaction.Outcome == Committed {
			report.Jobs[transaction.Kind]++
		}
	}
	for _, read := range history.Reads {
		if len(read.Digests) > 0 {
			report.CheckedReads++
		}
		if read.Failure != nil {
			report.FailedReads[read.Failure.SQLState]++
		}
	}
	for _, fault := range history.Faults {
		if report.Faults[fault.Kind] == nil {
			report.Faults[fault.Kind] = &FaultSummary{}
		}
		report.Faults[fault.Kind].Count++
	}
	for node, nodeEpisodes := range episodes {
		samples := history.listSamples(node)
		report.Seeds += len(listSeeds(samples))
		report.WatchdogResolutions += len(listWatchdogResolutions(samples))
		for _, sample := range samples {
			report.MaxSpilledBytes = max(report.MaxSpilledBytes, sample.SpilledBytes)
		}
		var stalls []stall
		if slices.Contains(history.Run.Replicas, node) {
			stalls = listStalls(history, oracle, node, nil)
		}
		nextStart, outages := never, history.listOutages(node)
		for _, episode := range slices.Backward(nodeEpisodes) {
			if episode.recovered != never {
				report.addEpisode(episode, nextStart, samples, stalls, outages)
			}
			nextStart = episode.start
		}
	}
	slices.SortFunc(report.Hangs, func(a, b HangSummary) int { return int(a.Stall - b.Stall) })
	return report
}

func (r *Report) addEpisode(episode episode, nextStart Time, samples []Sample, stalls []stall, outages []period) {
	summary := r.Faults[episode.getLastHealed().Kind]
	if len(episode.faults) > 1 {
		summary.OverlappedRecovery = max(summary.OverlappedRecovery, episode.recovered-episode.healed)
		return
	}
	summary.Recovery = max(summary.Recovery, episode.recovered-episode.healed)
	summary.Detection = max(summary.Detection, measureDetection(episode, samples))
	// The work that a hang has lost can stall a commit that follows the recovery.
	end, isHang := episode.recovered, episode.faults[0].StallsApply
	if isHang {
		end += hangGracePeriod
	}
	measure := func(p period) time.Duration {
		if p.start < end && episode.start < p.end && p.end < nextStart {
			return p.end - p.start
		}
		return 0
	}
	var hang HangSummary
	for _, stall := range stalls {
		hang.Stall = max(hang.Stall, measure(stall.period))
	}
	for _, outage := range outages {
		hang.Outage = max(hang.Outage, measure(outage))
	}
	if summary.Stall = max(summary.Stall, hang.Stall); isHang {
		r.Hangs = append(r.Hangs, hang)
	}
}

// measureDetection returns the time until the node's own status first showed the episode, or 0.
func measureDetection(episode episode, samples []Sample) time.Duration {
	first, _ := slices.BinarySearchFunc(samples, episode.start, func(sample Sample, at Time) int { return int(sample.End - at) })
	if first == 0 {
		return 0
	}
	before := samples[first-1]
	for _, sample := range samples[first:] {
		if sample.End > episode.recovered || !sample.Reachable {
			break
		}
		if !sample.Healthy || sample.Upstream != before.Upstream || sample.WatchdogResolutions > before.WatchdogResolutions {
			return sample.End - episode.start
		}
	}
	return 0
}

// Print writes the report as text, with the first few violations of each promise and node.
func (r *Report) Print(output io.Writer) {
	fmt.Fprintf(output, "seed %d, source %s, %d relays, %d replicas, %s\n",
		r.Run.Seed, r.Run.Source, len(r.Run.Relays), len(r.Run.Replicas), r.Duration.Round(time.Second))
	fmt.Fprintf(output, "transactions: %v\nreads checked: %d; failed, by SQLSTATE: %v\n", r.Transactions, r.CheckedReads, r.FailedReads)
	if r.Migrations != nil {
		r.Migrations.print(output)
	}
	if r.Freight != nil {
		r.Freight.print(output, *r.Run.Freight)
	}
	if r.Run.JobRowCount > 0 {
		fmt.Fprintf(output, "commits of jobs of %d rows: %v\n", r.Run.JobRowCount, r.Jobs)
	}
	fmt.Fprintf(output, "longest judged stall: %s; longest outage of a large table without a fault: %s\n", formatSeconds(r.LongestStall), formatSeconds(r.LongestOutage))
	if r.HostStallTime > 0 {
		fmt.Fprintf(output, "stalls of the machine: %s\n", formatSeconds(r.HostStallTime))
	}
	fmt.Fprintf(output, "stall/outage of each single hang, in seconds: %v\n", r.Hangs)
	fmt.Fprintf(output, "retained WAL: judged in %d of %d samples of slots\n", r.JudgedSlotSamples, r.SlotSamples)
	fmt.Fprintf(output, "faults: %d; seeds: %d; watchdog_resolutions: %d; highest spilled_bytes: %d\n\n",
		r.FaultCount, r.Seeds, r.WatchdogResolutions, r.MaxSpilledBytes)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault (worst times)\tcount\tdetection\tstall\trecovery\trecovery when overlapped")
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		summary := r.Faults[kind]
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\n", kind, summary.Count, formatSeconds(summary.Detection),
			formatSeconds(summary.Stall), formatSeconds(summary.Recovery), formatSeconds(summary.OverlappedRecovery))
	}
	table.Flush()
	if r.Run.Overloaded {
		r.printViolations(output, "delays, which are not judged under overload", r.Delays)
	}
	r.printViolations(output, "violations", r.Violations)
}

func (r *Report) printViolations(output io.Writer, title string, violations []Violation) {
	fmt.Fprintf(output, "\n%s: %d\n", title, len(violations))
	printed := map[string]int{}
	for _, violation := range violations {
		key := string(violation.Promise) + violation.Node
		if printed[key]++; printed[key] <= maxPrintedViolationsPerNode {
			fmt.Fprintf(output, "  %s %s at %.3fs (%s UTC): %s\n", violation.Promise, violation.Node, violation.Time.Seconds(),
				r.Run.StartedAt.Add(violation.Time).UTC().Format("15:04:05.000"), violation.Message)
		}
	}
}

func formatSeconds(duration time.Duration) string {
	if duration == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f s", duration.Seconds())
}
