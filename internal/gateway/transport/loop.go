package transport

import (
	"encoding/binary"
	"errors"
	"iter"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/scheduling"
)

// tickInterval is how often a loop resumes all its tasks, which then check their deadlines.
const tickInterval = 10 * time.Millisecond

// loop runs tasks as coroutines on a thread that is pinned to one CPU.
type loop struct {
	cpu   int
	epoll int
	// notifier is an eventfd that makes the loop resume all its tasks.
	notifier     int
	sessionCount int // guarded by the pool's mutex
	stopped      chan struct{}

	// Used by the loop's thread only.
	tasks   []*task
	sockets map[int32]*Socket
	// executingCount counts the tasks that wait for their backend.
	executingCount int
	now            time.Time // the time of the latest events

	mutex      sync.Mutex
	addedTasks []*task
	isStopping bool
}

func startLoop(cpu int) (*loop, error) {
	l := &loop{cpu: cpu, stopped: make(chan struct{}), sockets: make(map[int32]*Socket)}
	var err error
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if l.notifier, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(l.epoll))
	}
	// Each write to an eventfd is an edge, so the loop never has to read it.
	if err := unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.notifier, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(l.notifier)}); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(l.epoll), unix.Close(l.notifier))
	}
	go l.run()
	return l, nil
}

// notify calls change under mutex, and then makes the loop look for changes.
func (l *loop) notify(change func()) {
	l.mutex.Lock()
	change()
	l.mutex.Unlock()
	_, _ = unix.Write(l.notifier, binary.NativeEndian.AppendUint64(nil, 1))
}

// stop requires that the loop has no tasks.
func (l *loop) stop() {
	l.notify(func() { l.isStopping = true })
	<-l.stopped
	_, _ = unix.Close(l.epoll), unix.Close(l.notifier)
}

func (l *loop) run() {
	defer close(l.stopped)
	defer scheduling.Reserve()()
	// The thread must outlive the loop: if it has started the store, its exit would send the store the parent-death signal.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var originalCPUs unix.CPUSet
	if unix.SchedGetaffinity(0, &originalCPUs) == nil && pinToCPU(0, l.cpu) == nil {
		defer func() { _ = unix.SchedSetaffinity(0, &originalCPUs) }()
	}
	waiter := eventWaiter{epoll: l.epoll, maySpin: scheduling.GetCount() >= runtime.NumCPU()}
	for lastTick := time.Now(); ; {
		var events []unix.EpollEvent
		events, l.now = waiter.wait(l.executingCount > 0)
		isTick := l.now.Sub(lastTick) >= tickInterval
		for _, event := range events {
			if socket := l.sockets[event.Fd]; socket != nil {
				socket.pendingEvents |= event.Events
				l.resumeTask(socket.poller.task)
			}
			isTick = isTick || event.Fd == int32(l.notifier)
		}
		if isTick {
			if lastTick = l.now; !l.runTick() {
				return
			}
		}
	}
}

// runTick starts the added tasks and resumes all. It returns false if the loop has to stop.
func (l *loop) runTick() bool {
	l.mutex.Lock()
	addedTasks, isStopping := l.addedTasks, l.isStopping
	l.addedTasks = nil
	l.mutex.Unlock()
	for _, added := range addedTasks {
		for _, socket := range added.poller.sockets {
			socket.pendingEvents = 0
			l.sockets[int32(socket.descriptor)] = socket
		}
		added.resume, _ = iter.Pull(added.run)
		l.tasks = append(l.tasks, added)
	}
	for index := len(l.tasks) - 1; index >= 0; index-- {
		l.resumeTask(l.tasks[index])
	}
	return !isStopping
}

func (l *loop) resumeTask(resumed *task) {
	if _, isWaiting := resumed.resume(); isWaiting {
		return
	}
	for _, socket := range resumed.poller.sockets {
		delete(l.sockets, int32(socket.descriptor))
	}
	l.tasks = slices.DeleteFunc(l.tasks, func(other *task) bool { return other == resumed })
	close(resumed.finished)
}
