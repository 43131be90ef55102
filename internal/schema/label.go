package schema

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Rows and SQL text name an enum value by the label that it had when they were written. A rename
// waits for the writers of the tables that it sees (capture/sql/primary_type_change.sql). This file covers
// the DDL that it cannot see: uncommitted, or committed after its snapshot.

// checkRenamedLabels has the tables copied that can receive rows with outdated labels.
func (r *reconciler) checkRenamedLabels(ctx context.Context) error {
	for _, relabel := range r.relabels {
		awaited, err := relabel.Definition.decode()
		if err != nil {
			return err
		}
		users, err := r.findEnumUsers(ctx, relabel.OID)
		if err != nil {
			return err
		}
		r.markTablesBusy(slices.DeleteFunc(users.relations, func(oid uint32) bool { return slices.Contains(awaited.Tables, oid) }))
	}
	if r.payload.XID == 0 || len(r.changed) == 0 {
		return nil
	}
	oldestXID := slices.Min(append([]uint64{r.payload.snapshot.xmax}, r.payload.snapshot.running...))
	labels, err := r.load(ctx, "class = 'label' AND writer <> creator AND writer >= $1::text::xid8", strconv.FormatUint(oldestXID, 10))
	if err != nil {
		return err
	}
	for _, label := range labels {
		if !r.payload.includes(label.writer) {
			if err := r.checkOverlappedRename(ctx, label); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOverlappedRename handles a payload that was written before the label's rename committed.
func (r *reconciler) checkOverlappedRename(ctx context.Context, label *object) error {
	users, err := r.findEnumUsers(ctx, label.parent)
	if err != nil {
		return err
	}
	for _, o := range r.changed {
		isPartOfUser := slices.Contains(users.relations, o.parent)
		if o.Bound != "" && isPartOfUser || r.hasConstant(o, users) {
			return fmt.Errorf("%w: %s %q may name an enum value by the label that it had before a concurrent rename to %q",
				ErrReseed, o.objectKey, o.Name, label.Name)
		}
		hasNewType := o.Class == classColumn && (o.previous == nil || o.Type.ID != o.previous.Type.ID)
		if isPartOfUser && (hasNewType || o.Class == classReplication) {
			r.markTablesBusy(users.relations)
		}
	}
	return nil
}

// hasConstant reports whether o's SQL text has a constant of one of the types, by its present name or by that in o's bindings.
func (r *reconciler) hasConstant(o *object, users enumUsers) bool {
	names := slices.Clone(users.typeNames)
	for _, b := range o.Bindings {
		if described := r.objects[b.objectKey]; b.IsType && described != nil && slices.Contains(users.storeOIDs, described.storeOID) {
			names = append(names, b.SchemaName+"."+b.Name)
		}
	}
	removeQuotes := strings.NewReplacer(`"`, "").Replace
	text := removeQuotes(strings.Join([]string{o.Query, o.Default, o.Create, o.Body, o.Using, o.Check, o.PartitionKey}, " "))
	return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(text, "'::"+removeQuotes(name)) })
}

func (r *reconciler) markTablesBusy(relations []uint32) {
	for _, oid := range relations {
		r.touchTable(oid).isBusy = true
	}
}

// enumUsers is what contains an enum, at any depth.
type enumUsers struct {
	// relations are the primary's OIDs of tables, views and composite types.
	relations []uint32
	// typeNames include the enum's own.
	typeNames []string
	// storeOIDs are those of the same types, or of their relations.
	storeOIDs []uint32
}

func (r *reconciler) findEnumUsers(ctx context.Context, enumOID uint32) (users enumUsers, err error) {
	enum, err := r.findCreated(ctx, classType, enumOID)
	if enum == nil {
		return users, err
	}
	if err := r.conn.QueryRow(ctx, `
		WITH RECURSIVE containing(oid) AS (
			SELECT $1::oid
			UNION
			SELECT CASE classid WHEN 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END
			FROM containing c JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = c.oid
			WHERE classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objsubid > 0)
		SELECT array_agg(coalesce(nullif(typrelid, 0), oid)), array_agg(format_type(oid, NULL)) FROM containing JOIN pg_type USING (oid)`,
		enum.storeOID).Scan(&users.storeOIDs, &users.typeNames); err != nil {
		return users, err
	}
	if users.relations, err = queryRows(ctx, r.conn, pgx.RowTo[uint32],
		"SELECT oid FROM slipstream.object WHERE class = 'relation' AND store_oid = ANY ($1)", users.storeOIDs); err != nil {
		return users, err
	}
	for _, o := range r.changed { // New relations have not been saved yet.
		if o.Class == classRelation && o.previous == nil && slices.Contains(users.storeOIDs, o.storeOID) {
			users.relations = append(users.relations, o.OID)
		}
	}
	return users, nil
}
