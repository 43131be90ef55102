package schema

import (
	"cmp"
	"context"
	"fmt"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// createLink attaches a partition, or adds an inheritance parent. If it fails, the parent refuses reads.
func (r *reconciler) createLink(ctx context.Context, link *object) error {
	// A new partition changes the state of its parent only by a failure, which reconcileObject handles.
	if link.Bound == "" || link.previous != nil {
		r.touchTable(link.parent)
	}
	r.isSelectionStale, r.hasNewLink = true, true
	parent, parentError := r.findCreated(ctx, description.ClassRelation, link.parent)
	child, childError := r.findCreated(ctx, description.ClassRelation, link.OID)
	if parent == nil || child == nil {
		return cmp.Or[error](parentError, childError, pgclient.UnsupportedError("the child table is missing"))
	}
	if isLinked, err := r.isLinked(ctx, parent, child); err != nil || isLinked {
		return err
	}
	// Attaching locks and scans the default partition.
	defaults, err := r.load(ctx, `class = 'relation' AND oid = ANY (ARRAY(SELECT oid FROM slipstream.object
		WHERE sub = $1 AND definition ->> 'bound' = 'DEFAULT'))`, parent.OID)
	for _, partition := range defaults {
		err = cmp.Or(err, r.prepareInterruptingChange(ctx, partition))
	}
	if err != nil {
		return err
	}
	// With a default partition, the new bounds would exclude rows that an older snapshot has there.
	if err := cmp.Or(r.prepareAttachment(ctx, child, len(defaults) == 0 || link.Bound == "DEFAULT"), r.clearDisplayedFlags(ctx, child.storeOID)); err != nil {
		return err
	}
	var childName, parentName string
	if err := r.conn.QueryRow(ctx, "SELECT $1::oid::regclass::text, $2::oid::regclass::text", child.storeOID, parent.storeOID).Scan(&childName, &parentName); err != nil {
		return err
	}
	if link.Bound != "" {
		statement := fmt.Sprintf("ALTER TABLE %s ATTACH PARTITION %s %s", parentName, childName, link.Bound)
		return r.attachBesideRetainedPartition(ctx, parent, link.Bound, func() error {
			_, err := r.conn.Exec(ctx, "SELECT slipstream.attach_without_scan($1, $2, $3)", statement, parent.storeOID, child.storeOID)
			return err
		})
	}
	// A child can have dropped NOT NULL after it began to inherit.
	return r.exec(ctx, `UPDATE pg_attribute SET attnotnull = false WHERE attrelid = %d AND attnotnull AND attnum > 0
			AND attname IN (SELECT attname FROM pg_attribute WHERE attrelid = %d AND NOT attnotnull);
		ALTER TABLE %s INHERIT %s`, parent.storeOID, child.storeOID, childName, parentName)
}

func (r *reconciler) isLinked(ctx context.Context, parent, child *object) (bool, error) {
	return pgclient.QueryValue[bool](ctx, r.conn, "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = $1 AND inhparent = $2 AND NOT inhdetachpending)",
		child.storeOID, parent.storeOID)
}

func (r *reconciler) dropLink(ctx context.Context, parent, link *object) error {
	r.isSelectionStale = true
	child, err := r.findCreated(ctx, description.ClassRelation, link.OID)
	if child == nil {
		return err
	}
	if isLinked, err := r.isLinked(ctx, parent, child); err != nil || !isLinked {
		return err
	}
	if isRetained, err := r.retainPartition(ctx, parent, child, link); err != nil || isRetained {
		return err
	}
	if err := cmp.Or(r.excludeReaders(ctx, parent), r.excludeReaders(ctx, child), r.clearDisplayedFlags(ctx, child.storeOID)); err != nil {
		return err
	}
	altered, named, action := child, parent, "NO INHERIT "
	if link.Bound != "" {
		altered, named, action = parent, child, "DETACH PARTITION "
	}
	name, err := r.getRelationName(ctx, named.storeOID)
	if err != nil {
		return err
	}
	return r.execOn(ctx, "ALTER", altered, action+name)
}
