package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// EndTruncatedCopy follows a tablestate.Truncation of a table that is not ready. It runs inside the apply transaction,
// and returns what Apply does.
func EndTruncatedCopy(ctx context.Context, store *pgx.Conn, id change.TableID, options Options, barrier change.Barrier) ([]change.TableID, error) {
	applyEvents := func(classes ...description.Class) ([]change.TableID, error) {
		var events []string
		for _, class := range classes {
			events = append(events, description.EncodeEvent(class, uint32(id), nil))
		}
		return Apply(ctx, store, description.EncodeEvents(events...), options, barrier)
	}
	type statusRow struct {
		State                        tablestate.State
		Cause                        tablestate.Cause
		IsSelected, FollowsOwnChange bool
	}
	rows, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[statusRow], `
		SELECT state, cause, is_selected, CASE state WHEN 'copying' THEN age(xmin) <= age(pg_current_xact_id()::xid) ELSE false END
		FROM slipstream.table_state WHERE id = $1`, uint32(id))
	if len(rows) == 0 {
		return nil, err
	}
	old, truncation := tablestate.Status{State: rows[0].State, Cause: rows[0].Cause}, tablestate.Truncation{FollowsOwnChange: rows[0].FollowsOwnChange}
	switch next := tablestate.Next(old, truncation); {
	case old.State == tablestate.Unreplicated && rows[0].IsSelected:
		// A table that was refused for a row is copied again. An entry of ClassAbsent only makes Apply reconsider it.
		return applyEvents(description.ClassAbsent)
	case next == old || slices.Contains(options.AlwaysCopiedTables, id):
		return nil, nil
	case next.State == tablestate.Ready: // ClassRewrite discards the copied rows before the missing indexes are built.
		return applyEvents(description.ClassRewrite, description.ClassEmpty)
	}
	_, err = tablestate.Record(ctx, store, truncation, id)
	return nil, err
}
