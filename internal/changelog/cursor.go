package changelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"slipstream/internal/change"
)

// Bookmark is a reader's progress in one incarnation of a log.
type Bookmark struct {
	Incarnation string `json:"incarnation"`
	// Cut is where the reader joined. Before it, the reader gets only the frames of streams that are open there.
	Cut Offset `json:"cut"`
	// Next is the end of the last frame that the reader received.
	Next Offset `json:"next"`
}

// Cursor reads frames in offset order. It is not safe for concurrent use, and never holds back the log.
type Cursor struct {
	log    *Log
	cut    Offset
	replay []Offset // the frames before cut that are left to read
	next   Offset   // at least cut
	reader segmentReader
	frames []Frame
}

// OpenCursor returns a cursor over the streams that are open before the first commit after `after`,
// from their first chunk, and then over everything else. Its first frame of commits can begin with
// commits at or before `after`, which the reader skips.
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

	cut, err := l.seekFrame(point.Offset, end.Offset, func(frame Frame) bool { return frame.Position() > after })
	if err != nil {
		return nil, err
	}
	return l.newCursor(cut, 0)
}

// ResumeCursor returns a cursor that continues after the frames that bookmark covers.
func (l *Log) ResumeCursor(bookmark Bookmark) (*Cursor, error) {
	if bookmark.Incarnation != l.incarnation {
		return nil, fmt.Errorf("bookmark is from incarnation %q, but the log is incarnation %q", bookmark.Incarnation, l.incarnation)
	}
	offset := max(bookmark.Cut, bookmark.Next)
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
	return l.newCursor(offset, bookmark.Next)
}

// seekFrame returns the offset of the first matching frame in [from, end), or else end.
func (l *Log) seekFrame(from, end Offset, isMatch func(Frame) bool) (Offset, error) {
	reader := segmentReader{directory: l.directory}
	defer reader.close()
	for from < end {
		frames, err := l.readFrames(nil, &reader, from, readBlockBytes)
		if err != nil {
			return 0, err
		}
		if index := slices.IndexFunc(frames, isMatch); index >= 0 {
			return min(frames[index].Offset(), end), nil
		}
		from = frames[len(frames)-1].End()
	}
	return end, nil
}

func (l *Log) newCursor(cut, replayFrom Offset) (*Cursor, error) {
	l.mutex.Lock()
	start, streams := l.index.getStart(), l.index.listOpenStreams(cut)
	l.mutex.Unlock()
	if cut < start.Offset {
		return nil, newTrimmedError(cut, start)
	}
	cursor := &Cursor{log: l, cut: cut, next: cut, reader: segmentReader{directory: l.directory}}
	for _, stream := range streams {
		skipCount, _ := slices.BinarySearch(stream.Frames, replayFrom)
		cursor.replay = append(cursor.replay, stream.Frames[skipCount:]...)
	}
	slices.Sort(cursor.replay)
	return cursor, nil
}

// Cut returns the offset from which the cursor returns every frame.
func (c *Cursor) Cut() Offset { return c.cut }

// Next blocks until frames are published and returns some. They are read-only and valid until
// the next call. The error wraps change.ErrGap if retention has overtaken the cursor.
func (c *Cursor) Next(ctx context.Context) (_ []Frame, err error) {
	l := c.log
	clear(c.frames)
	if len(c.replay) > 0 {
		if c.frames, err = l.readFrames(c.frames[:0], &c.reader, c.replay[0], frameHeaderSize); err != nil {
			return nil, err
		}
		c.replay = c.replay[1:]
		return c.frames, nil
	}
	if err := l.waitUntil(ctx, &l.publishedSignal, func() bool { return l.index.end.Offset > c.next }); err != nil {
		return nil, err
	}
	if c.frames, err = l.readFrames(c.frames[:0], &c.reader, c.next, readBlockBytes); err != nil {
		return nil, err
	}
	c.next = c.frames[len(c.frames)-1].End()
	return c.frames, nil
}

// Close releases the cursor's file.
func (c *Cursor) Close() { c.reader.close() }

// readFrames appends the published frame at offset, and those after it that fit in blockBytes.
// Finding corruption ends the log.
func (l *Log) readFrames(frames []Frame, reader *segmentReader, offset Offset, blockBytes int) ([]Frame, error) {
	if l.ctx.Err() != nil {
		return nil, context.Cause(l.ctx)
	}
	l.mutex.Lock()
	if len(l.tail) > 0 && offset >= l.tail[0].Offset() {
		for _, frame := range l.tail[l.findTailIndex(offset):] {
			if frame.Offset() != offset && frame.End()-offset > Offset(blockBytes) {
				break
			}
			frames = append(frames, frame)
		}
		l.mutex.Unlock()
		reader.close() // An open file would keep a deleted segment's disk space.
		return frames, nil
	}
	l.mutex.Unlock()

	segment, err := l.findSegment(offset)
	if err != nil {
		return nil, err
	}
	frames, err = reader.readFrames(frames, segment, offset, blockBytes)
	// Once the log is closed, its files may belong to its successor.
	if l.ctx.Err() != nil {
		return nil, context.Cause(l.ctx)
	}
	if errors.Is(err, ErrCorrupt) {
		if _, trimErr := l.findSegment(offset); trimErr != nil {
			return nil, trimErr
		}
		l.cancel(err)
	}
	return frames, err
}

// findSegment returns the durable part of the segment that holds offset.
func (l *Log) findSegment(offset Offset) (segmentFile, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := l.durable.Offset
	for _, segment := range slices.Backward(l.index.segments) {
		if segment.Offset <= offset {
			return segmentFile{base: segment.Offset, end: end}, nil
		}
		end = min(end, segment.Offset)
	}
	for _, file := range l.earlierFiles {
		if file.base <= offset && offset < file.end {
			return file, nil
		}
	}
	return segmentFile{}, newTrimmedError(offset, l.index.getStart())
}

// findTailIndex returns the index of the first frame at or after offset. The caller holds the mutex.
func (l *Log) findTailIndex(offset Offset) int {
	return sort.Search(len(l.tail), func(index int) bool { return l.tail[index].Offset() >= offset })
}
