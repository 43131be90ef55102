package rowset

import "slipstream/internal/change"

// Summary says how a sequence of changes can be applied.
type Summary struct {
	// ChangeCount includes InsertCount.
	ChangeCount, InsertCount int
	// ChangesCatalog is set by a schema change or a truncation, which a Builder does not accept.
	ChangesCatalog bool
	// NeedsWhole is set by an update that may change a key while it keeps an out-of-line value.
	// Only the connection that owns the old key can read that value, so a Builder needs the Whole partition.
	NeedsWhole bool
}

// Merge extends the summary with that of further changes.
func (s *Summary) Merge(other Summary) {
	s.ChangeCount, s.InsertCount = s.ChangeCount+other.ChangeCount, s.InsertCount+other.InsertCount
	s.ChangesCatalog, s.NeedsWhole = s.ChangesCatalog || other.ChangesCatalog, s.NeedsWhole || other.NeedsWhole
}

// Add extends the summary with encoded changes.
func (s *Summary) Add(encoded []byte) (err error) {
	var decoded change.Change
	var oldValues, newValues []change.Value
	for len(encoded) > 0 {
		if encoded, err = decoded.Decode(encoded); err != nil {
			return err
		}
		s.ChangeCount++
		if decoded.Op == change.OpInsert {
			s.InsertCount++
		}
		if decoded.ChangesCatalog() {
			s.ChangesCatalog = true
		}
		if decoded.Op != change.OpUpdate || len(decoded.Old) == 0 {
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
