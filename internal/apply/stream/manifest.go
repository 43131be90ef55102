package stream

import (
	"maps"
	"slices"
	"sort"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

// Manifest is what another process needs to keep the segments of a stream. It can be outdated: nothing in it is trusted without a check.
type Manifest struct {
	ID       change.StreamID
	Prefixes []Prefix
	// Tables has at least those that the prefixes name.
	Tables map[change.TableID]TableVersion
	// EndIndex is the number of changes that the stream had. A replay of that many has the rollbacks within the prefixes.
	EndIndex uint64
}

// TableVersion tells the definitions of a table apart. It is zero for a table whose changes are skipped.
type TableVersion struct {
	IsApplied bool
	Layout    change.Layout
	Revision  int64
}

func newTableVersion(table *rowset.Table) TableVersion {
	if table == nil {
		return TableVersion{}
	}
	return TableVersion{true, table.Layout, table.Revision}
}

// ListSegmentIDs returns those of all prefixes.
func (m *Manifest) ListSegmentIDs() (ids []commit.PreparedID) {
	for _, prefix := range m.Prefixes {
		ids = append(ids, prefix.Segments...)
	}
	return ids
}

// GetManifest returns one without Prefixes if the stream has no work that another process could keep.
func (s *Stream) GetManifest() Manifest {
	manifest := Manifest{ID: s.ID, Prefixes: s.listPrefixes(), Tables: map[change.TableID]TableVersion{}, EndIndex: max(s.getEndIndex(), s.inherited.EndIndex)}
	for _, id := range slices.Concat(slices.Collect(maps.Keys(s.firstChunks)), slices.Collect(maps.Keys(s.inherited.Tables))) {
		manifest.Tables[id] = newTableVersion(s.shared.Catalog[id])
	}
	return manifest
}

// Inherit makes a new stream a candidate with the prefixes of an earlier process. kept has those of their segments that are still prepared.
func (s *Stream) Inherit(manifest Manifest, kept []commit.PreparedID) {
	s.inherited = manifest
	s.inherited.Prefixes = slices.Clone(manifest.Prefixes)
	completeCount := len(manifest.Prefixes)
	for index, prefix := range slices.Backward(manifest.Prefixes) {
		segments := slices.DeleteFunc(slices.Clone(prefix.Segments), func(id commit.PreparedID) bool { return !slices.Contains(kept, id) })
		if s.inherited.Prefixes[index].Segments = segments; len(segments) < len(prefix.Segments) {
			completeCount = index
		}
		s.shared.segmentCount += len(segments)
	}
	s.BeginReplay(s.shared.Committed)
	s.discardInherited(completeCount)
	s.checkInheritedTables()
}

func (s *Stream) checkInheritedTables() {
	for id, version := range s.inherited.Tables {
		if newTableVersion(s.shared.Catalog[id]) != version {
			s.discardInherited(0)
		}
	}
}

// discardInherited rolls back the inherited prefixes after the first keptCount. The workers then apply their changes.
func (s *Stream) discardInherited(keptCount int) {
	if keptCount >= len(s.inherited.Prefixes) {
		return
	}
	ids := (&Manifest{Prefixes: s.inherited.Prefixes[keptCount:]}).ListSegmentIDs()
	s.discarded, s.inherited.Prefixes = append(s.discarded, ids...), s.inherited.Prefixes[:keptCount]
	s.shared.discardedCount += len(ids)
	keptChangeCount := countChanges(s.inherited.Prefixes)
	s.restartFrom(sort.Search(len(s.routes), func(sequence int) bool { return s.routes[sequence].digest.ChangeCount > keptChangeCount }))
}

func countChanges(prefixes []Prefix) uint64 {
	if len(prefixes) == 0 {
		return 0
	}
	return prefixes[len(prefixes)-1].Digest.ChangeCount
}

// hasUnconfirmedPrefix reports whether the routed chunks lack the changes of an inherited prefix. No worker begins a step meanwhile.
func (s *Stream) hasUnconfirmedPrefix() bool {
	return getLastRoute(s.routes).confirmedCount < len(s.inherited.Prefixes)
}

// reviewInherited discards the unconfirmed prefixes once no further record of the replay can confirm them.
func (s *Stream) reviewInherited() {
	switch {
	case len(s.inherited.Prefixes) == 0:
	case !s.hasUnconfirmedPrefix():
		if !s.hasConfirmedPrefixes {
			s.shared.Logger.Info("resumed an open transaction after a restart", "stream", s.ID, "kept_changes", countChanges(s.inherited.Prefixes))
		}
		s.hasConfirmedPrefixes = true
	case s.getFirstIndex(len(s.routes)) > s.inherited.EndIndex || s.isFullyRouted() && (s.phase != Open || s.hasConfirmedPrefixes):
		s.discardInherited(getLastRoute(s.routes).confirmedCount)
	}
}

// matchPrefixes extends the digest of routed, which is still that of the previous chunk, and compares it with the inherited
// prefixes that end in this one. It returns the index from which the chunk's changes belong to no prefix.
func (t *Task) matchPrefixes(routed *route, encoded []byte, indexes indexRange, voided rangeSet) (inheritedEnd uint64, err error) {
	previous := routed.digest
	if err := routed.digest.AddChunk(encoded, indexes, voided); err != nil {
		return 0, err
	}
	// findEnd returns the index after the chunk's changes that are among the stream's first count surviving ones.
	findEnd := func(count uint64) uint64 {
		return indexes.Start + uint64(sort.Search(int(indexes.Len()), func(length int) bool {
			return previous.ChangeCount+voided.CountMissing(rangeset.NewRange(indexes.Start, indexes.Start+uint64(length))) >= count
		}))
	}
	for _, prefix := range t.inheritedPrefixes[min(routed.confirmedCount, len(t.inheritedPrefixes)):] {
		if prefix.Digest.ChangeCount < previous.ChangeCount || prefix.Digest.ChangeCount > routed.digest.ChangeCount {
			break
		}
		partial := previous
		omitted := slices.Clone(voided)
		omitted.Add(rangeset.NewRange(findEnd(prefix.Digest.ChangeCount), indexes.End))
		if err := partial.AddChunk(encoded, indexes, omitted); err != nil || partial != prefix.Digest {
			return findEnd(countChanges(t.inheritedPrefixes)), err
		}
		routed.confirmedCount++
	}
	return findEnd(countChanges(t.inheritedPrefixes)), nil
}
