package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/store/integrity"
	"slipstream/internal/storefiles/clone"
)

// errSuspectClone means that the peer may have lost rows that no table copy restores.
var errSuspectClone = errors.New("the clone has a page of zeros that may have held rows")

// harmlessZeroPagesSQL says, for the store's own tables that have no index and grow often, that a zeroed page has lost nothing.
var harmlessZeroPagesSQL = map[string]string{
	"slipstream.progress":        "SELECT EXISTS (SELECT FROM slipstream.progress)",
	"slipstream.catalog_version": "SELECT EXISTS (SELECT FROM slipstream.catalog_version)",
}

// unusedShadowsSQL says that recovery installs no shadow table.
const unusedShadowsSQL = "SELECT NOT EXISTS (SELECT FROM slipstream.pending) AND NOT EXISTS (SELECT FROM slipstream.deferred_change)"

// checkZeroPages requests a copy from the primary of each table of a recovered clone whose peer's disk may have zeroed a page.
func (n *node) checkZeroPages(ctx context.Context, conn *pgx.Conn, zeroPages clone.RelationPages) error {
	unfilledIndexes, err := pgclient.QueryRows(ctx, conn, pgx.RowTo[uint32], "SELECT file FROM slipstream.unfilled_index")
	if err != nil {
		return err
	}
	// The backup's recovery has ended with a checkpoint, but that of a repeated start has not.
	if _, err := conn.Exec(ctx, "CHECKPOINT"); err != nil {
		return err
	}
	suspects, err := integrity.FindSuspectTables(ctx, conn, n.server.DataDirectory(), zeroPages, unfilledIndexes)
	if err != nil || len(suspects) == 0 {
		return err
	}
	tables, err := tablestate.LoadTables(ctx, conn)
	if err != nil {
		return err
	}
	isSuspect, restartsCopies := map[uint32]bool{}, false
	for _, suspect := range suspects {
		if slices.ContainsFunc(tables, func(table tablestate.Table) bool { return table.StoreOID == suspect.OID }) {
			isSuspect[suspect.OID] = true
			continue
		}
		sql := harmlessZeroPagesSQL[suspect.Schema+"."+suspect.Name]
		if suspect.Schema == "pg_slipstream" { // It has the shadow tables, and the side tables of copies.
			sql, restartsCopies = unusedShadowsSQL, true
		}
		var isHarmless bool
		if sql != "" {
			if isHarmless, err = pgclient.QueryValue[bool](ctx, conn, sql); err != nil {
				return err
			}
		}
		if !isHarmless {
			err := fmt.Errorf("%w, in table %s.%s", errSuspectClone, suspect.Schema, suspect.Name)
			n.recordDivergence(err)
			return err
		}
	}
	tables = slices.DeleteFunc(tables, func(table tablestate.Table) bool {
		return !isSuspect[table.StoreOID] && (!restartsCopies || table.State != tablestate.Copying || table.IsCatchingUp())
	})
	if len(tables) == 0 {
		return nil
	}
	n.logger.Warn("these tables of the clone have pages of zeros that may have held rows, and are copied from the primary", "tables", tablestate.FormatNames(tables))
	ids := make([]change.TableID, len(tables))
	for index, table := range tables {
		ids[index] = table.ID
	}
	// Nothing ends a prepared transaction of the peer before apply starts.
	if _, err := conn.Exec(ctx, "SET lock_timeout = '1s'; SET synchronous_commit = on"); err != nil {
		return err
	}
	if _, err = tablestate.RequestCopies(ctx, conn, tablestate.CopyRequest{Cause: tablestate.CauseZeroPages}, ids...); err != nil && n.isStoreRunning() && ctx.Err() == nil {
		err = errors.Join(errSuspectClone, err)
		n.recordDivergence(err)
	}
	return err
}
