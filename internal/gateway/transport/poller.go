package transport

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Poller makes one session wait for its sockets, on its goroutine or on a loop. Only that session may call it.
//
// The sockets are not in the Go runtime's poller, which would wake a thread for their events even while
// the session is on a loop. They are in an epoll instance of their own, and that instance is.
type Poller struct {
	epoll    int
	file     *os.File // owns epoll
	rawEpoll syscall.RawConn
	sockets  []*Socket
	// task is nil while the session is on its goroutine.
	task     *task
	activity activity

	// retry is the tryCall of waitingSocket, bound once so that a wait allocates nothing.
	retry         func(uintptr) bool
	waitingSocket *Socket

	mutex sync.Mutex
	// activeDeadline belongs to the latest wait on the goroutine, and fileDeadline is its value in file.
	activeDeadline *deadline
	fileDeadline   *time.Time
}

// NewPoller returns a Poller without sockets.
func NewPoller() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile gives only a non-blocking descriptor to the runtime's poller.
	err = os.NewSyscallError("fcntl", unix.SetNonblock(epoll, true))
	p := &Poller{epoll: epoll, file: os.NewFile(uintptr(epoll), "epoll")}
	p.retry = func(uintptr) bool { return p.waitingSocket.tryCall() }
	if err == nil {
		p.rawEpoll, err = p.file.SyscallConn()
	}
	if err == nil {
		err = p.file.SetReadDeadline(time.Time{}) // It fails if the runtime's poller refused the descriptor.
	}
	if err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	return p, nil
}

// Close releases the Poller and the sockets that are still open.
func (p *Poller) Close() {
	for _, socket := range p.sockets {
		_ = socket.Close()
	}
	_ = p.file.Close()
}

// Adopt takes over the connection of conn, a TCP or Unix connection. It closes conn, also if it fails.
func (p *Poller) Adopt(conn net.Conn) (*Socket, error) {
	defer conn.Close()
	provider, ok := conn.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("a connection of type %T has no file descriptor", conn)
	}
	rawConn, err := provider.SyscallConn()
	if err != nil {
		return nil, err
	}
	socket := &Socket{poller: p, localAddress: conn.LocalAddr(), remoteAddress: conn.RemoteAddr()}
	if controlErr := rawConn.Control(func(descriptor uintptr) {
		socket.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	}); controlErr != nil || err != nil {
		return nil, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
	}
	if err := socket.watch(unix.EPOLL_CTL_ADD, readEvents); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	p.sockets = append(p.sockets, socket)
	return socket, nil
}

// retryCall repeats the socket's system call after each event until it does not block.
func (p *Poller) retryCall(socket *Socket, event uint32, limit *deadline) error {
	if p.task != nil {
		return p.task.retryCall(socket, event, limit)
	}
	p.mutex.Lock()
	p.activeDeadline = limit
	err := p.updateFileDeadline()
	p.mutex.Unlock()
	if err != nil {
		return err
	}
	p.waitingSocket = socket
	return p.rawEpoll.Read(p.retry)
}

func (p *Poller) setDeadline(changed *deadline, limit time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if limit.IsZero() {
		changed.Store(nil)
	} else {
		changed.Store(&limit)
	}
	if changed != p.activeDeadline {
		return nil
	}
	return p.updateFileDeadline()
}

// updateFileDeadline requires mutex.
func (p *Poller) updateFileDeadline() error {
	limit := p.activeDeadline.Load()
	if limit == p.fileDeadline {
		return nil
	}
	if p.fileDeadline = limit; limit == nil {
		return p.file.SetReadDeadline(time.Time{})
	}
	return p.file.SetReadDeadline(*limit)
}

// RunBlocking calls a function that may block, without delaying other sessions. It must not use the sockets.
func (p *Poller) RunBlocking(function func()) {
	if p.task == nil {
		function()
	} else {
		p.task.runBlocking(function)
	}
}

// Lock locks a mutex that others may hold for long.
func (p *Poller) Lock(mutex *sync.Mutex) {
	if !mutex.TryLock() {
		p.RunBlocking(mutex.Lock)
	}
}
