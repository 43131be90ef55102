package gateway

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func openTCPPair(t *testing.T) (accepted *net.TCPConn, dialed net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = accepted.Close(), dialed.Close() })
	return accepted, dialed
}

// openSocketPair returns a rawSocket that is its own peer, and the other end of its connection.
func openSocketPair(t *testing.T, policy *waitPolicy) (*rawSocket, net.Conn) {
	accepted, remote := openTCPPair(t)
	socket, err := newRawSocket(accepted, policy)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	socket.peer = socket
	return socket, remote
}

// The answers arrive around the times at which a Read changes from one kind of wait to the next.
func TestSocketMissesNoDataInAnyKindOfWait(t *testing.T) {
	t.Parallel()
	policy := &waitPolicy{maxWaiterCount: 2, maxSpinnerCount: 1}
	policy.hasIdleCPUs.Store(true)
	var group sync.WaitGroup
	for range 3 {
		socket, remote := openSocketPair(t, policy)
		_ = socket.SetDeadline(time.Now().Add(testTimeout))
		group.Go(func() {
			for message := make([]byte, 1); ; _, _ = remote.Write(message) {
				if _, err := remote.Read(message); err != nil {
					return
				}
				if message[0]%8 == 0 {
					time.Sleep(rand.N(maxSpinTime + maxSleepTime))
				}
			}
		})
		group.Go(func() {
			defer socket.Close()
			answer := make([]byte, 2)
			for index := range 1000 {
				_, writeErr := socket.Write([]byte{byte(index)})
				count, readErr := socket.Read(answer)
				if err := errors.Join(writeErr, readErr); err != nil || !bytes.Equal(answer[:count], []byte{byte(index)}) {
					t.Errorf("exchange %d: got %v and error %v", index, answer[:count], err)
					return
				}
			}
		})
	}
	group.Wait()
	if count := policy.waiterCount.Load(); count != 0 {
		t.Errorf("the policy counts %d waiters, expected 0", count)
	}
}

func TestSocketCallsEndAtADeadlineOrClose(t *testing.T) {
	t.Parallel()
	buffer := make([]byte, 64<<20) // more than the kernel accepts without a reader
	for name, call := range map[string]func(*rawSocket, []byte) (int, error){"Read": (*rawSocket).Read, "Write": (*rawSocket).Write} {
		socket, remote := openSocketPair(t, newWaitPolicy(8))
		time.AfterFunc(20*time.Millisecond, func() { _ = socket.SetDeadline(time.Now()) })
		if _, err := call(socket, buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: got %v, expected a timeout", name, err)
		}
		_ = socket.SetDeadline(time.Time{})
		time.AfterFunc(20*time.Millisecond, func() { _ = socket.Close() })
		if _, err := call(socket, buffer); err == nil {
			t.Errorf("%s succeeded during Close", name)
		}
		_ = remote.SetDeadline(time.Now().Add(testTimeout))
		if _, err := io.Copy(io.Discard, remote); err != nil {
			t.Errorf("%s: the other end got %v, expected the end of the connection", name, err)
		}
	}
}

func TestSessionsSpinOnlyOnIdleCPUsThatTheProcessMayUse(t *testing.T) {
	t.Parallel()
	makeSample := func(idleSeconds float64) procfs.Stat {
		return procfs.Stat{CPUTotal: procfs.CPUStat{Idle: idleSeconds}, CPU: map[int64]procfs.CPUStat{0: {}, 1: {}, 2: {}, 3: {}}}
	}
	for name, test := range map[string]struct {
		previous, current procfs.Stat
		processorCount    int
		expected          bool
	}{
		"idle":         {makeSample(100), makeSample(103), 4, true},
		"busy":         {makeSample(100), makeSample(100.5), 4, false},
		"CPU quota":    {makeSample(100), makeSample(103), 3, false},
		"first sample": {procfs.Stat{}, makeSample(103), 4, false},
	} {
		if actual := hasIdleCPUs(test.previous, test.current, test.processorCount); actual != test.expected {
			t.Errorf("%s: got %t, expected %t", name, actual, test.expected)
		}
	}
}
