package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply/rowset"
)

// A transaction that creates or truncates a table and then fills it stalls apply for as long as its one session needs.
// Building the table's indexes afterwards is faster than maintaining them (journal/untuned-workloads.md).
const (
	// minBulkLoadRows is the count of consecutive inserts from which index maintenance is suspended.
	minBulkLoadRows = 20_000
	// maxBulkLoadStartBytes bounds the work that a rebuild wastes on the rows that the table had before.
	maxBulkLoadStartBytes = 16 << 20
)

// The exclusive lock shows that nobody reads the table.
const suspendIndexesSQL = `
UPDATE pg_index SET indisready = false, indisvalid = false
WHERE indrelid = $1::oid AND indisready AND indisvalid AND (SELECT pg_relation_size($1::oid) <= $2 AND EXISTS (
	SELECT FROM pg_locks WHERE relation = $1::oid AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock'))
RETURNING indexrelid::regclass::text`

// bulkLoad is a run of inserts into one table.
type bulkLoad struct {
	rowCount         int
	suspendedIndexes []string
}

// trackBulkLoads precedes the operations in a transaction that has changed the catalog. It suspends the indexes
// of the tables that are being loaded, and rebuilds them before any other change of those tables.
func (s *session) trackBulkLoads(ctx context.Context, operations []rowset.Operation) error {
	isOnlyInserted := map[uint32]bool{}
	for _, operation := range operations {
		tableOID := operation.Table.Definition.(*tableDefinition).storeOID
		wasOnlyInserted, isListed := isOnlyInserted[tableOID]
		isOnlyInserted[tableOID] = operation.Kind == rowset.Insert && (wasOnlyInserted || !isListed)
	}
	for _, operation := range operations {
		tableOID := operation.Table.Definition.(*tableDefinition).storeOID
		var err error
		if isOnlyInserted[tableOID] {
			err = s.extendBulkLoad(ctx, tableOID, len(operation.Rows))
		} else {
			err = s.finishBulkLoad(ctx, tableOID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *session) extendBulkLoad(ctx context.Context, tableOID uint32, rowCount int) (err error) {
	load := s.bulkLoads[tableOID]
	if load.rowCount < minBulkLoadRows && load.rowCount+rowCount >= minBulkLoadRows {
		rows, _ := s.conn.Query(ctx, suspendIndexesSQL, tableOID, maxBulkLoadStartBytes) // CollectRows returns the error.
		if load.suspendedIndexes, err = pgx.CollectRows(rows, pgx.RowTo[string]); err != nil {
			return fmt.Errorf("suspend the indexes of the table with OID %d: %w", tableOID, err)
		}
	}
	load.rowCount += rowCount
	s.bulkLoads[tableOID] = load
	return nil
}

func (s *session) finishBulkLoad(ctx context.Context, tableOID uint32) error {
	load := s.bulkLoads[tableOID]
	delete(s.bulkLoads, tableOID)
	for _, name := range load.suspendedIndexes {
		// A REINDEX of an invalid index can set indcheckxmin, which hides it from the planner. Only inserts ran, so no HOT chain is broken.
		restoreSQL := "UPDATE pg_index SET indisready = true, indisvalid = true WHERE indexrelid = " + quoteLiteral(name) + "::regclass"
		if err := s.runCommand(ctx, restoreSQL+"; REINDEX INDEX "+name); err != nil {
			return err
		}
	}
	return nil
}

// finishBulkLoads precedes a commit, and any use of the catalog.
func (s *session) finishBulkLoads(ctx context.Context) error {
	for tableOID := range s.bulkLoads {
		if err := s.finishBulkLoad(ctx, tableOID); err != nil {
			return err
		}
	}
	s.bulkLoads = nil
	return nil
}
