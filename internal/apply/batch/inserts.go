package batch

import (
	"cmp"
	"slices"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// pieceRounding lets a table have all sessions although others have a few rows.
const pieceRounding = 0.1

// ExtractInserts moves inserts from the independent operations of the slice that ends at position to inserts.
// It leaves those of a keyless table, which have no key to be deleted by, and those that follow a
// delete from their table, which may free an equal key with other bytes.
func ExtractInserts(independent []rowset.Operation, inserts []commit.EarlyInsert, position change.Position) (remaining []rowset.Operation, _ []commit.EarlyInsert) {
	var deletedFrom *rowset.Table // A table's operations are adjacent, and its delete is the first.
	for _, operation := range independent {
		if operation.Kind == rowset.Delete {
			deletedFrom = operation.Table
		}
		if operation.Kind == rowset.Insert && len(operation.Table.Key) > 0 && operation.Table != deletedFrom {
			inserts = append(inserts, commit.EarlyInsert{Table: operation.Table, Rows: operation.Rows, Position: position, IsRecurring: operation.IsRecurring})
		} else {
			remaining = append(remaining, operation)
		}
	}
	return remaining, inserts
}

// DistributeInserts returns the inserts of at most sessionCount sessions. Sessions that append to one table wait
// for each other's page locks, so they share a table only if each gets minSharedWeight of it. A table tends to
// get the same session in each batch, whose backend has the table's pages mapped and cached.
func DistributeInserts(inserts []commit.EarlyInsert, sessionCount int, minSharedWeight rowset.Weight) (sessions [][]commit.EarlyInsert) {
	slices.SortStableFunc(inserts, func(a, b commit.EarlyInsert) int { return cmp.Compare(a.Table.ID, b.Table.ID) })
	loads, totalWeight := map[*rowset.Table]rowset.TableLoad{}, rowset.Weight(0)
	for _, insert := range inserts {
		load, weight := loads[insert.Table], new(insert.GetOperation()).EstimateWeight()
		loads[insert.Table] = rowset.TableLoad{ChangeCount: load.ChangeCount + len(insert.Rows), Weight: load.Weight + weight}
		totalWeight += weight
	}
	// The rows form one sequence, of which each session owns an equal weight. A piece goes to the owner of its middle.
	var table *rowset.Table
	var offset, rowWeight rowset.Weight
	var pieceSize, pieceRemainder, tableRemainder int
	owner := -1
	for _, insert := range inserts {
		if load := loads[insert.Table]; insert.Table != table {
			pieceCount := max(int(min(load.Weight/minSharedWeight, load.Weight/totalWeight*rowset.Weight(sessionCount)+pieceRounding)), 1)
			table, tableRemainder, pieceSize = insert.Table, load.ChangeCount, (load.ChangeCount+pieceCount-1)/pieceCount
			rowWeight = load.Weight / rowset.Weight(load.ChangeCount)
		}
		for rows := insert.Rows; len(rows) > 0; {
			if pieceRemainder == 0 {
				pieceRemainder = min(pieceSize, tableRemainder)
				pieceWeight := rowWeight * rowset.Weight(pieceRemainder)
				if next := min(int((offset+pieceWeight/2)*rowset.Weight(sessionCount)/totalWeight), sessionCount-1); next != owner {
					owner, sessions = next, append(sessions, nil)
				}
				offset, tableRemainder = offset+pieceWeight, tableRemainder-pieceRemainder
			}
			count := min(len(rows), pieceRemainder)
			insert.Rows, rows, pieceRemainder = rows[:count], rows[count:], pieceRemainder-count
			sessions[len(sessions)-1] = append(sessions[len(sessions)-1], insert)
		}
	}
	return sessions
}

// RotateTables lets each session start at another table, because sessions that append to the same
// table wait for each other's page locks. It keeps the order of each table's operations.
func RotateTables(operations []rowset.Operation, session, sessionCount int) []rowset.Operation {
	start := len(operations) * session / sessionCount
	for start > 0 && operations[start-1].Table == operations[start].Table {
		start--
	}
	return slices.Concat(operations[start:], operations[:start])
}
