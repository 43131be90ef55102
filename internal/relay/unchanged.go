package relay

import (
	"context"
	"slices"

	"slipstream/internal/change"
)

// ListUnchangedTables returns those of tables that no commit with a position in (after, through] can have changed.
// A schema change or a stream commit in that range counts as a change of every table. The primary must have reached through.
func (c ClientConfig) ListUnchangedTables(ctx context.Context, history change.History, after, through change.Position, tables []change.TableID) ([]change.TableID, error) {
	c.OnFresh = nil
	subscription := Subscribe(c, history, after)
	defer subscription.Close()
	subscription.RequestHeartbeat(0, true) // It supplies a commit after through.
	tables = slices.Clone(tables)
	for {
		records, err := subscription.Next(ctx)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			switch {
			case record.Kind == change.KindReset && record.History != history:
				return nil, change.ErrHistory
			case !record.IsCommit():
				continue
			case record.Position > through:
				return tables, nil
			case record.Kind == change.KindStreamCommit:
				return nil, nil
			}
			var decoded change.Change
			for rest := record.Changes; len(rest) > 0; {
				if rest, err = decoded.Decode(rest); err != nil {
					return nil, err
				}
				tables = slices.DeleteFunc(tables, func(table change.TableID) bool { return decoded.Op == change.OpSchema || table == decoded.Table })
			}
			if len(tables) == 0 {
				return nil, nil
			}
		}
	}
}
