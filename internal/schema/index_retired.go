package schema

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// falsePredicateSQL is the constant false as a pg_node_tree. That type has no input function, so this is the default of a column.
const falsePredicateSQL = `(SELECT adbin FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
	WHERE adrelid = 'slipstream.installed_table'::regclass AND attname = 'is_analyzed')`

// retireIndex takes an index out of use without waiting for readers, and leaves it to RunMaintenance to drop.
//
// Its predicate becomes false, so that no later write evaluates its expressions or adds an entry. A running scan stays correct,
// because its snapshot shows no such write. Clearing indisready instead would also keep VACUUM from removing dead entries.
func (s session) retireIndex(ctx context.Context, oid uint32) error {
	name := fmt.Sprint(retiredIndexPrefix, oid)
	var batch pgx.Batch
	var isRenamed bool
	batch.Queue("SELECT slipstream.set_index_role($1, false, '')", oid)
	batch.Queue("UPDATE pg_index SET indisvalid = false, indpred = "+falsePredicateSQL+" WHERE indexrelid = $1", oid)
	batch.Queue("SELECT slipstream.invalidate_plans_at_commit($1)", oid)
	batch.Queue("SELECT relname = $2 FROM pg_class WHERE oid = $1", oid, name).QueryRow(func(row pgx.Row) error { return row.Scan(&isRenamed) })
	if err := s.conn.SendBatch(ctx, &batch).Close(); isRenamed || err != nil {
		return err
	}
	return s.renameIndex(ctx, oid, name)
}
