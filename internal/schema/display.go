package schema

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// Tools read constraints, defaults and identity from the catalogs, but apply merges and reorders rows, so nothing may enforce them.
// migration/sql/store_display.sql derives them from the stored descriptions, in the transaction that changes those. It has three forms:
//
//  1. A row of an inheritance child of pg_constraint, pg_attrdef or pg_depend. The planner, the executor and DDL never see it.
//     The store's own SQL has to read ONLY the catalog where that matters.
//  2. The flags attidentity, and indisunique without indimmediate. DDL would act on them, so clearDisplayedFlags precedes it.
//  3. A foreign key as a row of pg_constraint itself, without triggers, from which the planner estimates joins. RunMaintenance moves it
//     there from form 1. ATTACH PARTITION would clone it and a drop would leave it behind, so apply moves it back before such DDL.
//
// Each writer first locks the row of slipstream.catalog_version.

// constraintListSub is the Sub of the entry of ClassComment that lists a relation's constraints. No column has
// this number, so a release that does not know the list stores and exports it without acting on it.
const constraintListSub = -1

func isConstraintList(key description.ObjectKey) bool {
	return key.Class == description.ClassComment && key.Sub == constraintListSub
}

// prepareDisplay precedes all DDL of a reconciliation.
func (r *reconciler) prepareDisplay(ctx context.Context) error {
	if r.isSeeding {
		return nil
	}
	var restructured []uint32
	var runsScript bool
	for _, o := range slices.Concat(r.changed, r.dropped) {
		switch {
		case o.Class == description.ClassExtension:
			runsScript = true
		case o.Class == description.ClassInheritance:
			restructured = append(restructured, o.OID, o.parent)
		case o.Class == description.ClassColumn && !o.isDropped &&
			(o.previous == nil || o.Generated == "" && o.HasSameType(&o.previous.ColumnDefinition)):
		case isConstraintList(o.ObjectKey):
			if o.previous != nil && string(o.ForeignKeys) != string(o.previous.ForeignKeys) {
				restructured = append(restructured, o.OID)
			}
			if err := r.followIdentities(ctx, o); err != nil {
				return err
			}
		case o.Class == description.ClassColumn, o.Class == description.ClassIndex && o.isDropped:
			restructured = append(restructured, o.parent)
		case o.Class == description.ClassRelation && o.isDropped:
			restructured = append(restructured, o.OID)
		}
	}
	if runsScript {
		members, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32],
			"SELECT objid FROM ONLY pg_depend WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_extension'::regclass AND deptype = 'e'")
		if err != nil {
			return err
		} else if err := r.clearDisplayedFlags(ctx, members...); err != nil {
			return err
		}
	}
	if len(restructured) == 0 {
		return nil
	}
	referencing, err := r.withdrawForeignKeys(ctx, restructured)
	r.redisplayed = slices.Concat(r.redisplayed, restructured, referencing)
	return err
}

// followIdentities has apply build an existing table's statements again if it has gained or lost a column that is GENERATED ALWAYS.
func (r *reconciler) followIdentities(ctx context.Context, list *object) error {
	listAlwaysGenerated := func(d *description.Definition) (numbers []string) {
		if d == nil {
			return nil
		}
		return slices.DeleteFunc(slices.Sorted(maps.Keys(d.Identities)), func(number string) bool { return d.Identities[number] != "a" })
	}
	if slices.Equal(listAlwaysGenerated(&list.Definition), listAlwaysGenerated(list.previous)) {
		return nil
	}
	table, err := r.findCreated(ctx, description.ClassRelation, list.OID)
	if table != nil {
		r.touchTable(table.OID).isAltered = true
	}
	return err
}

// clearDisplayedFlags precedes DDL on the columns or the parents of the tables, which are OIDs of the store.
func (r *reconciler) clearDisplayedFlags(ctx context.Context, tableOIDs ...uint32) error {
	if r.isSeeding || len(tableOIDs) == 1 && r.batch.hasClearedFlags[tableOIDs[0]] {
		return nil
	}
	ids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT slipstream.clear_displayed_flags($1)", tableOIDs)
	r.unflagged = append(r.unflagged, ids...)
	return err
}

// updateDisplay follows the step that stores the descriptions. FinishSeed does it for a seed, whose indexes do not exist before.
func (r *reconciler) updateDisplay(ctx context.Context) error {
	ids, droppedOIDs := r.redisplayed, []uint32{}
	for _, o := range slices.Concat(r.changed, r.dropped) {
		switch {
		case isConstraintList(o.ObjectKey), o.Class == description.ClassIndex:
			ids = append(ids, o.parent)
		case o.Class == description.ClassColumn && (o.Default != "" || o.previous != nil && o.previous.Default != "") && o.isColumnAltered():
			ids = append(ids, o.parent)
		case o.Class != description.ClassRelation:
		case o.isDropped:
			droppedOIDs = append(droppedOIDs, o.storeOID)
		case o.received["ownedBy"] != nil:
			if ids = append(ids, o.OwnedBy[:min(len(o.OwnedBy), 1)]...); o.previous != nil {
				ids = append(ids, o.previous.OwnedBy[:min(len(o.previous.OwnedBy), 1)]...)
			}
		case o.previous == nil || o.Schema != o.previous.Schema || o.Kind != o.previous.Kind:
			ids = append(ids, o.OID)
		}
	}
	if r.isSeeding || len(ids)+len(droppedOIDs)+len(r.unflagged) == 0 {
		return nil
	}
	_, err := r.conn.Exec(ctx, `SELECT CASE WHEN $1::oid[] <> '{}' THEN slipstream.delete_displayed_rows(array_remove($1, 0)) END,
		CASE WHEN $1 || $2::oid[] <> '{}' THEN slipstream.display_relations($2) END,
		CASE WHEN $3::oid[] <> '{}' THEN slipstream.display_flags($3) END`, droppedOIDs, ids, r.unflagged)
	return err
}

