package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
)

// RunProgram runs a command of NewCommand and returns its combined output. Meanwhile ListRunningProcesses includes it.
// When ctx ends, it kills the program's process group and does not wait, because a tracer can withhold the exit status.
func (s *Server) RunProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	return s.runCommand(ctx, s.NewCommand(ctx, program, arguments...))
}

func (s *Server) runCommand(ctx context.Context, command *exec.Cmd) ([]byte, error) {
	var output bytes.Buffer
	command.Stdout, command.Stderr, command.Cancel = &output, &output, nil
	if err := command.Start(); err != nil {
		return nil, err
	}
	pid := command.Process.Pid
	s.programs.Store(pid, nil)
	defer s.programs.Delete(pid)
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	select {
	case err := <-result:
		return output.Bytes(), err
	case <-ctx.Done():
		signalProcesses([]int{-pid}, syscall.SIGKILL)
		return nil, context.Cause(ctx)
	}
}

// ReadProgramOutput is RunProgram, but accepts any exit status: pg_waldump reports the end of the WAL as a failure.
func (s *Server) ReadProgramOutput(ctx context.Context, program string, arguments ...string) (string, error) {
	output, err := s.RunProgram(ctx, program, arguments...)
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || !exit.Exited()) {
		return "", fmt.Errorf("run %s: %w", program, err)
	}
	return string(output), nil
}

// listProgramProcesses returns the programs of RunProgram and their descendants.
func (s *Server) listProgramProcesses() (pids []int) {
	for pid := range s.programs.Range {
		pids = append(pids, pid.(int))
	}
	for index := 0; index < len(pids); index++ {
		pids = append(pids, listChildren(pids[index])...)
	}
	return pids
}
