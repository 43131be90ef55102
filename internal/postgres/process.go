package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"slipstream/internal/subprocess"
)

const (
	// shutdownTimeout bounds a fast shutdown. After it the server is killed, and recovers at its next start.
	shutdownTimeout = 20 * time.Second
	// exitStatusTimeout bounds the wait for the exit status of a killed postmaster, which a tracer can withhold.
	exitStatusTimeout = time.Second
	pollInterval      = 20 * time.Millisecond
	// promotionRetryInterval follows a request for promotion that has found a startup process.
	promotionRetryInterval = time.Second
	maximumLogBytes        = 16 << 20
)

// Start starts the server and waits until it accepts connections. It first ends any server that
// an earlier parent left on the directory. The server shuts down when this process exits.
func (s *Server) Start(ctx context.Context) error {
	s.Shutdown(ctx)
	wasKilled := s.hasFile("postmaster.pid")
	needsPromotion, err := s.prepareRecovery(ctx)
	if err == nil {
		err = s.prepareFiles()
	}
	if err != nil {
		return fmt.Errorf("prepare %s: %w", s.DataDirectory(), err)
	}
	logFlags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if info, err := os.Stat(s.LogPath()); err == nil && info.Size() > maximumLogBytes {
		logFlags |= os.O_TRUNC
	}
	logFile, err := os.OpenFile(s.LogPath(), logFlags, 0o600)
	if err != nil {
		return err
	}
	logOffset, _ := logFile.Seek(0, io.SeekEnd) // It is zero unless the log is a regular file.

	command := s.NewCommand(context.WithoutCancel(ctx), "postgres", "-D", ChildDirectory+"/data", "-c", "cluster_name="+s.getClusterName())
	command.SysProcAttr.Pdeathsig = syscall.SIGINT
	s.linkSnapshotDirectory(command)
	exited := make(chan struct{})
	markExited := sync.OnceFunc(func() { close(exited) })
	exitResult := make(chan error, 1)
	defer s.attachLog(command, logFile, exited)()
	if err := subprocess.Start(command, func(err error) { exitResult <- err; markExited() }); err != nil {
		markExited()
		return fmt.Errorf("start PostgreSQL: %w", err)
	}
	s.mutex.Lock()
	s.process, s.exited, s.markExited = command.Process, exited, markExited
	s.mutex.Unlock()

	if wasKilled {
		prefaultCtx, stopPrefault := context.WithCancel(ctx)
		defer stopPrefault()
		go s.prefaultSharedMemory(prefaultCtx)
	}
	for nextRequestTime := time.Now(); !s.isReady(); {
		if needsPromotion && !time.Now().Before(nextRequestTime) {
			if s.FindBackgroundProcess("startup") != 0 { // Each request wakes that process, which would hide its hang.
				nextRequestTime = time.Now().Add(promotionRetryInterval)
			}
			if err := s.requestPromotion(); err != nil {
				s.Kill()
				return fmt.Errorf("end the recovery of %s: %w", s.DataDirectory(), err)
			}
		}
		select {
		case <-exited:
			s.waitForLogFile()
			log, _ := os.ReadFile(s.LogPath())
			log = log[min(int(logOffset), len(log)):]
			failure := fmt.Errorf("PostgreSQL in %s exited during start-up: %s", s.config.Directory, getLastLines(log))
			if len(exitResult) == 0 { // Kill has not waited for the exit status.
				return fmt.Errorf("%w: %w", ErrInterrupted, failure)
			}
			return markInterruption(failure, <-exitResult, log)
		case <-ctx.Done():
			s.Kill()
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// isReady reads the status line of postmaster.pid, as pg_ctl does.
func (s *Server) isReady() bool {
	content, _ := os.ReadFile(filepath.Join(s.DataDirectory(), "postmaster.pid"))
	fields := strings.Fields(string(content))
	return len(fields) > 0 && (fields[len(fields)-1] == "ready" || fields[len(fields)-1] == "standby" && !s.config.RecoversByPromotion)
}

// prepareFiles writes the configuration and removes the lock files of the server that Stop
// ended. Their process id may belong to a zombie or, after a reboot, to another program.
func (s *Server) prepareFiles() error {
	hostRules := fmt.Sprintf("local all,replication all trust\nhost all,replication all all %s\n", cmp.Or(s.config.HostAuthentication, "scram-sha-256"))
	if err := errors.Join(s.createPrivateDirectory(s.SocketDirectory()), s.WriteConfiguration(nil), s.replaceFile("pg_hba.conf", hostRules)); err != nil {
		return err
	}
	for _, path := range []string{filepath.Join(s.DataDirectory(), "postmaster.pid"), s.SocketPath() + ".lock"} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// PID returns the process id of the latest postmaster that Start started, or zero.
func (s *Server) PID() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == nil {
		return 0
	}
	return s.process.Pid
}

// Exited returns a channel that is closed while no postmaster started by Start is running.
func (s *Server) Exited() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.exited
}

// Stop requests a fast shutdown and waits for every process of the server to exit. It kills
// them if that takes longer than shutdownTimeout.
func (s *Server) Stop() { s.Shutdown(context.Background()) }

// Shutdown is Stop, but also kills the processes when ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	for deadline := time.Now().Add(shutdownTimeout); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		postmaster, children := s.FindProcesses()
		if postmaster == 0 {
			break
		}
		signalProcesses(append(children, postmaster), syscall.SIGCONT)
		signalProcesses([]int{postmaster}, syscall.SIGINT)
	}
	s.Kill()
}

