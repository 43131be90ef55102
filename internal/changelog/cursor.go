package changelog

import (
	"context"
	"fmt"
	"slices"

	"slipstream/internal/change"
)

// Cursor reads the frames from some point of a log on, and replays the earlier frames of the streams
// that are open there. It is not safe for concurrent use, and never holds back the log.
//
// Replay takes turns with later frames, so that commits do not wait for the replay of a large
// transaction. A stream's own frames keep their order, and all precede its commit. So the only
// difference from log order is that uncommitted changes come later, which is always safe.
type Cursor struct {
	log         *Log
	start       Bookmark
	next        Offset
	replays     map[change.StreamID]*replay
	committing  *change.StreamID // the stream in replays whose commit is at next, if any
	isReplayDue bool
	isClosed    bool

	reader, replayReader segmentReader
	frames               []Frame
}

// replay is the frames of a stream that are before Cursor.next and have not been returned.
type replay struct {
	frames    []Offset // never empty
	isStarted bool     // the reader has the stream's first chunk
}

// OpenCursor returns a cursor over the commits after `after` and the streams that end after it.
// Its first frame of commits can begin with commits at or before `after`, which the reader skips.
//
// The log must have published `after`. The error wraps change.ErrGap if it is not complete from there.
func (l *Log) OpenCursor(after change.Position) (*Cursor, error) {
	l.mutex.Lock()
	start, end := l.index.getStart(), l.index.end
	if after < start.Position || after > end.Position {
		l.mutex.Unlock()
		if after > end.Position {
			return nil, fmt.Errorf("position %s is after the end of the log at %s", after, end.Position)
		}
		return nil, fmt.Errorf("%w: position %s is before %s, from which the log is complete", change.ErrGap, after, start.Position)
	}
	point := findLastPoint(l.index.seekPoints, func(point Point) bool { return point.Position > after })
	l.mutex.Unlock()

	next, err := l.seekFrame(point.Offset, end.Offset, func(frame Frame) bool { return frame.Position() > after })
	if err != nil {
		return nil, err
	}
	return l.newCursor(Bookmark{Incarnation: l.incarnation, Next: next})
}

// ResumeCursor returns a cursor that continues after the frames that bookmark covers.
func (l *Log) ResumeCursor(bookmark Bookmark) (*Cursor, error) {
	if bookmark.Incarnation != l.incarnation {
		return nil, fmt.Errorf("bookmark is from incarnation %q, but the log is incarnation %q", bookmark.Incarnation, l.incarnation)
	}
	offset := bookmark.Next
	l.mutex.Lock()
	start, end := l.index.getStart(), l.index.end
	if offset < start.Offset {
		l.mutex.Unlock()
		return nil, newTrimmedError(offset, start)
	}
	point := findLastPoint(l.index.seekPoints, func(point Point) bool { return point.Offset > offset })
	l.mutex.Unlock()

	// The bookmark comes from the network, and a read inside a frame would look like corruption.
	boundary, err := l.seekFrame(point.Offset, end.Offset, func(frame Frame) bool { return frame.Offset() >= offset })
	if err != nil {
		return nil, err
	}
	if boundary != offset {
		return nil, fmt.Errorf("bookmark offset %d is not a frame boundary", offset)
	}
	return l.newCursor(bookmark.Clone())
}

func (l *Log) newCursor(bookmark Bookmark) (*Cursor, error) {
	l.mutex.Lock()
	start, streams := l.index.getStart(), l.index.listOpenStreams(bookmark.Next)
	l.mutex.Unlock()
	if bookmark.Next < start.Offset {
		return nil, newTrimmedError(bookmark.Next, start)
	}
	cursor := &Cursor{
		log: l, start: bookmark, next: bookmark.Next, replays: make(map[change.StreamID]*replay),
		reader: segmentReader{directory: l.directory}, replayReader: segmentReader{directory: l.directory},
	}
	for _, stream := range streams {
		if count, _ := slices.BinarySearch(stream.Frames, bookmark.Streams[stream.ID]); count < len(stream.Frames) {
			cursor.replays[stream.ID] = &replay{frames: stream.Frames[count:], isStarted: count > 0}
		}
	}
	l.appender.cursorCount.Add(1)
	return cursor, nil
}

// GetStart returns the bookmark of a reader that has received no frame of this cursor.
func (c *Cursor) GetStart() Bookmark { return c.start.Clone() }

// Next blocks until frames are published and returns some. They are read-only and valid until
// the next call. The error wraps change.ErrGap if retention has overtaken the cursor.
func (c *Cursor) Next(ctx context.Context) (_ []Frame, err error) {
	l := c.log
	for {
		clear(c.frames[:cap(c.frames)])
		if len(c.replays) > 0 && (c.isReplayDue || c.committing != nil || l.getPublishedOffset() == c.next) {
			return c.readReplay()
		}
		if err := l.waitUntil(ctx, &l.publishedSignal, func() bool { return l.index.end.Offset > c.next }); err != nil {
			return nil, err
		}
		if c.frames, err = l.readFrames(c.frames[:0], &c.reader, c.next, readBlockBytes); err != nil {
			return nil, err
		}
		c.isReplayDue = true
		if frames := c.filterFrames(c.frames); len(frames) > 0 {
			return frames, nil
		}
	}
}

// filterFrames advances c.next over frames, and returns those that need not wait for a replay.
func (c *Cursor) filterFrames(frames []Frame) []Frame {
	kept := frames[:0]
	for _, frame := range frames {
		isKept := true
		switch kind, pending := frame.kind(), c.replays[frame.stream()]; {
		case kind == change.KindReset:
			clear(c.replays)
		case pending == nil || kind == change.KindCommit:
		case kind == change.KindStreamCommit:
			c.committing = new(frame.stream())
			return kept
		case kind == change.KindStreamAbort:
			isKept = pending.isStarted
			delete(c.replays, frame.stream())
		default:
			isKept = false
			pending.frames = append(pending.frames, frame.Offset())
		}
		if c.next = frame.End(); isKept {
			kept = append(kept, frame)
		}
	}
	return kept
}

// readReplay returns one frame: of the stream whose commit is next, or else of any stream.
func (c *Cursor) readReplay() (_ []Frame, err error) {
	var id change.StreamID
	for id = range c.replays {
		break
	}
	if c.committing != nil {
		id = *c.committing
	}
	pending := c.replays[id]
	if c.frames, err = c.log.readFrames(c.frames[:0], &c.replayReader, pending.frames[0], frameHeaderSize); err != nil {
		return nil, err
	}
	c.isReplayDue, pending.isStarted, pending.frames = false, true, pending.frames[1:]
	if len(pending.frames) == 0 {
		delete(c.replays, id)
		c.committing = nil
		c.replayReader.close()
	}
	return c.frames, nil
}

// Close releases the cursor's files.
func (c *Cursor) Close() {
	if !c.isClosed {
		c.isClosed = true
		c.log.appender.cursorCount.Add(-1)
	}
	c.reader.close()
	c.replayReader.close()
}
