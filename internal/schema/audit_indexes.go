package schema

import (
	"context"
	"strconv"

	"slipstream/internal/schema/description"
)

// An audit cannot describe an index or a constraint, because deparsing would wait for the table's lock. So a replica that finds a difference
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

// constraintListsClass is that of an inventory whose keys have a table's OID and, in their upper half, its ConstraintsHash unless that is 0.
const constraintListsClass description.Class = "constraints"

// checkConstraintLists marks the tables whose lists differ. A description of a table's indexes includes its list.
func (r *reconciler) checkConstraintLists(ctx context.Context, keys []int64) error {
	lists, err := r.load(ctx, `class = 'comment' AND sub = -1 AND oid = ANY (ARRAY(SELECT table_oid FROM (
			SELECT oid, -(definition -> 'constraintsHash')::bigint FROM slipstream.object WHERE sub = -1 AND definition ? 'constraintsHash'
			UNION ALL SELECT (key & 4294967295)::oid, key >> 32 FROM unnest($1::bigint[]) key) hashes(table_oid, hash)
		GROUP BY table_oid HAVING sum(hash) <> 0 AND EXISTS (
			SELECT FROM slipstream.object WHERE class = 'relation' AND oid = table_oid AND definition ->> 'kind' IN ('r', 'p'))))`, keys)
	for _, list := range lists {
		if err == nil && r.isAuditable(list) {
			err = r.markIndexesOutdated(ctx, list.OID)
		}
	}
	return err
}
