package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawSocket is a connection with less overhead per message than package net's (journal/gateway-speed.md).
// One goroutine may read and write; any may set deadlines and close it.
//
//   - Its system calls are not announced to Go's scheduler. That would wake the runtime's monitor thread and
//     hand the processor to another thread, which costs more than the call.
//   - A Read that expects data soon waits on its own thread, as far as a waitPolicy allows. The runtime's
//     poller needs up to two further thread wakeups, and receives no event between them.
//
// Longer waits and deadlines go through the runtime's poller.
type rawSocket struct {
	net.Conn
	rawConn syscall.RawConn

	policy *waitPolicy
	// peer is the session's other socket, or nil.
	peer *rawSocket
	// lastWait is the duration of the latest Read that found no data at first.
	lastWait time.Duration

	// receive and send are tryReceive and trySend, bound once so that a call allocates nothing.
	receive, send func(descriptor uintptr) bool
	// The arguments and results of the call in progress.
	buffer        []byte
	byteCount     int
	errno         syscall.Errno
	waitStartedAt time.Time
}

// newRawSocket closes conn if it fails.
func newRawSocket(conn net.Conn, policy *waitPolicy) (*rawSocket, error) {
	s := &rawSocket{Conn: conn, policy: policy, lastWait: time.Hour}
	s.receive, s.send = s.tryReceive, s.trySend
	err := errors.ErrUnsupported
	if provider, ok := conn.(syscall.Conn); ok {
		s.rawConn, err = provider.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return s, nil
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.buffer, s.waitStartedAt = buffer, time.Time{}
	count, err := s.finishCall("recvfrom", s.rawConn.Read(s.receive))
	if !s.waitStartedAt.IsZero() {
		s.lastWait = time.Since(s.waitStartedAt)
	}
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		s.buffer = data[writtenCount:]
		var count int
		count, err = s.finishCall("sendto", s.rawConn.Write(s.send))
		writtenCount += count
	}
	return writtenCount, err
}

func (s *rawSocket) finishCall(name string, waitErr error) (int, error) {
	s.buffer = nil
	switch {
	case waitErr != nil:
		return 0, waitErr
	case s.errno != 0:
		return 0, os.NewSyscallError(name, s.errno)
	default:
		return s.byteCount, nil
	}
}

// tryCall runs recvfrom or sendto, which bypass the file layer. It returns false if the call would block.
func (s *rawSocket) tryCall(callNumber, descriptor uintptr) bool {
	for {
		count, _, errno := syscall.RawSyscall6(callNumber, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(s.buffer))), uintptr(len(s.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		if errno != unix.EINTR {
			s.byteCount, s.errno = int(count), errno
			return errno != unix.EAGAIN
		}
	}
}

func (s *rawSocket) trySend(descriptor uintptr) bool { return s.tryCall(unix.SYS_SENDTO, descriptor) }

// tryReceive returns false if the Read has to wait in the runtime's poller.
func (s *rawSocket) tryReceive(descriptor uintptr) bool {
	if s.tryCall(unix.SYS_RECVFROM, descriptor) {
		return true
	}
	if !s.waitStartedAt.IsZero() {
		return false
	}
	s.waitStartedAt = time.Now()
	return s.peer != nil && s.receiveOnThread(descriptor)
}

// receiveOnThread spins or sleeps if the client and the backend both answered quickly last time, and the
// policy allows it. It reports whether the Read has finished.
func (s *rawSocket) receiveOnThread(descriptor uintptr) bool {
	expectedWait := max(s.lastWait, s.peer.lastWait)
	if expectedWait > maxSleepTime {
		return false
	}
	maySleep, maySpin := s.policy.beginWait()
	if !maySleep {
		return false
	}
	defer s.policy.endWait()
	for maySpin && expectedWait < maxSpinTime && time.Since(s.waitStartedAt) < maxSpinTime {
		// The kernel often queues the process that has to answer on this CPU.
		_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		if s.tryCall(unix.SYS_RECVFROM, descriptor) {
			return true
		}
	}
	// The goroutine keeps its processor. The runtime's preemption signal interrupts the call.
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.NsecToTimespec(int64(maxSleepTime))
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return s.tryCall(unix.SYS_RECVFROM, descriptor)
}
