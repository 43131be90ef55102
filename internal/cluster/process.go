package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
	"slipstream/internal/subprocess"
)

const (
	stopTimeout   = 60 * time.Second
	errorLogBytes = 2000
)

// process is one run of a node.
type process struct {
	*os.Process
	exited    chan struct{}
	exitError error // Set before exited is closed.
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// Start starts the node's process. The process is terminated if this one exits first.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.isRunning() {
		return fmt.Errorf("%s is already running as process %d", n.Name, n.process.Pid)
	}
	if err := datadir.WriteFile(n.getPrimaryFilePath(), []byte(n.PrimaryDSN+"\n")); err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()

	arguments := n.Command()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(getInheritedEnvironment(), n.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	// In its own process group the node does not get the terminal's SIGINT, so Stop controls the order.
	// Linux shares the CPUs among sessions (autogroups), and every PostgreSQL backend has its own.
	// In one session, all nodes together would get the share of a single backend.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	run := &process{exited: make(chan struct{})}
	if err := subprocess.Start(command, func(err error) {
		run.exitError = err
		close(run.exited)
	}); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	run.Process, n.process = command.Process, run
	n.cluster.options.Logger.Info("node started", "node", n.Name, "pid", run.Pid, "log", n.LogPath())
	return nil
}

// getInheritedEnvironment omits the variables that set flags: they were meant for this process, and Command must be complete.
func getInheritedEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "SLIPSTREAM_") })
}

// PID returns the process id of the latest run.
func (n *Node) PID() int {
	if run := n.getProcess(); run.Process != nil {
		return run.Pid
	}
	return 0
}

// Exited returns a channel that is closed when the latest run has exited.
func (n *Node) Exited() <-chan struct{} { return n.getProcess().exited }

// IsRunning reports whether the node's process exists. A paused process counts as running.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// Signal sends a signal to the node's process, and not to its store. It waits for the effect of SIGSTOP.
func (n *Node) Signal(signal syscall.Signal) error {
	run := n.getProcess()
	if !run.isRunning() {
		return fmt.Errorf("signal %s: %w", n.Name, os.ErrProcessDone)
	}
	if err := run.Signal(signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	// All threads keep running until the one that receives the signal gets a CPU.
	for deadline := time.Now().Add(stopTimeout); run.isRunning() && !run.hasStoppedThread(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not stop within %s of SIGSTOP", n.Name, stopTimeout)
		}
	}
	return nil
}

func (p *process) hasStoppedThread() bool {
	threads, _ := procfs.AllThreads(p.Pid) // Fails if it has just exited.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && strings.EqualFold(stat.State, "T")
	})
}

// Stop sends SIGTERM and waits for the exit. It returns an error if the exit is not clean, and
// kills the node after stopTimeout. It does nothing if the node is not running.
func (n *Node) Stop() error {
	run := n.getProcess()
	if !run.isRunning() {
		return nil
	}
	_ = run.Signal(syscall.SIGTERM) // Fails if it has just exited.
	_ = run.Signal(syscall.SIGCONT)
	select {
	case <-run.exited:
	case <-time.After(stopTimeout):
		n.Kill()
		return fmt.Errorf("%s did not exit within %s of SIGTERM and was killed", n.Name, stopTimeout)
	}
	var exitError *exec.ExitError
	if errors.As(run.exitError, &exitError) && exitError.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
		return nil // The signal arrived before the node had installed its handler.
	}
	if run.exitError != nil {
		return n.describeExit(run)
	}
	return nil
}

// Kill sends SIGKILL and waits for the exit. A replica's store then shuts down by itself.
func (n *Node) Kill() {
	if run := n.getProcess(); run.isRunning() {
		_ = run.Kill() // Fails if it has just exited.
		<-run.exited
	}
}

// killWithChildren is Kill, and also ends the programs that the node is running, such as initdb.
// Each of them leads a process group. Left alone they would keep writing to the node's directory.
func (n *Node) killWithChildren() {
	if n.Signal(syscall.SIGSTOP) != nil {
		return
	}
	nodeID, groupIDs := n.PID(), map[int]bool{}
	for isRunning := true; isRunning; {
		isRunning = false
		processes, _ := procfs.AllProcs()
		for _, process := range processes {
			stat, err := process.Stat()
			if err != nil || stat.State == "Z" || (stat.PPID != nodeID && !groupIDs[stat.PGRP]) {
				continue
			}
			if stat.PGRP == stat.PID {
				groupIDs[stat.PGRP] = true
			}
			_ = syscall.Kill(stat.PID, syscall.SIGKILL) // Fails if it has just exited.
			isRunning = true
		}
	}
	n.Kill()
}

// KillStore sends SIGKILL to every process of a replica's store and waits for their exit.
func (n *Node) KillStore() error {
	if _, err := os.Stat(n.StoreDirectory()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	server, err := postgres.Open(postgres.Config{Installation: n.cluster.Installation, Directory: n.StoreDirectory()})
	if err != nil {
		return err
	}
	server.Kill()
	return server.Close()
}

// Restart stops the node if it is running, and starts it again.
func (n *Node) Restart() error {
	if err := n.Stop(); err != nil {
		return err
	}
	return n.Start()
}

func (n *Node) describeExit(run *process) error {
	status := "exit status 0"
	if run.exitError != nil {
		status = run.exitError.Error()
	}
	return fmt.Errorf("%s exited (%s); end of %s:\n%s", n.Name, status, n.LogPath(), ReadLogTail(n.LogPath(), errorLogBytes))
}

// ReadLogTail returns at most byteCount bytes from the end of a log file, or the reason that it cannot be read.
func ReadLogTail(path string, byteCount int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-byteCount, io.SeekEnd) // Fails for a shorter file, which is then read whole.
	content, err := io.ReadAll(io.LimitReader(file, byteCount))
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(content))
}
