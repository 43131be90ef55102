package changelog

import (
	"context"
	"errors"
	"fmt"

	"slipstream/internal/change"
)

// Mark is a frame boundary from which appending can continue without a reset, also in a later
// incarnation. A source saves it with its own state, and so keeps its open streams across a restart.
type Mark struct {
	Point
	// Checksum is that of the header of the preceding frame. It tells this log from a replaced one.
	Checksum uint32
	// ChunkEnds holds the end index of the last chunk of each open stream.
	ChunkEnds map[change.StreamID]uint64
}

// MarkEnd publishes the appended records and returns the mark after them. Only the appending goroutine may call it.
func (l *Log) MarkEnd() (Mark, error) {
	if err := l.appender.drain(l.ctx); err != nil {
		return Mark{}, err
	}
	mark := Mark{Point: l.GetStatus().Published, ChunkEnds: l.appender.getChunkEnds()}
	var err error
	mark.Checksum, err = l.readChecksumBefore(mark.Offset)
	return mark, err
}

// WaitUntilDurable waits until the frames before offset are on disk.
func (l *Log) WaitUntilDurable(ctx context.Context, offset Offset) error {
	return l.waitUntil(ctx, &l.durableSignal, func() bool { return l.durable.Offset >= offset })
}

// CheckMark returns an error unless mark is a durable and retained boundary of this log.
func (l *Log) CheckMark(mark Mark) error {
	l.mutex.Lock()
	durable, streams := l.durable.Offset, l.index.listOpenStreams(mark.Offset)
	l.mutex.Unlock()
	if mark.Offset > durable {
		return fmt.Errorf("the mark is at offset %d, but the log is durable through offset %d", mark.Offset, durable)
	}
	checksum, err := l.readChecksumBefore(mark.Offset)
	if err != nil {
		return err
	}
	isSame := checksum == mark.Checksum && len(streams) == len(mark.ChunkEnds)
	for _, stream := range streams {
		isSame = isSame && mark.ChunkEnds[stream.ID] > 0
	}
	if !isSame {
		return fmt.Errorf("the mark at offset %d belongs to another log", mark.Offset)
	}
	return nil
}

// readChecksumBefore returns the header checksum of the frame that contains the byte before offset.
func (l *Log) readChecksumBefore(offset Offset) (checksum uint32, err error) {
	l.mutex.Lock()
	if start := l.index.getStart(); offset <= start.Offset {
		l.mutex.Unlock()
		return 0, fmt.Errorf("offset %d is not after the start of the log at offset %d", offset, start.Offset)
	}
	point := findLastPoint(l.index.seekPoints, func(point Point) bool { return point.Offset >= offset })
	l.mutex.Unlock()
	_, err = l.seekFrame(point.Offset, offset, func(frame Frame) bool {
		checksum = frame.getHeaderChecksum()
		return frame.End() >= offset
	})
	return checksum, err
}

// ReopenAt closes the log, discards the frames after mark, which CheckMark has accepted, and returns
// a new incarnation. Unlike Open it reads no frame. To readers it is a crash that lost those frames.
func (l *Log) ReopenAt(mark Mark) (*Log, error) {
	l.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// After a disk error the manifest can be older than the index.
	if l.diskErr != nil {
		return nil, l.diskErr
	}
	if start := l.index.getStart(); mark.Offset <= start.Offset {
		return nil, fmt.Errorf("retention has passed the mark at offset %d", mark.Offset)
	}
	files, err := listSegmentFiles(l.directory)
	if err == nil {
		err = removeCheckpoint(l.directory)
	}
	if err == nil {
		err = truncateSegments(l.directory, files, mark.Offset)
	}
	if err != nil {
		return nil, err
	}
	return startLog(l.directory, l.options, recovery{index: l.index.copyPrefix(mark.Point), earlierFiles: l.earlierFiles}), nil
}

// ErrPastMark means that a log has records after a mark.
var ErrPastMark = errors.New("the change log continues after the mark")

// ContinueAt takes the place of a reset: the streams that are open at mark stay open. CheckMark must
// have accepted mark. The error is ErrPastMark unless the log ends there, which ReopenAt achieves.
func (l *Log) ContinueAt(mark Mark) error {
	if err := l.appender.drain(l.ctx); err != nil {
		return err
	}
	if l.getPublishedOffset() != mark.Offset {
		return ErrPastMark
	}
	l.appender.continueStreams(mark.ChunkEnds)
	return nil
}
