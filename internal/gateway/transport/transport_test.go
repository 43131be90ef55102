package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/scheduling"
	"slipstream/internal/testsupport"
)

const testTimeout = time.Minute

// testSession has one socket, whose other end is remote, and a process in place of a backend.
type testSession struct {
	*Poller
	socket    *Socket
	remote    net.Conn
	processID int
}

func startSession(t *testing.T, pool *LoopPool) *testSession {
	backend := exec.Command("sleep", "600")
	testsupport.RequireNoError(t, backend.Start())
	t.Cleanup(func() { _, _ = backend.Process.Kill(), backend.Wait() })
	poller, err := NewPoller()
	testsupport.RequireNoError(t, err)
	t.Cleanup(poller.Close)
	accepted, remote := testsupport.OpenTCPPair(t)
	socket, err := poller.Adopt(accepted)
	testsupport.RequireNoError(t, err)
	poller.EnableLoops(pool, nil, backend.Process.Pid, func() {})
	_, _ = socket.SetDeadline(time.Now().Add(testTimeout)), remote.SetDeadline(time.Now().Add(testTimeout))
	return &testSession{poller, socket, remote, backend.Process.Pid}
}

// run calls function on the goroutine or on a loop.
func (s *testSession) run(t *testing.T, isOnLoop bool, function func()) {
	if !isOnLoop {
		function()
	} else if err := s.RunOnLoop(function); err != nil {
		t.Error(err)
	}
}

func getCPUs(t *testing.T, processID int) (set unix.CPUSet) {
	if err := unix.SchedGetaffinity(processID, &set); err != nil {
		t.Error(err)
	}
	return set
}

// restrictBackend makes the session choose among the first cpuCount CPUs, and returns them.
func (s *testSession) restrictBackend(t *testing.T, cpuCount int) (set unix.CPUSet) {
	allowed := getCPUs(t, s.processID)
	if allowed.Count() < cpuCount {
		t.Skipf("the test needs %d CPUs", cpuCount)
	}
	for _, cpu := range listCPUs(&allowed)[:cpuCount] {
		set.Set(cpu)
	}
	testsupport.RequireNoError(t, unix.SchedSetaffinity(s.processID, &set))
	return set
}

// The sizes make reads that fill their buffer exactly or leave data behind, and writes that block.
func TestSessionsLoseNoDataWhileTheyMove(t *testing.T) {
	t.Parallel()
	pool := NewLoopPool()
	var group sync.WaitGroup
	for range 4 {
		s := startSession(t, pool)
		s.restrictBackend(t, 1)
		go func() { _, _ = io.Copy(s.remote, s.remote) }()
		group.Go(func() {
			for round := range 200 {
				sent := make([]byte, []int{1, 1023, 1024, 1025, 50_000}[round%5])
				_, _ = rand.Read(sent)
				var received bytes.Buffer
				var writeErr, readErr error
				s.run(t, round&1 != 0, func() { _, writeErr = s.socket.Write(sent) })
				s.run(t, round&2 != 0, func() {
					for buffer := make([]byte, 1024); received.Len() < len(sent) && readErr == nil; {
						var count int
						count, readErr = s.socket.Read(buffer)
						received.Write(buffer[:count])
					}
				})
				if err := errors.Join(writeErr, readErr); err != nil || !bytes.Equal(received.Bytes(), sent) {
					t.Errorf("round %d: received %d of %d bytes, or other bytes, and error %v", round, received.Len(), len(sent), err)
					return
				}
			}
		})
	}
	group.Wait()
	if len(pool.loops) != 0 {
		t.Errorf("%d loops are left without sessions", len(pool.loops))
	}
}

func TestBlockedWriteContinuesAndTheLastDataPrecedesEOF(t *testing.T) {
	t.Parallel()
	sent := make([]byte, 32<<20) // more than the kernel accepts without a reader
	for _, isOnLoop := range []bool{false, true} {
		s := startSession(t, NewLoopPool())
		time.AfterFunc(20*time.Millisecond, func() {
			_, _ = io.CopyN(io.Discard, s.remote, int64(len(sent)))
			_, _ = io.WriteString(s.remote, "end")
			_ = s.remote.Close()
		})
		s.run(t, isOnLoop, func() {
			_, writeErr := s.socket.Write(sent)
			received, readErr := io.ReadAll(s.socket)
			if err := errors.Join(writeErr, readErr); err != nil || string(received) != "end" {
				t.Errorf("on a loop: %t: got %q and error %v", isOnLoop, received, err)
			}
		})
	}
}

