package rowset

import "slipstream/internal/change"

// Tally counts row changes of one table, so that later measurements correct their weight.
type Tally struct {
	Table  *Table
	byKind [Delete + 1]struct{ rowCount, byteCount uint32 }
}

// AddChange counts an insert, an update or a delete.
func (t *Tally) AddChange(added *change.Change) {
	counts := &t.byKind[getCostKind(t.Table, added)]
	counts.rowCount, counts.byteCount = counts.rowCount+1, counts.byteCount+uint32(len(added.New))
}

// Measure returns the number of changes and their present weight.
func (t *Tally) Measure() (changeCount uint64, weight Weight) {
	for kind, counts := range t.byKind {
		changeCount += uint64(counts.rowCount)
		weight += t.Table.EstimateWeight(Kind(kind), int(counts.rowCount), int(counts.byteCount))
	}
	return changeCount, weight
}
