package demo

import (
	"fmt"
	"strings"
	"sync"
	"text/tabwriter"

	"slipstream/internal/lab/bench"
	"slipstream/internal/lab/workload"
)

// liveView interleaves messages with a table of the replicas.
type liveView struct {
	Display

	mutex       sync.Mutex
	previous    bench.Progress
	updateCount int
	// lineCount is the height of the table if that was the last output, and otherwise zero.
	lineCount int
}

// Write prints a message. The next table goes below it.
func (v *liveView) Write(message []byte) (int, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lineCount = 0
	return v.Output.Write(message)
}

func (v *liveView) draw(progress bench.Progress) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	frame := formatFrame(progress, v.previous)
	v.previous = progress
	v.updateCount++
	switch {
	case v.IsTerminal && v.lineCount > 0:
		fmt.Fprintf(v.Output, "\x1b[%dA\x1b[J%s", v.lineCount, frame)
	case v.IsTerminal || v.updateCount%plainFrameInterval == 0:
		fmt.Fprint(v.Output, frame)
	}
	v.lineCount = strings.Count(frame, "\n")
}

func formatFrame(progress, previous bench.Progress) string {
	rebill := "no rebill is running"
	if progress.RebillFraction >= 0 {
		doneCount := int(progress.RebillFraction*workload.RegionCount + 0.5)
		rebill = fmt.Sprintf("rebill [%s%s]", strings.Repeat("#", doneCount), strings.Repeat(".", workload.RegionCount-doneCount))
	}
	var frame strings.Builder
	fmt.Fprintf(&frame, "%4.0f s   primary: %.0f bookings/s   %s\n", progress.Elapsed.Seconds(), progress.BookingRate, rebill)
	table := tabwriter.NewWriter(&frame, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "replica\tstate\tlag ms\ttx/s\trows/s\tworkers\tspilled MiB\t")
	for index, replica := range progress.Replicas {
		status, workerCount := replica.Status, 0
		for _, stream := range status.Streams {
			workerCount += stream.WorkerCount
		}
		var transactionRate, rowRate float64
		if index < len(previous.Replicas) {
			seconds, before := (progress.Elapsed - previous.Elapsed).Seconds(), previous.Replicas[index].Status
			transactionRate = max(0, float64(status.AppliedTransactions)-float64(before.AppliedTransactions)) / seconds
			rowRate = max(0, float64(status.AppliedRows)-float64(before.AppliedRows)) / seconds
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.0f\t%d\t%d\t\n", replica.Name, status.State, replica.Lag.Milliseconds(), transactionRate, rowRate, workerCount, status.SpilledBytes>>20)
	}
	_ = table.Flush()
	return frame.String()
}
