package schema

import (
	"cmp"
	"context"

	"slipstream/internal/schema/description"
)

// checkClearedMissingValue precedes the replacement of a column's field storage. A value of a table's row type can lack the column, as a trigger's
// OLD does for a row that is older than it. Sources and copies send the missing value in its place, but the primary reads NULL once a rewrite
// has cleared that. So the tables that hold the row type are copied.
func (r *reconciler) checkClearedMissingValue(ctx context.Context, column *object, storage []byte) error {
	if column.Class != description.ClassColumn || storage == nil || r.isSeeding {
		return nil
	}
	stored, storedErr := decodeStorage(column.fields["storage"])
	observed, err := decodeStorage(storage)
	if err = cmp.Or(storedErr, err); err != nil || !stored.HasMissingValue() || observed.HasMissingValue() {
		return err
	}
	users, err := r.findTypeUsers(ctx, description.ClassRelation, column.OID)
	for _, oid := range users.relations {
		if oid != column.OID {
			r.touchTable(oid).hasOutdatedValues = true
		}
	}
	return err
}
