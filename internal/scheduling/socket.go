package scheduling

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CallSocket runs recvfrom or sendto, which bypass the file layer, on a non-blocking socket.
//
// It does not announce the call to Go's scheduler. That would wake the runtime's monitor thread, which
// hands the processor to another thread, and costs more than the call.
func CallSocket(callNumber, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(callNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// UseRawCalls returns a connection that reads and writes socket with CallSocket, or socket itself if it has no descriptor.
// Both share their deadlines, and closing either closes both.
func UseRawCalls(socket net.Conn) net.Conn {
	provider, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return socket
	}
	raw, err := provider.SyscallConn()
	if err != nil {
		return socket
	}
	c := &rawCallConn{Conn: socket}
	c.reading.initialize("recvfrom", unix.SYS_RECVFROM, raw.Read)
	c.writing.initialize("sendto", unix.SYS_SENDTO, raw.Write)
	return c
}

type rawCallConn struct {
	net.Conn
	reading, writing socketCall
}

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
		c.byteCount, c.errno = CallSocket(callNumber, descriptor, c.buffer)
		return c.errno != unix.EAGAIN
	}
}

// run requires mutex.
func (c *socketCall) run(buffer []byte) (int, error) {
	c.buffer = buffer
	err := c.repeat(c.try)
	if c.buffer = nil; err != nil {
		return 0, err
	} else if c.errno != 0 {
		return 0, os.NewSyscallError(c.name, c.errno)
	}
	return c.byteCount, nil
}

func (c *rawCallConn) Read(buffer []byte) (int, error) {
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

func (c *rawCallConn) Write(data []byte) (writtenCount int, err error) {
	c.writing.mutex.Lock()
	defer c.writing.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = c.writing.run(data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}
