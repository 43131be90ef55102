package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// loadStatus returns the zero value for a new table.
func (r *reconciler) loadStatus(ctx context.Context, table *object) (tablestate.Status, error) {
	touched := r.touchTable(table.OID)
	if touched.status == (tablestate.Status{}) && table.previous != nil {
		locked, err := tablestate.LockTables(ctx, r.conn, change.TableID(table.OID))
		if len(locked) == 0 {
			return tablestate.Status{}, err
		}
		touched.status = locked[0].Status
	}
	return touched.status, nil
}

func (r *reconciler) truncateTable(ctx context.Context, table *object) error {
	_, err := r.conn.Exec(ctx, "SELECT slipstream.truncate_table($1)", table.storeOID)
	return err
}

// prepareChange precedes any change of o that older snapshots or a running copy must not see.
// It discards the rows of an incomplete copy, which could make the change fail.
func (r *reconciler) prepareChange(ctx context.Context, o *object) error {
	if err := r.excludeReaders(ctx, o); err != nil || o.Class != description.ClassRelation || !o.isLeaf() || r.isSeeding {
		return err
	}
	r.touchTable(o.OID).isAltered = true
	if status, err := r.loadStatus(ctx, o); err != nil || status.State != tablestate.Copying {
		return err
	}
	return r.truncateTable(ctx, o)
}

// hasUnwrittenRowsSQL selects the rows of slipstream.table_state for which the replica can have encoded values that it writes later. Those are
// a copy's, and those that apply holds back because the present transaction has given a large table a new lookup index.
const hasUnwrittenRowsSQL = "is_leaf AND (state = 'copying' OR CASE WHEN age(table_state.xmin) <= 0 THEN slipstream.is_large(store_oid) END)"

// restartCopies follows a change of a type's value format, which a running copy may have read.
// A table that waits for its seed's later snapshot is copied anyway if it gains a column, so only its present types matter.
func (r *reconciler) restartCopies(ctx context.Context) error {
	return r.restartSelectedCopies(ctx, "SELECT id FROM slipstream.table_state WHERE "+hasUnwrittenRowsSQL+`
		AND (cause <> $1 OR EXISTS (SELECT FROM slipstream.list_contained_types(store_oid) WHERE typtype IN ('e', 'c')))`, tablestate.CauseLaterSnapshot)
}

// restartRowTypeCopies is restartCopies for the tables whose columns contain the row type of relation.
func (r *reconciler) restartRowTypeCopies(ctx context.Context, relation *object) error {
	return r.restartSelectedCopies(ctx, `SELECT id FROM pg_class c, slipstream.table_state WHERE c.oid = $1 AND `+isColumnTypeSQL+`
		AND `+hasUnwrittenRowsSQL+` AND reltype = ANY (ARRAY(SELECT oid FROM slipstream.list_contained_types(store_oid)))`, relation.storeOID)
}

func (r *reconciler) restartSelectedCopies(ctx context.Context, query string, arguments ...any) error {
	ids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], query, arguments...)
	for _, id := range ids {
		r.touchTable(id).isAltered = true
	}
	return err
}

// checkRewrittenTables finds the tables whose new values the primary computed without logging them.
// A table that has no rows at this point of the log has none on the primary, and stays ready.
func (r *reconciler) checkRewrittenTables(ctx context.Context) error {
	for oid, touched := range r.tables {
		table, err := r.findCreated(ctx, description.ClassRelation, oid)
		if err != nil {
			return err
		}
		if table == nil || !touched.isRewritten {
			continue
		}
		if err := r.prepareChange(ctx, table); err != nil {
			return err
		}
		name, err := r.getRelationName(ctx, table.storeOID)
		if err != nil {
			return err
		}
		if touched.isRewritten, err = pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM ONLY "+name+")"); err != nil {
			return err
		}
	}
	return nil
}

func (r *reconciler) reconcileTables(ctx context.Context) error {
	if r.isStarting() { // Release 76adb19 guarded only the partition.
		if err := r.guardMisroutingTables(ctx); err != nil {
			return err
		}
	}
	var tables []*object
	for _, oid := range slices.Sorted(maps.Keys(r.tables)) {
		table, err := r.findCreated(ctx, description.ClassRelation, oid)
		if err != nil {
			return err
		} else if table != nil && (table.isTable() || table.Kind == description.KindSequence) {
			tables = append(tables, table)
		}
	}
	return r.runTableBatch(ctx, tables, func() error {
		return r.runOnRelations(ctx, tables, func(worker *reconciler, ctx context.Context, table *object) error {
			if err := worker.reconcileTable(ctx, table); err != nil {
				return fmt.Errorf("reconcile table %q (OID %d): %w", table.Name, table.OID, err)
			}
			return nil
		})
	})
}

