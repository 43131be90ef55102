package notify

import (
	"context"
	"fmt"
	"time"
)

// RepeatPeriodically calls run at once and then once per period, until it fails or ctx ends.
// It returns the error of run or of ctx.
func RepeatPeriodically(ctx context.Context, period time.Duration, run func() error) error {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		if err := run(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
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
