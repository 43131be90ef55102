// Package errorlog limits the rate at which a repeating error is logged.
package errorlog

import (
	"log/slog"
	"sync"
	"time"
)

const (
	repeatedErrorInterval = 30 * time.Second
	changedErrorInterval  = time.Second
)

// Limiter logs the same error once in repeatedErrorInterval, and a different one after
// changedErrorInterval. Its zero value is ready for use, also by several goroutines.
type Limiter struct {
	mutex    sync.Mutex
	lastText string
	lastTime time.Time
}

// Warn logs message and err, unless the previous warning is too recent.
func (l *Limiter) Warn(logger *slog.Logger, message string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := time.Since(l.lastTime)
	if elapsed > repeatedErrorInterval || (err.Error() != l.lastText && elapsed > changedErrorInterval) {
		l.lastText, l.lastTime = err.Error(), time.Now()
		logger.Warn(message, "error", err)
	}
}
