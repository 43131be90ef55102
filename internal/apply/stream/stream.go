package stream

import (
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync/atomic"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

// Shared is the state that all streams of one engine have in common. The engine keeps the exported fields current.
type Shared struct {
	Limits
	Catalog rowset.Catalog
	// Committed is the position of the latest commit in the store.
	Committed change.Position
	// DeferredFrom, unless it is zero, is the position of the first commit whose schema changes the store may still lack.
	DeferredFrom change.Position
	// ScaleFactor, from 1 on, is how many times too high the weights may be for lack of CPU time.
	ScaleFactor float64
	// IsPaused keeps all workers from beginning a step.
	IsPaused bool
	// PrefixCount increases whenever a stream has a new prefix.
	PrefixCount          uint64
	SpeculativeRollbacks *atomic.Uint64
	Logger               *slog.Logger

	// These count the workers that have a transaction, and those in a step that began within the last maxStepTicks.
	transactionCount, stepCount int
	begunStepCount              uint64
	// stepBytes is the size of the chunks that running steps read.
	stepBytes int
	// waitingWeight is that of the open streams that no worker has begun.
	waitingWeight rowset.Weight
	// segmentCount includes the segments that are being prepared, and the discardedCount that wait for their rollback.
	segmentCount, discardedCount int
	sealedCount                  int
	sealedBytes                  int64
	epoch, discardEpoch          Epoch
}

// Epoch increases whenever a stream has released locks. It reveals that an observation of lock waits may be outdated.
type Epoch uint64

// GetEpoch returns the present epoch.
func (s *Shared) GetEpoch() Epoch { return s.epoch }

// Capacity is the part of Shared that the streams change, and that decides whether a speculative step may begin.
type Capacity struct{ hasFreeWorker, hasFreeStep, allowsRunningAhead bool }

// GetCapacity returns the present capacity.
func (s *Shared) GetCapacity() Capacity {
	return Capacity{s.transactionCount < s.MaxWorkers, s.stepCount < s.MaxSteps && s.stepBytes < maxRunningBytes, s.sealedCount > 0}
}

// Exceeds reports whether a step of any stream may have become possible since previous.
func (c Capacity) Exceeds(previous Capacity) bool {
	return c.hasFreeWorker && !previous.hasFreeWorker || c.hasFreeStep && !previous.hasFreeStep || c.allowsRunningAhead && !previous.allowsRunningAhead
}

// MayHoldLocks reports whether any stream has a transaction or a segment.
func (s *Shared) MayHoldLocks() bool { return s.transactionCount+s.segmentCount > 0 }

// MeasureSealed returns the number and the size of the streams that have committed on the primary but not in the store.
func (s *Shared) MeasureSealed() (count int, byteCount int64) { return s.sealedCount, s.sealedBytes }

// Storage holds a stream's bulk data.
type Storage struct {
	// Changes has one entry for each chunk. Routes has what the router derives from them.
	Changes, Routes backlog.Queue
}

// Phase is a stream's stage of life.
type Phase uint8

// The phases, in their order. Only an Open stream can become Aborted.
const (
	// Open streams receive chunks and rollbacks.
	Open Phase = iota
	// Sealed streams have committed on the primary, and wait for earlier commits.
	Sealed
	// Finishing is the phase in which every earlier commit is in the store, so that the stream's work is not speculative.
	Finishing
	// Deciding streams have handed their work to the leader, and start no task.
	Deciding
	// Aborted streams roll back their work.
	Aborted
)

// Stream is one streamed transaction.
type Stream struct {
	// ID is zero for a transaction that the log has as one record.
	ID      change.StreamID
	shared  *Shared
	storage Storage
	phase   Phase
	// position is that of the commit, once the stream is sealed.
	position change.Position
	cutoff

	chunks         []chunk // by sequence number
	byteCount      int64
	voided         rangeSet
	summary        rowset.Summary // of all chunks
	hasJoinedBatch bool
	waitingWeight  rowset.Weight
	// logIndexes covers the changes since the latest Reset. Every other index is the stream's own.
	logIndexes indexMap
	// replay is nil unless the stream has retained changes that the log has yet to confirm.
	replay *replay

	routing
	workers []*Worker
	// latestStep was Shared.begunStepCount when the stream last began a step.
	latestStep uint64
	// segments hold, for each bucket, the effects of a prefix of the chunks.
	// One that must be undone moves to discarded at once, and stays there until it is rolled back.
	segments    []preparedTransaction
	discarded   []commit.PreparedID
	discardTask *Task
	// conflictStart is the first chunk from which a conflict with a segment has made rows pending, or never.
	conflictStart int

	prefixes
	// inherited has the segments of an earlier process. The router skips their rows. hasConfirmedPrefixes is set once the replay has had them all.
	inherited            Manifest
	hasConfirmedPrefixes bool
}

type chunk struct {
	indexRange
	Predecessors
	size           int
	changesCatalog bool
	schemaIndexes  rangeSet
	// earlierWeight is the sum over the earlier chunks.
	weight, earlierWeight rowset.Weight
	// latestSubtransaction is the sequence number of the latest chunk up to this one that begins a subtransaction, or -1.
	latestSubtransaction int
}

// Predecessors are the positions of the latest commit before a chunk in the log, and of the latest one that changes the catalog.
type Predecessors struct {
	Commit, CatalogCommit change.Position
}

// New returns an open stream without chunks.
func New(id change.StreamID, shared *Shared, storage Storage) *Stream {
	s := &Stream{ID: id, shared: shared, storage: storage, routing: newRouting(), conflictStart: never}
	s.workers = []*Worker{s.newWorker(allBuckets)}
	return s
}

// Close discards the stream's storage. It needs no lock, and no task may be running.
func (s *Stream) Close() {
	s.storage.Changes.Close()
	s.storage.Routes.Close()
}

// GetPhase returns the present phase.
func (s *Stream) GetPhase() Phase { return s.phase }

// ChangesCatalog reports whether the stream has received a schema change or a truncation.
func (s *Stream) ChangesCatalog() bool { return s.summary.ChangesCatalog }

func (s *Stream) getEndIndex() uint64 { return s.getFirstIndex(len(s.chunks)) }

// getFirstIndex returns the number of changes before a chunk, which may be the next one to arrive.
func (s *Stream) getFirstIndex(sequence int) uint64 {
	if sequence == 0 {
		return 0
	}
	return s.chunks[sequence-1].End
}

// findChunk returns the sequence number of the chunk that holds a change.
func (s *Stream) findChunk(index uint64) int {
	return sort.Search(len(s.chunks), func(sequence int) bool { return s.chunks[sequence].End > index })
}

// StoreChunk puts the new changes of a KindChunk record into the storage. The goroutine that delivers the log's records calls it
// without the lock. Unless publish is nil, it then calls that with the lock, even after an error, and the chunk takes effect.
func (s *Stream) StoreChunk(record *change.Record, predecessors Predecessors, catalog rowset.Catalog) (publish func(), _ error) {
	matched, added, err := s.matchRetained(record.Changes)
	if err != nil {
		return nil, err
	}
	var summary rowset.Summary
	if err := summary.Add(added, catalog); err != nil {
		return nil, err
	}
	if len(s.chunks) == 0 && summary.ChangeCount < 1<<maxBlockBits && len(added) < maxBlockBytes {
		summary.Weight = summary.EstimateWorstWeight() // A first chunk that is not full was slow on the primary.
	}
	indexes, expectedFirst := rangeset.NewRange(s.getEndIndex(), s.getEndIndex()+uint64(summary.ChangeCount)), s.logIndexes.logEnd
	for _, own := range append(matched, indexes) {
		s.logIndexes.appendRange(own)
	}
	if record.FirstIndex != expectedFirst || record.EndIndex != s.logIndexes.logEnd {
		return nil, fmt.Errorf("stream %d: a chunk has the indexes [%d, %d); expected [%d, %d)",
			s.ID, record.FirstIndex, record.EndIndex, expectedFirst, s.logIndexes.logEnd)
	}
	var schemaIndexes rangeSet
	if summary.ChangesCatalog {
		if _, err := backlog.ExcludeSchemaChanges(&schemaIndexes, added, indexes.Start); err != nil {
			return nil, err
		}
	}
	if len(added) > 0 {
		_, err = s.storage.Changes.Append(added)
	}
	return func() {
		if len(added) > 0 {
			s.appendChunk(chunk{indexRange: indexes, Predecessors: predecessors, size: len(added), changesCatalog: summary.ChangesCatalog,
				schemaIndexes: schemaIndexes, weight: summary.Weight, earlierWeight: s.summary.Weight}, record.Savepoint)
			if s.summary.Merge(summary); !s.hasBegun() {
				s.setWaitingWeight(s.summary.Weight)
			}
		}
		if s.replay != nil {
			if s.replay.isStarted = true; s.isReplayDecided() {
				s.finishReplay()
			}
		}
	}, err
}

func (s *Stream) appendChunk(added chunk, beginsSubtransaction bool) {
	switch count := len(s.chunks); {
	case beginsSubtransaction:
		added.latestSubtransaction = count
	case count > 0:
		added.latestSubtransaction = s.chunks[count-1].latestSubtransaction
	default:
		added.latestSubtransaction = -1
	}
	s.chunks, s.byteCount = append(s.chunks, added), s.byteCount+int64(added.size)
}

// RollBack voids the changes with the log's indexes in [firstIndex, endIndex).
func (s *Stream) RollBack(firstIndex, endIndex uint64) {
	s.voidRanges(s.resolveRollback(rangeset.NewRange(firstIndex, endIndex))...)
}

func (s *Stream) voidRanges(ranges ...indexRange) {
	for _, voided := range ranges {
		s.voided.Add(voided)
		sequence := s.findChunk(voided.Start)
		deleteChunksFrom(s.failedTables, sequence)
		s.restartFrom(sequence)
	}
	for _, w := range s.workers {
		w.retryTicks = 0 // The voided changes may have caused its error.
	}
}

// restartFrom undoes the routing and the effects of the chunks from sequence on.
func (s *Stream) restartFrom(sequence int) {
	s.discardRoutes(sequence)
	for _, w := range s.workers {
		w.requestRewind(sequence)
	}
}

// Abort rolls an open stream back. It can be closed once IsDone.
func (s *Stream) Abort() {
	s.phase = Aborted
	s.setWaitingWeight(0)
	s.discardInherited(0)
	s.restartFrom(0)
}

// Seal notes that the log has committed the stream, which is open and no candidate.
func (s *Stream) Seal(position change.Position) {
	if s.replay != nil {
		s.finishReplay()
	}
	s.phase, s.position = Sealed, position
	s.setWaitingWeight(0)
	s.shared.sealedCount++
	s.shared.sealedBytes += s.byteCount
}

// CommitsBefore reports whether the log has committed s, but not other before it.
func (s *Stream) CommitsBefore(other *Stream) bool {
	return s.position != 0 && (other.position == 0 || s.position < other.position)
}

// Finish notes that every commit before that of the sealed stream is in the store.
func (s *Stream) Finish() { s.phase = Finishing }

// IsDone reports whether a finishing or aborted stream has no work left. NextTask must have returned nil since the last event.
func (s *Stream) IsDone() bool {
	return (s.phase == Finishing || s.phase == Aborted) && s.routeTask == nil && len(s.discarded) == 0 &&
		!slices.ContainsFunc(s.workers, func(w *Worker) bool { return w.state != idle || s.phase == Finishing && w.hasWorkLeft() })
}

// Result is the work that a stream's commit consists of.
type Result struct {
	// Decider is the one worker that still has a transaction, or nil.
	Decider     *Worker
	PreparedIDs []commit.PreparedID
	// Pending is nil, or has the changes that must follow those of the workers. Its iteration needs no lock.
	Pending     commit.Blocks
	ChangeCount uint64
}

// BeginDecision takes the work of a finishing stream that IsDone.
func (s *Stream) BeginDecision() Result {
	s.phase = Deciding
	result := Result{PreparedIDs: s.ListSegmentIDs(), ChangeCount: s.getEndIndex()}
	result.Pending = s.planPending().listBlocks()
	if index := slices.IndexFunc(s.workers, (*Worker).HasTransaction); index >= 0 {
		result.Decider = s.workers[index]
	}
	return result
}

// EndDecision notes that the Result is committed. The stream can then be closed.
func (s *Stream) EndDecision() {
	if slices.ContainsFunc(s.workers, (*Worker).HasTransaction) {
		s.shared.transactionCount--
	}
	s.shared.segmentCount -= len(s.ListSegmentIDs())
	s.shared.sealedCount--
	s.shared.sealedBytes -= s.byteCount
}
