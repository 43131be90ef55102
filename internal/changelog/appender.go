package changelog

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	// batchInterval is both the longest that a commit waits in a batch and the least mean time between
	// two batches that are not full. It bounds each subscriber's wakeups and socket writes.
	batchInterval = 2 * time.Millisecond
	maxBatchBytes = 256 << 10
	// pipelineBytes bounds the uncompressed batches that are sealed and not yet published.
	pipelineBytes = 16 << 20
	// minBatchWeight is what the smallest batch counts against pipelineBytes.
	minBatchWeight = 64 << 10
)

// batch is a sealed frame on its way to the tail.
type batch struct {
	weight     int64
	history    change.History
	frame      Frame // set before compressed is closed
	compressed chan struct{}
}

// appender validates records, groups commits into batches and compresses batches in parallel.
type appender struct {
	ctx      context.Context
	capacity *semaphore.Weighted
	sealed   chan *batch // never full, because of capacity

	mutex     sync.Mutex
	history   change.History
	position  change.Position
	isStarted bool // by a reset or by ContinueAt, since the log was opened
	chunkEnds map[change.StreamID]uint64
	buffer    *[]byte // the open batch
	pacer     notify.Pacer
	timer     *time.Timer
}

func newAppender(ctx context.Context, end Point) *appender {
	a := &appender{
		ctx: ctx, capacity: semaphore.NewWeighted(pipelineBytes), sealed: make(chan *batch, pipelineBytes/minBatchWeight),
		history: end.History, position: end.Position, chunkEnds: make(map[change.StreamID]uint64), buffer: acquireBuffer(),
	}
	a.timer = time.AfterFunc(batchInterval, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		_ = a.sealCommits() // It fails only when the log has ended, which the next append reports.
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
	isBatched := record.Kind == change.KindCommit || record.Kind == change.KindHeartbeat
	if !isBatched {
		if err := a.sealCommits(); err != nil {
			return err
		}
	} else if len(*a.buffer) == 0 {
		a.timer.Reset(batchInterval)
	}
	*a.buffer = record.AppendTo(*a.buffer)
	a.trackRecord(record)
	switch {
	case !isBatched:
		return a.sealBatch(record.Kind, record.Stream)
	case len(*a.buffer) >= maxBatchBytes:
		return a.sealCommits()
	}
	return nil
}

func (a *appender) validateRecord(record *change.Record) error {
	switch {
	case !a.isStarted && record.Kind != change.KindReset:
		return fmt.Errorf("the first record must be a reset")
	case record.IsCommit() && record.Position <= a.position:
		return fmt.Errorf("position %s does not increase", record.Position)
	case len(record.Changes) > MaxPayloadBytes-2*maxBatchBytes:
		return fmt.Errorf("%d bytes of changes exceed the limit of %d", len(record.Changes), MaxPayloadBytes-2*maxBatchBytes)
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
	if len(*a.buffer) == 0 || a.pacer.GetDelay() > 0 {
		return context.Cause(a.ctx)
	}
	return a.sealCommits()
}

// drain waits until every appended record is published.
func (a *appender) drain(ctx context.Context) error {
	a.mutex.Lock()
	err := a.sealCommits()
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

func (a *appender) sealCommits() error {
	if len(*a.buffer) == 0 {
		return nil
	}
	a.timer.Stop()
	a.pacer.RecordEvent(batchInterval)
	return a.sealBatch(change.KindCommit, 0)
}

func (a *appender) sealBatch(kind change.Kind, stream change.StreamID) error {
	raw, position := a.buffer, a.position
	sealed := &batch{weight: min(max(int64(len(*raw)), minBatchWeight), pipelineBytes), history: a.history, compressed: make(chan struct{})}
	if a.capacity.Acquire(a.ctx, sealed.weight) != nil {
		return context.Cause(a.ctx)
	}
	a.buffer = acquireBuffer()
	a.sealed <- sealed
	go func() {
		sealed.frame = encodeFrame(kind, stream, position, *raw)
		releaseBuffer(raw)
		close(sealed.compressed)
	}()
	return nil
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