// displayRelations takes OIDs of the primary.
func (s session) displayRelations(ctx context.Context, ids ...uint32) error {
	_, err := s.conn.Exec(ctx, "SELECT slipstream.display_relations($1)", ids)
	return err
}

// followDroppedIndexes keeps displaying the constraints whose indexes the store has dropped and will build again.
func (s session) followDroppedIndexes(ctx context.Context, tableID uint32) error {
	referencing, err := s.withdrawForeignKeys(ctx, []uint32{tableID})
	if err == nil {
		_, err = s.conn.Exec(ctx, "SELECT slipstream.display_constraints($1)", append(referencing, tableID))
	}
	return err
}

// withdrawForeignKeys deletes those of form 3 from and to the tables, and returns the tables that have to display them again.
// All are OIDs of the primary. It also schedules RunMaintenance's searches.
func (s session) withdrawForeignKeys(ctx context.Context, ids []uint32) ([]uint32, error) {
	if err := s.exec(ctx, "UPDATE slipstream.catalog_version SET version = version + 1"); err != nil {
		return nil, err
	}
	return pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], `
		WITH changed AS MATERIALIZED (SELECT ARRAY(SELECT store_oid FROM slipstream.table_state WHERE id = ANY ($1)) AS oids),
		referencing(id) AS (SELECT unnest($1) UNION SELECT o.oid FROM unnest($1) referenced, LATERAL (
			SELECT oid FROM slipstream.object WHERE sub = -1
				AND jsonb_path_query_array(definition, '$.foreignKeys[*].table') @> jsonb_build_array(referenced::bigint) OFFSET 0) o)
		DELETE FROM ONLY pg_constraint k USING changed
		WHERE conrelid = ANY (ARRAY(SELECT store_oid FROM slipstream.table_state WHERE id = ANY (ARRAY(TABLE referencing))))
			AND contype = 'f' AND (conrelid = ANY (oids) OR confrelid = ANY (oids))
			AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = 'pg_constraint'::regclass AND objid = k.oid)
		RETURNING (SELECT id FROM slipstream.table_state WHERE store_oid = conrelid)`, ids)
}

// plannerForeignKeysSQL selects the foreign keys that can have form 3, with their equality operators.
// An extension's script can create triggers, which make TRUNCATE look for foreign keys.
const plannerForeignKeysSQL = `(
	SELECT t.id, to_jsonb(k) || jsonb_build_object('conpfeqop', operators, 'conppeqop', operators, 'conffeqop', operators) AS fields
	FROM slipstream.displayed_constraint k JOIN slipstream.table_state t ON store_oid = conrelid JOIN pg_index ON indexrelid = conindid,
		LATERAL (SELECT ARRAY(SELECT amopopr FROM unnest(confkey) WITH ORDINALITY u(attnum, n)
			JOIN pg_opclass c ON c.oid = indclass[array_position(indkey::int2[], attnum)] AND opcmethod = 403
			JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3) ORDER BY n)) o(operators)
	WHERE contype = 'f' AND conparentid = 0 AND cardinality(operators) = cardinality(conkey)
		AND NOT EXISTS (SELECT FROM ONLY pg_depend WHERE classid = 'pg_class'::regclass AND objid IN (conrelid, confrelid) AND deptype = 'e')
) eligible`

// addPlannerForeignKeys moves foreign keys from form 1 to form 3.
func addPlannerForeignKeys(ctx context.Context, s session, schedule *searchSchedule) error {
	version, isDue, err := schedule.checkDue(ctx, s)
	if !isDue {
		return err
	}
	ids, err := schedule.runSearch(version, func() ([]uint32, error) {
		return pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], "SELECT DISTINCT id FROM "+plannerForeignKeysSQL)
	})
	// The size of a batch bounds the time for which apply can have to wait.
	const batchSize = 100
	for batch := range slices.Chunk(ids, batchSize) {
		if err := runWithLockTimeout(ctx, s, func() error {
			if err := s.exec(ctx, "%s SELECT FROM slipstream.catalog_version FOR UPDATE", formatLookupSettings("SET LOCAL ")); err != nil {
				return err
			}
			if _, err := s.conn.Exec(ctx, "INSERT INTO pg_constraint SELECT k.* FROM "+plannerForeignKeysSQL+
				", jsonb_populate_record(NULL::pg_constraint, fields) k WHERE id = ANY ($1)", batch); err != nil {
				return err
			}
			_, err := s.conn.Exec(ctx, "SELECT slipstream.display_constraints($1)", batch) // It deletes the rows of form 1.
			return err
		}); err != nil {
			return err
		}
	}
	return err
}
