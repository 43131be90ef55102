package changelog

import (
	"math"
	"slices"
	"sort"

	"slipstream/internal/change"
)

const (
	// seekIntervalBytes is the distance between seek points, and so the most that a seek reads.
	seekIntervalBytes = 256 << 10
	// unbounded is the end of a stream that is still open.
	unbounded = Offset(math.MaxUint64)
)

// Point is a frame boundary, with the last commit and the last history before it.
type Point struct {
	Offset   Offset          `json:"offset"`
	Position change.Position `json:"position"`
	History  change.History  `json:"history"`
}

// streamSpan locates the chunks and rollbacks of one stream.
type streamSpan struct {
	ID     change.StreamID `json:"id"`
	Frames []Offset        `json:"frames"`
	end    Offset          // the frame that committed, aborted or reset the stream
}

// index is the in-memory directory of a log. It is rebuilt from frame headers on recovery.
type index struct {
	// segments[0].Offset <= seekPoints[i].Offset <= end.Offset. segments[0] is the start of the log,
	// and the first seek point. Only the last segment can be empty.
	segments    []Point
	seekPoints  []Point
	end         Point
	streams     []*streamSpan // every stream that is open at or after the start
	openStreams map[change.StreamID]*streamSpan
}

func newIndex(start Point, streams []*streamSpan) *index {
	x := &index{segments: []Point{start}, seekPoints: []Point{start}, end: start, streams: streams,
		openStreams: make(map[change.StreamID]*streamSpan)}
	for _, stream := range streams {
		stream.end = unbounded
		x.openStreams[stream.ID] = stream
	}
	return x
}

func (x *index) getStart() Point { return x.segments[0] }

// startSegment makes the next frame the first of a segment.
func (x *index) startSegment() {
	if x.segments[len(x.segments)-1].Offset != x.end.Offset {
		x.segments = append(x.segments, x.end)
		x.seekPoints = append(x.seekPoints, x.end)
	}
}

// addFrame indexes the frame at x.end. Only the header is used; history is that of a reset frame.
func (x *index) addFrame(frame Frame, history change.History) {
	if x.end.Offset-x.seekPoints[len(x.seekPoints)-1].Offset >= seekIntervalBytes {
		x.seekPoints = append(x.seekPoints, x.end)
	}
	stream := x.openStreams[frame.stream()]
	switch frame.kind() {
	case change.KindChunk, change.KindRollback:
		if stream == nil {
			stream = &streamSpan{ID: frame.stream(), end: unbounded}
			x.openStreams[stream.ID] = stream
			x.streams = append(x.streams, stream)
		}
		stream.Frames = append(stream.Frames, frame.Offset())
	case change.KindStreamCommit, change.KindStreamAbort:
		if stream != nil {
			stream.end = frame.Offset()
			delete(x.openStreams, stream.ID)
		}
	case change.KindReset:
		for _, stream := range x.openStreams {
			stream.end = frame.Offset()
		}
		clear(x.openStreams)
		x.end.History = history
	}
	x.end.Offset, x.end.Position = frame.End(), frame.Position()
}

// listOpenStreams returns the streams that are open at boundary, with their frames before it.
func (x *index) listOpenStreams(boundary Offset) []*streamSpan {
	var open []*streamSpan
	for _, stream := range x.streams {
		if stream.Frames[0] < boundary && stream.end >= boundary {
			count, _ := slices.BinarySearch(stream.Frames, boundary)
			open = append(open, &streamSpan{ID: stream.ID, Frames: stream.Frames[:count:count]})
		}
	}
	return open
}

// copyPrefix returns the index of the frames before end, a boundary after the start.
func (x *index) copyPrefix(end Point) *index {
	isLater := func(point Point) bool { return point.Offset >= end.Offset }
	prefix := newIndex(x.getStart(), x.listOpenStreams(end.Offset))
	prefix.segments = slices.DeleteFunc(slices.Clone(x.segments), isLater)
	prefix.seekPoints = slices.DeleteFunc(slices.Clone(x.seekPoints), isLater)
	prefix.end = end
	for _, stream := range x.streams {
		if stream.end < end.Offset {
			prefix.streams = append(prefix.streams, stream)
		}
	}
	return prefix
}

// trim moves the start of the log to the segment at start.
func (x *index) trim(start Offset) {
	isBefore := func(point Point) bool { return point.Offset < start }
	x.segments = slices.DeleteFunc(x.segments, isBefore)
	x.seekPoints = slices.DeleteFunc(x.seekPoints, isBefore)
	x.streams = slices.DeleteFunc(x.streams, func(stream *streamSpan) bool { return stream.end < start })
}

// findLastPoint returns the last point for which isPast is false. It must be false for the first.
func findLastPoint(points []Point, isPast func(Point) bool) Point {
	return points[sort.Search(len(points), func(i int) bool { return isPast(points[i]) })-1]
}
