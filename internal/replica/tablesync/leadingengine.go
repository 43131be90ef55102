package tablesync

import (
	"context"
	"errors"
	"sync"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/notify"
)

// leadingEngine is the engine that applies the log, as a Synchronizer sees it across the restarts that follow rejected rows.
// The store keeps running during those, so the position never decreases.
type leadingEngine struct {
	mutex    sync.Mutex
	engine   *apply.Engine
	replaced notify.Signal
	// committed is the latest result of GetCommitted. It stands while an engine recovers the store.
	committed change.Position
}

func (l *leadingEngine) setEngine(engine *apply.Engine) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.engine = engine
	l.replaced.Broadcast()
}

// waitForSuccessor returns the latest engine, once that is not previous.
func (l *leadingEngine) waitForSuccessor(ctx context.Context, previous *apply.Engine) (latest *apply.Engine, err error) {
	err = l.replaced.WaitUntil(ctx, &l.mutex, func() bool {
		latest = l.engine
		return latest != previous
	})
	return latest, err
}

// GetCommitted follows the first setEngine.
func (l *leadingEngine) GetCommitted() change.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.committed = max(l.committed, l.engine.GetCommitted())
	return l.committed
}

// waitUntilRecovered returns once an engine has applied all that the store had decided before this process used it.
func (l *leadingEngine) waitUntilRecovered(ctx context.Context) error {
	if _, err := l.waitForSuccessor(ctx, nil); err != nil {
		return err
	}
	for l.GetCommitted() == 0 {
		if !notify.Sleep(ctx, positionPollPeriod) {
			return ctx.Err()
		}
	}
	return nil
}

// runBetweenCommits calls run at most once, on the first engine that gets to it.
func (l *leadingEngine) runBetweenCommits(ctx context.Context, run func(change.Position) error) (err error) {
	for engine := (*apply.Engine)(nil); ; {
		if engine, err = l.waitForSuccessor(ctx, engine); err != nil {
			return err
		}
		runErr := apply.ErrStopped
		_ = RunBetweenCommits(engine, func(position change.Position) error { // It can return ErrStopped after the call.
			runErr = run(position)
			return runErr
		})
		if !errors.Is(runErr, apply.ErrStopped) {
			return runErr
		}
	}
}
