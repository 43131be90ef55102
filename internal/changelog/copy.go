package changelog

import (
	"context"
	"math"
	"time"

	"slipstream/internal/change"
)

// copySyncInterval is longer than a relay's, because many copies can share a disk.
const copySyncInterval = 200 * time.Millisecond

// OpenCopy is Open for a log that stores the frames of other logs. It is written with AppendFrames and not
// with Append, keeps no durable frame in memory, and is trimmed only by TrimThrough.
func OpenCopy(directory string) (*Log, error) {
	return Open(directory, Options{RetentionBytes: math.MaxInt64, syncInterval: copySyncInterval, evictsDurableFrames: true, segmentBytes: maxSegmentBytes / 4})
}

// EncodeReset returns the frame of a reset, for AppendFrames.
func EncodeReset(history change.History) Frame {
	return encodeFrame(change.KindReset, 0, (&change.Record{Kind: change.KindReset, History: history}).AppendTo(nil))
}

// AppendFrames publishes frames without compressing them again. They are a reset and then what a cursor of another log
// has returned after the end position of this one, or the continuation of that. It takes ownership of them and rewrites
// their headers. It blocks while the tail is full of frames that are not durable. After an error, a prefix is published.
func (l *Log) AppendFrames(ctx context.Context, frames []Frame) error {
	for _, frame := range frames {
		history, _, err := frame.DecodeReset()
		if err != nil {
			return err
		}
		var position change.Position
		if err := l.waitUntil(ctx, &l.durableSignal, func() bool {
			// The replayed frames of an open stream have earlier positions.
			position = max(l.index.end.Position, frame.Position())
			return l.ctx.Err() == nil && l.hasTailRoom()
		}); err != nil {
			return err
		}
		l.publishFrame(frame, history, position)
	}
	return nil
}

// TrimThrough lets retention delete what no cursor after position needs.
func (l *Log) TrimThrough(position change.Position) {
	l.mutex.Lock()
	l.obsoleteBefore = position + 1
	l.mutex.Unlock()
	l.requestFlush()
}
