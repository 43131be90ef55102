package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/subprocess"
)

const (
	// maxCommitDistance is the longest time from an aimed hang until the expected commit of its rebill.
	maxCommitDistance  = 1500 * time.Millisecond
	aimTimeout         = 10 * time.Minute
	processWaitTimeout = 5 * time.Second
)

// chooseProcess waits for a process of the store whose title satisfies keep, and starts the fault.
func (i *injection) chooseProcess(timeout time.Duration, keep func(title string) bool) []int {
	for deadline := time.Now().Add(timeout); ; {
		pids := listStoreProcesses(i.node)
		for _, index := range i.random.Perm(len(pids)) {
			if title := readProcessTitle(pids[index]); keep(title) {
				i.fault.Detail, i.fault.Start = fmt.Sprintf("process %d, %s", pids[index], title), i.deployment.recording.now()
				return pids[index : index+1]
			}
		}
		if time.Now().After(deadline) || !notify.Sleep(i.ctx, time.Millisecond) {
			return nil
		}
	}
}

func isOwnBackend(title string) bool { return strings.Contains(title, ": slipstream_store ") }

// chooseBackend picks one of the replica's own store backends. It prefers one that is at work.
func (i *injection) chooseBackend() []int {
	pids := i.chooseProcess(2*time.Second, func(title string) bool { return isOwnBackend(title) && !strings.HasSuffix(title, " idle") })
	if pids == nil {
		pids = i.chooseProcess(0, isOwnBackend)
	}
	if pids == nil {
		i.fault.Kind = "" // The store is down because of another fault.
	}
	return pids
}

// hang holds a process in a ptrace stop. Like a hung disk, and unlike SIGSTOP, that yields only to SIGKILL.
func (i *injection) hang(pids []int) error {
	ctx, cancel := context.WithTimeout(i.ctx, backendPauseDuration)
	defer cancel()
	if len(pids) == 0 || subprocess.HoldInPtraceStop(ctx, pids[0], func() {}) != nil {
		i.fault.Kind = ""
	}
	return nil
}

func hangBackend(i *injection) error { return i.hang(i.chooseBackend()) }

// hangAtCommit hangs a running UPDATE just before a rebill commits, when the most work can be lost.
func hangAtCommit(i *injection) error {
	ctx, cancel := context.WithTimeout(i.ctx, aimTimeout)
	defer cancel()
	if err := i.deployment.recording.freight.waitUntilNearCommit(ctx, time.Duration(i.random.Int64N(int64(maxCommitDistance)))); err != nil {
		return err
	}
	return i.hang(i.chooseProcess(processWaitTimeout, func(title string) bool { return isOwnBackend(title) && strings.HasSuffix(title, " UPDATE") }))
}

// hangInRecovery kills a replica with its store, and hangs a process that the start needs. These are two faults.
func hangInRecovery(i *injection) error {
	hang := i.fault
	err := errors.Join(i.kill(true), i.node.Start())
	i.fault.Kind, i.fault.StallsApply = "replica-kill", false
	i.recordFault()
	i.fault = hang
	part := []string{": startup", ": checkpointer", ": slipstream_store "}[i.random.IntN(3)]
	return errors.Join(err, i.hang(i.chooseProcess(processWaitTimeout, func(title string) bool { return strings.Contains(title, part) })))
}
