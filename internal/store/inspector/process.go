package inspector

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/watchdog"
)

// clockTick is the unit of the times in /proc on every architecture that Go supports.
const clockTick = 10 * time.Millisecond

// process is the kernel's view of a process. Its State is empty if it has exited.
type process struct {
	State       string
	cpuTicks    uint64
	threadCount uint64
}

// isBusy reports whether the process is runnable or waits for the disk.
func (p process) isBusy() bool { return p.State == "R" || p.State == "D" }

// readProcess runs hundreds of times a second. Package procfs needs several times the system calls and CPU time.
func readProcess(id watchdog.ProcessID) process {
	var buffer [512]byte // It covers the fields that parseProcess needs.
	return parseProcess(readProcessFile(id, "stat", buffer[:]))
}

// parseProcess takes the beginning of /proc/PID/stat: see proc_pid_stat(5).
func parseProcess(content []byte) (parsed process) {
	const stateField, userTimeField, systemTimeField, threadCountField = 3, 14, 15, 20
	number := stateField
	for field := range bytes.FieldsSeq(content[bytes.LastIndexByte(content, ')')+1:]) {
		switch number {
		case stateField:
			parsed.State = string(field)
		case userTimeField, systemTimeField:
			ticks, _ := strconv.ParseUint(string(field), 10, 64)
			parsed.cpuTicks += ticks
		case threadCountField:
			parsed.threadCount, _ = strconv.ParseUint(string(field), 10, 64)
			return parsed
		}
		number++
	}
	return process{}
}

// readWaitChannel returns the kernel function in which a process sleeps, or "0" or "" if the kernel does not disclose it.
func readWaitChannel(id watchdog.ProcessID) string {
	var buffer [128]byte
	return string(readProcessFile(id, "wchan", buffer[:]))
}

// readProcessFile returns the part of buffer that one read has filled, which is empty after an error.
func readProcessFile(id watchdog.ProcessID, name string, buffer []byte) []byte {
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(int(id))+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	count, _ := unix.Read(descriptor, buffer)
	return buffer[:max(count, 0)]
}
