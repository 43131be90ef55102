package changelog

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"slipstream/internal/change"
)

// Pin suspends retention: the log stays complete from CompleteFrom until Release.
type Pin struct {
	CompleteFrom change.Position
	log          *Log
}

// Pin pins the present start of the log.
func (l *Log) Pin() *Pin {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pin := &Pin{CompleteFrom: l.index.getStart().Position, log: l}
	l.pins[pin] = struct{}{}
	return pin
}

// Release ends the pin.
func (p *Pin) Release() {
	p.log.mutex.Lock()
	delete(p.log.pins, p)
	p.log.mutex.Unlock()
	p.log.requestFlush()
}

// applyRetention advances the start of the log: first in memory, so that no new reader needs what
// is before it, then in the manifest, and only then deletes files. A segment before the start is
// kept only while it holds a frame of a stream that is open at the start, so an idle transaction
// retains its own segments and not everything after them.
func (w *writer) applyRetention() error {
	l := w.log
	l.mutex.Lock()
	l.advanceStart()
	start := l.index.getStart()
	if start.Offset == w.manifestStart && w.isPruned {
		l.mutex.Unlock()
		return nil
	}
	streams := l.index.listOpenStreams(start.Offset)
	files := slices.Clone(l.earlierFiles)
	l.mutex.Unlock()

	if start.Offset != w.manifestStart {
		if err := writeManifest(l.directory, start, streams); err != nil {
			return err
		}
		w.manifestStart, w.isPruned = start.Offset, false
	}
	for _, file := range files {
		if slices.ContainsFunc(streams, file.containsFrameOf) {
			continue
		}
		l.mutex.Lock()
		l.earlierFiles = slices.DeleteFunc(l.earlierFiles, func(other segmentFile) bool { return other == file })
		l.mutex.Unlock()
		if err := os.Remove(getSegmentPath(l.directory, file.base)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	w.isPruned = true
	return nil
}

// advanceStart trims the oldest durable segments that exceed the retention or are obsolete. The caller holds the mutex.
func (l *Log) advanceStart() {
	segments := l.index.segments
	count := 0
	for len(l.pins) == 0 && count+1 < len(segments) && segments[count+1].Offset < l.durable.Offset &&
		(l.durable.Offset-segments[count].Offset > Offset(l.options.RetentionBytes) || segments[count+1].Position < l.obsoleteBefore) {
		l.earlierFiles = append(l.earlierFiles, segmentFile{base: segments[count].Offset, end: segments[count+1].Offset})
		count++
	}
	if count > 0 {
		l.index.trim(segments[count].Offset)
	}
}

func (f segmentFile) containsFrameOf(stream *streamSpan) bool {
	index, _ := slices.BinarySearch(stream.Frames, f.base)
	return index < len(stream.Frames) && stream.Frames[index] < f.end
}
