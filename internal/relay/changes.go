package relay

import (
	"context"

	"slipstream/internal/change"
)

// VisitChanges calls visit for each change of the commits in (after, through], where both are positions of snapshots on history.
// It also visits changes that were rolled back or committed later, and can visit one repeatedly.
func (c ClientConfig) VisitChanges(ctx context.Context, history change.History, after, through change.Position, visit func(*change.Change) error) error {
	c.OnFresh, c.RequiredHistory, c.RequiredPosition = nil, history, through
	subscription := Subscribe(c, history, after)
	defer subscription.Close()
	subscription.RequestHeartbeat(0, true) // It supplies a commit after through.
	for {
		records, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		for index := range records {
			if records[index].IsCommit() && records[index].Position > through {
				return nil
			}
			if err := change.VisitChanges(records[index].Changes, visit); err != nil {
				return err
			}
		}
	}
}
