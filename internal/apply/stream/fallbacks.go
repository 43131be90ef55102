package stream

import (
	"errors"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// fallbacks record which of the router's assumptions have turned out wrong. Either then causes a wait or an error, but never a wrong row.
type fallbacks struct {
	// failedTables has the chunk from which a table's rows are pending, because one may need
	// a schema change that lifts a constraint, or the commit of a segment.
	failedTables map[change.TableID]int
	// hasEqualKeys is set if two workers may have written keys that are equal although their bytes differ.
	hasEqualKeys bool
}

// fallBackAfterError reports whether another routing from the chunk sequence on may avoid a step's error, and if so restarts with it.
func (s *Stream) fallBackAfterError(sequence int, err error) bool {
	rejection, isRejection := errors.AsType[*rowset.TableError](err)
	if !isRejection {
		return false
	}
	if table := s.shared.Catalog[rejection.Table]; table != nil && table.HasAmbiguousKeys() && s.AssumeEqualKeys() {
		return true
	}
	if !s.ChangesCatalog() || !s.postponeTable(rejection.Table, sequence) {
		return false
	}
	s.shared.Logger.Info("postponing the rows of a table, because one fails ahead of its transaction's schema changes", "stream", s.ID, "error", err)
	return true
}

// postponeTable makes the rows of a table, or of a shadow table, pending from the chunk sequence on. It returns false if they are already.
func (s *Stream) postponeTable(id change.TableID, sequence int) bool {
	id = s.getRemainderKey(id).id
	if first, hasFailed := s.failedTables[id]; hasFailed && first <= sequence {
		return false
	}
	if s.failedTables == nil {
		s.failedTables = map[change.TableID]int{}
	}
	s.failedTables[id] = sequence
	s.restartFrom(sequence)
	return true
}

// mayHaveEqualKeys reports whether the routing may have separated two equal keys of a table.
func (s *Stream) mayHaveEqualKeys(id change.TableID) bool {
	table := s.shared.Catalog[id]
	return table != nil && table.HasAmbiguousKeys() && s.summary.VacatesAmbiguousKeys && s.parallelStart != never && !s.hasEqualKeys
}

// AssumeEqualKeys follows a possible conflict between two of the stream's workers. It reports whether the stream
// restarts with a routing that ignores the key columns whose equal values can differ in their bytes.
func (s *Stream) AssumeEqualKeys() bool {
	first := never
	for id, sequence := range s.firstChunks {
		if table := s.shared.Catalog[id]; table != nil && table.HasAmbiguousKeys() {
			first = min(first, sequence)
		}
	}
	if first == never || s.hasEqualKeys || s.parallelStart == never || s.phase == Deciding {
		return false
	}
	s.shared.Logger.Info("applying rows again, because their transaction may replace keys by equal ones with other bytes", "stream", s.ID)
	s.hasEqualKeys = true
	if s.ChangesCatalog() {
		first = 0 // The routing of shadow tables changes too, and firstChunks lacks them.
	}
	s.restartFrom(first)
	return true
}
