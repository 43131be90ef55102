package gateway

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes a non-blocking socket without announcing the system calls to Go's
// scheduler. They cannot block, and announcing them wakes the runtime's monitor thread and hands
// the processor to another thread, which costs more than the call (journal/gateway-speed.md).
// Waiting and deadlines still go through the runtime's poller. It is for one goroutine.
type rawSocket struct {
	net.Conn
	descriptor syscall.RawConn
	// attempt is attemptCall, bound once so that a call allocates nothing.
	attempt func(uintptr) bool

	// The arguments and results of the call in progress.
	callNumber uintptr
	buffer     []byte
	count      int
	errno      syscall.Errno
}

func newRawSocket(conn net.Conn) net.Conn {
	provider, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	descriptor, err := provider.SyscallConn()
	if err != nil {
		return conn
	}
	socket := &rawSocket{Conn: conn, descriptor: descriptor}
	socket.attempt = socket.attemptCall
	return socket
}

// attemptCall reports whether the call has finished. recvfrom and sendto bypass the file layer.
func (s *rawSocket) attemptCall(descriptor uintptr) bool {
	for {
		count, _, errno := syscall.RawSyscall6(s.callNumber, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(s.buffer))), uintptr(len(s.buffer)), syscall.MSG_NOSIGNAL, 0, 0)
		if errno != syscall.EINTR {
			s.count, s.errno = int(count), errno
			return errno != syscall.EAGAIN
		}
	}
}

func (s *rawSocket) finishCall(name string, waitErr error) (int, error) {
	s.buffer = nil
	switch {
	case waitErr != nil:
		return 0, waitErr
	case s.errno != 0:
		return 0, os.NewSyscallError(name, s.errno)
	default:
		return s.count, nil
	}
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	s.callNumber, s.buffer = syscall.SYS_RECVFROM, buffer
	count, err := s.finishCall("recvfrom", s.descriptor.Read(s.attempt))
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		s.callNumber, s.buffer = syscall.SYS_SENDTO, data[written:]
		var count int
		count, err = s.finishCall("sendto", s.descriptor.Write(s.attempt))
		written += count
	}
	return written, err
}
