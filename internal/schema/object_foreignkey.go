package schema

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// A foreign key on the store is for display only: a row of pg_constraint without triggers and without
// dependencies. Writes and TRUNCATE therefore ignore it, and the planner uses it for row estimates at most.
// ATTACH PARTITION would not ignore it, and a drop would leave it behind. So apply removes the foreign keys
// of a table before such DDL, and RunMaintenance adds the missing ones. The row of slipstream.catalog_version
// keeps the two apart.

// foreignKeysSub is the Sub of the entry of ClassComment that lists a table's foreign keys. No column has
// this number, so a release that does not know the list stores and exports it without acting on it.
const foreignKeysSub = -1

// removeForeignKeys removes those from and to the tables whose structure is about to change.
func (r *reconciler) removeForeignKeys(ctx context.Context) error {
	var tables []uint32
	for _, o := range slices.Concat(r.changed, r.dropped) {
		switch {
		case o.Class == description.ClassInheritance:
			tables = append(tables, o.OID, o.parent)
		case o.Class == description.ClassColumn && !o.isDropped && (o.previous == nil || o.Generated == "" && o.HasSameType(&o.previous.ColumnDefinition)):
		case o.Class == description.ClassComment && o.previous == nil:
		case o.Class == description.ClassColumn, o.Class == description.ClassComment && o.Sub == foreignKeysSub, o.Class == description.ClassIndex && o.isDropped:
			tables = append(tables, o.parent)
		case o.Class == description.ClassRelation && o.isDropped:
			tables = append(tables, o.OID)
		}
	}
	if len(tables) == 0 || r.isSeeding {
		return nil
	}
	return r.deleteForeignKeys(ctx, tables)
}

// deleteForeignKeys deletes those from and to the tables, which are OIDs of the primary. It also schedules RunMaintenance's searches.
func (s session) deleteForeignKeys(ctx context.Context, tables []uint32) error {
	if err := s.exec(ctx, "UPDATE slipstream.catalog_version SET version = version + 1"); err != nil {
		return err
	}
	_, err := s.conn.Exec(ctx, `
		WITH changed AS MATERIALIZED (SELECT ARRAY(SELECT store_oid FROM slipstream.table_state WHERE id = ANY ($1)) AS oids),
		referencing(id) AS (SELECT unnest($1) UNION SELECT o.oid FROM unnest($1) referenced, LATERAL (
			SELECT oid FROM slipstream.object WHERE sub = -1
				AND jsonb_path_query_array(definition, '$.foreignKeys[*].table') @> jsonb_build_array(referenced::bigint) OFFSET 0) o)
		DELETE FROM pg_constraint k USING changed
		WHERE conrelid = ANY (ARRAY(SELECT store_oid FROM slipstream.table_state WHERE id = ANY (ARRAY(TABLE referencing))))
			AND contype = 'f' AND (conrelid = ANY (oids) OR confrelid = ANY (oids))
			AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = k.oid)`, tables)
	return err
}

// addForeignKeys adds the foreign keys that the store lacks.
func addForeignKeys(ctx context.Context, s session, schedule *searchSchedule) error {
	version, isDue, err := schedule.checkDue(ctx, s)
	if !isDue {
		return err
	}
	missingSQL := "(" + readSQL("store_foreign_keys") + ") missing(table_id, fields)"
	tables, err := schedule.runSearch(version, func() ([]uint32, error) {
		return pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], "SELECT DISTINCT table_id FROM "+missingSQL)
	})
	// The size of a batch bounds the time for which apply can have to wait.
	const batchSize = 100
	for batch := range slices.Chunk(tables, batchSize) {
		if err := runWithLockTimeout(ctx, s, func() error {
			if err := s.exec(ctx, "%s SELECT FROM slipstream.catalog_version FOR UPDATE", formatLookupSettings("SET LOCAL ")); err != nil {
				return err
			}
			_, err := s.conn.Exec(ctx, `INSERT INTO pg_constraint SELECT k.* FROM (
				SELECT fields || jsonb_build_object('oid', pg_nextoid('pg_constraint', 'oid', 'pg_constraint_oid_index'))
				FROM `+missingSQL+` WHERE table_id = ANY ($1)) numbered(fields), jsonb_populate_record(NULL::pg_constraint, fields) k`, batch)
			return err
		}); err != nil {
			return err
		}
	}
	return err
}
