package stream

import (
	"maps"
	"math"
	"slices"

	"slipstream/internal/apply/backlog"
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
	pending           []pendingBlock
	redirections      []redirection
	// table is one of the tables that workers write, for the status.
	table *rowset.Table
	// hasInheritedRows is set if an inherited prefix has some of the chunk's changes.
	hasInheritedRows bool
	cumulativeRoute
}

// cumulativeRoute describes a chunk together with all earlier ones.
type cumulativeRoute struct {
	// digest covers their surviving changes, and ordinalDigest those with an ordinal of package backlog.
	digest, ordinalDigest backlog.Digest
	// confirmedCount is the number of leading inherited prefixes whose digest they have had.
	confirmedCount int
	// isResumable is set if none has a pending row or a row of a shadow table. Segments can then hold all their rows.
	isResumable bool
	// rewriteEnd is the digest's ChangeCount after the latest one that is known to write a row for the second time, or zero.
	rewriteEnd uint64
}

func getLastRoute(routes []route) cumulativeRoute {
	if len(routes) == 0 {
		return cumulativeRoute{isResumable: true}
	}
	return routes[len(routes)-1].cumulativeRoute
}

func (r *route) hasPendingRows() bool {
	return slices.ContainsFunc(r.pending, func(block pendingBlock) bool { return block.id != 0 })
}

// redirection sends the rows of a table to a shadow table, from the change with offset on.
type redirection struct {
	offset           int
	original, shadow change.TableID
}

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
	// shadows is router.shadows after the latest task.
	shadows []Shadow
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
	s.checkInheritedTables()
	for id, first := range s.firstChunks {
		if previous[id] != s.shared.Catalog[id] {
			s.restartFrom(first)
		}
	}
}

// beginRouting returns nil if no chunk is ready to be routed.
func (s *Stream) beginRouting() *Task {
	isRoutable := func(sequence int) bool {
		return sequence < len(s.chunks) && !s.isHeldForReplay(sequence) && !s.isHeldForDeferral(sequence) && s.hasPassed(s.chunks[sequence].CatalogCommit)
	}
	if s.routeTask != nil || s.phase == Aborted || s.IsCandidate() {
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
		chunks: s.chunks[:end], earlierRoutes: s.routes, voided: s.voided.Intersect(rangeset.NewRange(s.getFirstIndex(first), s.getFirstIndex(end))),
		parallelStart: s.parallelStart, fallbacks: fallbacks{maps.Clone(s.failedTables), s.hasEqualKeys}, allowsShadows: s.shared.MaxPendingChanges > 0,
		inheritedPrefixes: s.inherited.Prefixes,
	}}
	return s.routeTask
}

func (s *Stream) finishRouting(task *Task) {
	s.routeTask, s.shadows = nil, s.router.shadows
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

// ListShadowNames returns every shadow table that the stream has created.
func (s *Stream) ListShadowNames() (names []string) {
	for _, shadow := range s.shadows {
		names = append(names, shadow.Name)
	}
	return names
}
