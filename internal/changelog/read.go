package changelog

import (
	"context"
	"errors"
	"slices"
	"sort"
)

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
	// Before the start, the other frames can be holes.
	isKept := slices.ContainsFunc(l.index.streams, func(stream *streamSpan) bool {
		_, isFound := slices.BinarySearch(stream.Frames, offset)
		return isFound
	})
	for _, file := range l.earlierFiles {
		if isKept && file.base <= offset && offset < file.end {
			return file, nil
		}
	}
	return segmentFile{}, newTrimmedError(offset, l.index.getStart())
}

// findTailIndex returns the index of the first frame at or after offset. The caller holds the mutex.
func (l *Log) findTailIndex(offset Offset) int {
	return sort.Search(len(l.tail), func(index int) bool { return l.tail[index].Offset() >= offset })
}

func (l *Log) getPublishedOffset() Offset {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.end.Offset
}
