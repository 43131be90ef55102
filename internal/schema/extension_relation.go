package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
)

// scriptEffects is what extensions' scripts have done to relations during one reconciliation.
type scriptEffects struct {
	hasRun bool
	// adoptable has the primary's OIDs of the new relations that a script has created in the described form.
	adoptable map[uint32]bool
	// altered are the existing relations that a script can have altered.
	altered []*object
	// releasedOperators have left their extension, and keep the object that its script has created.
	releasedOperators []*object
}

// lockedRelationsSQL lists the relations that this transaction has locked in order to write or alter them, each
// with a value that changes whenever the transaction changes its rows.
const lockedRelationsSQL = `
	SELECT DISTINCT relation, concat_ws(' ', pg_relation_filenode(relation),
		pg_stat_get_xact_tuples_inserted(relation), pg_stat_get_xact_tuples_updated(relation), pg_stat_get_xact_tuples_deleted(relation))
	FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384 AND mode NOT IN ('AccessShareLock', 'RowShareLock')`

func (r *reconciler) readWriteCounters(ctx context.Context) (map[uint32]string, error) {
	counters := map[uint32]string{}
	var oid uint32
	var counter string
	rows, _ := r.conn.Query(ctx, lockedRelationsSQL) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&oid, &counter}, func() error {
		counters[oid] = counter
		return nil
	})
	return counters, err
}

// runExtensionScript calls run, and undoes its effects on existing tables. The log has already brought the rows that
// the script wrote on the primary, so a table that it writes here is copied again.
func (r *reconciler) runExtensionScript(ctx context.Context, extension *object, run func() error) error {
	before, err := r.readWriteCounters(ctx)
	if err != nil {
		return err
	}
	if err := r.runIsolatedScript(ctx, extension, func() error { return r.runWithMemberTypeOIDs(ctx, extension, run) }); err != nil {
		return err
	}
	r.scripts.hasRun = true
	// A script can run SET and ALTER DATABASE SET. The store keeps the database's settings with each role.
	if err := r.exec(ctx, `RESET search_path; %s
		DELETE FROM pg_db_role_setting WHERE setrole = 0 AND setdatabase <> 0`, script.FormatSettings("SET LOCAL ", ";")); err != nil {
		return err
	}
	after, err := r.readWriteCounters(ctx)
	if err != nil {
		return err
	}
	locked := slices.Collect(maps.Keys(after))
	relations, err := r.load(ctx, "class = 'relation' AND store_oid = ANY ($1)", locked)
	if err != nil {
		return err
	}
	r.scripts.altered = append(r.scripts.altered, relations...)
	newlyLocked := slices.DeleteFunc(locked, func(oid uint32) bool { return before[oid] != "" })
	for _, table := range relations {
		if !table.isTable() {
			continue
		}
		touched := r.touchTable(table.OID)
		touched.isAltered = true
		touched.isWrittenByScript = touched.isWrittenByScript || before[table.storeOID] != after[table.storeOID]
		if err := r.removeEnforcement(ctx, table, newlyLocked); err != nil {
			return err
		}
	}
	return nil
}

// removeEnforcement removes the table's constraints, triggers, rules and undescribed policies, and those of the indexes that are its own.
func (r *reconciler) removeEnforcement(ctx context.Context, table *object, indexOIDs []uint32) error {
	_, err := r.conn.Exec(ctx, `SELECT slipstream.remove_enforcement($1, $2, ARRAY(
		SELECT definition ->> 'name' FROM slipstream.object WHERE parent = $3 AND class = 'policy'
		UNION ALL SELECT polname FROM pg_policy WHERE polrelid = $1 AND starts_with(polname, 'slipstream_role_')))`, table.storeOID, indexOIDs, table.OID)
	return err
}

// checkAlteredRelations fails if a script has altered an existing relation in another way than on the primary.
func (r *reconciler) checkAlteredRelations(ctx context.Context) error {
	for _, relation := range r.scripts.altered {
		oid, err := r.findStoreOID(ctx, relation)
		if err != nil {
			return err
		}
		if isSame, err := r.hasDescribedColumns(ctx, relation, oid); err != nil {
			return err
		} else if !isSame || oid != relation.storeOID {
			return fmt.Errorf("%w: an extension's script has altered %q differently than on the primary", description.ErrReseed, relation.Name)
		}
	}
	return nil
}

