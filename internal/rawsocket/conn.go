// Package rawsocket is a net.Conn for frequent, short exchanges (journal/decisions/apply/cost-per-batch.md).
//
// A connection of package net causes two needless thread wakeups. Each system call wakes the runtime's monitor thread, and
// the runtime's poller subscribes to EPOLLOUT, which a Unix socket reports whenever its peer has read a message.
// Here the non-blocking calls bypass the scheduler, and the runtime polls one epoll instance for each direction instead of the socket.
package rawsocket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCallBytes bounds the time of a call, which the scheduler cannot preempt.
const maxCallBytes = 256 << 10

// conn uses descriptor only inside a call of one of its directions, and Close waits for those.
type conn struct {
	descriptor                  int
	reader, writer              direction
	localAddress, remoteAddress net.Addr
	isClosed                    atomic.Bool
}

// direction is an epoll instance in the runtime's poller. Its read lock and its read deadline are those of the direction.
type direction struct {
	epoll      int
	file       *os.File
	poller     syscall.RawConn
	isWatching bool
}

// DialFunc is the type of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// WrapDial converts the TCP or Unix connections of dial.
func WrapDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		original, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return adoptConnection(original)
	}
}

// adoptConnection closes original, also if it fails.
func adoptConnection(original net.Conn) (_ net.Conn, err error) {
	defer original.Close()
	provider, hasDescriptor := original.(syscall.Conn)
	if !hasDescriptor {
		return nil, fmt.Errorf("a connection of type %T has no file descriptor", original)
	}
	control, err := provider.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &conn{localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr()}
	if controlErr := control.Control(func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) }); controlErr != nil || err != nil {
		return nil, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
	}
	if err := errors.Join(c.reader.open(), c.writer.open()); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

func (d *direction) open() (err error) {
	if d.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile gives only a non-blocking descriptor to the runtime's poller. If that refuses it, SetReadDeadline fails.
	nonBlockErr := os.NewSyscallError("fcntl", unix.SetNonblock(d.epoll, true))
	d.file = os.NewFile(uintptr(d.epoll), "epoll")
	d.poller, err = d.file.SyscallConn()
	return errors.Join(nonBlockErr, err, d.file.SetReadDeadline(time.Time{}))
}

// watchEvents subscribes to events of a socket, or to none. An event that already applies is reported.
func (d *direction) watchEvents(socket int, events uint32) error {
	if d.isWatching == (events != 0) {
		return nil
	}
	operation := unix.EPOLL_CTL_ADD
	if d.isWatching {
		operation = unix.EPOLL_CTL_DEL
	}
	if err := unix.EpollCtl(d.epoll, operation, socket, &unix.EpollEvent{Events: events | unix.EPOLLET}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	d.isWatching = !d.isWatching
	return nil
}

// takeEvent empties the ready list of the epoll instance, and reports whether the socket has become ready.
// Linux notifies the runtime's poller of each event regardless, but gVisor only of one that joins that list.
func (d *direction) takeEvent() bool {
	var event unix.EpollEvent
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(d.epoll), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return errno == 0 && count > 0
}

// transfer returns EAGAIN only if d has no pending event.
func (c *conn) transfer(d *direction, callNumber uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, errno := Transfer(callNumber, uintptr(c.descriptor), buffer[:min(len(buffer), maxCallBytes)])
		if errno != unix.EAGAIN || !d.isWatching || !d.takeEvent() {
			return count, errno
		}
	}
}

// Transfer calls recvfrom or sendto without waiting, and without announcing the call to the scheduler.
func Transfer(callNumber, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(callNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
			uintptr(len(buffer)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (c *conn) Read(buffer []byte) (count int, _ error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var callErr error
	waitErr := c.reader.poller.Read(func(uintptr) (isDone bool) {
		var errno syscall.Errno
		if count, errno = c.transfer(&c.reader, unix.SYS_RECVFROM, buffer); errno == unix.EAGAIN {
			callErr = c.reader.watchEvents(c.descriptor, unix.EPOLLIN|unix.EPOLLRDHUP)
			return callErr != nil
		} else if errno != 0 {
			callErr = os.NewSyscallError("read", errno)
		}
		return true
	})
	if count == 0 && waitErr == nil && callErr == nil {
		return 0, io.EOF
	}
	return count, c.wrapError("read", waitErr, callErr)
}

func (c *conn) Write(data []byte) (writtenCount int, _ error) {
	var callErr error
	waitErr := c.writer.poller.Read(func(uintptr) (isDone bool) {
		for writtenCount < len(data) {
			count, errno := c.transfer(&c.writer, unix.SYS_SENDTO, data[writtenCount:])
			if writtenCount += count; errno == unix.EAGAIN {
				callErr = c.writer.watchEvents(c.descriptor, unix.EPOLLOUT)
				return callErr != nil
			} else if errno != 0 {
				callErr = os.NewSyscallError("write", errno)
				return true
			}
		}
		callErr = c.writer.watchEvents(c.descriptor, 0)
		return true
	})
	return writtenCount, c.wrapError("write", waitErr, callErr)
}

// wrapError returns the error that package net would.
func (c *conn) wrapError(operation string, waitErr, err error) error {
	switch {
	case waitErr != nil && c.isClosed.Load():
		err = net.ErrClosed
	case waitErr != nil:
		err = waitErr
	case err == nil:
		return nil
	}
	return &net.OpError{Op: operation, Net: c.remoteAddress.Network(), Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

func (c *conn) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	return errors.Join(c.reader.file.Close(), c.writer.file.Close(), os.NewSyscallError("close", unix.Close(c.descriptor)))
}

func (c *conn) LocalAddr() net.Addr  { return c.localAddress }
func (c *conn) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	return c.reader.file.SetReadDeadline(deadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	return c.writer.file.SetReadDeadline(deadline)
}
