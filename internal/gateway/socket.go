package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendPollTime is how long a blocked Write can miss its deadline or Close.
const sendPollTime = 50 * time.Millisecond

// rawSocket is a connection with less overhead per message than package net's (journal/gateway-speed.md).
// One goroutine may read and write; any may set deadlines and close it.
//
//   - System calls that cannot block are not announced to Go's scheduler, which would wake its monitor thread.
//   - A Read that expects data soon waits on its own thread, as far as a waitPolicy allows. The runtime's
//     poller needs up to two further thread wakeups, and receives no event between them.
//   - The runtime's poller watches an epoll instance that contains the socket, and not the socket itself,
//     so that it is not woken for data that such a Read receives, nor when the socket becomes writable.
type rawSocket struct {
	// Conn is closed, and only supplies the addresses.
	net.Conn
	descriptor int
	// epoll holds the deadlines. descriptor is used only in callbacks of epollConn, for which epoll.Close waits.
	epoll     *os.File
	epollConn syscall.RawConn
	closeOnce sync.Once
	// isWatched is set while data on the socket makes epoll readable.
	isWatched bool

	policy *waitPolicy
	// peer is the session's other socket, or nil.
	peer *rawSocket
	// lastWait is the duration of the latest Read that found no data at first.
	lastWait time.Duration

	// receive and send are tryReceive and trySend, bound once so that a call allocates nothing.
	receive, send func(epollDescriptor uintptr) bool
	// The arguments and results of the call in progress.
	buffer        []byte
	byteCount     int
	errno         syscall.Errno
	waitStartedAt time.Time
}

// newRawSocket takes over the socket of conn, which it closes also if it fails.
func newRawSocket(conn net.Conn, policy *waitPolicy) (*rawSocket, error) {
	defer conn.Close()
	s := &rawSocket{Conn: conn, policy: policy, lastWait: time.Hour, isWatched: true}
	s.receive, s.send = s.tryReceive, s.trySend
	var err error
	if s.descriptor, err = duplicateDescriptor(conn); err != nil {
		return nil, err
	}
	if s.epoll, err = openEpoll(s.descriptor); err == nil {
		s.epollConn, err = s.epoll.SyscallConn()
	}
	if err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

func duplicateDescriptor(conn net.Conn) (duplicate int, err error) {
	provider, ok := conn.(syscall.Conn)
	if !ok {
		return 0, errors.ErrUnsupported
	}
	rawConn, err := provider.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// openEpoll returns a file that is readable while descriptor is.
func openEpoll(descriptor int) (*os.File, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(
		os.NewSyscallError("fcntl", unix.SetNonblock(epollDescriptor, true)),
		os.NewSyscallError("epoll_ctl", unix.EpollCtl(epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})))
	epoll := os.NewFile(uintptr(epollDescriptor), "epoll")
	// Deadlines fail on a file that the runtime's poller could not register.
	return epoll, errors.Join(err, epoll.SetDeadline(time.Time{}))
}

func (s *rawSocket) SetDeadline(deadline time.Time) error { return s.epoll.SetDeadline(deadline) }
func (s *rawSocket) SetReadDeadline(deadline time.Time) error {
	return s.epoll.SetReadDeadline(deadline)
}
func (s *rawSocket) SetWriteDeadline(deadline time.Time) error {
	return s.epoll.SetWriteDeadline(deadline)
}

func (s *rawSocket) Close() (err error) {
	s.closeOnce.Do(func() { err = errors.Join(s.epoll.Close(), unix.Close(s.descriptor)) })
	return err
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.buffer, s.waitStartedAt = buffer, time.Time{}
	count, err := s.finishCall("recvfrom", s.epollConn.Read(s.receive))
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
		count, err = s.finishCall("sendto", s.epollConn.Write(s.send))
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
func (s *rawSocket) tryCall(callNumber uintptr) bool {
	for {
		count, _, errno := syscall.RawSyscall6(callNumber, uintptr(s.descriptor),
			uintptr(unsafe.Pointer(unsafe.SliceData(s.buffer))), uintptr(len(s.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		if errno != unix.EINTR {
			s.byteCount, s.errno = int(count), errno
			return errno != unix.EAGAIN
		}
	}
}

// trySend sends nothing if the socket's buffer is full, but waits for space up to sendPollTime.
func (s *rawSocket) trySend(uintptr) bool {
	if !s.tryCall(unix.SYS_SENDTO) {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLOUT}}, int(sendPollTime.Milliseconds()))
		s.byteCount, s.errno = 0, 0
	}
	return true
}

// tryReceive returns false if the Read has to wait until epoll becomes readable.
func (s *rawSocket) tryReceive(epollDescriptor uintptr) bool {
	for !s.tryCall(unix.SYS_RECVFROM) {
		if s.waitStartedAt.IsZero() {
			s.waitStartedAt = time.Now()
			if s.receiveOnThread(epollDescriptor) {
				break
			}
		}
		if s.errno = s.setWatched(epollDescriptor, true); s.errno != 0 {
			break
		}
		// The runtime's poller is edge-triggered, so epoll must be seen without an event before the wait.
		var event unix.EpollEvent
		if eventCount, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, epollDescriptor, uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0); eventCount == 0 {
			return false
		}
	}
	return true
}

// receiveOnThread spins or sleeps if the client and the backend both answered quickly last time, and the
// policy allows it. It reports whether the Read has finished.
func (s *rawSocket) receiveOnThread(epollDescriptor uintptr) bool {
	if s.peer == nil {
		return false
	}
	expectedWait := max(s.lastWait, s.peer.lastWait)
	if expectedWait > maxSleepTime {
		return false
	}
	maySleep, maySpin := s.policy.beginWait()
	if !maySleep {
		return false
	}
	defer s.policy.endWait()
	_ = s.setWatched(epollDescriptor, false) // A failure only causes needless wakeups.
	if maySpin && expectedWait < maxSpinTime {
		for time.Since(s.waitStartedAt) < maxSpinTime {
			// The kernel often queues the process that has to answer on this CPU.
			_, _, _ = syscall.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			if s.tryCall(unix.SYS_RECVFROM) {
				return true
			}
		}
	}
	// The goroutine keeps its processor. The runtime's preemption signal interrupts the call.
	request, timeout := unix.PollFd{Fd: int32(s.descriptor), Events: unix.POLLIN}, unix.NsecToTimespec(int64(maxSleepTime))
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return s.tryCall(unix.SYS_RECVFROM)
}

func (s *rawSocket) setWatched(epollDescriptor uintptr, isWatched bool) syscall.Errno {
	if s.isWatched == isWatched {
		return 0
	}
	var event unix.EpollEvent
	if isWatched {
		event.Events = unix.EPOLLIN
	}
	_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, epollDescriptor, unix.EPOLL_CTL_MOD, uintptr(s.descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno == 0 {
		s.isWatched = isWatched
	}
	return errno
}
