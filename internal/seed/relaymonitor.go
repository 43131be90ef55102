package seed

import (
	"context"
	"errors"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	relayProbeInterval = 2 * time.Second
	relayProbeTimeout  = 15 * time.Second
)

// errNoRelay ends a copy that cannot continue without the log, so that its snapshot does not last as long as the outage. The next attempt resumes it.
var errNoRelay = errors.New("released the snapshot, because no relay supplies the log for the rows of an earlier one")

// monitorRelays aborts the load if it has waited for the log after position for Config.MaxSnapshotAge, and no relay answers.
// A relay that only lags still answers for that position, so it does not keep a copy from ending.
func (l *loader) monitorRelays(ctx context.Context, position change.Position) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	history, done := l.snapshot.History, make(chan struct{})
	go func() {
		defer close(done)
		for delay := max(l.config.MaxSnapshotAge, relayProbeInterval); notify.Sleep(ctx, delay); delay = relayProbeInterval {
			probeCtx, cancelProbe := context.WithTimeout(ctx, relayProbeTimeout)
			err := l.config.VisitChanges(probeCtx, history, position, position, func(*change.Change) error { return nil })
			isTimeout := errors.Is(probeCtx.Err(), context.DeadlineExceeded)
			if cancelProbe(); err != nil && isTimeout {
				l.abort(errNoRelay)
				return
			}
		}
	}()
	return func() { cancel(); <-done }
}
