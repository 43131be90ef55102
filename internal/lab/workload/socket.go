package workload

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// detachSocket takes conn out of the runtime's network poller and returns it as a blocking socket.
//
// The poller wakes a thread for each answer that arrives, even while nobody reads. That doubles
// the load generator's CPU time. A TLS connection is returned as it is. Close interrupts a blocked read.
func detachSocket(conn net.Conn) (io.ReadWriteCloser, error) {
	plainConn, isPlain := conn.(syscall.Conn)
	if !isPlain {
		return conn, nil
	}
	defer conn.Close()
	rawConn, err := plainConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	var duplicateErr error
	err = rawConn.Control(func(original uintptr) { descriptor, duplicateErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, duplicateErr); err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, false); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return blockingSocket{os.NewFile(uintptr(descriptor), "socket")}, nil
}

type blockingSocket struct{ *os.File }

func (s blockingSocket) Close() error {
	if rawConn, err := s.SyscallConn(); err == nil {
		_ = rawConn.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	}
	return s.File.Close()
}
