package postgres

import (
	"os"
	"os/exec"
	"time"
)

// attachLog directs the output of a postmaster to logFile, which it takes over. The caller runs release once it has started command.
func (s *Server) attachLog(command *exec.Cmd, logFile *os.File, exited <-chan struct{}) (release func()) {
	if s.log == nil {
		command.Stdout, command.Stderr = logFile, logFile
		return func() { _ = logFile.Close() }
	}
	command.Stdout, command.Stderr = s.log.File(), s.log.File()
	command.Args = append(command.Args, s.log.ListArguments()...)
	copied := make(chan struct{})
	s.mutex.Lock()
	s.logCopied = copied
	s.mutex.Unlock()
	go func() {
		defer close(copied)
		defer logFile.Close()
		s.log.CopyUntil(exited, logFile)
	}()
	return func() {}
}

// waitForLogFile follows the exit of a postmaster. It does not wait for a disk that hangs.
func (s *Server) waitForLogFile() {
	s.mutex.Lock()
	copied := s.logCopied
	s.mutex.Unlock()
	if copied != nil {
		select {
		case <-copied:
		case <-time.After(logFileTimeout):
		}
	}
}

const logFileTimeout = 5 * time.Second
