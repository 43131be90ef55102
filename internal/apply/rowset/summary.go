package rowset

import "slipstream/internal/change"

// Summary says how a sequence of changes can be applied.
type Summary struct {
	ChangeCount int
	// Weight includes the other two.
	Weight, InsertWeight, unmeasuredWeight Weight
	// ChangesCatalog is set by a schema change or a truncation, which a Builder does not accept.
	ChangesCatalog bool
	// NeedsWhole is set by an update that may change a key while it keeps an out-of-line value.
	// Only the connection that owns the old key can read that value, so a Builder needs the Whole partition.
	NeedsWhole bool
	// VacatesAmbiguousKeys is a hint that partitions cannot use all key columns of some table.
	VacatesAmbiguousKeys bool
	// vacatingTables has at least the tables in which a change may delete or change a key.
	vacatingTables tableFilter
	// bulkTables has at least those with minBulkChanges consecutive changes in one call of Add.
	bulkTables tableFilter
}

const minBulkChanges = 4096

// tableFilter is a set of tables with false positives.
type tableFilter uint64

func newTableFilter(id change.TableID) tableFilter {
	return 1 << (uint64(id) * fibonacciMultiplier >> 58)
}

// newKeyHasher returns a hasher for the changes of one table. As long as none vacates a key, equal keys have equal bytes.
func (s *Summary) newKeyHasher(id change.TableID, ignoredBits uint8) keyHasher {
	return keyHasher{multiplier: columnMultiplier, ignoredBits: ignoredBits, isOptimistic: s.vacatingTables&newTableFilter(id) == 0}
}

// Merge extends the summary with that of further changes.
func (s *Summary) Merge(other Summary) {
	s.ChangeCount, s.Weight, s.InsertWeight = s.ChangeCount+other.ChangeCount, s.Weight+other.Weight, s.InsertWeight+other.InsertWeight
	s.unmeasuredWeight, s.bulkTables = s.unmeasuredWeight+other.unmeasuredWeight, s.bulkTables|other.bulkTables
	s.ChangesCatalog, s.NeedsWhole = s.ChangesCatalog || other.ChangesCatalog, s.NeedsWhole || other.NeedsWhole
	s.VacatesAmbiguousKeys, s.vacatingTables = s.VacatesAmbiguousKeys || other.VacatesAmbiguousKeys, s.vacatingTables|other.vacatingTables
}

// EstimateChangeWeight returns the weight of a change of table, which is nil if the catalog lacks it.
func EstimateChangeWeight(table *Table, changed *change.Change) Weight {
	if table == nil {
		return 1
	}
	return table.EstimateWeight(getCostKind(table, changed), 1, len(changed.New))
}

// EstimateWorstChangeWeight is EstimateChangeWeight with the suspicion that a table which has not been written yet has a slow index.
func EstimateWorstChangeWeight(table *Table, changed *change.Change) Weight {
	if table.costs[getCostKind(table, changed)].isUnknown() {
		return unmeasuredFactor * EstimateChangeWeight(table, changed)
	}
	return EstimateChangeWeight(table, changed)
}

func getCostKind(table *Table, changed *change.Change) Kind {
	switch {
	case changed.Op == change.OpInsert:
		return Insert
	case changed.Op == change.OpDelete || len(table.Key) == 0:
		return Delete
	}
	return Update
}

// HasBulkChanges is a hint that one of the transactions has written many rows of a table.
func (s *Summary) HasBulkChanges(id change.TableID) bool { return s.bulkTables&newTableFilter(id) != 0 }

// HasUnmeasuredChanges reports whether Weight rests on no measurement for some change.
func (s *Summary) HasUnmeasuredChanges() bool { return s.unmeasuredWeight > 0 }

// GetUnmeasuredWeight returns the part of Weight that rests on no measurement.
func (s *Summary) GetUnmeasuredWeight() Weight { return s.unmeasuredWeight }

// EstimateWorstWeight is Weight with the suspicion that a table which has not been written yet has a slow index.
func (s *Summary) EstimateWorstWeight() Weight {
	if s.unmeasuredWeight < minUnmeasuredWeight {
		return s.Weight
	}
	return s.Weight + (unmeasuredFactor-1)*s.unmeasuredWeight
}

// Add extends the summary with encoded changes. Only the weights and the hint depend on catalog, which may be outdated.
func (s *Summary) Add(encoded []byte, catalog Catalog) (err error) {
	var decoded change.Change
	var table *Table
	var tableID change.TableID
	var runLength int
	var oldValues, newValues []change.Value
	for len(encoded) > 0 {
		if encoded, err = decoded.Decode(encoded); err != nil {
			return err
		}
		if decoded.Table != tableID {
			table, tableID, runLength = catalog[decoded.Table], decoded.Table, 0
		}
		if runLength++; runLength == minBulkChanges {
			s.bulkTables |= newTableFilter(tableID)
		}
		weight := EstimateChangeWeight(table, &decoded)
		if s.ChangeCount, s.Weight = s.ChangeCount+1, s.Weight+weight; decoded.Op == change.OpInsert {
			s.InsertWeight += weight
		}
		if table != nil && table.costs[getCostKind(table, &decoded)].isUnknown() {
			s.unmeasuredWeight += weight
		}
		if decoded.ChangesCatalog() {
			s.ChangesCatalog = true
		}
		if len(decoded.Old) == 0 {
			continue
		}
		s.vacatingTables |= newTableFilter(tableID)
		if s.VacatesAmbiguousKeys = s.VacatesAmbiguousKeys || table != nil && table.HasAmbiguousKeys(); decoded.Op != change.OpUpdate {
			continue
		}
		if oldValues, err = decoded.Old.Split(oldValues[:0]); err != nil {
			return err
		}
		if newValues, err = decoded.New.Split(newValues[:0]); err != nil {
			return err
		}
		for index := range min(len(oldValues), len(newValues)) {
			if newValues[index].IsUnchanged() && oldValues[index].IsNull() {
				s.NeedsWhole = true
			}
		}
	}
	return nil
}
