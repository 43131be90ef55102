package inspector

import (
	"os"
	"strings"
	"sync/atomic"

	"slipstream/internal/watchdog"
)

// ReadDetector tells a process's waits for disk reads from those for writes. It is safe for concurrent use.
type ReadDetector struct {
	// pagesRead is the machine's counter at the latest disk wait. That of a process needs the permission to trace it.
	pagesRead atomic.Value
}

// IsWaitingForRead reports whether a process waits for a disk, and the machine has read from one since the previous such call.
func (d *ReadDetector) IsWaitingForRead(id watchdog.ProcessID) bool {
	if readProcess(id).State != "D" {
		return false
	}
	content, _ := os.ReadFile("/proc/vmstat")
	_, count, _ := strings.Cut(string(content), "\npgpgin ")
	count, _, _ = strings.Cut(count, "\n")
	return d.pagesRead.Swap(count) != count
}
