package notify

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// RunStaggered returns the result and the index of the first of count attempts to succeed, or else -1 and every error.
// Each attempt starts when the one before it has failed or has run for delay. Later successes are passed to discard.
func RunStaggered[T any](
	ctx context.Context, count int, delay time.Duration, attempt func(context.Context, int) (T, error), discard func(T),
) (result T, resultIndex int, errs []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resultIndex, errs = -1, make([]error, count)
	var hasResult atomic.Bool
	var attempts sync.WaitGroup
	for index := 0; index < count && !hasResult.Load(); index++ {
		finished := make(chan struct{})
		attempts.Go(func() {
			defer close(finished)
			switch value, err := attempt(ctx, index); {
			case err != nil:
				errs[index] = err
			case hasResult.CompareAndSwap(false, true):
				result, resultIndex = value, index
				cancel()
			default:
				discard(value)
			}
		})
		select {
		case <-finished:
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	attempts.Wait()
	return result, resultIndex, errs
}
