package schema

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// Rows and SQL text name an enum value by the label that it had when they were written. A rename
// waits for the writers of the tables that it sees (capture/sql/primary_type_change.sql). This file covers
// the DDL that it cannot see: uncommitted, or committed after its snapshot.

// checkRenamedLabels has the tables copied that can receive rows with outdated labels.
func (r *reconciler) checkRenamedLabels(ctx context.Context) error {
	for _, relabel := range r.relabels {
		awaited, err := relabel.Definition.Decode()
		if err != nil {
			return err
		}
		users, err := r.findTypeUsers(ctx, description.ClassType, relabel.OID)
		if err != nil {
			return err
		}
		r.markTablesBusy(slices.DeleteFunc(users.relations, func(oid uint32) bool { return slices.Contains(awaited.Tables, oid) }))
	}
	if r.payload.XID == 0 || len(r.changed) == 0 {
		return nil
	}
	labels, err := r.load(ctx, "class = 'label' AND writer <> creator AND writer >= $1::text::xid8", strconv.FormatUint(r.payload.GetOldestXID(), 10))
	if err != nil {
		return err
	}
	for _, label := range labels {
		if !r.payload.Includes(label.writer) {
			if err := r.checkOverlappedRename(ctx, label); err != nil {
				return err
			}
		}
	}
	return r.checkOverlappedTypeChanges(ctx)
}

// checkOverlappedRename handles a payload that was written before the label's rename committed.
func (r *reconciler) checkOverlappedRename(ctx context.Context, label *object) error {
	users, err := r.findTypeUsers(ctx, description.ClassType, label.parent)
	if err != nil {
		return err
	}
	for _, o := range r.changed {
		isPartOfUser := slices.Contains(users.relations, o.parent)
		if isInBound, err := r.hasValueInBound(ctx, o, users); err != nil {
			return err
		} else if hasConstant := r.hasConstant(o, users, "'"); hasConstant && o.Class == description.ClassIndex {
			o.discardIndexText()
		} else if isInBound || hasConstant {
			return fmt.Errorf("%w: %s %q may name an enum value by the label that it had before a concurrent rename to %q",
				description.ErrReseed, o.ObjectKey, o.Name, label.Name)
		}
		if isPartOfUser && o.canAddTypeUser() {
			r.markTablesBusy(users.relations)
		}
	}
	return nil
}

// hasValueInBound reports whether o is a partition's link whose bound can have a value of one of the types.
// A bound does not name the types of its literals, so this looks for them in the columns and expressions of the partition key.
func (r *reconciler) hasValueInBound(ctx context.Context, o *object, users typeUsers) (bool, error) {
	if !strings.Contains(o.Bound, "'") || !slices.Contains(users.relations, o.parent) {
		return false, nil
	}
	parent, err := r.findCreated(ctx, description.ClassRelation, o.parent)
	if parent == nil {
		return true, err
	}
	return pgclient.QueryValue[bool](ctx, r.conn, `SELECT NOT EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = $1
		AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = partrelid AND attnum = ANY (partattrs) AND atttypid = ANY ($2::oid[]))
		AND NOT EXISTS (SELECT FROM unnest($2::oid[]) type_oid WHERE partexprs::text ~ (' ' || type_oid::text || '[ }]')))`, parent.storeOID, users.typeOIDs)
}

var nameEndPattern = regexp.MustCompile(`^(\W|$)`)

// hasConstant reports whether o's SQL text has a constant of one of the types, by its present name or by that in o's bindings.
// terminators are the characters with which such a value can end.
func (r *reconciler) hasConstant(o *object, users typeUsers, terminators ...string) bool {
	names := slices.Clone(users.typeNames)
	for _, b := range o.Bindings {
		if described := r.objects[b.ObjectKey]; b.IsType && described != nil && slices.Contains(users.storeOIDs, described.storeOID) {
			names = append(names, b.SchemaName+"."+b.Name)
		}
	}
	removeQuotes := strings.NewReplacer(`"`, "").Replace
	text := removeQuotes(strings.Join([]string{o.Query, o.Default, o.Create, o.Body, o.Using, o.Check, o.PartitionKey}, " "))
	return slices.ContainsFunc(names, func(name string) bool {
		return slices.ContainsFunc(terminators, func(terminator string) bool {
			return slices.ContainsFunc(strings.Split(text, terminator+"::"+removeQuotes(name))[1:], nameEndPattern.MatchString)
		})
	})
}

func (r *reconciler) markTablesBusy(relations []uint32) {
	for _, oid := range relations {
		r.touchTable(oid).isBusy = true
	}
}

// typeUsers is what contains an enum or a row type, at any depth. That includes the type itself.
type typeUsers struct {
	// relations are the primary's OIDs of tables, views and composite types.
	relations []uint32
	typeNames []string
	// typeOIDs are the store's OIDs of the same types.
	typeOIDs []uint32
	// storeOIDs are those of the same types, or of their relations.
	storeOIDs []uint32
}

// findTypeUsers takes the primary's OID of an object of ClassType or ClassRelation.
func (r *reconciler) findTypeUsers(ctx context.Context, class description.Class, oid uint32) (users typeUsers, err error) {
	used, err := r.findCreated(ctx, class, oid)
	if used == nil {
		return users, err
	}
	if err := r.conn.QueryRow(ctx, `
		WITH RECURSIVE containing(oid) AS (
			SELECT CASE WHEN $2 THEN (SELECT reltype FROM pg_class WHERE oid = $1) ELSE $1 END
			UNION
			SELECT CASE classid WHEN 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END
			FROM containing c, LATERAL (SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = c.oid OFFSET 0) d
			WHERE classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objsubid > 0)
		SELECT array_agg(coalesce(nullif(typrelid, 0), oid)), array_agg(format_type(oid, NULL)), array_agg(oid)
		FROM pg_type WHERE oid = ANY (ARRAY(TABLE containing))`,
		used.storeOID, class == description.ClassRelation).Scan(&users.storeOIDs, &users.typeNames, &users.typeOIDs); err != nil {
		return users, err
	}
	if class == description.ClassRelation && len(users.typeOIDs) <= 2 { // Only its array contains it.
		users.relations = []uint32{oid}
	} else {
		users.relations, err = r.findPrimaryRelations(ctx, users.storeOIDs)
	}
	return users, err
}

// findPrimaryRelations returns the primary's OIDs of the store's relations storeOIDs.
func (r *reconciler) findPrimaryRelations(ctx context.Context, storeOIDs []uint32) ([]uint32, error) {
	if len(storeOIDs) == 0 {
		return nil, nil
	}
	oids, err := pgclient.QueryRows(ctx, r.conn, pgx.RowTo[uint32], "SELECT oid FROM slipstream.object WHERE class = 'relation' AND store_oid = ANY ($1)", storeOIDs)
	for _, o := range r.changed { // New relations have not been saved yet.
		if o.Class == description.ClassRelation && o.previous == nil && slices.Contains(storeOIDs, o.storeOID) {
			oids = append(oids, o.OID)
		}
	}
	return oids, err
}
