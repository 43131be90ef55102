package changelog

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"slipstream/internal/datadir"
)

// segmentSummary is the part of the index that one complete segment contributes. The segments that only a hold keeps get one,
// so that opening a log reads no more frames than Options.RetentionBytes. A cursor still verifies each frame that it reads.
type segmentSummary struct {
	End Point `json:"end"`
	// SeekPoints follow the one at the segment's start.
	SeekPoints []Point `json:"seek_points"`
	// Streams have a frame or their end in the segment. They are in the order of the index.
	Streams []streamSummary `json:"streams"`
}

type streamSummary struct {
	streamSpan
	// End is unbounded if the stream is open at the end of the segment.
	End Offset `json:"end"`
}

func getSummaryPath(directory string, base Offset) string {
	return strings.TrimSuffix(getSegmentPath(directory, base), segmentSuffix) + ".summary"
}

func readSummary(directory string, file segmentFile) (summary segmentSummary, isUsable bool) {
	err := readMetadata(getSummaryPath(directory, file.base), &summary)
	return summary, err == nil && summary.End.Offset == file.end
}

func removeSummary(directory string, base Offset) error {
	return removeFile(getSummaryPath(directory, base))
}

// summarizeHeldSegment writes the summary of the oldest segment that lacks one and lies beyond the retention.
func (w *writer) summarizeHeldSegment() error {
	l := w.log
	l.mutex.Lock()
	segments := l.index.segments
	index, _ := slices.BinarySearchFunc(segments, w.summarizedEnd, compareOffset)
	if index+1 >= len(segments) || segments[index+1].Offset >= l.durable.Offset || l.durable.Offset-segments[index].Offset <= Offset(l.options.RetentionBytes) {
		l.mutex.Unlock()
		return nil
	}
	base, end := segments[index].Offset, segments[index+1]
	l.mutex.Unlock()
	_ = createReserve(l.directory) // The next segment tries again. A lack of space must not stop a log that can still be written.
	path := getSummaryPath(l.directory, base)
	if _, err := os.Stat(path); err != nil { // An earlier incarnation may have written it.
		l.mutex.Lock()
		summary := l.index.summarize(base, end)
		l.mutex.Unlock()
		if err := datadir.WriteFile(path, encodeMetadata(summary)); err != nil {
			return err
		}
	}
	w.summarizedEnd = end.Offset
	l.requestFlush() // More segments can lack one.
	return nil
}

func compareOffset(point Point, offset Offset) int { return cmp.Compare(point.Offset, offset) }

// summarize describes the segment from base to end.
func (x *index) summarize(base Offset, end Point) segmentSummary {
	first, _ := slices.BinarySearchFunc(x.seekPoints, base+1, compareOffset)
	last, _ := slices.BinarySearchFunc(x.seekPoints, end.Offset, compareOffset)
	summary := segmentSummary{End: end, SeekPoints: slices.Clone(x.seekPoints[first:last])}
	for _, stream := range x.streams {
		if stream.end < base || stream.Frames[0] >= end.Offset {
			continue
		}
		first, _ := slices.BinarySearch(stream.Frames, base)
		last, _ := slices.BinarySearch(stream.Frames, end.Offset)
		part := streamSummary{streamSpan{ID: stream.ID, Frames: slices.Clone(stream.Frames[first:last])}, unbounded}
		if stream.end < end.Offset {
			part.End = stream.end
		}
		summary.Streams = append(summary.Streams, part)
	}
	return summary
}

// addSummary has the effect of addFrame on each frame of the segment that starts at x.end.
func (x *index) addSummary(summary segmentSummary) {
	x.seekPoints, x.end = append(x.seekPoints, summary.SeekPoints...), summary.End
	for _, part := range summary.Streams {
		stream := x.openStreams[part.ID]
		if stream == nil {
			stream = &streamSpan{ID: part.ID}
			x.openStreams[part.ID], x.streams = stream, append(x.streams, stream)
		}
		stream.Frames, stream.end = append(stream.Frames, part.Frames...), part.End
		if stream.end != unbounded {
			delete(x.openStreams, part.ID)
		}
	}
}