func (r *reconciler) hasDescribedColumns(ctx context.Context, relation *object, storeOID uint32) (bool, error) {
	columns, err := r.listChildren(ctx, relation.OID, description.ClassColumn)
	if err != nil {
		return false, err
	}
	type typedColumn struct{ Name, Type, Collation string }
	actual, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[typedColumn], `
		SELECT attname::text, format_type(atttypid, atttypmod), coalesce(nullif(attcollation, 0)::regcollation::text, '')
		FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, storeOID)
	return slices.EqualFunc(columns, actual, func(described *object, column typedColumn) bool {
		if described.received == nil { // The names in its description can be outdated.
			return column.Name == described.Name
		}
		return column == typedColumn{described.Name, described.Type.SQL, described.Collation.SQL}
	}), err
}

// scriptRelation is a relation of the store that implements no description.
type scriptRelation struct {
	OID                uint32
	Schema, Name, Kind string
	// IsPlain is false if slipstream.reset_relation would leave a property that affects its rows.
	IsPlain bool
}

// scriptRelationsSQL omits the views and types of pg_catalog, which the primary does not describe. $1 are dropped relations.
const scriptRelationsSQL = `
	SELECT c.oid, nspname::text, relname::text, relkind::text,
		reloftype = 0 AND NOT relhassubclass AND relam IN (0, 2) AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
		AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '') AND relkind IN ('r', 'v', 'S', 'c')
	FROM (SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't'
		EXCEPT SELECT store_oid FROM slipstream.object WHERE class = 'relation' AND oid <> ALL ($1)) undescribed
	JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
	WHERE nspname NOT IN ('slipstream', '` + shadowSchema + `') AND (nspname <> 'pg_catalog' OR relkind NOT IN ('v', 'c')) ORDER BY c.oid`

// resetScriptRelations leaves no relation readable that implements no description. Each is either reset, to be
// adopted by the description of the same name and columns, or quarantined, so that its description creates another.
func (r *reconciler) resetScriptRelations(ctx context.Context) error {
	droppedOIDs := []uint32{}
	for _, o := range r.dropped {
		if o.Class == description.ClassRelation {
			droppedOIDs = append(droppedOIDs, o.OID)
		}
	}
	relations, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[scriptRelation], scriptRelationsSQL, droppedOIDs)
	if err != nil {
		return err
	}
	r.scripts.adoptable = map[uint32]bool{}
	for _, relation := range relations {
		described, err := r.findAdopter(ctx, relation)
		if err != nil {
			return err
		}
		if described != nil {
			r.scripts.adoptable[described.OID] = true
		} else if err := r.exec(ctx, "SELECT slipstream.quarantine_relation(%d)", relation.OID); err != nil {
			return fmt.Errorf("quarantine relation %q of an extension: %w", relation.Name, err)
		}
	}
	if len(r.scripts.adoptable) < len(relations) { // The others can have columns of a quarantined row type.
		return r.resetScriptRelations(ctx)
	}
	for _, relation := range relations {
		failure, err := r.tryExec(ctx, "SELECT slipstream.reset_relation(%d)", relation.OID)
		if failure != "" && err == nil {
			if err = r.exec(ctx, "SELECT slipstream.quarantine_relation(%d)", relation.OID); err == nil {
				return r.resetScriptRelations(ctx)
			}
		}
		if err != nil {
			return fmt.Errorf("reset relation %q of an extension: %w", relation.Name, err)
		}
	}
	return nil
}

// findAdopter returns the new description that the relation matches, or nil.
func (r *reconciler) findAdopter(ctx context.Context, relation scriptRelation) (*object, error) {
	for _, o := range r.changed {
		if !relation.IsPlain || o.Class != description.ClassRelation || o.storeOID != 0 || o.Name != relation.Name || o.Kind != relation.Kind {
			continue
		}
		if schema, err := r.find(ctx, description.ObjectKey{Class: description.ClassSchema, OID: o.Schema}); err != nil {
			return nil, err
		} else if schema == nil || schema.Name != relation.Schema {
			continue
		}
		columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
		if err != nil || slices.ContainsFunc(columns, func(column *object) bool { return column.Generated != "" }) {
			return nil, err
		}
		isSame, err := r.hasDescribedColumns(ctx, o, relation.OID)
		return choose(isSame, o, nil), err
	}
	return nil, nil
}

func (r *reconciler) adoptRelation(ctx context.Context, o *object) error {
	if err := r.finishCreation(ctx, o); err != nil || o.Kind != description.KindSequence {
		return err
	}
	return r.execOn(ctx, "ALTER", o, o.Parameters+" RESTART")
}

// checkScriptRelations follows the creation of the described objects. It quarantines the relations whose adoption has failed.
func (r *reconciler) checkScriptRelations(ctx context.Context) error {
	for oid := range r.scripts.adoptable {
		if o := r.objects[description.ObjectKey{Class: description.ClassRelation, OID: oid}]; o.storeOID == 0 {
			storeOID, err := r.findStoreOID(ctx, o)
			if err != nil {
				return err
			}
			if err := r.exec(ctx, "SELECT slipstream.quarantine_relation(%d)", storeOID); err != nil {
				return err
			}
			if err := r.tryPlaceholder(ctx, o); err != nil {
				return err
			}
		}
	}
	return r.checkAlteredRelations(ctx)
}
