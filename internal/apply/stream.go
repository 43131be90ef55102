package apply

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/queue"
	"slipstream/internal/rangeset"
)

// stream is an open streamed transaction. Engine.mutex guards it; only the leader modifies
// chunks, voided, replay, summary, partitions, workers and isCommitted.
type stream struct {
	id    change.StreamID
	queue *queue.Queue
	// wake signals the stream's workers.
	wake    sync.Cond
	chunks  []chunkHeader // by sequence number
	bytes   int64
	voided  rangeSet
	summary rowset.Summary
	// logIndexes covers the changes since the latest Reset. Only the leader uses it.
	// Every other index is the stream's own.
	logIndexes indexMap
	// replay is nil unless the stream has retained changes that the log has yet to confirm.
	replay *replay
	// tables holds every table whose changes a worker has merged or skipped.
	tables map[change.TableID]struct{}
	// partitions are those of the latest workers.
	partitions []rowset.Partition
	workers    []*worker
	// segments hold, for each partition, the effects of a prefix of the chunks, except those that a worker has reopened.
	// One that must be undone leaves the list at once, and counts in discardedCount until it is rolled back.
	segments       []*segment
	discardedCount int
	// unhashedCount sums rowset.Builder.CountUnhashed over the workers' steps.
	unhashedCount uint64
	// needsMoreWorkers is set if the stream probably began before the Engine did, or has outpaced its workers.
	needsMoreWorkers bool
	// isCommitted is set once every earlier commit is in the store and the leader waits for this one.
	isCommitted bool
}

type chunkHeader struct {
	indexRange
	// precedingCommit must be committed in the store before the chunk is applied.
	precedingCommit   change.Position
	hasSubtransaction bool
	size              int
}

func (s *stream) getEndIndex() uint64 {
	if len(s.chunks) == 0 {
		return 0
	}
	return s.chunks[len(s.chunks)-1].End
}

// findChunk returns the sequence number of the chunk that holds a change.
func (s *stream) findChunk(index uint64) int {
	return sort.Search(len(s.chunks), func(sequence int) bool { return s.chunks[sequence].End > index })
}

