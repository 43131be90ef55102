package schema

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// EndTruncatedCopy makes a table in Copying ready, because the primary has truncated it. It runs inside the apply transaction, and returns what Apply does.
//
// It leaves alone a table that is catching up or too slow for a commit, and one whose further rows the log may lack or have
// in an outdated format: that is possible if the present transaction has requested the copy, and with two of the reasons.
// A seed or RequestCopy can have replaced one of those while the truncating transaction was open. Then only a later transaction
// ends the copy, because that has locked the table after this one's commit.
func EndTruncatedCopy(ctx context.Context, store *pgx.Conn, id change.TableID, options Options, barrier change.Barrier) ([]change.TableID, error) {
	// A table that was refused for a row is copied again. An entry of ClassAbsent only makes Apply reconsider it.
	const isRefusedSQL = "SELECT EXISTS (SELECT FROM slipstream.table_state WHERE id = $1 AND is_selected AND state = 'unreplicated')"
	if isRefused, err := pgclient.QueryValue[bool](ctx, store, isRefusedSQL, uint32(id)); err != nil {
		return nil, err
	} else if isRefused {
		return Apply(ctx, store, description.EncodeEvents(description.EncodeEvent(description.ClassAbsent, uint32(id), nil)), options, barrier)
	}
	reasons, err := pgclient.QueryRows(ctx, store, pgx.RowTo[string], `SELECT reason FROM slipstream.table_state
		WHERE id = $1 AND is_leaf AND state = 'copying' AND reason <> ALL ($2) AND NOT starts_with(reason, $3) AND id <> ALL (coalesce($4::oid[], '{}'))
			AND age(xmin) > age(pg_current_xact_id()::xid)`,
		uint32(id), []string{busyReason, outdatedValuesReason, ErrSlowRows.Error()}, tablestate.CatchUpReasonPrefix, options.AlwaysCopiedTables)
	if len(reasons) == 0 || strings.HasPrefix(reasons[0], PartitionViolationPrefix) { // That reason keeps the ancestors refused.
		return nil, err
	}
	if reasons[0] != truncatedReason && !slices.Contains(unloggedReasons, reasons[0]) {
		_, err := store.Exec(ctx, "UPDATE slipstream.table_state SET reason = $3 WHERE id = $1 AND reason = $2", uint32(id), reasons[0], truncatedReason)
		return nil, err
	}
	// ClassRewrite discards the copied rows before the missing indexes are built.
	return Apply(ctx, store, description.EncodeEvents(description.EncodeEvent(description.ClassRewrite, uint32(id), nil), description.EncodeEvent(description.ClassEmpty, uint32(id), nil)), options, barrier)
}
