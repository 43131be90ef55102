package postgres

import "fmt"

// ParallelWorkerFinder finds a server's parallel workers by their process titles. It reads each process's title once.
// One goroutine at a time may use it.
type ParallelWorkerFinder struct {
	Server *Server
	// leaders holds 0 for a process that is no parallel worker.
	leaders map[int]int
}

// FindParallelWorkers returns the process ID of each worker's leader, by the worker's process ID.
func (f *ParallelWorkerFinder) FindParallelWorkers() map[int]int {
	leaders, workers := map[int]int{}, map[int]int{}
	for _, pid := range listChildren(f.Server.PID()) {
		leader, isKnown := f.leaders[pid]
		if !isKnown {
			commandLine := readCommandLine(pid)
			if !f.Server.hasTitle(commandLine, "") {
				continue // It has exited, or has not set its title yet.
			}
			_, _ = fmt.Sscanf(string(commandLine), f.Server.formatTitle("parallel worker for PID %d"), &leader)
		}
		if leaders[pid] = leader; leader != 0 {
			workers[pid] = leader
		}
	}
	f.leaders = leaders
	return workers
}
