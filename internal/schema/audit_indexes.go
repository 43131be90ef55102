package schema

import (
	"context"
	"strconv"

	"slipstream/internal/schema/description"
)

// An audit cannot describe an index, because deparsing would wait for the table's lock. So a replica that finds a difference
// marks the table, and descriptionRequester has the primary describe its indexes again.

// outdatedIndexesField is in the stored description of such a table. It has the ID of the audit's transaction.
const outdatedIndexesField = "outdatedIndexesXID"

func (r *reconciler) markIndexesOutdated(ctx context.Context, tableOID uint32) error {
	table, err := r.find(ctx, description.ObjectKey{Class: description.ClassRelation, OID: tableOID})
	if table != nil {
		table.fields[outdatedIndexesField], table.dirty = strconv.AppendUint(nil, r.payload.XID, 10), true
	}
	return err
}

// clearOutdatedIndexes takes a table whose indexes the present payload lists.
func (r *reconciler) clearOutdatedIndexes(table *object) {
	if xid, err := strconv.ParseUint(string(table.fields[outdatedIndexesField]), 10, 64); err == nil && r.payload.Includes(xid) {
		delete(table.fields, outdatedIndexesField)
		table.dirty = true
	}
}
