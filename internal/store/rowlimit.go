package store

import (
	"sync"
	"syscall"
	"time"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/store/inspector"
)

// One round trip of row statements may use this much CPU time while commits wait for it. Unlike elapsed time, that does
// not grow with lock waits, a slow disk or a busy machine, for which moving one table out of the commit would not help.
const (
	rowWorkBaseLimit    = 4 * time.Second
	rowWorkLimitPerByte = 100 * time.Nanosecond
	// rowWorkRepeatedLimit replaces rowWorkBaseLimit for repeatedLimitPeriod after a cancellation, because one commit can have many slow tables.
	rowWorkRepeatedLimit = 300 * time.Millisecond
	repeatedLimitPeriod  = 5 * time.Second
	// cancellationLimit is the further CPU time after which a backend that ignores the cancellation is abandoned.
	cancellationLimit = time.Second
)

// rowWork is the running round trip of a pipeline.
type rowWork struct {
	mutex sync.Mutex
	// table has the most rows in it. It is 0 if there is no round trip, or no limit applies.
	table change.TableID
	limit time.Duration
	// startTime is the backend's CPU time when a commit was first found waiting.
	startTime               time.Duration
	isObserved, isCancelled bool
}

// begin exempts shadow tables, which cannot catch up. The cutoff of their stream bounds the wait for them.
func (w *rowWork) begin(expectations []expectation, byteCount int) {
	var largest *expectation
	for index := range expectations {
		switch candidate := &expectations[index]; {
		case candidate.statement.table == 0:
		case candidate.statement.table < change.FirstUserOID:
			return
		case largest == nil || candidate.rowCount > largest.rowCount:
			largest = candidate
		}
	}
	if largest != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.table, w.limit, w.isObserved = largest.statement.table, rowWorkBaseLimit+time.Duration(byteCount)*rowWorkLimitPerByte, false
	}
}

// end returns the table of a round trip that was cancelled, or 0.
func (w *rowWork) end() (cancelled change.TableID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isCancelled {
		cancelled = w.table
	}
	w.table, w.isCancelled = 0, false
	return cancelled
}

// LimitRowWork implements apply.RowWorkLimiter. The session's call then fails with schema.ErrSlowRows.
func (s *session) LimitRowWork() (hasCancelled bool) {
	w := &s.pipeline.rowWork
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.table == 0 {
		return false
	}
	switch cpuTime := inspector.MeasureCPUTime(s.ID()); {
	case !w.isObserved:
		w.startTime, w.isObserved = cpuTime, true
		if time.Since(s.store.config.SlowRowsTime) < repeatedLimitPeriod {
			w.limit -= rowWorkBaseLimit - rowWorkRepeatedLimit
		}
	case !w.isCancelled && cpuTime-w.startTime > w.limit:
		w.isCancelled = true
		_ = syscall.Kill(int(s.ID()), syscall.SIGINT) // Without the signal, cancellationLimit applies.
		return true
	case cpuTime-w.startTime > w.limit+cancellationLimit:
		_ = s.conn.PgConn().Conn().Close() // Recovery terminates the backend, or else restarts the store.
	}
	return false
}

var _ apply.RowWorkLimiter = (*session)(nil)
