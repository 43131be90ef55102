package scan

import (
	"context"
	"errors"
	"sync"
	"time"
)

// Attempt opens a resource, and returns promptly when its context ends.
type Attempt[T any] func(context.Context) (T, error)

// OpenFirst runs the attempts concurrently and returns the first result, or else their errors. The other
// attempts are cancelled and have returned by then, and release has received their results.
func OpenFirst[T any](ctx context.Context, release func(T), attempts ...Attempt[T]) (T, error) {
	attemptCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan T, len(attempts))
	errs := make([]error, len(attempts))
	var running sync.WaitGroup
	for index, attempt := range attempts {
		running.Go(func() {
			result, err := attempt(attemptCtx)
			if err == nil {
				results <- result
			} else if attemptCtx.Err() == nil {
				errs[index] = err
			}
			if err == nil || errors.As(err, &finalError{}) {
				cancel()
			}
		})
	}
	running.Wait()
	close(results)
	first, isOpen := <-results
	for other := range results {
		release(other)
	}
	if !isOpen {
		return first, errors.Join(append(errs, ctx.Err())...)
	}
	return first, nil
}

// finalError ends the other attempts too.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// MakeFinal returns an attempt whose failure ends OpenFirst.
func MakeFinal[T any](attempt Attempt[T]) Attempt[T] {
	return func(ctx context.Context) (T, error) {
		result, err := attempt(ctx)
		if err != nil {
			err = finalError{err}
		}
		return result, err
	}
}

// DelayAttempt returns an attempt that starts after delay.
func DelayAttempt[T any](delay time.Duration, attempt Attempt[T]) Attempt[T] {
	return func(ctx context.Context) (result T, err error) {
		if err := sleep(ctx, delay); err != nil {
			return result, err
		}
		return attempt(ctx)
	}
}
