// Package changelog is the segmented, checksummed and compressed log of change records that a relay serves,
// and of which a replica with its store in memory keeps a copy (copy.go).
//
// A record passes four stages, and each stage has its own end point:
//
//	appended   Append has put it in a batch (appender.go)
//	published  its frame is compressed and in the in-memory tail, where cursors read it
//	durable    its frame is written and synced (writer.go); Options.OnDurable reports this
//	trimmed    retention has moved the start of the log past it (retention.go)
//
// with start <= durable <= published <= appended. The disk is off the delivery path: it delays
// readers only when the tail is full of frames that are not durable, and Append then blocks.
//
// A crash therefore loses frames that readers have seen, and their offsets are used again for other
// frames. So offsets are valid only within one Incarnation, and a reader can be ahead of a recovered
// log. Positions stay valid, because the source delivers the same commits again.
package changelog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
	"slipstream/internal/notify"
)

var (
	// ErrMissing means that a directory holds no log.
	ErrMissing = errors.New("no change log")
	// ErrClosed means that the log was closed.
	ErrClosed = errors.New("change log is closed")
)

const (
	// DefaultRetentionBytes is the default of Options.RetentionBytes.
	DefaultRetentionBytes = 4 << 30

	defaultTailBytes = 64 << 20
	maxSegmentBytes  = 64 << 20
)

// Options configure a log. Zero values mean defaults.
type Options struct {
	// RetentionBytes is the size that the log keeps for any reader. The frames of streams that are
	// open at the start of the log come on top.
	RetentionBytes int64
	// ListHeldPositions returns the positions after which readers need the log, besides those of the pins.
	// It is called with the log's mutex held.
	ListHeldPositions func() []change.Position
	// GetHoldLimit returns the size up to which a log of diskBytes may grow for pins and held positions. Nil means no limit.
	GetHoldLimit func(diskBytes int64) int64
	// TailBytes bounds the newest frames that are kept in memory.
	TailBytes int
	// OnDurable is called from one goroutine whenever more commits are on disk. It must not block.
	OnDurable func(change.Position)

	// syncFile replaces (*os.File).Sync for segments, to inject slow and failing disks.
	syncFile func(*os.File) error
	// OpenCopy sets these.
	syncInterval        time.Duration
	segmentBytes        int64
	evictsDurableFrames bool
}

// Log is a change log. One goroutine appends, and any number read through cursors.
type Log struct {
	directory   string
	options     Options
	incarnation string
	appender    *appender

	ctx        context.Context // its cause is ErrClosed or the corruption that a cursor found
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	// Each signal is broadcast after its state has changed under mutex, and when ctx has ended.
	publishedSignal notify.Signal
	durableSignal   notify.Signal
	// flushRequests makes the writer skip its pause between syncs.
	flushRequests chan struct{}

	mutex        sync.Mutex
	index        *index
	earlierFiles []segmentFile // segments before the start, kept for streams that are open there
	tail         []Frame       // the newest frames, through index.end; includes all after durable
	tailBytes    int
	durable      Point
	pins         map[*Pin]change.Position
	// obsoleteBefore is the position below which no cursor needs a commit.
	obsoleteBefore change.Position
	rawBytes       uint64
	diskErr        error
}

// Create replaces any log in directory with an empty one that is complete from position.
func Create(directory string, history change.History, position change.Position) error {
	if err := Remove(directory); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := datadir.SyncDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	return writeManifest(directory, Point{Position: position, History: history}, nil)
}

// Rewind discards the commits after position from the closed log in directory, and earlier commits
// that share a frame with one. The error wraps change.ErrGap if the log starts after position.
func Rewind(directory string, position change.Position) error {
	_, err := recoverLog(directory, position)
	return err
}

