package rowset

import (
	"bytes"

	"slipstream/internal/change"
)

// generatedValues are the stored generated columns of a change's tuples. Each is empty unless the source has sent it.
type generatedValues struct{ oldTuple, newTuple change.Tuple }

func splitGenerated(projection *change.Projection, added *change.Change) (*change.Change, generatedValues) {
	projected := projection.Apply(added)
	if projected == added {
		return added, generatedValues{}
	}
	generated := projection.SelectGenerated(added)
	return projected, generatedValues{generated.Old, generated.New}
}

// fillGenerated replaces the unchanged markers in later with the values of earlier. Both are empty or results of splitGenerated.
func fillGenerated(later, earlier change.Tuple) change.Tuple {
	if len(later) == 0 || len(earlier) == 0 {
		return later
	}
	values, _ := later.Split(nil)
	earlierValues, _ := earlier.Split(nil)
	return appendFilled(nil, values, earlierValues, func(change.Value) bool { return true })
}

// countCopy adds difference to the copies of a row of a keyless table. The store computes equal generated values for all of them.
func (c *tableChanges) countCopy(tuple, generated change.Tuple, difference int) error {
	row := c.findRow(tuple, false)
	if row.Count += difference; len(row.Generated) == 0 {
		row.Generated = generated
	} else if len(generated) > 0 && !bytes.Equal(generated, row.Generated) {
		return &TableError{c.id, change.UnverifiedRowError{Table: c.id}}
	}
	return nil
}
