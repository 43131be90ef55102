package apply

import (
	"context"
	"slices"
	"sync"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/crashpoint"
)

// applySlices divides a batch into consecutive slices, one per lane. All lanes at once write the
// rows that no earlier slice writes. Then each in turn writes its other rows and commits, so every
// commit leaves a prefix of the log in the store, and none waits for the disk.
func (e *Engine) applySlices(ctx context.Context, lanes []Session, commits []smallCommit) error {
	type slice struct {
		decision          Decision
		dependent         []rowset.Operation
		independentResult chan error
	}
	var group sync.WaitGroup
	defer group.Wait()
	e.dependencies.Reset()
	started := make([]slice, len(lanes))
	for lane, session := range lanes {
		own := commits[len(commits)*lane/len(lanes) : len(commits)*(lane+1)/len(lanes)]
		operations, err := e.mergeCommits(lane, own, rowset.Whole)
		if err != nil {
			return err
		}
		independent, dependent := e.dependencies.SplitSlice(operations)
		result := make(chan error, 1)
		started[lane] = slice{Decision{History: e.history, Position: own[len(own)-1].position}, dependent, result}
		group.Go(func() { result <- session.Apply(ctx, rotateTables(independent, lane, len(lanes))) })
	}
	for lane, session := range lanes {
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

// rotateTables lets each lane start at another table, because lanes that append to the same
// table wait for each other's page locks. It keeps the order of each table's operations.
func rotateTables(operations []rowset.Operation, lane, laneCount int) []rowset.Operation {
	start := len(operations) * lane / laneCount
	for start > 0 && operations[start-1].Table == operations[start].Table {
		start--
	}
	return slices.Concat(operations[start:], operations[:start])
}
