package postgres

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
)

// ErrInterrupted is wrapped by a failure of Start or Initialize that says nothing about the data or the settings.
var ErrInterrupted = errors.New("interrupted by a signal from another process")

var (
	// terminationSignals omits those that a process raises itself, such as SIGABRT after a PANIC.
	terminationSignals = []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGKILL, syscall.SIGTERM}
	// initdb starts its server through a shell, which adds 128 to the number of the signal.
	terminationPattern = regexp.MustCompile(`terminated by signal (1|2|3|9|15)\b|exited with exit code (137|143)\b|received \w+ shutdown request|due to administrator command`)
	// A child that handles SIGTERM or SIGQUIT exits without a message.
	childExitPattern  = regexp.MustCompile(`\(PID \d+\) exited with exit code [12]\b`)
	fatalErrorPattern = regexp.MustCompile(`\b(FATAL|PANIC):`)
)

// markInterruption adds ErrInterrupted to failure if the exit status or the output of the program shows that cause.
func markInterruption(failure, exitErr error, output []byte) error {
	isInterrupted := terminationPattern.Match(output) || childExitPattern.Match(output) && !fatalErrorPattern.Match(output)
	if exit, isExit := errors.AsType[*exec.ExitError](exitErr); isExit {
		status, _ := exit.Sys().(syscall.WaitStatus)
		isInterrupted = isInterrupted || slices.Contains(terminationSignals, status.Signal())
	}
	if isInterrupted {
		return fmt.Errorf("%w: %w", ErrInterrupted, failure)
	}
	return failure
}
