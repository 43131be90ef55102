// Package transport carries a session's messages with as few thread wakeups as possible (journal/decisions/gateway/gateway-speed.md).
//
// Waking an idle CPU costs more than a point query. A direct connection needs that twice per query, and
// an ordinary proxy four times. So a busy session moves from its goroutine to an event loop whose thread is
// pinned to one CPU, and pins its backend to the same CPU: two of the wakeups become context switches.
//
// The code of a session is sequential in both places. On a loop it runs as a coroutine, and must wait
// for anything other than its sockets through Poller.RunBlocking.
package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/rawsocket"
)

const (
	// readEvents omits EPOLLOUT, which a Unix socket reports whenever its peer has read a message.
	readEvents  = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	writeEvents = readEvents | unix.EPOLLOUT
	closeEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// deadline holds nil if there is none.
type deadline struct{ atomic.Pointer[time.Time] }

func (d *deadline) hasPassed() bool {
	limit := d.Load()
	return limit != nil && time.Until(*limit) <= 0
}

// Socket is a net.Conn that waits through a Poller. Only the Poller's session may read, write and
// close it. Any goroutine may set deadlines and call Shutdown.
type Socket struct {
	// BeforeWriteWait is optional. Write calls it before each wait for the peer. It must not use this Socket.
	BeforeWriteWait func()

	poller *Poller
	// descriptor is -1 after Close. It is written under poller.mutex.
	descriptor                  int
	localAddress, remoteAddress net.Addr
	readDeadline, writeDeadline deadline

	// pendingEvents holds the events that a loop has received since the last system call that they allow.
	pendingEvents uint32

	// The arguments and results of the system call in progress.
	callNumber uintptr
	buffer     []byte
	byteCount  int
	errno      syscall.Errno
}

func (s *Socket) Read(buffer []byte) (int, error) {
	count, err := s.call("recvfrom", unix.SYS_RECVFROM, buffer, &s.readDeadline)
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	if count == 0 {
		return 0, io.EOF
	}
	if count == len(buffer) && s.poller.task != nil {
		// More data may remain. It is read after the loop's other sessions have run.
		err = s.watch(unix.EPOLL_CTL_MOD, readEvents)
	}
	return count, err
}

func (s *Socket) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = s.call("sendto", unix.SYS_SENDTO, data[writtenCount:], &s.writeDeadline)
		writtenCount += count
	}
	return writtenCount, err
}

// call runs recvfrom or sendto, which bypass the file layer, until it does not fail with EAGAIN.
func (s *Socket) call(name string, callNumber uintptr, buffer []byte, limit *deadline) (count int, err error) {
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	if limit.hasPassed() {
		return 0, os.ErrDeadlineExceeded
	}
	s.callNumber, s.buffer = callNumber, buffer
	if callNumber == unix.SYS_RECVFROM {
		err = s.poller.retryCall(s, unix.EPOLLIN, limit)
	} else if !s.tryCall() {
		if s.BeforeWriteWait != nil {
			s.BeforeWriteWait()
		}
		if err = s.watch(unix.EPOLL_CTL_MOD, writeEvents); err == nil {
			err = errors.Join(s.poller.retryCall(s, unix.EPOLLOUT, limit), s.watch(unix.EPOLL_CTL_MOD, readEvents))
		}
	}
	s.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.errno != 0:
		return 0, os.NewSyscallError(name, s.errno)
	default:
		return s.byteCount, nil
	}
}

// tryCall returns false if the call in progress would block.
func (s *Socket) tryCall() bool {
	s.byteCount, s.errno = rawsocket.Transfer(s.callNumber, uintptr(s.descriptor), s.buffer)
	return s.errno != unix.EAGAIN
}

// watch changes the socket's entry in the epoll instance that its session waits on. If one of
// events already applies, epoll reports it again.
func (s *Socket) watch(operation int, events uint32) error {
	epoll := s.poller.epoll
	if s.poller.task != nil {
		epoll = s.poller.task.loop.epoll
	}
	return s.watchIn(epoll, operation, events)
}

func (s *Socket) watchIn(epoll, operation int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epoll, operation, s.descriptor, &unix.EpollEvent{Events: events, Fd: int32(s.descriptor)}))
}

// Shutdown ends the connection in both directions, and with it every wait for the socket.
func (s *Socket) Shutdown() {
	s.poller.mutex.Lock()
	defer s.poller.mutex.Unlock()
	if s.descriptor >= 0 {
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
	}
}

// IsPeerClosed reports whether the other end has closed the connection. Its last data may be unread. Any goroutine may call it.
func (s *Socket) IsPeerClosed() bool {
	s.poller.mutex.Lock()
	defer s.poller.mutex.Unlock()
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLRDHUP}}, 0)
	return err == nil && count > 0
}

// Close must not be called on a loop.
func (s *Socket) Close() error {
	s.poller.mutex.Lock()
	defer s.poller.mutex.Unlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	err := unix.Close(s.descriptor)
	s.descriptor = -1
	return os.NewSyscallError("close", err)
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline implements net.Conn. A session that waits on a loop notices a deadline up to tickInterval late.
func (s *Socket) SetDeadline(limit time.Time) error {
	return errors.Join(s.SetReadDeadline(limit), s.SetWriteDeadline(limit))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(limit time.Time) error {
	return s.poller.setDeadline(&s.readDeadline, limit)
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(limit time.Time) error {
	return s.poller.setDeadline(&s.writeDeadline, limit)
}
