package watchdog

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
)

func TestHangThatTwoWatchdogsDetectCountsOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		config := Config{
			Subject: constantSubject{Wait{Task: NewTaskID(), Sessions: []ProcessID{1}}}, Inspector: frozenStore{}, Counters: &Counters{}, Logger: slog.New(slog.DiscardHandler),
		}
		results := make(chan error, 2)
		for range cap(results) {
			go func() { results <- Run(t.Context(), config) }()
		}
		for range cap(results) {
			if err := <-results; !errors.Is(err, ErrHung) {
				t.Errorf("Run() = %v; expected %v", err, ErrHung)
			}
		}
		if count := config.Counters.Resolutions.Load(); count != 1 {
			t.Errorf("%d resolutions; expected 1", count)
		}
	})
}
