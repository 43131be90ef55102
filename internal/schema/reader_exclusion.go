package schema

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// A snapshot fixes the rows that a transaction reads, but not the definitions. This file keeps
// transactions on older snapshots away from the objects that a reconciliation changes.

// readerExclusion is what one reconciliation hides from older snapshots.
type readerExclusion struct {
	// barrier is nil while there are no readers, and after a global barrier.
	barrier change.Barrier
	// guardedTables holds OIDs of the store.
	guardedTables map[uint32]bool
	changedNames  []string
	// implicitChanges holds the catalog of each object of excludeImplicitUsers, by its OID in the store. formerUsers are its users before the change.
	implicitChanges map[uint32]string
	formerUsers     []change.VisibilityChange
	// newChildren holds, by OID, the new or empty tables that older snapshots may scan through a parent, where they find no rows.
	newChildren map[uint32]*object
	// concurrentDetaches are the links that DETACH PARTITION CONCURRENTLY has dropped.
	concurrentDetaches []*object
	// mayRetainPartitions is set unless slipstream.retained_partition is empty.
	mayRetainPartitions bool
}

// excludeReaders precedes a change of o that the readers on older snapshots must not see.
func (r *reconciler) excludeReaders(ctx context.Context, o *object) error {
	if o.Class == description.ClassRelation && o.isTable() {
		if err := r.releaseLinkedPartitions(ctx, o); err != nil {
			return err
		}
	}
	switch {
	case r.barrier == nil || o.creator == r.payload.XID:
		return nil
	case o.Class == description.ClassRelation && o.isTable():
		return r.excludeTableReaders(ctx, o.storeOID)
	case o.Class == description.ClassRelation && o.Kind != description.KindComposite, o.Class == description.ClassFunction,
		o.isDropped && slices.Contains([]description.Class{description.ClassRelation, description.ClassType, description.ClassSchema}, o.Class):
		if r.changedNames = append(r.changedNames, o.Name); o.previous != nil {
			r.changedNames = append(r.changedNames, o.previous.Name)
		}
		return r.barrier(ctx, change.BarrierScope{})
	case o.Class == description.ClassCheck:
		domain, err := r.findCreated(ctx, description.ClassType, o.parent)
		if domain == nil {
			return err // The domain's own drop excludes its readers.
		}
		return r.excludeTypeUsers(ctx, []uint32{domain.storeOID})
	case systemCatalogs[o.Class].table != "":
		return r.excludeImplicitUsers(ctx, o)
	default:
		return r.excludeAllReaders(ctx)
	}
}

// excludeImplicitUsers precedes a change of an object that a statement can use without its name.
func (r *reconciler) excludeImplicitUsers(ctx context.Context, o *object) error {
	if r.barrier == nil || r.implicitChanges[o.storeOID] != "" {
		return nil
	} else if r.options.Snapshots == nil {
		return r.excludeAllReaders(ctx)
	} else if r.implicitChanges == nil {
		r.implicitChanges = map[uint32]string{}
	}
	r.implicitChanges[o.storeOID] = systemCatalogs[o.Class].table
	f := additionFinder{r, r.formerUsers}
	err := f.addUsers(ctx, o.storeOID)
	r.formerUsers = f.additions
	return errors.Join(err, r.barrier(ctx, change.BarrierScope{}))
}

// excludeTypeUsers excludes the readers that can reach one of the store's types, or an object that depends on it.
func (r *reconciler) excludeTypeUsers(ctx context.Context, typeOIDs []uint32) error {
	names, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[string], "SELECT DISTINCT name::text FROM slipstream.list_dependent_names('pg_type', $1)", typeOIDs)
	r.changedNames = append(r.changedNames, names...)
	return errors.Join(err, r.barrier(ctx, change.BarrierScope{}))
}

func (r *reconciler) excludeTableReaders(ctx context.Context, storeOID uint32) error {
	if r.guardedTables == nil {
		r.guardedTables = map[uint32]bool{}
	}
	r.guardedTables[storeOID] = true
	return r.barrier(ctx, change.BarrierScope{})
}

func (r *reconciler) excludeAllReaders(ctx context.Context) error {
	barrier := r.barrier
	r.barrier = nil
	return barrier(ctx, change.BarrierScope{IsGlobal: true})
}

// prepareAttachment is prepareChange for a table that gets a parent. Older snapshots may go on reading that parent if the child has no row
// in any of them, and keepsRouting says that no row of theirs now belongs to it.
func (r *reconciler) prepareAttachment(ctx context.Context, child *object, keepsRouting bool) (err error) {
	isEmpty, keepsReaders := child.creator == r.payload.XID, keepsRouting && r.barrier != nil && r.options.Snapshots != nil
	if keepsReaders && !isEmpty && child.isLeaf() {
		if isEmpty, err = pgclient.QueryValue[bool](ctx, r.conn, `SELECT EXISTS (SELECT FROM slipstream.table_state JOIN pg_class c ON c.oid = store_oid
			WHERE id = $1 AND state = 'ready' AND NOT relhassubclass AND pg_relation_size(store_oid) = 0)`, child.OID); err != nil {
			return err
		}
	}
	if !keepsReaders || !isEmpty {
		return r.prepareInterruptingChange(ctx, child)
	} else if r.newChildren == nil {
		r.newChildren = map[uint32]*object{}
	}
	if r.newChildren[child.OID] = child; child.creator == r.payload.XID {
		return r.prepareChange(ctx, child)
	}
	r.touchTable(child.OID).isAltered = true
	return r.releaseLinkedPartitions(ctx, child)
}

