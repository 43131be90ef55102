package tablesync

import (
	"context"
	"fmt"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// copyRequestCheckingLog returns errCopyOutdated at a request to copy one of tables. Only the main engine acts on
// such a request, and it can read the log of another relay, which has rows instead.
type copyRequestCheckingLog struct {
	apply.Log
	tables []change.TableID
}

func (l copyRequestCheckingLog) Next(ctx context.Context) ([]change.Record, error) {
	records, err := l.Log.Next(ctx)
	for index := range records {
		if err := change.VisitChanges(records[index].Changes, l.checkChange); err != nil {
			return nil, err
		}
	}
	return records, err
}

func (l copyRequestCheckingLog) checkChange(c *change.Change) error {
	if c.Op == change.OpSchema && description.RequestsCopy(c.Payload, l.tables) {
		return fmt.Errorf("%w: the relay's log has a request to copy one of the tables %d", errCopyOutdated, l.tables)
	}
	return nil
}
