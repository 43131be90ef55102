package replica

import (
	"sync"
	"time"
)

// flushTimer measures how long a flush of the store's WAL takes at present.
type flushTimer struct {
	mutex        sync.Mutex
	startTime    time.Time // zero between flushes
	lastDuration time.Duration
}

func (t *flushTimer) timeFlush(flush func() error) error {
	t.mutex.Lock()
	t.startTime = time.Now()
	t.mutex.Unlock()
	err := flush()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime, t.lastDuration = time.Time{}, time.Since(t.startTime)
	return err
}

func (t *flushTimer) getDuration() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startTime.IsZero() {
		return t.lastDuration
	}
	return max(t.lastDuration, time.Since(t.startTime))
}
