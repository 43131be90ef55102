package replica

import (
	"context"
	"fmt"

	"slipstream/internal/apply"
	"slipstream/internal/change"
)

// seededLog is the log of a store whose definitions can show commits up to descriptionEnd. It fails if the
// history ends before that position, because no later record corrects a definition that a failover has lost.
type seededLog struct {
	source                   apply.Log
	history                  change.History
	position, descriptionEnd change.Position
}

func (l *seededLog) Next(ctx context.Context) ([]change.Record, error) {
	records, err := l.source.Next(ctx)
	for index := 0; index < len(records) && l.position < l.descriptionEnd; index++ {
		if record := &records[index]; record.IsCommit() {
			l.position = record.Position
		} else if record.Kind == change.KindReset && record.History != l.history {
			return nil, fmt.Errorf("%w: timeline %d ends after %s, but the seed has read definitions up to %s", change.ErrHistory, l.history.Timeline, l.position, l.descriptionEnd)
		}
	}
	return records, err
}