// Open recovers the log in directory. The error wraps ErrMissing or ErrCorrupt where they apply.
func Open(directory string, options Options) (*Log, error) {
	if options.RetentionBytes <= 0 {
		options.RetentionBytes = DefaultRetentionBytes
	}
	if options.TailBytes <= 0 {
		options.TailBytes = defaultTailBytes
	}
	if options.syncFile == nil {
		options.syncFile = (*os.File).Sync
	}
	options.syncInterval = cmp.Or(options.syncInterval, syncInterval)
	options.segmentBytes = cmp.Or(options.segmentBytes, min(maxSegmentBytes, options.RetentionBytes/8))
	recovered, err := recoverLog(directory, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return startLog(directory, options, recovered), nil
}

func startLog(directory string, options Options, recovered recovery) *Log {
	l := &Log{
		directory: directory, options: options, incarnation: rand.Text(), flushRequests: make(chan struct{}, 1),
		index: recovered.index, earlierFiles: recovered.earlierFiles, durable: recovered.index.end, pins: make(map[*Pin]change.Position),
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	context.AfterFunc(l.ctx, func() {
		l.publishedSignal.Broadcast()
		l.durableSignal.Broadcast()
	})
	l.appender = newAppender(l.ctx, l.index.end)
	l.goroutines.Go(l.publishBatches)
	l.goroutines.Go((&writer{log: l, manifestStart: l.index.getStart().Offset}).run)
	return l
}

// Close makes one attempt to store the published frames, and ends every blocked call.
func (l *Log) Close() {
	l.cancel(ErrClosed)
	l.goroutines.Wait()
}

// Context returns a context that ends when the log is closed or found corrupt, with that cause.
func (l *Log) Context() context.Context { return l.ctx }

// Incarnation identifies this opening of the log. Offsets of other incarnations are meaningless.
func (l *Log) Incarnation() string { return l.incarnation }

// Append adds a copy of record. It blocks while the tail is full of frames that are not durable.
// A chunk may be published after the small transactions that follow it. It refuses a record that would break the invariants of the record sequence.
func (l *Log) Append(record *change.Record) error { return l.appender.appendRecord(record) }

// Flush publishes the appended records without waiting for more.
func (l *Log) Flush() error { return l.appender.flush() }

// GetAppended returns the last history and the last commit position that were appended.
func (l *Log) GetAppended() (change.History, change.Position) { return l.appender.getEnd() }

// Sync waits until every appended record is durable.
func (l *Log) Sync(ctx context.Context) error {
	if err := l.appender.drain(ctx); err != nil {
		return err
	}
	end := l.getPublishedOffset()
	l.requestFlush()
	return l.WaitUntilDurable(ctx, end)
}

// WaitUntilPublished waits until the log has published a commit at or after position.
func (l *Log) WaitUntilPublished(ctx context.Context, position change.Position) error {
	return l.waitUntil(ctx, &l.publishedSignal, func() bool { return l.index.end.Position >= position })
}

// waitUntil is signal.WaitUntil under the mutex, but also ends with the log.
func (l *Log) waitUntil(ctx context.Context, signal *notify.Signal, condition func() bool) (logErr error) {
	err := signal.WaitUntil(ctx, &l.mutex, func() bool {
		if condition() {
			return true
		}
		logErr = context.Cause(l.ctx)
		return logErr != nil
	})
	return cmp.Or(err, logErr)
}

func (l *Log) requestFlush() { notify.Wake(l.flushRequests) }

// publishBatches gives the compressed batches their offsets, in the order in which they were sealed.
func (l *Log) publishBatches() {
	for {
		sealed := l.appender.takeBatch()
		if sealed == nil {
			return
		}
		if l.waitUntil(l.ctx, &l.durableSignal, l.hasTailRoom) != nil {
			return
		}
		l.publishFrame(sealed.frame, sealed.history, sealed.position)
		l.appender.releaseBatch(sealed)
	}
}

// hasTailRoom requires the mutex.
func (l *Log) hasTailRoom() bool {
	return l.index.end.Offset-l.durable.Offset < Offset(l.options.TailBytes)
}

func (l *Log) publishFrame(frame Frame, history change.History, position change.Position) {
	l.mutex.Lock()
	if l.index.end.Offset-l.index.segments[len(l.index.segments)-1].Offset >= Offset(l.options.segmentBytes) {
		l.index.startSegment()
	}
	frame.completeHeader(l.index.end.Offset, position)
	l.index.addFrame(frame, history)
	l.tail = append(l.tail, frame)
	l.tailBytes += len(frame)
	l.rawBytes += uint64(frame.RawSize())
	l.evictFrames()
	pendingBytes := l.index.end.Offset - l.durable.Offset
	l.mutex.Unlock()
	l.publishedSignal.Broadcast()
	if pendingBytes >= Offset(l.options.TailBytes/8) {
		l.requestFlush()
	}
}

// evictFrames drops durable frames from a tail that is over its bound. The caller holds the mutex.
func (l *Log) evictFrames() {
	for len(l.tail) > 0 && (l.tailBytes > l.options.TailBytes || l.options.evictsDurableFrames) && l.tail[0].End() <= l.durable.Offset {
		l.tailBytes -= len(l.tail[0])
		l.tail[0] = nil
		l.tail = l.tail[1:]
	}
}

// Status is a snapshot of a log's state.
type Status struct {
	// Start.Position is the position from which the log is complete.
	Start, Durable, Published Point
	DiskBytes                 int64
	// RawBytes is the uncompressed size of what this incarnation has published.
	RawBytes        uint64
	OpenStreamCount int
	PinCount        int
	// DiskErr is the error of the last write, which is being retried.
	DiskErr error
}

// GetStatus returns the log's present state.
func (l *Log) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := Status{
		Start: l.index.getStart(), Durable: l.durable, Published: l.index.end, RawBytes: l.rawBytes,
		OpenStreamCount: len(l.index.openStreams), PinCount: len(l.pins), DiskErr: l.diskErr,
	}
	status.DiskBytes = int64(l.durable.Offset - status.Start.Offset)
	for _, file := range l.earlierFiles {
		status.DiskBytes += int64(file.end-file.base) - file.holeBytes
	}
	return status
}

// MeasureBytesAfter returns about how much of the log follows position, or false if the log is not complete from there.
func (l *Log) MeasureBytesAfter(position change.Position) (byteCount int64, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position < l.index.getStart().Position {
		return 0, false
	}
	return int64(l.index.end.Offset - findLastPoint(l.index.seekPoints, func(point Point) bool { return point.Position > position }).Offset), true
}

func newTrimmedError(offset Offset, start Point) error {
	return fmt.Errorf("%w: offset %d is no longer retained, the log is complete from %s", change.ErrGap, offset, start.Position)
}