// areReadersExcluded reports whether a further change of table costs its readers nothing.
func (r *reconciler) areReadersExcluded(table *object) bool {
	return r.barrier == nil || table.creator == r.payload.XID || r.guardedTables[table.storeOID]
}

// excludeReadersOfDroppedObjects precedes the first drop, which can cascade to the others.
func (r *reconciler) excludeReadersOfDroppedObjects(ctx context.Context) error {
	var relationOIDs []uint32
	for _, o := range r.dropped {
		if _, isStandalone := systemCatalogs[o.Class]; !isStandalone || o.storeOID == 0 {
			continue
		}
		if err := r.excludeReaders(ctx, o); err != nil {
			return err
		}
		if o.Class == description.ClassRelation {
			relationOIDs = append(relationOIDs, o.storeOID)
		}
	}
	if r.barrier == nil || len(relationOIDs) == 0 {
		return nil
	}
	parentOIDs, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT DISTINCT inhparent FROM pg_inherits WHERE inhrelid = ANY ($1)", relationOIDs)
	for _, oid := range parentOIDs {
		err = errors.Join(err, r.excludeTableReaders(ctx, oid))
	}
	return err
}

// isColumnTypeSQL tests whether another relation or type contains the row type reltype.
const isColumnTypeSQL = `EXISTS (SELECT FROM pg_type t JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[t.oid, typarray])
	WHERE t.oid = reltype AND classid IN ('pg_class'::regclass, 'pg_type'::regclass) AND deptype = 'n' OFFSET 0)`

// finishExclusion comes last, so that readers can finish while the reconciliation waits for their locks.
func (r *reconciler) finishExclusion(ctx context.Context) error {
	if err := r.announceLocalTypes(ctx); err != nil || r.barrier == nil {
		return err
	}
	if len(r.guardedTables) > 0 {
		// The values of a column change with the table whose row type they have.
		isColumnType, err := pgclient.QueryValue[bool](ctx, r.conn, `
			WITH guarded AS MATERIALIZED (SELECT reltype, slipstream.guard_change(oid) FROM pg_class WHERE oid = ANY ($1))
			SELECT coalesce(bool_or(`+isColumnTypeSQL+`), false) FROM guarded`,
			slices.Collect(maps.Keys(r.guardedTables)))
		if err != nil {
			return err
		} else if isColumnType {
			if err := r.excludeRowTypeUsers(ctx); err != nil || r.barrier == nil {
				return err
			}
		}
	}
	if err := r.recordAdditions(ctx); err != nil || len(r.changedNames) == 0 {
		return err
	}
	return r.barrier(ctx, change.BarrierScope{Names: r.changedNames})
}

// excludeRowTypeUsers excludes the readers of the relations and types that contain the row types of the guarded tables.
func (r *reconciler) excludeRowTypeUsers(ctx context.Context) error {
	var typeOIDs []uint32
	var hasOnlyViews bool
	if err := r.conn.QueryRow(ctx, `SELECT array_agg(DISTINCT t.oid),
			bool_and(classid = 'pg_class'::regclass AND (SELECT relkind = 'v' FROM pg_class WHERE oid = objid)) IS TRUE
		FROM pg_class c JOIN pg_type t ON t.oid = reltype JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[t.oid, typarray])
		WHERE c.oid = ANY ($1) AND classid IN ('pg_class'::regclass, 'pg_type'::regclass) AND deptype = 'n'`,
		slices.Collect(maps.Keys(r.guardedTables))).Scan(&typeOIDs, &hasOnlyViews); err != nil {
		return err
	} else if hasOnlyViews {
		return r.excludeTypeUsers(ctx, typeOIDs)
	}
	for _, oid := range typeOIDs {
		if err := r.excludeImplicitUsers(ctx, &object{ObjectKey: description.ObjectKey{Class: description.ClassType}, storeOID: oid}); err != nil {
			return err
		}
	}
	return nil
}

// removeChangeGuards drops the change guards that every snapshot passes, and the guards of released partitions.
func removeChangeGuards(ctx context.Context, s session) error {
	const removable = `FROM pg_statistic_ext WHERE stxnamespace = 'pg_catalog'::regnamespace AND (
		starts_with(stxname, 'slipstream_change_') AND age(xmin) > (SELECT max(age(backend_xmin)) FROM pg_stat_activity)
		OR starts_with(stxname, 'slipstream_detach_') AND stxrelid NOT IN (SELECT child_oid FROM slipstream.retained_partition))`
	oids, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], "SELECT DISTINCT stxrelid "+removable)
	for _, oid := range oids {
		err = errors.Join(err, runWithLockTimeout(ctx, s, func() error {
			if err := s.lockGuardedTable(ctx, oid); err != nil {
				return err
			}
			return s.exec(ctx, "SELECT slipstream.retire_guard(stxname) %s AND stxrelid = %d", removable, oid)
		}))
	}
	return err
}
