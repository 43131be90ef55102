package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"slipstream/internal/admin"
	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
)

const (
	stopTimeout       = 60 * time.Second
	readyPollInterval = 50 * time.Millisecond
	progressInterval  = 5 * time.Second
	errorLogBytes     = 2000
)

// Role is a node's subcommand.
type Role string

// The roles of a node.
const (
	RoleRelay   Role = "relay"
	RoleReplica Role = "replica"
)

// NodeConfig determines a node's command line.
type NodeConfig struct {
	Role Role
	// Index counts the nodes of one role from zero, and Name is "ROLE-INDEX".
	Index                       int
	Name                        string
	DataDirectory               string
	ListenAddress, AdminAddress string
	// PrimaryDSN reaches the node through a file, never through its arguments.
	PrimaryDSN string
	// RelayAddresses are the relays that the node follows. A relay that has any ignores PrimaryDSN and Source.
	RelayAddresses []string
	Source         string
	StoreSettings  map[string]string
	// Arguments are appended to the command line, and Environment ("NAME=value") to this process's environment.
	Arguments, Environment []string
}

// Node is a relay or a replica. Nothing restarts it when it exits.
// Its configuration may be changed while no method is running, and applies from the next Start.
type Node struct {
	NodeConfig
	cluster *Cluster

	mutex   sync.Mutex
	process *process
}

// process is one run of a node.
type process struct {
	*os.Process
	exited    chan struct{}
	exitError error // Set before exited is closed.
}

func newNode(cluster *Cluster, config NodeConfig) *Node {
	neverStarted := &process{exited: make(chan struct{})}
	close(neverStarted.exited)
	return &Node{NodeConfig: config, cluster: cluster, process: neverStarted}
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

// Command returns the argument list that starts the node, from any directory and with an empty environment.
func (n *Node) Command() []string {
	command := []string{n.cluster.options.Executable, string(n.Role), "--data-dir", n.DataDirectory, "--listen", n.ListenAddress, "--admin-listen", n.AdminAddress}
	relayList := strings.Join(n.RelayAddresses, ",")
	switch {
	case n.Role == RoleReplica:
		command = append(command, "--relay", relayList, "--primary-file", n.getPrimaryFilePath(),
			"--pg-bin", n.cluster.Installation.BinDirectory, "--reader-password-file", n.cluster.getControlPath(readerPasswordFile))
		for _, name := range slices.Sorted(maps.Keys(n.StoreSettings)) {
			command = append(command, "--store-setting", name+"="+n.StoreSettings[name])
		}
	case relayList != "":
		command = append(command, "--upstream", relayList)
	default:
		command = append(command, "--primary-file", n.getPrimaryFilePath())
		if n.Source != "" {
			command = append(command, "--source", n.Source)
		}
	}
	return append(command, n.Arguments...)
}

func (n *Node) getPrimaryFilePath() string { return n.cluster.getControlPath(n.Name + ".primary") }

// AdminURL returns the base URL of the node's admin endpoint.
func (n *Node) AdminURL() string { return "http://" + n.AdminAddress }

// DSN returns a connection URL for a replica's gateway, with a role that can read every replicated table.
func (n *Node) DSN() string { return n.cluster.reader.formatDSN(n.ListenAddress) }

// LogPath returns the file that collects the output of all runs of the node.
func (n *Node) LogPath() string { return filepath.Join(n.cluster.Directory, "logs", n.Name+".log") }

// StoreDirectory returns the directory of a replica's PostgreSQL server.
func (n *Node) StoreDirectory() string { return filepath.Join(n.DataDirectory, "store") }

// OpenStoreSocket returns a superuser DSN for a replica's store, for measurements and tests. It is valid in this
// process until directory is closed: the socket's own path can exceed the kernel's limit.
func (n *Node) OpenStoreSocket() (dsn string, directory io.Closer, err error) {
	file, err := os.Open(filepath.Join(n.StoreDirectory(), "socket"))
	if err != nil {
		return "", nil, err
	}
	parameters := url.Values{"host": {fmt.Sprintf("/proc/self/fd/%d", file.Fd())}, "port": {"5432"}, "user": {storeSuperuserName}}
	return "postgres:///" + url.PathEscape(n.cluster.reader.database) + "?" + parameters.Encode(), file, nil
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
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	run := &process{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			run.exitError = command.Wait()
			close(run.exited)
		}
	}()
	if err := <-started; err != nil {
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

// Signal sends a signal to the node's process, and not to its store.
func (n *Node) Signal(signal syscall.Signal) error {
	run := n.getProcess()
	if !run.isRunning() {
		return fmt.Errorf("signal %s: %w", n.Name, os.ErrProcessDone)
	}
	return run.Signal(signal)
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
	store, err := postgres.Open(postgres.Config{Installation: n.cluster.Installation, Directory: n.StoreDirectory()})
	if err != nil {
		return err
	}
	store.Kill()
	return store.Close()
}

// Restart stops the node if it is running, and starts it again.
func (n *Node) Restart() error {
	if err := n.Stop(); err != nil {
		return err
	}
	return n.Start()
}

// WaitUntilReady waits until the node's /readyz succeeds and, on a replica, a query through DSN does too.
// It fails if the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	run := n.getProcess()
	nextProgressTime := time.Now().Add(progressInterval)
	var reason error
	for {
		err := n.checkReady(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if time.Now().After(nextProgressTime) {
			nextProgressTime = time.Now().Add(progressInterval)
			n.cluster.options.Logger.Info("node is not ready yet", "node", n.Name, "reason", reason)
		}
		select {
		case <-run.exited:
			return n.describeExit(run)
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", n.Name, reason, context.Cause(ctx))
		case <-time.After(readyPollInterval):
		}
	}
}

func (n *Node) checkReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := admin.CheckReady(ctx, n.AdminURL()); err != nil || n.Role != RoleReplica {
		return err
	}
	conn, err := pgx.Connect(ctx, n.DSN())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SELECT slipstream.position()")
	return err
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
