package transport

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// task is one stay of a session on a loop.
type task struct {
	poller   *Poller
	loop     *loop
	function func()
	finished chan struct{}
	err      error
	// helpers covers the goroutines of runBlocking, which use the loop.
	helpers sync.WaitGroup
	// resume runs the coroutine until it calls yield.
	resume func() (struct{}, bool)
	yield  func(struct{}) bool

	// backendCPUs is the backend's affinity outside the task, and cpus lists its members.
	backendCPUs unix.CPUSet
	cpus        []int
	// shouldLeave is set once the backend has got its affinity back.
	shouldLeave bool
}

// RunOnLoop calls function on a loop, with the backend pinned to the loop's CPU. function must not panic, and
// should return when ShouldMove says so. After an error the session can continue on its goroutine, where it
// will stay, unless its sockets then fail.
func (p *Poller) RunOnLoop(function func()) error {
	err := p.runTask(&task{poller: p, function: function, finished: make(chan struct{})})
	if err != nil {
		p.activity = activity{}
	}
	return err
}

func (p *Poller) runTask(t *task) (err error) {
	pool, processID := p.activity.pool, p.activity.processID
	if err := unix.SchedGetaffinity(processID, &t.backendCPUs); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	t.cpus = listCPUs(&t.backendCPUs)
	if t.loop, err = pool.acquireLoop(t.cpus); err != nil {
		return err
	}
	defer pool.releaseLoop(t.loop)
	if err := pinToCPU(processID, t.loop.cpu); err != nil {
		return err
	}
	defer t.unpinBackend()

	// A socket stays in the Poller's epoll instance, without events, so that its return needs no memory.
	defer func() {
		for _, socket := range p.sockets {
			_ = socket.watchIn(t.loop.epoll, unix.EPOLL_CTL_DEL, 0)
			err = errors.Join(err, socket.watch(unix.EPOLL_CTL_MOD, readEvents))
		}
	}()
	for _, socket := range p.sockets {
		if err := socket.watch(unix.EPOLL_CTL_MOD, unix.EPOLLET); err != nil {
			return err
		}
	}
	p.mutex.Lock()
	p.activeDeadline = nil
	p.mutex.Unlock()
	p.task = t
	t.loop.notify(func() { t.loop.addedTasks = append(t.loop.addedTasks, t) })
	<-t.finished
	t.helpers.Wait()
	p.task = nil
	return t.err
}

// run is the body of the coroutine.
func (t *task) run(yield func(struct{}) bool) {
	t.yield = yield
	for _, socket := range t.poller.sockets {
		if t.err = socket.watch(unix.EPOLL_CTL_ADD, readEvents); t.err != nil {
			return
		}
	}
	t.function()
}

func (t *task) unpinBackend() {
	if !t.shouldLeave {
		t.shouldLeave = true
		_ = unix.SchedSetaffinity(t.poller.activity.processID, &t.backendCPUs) // The backend may have exited.
	}
}

// wait lets the loop's other tasks run until an event or a tick. It releases the backend as soon as the
// session should leave, also in the middle of a long query.
func (t *task) wait() {
	t.yield(struct{}{})
	activity := &t.poller.activity
	if !t.shouldLeave && activity.evaluate(t.loop.now) && (!activity.isBusy || activity.pool.isOverloaded(t.loop, t.cpus)) {
		t.unpinBackend()
		t.poller.activity.interruptWait()
	}
}

// retryCall makes no system call before its event: after a read that did not fill its buffer, it would fail.
func (t *task) retryCall(socket *Socket, event uint32, limit *deadline) error {
	if socket == t.poller.activity.backend {
		t.loop.executingCount++
		defer func() { t.loop.executingCount-- }()
	}
	for ; !limit.hasPassed(); t.wait() {
		if socket.pendingEvents&(event|closeEvents) != 0 {
			if socket.pendingEvents &^= event; socket.tryCall() {
				return nil
			}
		}
	}
	return os.ErrDeadlineExceeded
}

func (t *task) runBlocking(function func()) {
	var hasReturned atomic.Bool
	t.helpers.Go(func() {
		function()
		t.loop.notify(func() { hasReturned.Store(true) })
	})
	for !hasReturned.Load() {
		t.wait()
	}
}
