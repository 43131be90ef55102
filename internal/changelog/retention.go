package changelog

import (
	"errors"
	"maps"
	"math"
	"slices"

	"slipstream/internal/change"
)

// Pin keeps the log complete from a position until Release, within Options.GetHoldLimit.
type Pin struct {
	// CompleteFrom is that position until Advance.
	CompleteFrom change.Position
	log          *Log
}

// Pin pins the present start of the log.
func (l *Log) Pin() *Pin {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pin := &Pin{CompleteFrom: l.index.getStart().Position, log: l}
	l.pins[pin] = pin.CompleteFrom
	return pin
}

// Advance raises the position of a pin that has not been released.
func (p *Pin) Advance(position change.Position) {
	p.log.mutex.Lock()
	defer p.log.mutex.Unlock()
	p.log.pins[p] = max(p.log.pins[p], position)
}

// Release ends the pin.
func (p *Pin) Release() {
	p.log.mutex.Lock()
	delete(p.log.pins, p)
	p.log.mutex.Unlock()
	p.log.requestFlush()
}

// applyRetention advances the start of the log: first in memory, so that no new reader needs what
// is before it, then in the manifest, and only then deletes files. A segment before the start
// keeps only the frames of the streams that are open at the start (holes.go).
func (w *writer) applyRetention() error {
	l := w.log
	holdLimit := int64(math.MaxInt64)
	if diskBytes := l.GetStatus().DiskBytes; l.options.GetHoldLimit != nil && diskBytes > l.options.RetentionBytes {
		holdLimit = l.options.GetHoldLimit(diskBytes)
	}
	l.mutex.Lock()
	l.advanceStart(Offset(max(0, holdLimit)))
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
		if err := w.pruneFile(file, file.listFramesOf(streams)); err != nil {
			return err
		}
	}
	w.isPruned = true
	return nil
}

// advanceStart trims the oldest durable segments that are obsolete, or exceed the retention and are not held. A position
// that the start has passed holds nothing, because its reader cannot continue anyway. The caller holds the mutex.
func (l *Log) advanceStart(holdLimit Offset) {
	segments := l.index.segments
	isHeld := func(start, end change.Position) bool {
		positions := slices.Collect(maps.Values(l.pins))
		if l.options.ListHeldPositions != nil {
			positions = append(positions, l.options.ListHeldPositions()...)
		}
		// The commit at a position proves its reader's history.
		return slices.ContainsFunc(positions, func(position change.Position) bool { return start <= position && position <= end })
	}
	count := 0
	for ; count+1 < len(segments) && segments[count+1].Offset < l.durable.Offset; count++ {
		start, end := segments[count], segments[count+1]
		size := l.durable.Offset - start.Offset
		if size <= Offset(l.options.RetentionBytes) && end.Position >= l.obsoleteBefore || size <= holdLimit && isHeld(start.Position, end.Position) {
			break
		}
		l.earlierFiles = append(l.earlierFiles, segmentFile{base: start.Offset, end: end.Offset})
	}
	if count > 0 {
		l.index.trim(segments[count].Offset)
	}
}

// pruneFile reduces one of earlierFiles to the frames at offsets, and deletes it if there is none.
func (w *writer) pruneFile(file segmentFile, offsets []Offset) (err error) {
	l := w.log
	isFile := func(other segmentFile) bool { return other.base == file.base }
	if len(offsets) == 0 {
		l.mutex.Lock()
		l.earlierFiles = slices.DeleteFunc(l.earlierFiles, isFile)
		l.mutex.Unlock()
		return errors.Join(removeSummary(l.directory, file.base), removeFile(getSegmentPath(l.directory, file.base)))
	}
	if len(offsets) == file.keptFrameCount {
		return nil
	}
	if file.holeBytes, err = punchHoles(l.directory, file, offsets); err != nil {
		return err
	}
	file.keptFrameCount = len(offsets)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.earlierFiles[slices.IndexFunc(l.earlierFiles, isFile)] = file
	return nil
}
