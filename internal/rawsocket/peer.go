package rawsocket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsPeerClosed reports whether the peer has ended its side of socket, even if data is left to read, or whether the connection has failed.
// Like the other functions of this file, it neither waits nor disturbs a concurrent read or write.
func IsPeerClosed(socket net.Conn) bool { return pollOnce(socket, unix.POLLRDHUP) }

// HasInput reports whether a read from socket would not wait.
func HasInput(socket net.Conn) bool { return pollOnce(socket, unix.POLLIN) }

// CloseWrite lets the peer read the end of the stream.
func CloseWrite(socket net.Conn) {
	useDescriptor(socket, func(descriptor int) { _ = unix.Shutdown(descriptor, unix.SHUT_WR) }) // It fails only on an ended connection.
}

func pollOnce(socket net.Conn, events int16) (hasEvent bool) {
	useDescriptor(socket, func(descriptor int) {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: events}}, 0)
		hasEvent = err == nil && count > 0
	})
	return hasEvent
}

// useDescriptor does not call use if socket is closed or has no descriptor.
func useDescriptor(socket net.Conn, use func(descriptor int)) {
	provider, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	if raw, err := provider.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}
