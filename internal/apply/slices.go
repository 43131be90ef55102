package apply

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

// applySlices divides a batch into consecutive slices, one per session of sliceLanes, and moves
// their independent inserts to insertLanes, which commit them at once. Meanwhile all slices write the
// other rows that no earlier slice writes. Then each in turn writes its remaining rows and commits.
// No commit waits for the disk.
func (e *Engine) applySlices(ctx context.Context, sliceLanes, insertLanes []Session, divided batch) error {
	type slice struct {
		decision          Decision
		dependent         []rowset.Operation
		independentResult <-chan error
	}
	var group sync.WaitGroup
	defer group.Wait()
	start := func(run func() error) <-chan error {
		result := make(chan error, 1)
		group.Go(func() { result <- run() })
		return result
	}

	e.dependencies.Reset(len(sliceLanes), divided.summary.ChangeCount)
	commits, started := divided.commits, make([]slice, len(sliceLanes))
	// Commits without changes may follow the last one with changes.
	commits[len(commits)-1].position = divided.position
	selectCommits := func(lane int) []smallCommit {
		return commits[len(commits)*lane/len(sliceLanes) : len(commits)*(lane+1)/len(sliceLanes)]
	}
	merged := make([][]rowset.Operation, len(sliceLanes))
	if err := runInParallel(len(sliceLanes), func(lane int) (err error) {
		merged[lane], err = e.mergeCommits(lane, selectCommits(lane), rowset.Whole)
		return err
	}); err != nil {
		return err
	}
	var inserts []EarlyInsert
	for lane, session := range sliceLanes {
		own := selectCommits(lane)
		position := own[len(own)-1].position
		independent, dependent := e.dependencies.SplitSlice(merged[lane])
		if len(insertLanes) > 0 {
			independent, inserts = extractInserts(independent, inserts, position)
		}
		independent = rotateTables(independent, lane, len(sliceLanes))
		started[lane] = slice{Decision{History: e.history, Position: position}, dependent, start(func() error { return session.Apply(ctx, independent) })}
	}

	var insertResults []<-chan error
	for lane, own := range distributeInserts(inserts, len(insertLanes), e.batchLimits.minSharedInserts) {
		insertResults = append(insertResults, start(func() error { return insertLanes[lane].CommitInserts(ctx, own) }))
	}
	for _, result := range insertResults {
		if err := <-result; err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterEarlyInserts)
	}
	for lane, session := range sliceLanes {
		if err := <-started[lane].independentResult; err != nil {
			return err
		}
		if err := session.Apply(ctx, started[lane].dependent); err != nil {
			return err
		}
		if err := session.Commit(ctx, started[lane].decision); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.AfterSlice)
	}
	return nil
}

// extractInserts moves inserts from the independent operations of the slice that ends at position to inserts.
// It leaves those of a keyless table, which have no key to be deleted by, and those that follow a
// delete from their table, which may free an equal key with other bytes.
func extractInserts(independent []rowset.Operation, inserts []EarlyInsert, position change.Position) (remaining []rowset.Operation, _ []EarlyInsert) {
	var deletedFrom *rowset.Table // A table's operations are adjacent, and its delete is the first.
	for _, operation := range independent {
		if operation.Kind == rowset.Delete {
			deletedFrom = operation.Table
		}
		if operation.Kind == rowset.Insert && len(operation.Table.Key) > 0 && operation.Table != deletedFrom {
			inserts = append(inserts, EarlyInsert{Table: operation.Table, Rows: operation.Rows, Position: position})
		} else {
			remaining = append(remaining, operation)
		}
	}
	return remaining, inserts
}

// distributeInserts returns the inserts of at most laneCount lanes. Sessions that append to one table wait
// for each other's page locks, so lanes share a table only if each gets minSharedRows of it. A table tends to
// get the same lane in each batch, whose backend has the table's pages mapped and cached.
func distributeInserts(inserts []EarlyInsert, laneCount, minSharedRows int) (lanes [][]EarlyInsert) {
	slices.SortStableFunc(inserts, func(a, b EarlyInsert) int { return cmp.Compare(a.Table.ID, b.Table.ID) })
	tableRowCounts, totalCount := map[*rowset.Table]int{}, 0
	for _, insert := range inserts {
		tableRowCounts[insert.Table] += len(insert.Rows)
		totalCount += len(insert.Rows)
	}
	// The rows form one sequence, of which each lane owns an equal range. A piece goes to the owner of its middle.
	var table *rowset.Table
	var offset, pieceEnd, pieceSize, tableEnd int
	owner := -1
	for _, insert := range inserts {
		if insert.Table != table {
			rowCount := tableRowCounts[insert.Table]
			pieceCount := max(min(rowCount/minSharedRows, rowCount*laneCount/totalCount), 1)
			table, tableEnd, pieceSize = insert.Table, offset+rowCount, (rowCount+pieceCount-1)/pieceCount
		}
		for rows := insert.Rows; len(rows) > 0; {
			if offset == pieceEnd {
				pieceEnd = min(offset+pieceSize, tableEnd)
				if next := (offset + pieceEnd) * laneCount / (2 * totalCount); next != owner {
					owner, lanes = next, append(lanes, nil)
				}
			}
			count := min(len(rows), pieceEnd-offset)
			insert.Rows, rows, offset = rows[:count], rows[count:], offset+count
			lanes[len(lanes)-1] = append(lanes[len(lanes)-1], insert)
		}
	}
	return lanes
}

// rotateTables lets each lane start at another table, because lanes that append to the same
// table wait for each other's page locks. It keeps the order of each table's operations.
func rotateTables(operations []rowset.Operation, lane, laneCount int) []rowset.Operation {
	start := len(operations) * lane / laneCount
	for start > 0 && operations[start-1].Table == operations[start].Table {
		start--
	}
	return slices.Concat(operations[start:], operations[:start])
}
