package schema

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// One command can change thousands of partitions, and a round trip costs more than most lookups.
// This file runs for all tables at once the statements that a reconciliation would run for each.

// tableBatch has the results of those statements. Its OIDs are the store's, and it need not have any table.
type tableBatch struct {
	// isCompleteList has entries of ClassMembers for which pruneMembers would find nothing.
	isCompleteList map[*description.Entry]bool
	// hasClearedFlags has the tables that need no further clearDisplayedFlags.
	hasClearedFlags map[uint32]bool
	// hasUnusedRowType is the result of findUnusedRowTypes, if the reconciliation cannot give them a user.
	hasUnusedRowType map[uint32]bool
	// indexes has results of loadIndexes, each of which serves only the next call.
	indexes map[uint32]map[string]storeIndex
	// writes, unless it is nil, has the statements of queueWrite.
	writes *pgx.Batch
}

// findCompleteMemberLists follows loadDescribed.
func (r *reconciler) findCompleteMemberLists(ctx context.Context, entries []description.Entry) error {
	var batch pgx.Batch
	isComplete := map[*description.Entry]bool{}
	for index := range entries {
		e := &entries[index]
		if table := r.objects[description.ObjectKey{Class: description.ClassRelation, OID: e.OID}]; e.Class != description.ClassMembers || table == nil || table.previous == nil {
			continue
		}
		members, err := e.Definition.Decode()
		if err != nil {
			return err
		}
		batch.Queue("SELECT FROM slipstream.object WHERE "+unlistedMembersSQL, e.OID, append(members.Indexes, members.Children...), members.Parents).
			Exec(func(tag pgconn.CommandTag) error {
				isComplete[e] = tag.RowsAffected() == 0
				return nil
			})
	}
	if batch.Len() < 2 {
		return nil
	}
	r.batch.isCompleteList = isComplete
	return r.conn.SendBatch(ctx, &batch).Close()
}

// listAlteredRelations returns the existing relations of which the reconciliation changes a column or an index, or that it has touched.
// hasAlteredColumns has those that beginColumnAlteration will get.
func (r *reconciler) listAlteredRelations(ctx context.Context) (relations []*object, hasAlteredColumns map[uint32]bool, _ error) {
	oids, hasAlteredColumns := slices.Collect(maps.Keys(r.tables)), map[uint32]bool{}
	var keys []description.ObjectKey
	for _, o := range slices.Concat(r.changed, r.dropped) {
		switch {
		case o.Class == description.ClassColumn && (o.isDropped || o.isColumnAltered()):
			if hasAlteredColumns[o.parent] = true; o.isDropped {
				keys = append(keys, description.ObjectKey{Class: description.ClassComment, OID: o.OID, Sub: o.Sub})
			}
		case o.Class != description.ClassIndex:
			continue
		}
		oids = append(oids, o.parent)
	}
	slices.Sort(oids)
	if oids = slices.Compact(oids); len(oids) < 2 {
		return nil, nil, nil
	}
	for _, oid := range oids {
		keys = append(keys, description.ObjectKey{Class: description.ClassRelation, OID: oid}, description.ObjectKey{Class: description.ClassReplication, OID: oid})
	}
	err := r.loadKeys(ctx, keys...)
	for _, oid := range oids {
		if o := r.objects[description.ObjectKey{Class: description.ClassRelation, OID: oid}]; o != nil && !o.isDropped && o.storeOID != 0 && o.previous != nil && o.isTable() {
			relations = append(relations, o)
		}
	}
	return relations, hasAlteredColumns, err
}

// prepareTableBatch follows the scripts of extensions, and precedes all other DDL on relations.
func (r *reconciler) prepareTableBatch(ctx context.Context) error {
	if r.isComplete {
		return nil
	}
	tables, hasAlteredColumns, err := r.listAlteredRelations(ctx)
	if len(tables) < 2 || err != nil {
		return err
	}
	var ids []change.TableID
	var oids, alteredStoreOIDs []uint32
	for _, table := range tables {
		if ids, oids = append(ids, change.TableID(table.OID)), append(oids, table.OID); hasAlteredColumns[table.OID] {
			alteredStoreOIDs = append(alteredStoreOIDs, table.storeOID)
		}
	}
	if err := r.loadTableParts(ctx, oids); err != nil {
		return err
	}
	locked, err := tablestate.LockTables(ctx, r.conn, ids...)
	for _, table := range locked {
		touched := r.touchTable(uint32(table.ID))
		touched.status = cmp.Or(touched.status, table.Status)
	}
	if len(alteredStoreOIDs) == 0 || err != nil {
		return err
	}
	if err := r.clearDisplayedFlags(ctx, alteredStoreOIDs...); err != nil {
		return err
	}
	r.batch.hasClearedFlags = newOIDSet(alteredStoreOIDs)
	mayUseRowType := func(o *object) bool {
		return o.Class == description.ClassExtension || o.Type.Class == description.ClassRelation
	}
	if !slices.ContainsFunc(r.changed, mayUseRowType) {
		r.batch.hasUnusedRowType, err = r.findUnusedRowTypes(ctx, alteredStoreOIDs)
	}
	return err
}

func newOIDSet(oids []uint32) map[uint32]bool {
	set := make(map[uint32]bool, len(oids))
	for _, oid := range oids {
		set[oid] = true
	}
	return set
}

// findUnusedRowTypes returns those of the relations on whose row type no other object depends, and that have no index with an expression or a predicate.
func (s session) findUnusedRowTypes(ctx context.Context, storeOIDs []uint32) (map[uint32]bool, error) {
	unused, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], `
		SELECT c.oid FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = ANY ($1)
			AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[t.oid, typarray]) AND deptype <> 'i' OFFSET 0)
			AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred::text <> `+falsePredicateSQL+`::text) OFFSET 0)`, storeOIDs)
	return newOIDSet(unused), err
}

// runTableBatch calls reconcile, which reconciles each of the tables and reads no other's state or guard.
func (r *reconciler) runTableBatch(ctx context.Context, tables []*object, reconcile func() error) (err error) {
	if r.isComplete || len(tables) < 2 {
		return reconcile()
	}
	var storeOIDs []uint32
	for _, table := range tables {
		storeOIDs = append(storeOIDs, table.storeOID)
	}
	if r.batch.indexes, err = r.loadIndexesOfTables(ctx, storeOIDs); err != nil {
		return err
	}
	r.batch.writes = &pgx.Batch{}
	defer func() { r.batch.indexes, r.batch.writes = nil, nil }()
	if err := reconcile(); err != nil {
		return err
	}
	return r.conn.SendBatch(ctx, r.batch.writes).Close()
}

// loadIndexes is that of session.
func (r *reconciler) loadIndexes(ctx context.Context, storeOID uint32) (map[string]storeIndex, error) {
	if indexes := r.batch.indexes[storeOID]; indexes != nil {
		delete(r.batch.indexes, storeOID)
		return indexes, nil
	}
	return r.session.loadIndexes(ctx, storeOID)
}

// queueWrite runs a statement now, or at the end of runTableBatch.
func (r *reconciler) queueWrite(ctx context.Context, sql string, arguments ...any) error {
	if r.batch.writes != nil {
		r.batch.writes.Queue(sql, arguments...)
		return nil
	}
	_, err := r.conn.Exec(ctx, sql, arguments...)
	return err
}
