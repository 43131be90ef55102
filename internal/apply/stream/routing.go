package stream

import (
	"maps"
	"math"
	"slices"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

const (
	// never is a sequence number that no chunk reaches.
	never = math.MaxInt
	// noEntry stands for an entry of Storage.Routes that does not exist.
	noEntry = -1
)

// route says where the changes of one chunk go.
type route struct {
	buckets bucketSet
	// destinationsEntry has two bytes for each change. If it is noEntry, all changes have the destination uniform.
	destinationsEntry int
	uniform           destination
	// pendingEntry has the encoded changes of pendingBucket, unless there is none or that is the uniform destination.
	pendingEntry int
	// table is one of the tables that workers write, for the status.
	table *rowset.Table
}

func (r route) isAllPending() bool {
	return r.destinationsEntry == noEntry && r.uniform == newDestination(pendingBucket)
}

func (r route) hasPending() bool { return r.pendingEntry != noEntry || r.isAllPending() }

// routing is the part of a stream's state that concerns its routes.
type routing struct {
	// routes belong to a prefix of the chunks.
	routes []route
	// firstChunks has, for each table whose definition or absence the routes depend on, the first chunk that names it.
	firstChunks map[change.TableID]int
	// parallelStart is the first chunk that is divided by key, or never.
	parallelStart int
	fallbacks
	// routeTask is the running task, which alone uses router.
	routeTask *Task
	router    *router
}

func newRouting() routing {
	return routing{firstChunks: map[change.TableID]int{}, parallelStart: never, router: newRouter()}
}

// deleteChunksFrom removes the tables whose chunk is sequence or a later one.
func deleteChunksFrom(chunks map[change.TableID]int, sequence int) {
	maps.DeleteFunc(chunks, func(_ change.TableID, first int) bool { return first >= sequence })
}

func (r *routing) discardRoutes(sequence int) {
	if sequence < len(r.routes) {
		r.routes = r.routes[:sequence]
		deleteChunksFrom(r.firstChunks, sequence)
	}
	if r.routeTask != nil && sequence < r.routeTask.end {
		r.routeTask.isOutdated = true
	}
}

// CheckCatalog follows a replacement of Shared.Catalog. The stream restarts at its first change of a table
// whose definition differs, because it may have skipped that table's changes or used an outdated name.
func (s *Stream) CheckCatalog(previous rowset.Catalog) {
	for id, first := range s.firstChunks {
		if previous[id] != s.shared.Catalog[id] {
			s.restartFrom(first)
		}
	}
}

// beginRouting returns nil if no chunk is ready to be routed.
func (s *Stream) beginRouting() *Task {
	isRoutable := func(sequence int) bool {
		return sequence < len(s.chunks) && !s.isHeldForReplay(sequence) && s.hasPassed(s.chunks[sequence].CatalogCommit)
	}
	if s.routeTask != nil || s.phase == Aborted || !isRoutable(len(s.routes)) {
		return nil
	}
	if s.needsMoreWorkers() {
		s.addWorkers()
	}
	first, end := len(s.routes), len(s.routes)
	for end < first+maxRoutedChunks && isRoutable(end) {
		end++
	}
	if end == first {
		return nil
	}
	s.routeTask = &Task{Kind: Route, Stream: s, Catalog: s.shared.Catalog, first: first, end: end, routeInput: routeInput{
		chunks: s.chunks[:end], voided: s.voided.Intersect(rangeset.NewRange(s.getFirstIndex(first), s.getFirstIndex(end))),
		parallelStart: s.parallelStart, fallbacks: fallbacks{maps.Clone(s.failedTables), s.hasEqualKeys},
	}}
	return s.routeTask
}

func (s *Stream) finishRouting(task *Task) {
	s.routeTask = nil
	for id := range task.firstChunks {
		task.isOutdated = task.isOutdated || task.Catalog[id] != s.shared.Catalog[id]
	}
	if task.isOutdated {
		return
	}
	s.routes = append(s.routes, task.routes...)
	for id, first := range task.firstChunks {
		if _, isKnown := s.firstChunks[id]; !isKnown {
			s.firstChunks[id] = first
		}
	}
}

// addWorkers divides the chunks that the only worker has not begun. Its work so far, all of firstBucket, stays valid.
func (s *Stream) addWorkers() {
	first, count := s.workers[0], min(s.shared.WorkersPerStream, keyBucketCount)
	s.parallelStart = min(first.writtenEnd, len(s.routes))
	s.restartFrom(s.parallelStart)
	first.setBuckets(allBuckets.selectPart(0, count))
	for index := range s.segments {
		s.segments[index].buckets = first.buckets
	}
	for index := 1; index < count; index++ {
		s.workers = append(s.workers, s.newWorker(allBuckets.selectPart(index, count)))
	}
}

func (s *Stream) listPending() commit.Blocks {
	routes, storage := s.routes, s.storage
	if !slices.ContainsFunc(routes, route.hasPending) {
		return nil
	}
	return func(yield func([]byte, error) bool) {
		for sequence, routed := range routes {
			if routed.isAllPending() && !yield(storage.Changes.Read(sequence)) ||
				routed.pendingEntry != noEntry && !yield(storage.Routes.Read(routed.pendingEntry)) {
				return
			}
		}
	}
}