// visitChunks calls visit for the surviving changes of the chunks from firstSequence on.
func (s *stream) visitChunks(firstSequence int, headers []chunkHeader, voided rangeSet, visit func(*change.Change) error) error {
	for offset, header := range headers {
		encoded, err := s.queue.Read(firstSequence + offset)
		if err != nil {
			return err
		}
		if err := visitChanges(encoded, header.Start, voided.Intersect(header.indexRange), visit); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) addChunk(ctx context.Context, record *change.Record) error {
	open := e.streams[record.Stream]
	if open == nil {
		open = &stream{id: record.Stream, queue: e.queues.NewQueue(), tables: map[change.TableID]struct{}{}}
		open.wake.L, open.needsMoreWorkers = &e.mutex, time.Since(e.firstRecordTime) < replayStartTime
		e.mutex.Lock()
		e.streams[open.id] = open
		e.mutex.Unlock()
	}
	matched, added, err := open.matchRetained(record.Changes)
	if err != nil {
		return err
	}
	summary := open.summary
	if err := summary.Add(added); err != nil {
		return err
	}
	header := chunkHeader{indexRange: rangeset.NewRange(open.getEndIndex(), uint64(summary.ChangeCount)), hasSubtransaction: record.Savepoint, size: len(added)}
	expectedFirst := open.logIndexes.logEnd
	for _, own := range append(matched, header.indexRange) {
		open.logIndexes.appendRange(own)
	}
	if open.isCandidate() {
		e.mutex.Lock()
		open.replay.isStarted = true
		open.wake.Broadcast()
		e.mutex.Unlock()
	}
	if record.FirstIndex != expectedFirst || record.EndIndex != open.logIndexes.logEnd {
		return fmt.Errorf("stream %d: a chunk has the indexes [%d, %d); expected [%d, %d)",
			open.id, record.FirstIndex, record.EndIndex, expectedFirst, open.logIndexes.logEnd)
	}
	if open.replay == nil || len(added) > 0 {
		if err := e.appendChunk(ctx, open, header, added, summary); err != nil {
			return err
		}
	}
	if open.replay != nil && open.isReplayDecided() {
		return e.finishReplay(ctx, open)
	}
	return nil
}

// appendChunk hands changes to the stream's workers. summary includes them.
func (e *Engine) appendChunk(ctx context.Context, open *stream, header chunkHeader, changes []byte, summary rowset.Summary) error {
	isNew := len(open.chunks) == 0
	// Workers that cannot apply this chunk make way before they can see it.
	mustReassign := len(open.workers) > 0 && (summary.ChangesCatalog || summary.NeedsWhole && !open.summary.NeedsWhole)
	if e.isOutpacingWorkers(open, header) {
		open.needsMoreWorkers, mustReassign = true, true
	}
	if mustReassign {
		if err := e.retireWorkers(ctx, open); err != nil {
			return err
		}
	}
	if err := open.queue.Append(changes); err != nil {
		return err
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	open.summary = summary
	open.bytes += int64(len(changes))
	header.precedingCommit = max(e.batch.position, e.committed)
	open.chunks = append(open.chunks, header)
	open.wake.Broadcast()
	if isNew || mustReassign {
		e.unassigned = append(e.unassigned, open)
		e.assignFreeWorkers(ctx)
	}
	return nil
}

// assignFreeWorkers gives the free workers to waiting streams. It requires the mutex.
func (e *Engine) assignFreeWorkers(ctx context.Context) {
	for len(e.unassigned) > 0 && e.workerCount < e.config.MaxWorkers {
		next := e.unassigned[0]
		e.unassigned = e.unassigned[1:]
		e.startWorkers(ctx, next, e.config.MaxWorkers-e.workerCount)
	}
}

// startWorkers starts at most limit workers, and none for a stream that changes the catalog. It requires the mutex.
func (e *Engine) startWorkers(ctx context.Context, open *stream, limit int) {
	count := min(limit, e.config.WorkersPerTransaction)
	if open.summary.ChangesCatalog {
		count = 0
	} else if open.summary.NeedsWhole {
		count = 1
	} else if open.needsMoreWorkers {
		count = max(count, e.countWorkersForBacklog(e.workerCount))
	}
	open.partitions = make([]rowset.Partition, count)
	for index := range count {
		open.partitions[index] = rowset.NewStreamPartition(index, count)
	}
	e.startPartitionWorkers(ctx, open)
}

// startPartitionWorkers starts one worker for each of the stream's partitions. It requires the mutex.
func (e *Engine) startPartitionWorkers(ctx context.Context, open *stream) {
	for index, partition := range open.partitions {
		started := newWorker(e, open, partition)
		open.workers = append(open.workers, started)
		e.goroutines.Go(func() {
			if err := started.task.Run(ctx, started.run); err != nil {
				e.fail(fmt.Errorf("stream %d, worker %d: %w", open.id, index, err))
			}
		})
	}
	e.workerCount += len(open.partitions)
}

func (e *Engine) wakeAllWorkers() {
	for _, open := range e.streams {
		open.wake.Broadcast()
	}
}

// rollBackRanges voids changes, and returns when no worker holds or can take their locks.
func (e *Engine) rollBackRanges(ctx context.Context, open *stream, ranges ...indexRange) error {
	e.mutex.Lock()
	firstIndex := open.getEndIndex()
	for _, voided := range ranges {
		open.voided.Add(voided)
		firstIndex = min(firstIndex, voided.Start)
	}
	sequence := open.findChunk(firstIndex)
	for _, assigned := range open.workers {
		assigned.requestRewind(sequence)
		assigned.cancelRetryDelay() // The voided changes may have caused its error.
	}
	isAffected := slices.ContainsFunc(open.workers, (*worker).isRewinding)
	open.wake.Broadcast()
	e.mutex.Unlock()
	if !isAffected {
		return nil
	}
	return e.waitForWorkers(ctx, open, "roll back to a savepoint", func(w *worker) bool { return !w.isRewinding() })
}

// retireWorkers rolls back all that the stream's workers have applied, and frees them.
func (e *Engine) retireWorkers(ctx context.Context, open *stream) error {
	e.mutex.Lock()
	for _, assigned := range open.workers {
		assigned.requestRewind(0)
		assigned.isRetired = true
	}
	open.wake.Broadcast()
	e.mutex.Unlock()
	if err := e.waitForWorkers(ctx, open, "roll back", func(w *worker) bool { return w.session != nil && !w.isRewinding() }); err != nil {
		return err
	}
	e.releaseSessions(e.detachWorkers(open)...)
	return nil
}

// detachWorkers ends the stream's idle workers and returns their sessions.
func (e *Engine) detachWorkers(open *stream) []Session {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var sessions []Session
	for _, assigned := range open.workers {
		assigned.isDetached = true
		sessions = append(sessions, assigned.session)
	}
	e.workerCount -= len(open.workers)
	open.workers = nil
	open.wake.Broadcast()
	return sessions
}

func (e *Engine) abortStream(ctx context.Context, open *stream) error {
	if len(open.workers) > 0 {
		if err := e.retireWorkers(ctx, open); err != nil {
			return err
		}
	}
	e.removeStream(ctx, open)
	return nil
}

func (e *Engine) removeStream(ctx context.Context, open *stream) {
	open.queue.Close()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.streams, open.id)
	e.unassigned = slices.DeleteFunc(e.unassigned, func(waiting *stream) bool { return waiting == open })
	e.assignFreeWorkers(ctx)
}

func (e *Engine) commitStream(ctx context.Context, open *stream, position change.Position) error {
	if err := e.flushBatch(ctx); err != nil {
		return err
	}
	if open.replay != nil {
		if err := e.finishReplay(ctx, open); err != nil {
			return err
		}
	}
	if open.summary.ChangesCatalog {
		defer e.removeStream(ctx, open)
		return e.applySerially(ctx, position, func(apply func(*change.Change) error) error {
			return open.visitChunks(0, open.chunks, open.voided, apply)
		})
	}
	e.mutex.Lock()
	e.received, open.isCommitted = position, true
	if len(open.workers) == 0 {
		e.startWorkers(ctx, open, e.config.WorkersPerTransaction)
	}
	open.wake.Broadcast()
	e.mutex.Unlock()
	if err := e.waitForWorkers(ctx, open, "finish a committed stream", (*worker).isFinished); err != nil {
		return err
	}
	e.config.Counters.Transactions.Add(1)
	e.config.Counters.Changes.Add(open.getEndIndex())
	sessions := e.detachWorkers(open)
	if err := e.commitSegments(ctx, sessions, position, open.segments); err != nil {
		return err // The stream remains for the Handover.
	}
	defer e.removeStream(ctx, open)
	defer e.releaseSessions(sessions...)
	return e.finishUnit(ctx, position, nil)
}

// replaceCatalog installs a catalog. A stream that has met a table whose definition differs
// starts again, because it may have skipped that table's changes or used an outdated name.
func (e *Engine) replaceCatalog(catalog rowset.Catalog) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, open := range e.streams {
		for id := range open.tables {
			if e.catalog[id] == catalog[id] {
				continue
			}
			for _, assigned := range open.workers {
				assigned.requestRewind(0)
			}
			open.wake.Broadcast()
		}
	}
	e.catalog = catalog
}
