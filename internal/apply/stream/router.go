package stream

import (
	"bytes"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// ListRedefinedFunc returns the tables whose later row changes do not commute with the schema change in payload.
type ListRedefinedFunc func(payload []byte) ([]change.TableID, error)

// routeInput is the part of a stream's state that a Route task reads.
type routeInput struct {
	chunks        []chunk
	voided        rangeSet
	parallelStart int
	fallbacks
}

// router assigns each change a destination, in the stream's order. The surviving changes of
// one key go to one key bucket, except for a suffix of them that may go to pendingBucket.
type router struct {
	// end follows the last chunk that has influenced the state.
	end int
	// pendingTables has, for each table that the stream has truncated or redefined, the chunk of the first such change.
	pendingTables map[change.TableID]int
	// keys is nil before the chunks are divided by key.
	keys         *keyRouter
	destinations []byte
}

func newRouter() *router { return &router{pendingTables: map[change.TableID]int{}} }

// rewindTo forgets the chunks from sequence on.
func (r *router) rewindTo(sequence int) {
	if sequence >= r.end {
		return
	}
	r.end = sequence
	deleteChunksFrom(r.pendingTables, sequence)
	if r.keys != nil {
		r.keys.rewindTo(sequence)
	}
}

// RouteChunks does the work of a Route task.
func (t *Task) RouteChunks(listRedefined ListRedefinedFunc) (err error) {
	r := t.Stream.router
	r.rewindTo(t.first)
	if r.keys != nil {
		r.keys.reader.SetOptimistic(!t.hasEqualKeys)
	}
	t.firstChunks = map[change.TableID]int{}
	for sequence := t.first; sequence < t.end; sequence++ {
		r.end = sequence + 1
		if sequence < t.parallelStart {
			r.keys = nil
		} else if sequence == t.parallelStart {
			if r.keys, err = t.pinWrittenKeys(); err != nil {
				return err
			}
		}
		routed, err := t.routeChunk(sequence, listRedefined)
		if err != nil {
			return err
		}
		t.routes = append(t.routes, routed)
	}
	return nil
}

// pinWrittenKeys returns a keyRouter that keeps the keys of the chunks before parallelStart in firstBucket.
func (t *Task) pinWrittenKeys() (*keyRouter, error) {
	keys := newKeyRouter()
	keys.reader.SetOptimistic(!t.hasEqualKeys)
	for sequence := range t.parallelStart {
		if err := t.visitChunk(sequence, func(_ int, next *change.Change) error {
			if table := t.Catalog[next.Table]; table != nil && !next.ChangesCatalog() {
				keys.pinChange(table, next)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// visitChunk calls visit for each change of a chunk, with the number of those before it.
func (t *Task) visitChunk(sequence int, visit func(offset int, next *change.Change) error) error {
	encoded, err := t.Stream.storage.Changes.Read(sequence)
	if err != nil {
		return err
	}
	offset := -1
	return change.VisitChanges(encoded, func(next *change.Change) error {
		offset++
		return visit(offset, next)
	})
}

func (t *Task) routeChunk(sequence int, listRedefined ListRedefinedFunc) (route, error) {
	r, indexes := t.Stream.router, t.chunks[sequence].indexRange
	current := chunkRouter{router: r, task: t, sequence: sequence, listRedefined: listRedefined}
	routed, voided := route{destinationsEntry: noEntry, pendingEntry: noEntry}, t.voided.Intersect(indexes)
	if voided.CountMissing(indexes) == 0 {
		routed.uniform = newDestination(skippedBucket)
		return routed, nil
	}
	r.destinations = r.destinations[:0]
	err := t.visitChunk(sequence, func(offset int, next *change.Change) (err error) {
		target := newDestination(skippedBucket)
		if len(voided) == 0 || !voided.Contains(indexes.Start+uint64(offset)) {
			target, err = current.routeChange(next)
		}
		routed.buckets.addBucket(target.old)
		routed.buckets.addBucket(target.new)
		routed.uniform, r.destinations = target, append(r.destinations, byte(target.old), byte(target.new))
		return err
	})
	if routed.table = current.writtenTable; err != nil {
		return routed, err
	}
	if isUniform := bytes.HasPrefix(r.destinations, r.destinations[2:]); !isUniform {
		if routed.destinationsEntry, err = t.Stream.storage.Routes.Append(bytes.Clone(r.destinations)); err != nil {
			return routed, err
		}
	}
	if routed.isAllPending() || bytes.IndexByte(r.destinations, byte(pendingBucket)) < 0 {
		return routed, nil
	}
	var pending []byte
	if err := t.visitBuckets(sequence, routed, bucketRange{pendingBucket, pendingBucket + 1}, func(next *change.Change) error {
		pending = next.AppendTo(pending)
		return nil
	}); err != nil {
		return routed, err
	}
	routed.pendingEntry, err = t.Stream.storage.Routes.Append(pending)
	return routed, err
}

// visitBuckets calls visit for those changes of a chunk, or halves of them, that go to buckets.
func (t *Task) visitBuckets(sequence int, routed route, buckets bucketRange, visit func(*change.Change) error) (err error) {
	var destinations []byte
	if routed.destinationsEntry != noEntry {
		if destinations, err = t.Stream.storage.Routes.Read(routed.destinationsEntry); err != nil {
			return err
		}
	}
	return t.visitChunk(sequence, func(offset int, next *change.Change) error {
		target := routed.uniform
		if destinations != nil {
			target = destination{bucket(destinations[2*offset]), bucket(destinations[2*offset+1])}
		}
		switch hasOld, hasNew := buckets.hasBucket(target.old), buckets.hasBucket(target.new); {
		case hasOld && hasNew:
		case hasOld:
			*next, _ = rowset.SplitUpdate(next)
		case hasNew:
			_, *next = rowset.SplitUpdate(next)
		default:
			return nil
		}
		return visit(next)
	})
}

// chunkRouter routes the changes of one chunk.
type chunkRouter struct {
	*router
	task          *Task
	sequence      int
	listRedefined ListRedefinedFunc
	// recent caches the table of the previous row change.
	recent       *tableRoute
	writtenTable *rowset.Table
}

// tableRoute is the treatment of one table's rows. Workers write them if table is set, and otherwise they go to bucket.
type tableRoute struct {
	id     change.TableID
	table  *rowset.Table
	bucket bucket
}

func (c *chunkRouter) routeChange(next *change.Change) (destination, error) {
	if next.ChangesCatalog() {
		c.recent = nil
		return newDestination(pendingBucket), c.routeCatalogChange(next)
	}
	if c.recent == nil {
		c.recent = new(c.routeTable(next.Table))
	} else if c.recent.id != next.Table {
		*c.recent = c.routeTable(next.Table)
	}
	if c.recent.table == nil || c.keys == nil {
		return newDestination(c.recent.bucket), nil
	}
	return c.keys.routeChange(c.recent.table, next, c.sequence), nil
}

func (c *chunkRouter) routeTable(id change.TableID) tableRoute {
	failedChunk, hasFailed := c.task.failedTables[id]
	if _, isPending := c.pendingTables[id]; isPending || hasFailed && c.sequence >= failedChunk {
		return tableRoute{id: id, bucket: pendingBucket}
	}
	if _, isKnown := c.task.firstChunks[id]; !isKnown {
		c.task.firstChunks[id] = c.sequence
	}
	table := c.task.Catalog[id]
	if table == nil {
		return tableRoute{id: id, bucket: skippedBucket}
	}
	if c.writtenTable = table; c.keys != nil {
		c.keys.selectTable(id, c.task.chunks[c.sequence])
	}
	return tableRoute{id, table, firstBucket}
}

// routeCatalogChange makes the later rows of the tables that a truncation or a schema change concerns pending, as it is itself.
func (c *chunkRouter) routeCatalogChange(next *change.Change) (err error) {
	ids := []change.TableID{next.Table}
	if next.Op == change.OpSchema {
		ids, err = c.listRedefined(next.Payload)
	}
	for _, id := range ids {
		if _, isPending := c.pendingTables[id]; !isPending {
			c.pendingTables[id] = c.sequence
		}
	}
	return err
}
