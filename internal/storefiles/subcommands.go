package storefiles

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"slipstream/internal/scheduling"
	"slipstream/internal/storefiles/image"
	"slipstream/internal/subprocess"
)

// The running program must have these subcommands.
const (
	// ReclaimCommand calls ReclaimAfterExit with its standard input and its argument.
	ReclaimCommand = "reclaim-store"
	// ImageCommand calls ServeImageJob with its standard input and output.
	ImageCommand = "write-image"
)

// newSubcommand runs this program, also after an upgrade has replaced its file, in a session of its own.
func newSubcommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe", arguments...)
	command.Args[0], command.Dir, command.Env = os.Args[0], "/", []string{"GOMAXPROCS=1", "GORACE=" + os.Getenv("GORACE")}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command
}

// cpuPriority is that of the processes that compress an image.
type cpuPriority int

const (
	normalPriority cpuPriority = iota
	// lowPriority is for an image that nothing waits for.
	lowPriority
)

// imageRequest is the input of ImageCommand.
type imageRequest struct {
	image.Job
	Priority cpuPriority
}

// runImageJob is job.Run in a child process. Linux shares the CPUs among sessions, so compression
// in this process would use up the share of apply and the gateway (journal/decisions/store/store-in-memory.md).
func (p cpuPriority) runImageJob(ctx context.Context, job *image.Job) error {
	input, err := json.Marshal(imageRequest{*job, p})
	if err != nil {
		return err
	}
	var output, errorOutput bytes.Buffer
	command := newSubcommand(ctx, ImageCommand)
	command.Stdin, command.Stdout, command.Stderr, command.SysProcAttr.Pdeathsig = bytes.NewReader(input), &output, &errorOutput, syscall.SIGKILL
	result := make(chan error, 1)
	if err = subprocess.Start(command, func(err error) { result <- err }); err == nil {
		err = <-result
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	*job = image.Job{}
	return json.Unmarshal(output.Bytes(), job)
}

// ServeImageJob reads an image.Job from input, runs it, and writes it to output.
func ServeImageJob(ctx context.Context, input io.Reader, output io.Writer) error {
	var request imageRequest
	if err := json.NewDecoder(input).Decode(&request); err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	if request.Priority == lowPriority {
		runtime.LockOSThread() // A priority belongs to a thread.
		// Any other error only leaves the priority as it is.
		waitWhile(ctx, lockTimeout, func() bool { return errors.Is(scheduling.LowerPriority(syscall.Gettid()), syscall.EAGAIN) })
	}
	if err := request.Run(ctx); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(request.Job)
}
