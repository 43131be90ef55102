package notify

import (
	"context"
	"fmt"
	"time"
)

// Tick is the unit of the periods that share their wakeups. A wakeup of an idle process costs more than most periodic tasks.
const Tick = 25 * time.Millisecond

// Schedule yields times that are one period apart. If period is a multiple of Tick, they are multiples of Tick on the machine's clock.
type Schedule struct {
	period   time.Duration
	nextTime time.Time
	timer    *time.Timer
}

// NewSchedule returns a Schedule whose first time is one period away, or less than a Tick more. It needs no release.
func NewSchedule(period time.Duration) *Schedule {
	s := &Schedule{period: period, nextTime: time.Now().Add(period)}
	if offset := time.Duration(s.nextTime.UnixNano()) % Tick; period%Tick == 0 && offset > 0 {
		s.nextTime = s.nextTime.Add(Tick - offset)
	}
	s.timer = time.NewTimer(time.Until(s.nextTime))
	return s
}

// Due receives a value at the next time. The receiver then calls Advance.
func (s *Schedule) Due() <-chan time.Time { return s.timer.C }

// Advance selects the first time after the present, and so skips those that have been missed.
func (s *Schedule) Advance() {
	s.nextTime = s.nextTime.Add((1 + time.Since(s.nextTime)/s.period) * s.period)
	s.timer.Reset(time.Until(s.nextTime))
}

// Wait returns at the next time or the end of ctx, and reports whether ctx is still active.
func (s *Schedule) Wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-s.Due():
		s.Advance()
	}
	return ctx.Err() == nil
}

// RepeatPeriodically calls run at once and then on a Schedule, until it fails or ctx ends.
// It returns the error of run or of ctx.
func RepeatPeriodically(ctx context.Context, period time.Duration, run func() error) error {
	schedule := NewSchedule(period)
	defer schedule.timer.Stop()
	for {
		if err := run(); err != nil {
			return err
		} else if !schedule.Wait(ctx) {
			return ctx.Err()
		}
	}
}

// RetryUntilSuccess calls attempt every interval until it returns nil or ctx ends. The error then includes
// that of the last attempt which ctx did not interrupt.
func RetryUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	var reason error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if !Sleep(ctx, interval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), reason)
		}
	}
}
