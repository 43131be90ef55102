package tablestate

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

// LockedTable is a row of slipstream.table_state that the present transaction has locked.
type LockedTable struct {
	ID       change.TableID
	StoreOID uint32
	IsLeaf   bool
	Status
}

// LockTables returns those of the tables that the store has.
func LockTables(ctx context.Context, store *pgx.Conn, ids ...change.TableID) ([]LockedTable, error) {
	return pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[LockedTable], `
		SELECT id::bigint, store_oid, is_leaf, state, cause, catch_up_from, reason, generation
		FROM slipstream.table_state WHERE id = ANY ($1) ORDER BY id FOR UPDATE`, ids)
}

// Record stores the statuses that follow event, and returns the tables whose status has changed. It ignores a table that is unknown
// or no leaf. From its commit on, no snapshot of an earlier generation can plan a read of those tables.
func Record(ctx context.Context, store *pgx.Conn, event Event, ids ...change.TableID) (changed []LockedTable, err error) {
	err = runInTransaction(ctx, store, func() error {
		tables, err := LockTables(ctx, store, ids...)
		var batch pgx.Batch
		for _, table := range tables {
			next := Next(table.Status, event)
			if !table.IsLeaf || next == table.Status {
				continue
			}
			batch.Queue("UPDATE slipstream.table_state SET (state, cause, catch_up_from, reason, generation) = ($2, $3, $4, $5, $6) WHERE id = $1",
				uint32(table.ID), next.State, next.Cause, int64(next.CatchUpFrom), next.Reason, next.Generation)
			if next.Generation != table.Generation {
				batch.Queue("SELECT slipstream.install_guard($1, $2)", table.StoreOID, next.Generation)
			}
			table.Status = next
			changed = append(changed, table)
		}
		if len(changed) == 0 {
			return err
		}
		return store.SendBatch(ctx, &batch).Close()
	})
	if err != nil {
		return nil, fmt.Errorf("record a %T of tables %d: %w", event, ids, err)
	}
	return changed, nil
}

func runInTransaction(ctx context.Context, store *pgx.Conn, run func() error) error {
	if store.PgConn().TxStatus() != 'I' {
		return run()
	}
	return pgx.BeginFunc(ctx, store, func(pgx.Tx) error { return run() })
}

// RequestCopy is RequestCopies for one table.
func RequestCopy(ctx context.Context, store *pgx.Conn, id change.TableID, cause Cause, detail string) error {
	_, err := RequestCopies(ctx, store, CopyRequest{cause, detail}, id)
	return err
}

// RequestCopies is Record for a CopyRequest or a CatchUpRequest. Beside apply, it must be the last step of its transaction.
func RequestCopies(ctx context.Context, store *pgx.Conn, request Event, ids ...change.TableID) (requested []LockedTable, err error) {
	err = runInTransaction(ctx, store, func() error {
		if requested, err = Record(ctx, store, request, ids...); len(requested) == 0 {
			return err
		}
		storeOIDs := make([]uint32, len(requested))
		for index, table := range requested {
			storeOIDs[index] = table.StoreOID
		}
		// This tells the gateway of an unreadable partition. A wait for apply's lock could deadlock.
		_, err = store.Exec(ctx, `UPDATE slipstream.catalog_version SET version = version + 1 WHERE CASE
			WHEN EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ANY ($1))
			THEN EXISTS (SELECT FROM slipstream.catalog_version FOR UPDATE SKIP LOCKED) END`, storeOIDs)
		return err
	})
	return requested, err
}

// ErrOutdatedCopy is wrapped by MarkReady if the table has changed since its copy began.
var ErrOutdatedCopy = errors.New("the copy is outdated")

// MarkReady moves a table from Copying to Ready. Snapshots that do not include its commit
// still refuse to read the table, so it needs no barrier.
func MarkReady(ctx context.Context, store *pgx.Conn, id change.TableID, generation int64) error {
	changed, err := Record(ctx, store, CopyCompletion{generation}, id)
	if err == nil && len(changed) == 0 {
		return fmt.Errorf("mark generation %d of table %d as ready: %w", generation, id, ErrOutdatedCopy)
	}
	return err
}
