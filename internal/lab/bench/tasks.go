package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"slipstream/internal/notify"
)

// retryUntilSuccess calls attempt every interval until it returns nil or timeout has passed.
func retryUntilSuccess(ctx context.Context, interval, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	return notify.RetryUntilSuccess(ctx, interval, func() error { return attempt(ctx) })
}

// startBackground runs task until the returned function is called. That function waits for the
// task, returns its error and may be called repeatedly.
func startBackground(ctx context.Context, task func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	finished := make(chan error, 1)
	go func() { finished <- task(ctx) }()
	return sync.OnceValue(func() error {
		cancel()
		return <-finished
	})
}
