package watchdog

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/notify"
)

// idleStore has processes that sleep.
type idleStore struct{}

func (idleStore) ListProcesses() []ProcessID                  { return []ProcessID{1} }
func (idleStore) MeasureActivity([]ProcessID) Activity        { return Activity{} }
func (idleStore) MeasureCheckpoint() Activity                 { return Activity{} }
func (idleStore) ReadSuspension(ProcessID) (Suspension, bool) { return Suspension{}, false }
func (idleStore) HasLightweightLockWait() bool                { return false }
func (idleStore) ResumeStopped() int                          { return 0 }

// constantSubject has one wait whose counter never changes.
type constantSubject struct{ wait Wait }

func (s constantSubject) ObserveWaits() Observation { return Observation{Waits: []Wait{s.wait}} }
func (s constantSubject) DescribeWaits() []string   { return nil }

func computeUntilDone(ctx context.Context) error {
	for ctx.Err() == nil {
		_ = time.Now().String()
	}
	return nil
}

// The cases run at the same time, so each stall is detected while other tasks of the process work.
func TestOnlyWorkOfTheWaitingTaskIsProgress(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	for _, testCase := range []struct {
		name        string
		run         func(context.Context) error
		isAwaited   bool
		expectedErr error
	}{
		{name: "computation", run: computeUntilDone, expectedErr: context.DeadlineExceeded},
		{name: "system call in a child goroutine of an awaited task", isAwaited: true, expectedErr: context.DeadlineExceeded, run: func(ctx context.Context) error {
			running.Go(func() {
				for ctx.Err() == nil {
					_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 500e6}, nil)
				}
			})
			return nil
		}},
		{name: "channel", expectedErr: ErrStalled, run: func(ctx context.Context) error {
			<-ctx.Done()
			return nil
		}},
		{name: "socket", expectedErr: ErrStalled, run: func(ctx context.Context) error {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err == nil {
				context.AfterFunc(ctx, func() { _ = listener.Close() })
				_, _ = listener.Accept()
			}
			return err
		}},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*stallPeriods*period)
		task := NewTaskID()
		wait := Wait{Task: task, Sessions: []ProcessID{1}}
		if testCase.isAwaited {
			wait.Task, wait.AwaitedTasks = NewTaskID(), []TaskID{task}
		}
		running.Go(func() {
			if err := task.Run(ctx, testCase.run); err != nil {
				t.Error(err)
			}
		})
		running.Go(func() {
			defer cancel()
			err := Run(ctx, Config{Subject: constantSubject{wait}, Inspector: idleStore{}, Counters: &Counters{}, Logger: slog.New(slog.DiscardHandler)})
			if !errors.Is(err, testCase.expectedErr) {
				t.Errorf("%s: error = %v; expected %v", testCase.name, err, testCase.expectedErr)
			}
		})
	}
	running.Wait()
}

func TestOnlyAStepHasToMakeProgress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config := Config{Inspector: idleStore{}, Counters: &Counters{}, Logger: slog.New(slog.DiscardHandler)}
		sleepOneMinute := func(ctx context.Context) error {
			notify.Sleep(ctx, time.Minute)
			return ctx.Err()
		}
		if err := GuardProcesses(t.Context(), config, func() {}, sleepOneMinute); err != nil {
			t.Errorf("GuardProcesses() = %v; expected nil", err)
		}
		if err := GuardStep(t.Context(), config, "sleep", sleepOneMinute); !errors.Is(err, ErrStalled) {
			t.Errorf("GuardStep() = %v; expected %v", err, ErrStalled)
		}
	})
}

// frozenStore has 500 processes, of which the last is frozen.
type frozenStore struct{ idleStore }

func (frozenStore) ListProcesses() (ids []ProcessID) {
	for id := range ProcessID(500) {
		ids = append(ids, id)
	}
	return ids
}

func (frozenStore) ReadSuspension(id ProcessID) (suspension Suspension, _ bool) {
	if id == 499 {
		suspension = Suspension{Process: id, Cause: "frozen"}
	}
	return suspension, false
}

func TestGuardKillsTheStoreForAWaitThatIgnoresItsContext(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		killed, startTime := make(chan struct{}), time.Now()
		config := Config{Inspector: frozenStore{}, Counters: &Counters{}, Logger: slog.New(slog.DiscardHandler)}
		err := GuardProcesses(t.Context(), config, func() { close(killed) }, func(context.Context) error {
			select {
			case <-killed:
			case <-time.After(time.Minute):
			}
			return net.ErrClosed
		})
		if delay := time.Since(startTime); !errors.Is(err, ErrHung) || delay > 6*time.Second {
			t.Errorf("error = %v after %s; expected %v within 6s", err, delay, ErrHung)
		}
	})
}
