package seed

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

// PostgreSQL reads a truncated file as a table with fewer rows, and package store/integrity guards only a complete store.
// So the record of a copied table has the sizes of its files. Nothing shortens them during a seed, and their pages are
// durable whenever the record is: they were synced, or precede it in the WAL.

// tableRelationsSQL selects the OIDs of the table in row s of table_state, of its TOAST table and of the indexes of both.
const tableRelationsSQL = `SELECT unnest(heap.oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = heap.oid AND indisvalid))
	FROM pg_class c, unnest(ARRAY[c.oid, c.reltoastrelid]) heap(oid) WHERE c.oid = s.store_oid AND heap.oid <> 0`

const saveFileSizesSQL = `UPDATE slipstream.copy_progress p
	SET file_sizes = (SELECT jsonb_object_agg(oid, pg_relation_size(oid)) FROM (` + tableRelationsSQL + `) listed(oid))
	FROM slipstream.table_state s WHERE s.id = p.id AND p.id = ANY ($1) AND stage <> 'partial'`

// doubtfulRelation is shorter than its table's record says, or was built after that record.
type doubtfulRelation struct {
	Table   change.TableID
	Name    string
	IsIndex bool
}

// repairShortFiles builds each doubtful index again, and deletes the record of a table with another doubtful relation.
// The records of release 4bb018a have no sizes.
func repairShortFiles(ctx context.Context, store *pgx.Conn, logger *slog.Logger) error {
	relations, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[doubtfulRelation], `
		SELECT id::bigint, listed.oid::regclass::text, EXISTS (SELECT FROM pg_index WHERE indexrelid = listed.oid) AS is_index
		FROM slipstream.copy_progress p JOIN slipstream.table_state s USING (id), LATERAL (`+tableRelationsSQL+`) listed(oid)
		WHERE file_sizes IS NOT NULL AND `+isRecordValidSQL+` AND (pg_relation_size(listed.oid) >= (file_sizes ->> listed.oid::text)::bigint) IS NOT TRUE
		ORDER BY is_index`)
	if err != nil {
		return fmt.Errorf("compare the files of the copied tables with their records: %w", err)
	}
	isDiscarded := map[change.TableID]bool{}
	for _, relation := range relations {
		switch {
		case isDiscarded[relation.Table]:
		case relation.IsIndex:
			logger.Info("an index of the interrupted seed is built again", "index", relation.Name)
			_, err = store.Exec(ctx, "REINDEX INDEX "+relation.Name)
		default:
			logger.Warn("the copy of a table starts again", "table", relation.Name, "reason", "its file is shorter than when its copy ended")
			isDiscarded[relation.Table] = true
			err = discardCopiedTable(ctx, store, relation.Table)
		}
		if err != nil {
			return fmt.Errorf("replace the file of %s: %w", relation.Name, err)
		}
	}
	return nil
}

// discardCopiedTable makes the seed copy a table again or, if the seed has already left it to JoinTables, makes that request a copy.
// Both follow from its new relfilenode, which invalidates its record.
func discardCopiedTable(ctx context.Context, store *pgx.Conn, table change.TableID) error {
	name, err := pgclient.QueryValue[string](ctx, store, "SELECT store_oid::regclass::text FROM slipstream.table_state WHERE id = $1", uint32(table))
	if err == nil {
		_, err = store.Exec(ctx, "TRUNCATE ONLY "+name)
	}
	return err
}
