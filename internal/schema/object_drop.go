package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"slipstream/internal/schema/description"
)

// dropOrder drops an extension before its members, and a table before its parts.
var dropOrder = []description.Class{description.ClassExtension, description.ClassSchema, description.ClassRelation, description.ClassPolicy, description.ClassInheritance, description.ClassColumn, description.ClassIndex}

// dropObjects cascades, because the primary has dropped all dependent objects in the same command.
func (r *reconciler) dropObjects(ctx context.Context) error {
	if err := r.excludeReadersOfDroppedObjects(ctx); err != nil {
		return err
	}
	tables, depths := map[*object]*object{}, map[*object]int{}
	for _, o := range r.dropped {
		if o.Class == description.ClassRelation && o.isLeaf() { // Any of the drops can cascade to it.
			if _, err := r.conn.Exec(ctx, "SELECT slipstream.retire_files($1)", o.storeOID); err != nil {
				return err
			}
		}
		if o.Class == description.ClassRelation && o.isTable() || o.Class == description.ClassInheritance {
			if err := r.invalidateDefaultPartitions(ctx, o); err != nil {
				return err
			}
		}
		if o.Class == description.ClassColumn {
			table, err := r.findCreated(ctx, description.ClassRelation, o.parent)
			if table != nil {
				tables[o], depths[table] = table, 0
			}
			if err != nil {
				return err
			}
		}
	}
	if err := r.countAncestors(ctx, depths); err != nil {
		return err
	}
	if err := r.detachRemainingChildren(ctx); err != nil {
		return err
	}
	rank := func(o *object) uint { return uint(slices.Index(dropOrder, o.Class)) } // other classes last
	slices.SortStableFunc(r.dropped, func(a, b *object) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(depths[tables[a]], depths[tables[b]]))
	})
	for _, o := range r.dropped {
		if err := r.dropObject(ctx, o); err != nil {
			return fmt.Errorf("drop %s %q: %w", o.ObjectKey, o.Name, err)
		}
	}
	return nil
}

// detachRemainingChildren keeps the drop of a table from cascading to its former children. One audit can find both a detach and that drop.
func (r *reconciler) detachRemainingChildren(ctx context.Context) error {
	for _, link := range r.dropped {
		if parent := r.objects[description.ObjectKey{Class: description.ClassRelation, OID: link.parent}]; link.Class == description.ClassInheritance && parent != nil && parent.isDropped {
			if err := r.dropLink(ctx, parent, link); err != nil {
				return fmt.Errorf("detach relation %d from %q: %w", link.OID, parent.Name, err)
			}
		}
	}
	return nil
}

// invalidateDefaultPartitions precedes the drop of a partition or of its link. PostgreSQL then invalidates the cached
// constraint of the default partition, but not those of its descendants, which would reject the rows that they now receive.
func (s session) invalidateDefaultPartitions(ctx context.Context, dropped *object) error {
	_, err := s.conn.Exec(ctx, `UPDATE pg_class SET relispartition = true WHERE oid = ANY (ARRAY(SELECT relid FROM pg_partition_tree((
		SELECT c.oid FROM pg_partitioned_table JOIN pg_class c ON c.oid = partdefid AND relkind = 'p' WHERE partrelid = (SELECT inhparent FROM pg_inherits
			WHERE inhrelid = (SELECT store_oid FROM slipstream.object WHERE class = 'relation' AND oid = $1 AND sub = 0) AND inhseqno = 1))) WHERE level > 0))`, dropped.OID)
	return err
}

func (r *reconciler) dropObject(ctx context.Context, o *object) error {
	if o.Class == description.ClassStatistics { // reconcileStatistics drops it.
		return nil
	}
	if o.Class == classOperatorClass {
		return r.dropPlaceholderOperatorClass(ctx, o)
	}
	if o.Class == description.ClassCheck {
		_, err := r.dropCheck(ctx, o)
		return err
	}
	if _, isStandalone := systemCatalogs[o.Class]; !isStandalone {
		table, err := r.findCreated(ctx, description.ClassRelation, o.parent)
		if table == nil {
			return err
		}
		r.touchTable(table.OID)
		switch o.Class {
		case description.ClassColumn:
			return r.dropColumn(ctx, table, o)
		case description.ClassIndex:
			return r.dropIndex(ctx, table, o)
		case description.ClassInheritance:
			return r.dropLink(ctx, table, o)
		default:
			return r.dropPolicy(ctx, table, o)
		}
	}
	if err := r.dropPartDescriptions(ctx, o); err != nil {
		return err
	}
	identity, err := r.getStoreIdentity(ctx, o)
	if identity == "" {
		return err
	}
	if isMember, err := r.isExtensionMember(ctx, o); err != nil || isMember {
		return err
	}
	switch err := r.exec(ctx, "DROP %s CASCADE", identity); {
	case err == nil && o.Class == description.ClassCast:
		return r.dropCastFunctions(ctx, o)
	case err == nil && o.failure != "":
		return r.exec(ctx, "DROP FUNCTION IF EXISTS %s", getRefusalFunctionName(o))
	default:
		return err
	}
}

// dropPartDescriptions removes the descriptions and the state that belong to a dropped relation or type.
func (r *reconciler) dropPartDescriptions(ctx context.Context, o *object) error {
	condition := "parent = $1 AND class = 'label'"
	if o.Class == description.ClassRelation {
		condition = "parent = $1 AND class <> 'label' OR class = 'link' AND oid = $1"
		if _, err := r.conn.Exec(ctx, "DELETE FROM slipstream.table_state WHERE id = $1", o.OID); err != nil {
			return err
		}
	} else if o.Class != description.ClassType {
		return nil
	}
	parts, err := r.load(ctx, condition, o.OID)
	for _, part := range parts {
		part.isDropped = true
		if part.Class == description.ClassInheritance && part.failure != "" {
			r.touchTable(part.parent)
		}
	}
	return err
}
