package apply

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/queue"
)

// splitBacklogDivisor estimates the chunks that a stream has yet to receive as a part of those that it has.
const splitBacklogDivisor = 4

// Handover holds the streams that had segments when Run ended. The next Engine on the same
// store continues them. A nil Handover has no streams.
type Handover struct {
	history change.History
	catalog rowset.Catalog
	queues  *queue.Pool
	streams []*stream
}

// ListSegments returns the segments that the store's recovery should keep.
func (h *Handover) ListSegments() (ids []SegmentID) {
	if h != nil {
		for _, open := range h.streams {
			ids = append(ids, listSegmentIDs(open.segments)...)
		}
	}
	return ids
}

// Close discards the streams' chunks, unless an Engine has taken them.
func (h *Handover) Close() {
	if h != nil {
		for _, open := range h.streams {
			open.queue.Close()
		}
		h.streams = nil
	}
}

// RunWithHandover is Run for an Engine that continues the streams of previous, which it closes. The store's
// recovery must have rolled back every undecided segment that previous does not list. The caller closes next.
func (e *Engine) RunWithHandover(ctx context.Context, previous *Handover) (next *Handover, err error) {
	defer previous.Close()
	err = e.runUntilError(ctx, previous)
	next = &Handover{history: e.history, catalog: e.catalog, queues: e.queues}
	for _, open := range e.streams {
		for _, assigned := range open.workers {
			assigned.discardDependentSegments()
		}
		// A failed spill leaves a chunk in the queue that has no header.
		if len(open.segments) > 0 && open.queue.Len() == len(open.chunks) {
			next.streams = append(next.streams, open)
		} else {
			open.queue.Close()
		}
	}
	return next, err
}

// adoptStreams makes candidates of those streams of previous whose segments are all in the store.
// The others have committed, or the store's recovery had to roll them back.
func (e *Engine) adoptStreams(ctx context.Context, previous *Handover) error {
	if previous == nil || len(previous.streams) == 0 {
		return nil
	}
	unclaimed := slices.Clone(e.config.Store.ListKeptSegments())
	var adopted []*stream
	e.mutex.Lock()
	e.catalog, e.queues = previous.catalog, previous.queues
	for _, open := range previous.streams {
		ids := listSegmentIDs(open.segments)
		if previous.history != e.history || slices.ContainsFunc(ids, func(id SegmentID) bool { return !slices.Contains(unclaimed, id) }) {
			open.queue.Close()
			continue
		}
		unclaimed = slices.DeleteFunc(unclaimed, func(id SegmentID) bool { return slices.Contains(ids, id) })
		open.wake, open.workers, open.discardedCount = sync.Cond{L: &e.mutex}, nil, 0
		open.isCommitted, open.needsMoreWorkers = false, true
		open.beginReplay(e.committed)
		e.streams[open.id], adopted = open, append(adopted, open)
		e.segmentCount += len(ids)
	}
	previous.streams = nil
	spareCount := e.config.MaxWorkers / 2 // Half of the pool remains for other streams.
	for _, open := range adopted {
		spareCount -= len(open.partitions)
	}
	slices.SortFunc(adopted, func(a, b *stream) int { return cmp.Compare(b.bytes, a.bytes) }) // The largest has the first choice.
	for _, open := range adopted {
		for ; spareCount > 0 && len(open.partitions) < e.workersPerReplay && !open.summary.NeedsWhole; spareCount-- {
			open.splitSlowestPartition()
		}
		e.startPartitionWorkers(ctx, open)
		e.config.Logger.Info("kept prepared work of an open transaction", "stream", open.id, "segments", len(open.segments), "workers", len(open.workers))
	}
	e.mutex.Unlock()

	sessions, err := e.acquireLanes(ctx, 0, 1)
	for index := 0; index < len(unclaimed) && err == nil; index++ {
		err = e.callStore("roll back a segment", sessions, func() error { return sessions[0].RollBackSegment(ctx, unclaimed[index]) })
	}
	return err
}

// splitSlowestPartition halves the partition that has the most rows left to apply.
func (s *stream) splitSlowestPartition() {
	slowest, mostWork := 0, 0.0
	for index, partition := range s.partitions {
		chunkCount := len(s.chunks) - s.findSegmentsEnd(partition) + 1 + len(s.chunks)/splitBacklogDivisor
		if work := float64(chunkCount) / float64(partition.Count); work > mostWork {
			slowest, mostWork = index, work
		}
	}
	s.partitions = slices.Replace(s.partitions, slowest, slowest+1, s.partitions[slowest].Split()...)
}
