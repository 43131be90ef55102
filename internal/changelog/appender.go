package changelog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	// The batch interval is both the longest that a commit waits in a batch and the least mean time between two batches that
	// are not full. Each batch costs a socket write and a wakeup for each subscriber, so the interval grows with their number.
	minBatchInterval       = 2 * time.Millisecond
	maxBatchInterval       = 5 * time.Millisecond
	batchIntervalPerCursor = 250 * time.Microsecond

	maxBatchBytes = 256 << 10
	// maxDeferredBytes bounds the chunks that wait for the open batch.
	maxDeferredBytes = 1 << 20
	// pipelineBytes bounds the uncompressed batches that are sealed and not yet published.
	pipelineBytes = 16 << 20
	// minBatchWeight is what the smallest batch counts against pipelineBytes.
	minBatchWeight = 64 << 10
)

// batch is a sealed frame on its way to the tail.
type batch struct {
	weight     int64
	history    change.History
	position   change.Position
	frame      Frame // set before compressed is closed
	compressed chan struct{}
}

// appender validates records, groups commits into batches and compresses batches in parallel.
//
// It publishes a chunk after the batch of commits that is open at the time, so that those commits stay
// one frame and do not wait for the chunk's compression. Delaying an uncommitted change is always safe.
type appender struct {
	ctx      context.Context
	capacity *semaphore.Weighted
	sealed   chan *batch // never full, because of capacity
	// cursorCount counts the log's open cursors.
	cursorCount atomic.Int64

	mutex         sync.Mutex
	history       change.History
	position      change.Position
	isStarted     bool // by a reset or by ContinueAt, since the log was opened
	chunkEnds     map[change.StreamID]uint64
	buffer        *[]byte // the open batch
	deferred      []*batch
	deferredBytes int
	pacer         notify.Pacer
	timer         *time.Timer
}

func newAppender(ctx context.Context, end Point) *appender {
	a := &appender{
		ctx: ctx, capacity: semaphore.NewWeighted(pipelineBytes), sealed: make(chan *batch, pipelineBytes/minBatchWeight),
		history: end.History, position: end.Position, chunkEnds: make(map[change.StreamID]uint64), buffer: acquireBuffer(),
	}
	a.mutex.Lock() // The callback reads a.timer.
	defer a.mutex.Unlock()
	a.timer = time.AfterFunc(minBatchInterval, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		_ = a.sealOpenBatches() // It fails only when the log has ended, which the next append reports.
	})
	return a
}

func (a *appender) appendRecord(record *change.Record) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	if err := a.validateRecord(record); err != nil {
		return fmt.Errorf("invalid record %q after position %s: %w", byte(record.Kind), a.position, err)
	}
	if needsPieces(record) { // The open batch must not wait for its compression.
		if err := a.sealOpenBatches(); err != nil {
			return err
		}
	}
	if a.isEmpty() {
		a.timer.Reset(a.getBatchInterval())
	}
	switch record.Kind {
	case change.KindCommit, change.KindHeartbeat:
		*a.buffer = record.AppendTo(*a.buffer)
		a.trackRecord(record)
	case change.KindChunk:
		a.deferred, a.deferredBytes = append(a.deferred, compressRecord(record)), a.deferredBytes+max(len(record.Changes)+len(record.Suffix), minBatchWeight)
		a.trackRecord(record)
	default:
		if err := a.sealOpenBatches(); err != nil {
			return err
		}
		a.trackRecord(record)
		return a.sealBatch(compressRecord(record))
	}
	if len(*a.buffer) >= maxBatchBytes || a.deferredBytes >= maxDeferredBytes {
		return a.sealOpenBatches()
	}
	return nil
}

func (a *appender) getBatchInterval() time.Duration {
	return min(max(time.Duration(a.cursorCount.Load())*batchIntervalPerCursor, minBatchInterval), maxBatchInterval)
}

func (a *appender) isEmpty() bool { return len(*a.buffer) == 0 && len(a.deferred) == 0 }

func (a *appender) validateRecord(record *change.Record) error {
	switch {
	case !a.isStarted && record.Kind != change.KindReset:
		return fmt.Errorf("the first record must be a reset")
	case record.IsCommit() && record.Position <= a.position:
		return fmt.Errorf("position %s does not increase", record.Position)
	case len(record.Changes)+len(record.Suffix) > MaxPayloadBytes-2*maxBatchBytes:
		return fmt.Errorf("%d bytes of changes exceed the limit of %d", len(record.Changes)+len(record.Suffix), MaxPayloadBytes-2*maxBatchBytes)
	}
	switch record.Kind {
	case change.KindCommit, change.KindHeartbeat, change.KindReset:
	case change.KindChunk:
		if expected := a.chunkEnds[record.Stream]; record.FirstIndex != expected || record.EndIndex < expected {
			return fmt.Errorf("stream %d has the chunk [%d, %d), expected one from index %d", record.Stream, record.FirstIndex, record.EndIndex, expected)
		}
	case change.KindRollback, change.KindStreamCommit, change.KindStreamAbort:
		if _, isOpen := a.chunkEnds[record.Stream]; !isOpen {
			return fmt.Errorf("stream %d is not open", record.Stream)
		}
		if record.FirstIndex > record.EndIndex {
			return fmt.Errorf("stream %d has the index range [%d, %d)", record.Stream, record.FirstIndex, record.EndIndex)
		}
	default:
		return fmt.Errorf("unknown kind")
	}
	return nil
}

