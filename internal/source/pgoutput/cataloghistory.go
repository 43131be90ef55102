package pgoutput

import (
	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// maxHistoryTables bounds the memory of a catalogHistory.
const maxHistoryTables = 100_000

// catalogHistory holds, for each part of a schema.Impact, the LSN of the latest commit record that had it, or 0.
type catalogHistory struct {
	latest, rowTypes, userTypes, unbounded change.Position
	tables                                 map[change.TableID]change.Position
}

// newCatalogHistory returns a history in which any change can have committed before position.
func newCatalogHistory(position change.Position) *catalogHistory {
	return &catalogHistory{latest: position, unbounded: position}
}

func (h *catalogHistory) addImpact(commitLSN change.Position, impact description.Impact) {
	h.latest = commitLSN
	if impact.ChangesRowTypes {
		h.rowTypes = commitLSN
	}
	if impact.ChangesUserTypes {
		h.userTypes = commitLSN
	}
	if impact.IsUnbounded {
		h.unbounded = commitLSN
	}
	for _, table := range impact.Tables {
		h.setTable(table, commitLSN)
	}
	if len(h.tables) > maxHistoryTables {
		*h = *newCatalogHistory(commitLSN)
	}
}

// addCommitsAfter adds the commits of other whose LSN is greater than lsn.
func (h *catalogHistory) addCommitsAfter(other *catalogHistory, lsn change.Position) {
	merge := func(target *change.Position, commitLSN change.Position) {
		if commitLSN > lsn {
			*target = commitLSN
		}
	}
	merge(&h.latest, other.latest)
	merge(&h.rowTypes, other.rowTypes)
	merge(&h.userTypes, other.userTypes)
	merge(&h.unbounded, other.unbounded)
	for table, commitLSN := range other.tables {
		if commitLSN > lsn {
			h.setTable(table, commitLSN)
		}
	}
}

func (h *catalogHistory) setTable(table change.TableID, commitLSN change.Position) {
	if h.tables == nil {
		h.tables = map[change.TableID]change.Position{}
	}
	h.tables[table] = commitLSN
}