func TestCallsEndAtADeadlineOrShutdown(t *testing.T) {
	t.Parallel()
	buffer := make([]byte, 64<<20)
	for _, isOnLoop := range []bool{false, true} {
		for name, call := range map[string]func(*Socket, []byte) (int, error){"Read": (*Socket).Read, "Write": (*Socket).Write} {
			s := startSession(t, NewLoopPool())
			s.run(t, isOnLoop, func() {
				time.AfterFunc(20*time.Millisecond, func() { _ = s.socket.SetDeadline(time.Now()) })
				if _, err := call(s.socket, buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s, on a loop: %t: got %v, expected a timeout", name, isOnLoop, err)
				}
				_ = s.socket.SetDeadline(time.Now().Add(testTimeout))
				time.AfterFunc(20*time.Millisecond, s.socket.Shutdown)
				if _, err := call(s.socket, buffer); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s, on a loop: %t: got %v, expected the end of the connection", name, isOnLoop, err)
				}
			})
		}
	}
}

func TestBlockedSessionDoesNotDelayOthersOnItsLoop(t *testing.T) {
	t.Parallel()
	pool := NewLoopPool()
	waiter, holder := startSession(t, pool), startSession(t, pool)
	waiter.restrictBackend(t, 1)
	holder.restrictBackend(t, 1)
	var mutex sync.Mutex
	mutex.Lock()
	var group sync.WaitGroup
	waiter.run(t, true, func() {
		group.Go(func() { holder.run(t, true, mutex.Unlock) })
		waiter.Lock(&mutex)
	})
	group.Wait()
	if mutex.TryLock() {
		t.Error("Lock returned without the mutex")
	}
}

// waitUntilLeaving counts requests at every tick until the session should leave its loop.
func (s *testSession) waitUntilLeaving(t *testing.T, requestsPerTick int) {
	for deadline := time.Now().Add(testTimeout); !s.ShouldMove(false); s.task.wait() {
		if time.Now().After(deadline) {
			t.Error("the session stayed on its loop")
			return
		}
		for range requestsPerTick {
			s.CountRequest(time.Now())
		}
	}
}

func TestBackendIsPinnedWithItsLoopUntilTheSessionIsIdle(t *testing.T) {
	t.Parallel()
	s := startSession(t, NewLoopPool())
	allowed := s.restrictBackend(t, 2)
	s.run(t, true, func() {
		if backendCPUs := getCPUs(t, s.processID); backendCPUs.Count() != 1 || backendCPUs != getCPUs(t, 0) {
			t.Error("the backend and the loop are not pinned to the same CPU")
		}
		if s.waitUntilLeaving(t, 0); getCPUs(t, s.processID) != allowed {
			t.Error("the backend of an idle session did not get its CPUs back")
		}
	})
	if s.run(t, true, func() {}); getCPUs(t, s.processID) != allowed {
		t.Error("the backend of an ended session did not get its CPUs back")
	}
}

func TestOnlyFrequentCheapRequestsMakeASessionBusy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		interval, cpuTime time.Duration
		wasBusy, expected bool
	}{
		"frequent and cheap":      {time.Millisecond, 50 * time.Microsecond, false, true},
		"rare":                    {10 * time.Millisecond, 50 * time.Microsecond, false, false},
		"slower than at entry":    {10 * time.Millisecond, 50 * time.Microsecond, true, true},
		"no longer frequent":      {30 * time.Millisecond, 50 * time.Microsecond, true, false},
		"frequent, but expensive": {3 * time.Millisecond, 2 * time.Millisecond, true, false},
	} {
		s := startSession(t, NewLoopPool())
		for scheduling.ReadCPUTime(s.processID) == 0 { // The kernel has not yet accounted for the new process.
			time.Sleep(time.Millisecond)
		}
		const requestCount = 100
		now, a := time.Now(), &s.activity
		a.isBusy, a.requestCount, a.windowStart = test.wasBusy, requestCount, now.Add(-requestCount*test.interval)
		a.startCPUTime = scheduling.ReadCPUTime(s.processID) - requestCount*test.cpuTime
		if a.evaluate(now); a.isBusy != test.expected {
			t.Errorf("%s: isBusy is %t, expected %t", name, a.isBusy, test.expected)
		}
	}
}