// Kill ends every process of the server at once, as a crash would, and waits until none can run again.
//
// The last process to exit frees the shared memory, which takes over a second for 4 GB. The postmaster
// exits first, while its children are stopped, so that Kill need not wait for that.
func (s *Server) Kill() {
	killedPostmaster, children := s.FindProcesses()
	s.killedChildren.Store(&children)
	signalProcesses(children, syscall.SIGSTOP)
	s.mutex.Lock()
	process, exited, markExited := s.process, s.exited, s.markExited
	s.mutex.Unlock()
	if process != nil {
		_ = process.Kill() // Fails if it has exited.
		defer markExited()
	}
	select {
	case <-exited:
	case <-time.After(exitStatusTimeout):
	}
	for {
		postmaster, processes := s.FindProcesses()
		if postmaster != 0 {
			processes = append([]int{postmaster}, processes...)
		}
		if len(processes) == 0 {
			break
		}
		signalProcesses(processes, syscall.SIGKILL)
		time.Sleep(pollInterval)
	}
	s.removeSharedMemory(killedPostmaster)
	s.unlinkSnapshotDirectory()
	s.waitForLogFile()
}

// IsStoppedByKill reports whether Kill has stopped the process, and therefore also ends it.
func (s *Server) IsStoppedByKill(pid int) bool {
	children := s.killedChildren.Load()
	return children != nil && slices.Contains(*children, pid)
}

// FindProcesses returns the process ids of the server on this directory, whoever started it.
// Process groups do not identify them, because each backend starts its own session.
func (s *Server) FindProcesses() (postmaster int, children []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		commandLine := readCommandLine(pid)
		switch {
		case s.hasTitle(commandLine, ""):
			children = append(children, pid)
		case !bytes.Contains(commandLine, []byte("\x00cluster_name="+s.getClusterName()+"\x00")):
		case postmaster == 0:
			postmaster = pid
		default: // A backend that has not set its title yet.
			children = append(children, pid)
		}
	}
	return postmaster, children
}

// readCommandLine returns nothing for a process that has exited.
func readCommandLine(pid int) []byte {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return commandLine
}

func (s *Server) formatTitle(text string) string {
	return "postgres: " + s.getClusterName() + ": " + text
}

func (s *Server) hasTitle(commandLine []byte, prefix string) bool {
	return bytes.HasPrefix(commandLine, []byte(s.formatTitle(prefix)))
}

// FindBackgroundProcess returns the id of the process with a name such as "checkpointer", or zero.
// Background processes start before the backends, whose titles begin with the name of a role.
func (s *Server) FindBackgroundProcess(name string) int {
	for _, pid := range s.ListRunningProcesses() {
		if s.hasTitle(readCommandLine(pid), name) {
			return pid
		}
	}
	return 0
}

func signalProcesses(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // Fails if it has exited.
	}
}

// ListRunningProcesses returns the process ids of the postmaster that Start started, of its children, and of the
// programs of RunProgram. Unlike FindProcesses, its cost does not grow with the other processes of the machine.
func (s *Server) ListRunningProcesses() []int {
	select {
	case <-s.Exited():
		return s.listProgramProcesses()
	default:
		postmaster := s.PID()
		return slices.Concat([]int{postmaster}, listChildren(postmaster), s.listProgramProcesses())
	}
}

// ListStartProcesses returns the ids of the processes that Start waits for. It keeps waking the postmaster, so that
// counts only while there is no startup process.
func (s *Server) ListStartProcesses() []int {
	if startup := s.FindBackgroundProcess("startup"); startup != 0 {
		return []int{startup, s.FindBackgroundProcess("checkpointer")}
	}
	return s.ListRunningProcesses()
}

// listChildren requires a process with one thread.
func listChildren(parent int) (pids []int) {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", parent))
	for field := range strings.FieldsSeq(string(content)) {
		if pid, err := strconv.Atoi(field); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}
