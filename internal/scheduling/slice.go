package scheduling

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is a tenth of the usual time slice. From Linux 6.12 on, a thread with a shorter slice than the running one
// can preempt that when it wakes. Its share of the CPU time stays the same, so this needs no privilege. Earlier kernels ignore it.
const shortSlice = 300 * time.Microsecond

// UseShortSlices shortens the waits of a thread for a processor (journal/decisions/apply/cost-per-batch.md). An error only forgoes the gain.
func UseShortSlices(threadID int) { setSlice(threadID, shortSlice) }

// UseShortSlicesInProcess is UseShortSlices for this process. New threads and child processes inherit it.
func UseShortSlicesInProcess() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			UseShortSlices(threadID)
		}
	}
}

// UseDefaultSlices undoes UseShortSlices for the calling thread.
func UseDefaultSlices() { setSlice(0, 0) }

// setSlice keeps the nice value, and any other policy that an operator has chosen.
func setSlice(threadID int, slice time.Duration) {
	if current, err := unix.SchedGetAttr(threadID, 0); err == nil && current.Policy == unix.SCHED_NORMAL {
		_ = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: current.Policy, Nice: current.Nice, Runtime: uint64(slice)}, 0)
	}
}
