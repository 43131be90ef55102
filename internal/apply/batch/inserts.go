package batch

import (
	"cmp"
	"slices"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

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
			inserts = append(inserts, commit.EarlyInsert{Table: operation.Table, Rows: operation.Rows, Position: position})
		} else {
			remaining = append(remaining, operation)
		}
	}
	return remaining, inserts
}

// DistributeInserts returns the inserts of at most sessionCount sessions. Sessions that append to one table wait
// for each other's page locks, so they share a table only if each gets minSharedRows of it. A table tends to
// get the same session in each batch, whose backend has the table's pages mapped and cached.
func DistributeInserts(inserts []commit.EarlyInsert, sessionCount, minSharedRows int) (sessions [][]commit.EarlyInsert) {
	slices.SortStableFunc(inserts, func(a, b commit.EarlyInsert) int { return cmp.Compare(a.Table.ID, b.Table.ID) })
	tableRowCounts, totalCount := map[*rowset.Table]int{}, 0
	for _, insert := range inserts {
		tableRowCounts[insert.Table] += len(insert.Rows)
		totalCount += len(insert.Rows)
	}
	// The rows form one sequence, of which each session owns an equal range. A piece goes to the owner of its middle.
	var table *rowset.Table
	var offset, pieceEnd, pieceSize, tableEnd int
	owner := -1
	for _, insert := range inserts {
		if insert.Table != table {
			rowCount := tableRowCounts[insert.Table]
			pieceCount := max(min(rowCount/minSharedRows, rowCount*sessionCount/totalCount), 1)
			table, tableEnd, pieceSize = insert.Table, offset+rowCount, (rowCount+pieceCount-1)/pieceCount
		}
		for rows := insert.Rows; len(rows) > 0; {
			if offset == pieceEnd {
				pieceEnd = min(offset+pieceSize, tableEnd)
				if next := (offset + pieceEnd) * sessionCount / (2 * totalCount); next != owner {
					owner, sessions = next, append(sessions, nil)
				}
			}
			count := min(len(rows), pieceEnd-offset)
			insert.Rows, rows, offset = rows[:count], rows[count:], offset+count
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
