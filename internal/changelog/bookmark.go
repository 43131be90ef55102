package changelog

import (
	"fmt"
	"maps"

	"slipstream/internal/change"
)

// Bookmark is a reader's progress in one incarnation of a log. Of the frames before Next, the
// reader lacks only those of streams that are open at Next, from each stream's entry in Streams on.
type Bookmark struct {
	Incarnation string `json:"incarnation"`
	Next        Offset `json:"next"`
	// Streams holds the end of the last frame received of each open stream that has had one.
	Streams map[change.StreamID]Offset `json:"streams,omitempty"`
}

// Clone returns a copy that Advance does not change.
func (b Bookmark) Clone() Bookmark {
	b.Streams = maps.Clone(b.Streams)
	return b
}

// Advance moves the bookmark past the frame that a cursor returned next. It refuses a frame that no
// cursor returns at this point, and then leaves the bookmark as it is.
func (b *Bookmark) Advance(frame Frame) error {
	streamEnd, isOpen := b.Streams[frame.stream()]
	kind, minimum := frame.kind(), b.Next
	if kind == change.KindChunk || kind == change.KindRollback {
		minimum = streamEnd
	}
	if frame.Offset() < minimum {
		return fmt.Errorf("frame of kind %q has offset %d, expected at least %d", byte(kind), frame.Offset(), minimum)
	}
	if !isOpen && (kind == change.KindRollback || kind == change.KindStreamCommit || kind == change.KindStreamAbort) {
		return fmt.Errorf("frame of kind %q at offset %d belongs to stream %d, which has had no chunk", byte(kind), frame.Offset(), frame.stream())
	}
	switch kind {
	case change.KindChunk, change.KindRollback:
		if b.Streams == nil {
			b.Streams = make(map[change.StreamID]Offset)
		}
		b.Streams[frame.stream()] = frame.End()
	case change.KindStreamCommit, change.KindStreamAbort:
		delete(b.Streams, frame.stream())
	case change.KindReset:
		clear(b.Streams)
	}
	b.Next = max(b.Next, frame.End())
	return nil
}
