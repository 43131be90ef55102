package stream

import (
	"bytes"
	"slices"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// routeInput is the part of a stream's state that a Route task reads.
type routeInput struct {
	chunks []chunk
	// earlierRoutes are those of the chunks before the task's.
	earlierRoutes     []route
	voided            rangeSet
	parallelStart     int
	allowsShadows     bool
	inheritedPrefixes []Prefix
	fallbacks
}

// router assigns each change a destination, in the stream's order. The surviving changes of
// one key go to one key bucket, except for a suffix of them that may go to pendingBucket.
type router struct {
	// end follows the last chunk that has influenced the state.
	end int
	// tables has the states of each table that is not unaltered, and previews those of the catalog, oldest first.
	tables   map[change.TableID][]tableState
	previews []chunkPreview
	// shadows has every shadow table that the stream has created, in the order of their IDs. A rewind keeps them.
	shadows []Shadow
	// keys is nil before the chunks are divided by key.
	keys         *keyRouter
	destinations []byte
	pending      pendingWriter
}

type chunkPreview struct {
	sequence int
	preview  Preview
}

// Shadow is a table that receives the rows of another one until the commit.
type Shadow struct {
	*rowset.Table
	// overflowKey is that of the rows which it does not receive.
	overflowKey pendingKey
}

// findShadow returns nil for the ID of a replicated table.
func findShadow(shadows []Shadow, id change.TableID) *Shadow {
	if id < firstShadowID || int(id-firstShadowID) >= len(shadows) {
		return nil
	}
	return &shadows[id-firstShadowID]
}

func (r *router) getPreview() Preview {
	if len(r.previews) == 0 {
		return nil
	}
	return r.previews[len(r.previews)-1].preview
}

func newRouter() *router { return &router{tables: map[change.TableID][]tableState{}} }

// rewindTo forgets the chunks from sequence on.
func (r *router) rewindTo(sequence int) {
	if sequence >= r.end {
		return
	}
	r.end = sequence
	r.previews = slices.DeleteFunc(r.previews, func(later chunkPreview) bool { return later.sequence >= sequence })
	for id, history := range r.tables {
		if r.tables[id] = slices.DeleteFunc(history, func(later tableState) bool { return later.sequence >= sequence }); len(r.tables[id]) == 0 {
			delete(r.tables, id)
		}
	}
	if r.keys != nil {
		r.keys.rewindTo(sequence)
	}
}

// RouteChunks does the work of a Route task.
func (t *Task) RouteChunks(planner Planner) (err error) {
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
		routed, err := t.routeChunk(sequence, planner)
		if err != nil {
			return err
		}
		t.routes = append(t.routes, routed)
	}
	if r.keys != nil {
		r.keys.reader.ReleaseChanges()
	}
	return nil
}

