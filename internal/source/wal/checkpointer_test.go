package wal

import (
	"testing"
	"testing/synctest"
	"time"
)

// The slot advances only with a checkpoint, and may be 15 s behind.
func TestSlowSaveDelaysTheNextCheckpointByLessThanTheSlotBound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &saver[*checkpoint]{taken: make(chan *checkpoint)}
		go func() {
			_ = s.run(t.Context(), defaultCheckpointInterval, func(*checkpoint) (time.Duration, error) { return time.Second, nil })
		}()
		s.taken <- nil
		if time.Sleep(11 * time.Second); !s.isDue.Load() {
			t.Error("no checkpoint is due 11 s after a save of 1 s")
		}
	})
}
