package changelog

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

func TestLogContinuesAtAMarkWithItsOpenStreams(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		l := newTestLog(t, seed, Options{RetentionBytes: 128 << 10, TailBytes: 8 << 10})
		l.appendRandom(100 * int(seed))
		l.sync()
		pin := l.Pin()
		mark, err := l.MarkEnd()
		testsupport.RequireNoError(t, err)
		var later []change.Record
		for range 100 {
			later = append(later, l.generator.NewRecord())
		}
		l.appendRecords(later[:70]...)
		l.sync()
		if seed%2 == 0 {
			l.reopen()
		}
		testsupport.RequireNoError(t, l.CheckMark(mark))
		if err := l.ContinueAt(mark); !errors.Is(err, ErrPastMark) {
			t.Fatalf("ContinueAt returned %v, expected ErrPastMark", err)
		}
		incarnation := l.Incarnation()
		l.Log, err = l.ReopenAt(mark)
		testsupport.RequireNoError(t, err)
		l.Pin()
		if status := l.GetStatus(); status.Durable != mark.Point || l.Incarnation() == incarnation {
			t.Fatalf("the log ends at %+v, expected a new incarnation at %+v", status.Durable, mark.Point)
		}
		testsupport.RequireNoError(t, l.ContinueAt(mark))
		l.appendRecords(later...)
		l.sync()
		l.checkContent(max(pin.CompleteFrom, l.GetStatus().Start.Position))
		l.reopen()
		l.checkContent(mark.Position)
	}
}

func TestMarkOfAnotherLogIsRefused(t *testing.T) {
	t.Parallel()
	l, other := newTestLog(t, 1, Options{}), newTestLog(t, 2, Options{})
	l.appendRandom(200)
	mark, err := l.MarkEnd()
	testsupport.RequireNoError(t, err)
	for _, recordCount := range []int{10, 1000} {
		other.appendRandom(recordCount)
		other.sync()
		if other.CheckMark(mark) == nil {
			t.Fatalf("another log accepted the mark after %d more records", recordCount)
		}
	}
}
