package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Wrap returns a connection that reads and writes socket with Transfer, or socket itself if it has no descriptor.
// Both share their deadlines, and closing either closes both. Unlike WrapDial it needs no further descriptors, and
// leaves the socket in the runtime's poller, which suits TCP.
func Wrap(socket net.Conn) net.Conn {
	provider, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return socket
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return socket
	}
	c := &wrappedConn{Conn: socket, raw: raw}
	c.reading.initialize("recvfrom", unix.SYS_RECVFROM, raw.Read)
	c.writing.initialize("sendto", unix.SYS_SENDTO, raw.Write)
	return c
}

// WrapListener applies Wrap to each connection of listener.
func WrapListener(listener net.Listener) net.Listener { return wrappedListener{listener} }

type wrappedListener struct{ net.Listener }

func (l wrappedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(socket), nil
}

type wrappedConn struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing socketCall
}

// SyscallConn gives access to the socket's options.
func (c *wrappedConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// socketCall is the state of one direction, so that a call allocates nothing.
type socketCall struct {
	name string
	// repeat calls try until that returns true, and waits for the socket in between.
	repeat func(try func(descriptor uintptr) bool) error
	try    func(descriptor uintptr) bool

	mutex     sync.Mutex
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

func (c *socketCall) initialize(name string, callNumber uintptr, repeat func(func(uintptr) bool) error) {
	c.name, c.repeat = name, repeat
	c.try = func(descriptor uintptr) bool {
		c.byteCount, c.errno = Transfer(callNumber, descriptor, c.buffer)
		return c.errno != unix.EAGAIN
	}
}

// run requires mutex.
func (c *socketCall) run(buffer []byte) (int, error) {
	c.buffer = buffer[:min(len(buffer), maxCallBytes)]
	err := c.repeat(c.try)
	if c.buffer = nil; err != nil {
		return 0, err
	} else if c.errno != 0 {
		return 0, os.NewSyscallError(c.name, c.errno)
	}
	return c.byteCount, nil
}

func (c *wrappedConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reading.mutex.Lock()
	defer c.reading.mutex.Unlock()
	count, err := c.reading.run(buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *wrappedConn) Write(data []byte) (writtenCount int, err error) {
	c.writing.mutex.Lock()
	defer c.writing.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = c.writing.run(data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}
