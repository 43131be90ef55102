package schema

import (
	"context"
	"slices"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// An interrupting change ends a running copy, but keeps its rows and its record in slipstream.copy_progress. The next copy continues
// on a new snapshot, and repairs the keys that the log has since the record's position (package seed). That is right if:
//
//  1. The store changes the copied rows as it does those of a ready table, and checks none of them, because some are outdated.
//  2. The key's columns keep their types and their indexes in a tuple, so a repair finds the key in a row of any layout.
//  3. No generated column changes, so the record's sum of their values stays valid.
//
// Any other cause for a new generation discards the rows, and so does the absence of a record.

// prepareInterruptingChange is prepareChange for a change of the table that has those properties, unless one of the altered columns breaks them.
func (r *reconciler) prepareInterruptingChange(ctx context.Context, table *object, columns ...*object) error {
	if isInterrupted, err := r.interruptCopy(ctx, table, columns); isInterrupted || err != nil {
		return err
	}
	return r.prepareChange(ctx, table)
}

func (r *reconciler) interruptCopy(ctx context.Context, table *object, columns []*object) (bool, error) {
	if table.Class != description.ClassRelation || !table.isLeaf() || r.isSeeding {
		return false, nil
	}
	status, err := r.loadStatus(ctx, table)
	if status.State != tablestate.Copying {
		return false, err
	}
	published, err := r.find(ctx, description.ObjectKey{Class: description.ClassReplication, OID: table.OID})
	if published == nil || len(published.Key) == 0 || slices.ContainsFunc(columns, func(c *object) bool { return !c.allowsRepair(published.Key) }) {
		return false, err
	}
	hasRecord, err := pgclient.QueryValue[bool](ctx, r.conn,
		"SELECT EXISTS (SELECT FROM slipstream.copy_progress WHERE id = $1 AND generation = $2 AND stage = 'partial')", table.OID, status.Generation)
	if !hasRecord {
		return false, err
	}
	if err := r.excludeReaders(ctx, table); err != nil {
		return false, err
	}
	name, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return false, err
	}
	r.touchTable(table.OID).isInterrupted = true
	return true, r.exec(ctx, "LOCK ONLY %s", name) // A copy checks its generation under a lock.
}

// allowsRepair reports whether the change of a column has the second and the third property. key has attribute numbers.
func (c *object) allowsRepair(key []int64) bool {
	if c.Generated != "" || c.previous != nil && c.previous.Generated != "" {
		return false
	} else if c.isDropped {
		return c.Sub > slices.Max(key)
	}
	return c.previous == nil || !slices.Contains(key, c.Sub) || c.HasSameType(&c.previous.ColumnDefinition)
}

// followCopyRecord takes the status that ignores an interrupting change, and returns the one that does not. Unless
// the table's rows are discarded, it keeps the record of its copy valid.
func (r *reconciler) followCopyRecord(ctx context.Context, table *object, parts *tableParts, old, status tablestate.Status) (tablestate.Status, error) {
	if old.State != tablestate.Copying || status.Generation != old.Generation {
		return status, nil
	}
	if r.tables[table.OID].isInterrupted {
		status = tablestate.Next(status, tablestate.Reconciliation{IsLeaf: true, Changes: tablestate.Changes{IsAltered: true}})
	}
	_, _, layout := describeRows(parts.columns, nil)
	_, err := r.conn.Exec(ctx, `UPDATE slipstream.copy_progress SET (generation, layout) = ($3, $4)
		WHERE id = $1 AND generation = $2 AND stage = 'partial' AND (generation, layout) <> ($3, $4)`, table.OID, old.Generation, status.Generation, int64(layout))
	return status, err
}
