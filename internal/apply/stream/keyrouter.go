package stream

import (
	"math/bits"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// A block of adjacent keys is about as large as a chunk. Workers that keep up with a mass update then take
// turns. With smaller blocks they all run at once, and contend for the WAL and for the index's upper pages.
const maxBlockBits, maxBlockBytes, maxBlockWeight = 12, 1 << 20, 1 << 14

// keyRouter maps keys to buckets: by the hash of their block, unless they are pinned.
type keyRouter struct {
	reader    *rowset.KeyReader
	blockBits map[change.TableID]uint8
	// pinned has rowset.Key.Exact as its key.
	pinned  map[uint64]bucket
	undoLog []pinUndo
	// vacated has at least the keys that the stream has deleted or changed. Of the keys that have no row, only
	// those and the pinned ones can have been written.
	vacated  bloomFilter
	rewrites rewriteDetector
}

// pinUndo reverts one change of keyRouter.pinned by the chunk with sequence.
type pinUndo struct {
	key       uint64
	sequence  int32
	previous  bucket
	wasPinned bool
}

func newKeyRouter() *keyRouter {
	return &keyRouter{reader: rowset.NewKeyReader(), blockBits: map[change.TableID]uint8{}, pinned: map[uint64]bucket{},
		rewrites: rewriteDetector{keys: map[uint64]struct{}{}}}
}

// selectTable precedes the changes of a table in the chunk current. The first such chunk decides the size of its blocks.
func (r *keyRouter) selectTable(id change.TableID, current chunk) {
	blockBits, isKnown := r.blockBits[id]
	if !isKnown {
		keyCount := min(maxBlockBytes*current.Len()/uint64(current.size), maxBlockWeight*current.Len()/uint64(current.weight))
		blockBits = uint8(min(bits.Len64(keyCount/2), maxBlockBits))
		r.blockBits[id] = blockBits
	}
	r.reader.SetBlockBits(blockBits)
}

// pinChange keeps the keys of a change that precedes the division in firstBucket.
func (r *keyRouter) pinChange(table *rowset.Table, written *change.Change) {
	if keys, isValid := r.reader.ReadKeys(table, written); isValid {
		r.pinned[keys.Old.Exact], r.pinned[keys.New.Exact] = firstBucket, firstBucket
	}
}

func (r *keyRouter) pinKey(key rowset.Key, target bucket, sequence int) {
	previous, wasPinned := r.pinned[key.Exact]
	r.pinned[key.Exact], r.undoLog = target, append(r.undoLog, pinUndo{key.Exact, int32(sequence), previous, wasPinned})
}

// rewindTo reverts the pins and the samples of the chunks from sequence on.
func (r *keyRouter) rewindTo(sequence int) {
	r.rewrites.rewindTo(sequence)
	for last := len(r.undoLog) - 1; last >= 0 && int(r.undoLog[last].sequence) >= sequence; last-- {
		if undo := r.undoLog[last]; undo.wasPinned {
			r.pinned[undo.key] = undo.previous
		} else {
			delete(r.pinned, undo.key)
		}
		r.undoLog = r.undoLog[:last]
	}
}

func (r *keyRouter) findBucket(key rowset.Key) (found bucket, isPinned bool) {
	if found, isPinned = r.pinned[key.Exact]; !isPinned {
		found = bucket(key.Block >> (64 - keyBucketBits))
	}
	return found, isPinned
}

func (r *keyRouter) routeChange(table *rowset.Table, next *change.Change, sequence int) destination {
	keys, isValid := r.reader.ReadKeys(table, next)
	if !isValid {
		return newDestination(firstBucket) // Its worker reports the error.
	}
	r.rewrites.observeChange(table, next.Op, keys, sequence)
	oldBucket, _ := r.findBucket(keys.Old)
	if len(table.Key) > 0 && (next.Op == change.OpDelete || keys.Old != keys.New) {
		r.vacated.addHash(keys.Old.Exact)
	}
	if keys.Old == keys.New {
		return newDestination(oldBucket)
	}
	newBucket, isPinned := r.findBucket(keys.New)
	if !keys.IsMove || oldBucket == newBucket {
		return destination{oldBucket, newBucket}
	}
	// Only the transaction of the old key can read the kept value, so the new key joins it.
	// That is impossible if the new key's own bucket may have written it, or another key with its hash.
	if isPinned || !r.reader.HasExactKeys(table) || r.vacated.mayContain(keys.New.Exact) {
		oldBucket = pendingBucket
		r.pinKey(keys.Old, oldBucket, sequence)
	}
	r.pinKey(keys.New, oldBucket, sequence)
	return newDestination(oldBucket)
}