// tableParts are the descriptions that belong to a table.
type tableParts struct {
	columns, indexes []*object
	// links include each one that has a failure. A table can have thousands of others.
	links []*object
	// replication is nil for a relation that is not a leaf.
	replication *object
	keyIndex    *object
	// generationRefusal and rowCheck are the results of findGenerationRefusal.
	generationRefusal string
	rowCheck          *tablestate.RowCheck
	// sourceRefusal is the result of findSourceRefusal.
	sourceRefusal string
	// hasInvalidName is set if the name of the table, its schema or a column has invalid bytes.
	hasInvalidName bool
}

func (r *reconciler) loadParts(ctx context.Context, table *object) (parts tableParts, err error) {
	for class, target := range map[description.Class]*[]*object{description.ClassColumn: &parts.columns, description.ClassIndex: &parts.indexes} {
		if *target, err = r.listChildren(ctx, table.OID, class); err != nil {
			return parts, err
		}
	}
	if parts.hasInvalidName, err = r.hasInvalidName(ctx, table, parts.columns); err != nil {
		return parts, err
	}
	parts.links = r.children[childrenKey{table.OID, description.ClassInheritance}]
	if parts.sourceRefusal, err = r.findSourceRefusal(ctx, table, parts.columns); err != nil {
		return parts, err
	}
	if parts.generationRefusal, parts.rowCheck, err = r.findGenerationRefusal(ctx, table, parts.columns); err != nil {
		return parts, err
	}
	if parts.replication, err = r.find(ctx, description.ObjectKey{Class: description.ClassReplication, OID: table.OID}); parts.replication != nil {
		parts.keyIndex = findKeyIndex(parts.indexes, parts.replication.Key)
	}
	return parts, err
}

// findRefusal returns the zero value if the relation can be replicated.
func (p *tableParts) findRefusal(table *object, isSelected bool) tablestate.Refusal {
	switch {
	case table.Kind == description.KindSequence:
		return tablestate.Refusal{Cause: tablestate.CauseSequence}
	case table.isLeaf() && !isSelected:
		return tablestate.Refusal{Cause: tablestate.CauseExcluded}
	case table.isLeaf() && p.replication == nil:
		return tablestate.Refusal{Cause: tablestate.CauseUnpublished}
	case table.isLeaf() && p.replication.Reason != "":
		return tablestate.Refusal{Cause: tablestate.CauseIneligible, Detail: p.replication.Reason}
	}
	if failure := p.findDefinitionFailure(table); failure != "" {
		return tablestate.Refusal{Cause: tablestate.CauseDefinition, Detail: failure}
	} else if p.sourceRefusal != "" {
		return tablestate.Refusal{Cause: tablestate.CauseUndecodableType, Detail: p.sourceRefusal}
	}
	return tablestate.Refusal{}
}

// findDefinitionFailure returns why the store lacks a part of the published relation, or "".
func (p *tableParts) findDefinitionFailure(table *object) string {
	switch {
	case table.failure != "":
		return table.failure
	case p.hasInvalidName:
		return string(errInvalidBytes)
	case p.generationRefusal != "":
		return p.generationRefusal
	}
	if reason := findColumnFailure(p.columns); reason != "" {
		return reason
	}
	for _, link := range p.links {
		if link.failure != "" && !link.isDropped {
			return fmt.Sprintf("its child (OID %d on the primary) could not be attached: %s", link.OID, link.failure)
		}
	}
	if table.isLeaf() && len(p.replication.Key) > 0 {
		if p.keyIndex == nil {
			return "its key index is not described"
		} else if p.keyIndex.failure != "" {
			return "its key index could not be created: " + p.keyIndex.failure
		}
	}
	return ""
}

// decideStatus returns the status that follows this reconciliation.
func (r *reconciler) decideStatus(table *object, refusal tablestate.Refusal, old tablestate.Status) tablestate.Status {
	touched := r.tables[table.OID]
	return tablestate.Next(old, tablestate.Reconciliation{
		Refusal: refusal, IsLeaf: table.isLeaf(), IsMaterializedView: table.Kind == description.KindMaterializedView,
		IsSeeding: r.isSeeding, IsStarting: r.isStarting(), IsAlwaysCopied: slices.Contains(r.options.AlwaysCopiedTables, change.TableID(table.OID)),
		Changes: tablestate.Changes{
			IsEmpty: touched.isEmpty, IsAbsent: touched.isAbsent, HasUnreliableLog: touched.isBusy, IsAltered: touched.isAltered,
			IsRewritten: touched.isRewritten, IsRepublished: touched.isRepublished, IsWrittenByScript: touched.isWrittenByScript,
			HasOutdatedValues: touched.hasOutdatedValues, IsRefreshedConcurrently: touched.isRefreshedConcurrently && r.options.Snapshots != nil,
		},
	})
}

