package relay

import (
	"log/slog"
	"time"
)

func getLogger(logger *slog.Logger) *slog.Logger {
	if logger == nil {
		return slog.Default()
	}
	return logger
}

// errorLog logs an error that keeps repeating only once in a while.
type errorLog struct {
	lastText string
	lastTime time.Time
}

func (l *errorLog) warn(logger *slog.Logger, message string, err error) {
	elapsed := time.Since(l.lastTime)
	if elapsed > 30*time.Second || (err.Error() != l.lastText && elapsed > time.Second) {
		l.lastText, l.lastTime = err.Error(), time.Now()
		logger.Warn(message, "error", err)
	}
}
