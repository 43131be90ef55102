package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// writeOutputFiles writes result.json, report.txt and, after a load, lag.svg.
func (r *run) writeOutputFiles() error {
	if r.options.OutputDirectory == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(r.result, "", " ")
	if err != nil {
		return err
	}
	var report strings.Builder
	r.result.WriteReport(&report)
	files := map[string]string{"result.json": string(encoded) + "\n", "report.txt": report.String() + r.result.FormatSummary() + "\n"}
	if r.result.Load != nil {
		files["lag.svg"] = renderPlot(&r.result)
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(r.options.OutputDirectory, name), []byte(content), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// formatNumber keeps at least three significant digits and uses no exponent.
func formatNumber(value float64) string {
	switch {
	case value >= 100 || value == 0:
		return strconv.FormatFloat(value, 'f', 0, 64)
	case value >= 10:
		return strconv.FormatFloat(value, 'f', 1, 64)
	}
	return strconv.FormatFloat(value, 'f', 2, 64)
}

func (d Distribution) formatColumns() string {
	return formatNumber(d.P50) + "\t" + formatNumber(d.P99) + "\t" + formatNumber(d.Max)
}

func (r *Result) formatChecks() string {
	if len(r.Failures) > 0 {
		return "FAILED"
	}
	return "ok"
}

func (r RebillResult) formatName() string {
	if r.Job != "" {
		return "job " + r.Job
	}
	return fmt.Sprintf("rebill of %.3gM rows", float64(r.RowCount)/1e6)
}

// FormatSummary returns the headline figures as one line of name=value pairs.
func (r *Result) FormatSummary() string {
	line := fmt.Sprintf("scenario=%s seed=%d source=%s replicas=%d checks=%s", r.Options.Scenario, r.Options.Seed, cmp.Or(r.Source, "none"), r.Options.ReplicaCount, r.formatChecks())
	if r.Options.Job != nil {
		line += " job=" + r.Options.Job.Name
	}
	for _, figure := range r.Figures {
		line += " " + figure.Name + "=" + formatNumber(figure.Value)
	}
	return line
}

// WriteReport writes the result as tables.
func (r *Result) WriteReport(output io.Writer) {
	fmt.Fprintf(output, "Scenario %s, seed %d: PostgreSQL %s, %d CPUs, %.0f GiB, source %s, %d shipments; set-up took %.0f s.\n",
		r.Options.Scenario, r.Options.Seed, r.Machine.PostgresVersion, r.Machine.CPUCount, float64(r.Machine.MemoryBytes)/(1<<30),
		cmp.Or(r.Source, "none"), r.Options.Dataset.ShipmentCount, r.SetUpSeconds)
	if r.StoreMedium != "" {
		fmt.Fprintln(output, r.StoreMedium)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if r.Load != nil {
		r.Load.writePrimary(output, r.Options)
		r.Load.writeLag(table)
		r.Load.writeReads(table)
		r.Load.Resources.write(table)
	} else {
		fmt.Fprintln(table)
		for _, figure := range r.Figures {
			fmt.Fprintf(table, "%s\t%s\n", figure.Name, formatNumber(figure.Value))
		}
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\nChecksums of %d tables equal the primary's on %d replicas.\n", r.VerifiedTableCount, r.VerifiedReplicaCount)
	for _, table := range slices.Sorted(maps.Keys(r.UnreplicatedTables)) {
		fmt.Fprintf(output, "%s is not replicated: %s\n", table, r.UnreplicatedTables[table])
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(output, "FAILED:", failure)
	}
}

func (l *LoadResult) writePrimary(output io.Writer, options Options) {
	fmt.Fprintf(output, "Bookings (synchronous_commit=%s): %.0f/s offered, %.0f/s achieved over %.0f s.\n", l.SynchronousCommit, options.BookingRate, l.BookingRate, l.Seconds)
	for _, rebill := range l.Rebills {
		fmt.Fprintf(output, "The %s took %.1f s; bookings meanwhile %.0f/s, worst second %.0f.\n",
			rebill.formatName(), rebill.EndSeconds-rebill.StartSeconds, rebill.BookingRate, rebill.LowestBookingRate)
	}
	if l.ContendedShare > 0 {
		fmt.Fprintf(output, "In a rebill's second half %.2f%% of the bookings wait for its row locks.\n", 100*l.ContendedShare)
	}
	for _, system := range l.Systems {
		if system.UnavailableSeconds > 0 {
			fmt.Fprintf(output, "On %s the job's probe query was refused or blocked for %.1f s.\n", system.Name, system.UnavailableSeconds)
		}
	}
	if l.Kill != nil {
		fmt.Fprintf(output, "Killed %s at %.1f s; lag stayed under %s from %.1f s after that.\n", l.Kill.Node, l.Kill.Seconds, lagBound, l.Kill.RecoverySeconds)
	}
}

func (l *LoadResult) writeLag(table io.Writer) {
	fmt.Fprintln(table, "\nLag (ms)\tp50\tp99\tmax\trefused s\tspilled MiB\trollbacks\twatchdog\tseeds")
	for _, system := range l.Systems {
		fmt.Fprintf(table, "%s\t%s\t\t\t\t\t\n", system.Name, system.Lag.formatColumns())
		for _, replica := range system.Replicas {
			name := replica.Name
			if !replica.CaughtUp {
				name += " (lower bound)"
			}
			counters := "\t\t\t"
			if system.Name == SystemSlipstream {
				counters = fmt.Sprintf("%d\t%d\t%d\t%d", replica.SpilledBytes>>20, replica.SpeculativeRollbacks, replica.WatchdogResolutions, replica.SeedCount)
			}
			fmt.Fprintf(table, "  %s\t%s\t%s\t%s\n", name, replica.Lag.formatColumns(), formatNumber(replica.RefusedSeconds), counters)
		}
	}
	fmt.Fprintf(table, "commit on the primary (included)\t%s\t\t\t\t\t\n", l.MarkerCommit.formatColumns())
}

func (l *LoadResult) writeReads(table io.Writer) {
	fmt.Fprintln(table, "\nReads (ms)\tp50\tp99\tmax\tanswered\terrors\t")
	for _, system := range l.Systems {
		for _, kind := range readKinds {
			if reads, exists := system.Reads[kind]; exists {
				fmt.Fprintf(table, "%s %s\t%s\t%d\t%d\t%.100s\n", system.Name, kind, reads.Latency.formatColumns(), reads.Latency.Count, reads.ErrorCount,
					strings.Join(strings.Fields(reads.FirstError), " "))
			}
		}
	}
}

func (r Resources) write(table io.Writer) {
	// A node's Go process and its PostgreSQL server share a row.
	var names []string
	rows, writeRates := map[string][2]string{}, map[string]float64{}
	for _, process := range r.Processes {
		name, cells := process.Name, fmt.Sprintf("%.2f\t%d", process.Cores, process.MemoryBytes>>20)
		if process.Kind == ProcessReplication {
			name, cells = "  of which for "+name, fmt.Sprintf("%.2f\t", process.Cores)
		}
		row, exists := rows[name]
		if !exists {
			names, row = append(names, name), [2]string{"\t", "\t"}
		}
		if process.Kind == ProcessGo || process.Kind == ProcessLab {
			row[0] = cells
		} else {
			row[1] = cells
		}
		rows[name] = row
		writeRates[name] += process.WriteRate
	}
	fmt.Fprintln(table, "\nResources\tGo cores\tpeak MiB\tPostgreSQL cores\tMiB\tdisk writes MB/s")
	for _, name := range names {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.1f\n", name, rows[name][0], rows[name][1], writeRates[name]/1e6)
	}
	fmt.Fprintf(table, "This machine: %.1f cores busy, %.0f MB/s written; the run's files peaked at %.1f GB.\n", r.MachineCores, r.MachineWriteRate/1e6, float64(r.PeakDiskBytes)/1e9)
}
