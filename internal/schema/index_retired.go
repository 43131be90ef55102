package schema

import (
	"context"
	"fmt"

	"slipstream/internal/pgclient"
)

// falsePredicateSQL is the constant false as a pg_node_tree. That type has no input function, so this is the default of a column.
const falsePredicateSQL = `(SELECT adbin FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
	WHERE adrelid = 'slipstream.installed_table'::regclass AND attname = 'is_analyzed')`

// retireIndex takes an index out of use without waiting for readers, and leaves it to RunMaintenance to drop.
//
// Its predicate becomes false, so that no later write evaluates its expressions or adds an entry. A running scan stays correct,
// because its snapshot shows no such write. Clearing indisready instead would also keep VACUUM from removing dead entries.
func (s session) retireIndex(ctx context.Context, oid uint32) error {
	if err := s.setIndexRole(ctx, oid, false, ""); err != nil {
		return err
	}
	if err := s.exec(ctx, "UPDATE pg_index SET indisvalid = false, indpred = %s WHERE indexrelid = %d; SELECT slipstream.invalidate_plans(%[2]d)", falsePredicateSQL, oid); err != nil {
		return err
	}
	name := fmt.Sprint(retiredIndexPrefix, oid)
	if isRenamed, err := pgclient.QueryValue[bool](ctx, s.conn, "SELECT relname = $2 FROM pg_class WHERE oid = $1", oid, name); isRenamed || err != nil {
		return err
	}
	return s.renameIndex(ctx, oid, name)
}
