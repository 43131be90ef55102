package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
)

// updatedTableFillfactor leaves room for a second version of every row on its page. An update of
// the whole table is then heap-only, but a scan reads twice the pages.
const updatedTableFillfactor = 49

// PrepareTable chooses the storage options of an empty table from the updates that its source has seen.
func PrepareTable(ctx context.Context, conn *pgx.Conn, table schema.Table, updatedRows, liveRows int64) error {
	if updatedRows == 0 || updatedRows < liveRows/2 {
		return nil
	}
	_, err := conn.Exec(ctx, fmt.Sprintf("ALTER TABLE %s SET (fillfactor = %d)", pgx.Identifier{table.Schema, table.Name}.Sanitize(), updatedTableFillfactor))
	return err
}
