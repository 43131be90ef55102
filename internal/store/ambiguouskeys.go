package store

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
)

// listAmbiguousKeysSQL finds the tables on which another index can serve a condition on a one-column unique key, but not by one descent.
const listAmbiguousKeysSQL = `
SELECT ARRAY(SELECT DISTINCT other.indrelid FROM pg_index other
	WHERE (other.indnkeyatts > 1 OR other.indclass[0] NOT IN (SELECT oid FROM pg_opclass WHERE opcmethod = (SELECT oid FROM pg_am WHERE amname = 'btree')))
	AND EXISTS (SELECT FROM pg_index key WHERE key.indrelid = other.indrelid AND key.indisunique AND key.indimmediate AND key.indnkeyatts = 1
		AND key.indkey[0] = ANY (other.indkey[0:other.indnkeyatts - 1]) AND (key.indkey[0], key.indclass[0]) <> (other.indkey[0], other.indclass[0]) OFFSET 0)
	ORDER BY 1)`

// AmbiguousKeys is the set of tables whose one-column key has to name its index by the order, as a composite key does.
// With the statistics of an empty table all indexes cost the same, and the planner can read a whole index for each key.
type AmbiguousKeys struct{ storeOIDs atomic.Pointer[[]uint32] }

// Refresh reads the set. It is periodic, because an index can be built without a change of its table's definition.
func (k *AmbiguousKeys) Refresh(ctx context.Context, conn *pgx.Conn) error {
	var storeOIDs []uint32
	if err := conn.QueryRow(ctx, listAmbiguousKeysSQL).Scan(&storeOIDs); err != nil {
		return fmt.Errorf("list the indexes on key columns: %w", err)
	}
	k.storeOIDs.Store(&storeOIDs)
	return nil
}

func (k *AmbiguousKeys) hasTable(storeOID uint32) (isFound bool) {
	if k != nil && k.storeOIDs.Load() != nil {
		_, isFound = slices.BinarySearch(*k.storeOIDs.Load(), storeOID)
	}
	return isFound
}
