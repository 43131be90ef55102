package notify

import (
	"context"
	"time"
)

// Sleep waits for duration or the end of ctx, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
