package transport

import (
	"time"

	"slipstream/internal/scheduling"
)

const (
	// activityWindow is the shortest time over which a session's activity is evaluated.
	activityWindow = 50 * time.Millisecond
	// A session moves to a loop if its requests are on average less than maxEntryInterval apart, and
	// leaves it if they are more than maxStayInterval apart.
	maxEntryInterval = 5 * time.Millisecond
	maxStayInterval  = 4 * maxEntryInterval
	// maxRequestCPUTime is the backend's mean CPU time per request above which the wakeups matter less
	// than the kernel's freedom to move the backend.
	maxRequestCPUTime = time.Millisecond
)

// activity decides whether a session belongs on a loop.
type activity struct {
	pool      *LoopPool // nil if the session never does
	backend   *Socket
	processID int
	// interruptWait ends a wait for the client.
	interruptWait func()
	isBusy        bool

	windowStart  time.Time
	requestCount int64
	// startCPUTime is the backend's CPU time at windowStart, or 0 if the window before had too few requests.
	startCPUTime time.Duration
}

// evaluate updates isBusy and starts the next window, if the current one has ended. It reports whether it has.
func (a *activity) evaluate(now time.Time) bool {
	elapsed := now.Sub(a.windowStart)
	if elapsed < activityWindow {
		return false
	}
	maxInterval := maxEntryInterval
	if a.isBusy {
		maxInterval = maxStayInterval
	}
	var cpuTime time.Duration
	if elapsed <= time.Duration(a.requestCount)*maxInterval {
		cpuTime = scheduling.ReadCPUTime(a.processID)
	}
	a.isBusy = cpuTime != 0 && a.startCPUTime != 0 && cpuTime-a.startCPUTime <= time.Duration(a.requestCount)*maxRequestCPUTime
	a.isBusy = a.isBusy || a.pool.PinsEverySession
	a.windowStart, a.requestCount, a.startCPUTime = now, 0, cpuTime
	return true
}

// EnableLoops lets the session use the loops of pool, which may be nil. backend is the socket of the process processID.
// interruptWait is called on the loop when ShouldMove becomes true, and must make an idle session test that.
func (p *Poller) EnableLoops(pool *LoopPool, backend *Socket, processID int, interruptWait func()) {
	p.activity = activity{pool: pool, backend: backend, processID: processID, interruptWait: interruptWait}
	p.activity.isBusy = pool != nil && pool.PinsEverySession
}

// CountRequest notes that the session answered a request at time now.
func (p *Poller) CountRequest(now time.Time) {
	if p.activity.pool == nil {
		return
	}
	p.activity.requestCount++
	if p.task == nil {
		p.activity.evaluate(now)
	}
}

// ShouldMove reports whether the session should call RunOnLoop, or return from the function that it passed.
// A session that is about to do lengthy work belongs on its goroutine.
func (p *Poller) ShouldMove(hasLengthyWork bool) bool {
	if p.task == nil {
		return p.activity.isBusy && !hasLengthyWork
	}
	return p.task.shouldLeave || hasLengthyWork
}