func (a *appender) trackRecord(record *change.Record) {
	if record.IsCommit() {
		a.position = record.Position
	}
	switch record.Kind {
	case change.KindChunk:
		a.chunkEnds[record.Stream] = record.EndIndex
	case change.KindStreamCommit, change.KindStreamAbort:
		delete(a.chunkEnds, record.Stream)
	case change.KindReset:
		a.history, a.isStarted = record.History, true
		clear(a.chunkEnds)
	}
}

// flush seals the open batch, unless the last ones are so recent that the timer is left to do it.
func (a *appender) flush() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isEmpty() || a.pacer.GetDelay() > 0 {
		return context.Cause(a.ctx)
	}
	return a.sealOpenBatches()
}

// drain waits until every appended record is published.
func (a *appender) drain(ctx context.Context) error {
	a.mutex.Lock()
	err := a.sealOpenBatches()
	a.mutex.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(a.ctx, func() { cancel(context.Cause(a.ctx)) })()
	if a.capacity.Acquire(ctx, pipelineBytes) != nil {
		return context.Cause(ctx)
	}
	a.capacity.Release(pipelineBytes)
	return nil
}

func (a *appender) getEnd() (change.History, change.Position) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.history, a.position
}

func (a *appender) getChunkEnds() map[change.StreamID]uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.chunkEnds)
}

// continueStreams takes the place of a reset.
func (a *appender) continueStreams(chunkEnds map[change.StreamID]uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.chunkEnds)
	maps.Copy(a.chunkEnds, chunkEnds)
	a.isStarted = true
}

// sealOpenBatches seals the open batch of commits and then the deferred chunks.
func (a *appender) sealOpenBatches() error {
	a.timer.Stop()
	batches := a.deferred
	a.deferred, a.deferredBytes = nil, 0
	if len(*a.buffer) > 0 {
		a.pacer.RecordEvent(a.getBatchInterval())
		batches = slices.Insert(batches, 0, compressBatch(change.KindCommit, 0, a.buffer))
		a.buffer = acquireBuffer()
	}
	for _, open := range batches {
		if err := a.sealBatch(open); err != nil {
			return err
		}
	}
	return nil
}

func (a *appender) sealBatch(sealed *batch) error {
	if a.capacity.Acquire(a.ctx, sealed.weight) != nil {
		return context.Cause(a.ctx)
	}
	sealed.history, sealed.position = a.history, a.position
	a.sealed <- sealed
	return nil
}

func needsPieces(record *change.Record) bool {
	return record.Kind == change.KindChunk && (len(record.Suffix) > 0 || len(record.Changes) > maxPooledBufferBytes)
}

func compressRecord(record *change.Record) *batch {
	raw := acquireBuffer()
	*raw = record.AppendTo(*raw)
	if !needsPieces(record) {
		return compressBatch(record.Kind, record.Stream, raw)
	}
	defer releaseBuffer(raw)
	kind, stream, rawSize, payload := record.Kind, record.Stream, len(*raw)+len(record.Suffix), compressPieces(*raw, record.Suffix)
	return startBatch(rawSize, func() Frame { return assembleFrame(kind, stream, codecZstd, rawSize, payload...) })
}

// compressBatch takes ownership of raw, and compresses it in the background.
func compressBatch(kind change.Kind, stream change.StreamID, raw *[]byte) *batch {
	return startBatch(len(*raw), func() Frame {
		defer releaseBuffer(raw)
		return encodeFrame(kind, stream, *raw)
	})
}

func startBatch(rawSize int, buildFrame func() Frame) *batch {
	started := &batch{weight: min(max(int64(rawSize), minBatchWeight), pipelineBytes), compressed: make(chan struct{})}
	go func() {
		started.frame = buildFrame()
		close(started.compressed)
	}()
	return started
}

// takeBatch returns the oldest sealed batch once it is compressed, or nil when the log has ended.
func (a *appender) takeBatch() *batch {
	select {
	case sealed := <-a.sealed:
		<-sealed.compressed
		return sealed
	case <-a.ctx.Done():
		return nil
	}
}

func (a *appender) releaseBatch(sealed *batch) { a.capacity.Release(sealed.weight) }
