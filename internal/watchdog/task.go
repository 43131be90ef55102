package watchdog

import (
	"bytes"
	"context"
	"regexp"
	"runtime"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
)

const taskLabel = "watchdog_task"

// TaskID identifies a goroutine together with the goroutines that it starts.
type TaskID uint64

var taskCount atomic.Uint64

// NewTaskID returns an identifier that is unique in this process.
func NewTaskID() TaskID { return TaskID(taskCount.Add(1)) }

// Run calls run as the task. Whatever it computes, reads or writes then counts as progress of its waits.
func (id TaskID) Run(ctx context.Context, run func(context.Context) error) (err error) {
	pprof.Do(ctx, pprof.Labels(taskLabel, strconv.FormatUint(uint64(id), 10)), func(ctx context.Context) { err = run(ctx) })
	return err
}

// stackPattern matches an entry of the goroutine profile: its program counters, innermost first, and its task.
var stackPattern = regexp.MustCompile(`(?m)^\d+ @ (.+)\n# labels: .*"` + taskLabel + `":"(\d+)"`)

// findBusyTasks returns the tasks with a goroutine that runs, is runnable or is in a system call.
// That is the analogue of a process in state R or D. A wait for a socket parks the goroutine.
func findBusyTasks() map[TaskID]bool {
	var profile bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A write to a buffer cannot fail.
	busy := map[TaskID]bool{}
	for _, match := range stackPattern.FindAllSubmatch(profile.Bytes(), -1) {
		if id, err := strconv.ParseUint(string(match[2]), 10, 64); err == nil && isBusyStack(bytes.Fields(match[1])) {
			busy[TaskID(id)] = true
		}
	}
	return busy
}

// isBusyStack also holds for a goroutine whose allocation waits for the garbage collector.
func isBusyStack(programCounters [][]byte) bool {
	getFunctionName := func(depth int) string {
		address, _ := strconv.ParseUint(string(programCounters[depth]), 0, 64)
		return runtime.FuncForPC(uintptr(address) - 1).Name()
	}
	return len(programCounters) < 2 || getFunctionName(0) != "runtime.gopark" || getFunctionName(1) == "runtime.gcParkAssist" ||
		len(programCounters) > 2 && getFunctionName(2) == "runtime.gcParkAssist"
}
