package notify

import (
	"context"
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
