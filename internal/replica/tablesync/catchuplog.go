package tablesync

import (
	"context"
	"fmt"
	"slices"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// For a concurrent refresh of a materialized view, a log of the wal source has the rows, and one of pgoutput has a request
// to copy the view. Only the main engine acts on such a request, and a catch-up can read another relay's log than it does.

// refreshCheckingLog returns errCopyOutdated when the log lacks the rows of a concurrent refresh of one of tables.
type refreshCheckingLog struct {
	apply.Log
	tables []change.TableID
}

func (l refreshCheckingLog) Next(ctx context.Context) ([]change.Record, error) {
	records, err := l.Log.Next(ctx)
	for index := range records {
		if err := change.VisitChanges(records[index].Changes, l.checkChange); err != nil {
			return nil, err
		}
	}
	return records, err
}

func (l refreshCheckingLog) checkChange(c *change.Change) error {
	if c.Op != change.OpSchema {
		return nil
	}
	views, _ := description.ListConcurrentRefreshes(c.Payload)
	for _, view := range views {
		if slices.Contains(l.tables, view) {
			return fmt.Errorf("%w: the relay's log lacks the rows of a concurrent refresh of materialized view %d", errCopyOutdated, view)
		}
	}
	return nil
}
