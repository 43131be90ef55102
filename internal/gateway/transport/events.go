package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxSpinTime bounds a busy wait for clients, and the previous wait of a loop that tries one.
	maxSpinTime = 500 * time.Microsecond
	// A loop that has lost its CPU to another thread for more than maxYieldTime sleeps in all waits for
	// backoffFactor times as long. The scheduler prefers a thread that wakes up to one that has yielded.
	maxYieldTime  = time.Millisecond
	backoffFactor = 50
)

// eventWaiter receives a loop's events. While the loop's backends are idle, its CPU would become idle too,
// and the next request would have to wake it. So if requests follow quickly, it polls for them.
type eventWaiter struct {
	epoll int
	// maySpin is false under a CPU quota, which spinning would use up.
	maySpin bool
	events  [64]unix.EpollEvent

	lastIdleTime time.Duration
	backoffEnd   time.Time
}

// wait returns the next events, or none after tickInterval, and the time.
func (w *eventWaiter) wait(hasExecutingBackend bool) (events []unix.EpollEvent, now time.Time) {
	if hasExecutingBackend {
		return w.sleep(), time.Now()
	}
	startedAt := time.Now()
	if w.maySpin && w.lastIdleTime < maxSpinTime && startedAt.After(w.backoffEnd) {
		events = w.spin(startedAt)
	}
	if len(events) == 0 {
		events = w.sleep()
	}
	now = time.Now()
	w.lastIdleTime = now.Sub(startedAt)
	return events, now
}

func (w *eventWaiter) spin(startedAt time.Time) []unix.EpollEvent {
	events := w.poll()
	if len(events) > 0 {
		return events
	}
	switchCount := countContextSwitches()
	for now := startedAt; len(events) == 0 && now.Sub(startedAt) < maxSpinTime; events = w.poll() {
		previous := now
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		now = time.Now()
		// Without a context switch it was the hypervisor that took the time.
		if yieldTime := now.Sub(previous); yieldTime > maxYieldTime && countContextSwitches() != switchCount {
			w.backoffEnd = now.Add(backoffFactor * yieldTime)
		}
	}
	return events
}

func countContextSwitches() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage)
	return int64(usage.Nivcsw) //nolint:unconvert // The field has 32 bits on some architectures.
}

// poll does not wait, and is not announced to Go's scheduler.
func (w *eventWaiter) poll() []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.epoll), uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return w.events[:count]
}

// sleep is announced to Go's scheduler, so that a garbage collection need not wait until the loop gets its CPU.
func (w *eventWaiter) sleep() []unix.EpollEvent {
	count, err := unix.EpollWait(w.epoll, w.events[:], int(tickInterval.Milliseconds()))
	if err != nil { // EINTR
		return nil
	}
	return w.events[:count]
}
