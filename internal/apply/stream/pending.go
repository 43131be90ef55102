package stream

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
)

// copyFactor times Limits.MaxPendingChanges is the size from which pending rows that cannot be postponed are worse than a copy of their table.
const copyFactor = 4

// sparedDivisor gives the part of an exceeded limit that a commit still applies.
const sparedDivisor = 4

// pendingKey identifies pending rows that are applied or postponed together. It is zero for truncations, schema changes and actions.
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
}

// pendingWriter collects the pending changes of one chunk. It keeps its memory for the next.
type pendingWriter struct {
	blocks  []pendingBlock
	buffers [][]byte
	// openBlocks has the indexes of those since the latest catalog change.
	openBlocks map[pendingKey]int
}

func (w *pendingWriter) reset() {
	w.blocks, w.openBlocks = nil, map[pendingKey]int{}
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
	if index < 0 || len(w.openBlocks) > 0 {
		index = w.addBlock(pendingKey{})
		clear(w.openBlocks)
	}
	w.buffers[index] = append(w.buffers[index], encoded...)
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
func (w *pendingWriter) storeBlocks(routes Queue, sequence int, isAllPending bool) (_ []pendingBlock, err error) {
	for index := 0; index < len(w.blocks) && err == nil; index++ {
		block, encoded := &w.blocks[index], w.buffers[index]
		block.entry, block.sequence, block.weight = noEntry, sequence, max(block.weight, uint64(len(encoded))/bytesPerParallelChange)
		if !isAllPending || len(w.blocks) > 1 || block.id == 0 {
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
}

type treatment struct {
	firstBlock int
	// lastWeight is that of the rows which could be postponed, and earlierWeight that of the others.
	earlierWeight, lastWeight uint64
	isPostponed, isCopied     bool
}

func (k pendingKey) getGeneration() pendingKey {
	return pendingKey{id: k.id, rowRun: rowRun{generation: k.generation}}
}

// isLast reports whether rows have the definition that their table has after the commit.
func (p *pendingPlan) isLast(key pendingKey) bool {
	state := p.stream.router.getTable(key.id)
	return state.rowRun == key.rowRun && !state.isLoading
}

func (s *Stream) planPending() *pendingPlan {
	p := &pendingPlan{stream: s, treatments: map[pendingKey]*treatment{}}
	for _, routed := range s.routes {
		p.blocks = append(p.blocks, routed.pending...)
	}
	for index, block := range p.blocks {
		if block.id == 0 || block.isOverflow {
			continue
		}
		key := block.getGeneration()
		if p.treatments[key] == nil {
			p.treatments[key] = &treatment{firstBlock: index}
		}
		if p.isLast(block.pendingKey) {
			p.treatments[key].lastWeight += block.weight
		} else {
			p.treatments[key].earlierWeight += block.weight
		}
	}
	if limit := s.shared.MaxPendingChanges; limit > 0 {
		p.omitLargest(copyFactor*limit, func(t *treatment) uint64 { return t.earlierWeight }, func(t *treatment) { t.isCopied, t.lastWeight = true, 0 })
		p.omitLargest(limit, func(t *treatment) uint64 { return t.lastWeight }, func(t *treatment) { t.isPostponed = true })
	}
	return p
}

// omitLargest does nothing unless the treatments together exceed limit. It then spares only the small ones: the others are typically partitions of one table.
func (p *pendingPlan) omitLargest(limit uint64, getWeight func(*treatment) uint64, omit func(*treatment)) {
	var sum uint64
	var largest []*treatment
	for _, next := range slices.SortedFunc(maps.Values(p.treatments), func(a, b *treatment) int {
		return cmp.Or(cmp.Compare(getWeight(a), getWeight(b)), cmp.Compare(a.firstBlock, b.firstBlock))
	}) {
		if sum += getWeight(next); sum > limit/sparedDivisor {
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

// listBlocks returns the fields of a Result.
func (p *pendingPlan) listBlocks() (pending, postponed commit.Blocks) {
	var applied, omitted []blockReader
	addAction := func(action change.TableAction) {
		applied = append(applied, func() ([]byte, error) { return action.Encode(), nil })
	}
	finalActions, isCopyRequested := map[change.TableID]change.TableAction{}, map[*treatment]bool{}
	for _, block := range p.blocks {
		switch planned := p.treatments[block.getGeneration()]; {
		case block.isOverflow:
			if p.isLast(block.pendingKey) {
				omitted = append(omitted, p.newBlockReader(block))
			}
		case planned != nil && planned.isCopied:
			if !isCopyRequested[planned] {
				addAction(change.TableAction{Table: block.id, LacksRows: true})
			}
			isCopyRequested[planned] = true
		case planned != nil && planned.isPostponed && p.isLast(block.pendingKey):
			omitted, finalActions[block.id] = append(omitted, p.newBlockReader(block)), change.TableAction{Table: block.id, LacksRows: true}
		default:
			applied = append(applied, p.newBlockReader(block))
		}
	}
	for id := range p.stream.router.tables {
		if action, isNeeded := new(p.stream.router.getTable(id)).getInstallation(id); isNeeded {
			finalActions[id] = action
		}
	}
	for _, id := range slices.Sorted(maps.Keys(finalActions)) {
		action := finalActions[id]
		action.CatchUpFrom = p.stream.position
		addAction(action)
	}
	return joinBlocks(applied), joinBlocks(omitted)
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
