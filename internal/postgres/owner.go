package postgres

import (
	"bytes"
	"fmt"
)

// IsClientProcess reports whether the child pid of the postmaster is a session of another role than ownRole, or a parallel worker of one.
func (s *Server) IsClientProcess(pid int, ownRole string) bool {
	commandLine := readCommandLine(pid)
	if leader, isWorker := bytes.CutPrefix(commandLine, []byte(s.formatTitle("parallel worker for PID "))); isWorker {
		_, _ = fmt.Sscanf(string(leader), "%d", &pid) // A title without a number is no session's either.
		commandLine = readCommandLine(pid)
	}
	return bytes.Contains(commandLine, []byte(" [local]")) && !s.hasTitle(commandLine, ownRole+" ")
}

// ListChildProcesses returns the process ids of the children of the postmaster that Start started.
func (s *Server) ListChildProcesses() []int {
	select {
	case <-s.Exited():
		return nil
	default:
		return listChildren(s.PID())
	}
}