// pinWrittenKeys returns a keyRouter that keeps the keys of the chunks before parallelStart in firstBucket.
func (t *Task) pinWrittenKeys() (*keyRouter, error) {
	keys := newKeyRouter()
	keys.reader.SetOptimistic(!t.hasEqualKeys)
	for sequence, routed := range slices.Concat(t.earlierRoutes, t.routes) {
		if err := t.Stream.storage.visitBuckets(sequence, routed, newBucketSet(allBuckets), func(_ int, next *change.Change) error {
			if table := t.findTable(next.Table); table != nil {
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
func (s Storage) visitChunk(sequence int, visit func(offset int, next *change.Change) error) error {
	encoded, err := s.Changes.Read(sequence)
	if err != nil {
		return err
	}
	return visitEncoded(encoded, visit)
}

func visitEncoded(encoded []byte, visit func(offset int, next *change.Change) error) error {
	offset := -1
	return change.VisitChanges(encoded, func(next *change.Change) error {
		offset++
		return visit(offset, next)
	})
}

func (t *Task) routeChunk(sequence int, planner Planner) (route, error) {
	r, indexes := t.Stream.router, t.chunks[sequence].indexRange
	c := chunkRouter{router: r, task: t, sequence: sequence, planner: planner, routed: route{destinationsEntry: noEntry, uniform: newDestination(skippedBucket)}}
	routed, voided := &c.routed, t.voided.Intersect(indexes)
	if routed.cumulativeRoute = getLastRoute(t.earlierRoutes); len(t.routes) > 0 {
		routed.cumulativeRoute = getLastRoute(t.routes)
	}
	if voided.CountMissing(indexes) == 0 {
		return *routed, nil
	}
	encoded, err := t.Stream.storage.Changes.Read(sequence)
	if err != nil {
		return *routed, err
	}
	if err := routed.ordinalDigest.AddChunk(encoded, indexes, excludeSchemaChanges(voided, t.chunks[sequence])); err != nil {
		return *routed, err
	}
	inheritedEnd, err := t.matchPrefixes(routed, encoded, indexes, voided)
	if routed.hasInheritedRows = inheritedEnd > indexes.Start; err != nil || inheritedEnd == indexes.End && !t.chunks[sequence].changesCatalog {
		return *routed, err
	}
	r.destinations = r.destinations[:0]
	r.pending.reset()
	err = visitEncoded(encoded, func(offset int, next *change.Change) (err error) {
		target := newDestination(skippedBucket)
		index := indexes.Start + uint64(offset)
		if c.offset = offset; (index >= inheritedEnd || next.ChangesCatalog()) && (len(voided) == 0 || !voided.Contains(index)) {
			target, err = c.routeChange(next)
		}
		routed.buckets.addBucket(target.old)
		routed.buckets.addBucket(target.new)
		routed.uniform, r.destinations = target, append(r.destinations, byte(target.old), byte(target.new))
		return err
	})
	if err != nil {
		return *routed, err
	}
	isUniform := bytes.HasPrefix(r.destinations, r.destinations[2:])
	if routed.pending, err = r.pending.storeBlocks(t.Stream.storage.Routes, sequence, isUniform && routed.uniform == newDestination(pendingBucket)); err == nil && !isUniform {
		routed.destinationsEntry, err = t.Stream.storage.Routes.Append(bytes.Clone(r.destinations))
	}
	if r.keys != nil && r.keys.rewrites.takeRewrite() {
		routed.rewriteEnd = routed.digest.ChangeCount
	}
	routed.isResumable = routed.isResumable && len(routed.redirections) == 0 && !routed.hasPendingRows()
	return *routed, err
}

// visitBuckets calls visit for those changes of a chunk, or halves of them, that go to buckets. A change for a shadow table has that table's ID.
func (s Storage) visitBuckets(sequence int, routed route, buckets bucketSet, visit func(offset int, next *change.Change) error) (err error) {
	var destinations []byte
	if routed.destinationsEntry != noEntry {
		if destinations, err = s.Routes.Read(routed.destinationsEntry); err != nil {
			return err
		}
	}
	return s.visitChunk(sequence, func(offset int, next *change.Change) error {
		target := routed.uniform
		if destinations != nil {
			target = destination{bucket(destinations[2*offset]), bucket(destinations[2*offset+1])}
		}
		if !backlog.NewParts(buckets.hasBucket(target.old), buckets.hasBucket(target.new)).Select(next) {
			return nil
		}
		for _, redirected := range slices.Backward(routed.redirections) {
			if redirected.original == next.Table && redirected.offset <= offset {
				next.Table = redirected.shadow
				break
			}
		}
		return visit(offset, next)
	})
}

// chunkRouter routes the changes of one chunk.
type chunkRouter struct {
	*router
	task             *Task
	planner          Planner
	sequence, offset int
	routed           route
	// recent caches the table of the previous row change, unless its id is zero.
	recent tableRoute
	// previewedChanges caches the results of previewChange by offset.
	previewedChanges map[int]previewedChange
}

func (c *chunkRouter) routeChange(next *change.Change) (target destination, err error) {
	if next.ChangesCatalog() {
		c.recent, err = tableRoute{}, c.routeCatalogChange(next)
		c.pending.addCatalogChange(next.AppendTo(nil))
		return newDestination(pendingBucket), err
	}
	if c.recent.id != next.Table || c.recent.takesOnlyInserts && next.Op != change.OpInsert {
		if c.recent, err = c.routeTable(next); err != nil {
			return target, err
		}
	}
	if target = newDestination(c.recent.bucket); c.recent.table != nil && c.keys != nil {
		target = c.keys.routeChange(c.recent.table, next, c.sequence)
	}
	if min(target.old, target.new) < keyBucketCount {
		c.pending.addWorkerRow(c.recent.table, c.offset, next)
	}
	if backlog.NewParts(target.old == pendingBucket, target.new == pendingBucket).Select(next) {
		c.addPendingRow(next)
	}
	return target, nil
}
