package tablesync

import (
	"testing"
	"testing/synctest"

	"slipstream/internal/change"
	"slipstream/internal/change/changetest"
)

func TestLimitedLogStopsExactlyAtItsLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source := make(changetest.ChannelLog, 1)
		log := newLimitedLog(source, 10)
		_ = log.Publish(t.Context(), 10)
		// This goroutine stands for an engine.
		go func() {
			for records, err := log.Next(t.Context()); err == nil; records, err = log.Next(t.Context()) {
				for _, record := range records {
					if record.IsCommit() {
						_ = log.Publish(t.Context(), record.Position)
					}
				}
			}
		}()
		advance := func(limit change.Position) <-chan error {
			result := make(chan error, 1)
			go func() { result <- log.advanceTo(t.Context(), limit) }()
			synctest.Wait()
			return result
		}
		expectAt := func(result <-chan error, expected change.Position, isComplete bool) {
			t.Helper()
			synctest.Wait()
			if log.published != expected || (len(result) == 1) != isComplete {
				t.Fatalf("the engine is at %d and completion is %t, expected %d and %t", log.published, len(result) == 1, expected, isComplete)
			}
		}
		source <- []change.Record{{Kind: change.KindCommit, Position: 20}, {Kind: change.KindChunk}, {Kind: change.KindStreamCommit, Position: 30}}
		expectAt(advance(10), 10, true)
		expectAt(advance(20), 20, true)
		expectAt(advance(25), 20, true)
		// Only a later commit proves that there is none at 35.
		result := advance(35)
		expectAt(result, 30, false)
		source <- []change.Record{{Kind: change.KindHeartbeat, Position: 40}}
		expectAt(result, 30, true)
	})
}
