package stream

import (
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// A commit waits at first for firstRemainderFactor times Limits.MaxRemainder, and for half as much after each period.
	firstRemainderFactor uint64 = 16
	// A row of a shadow table counts shadowRowFactor times, because the primary has blocked that table's readers anyway.
	shadowRowFactor = 8
	// A stream is not cut off if, at its latest rate, it ends within targetPeriods in all, or within gracePeriods more.
	// Its rows count with their weight only from targetPeriods on. Before, that may only reflect a short stall.
	targetPeriods, gracePeriods = 5, 3
	// Before copyPeriods, no stream is cut off if a table with older rows may then need a copy.
	copyPeriods = 20
)

// cutoff is the part of a finishing stream's state that checkCutoff uses.
type cutoff struct {
	finishingTicks, nextCheckTicks int
	// remainderCount is the size of the remainder at the latest check.
	remainderCount uint64
	// isCutOff keeps the workers from further steps. The commit treats their remainder like pending rows.
	isCutOff bool
}

// workerRows describes the changes that the workers receive from one chunk, between two catalog changes.
type workerRows struct {
	firstOffset, endOffset int
	// tallies has one element for each table or shadow table.
	tallies []rowset.Tally
}

// addWorkerRow counts the change with offset. The pending rows after it begin new blocks, so the blocks keep each key's order.
func (w *pendingWriter) addWorkerRow(table *rowset.Table, offset int, row *change.Change) {
	if w.openRows == nil {
		w.openRows = &workerRows{firstOffset: offset}
		index := w.addBlock(pendingKey{})
		w.blocks[index].workerRows = w.openRows
		clear(w.openBlocks)
		clear(w.tallyIndexes)
	}
	rows := w.openRows
	index := len(rows.tallies) - 1
	if index < 0 || rows.tallies[index].Table != table {
		var isKnown bool
		if index, isKnown = w.tallyIndexes[table.ID]; !isKnown {
			index, w.tallyIndexes[table.ID], rows.tallies = len(rows.tallies), len(rows.tallies), append(rows.tallies, rowset.Tally{Table: table})
		}
	}
	rows.tallies[index].AddChange(row)
	rows.endOffset = offset + 1
}

// findUnappliedBuckets returns the buckets whose workers have not applied a chunk.
func (s *Stream) findUnappliedBuckets(sequence int) (unapplied bucketSet) {
	for _, w := range s.workers {
		if w.next <= sequence {
			unapplied.addSet(w.bucketSet)
		}
	}
	return unapplied
}

// listUnappliedBlocks returns the pending blocks and those of the remainder, in order.
func (s *Stream) listUnappliedBlocks() (blocks []pendingBlock) {
	for sequence, routed := range s.routes {
		hasRemainder := routed.buckets.countShared(s.findUnappliedBuckets(sequence)) > 0
		for _, block := range routed.pending {
			if block.workerRows == nil || hasRemainder {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// getRemainderKey takes the ID of a table or shadow table that workers write.
func (s *Stream) getRemainderKey(id change.TableID) pendingKey {
	if shadow := findShadow(s.shadows, id); shadow != nil {
		return shadow.overflowKey
	}
	return pendingKey{id: id}
}

// remainderSize counts all rows of the chunks that any worker has yet to apply. Those of shadow tables count shadowRowFactor times.
type remainderSize struct {
	changeCount uint64
	weight      rowset.Weight
	// mayNeedCopy is set if many rows precede a change of their table's definition.
	mayNeedCopy bool
}

// measureRemainder requires isFullyRouted.
func (s *Stream) measureRemainder() (size remainderSize) {
	earlierWeights := map[change.TableID]rowset.Weight{}
	for _, block := range s.listUnappliedBlocks() {
		for _, tally := range block.workerRows.listTallies() {
			key := s.getRemainderKey(tally.Table.ID)
			count, weight := tally.Measure()
			if state := s.router.getTable(key.id); key.isOverflow {
				count, weight = shadowRowFactor*count, shadowRowFactor*weight
			} else if state.mode == redefined && state.generation == 0 {
				earlierWeights[key.id] += weight
				size.mayNeedCopy = size.mayNeedCopy || earlierWeights[key.id] > rowset.Weight(s.shared.MaxPendingChanges)
			}
			size.changeCount, size.weight = size.changeCount+count, size.weight+weight
		}
	}
	return size
}

// checkCutoff runs with each tick of a finishing stream, and reports whether it has cut the stream off.
func (s *Stream) checkCutoff() bool {
	ticks := s.finishingTicks
	if s.finishingTicks++; s.isCutOff || !s.mayOmitRows() || ticks < s.nextCheckTicks || !s.isFullyRouted() {
		return false
	}
	periodCount, remainder := ticks/s.shared.CutoffPeriodTicks, s.measureRemainder()
	progress := max(s.remainderCount, remainder.changeCount) - remainder.changeCount
	s.remainderCount, s.nextCheckTicks = remainder.changeCount, ticks+s.shared.CutoffPeriodTicks
	endsSoon := remainder.changeCount <= progress*uint64(max(targetPeriods-periodCount, gracePeriods))
	if periodCount == 0 || endsSoon || remainder.mayNeedCopy && periodCount < copyPeriods {
		return false
	}
	limit := s.shared.MaxRemainder * max(firstRemainderFactor>>periodCount, 1)
	if s.isCutOff = remainder.changeCount > limit || periodCount >= targetPeriods && remainder.weight > rowset.Weight(limit); s.isCutOff {
		status := s.GetStatus()
		s.shared.Logger.Warn("a committed transaction is far behind, so its largest tables will catch up alone",
			"stream", s.ID, "table", status.Table, "changes", status.ReceivedChanges, "applied_changes", status.AppliedChanges, "waited_ticks", ticks)
	}
	return s.isCutOff
}

func (s *Stream) isFullyRouted() bool { return s.routeTask == nil && len(s.routes) == len(s.chunks) }

func (r *workerRows) listTallies() []rowset.Tally {
	if r == nil {
		return nil
	}
	return r.tallies
}

// newRemainderReader reads the unapplied rows of a block. originals maps the tables and shadow tables to read to their replicated tables.
func (s *Stream) newRemainderReader(block pendingBlock, originals map[change.TableID]change.TableID) blockReader {
	routed, unapplied := s.routes[block.sequence], s.findUnappliedBuckets(block.sequence)
	size := s.chunks[block.sequence].size * routed.buckets.countShared(unapplied) / routed.buckets.countShared(routed.buckets)
	size /= len(routed.pending) * len(block.workerRows.tallies)
	return func() ([]byte, error) {
		encoded := make([]byte, 0, size*len(originals))
		err := s.storage.visitBuckets(block.sequence, routed, unapplied, func(offset int, next *change.Change) error {
			if next.Table = originals[next.Table]; next.Table != 0 && block.workerRows.firstOffset <= offset && offset < block.workerRows.endOffset {
				encoded = next.AppendTo(encoded)
			}
			return nil
		})
		return encoded, err
	}
}