// reconcileTable brings a table's defaults, indexes, state and guard up to date.
func (r *reconciler) reconcileTable(ctx context.Context, table *object) error {
	parts, err := r.loadParts(ctx, table)
	if err != nil {
		return err
	}
	name, err := r.getQualifiedName(ctx, table)
	if err != nil {
		return err
	}
	isSelected, err := r.isSelected(ctx, table)
	if err != nil {
		return err
	}
	if published := parts.replication; published != nil && published.previous != nil && !slices.Equal(published.Key, published.previous.Key) {
		if err := r.prepareChange(ctx, table); err != nil {
			return err
		}
	}
	if err := r.copyUncheckedRows(ctx, table, parts.rowCheck); err != nil {
		return err
	}
	old, err := r.loadStatus(ctx, table)
	if err != nil {
		return err
	}
	if table.isTable() {
		if err := r.reconcileDefaults(ctx, table, name, parts.columns); err != nil {
			return err
		}
		state := r.decideStatus(table, parts.findRefusal(table, isSelected), old).State
		isPlanned := r.isSeeding && table.isLeaf() && state == tablestate.Ready
		if err := r.reconcileIndexes(ctx, table, name, parts.indexes, parts.keyIndex, isPlanned); err != nil {
			return err
		}
	}
	status := r.decideStatus(table, parts.findRefusal(table, isSelected), old)
	isRestarted := status.Generation != old.Generation
	if isRestarted && status.Cause.KeepsOlderSnapshots() && r.options.Snapshots != nil {
		r.options.Snapshots.BeginPlanEpoch()
		return cmp.Or(r.saveTable(ctx, table, &parts, isSelected, status), r.exec(ctx, "SELECT slipstream.keep_guard(%d, %d)", table.storeOID, old.Generation))
	}
	if isRestarted && table.isLeaf() && (old.State == tablestate.Ready || old.State == tablestate.Copying) {
		if err := r.excludeReaders(ctx, table); err != nil {
			return err
		}
		if err := r.truncateTable(ctx, table); err != nil {
			return err
		}
	}
	if status, err = r.followCopyRecord(ctx, table, &parts, old, status); err != nil {
		return err
	}
	isRestarted = status.Generation != old.Generation
	isNewChild := r.newChildren[table.OID] != nil && status.State == tablestate.Ready
	if err := r.saveTable(ctx, table, &parts, isSelected, status); err != nil || !isRestarted && !isNewChild || r.isSeeding && status.State == tablestate.Ready {
		return err
	}
	// No plan can have a new relation, except through a parent.
	isInNoPlan := table.previous == nil && !r.hasNewLink
	return r.queueWrite(ctx, "SELECT slipstream."+choose(isInNoPlan, "create_guard", "install_guard")+"($1, $2)", table.storeOID, choose(isNewChild, -status.Generation, status.Generation))
}

// describeRows returns the names of the columns that a table's row changes have, those of the key with these numbers, and the layout.
func describeRows(columns []*object, key []int64) (names, keyNames []string, _ change.Layout) {
	names, keyNames = []string{}, []string{}
	var typeOIDs []uint32
	namesByNumber := map[int64]string{}
	for _, column := range columns {
		if column.Generated == "" && !column.isDropped {
			names, typeOIDs = append(names, column.Name), append(typeOIDs, column.Type.ID)
			namesByNumber[column.Sub] = column.Name
		}
	}
	for _, number := range key {
		if !slices.Contains(keyNames, namesByNumber[number]) {
			keyNames = append(keyNames, namesByNumber[number])
		}
	}
	return names, keyNames, change.HashLayout(names, typeOIDs)
}

func (r *reconciler) saveTable(ctx context.Context, table *object, parts *tableParts, isSelected bool, status tablestate.Status) error {
	var key []int64
	if parts.keyIndex != nil {
		key = parts.keyIndex.Key
	}
	r.tables[table.OID].status = status
	names, keyNames, layout := describeRows(parts.columns, key)
	return r.queueWrite(ctx, `
		INSERT INTO slipstream.table_state AS t (id, store_oid, is_leaf, is_selected, state, reason, generation, layout, columns, key_columns,
			revision, row_check, cause, catch_up_from)
		VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, 0, $12, $13, $14)
		ON CONFLICT (id) DO UPDATE SET (is_selected, state, reason, generation, layout, columns, key_columns, revision, row_check, cause, catch_up_from)
			= ($4, $5, $6, $7, $8, $9, $10, t.revision + ($11 OR t.row_check IS DISTINCT FROM $12)::int, $12, $13, $14)`,
		table.OID, table.storeOID, table.isLeaf(), isSelected, status.State, status.Reason, status.Generation,
		int64(layout), names, keyNames, r.tables[table.OID].isAltered, parts.rowCheck.Encode(), status.Cause, int64(status.CatchUpFrom))
}
