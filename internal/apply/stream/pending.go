package stream

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
)

// copyFactor times Limits.MaxPendingChanges is the size from which pending rows that cannot be postponed are worse than a copy of their table.
const copyFactor = 4

// appliedRowDivisor gives the part of an exceeded limit that a commit still applies.
const appliedRowDivisor = 4

// pendingKey identifies pending rows that are applied or postponed together. It is zero for catalog changes and for workerRows.
type pendingKey struct {
	id change.TableID
	rowRun
	isOverflow bool
}

// pendingBlock has the changes of one pendingKey between two catalog changes of a chunk, or consecutive catalog changes.
type pendingBlock struct {
	pendingKey
	// entry is that of Storage.Routes, or noEntry for the whole chunk with sequence.
	entry, sequence int
	// weight is the number of changes, or more for wide rows.
	weight uint64
	// A block with one of these has no entry. The key of an installation is that of its table's overflow.
	workerRows   *workerRows
	installation *change.TableAction
	// hasLoadedRows is that of the installed tableState.
	hasLoadedRows bool
}

// pendingWriter collects the pending changes of one chunk. It keeps its memory for the next.
type pendingWriter struct {
	blocks  []pendingBlock
	buffers [][]byte
	// openBlocks has the indexes of those since the latest catalog change.
	openBlocks map[pendingKey]int
	// openRows is nil, or follows the latest catalog change. tallyIndexes has the indexes of its tallies.
	openRows     *workerRows
	tallyIndexes map[change.TableID]int
}

func (w *pendingWriter) reset() {
	w.blocks, w.openBlocks, w.openRows, w.tallyIndexes = nil, map[pendingKey]int{}, nil, map[change.TableID]int{}
}

func (w *pendingWriter) addBlock(key pendingKey) int {
	index := len(w.blocks)
	if w.blocks = append(w.blocks, pendingBlock{pendingKey: key}); index == len(w.buffers) {
		w.buffers = append(w.buffers, nil)
	}
	w.buffers[index] = w.buffers[index][:0]
	return index
}

func (w *pendingWriter) addCatalogChange(encoded []byte) {
	index := len(w.blocks) - 1
	if index < 0 || w.blocks[index] != (pendingBlock{}) {
		index, w.openRows = w.addBlock(pendingKey{}), nil
		clear(w.openBlocks)
	}
	w.buffers[index] = append(w.buffers[index], encoded...)
}

func (w *pendingWriter) addInstallation(key pendingKey, action change.TableAction, hasLoadedRows bool) {
	index := w.addBlock(key)
	w.blocks[index].installation, w.blocks[index].hasLoadedRows = &action, hasLoadedRows
}

func (w *pendingWriter) addRow(key pendingKey, row *change.Change) {
	index, isOpen := w.openBlocks[key]
	if !isOpen {
		index = w.addBlock(key)
		w.openBlocks[key] = index
	}
	w.buffers[index] = row.AppendTo(w.buffers[index])
	w.blocks[index].weight++
}

// storeBlocks ends a chunk. isAllPending says that none of its changes has another destination.
func (w *pendingWriter) storeBlocks(routes backlog.Queue, sequence int, isAllPending bool) (_ []pendingBlock, err error) {
	for index := 0; index < len(w.blocks) && err == nil; index++ {
		block, encoded := &w.blocks[index], w.buffers[index]
		block.entry, block.sequence, block.weight = noEntry, sequence, max(block.weight, uint64(len(encoded))/bytesPerParallelChange)
		if len(encoded) > 0 && (!isAllPending || len(w.blocks) > 1 || block.id == 0) {
			block.entry, err = routes.Append(bytes.Clone(encoded))
		}
	}
	return w.blocks, err
}

// pendingPlan divides a stream's pending changes into those that its commit applies, and those that it omits because they are many.
// A table whose omitted rows all follow its last change of definition catches up with them after the commit. Any other is copied.
type pendingPlan struct {
	stream *Stream
	blocks []pendingBlock
	// treatments has an entry for each generation of a table with pending rows other than an overflow. Its keys have no version.
	treatments map[pendingKey]*treatment
	superseded supersededRuns
}

type treatment struct {
	// index is the number of earlier treatments.
	index int
	// lastWeight is that of the rows which could be postponed, and earlierWeight that of the others.
	earlierWeight, lastWeight uint64
	isPostponed, isCopied     bool
}

func (k pendingKey) getGeneration() pendingKey {
	return pendingKey{id: k.id, rowRun: rowRun{generation: k.generation}}
}

// isLast reports whether rows have the definition that their table has after the commit.
func (s *Stream) isLast(key pendingKey) bool {
	state := s.router.getTable(key.id)
	return state.rowRun == key.rowRun && !state.isLoading
}

// mayOmitRows reports whether a table can catch up with the sealed stream.
func (s *Stream) mayOmitRows() bool { return s.shared.MayOmitRows(s.position) }

// MayOmitRows reports whether a table can catch up with the commit at position.
func (l *Limits) MayOmitRows(position change.Position) bool {
	return l.MaxPendingChanges > 0 && position > l.ReplayEnd
}

