package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"slipstream/internal/cluster"
)

// listStoreProcesses returns the processes of a replica's store. Each runs in the store's data directory.
func listStoreProcesses(node *cluster.Node) []int {
	dataDirectory, err := os.Stat(filepath.Join(node.StoreDirectory(), "data"))
	if err != nil {
		return nil
	}
	var pids []int
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if directory, err := os.Stat("/proc/" + entry.Name() + "/cwd"); err == nil && os.SameFile(directory, dataDirectory) && isPostgres(pid) {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func isPostgres(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	return string(name) == "postgres\n"
}

func readProcessTitle(pid int) string {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.Trim(string(commandLine), "\x00 ")
}

func signalProcesses(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // Fails if it has exited.
	}
}

// pauseProcesses stops processes until wait returns. Handles keep a reused process id from being signalled.
func pauseProcesses(pids []int, wait func()) {
	for _, pid := range pids {
		if process, err := os.FindProcess(pid); err == nil {
			_ = process.Signal(syscall.SIGSTOP)
			defer func() { _, _ = process.Signal(syscall.SIGCONT), process.Release() }()
		}
	}
	wait()
}
