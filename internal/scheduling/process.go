package scheduling

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// LowPriorityNiceIncrement leaves a process about a tenth of the weight of the others.
const LowPriorityNiceIncrement = 10

// ReadCPUTime returns the CPU time that a process has used, or 0 if it does not exist.
func ReadCPUTime(processID int) time.Duration {
	const schedulerClock = 2 // The clock ID is that of clock_getcpuclockid(3).
	var used unix.Timespec
	if unix.ClockGettime(int32(^processID<<3|schedulerClock), &used) != nil {
		return 0
	}
	return time.Duration(used.Nano())
}

// LowerPriority gives a single-threaded process that leads its own session less CPU weight than the caller has.
// It fails with EAGAIN if any unprivileged process has changed an autogroup within the last 0.1 s.
func LowerPriority(processID int) error {
	const maxNice = 19
	ownPriority, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // The system call returns 20 - nice.
	if err == nil {
		err = unix.Setpriority(unix.PRIO_PROCESS, processID, min(20-ownPriority+LowPriorityNiceIncrement, maxNice))
	}
	if err != nil {
		return fmt.Errorf("set the nice value of process %d: %w", processID, err)
	}
	// Where the kernel groups processes by session, only the nice value of the group has an effect. See sched(7).
	err = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", processID), []byte(strconv.Itoa(LowPriorityNiceIncrement)), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
