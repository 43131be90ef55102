package watchdog

import (
	"context"
	"time"

	"slipstream/internal/notify"
)

// StallTimeout is the time without progress after which a wait has stalled.
const StallTimeout = stallPeriods * period

// Request is an operation that known processes of the store have to complete.
type Request struct {
	Description string
	// ListProcesses is called once per period. Its result is empty while the caller waits for none.
	ListProcesses func() []ProcessID
	// IdleTimeout counts only the time in which those processes do not work, and the disk is not busy.
	IdleTimeout time.Duration
}

// GuardRequest calls run. After request.IdleTimeout it cancels run, and returns an error that wraps ErrStalled.
// It leaves suspended processes to an enclosing GuardProcesses, and ignores config.Subject and config.Recovery.
func GuardRequest(ctx context.Context, config Config, request Request, run func(context.Context) error) error {
	w := &watchdog{Config: config}
	var idle idleCounter
	watch := func(ctx context.Context) error {
		// Most requests end within the first period, and are never observed.
		for schedule := notify.NewSchedule(period); schedule.Wait(ctx); {
			if processes := request.ListProcesses(); len(processes) > 0 {
				idle.observeActivity(w.Inspector.MeasureActivity(processes))
			}
			if time.Duration(idle.periods)*period >= request.IdleTimeout {
				w.RecordResolution("cancelling a request to the store", []string{"supervisor -> store: " + request.Description})
				return newStallError(request.IdleTimeout, request.Description)
			}
		}
		return ctx.Err()
	}
	return guard(ctx, watch, func() {}, run)
}
