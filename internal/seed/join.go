package seed

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// deferLaterTables hides the tables whose rows are from after position, and returns the latest position of any such table, or 0.
func deferLaterTables(ctx context.Context, store *pgx.Conn, position change.Position) (latest change.Position, err error) {
	err = pgx.BeginFunc(ctx, store, func(pgx.Tx) error {
		ids, err := pgclient.QueryRows(ctx, store, pgx.RowTo[change.TableID], `SELECT id::bigint
			FROM slipstream.copy_progress p JOIN slipstream.table_state s USING (id) WHERE state = 'ready' AND position > $1`, int64(position))
		if err != nil {
			return err
		}
		if _, err := tablestate.RequestCopies(ctx, store, tablestate.CopyRequest{Cause: tablestate.CauseLaterSnapshot}, ids...); err != nil {
			return err
		}
		if _, err := store.Exec(ctx, `UPDATE slipstream.copy_progress p SET stage = 'waiting', generation = s.generation
			FROM slipstream.table_state s WHERE s.id = p.id AND p.id = ANY ($1)`, ids); err != nil {
			return err
		}
		return store.QueryRow(ctx, "SELECT coalesce(max(position), 0) FROM slipstream.copy_progress WHERE stage = $1", string(stageWaiting)).Scan(&latest)
	})
	return latest, err
}

// ListJoinPositions returns the positions, in ascending order, at which apply has to stop for JoinTables.
func ListJoinPositions(ctx context.Context, store *pgx.Conn) ([]change.Position, error) {
	return pgclient.QueryRows(ctx, store, pgx.RowTo[change.Position], "SELECT DISTINCT position FROM slipstream.copy_progress WHERE stage = 'waiting' ORDER BY 1")
}

// JoinTables makes the tables ready that a seed has copied at position. It requests a copy of those that a schema change since the seed's first
// snapshot has affected, and returns their number. store is in a transaction, and apply has committed exactly the log through position.
func JoinTables(ctx context.Context, store *pgx.Conn, position change.Position) (outdatedCount int, err error) {
	type waitingTable struct {
		ID         change.TableID
		Generation int64
		IsValid    bool
	}
	tables, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[waitingTable], `
		WITH p AS (DELETE FROM slipstream.copy_progress WHERE stage = 'waiting' AND position = $1 RETURNING *)
		SELECT id::bigint, s.generation, `+isRecordValidSQL+`
		FROM p JOIN slipstream.table_state s USING (id) WHERE cause = $2`, int64(position), tablestate.CauseLaterSnapshot)
	for _, table := range tables {
		if table.IsValid {
			err = tablestate.MarkReady(ctx, store, table.ID, table.Generation)
		} else {
			outdatedCount++
			err = tablestate.RequestCopy(ctx, store, table.ID, tablestate.CauseChangedDuringSeed, "")
		}
		if err != nil {
			break
		}
	}
	if err != nil {
		return 0, fmt.Errorf("join the tables that were copied at %s: %w", position, err)
	}
	return outdatedCount, nil
}