func (s *Stream) planPending() *pendingPlan {
	p := &pendingPlan{stream: s, blocks: s.listUnappliedBlocks(), treatments: map[pendingKey]*treatment{}}
	p.superseded = s.router.findSupersededRuns(p.blocks)
	for _, block := range p.blocks {
		p.addWeight(block.pendingKey, block.weight)
		for _, tally := range block.workerRows.listTallies() {
			_, weight := tally.Measure()
			p.addWeight(s.getRemainderKey(tally.Table.ID), uint64(weight))
		}
	}
	if limit := s.shared.MaxPendingChanges; s.mayOmitRows() {
		p.omitLargest(copyFactor*limit, func(t *treatment) uint64 { return t.earlierWeight }, func(t *treatment) { t.isCopied, t.lastWeight = true, 0 })
		p.omitLargest(limit, func(t *treatment) uint64 { return t.lastWeight }, func(t *treatment) { t.isPostponed = true })
	}
	return p
}

func (p *pendingPlan) addWeight(key pendingKey, weight uint64) {
	if key.id == 0 || key.isOverflow || p.superseded.containsRun(key) {
		return
	}
	generation := key.getGeneration()
	if p.treatments[generation] == nil {
		p.treatments[generation] = &treatment{index: len(p.treatments)}
	}
	if p.stream.isLast(key) {
		p.treatments[generation].lastWeight += weight
		// After the decision, a conflict would need a seed. In a catch-up it needs a copy of the table.
		p.treatments[generation].isPostponed = p.stream.mayOmitRows() && key.version == 0 && p.stream.mayHaveEqualKeys(key.id)
	} else {
		p.treatments[generation].earlierWeight += weight
	}
}

// omitLargest does nothing unless the treatments together exceed limit. It then spares only the small ones: the others are typically partitions of one table.
func (p *pendingPlan) omitLargest(limit uint64, getWeight func(*treatment) uint64, omit func(*treatment)) {
	var sum uint64
	var largest []*treatment
	for _, next := range slices.SortedFunc(maps.Values(p.treatments), func(a, b *treatment) int {
		return cmp.Or(cmp.Compare(getWeight(a), getWeight(b)), cmp.Compare(a.index, b.index))
	}) {
		if sum += getWeight(next); sum > limit/appliedRowDivisor {
			largest = append(largest, next)
		}
	}
	for index := 0; index < len(largest) && sum > limit; index++ {
		omit(largest[index])
	}
}

// blockReader returns encoded changes without the lock.
type blockReader func() ([]byte, error)

func (p *pendingPlan) newBlockReader(block pendingBlock) blockReader {
	if block.entry == noEntry {
		return func() ([]byte, error) { return p.stream.storage.Changes.Read(block.sequence) }
	}
	return func() ([]byte, error) { return p.stream.storage.Routes.Read(block.entry) }
}

// listBlocks returns Result.Pending.
func (p *pendingPlan) listBlocks() commit.Blocks {
	var applied []blockReader
	addAction := func(action change.TableAction) {
		applied = append(applied, func() ([]byte, error) { return action.Encode(), nil })
	}
	finalActions, isCopyRequested, hasOverflow := map[change.TableID]change.TableAction{}, map[*treatment]bool{}, map[pendingKey]bool{}
	// planRows reports whether the commit applies the next rows with key, and otherwise requests the action that their omission needs.
	planRows := func(key pendingKey) (isApplied bool) {
		switch planned := p.treatments[key.getGeneration()]; {
		case p.superseded.containsRun(key):
		case key.isOverflow:
			hasOverflow[key] = true
		case planned != nil && planned.isCopied:
			if !isCopyRequested[planned] {
				addAction(change.TableAction{Table: key.id, LacksRows: true})
			}
			isCopyRequested[planned] = true
		case planned != nil && planned.isPostponed && p.stream.isLast(key):
			finalActions[key.id] = change.TableAction{Table: key.id, LacksRows: true}
		default:
			return true
		}
		return false
	}
	for _, block := range p.blocks {
		switch {
		case p.superseded.containsRun(block.pendingKey):
		case block.installation != nil:
			action := *block.installation
			action.LacksRows = hasOverflow[block.pendingKey]
			addAction(action)
		case block.workerRows != nil:
			originals := map[change.TableID]change.TableID{}
			for _, tally := range block.workerRows.tallies {
				if key := p.stream.getRemainderKey(tally.Table.ID); planRows(key) {
					originals[tally.Table.ID] = key.id
				}
			}
			if len(originals) > 0 {
				applied = append(applied, p.stream.newRemainderReader(block, originals))
			}
		case planRows(block.pendingKey):
			applied = append(applied, p.newBlockReader(block))
		}
	}
	for id := range p.stream.router.tables {
		state := p.stream.router.getTable(id)
		if action, isNeeded := state.getInstallation(id); isNeeded {
			action.LacksRows = hasOverflow[pendingKey{id, state.rowRun, true}]
			finalActions[id] = action
		}
	}
	ids := slices.Sorted(maps.Keys(finalActions))
	if incomplete := slices.DeleteFunc(slices.Clone(ids), func(id change.TableID) bool { return !finalActions[id].LacksRows }); len(incomplete) > 0 {
		applied = append(applied, sync.OnceValues(func() ([]byte, error) { return p.stream.encodeSelection(incomplete) }))
	}
	for _, id := range ids {
		action := finalActions[id]
		action.CatchUpFrom = p.stream.position
		addAction(action)
	}
	return joinBlocks(applied)
}

func joinBlocks(readers []blockReader) commit.Blocks {
	if len(readers) == 0 {
		return nil
	}
	return func(yield func([]byte, error) bool) {
		for _, read := range readers {
			if !yield(read()) {
				return
			}
		}
	}
}
