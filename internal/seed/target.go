package seed

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// maxLockAttempts bounds the schema changes that one step of a copy outlasts.
const maxLockAttempts = 20

// copyTarget is the table of the store that a copy fills, with the session that has locked it.
type copyTarget struct {
	schema.RevisedTable
	conn *pgx.Conn
}

// lockTable calls use. On a live store it does so in a transaction, and only while the table still waits for this copy.
// Apply ends a session that blocks its schema change, so a transaction that cannot have committed is repeated on a new one.
func (l *loader) lockTable(ctx context.Context, store *pgx.Conn, table *scan.Table, use func(copyTarget) error) (err error) {
	if !l.isLive {
		return use(copyTarget{schema.RevisedTable{Table: table.Table}, store})
	}
	for attempt, canRepeat := 0, true; canRepeat && attempt < maxLockAttempts; attempt++ {
		runTransaction := func(conn *pgx.Conn) error {
			var isLocked, isCommitting bool
			err := pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
				target, err := lockRevisedTable(ctx, conn, table.Table)
				if isLocked = err == nil; isLocked {
					err = use(copyTarget{target, conn})
				}
				isCommitting = err == nil
				return err
			})
			canRepeat = ctx.Err() == nil && (conn.IsClosed() && !isCommitting || !isLocked && (errors.Is(err, errRenamed) || schema.IsOutdatedName(err)))
			return err
		}
		if canRepeat = false; store.IsClosed() {
			err = useStore(ctx, l.config, l.database, runTransaction)
		} else {
			err = runTransaction(store)
		}
	}
	if errors.Is(err, tablestate.ErrOutdatedCopy) {
		return scan.ErrTableChanged
	}
	return err
}

var errRenamed = errors.New("the table was renamed while its copy waited for its lock")

func lockRevisedTable(ctx context.Context, conn *pgx.Conn, noted tablestate.Table) (schema.RevisedTable, error) {
	named, err := schema.LoadRevisedTable(ctx, conn, noted)
	if err != nil {
		return named, err
	}
	if _, err := conn.Exec(ctx, "LOCK TABLE ONLY "+named.QualifiedName()+" IN ACCESS SHARE MODE"); err != nil {
		return named, err
	}
	// Apply truncates a table when it ends its copy, so the lock keeps the generation from changing.
	locked, err := schema.LoadRevisedTable(ctx, conn, noted)
	if err == nil && locked.Revision != named.Revision {
		err = errRenamed
	}
	return locked, err
}

// writeTable is lockTable for a write, which commits only if the table's name has not come to mean another table.
func (l *loader) writeTable(ctx context.Context, store *pgx.Conn, table *scan.Table, write func(copyTarget) error) error {
	return l.lockTable(ctx, store, table, func(target copyTarget) error {
		if err := write(target); err != nil || !l.isLive {
			return err
		}
		// The lock does not prevent a rename of the schema. A statement keeps a lock only on the table that it has written.
		var isWritten bool
		if err := target.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_locks
			WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation = $1 AND mode <> 'AccessShareLock')`, table.StoreOID).Scan(&isWritten); err != nil || isWritten {
			return err
		}
		return scan.ErrTableChanged
	})
}

// writeAtomically is writeTable, in a transaction unless a heap.Writer has the rows. They commit together with their checks and the table's record.
func (l *loader) writeAtomically(ctx context.Context, store *pgx.Conn, table *tableLoad, write func(copyTarget) error) error {
	if l.isLive || table.frozen != nil {
		return l.writeTable(ctx, store, table.Table, write)
	}
	return pgx.BeginFunc(ctx, store, func(pgx.Tx) error {
		return l.writeTable(ctx, store, table.Table, func(target copyTarget) error {
			if table.writesSideTable {
				target.Schema, target.Name = sideSchema, table.getSideTableName()
			}
			return write(target)
		})
	})
}

// appendAddedColumns extends the source's selectList, which has the columns of table, by the values of those that were added
// during the copy. The binary format of bytea is its content, so it can stand for any type.
func (t copyTarget) appendAddedColumns(selectList string, table *scan.Table, isBinary bool) (string, error) {
	for index := len(table.Columns); index < len(t.Columns); index++ {
		switch {
		case selectList == "" || index >= len(t.MissingValues) || t.MissingValues[index] != nil && !isBinary:
			return "", scan.ErrTableChanged
		case t.MissingValues[index] == nil:
			selectList += fmt.Sprintf(", NULL::bytea AS slipstream_added_%d", index)
		default:
			selectList += fmt.Sprintf(`, E'\\x%x'::bytea AS slipstream_added_%d`, t.MissingValues[index], index)
		}
	}
	return selectList, nil
}
