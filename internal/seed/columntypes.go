package seed

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// storedColumn is the type of a column in the store.
type storedColumn struct {
	Table    change.TableID
	Name     string
	TypeOID  uint32
	TypeName string
}

// compareColumns gives up each table whose source has other columns or types than the store. The binary format of one type
// can be valid for another. A seed's first snapshot needs no comparison, because it has supplied the store's definitions.
func (l *loader) compareColumns(ctx context.Context, store *pgx.Conn, loads []*tableLoad) error {
	if !l.isLive && !l.isLaterSnapshot {
		return nil
	}
	loadsByID, ids := map[change.TableID]*tableLoad{}, []change.TableID{}
	for _, load := range loads {
		if load.HasOtherColumns {
			load.isChanged.Store(true)
		} else if !load.isChanged.Load() {
			loadsByID[load.ID], ids = load, append(ids, load.ID)
		}
	}
	var column storedColumn
	rows, _ := store.Query(ctx, `SELECT id::bigint, attname::text, atttypid, format_type(atttypid, NULL)
		FROM slipstream.table_state JOIN pg_attribute ON attrelid = store_oid WHERE id = ANY ($1) AND attnum > 0 AND NOT attisdropped`, ids)
	if _, err := pgx.ForEachRow(rows, []any{&column.Table, &column.Name, &column.TypeOID, &column.TypeName}, func() error {
		load := loadsByID[column.Table]
		// A renamed type keeps its OID, and one whose OID the store could not use keeps its name.
		index := slices.Index(load.Columns, column.Name)
		if index >= 0 && column.TypeOID != load.ColumnTypes[index] && column.TypeName != load.ColumnTypeNames[index] {
			l.config.Logger.Info("a column has another type on the source", "table", load.FormatName(), "column", column.Name,
				"type", column.TypeName, "source_type", load.ColumnTypeNames[index])
			load.isChanged.Store(true)
		}
		return nil
	}); err != nil {
		return fmt.Errorf("read the types of the store's columns: %w", err)
	}
	return nil
}
