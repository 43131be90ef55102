package schema

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"slipstream/internal/schema/description"
)

// Rows and SQL text have the attributes that a row type had when they were written, and the store computes generated values with its
// present text search objects. A change of either locks none of its users, and cannot see uncommitted ones. So whichever of two
// overlapping transactions arrives second has the tables copied. object_label.go does the same for enums.

// typeWriterSQL reads the field that recordTypeChange adds to a description. A seeding peer receives it too.
const typeWriterSQL = "definition ? 'typeWriter' AND (definition -> 'typeWriter')::bigint"

// recordTypeChange notes that the payload changes the attributes of the relation o, or the results of the text search object o.
func (r *reconciler) recordTypeChange(o *object) {
	if o.creator != r.payload.XID || o.Member && o.isTextSearch() { // That can be older than its first description.
		o.fields["typeWriter"], o.dirty = strconv.AppendUint(nil, r.payload.XID, 10), true
	}
}

// rowTypeChange says how a payload changes the values of a row type. Each kind outdates what the previous one does.
type rowTypeChange uint8

const (
	attributeRenamed rowTypeChange = iota + 1
	attributeAdded
	// attributeRemoved includes a new type.
	attributeRemoved
)

// listRowTypeChanges returns the existing relations whose row types the payload changes.
func (r *reconciler) listRowTypeChanges(ctx context.Context) (map[*object]rowTypeChange, error) {
	changes := map[*object]rowTypeChange{}
	for _, column := range slices.Concat(r.changed, r.dropped) {
		var kind rowTypeChange
		switch {
		case column.Class != description.ClassColumn || r.isSeeding:
			continue
		case column.previous == nil:
			kind = attributeAdded
		case column.isDropped || !column.HasSameType(&column.previous.ColumnDefinition):
			kind = attributeRemoved
		case column.Name != column.previous.Name:
			kind = attributeRenamed
		default:
			continue
		}
		relation, err := r.findCreated(ctx, description.ClassRelation, column.parent)
		if err != nil {
			return nil, err
		} else if relation != nil && relation.previous != nil {
			changes[relation] = max(changes[relation], kind)
		}
	}
	return changes, nil
}

// checkUnawaitedUsers follows a change of the format of relation's row type. The primary has waited only for
// the writers of the users that it saw, so this has the tables copied whose columns were committed after that.
func (r *reconciler) checkUnawaitedUsers(ctx context.Context, relation *object, users typeUsers) error {
	if r.recordTypeChange(relation); len(users.relations) < 2 {
		return nil
	}
	columns, err := r.load(ctx, "parent = ANY ($1) AND class = 'column' AND writer::text::bigint >= $2", users.relations, r.payload.GetOldestXID())
	for _, column := range columns {
		if err == nil && column.parent != relation.OID && column.Type.OID != 0 && !r.payload.Includes(column.writer) {
			err = r.markRelationBusy(ctx, column.parent)
		}
	}
	return err
}

// markRelationBusy has a relation copied, and the tables that contain its row type.
func (r *reconciler) markRelationBusy(ctx context.Context, oid uint32) error {
	users, err := r.findTypeUsers(ctx, description.ClassRelation, oid)
	r.markTablesBusy(users.relations)
	return err
}

// checkOverlappedTypeChanges handles a payload that was written before a change of a row type or a text search object committed.
func (r *reconciler) checkOverlappedTypeChanges(ctx context.Context) error {
	changed, err := r.load(ctx, typeWriterSQL+` >= $1 AND (class <> 'relation' OR definition ->> 'kind' = 'c' OR oid = ANY ($2)
		OR (SELECT `+isColumnTypeSQL+" FROM pg_class c WHERE c.oid = store_oid))", r.payload.GetOldestXID(), r.listBoundRowTypes())
	for _, o := range changed {
		switch {
		case err != nil || r.payload.Includes(o.getTypeWriter()):
		case o.isTextSearch():
			err = r.copyTextSearchUsers(ctx, o, func(table *object) (bool, error) { return r.tables[table.OID] != nil, nil })
		default:
			err = r.checkOverlappedRowTypeChange(ctx, o)
		}
	}
	return err
}

func (o *object) getTypeWriter() uint64 {
	xid, _ := strconv.ParseUint(string(o.fields["typeWriter"]), 10, 64) // It is 0 without the field.
	return xid
}

// listBoundRowTypes returns the relations whose row types the SQL text of the changed objects names.
func (r *reconciler) listBoundRowTypes() []uint32 {
	oids := []uint32{}
	for _, o := range r.changed {
		for _, b := range o.Bindings {
			if b.IsType && b.Class == description.ClassRelation {
				oids = append(oids, b.OID)
			}
		}
	}
	return oids
}

func (r *reconciler) checkOverlappedRowTypeChange(ctx context.Context, relation *object) error {
	users, err := r.findTypeUsers(ctx, description.ClassRelation, relation.OID)
	if err != nil {
		return err
	}
	for _, o := range r.changed {
		isPartOfUser := o.parent != relation.OID && slices.Contains(users.relations, o.parent)
		isInBound, err := r.hasValueInBound(ctx, o, users)
		switch {
		case err != nil:
			return err
		case !isInBound && !r.hasConstant(o, users, "'", ")"):
		case o.Class == description.ClassColumn && o.Generated == "":
			o.Default, o.fields["default"] = "", []byte("null") // A default is only for display.
		case o.Class == description.ClassIndex:
			o.discardIndexText()
		case o.Class == description.ClassRelation && o.Kind == description.KindView, o.Class == description.ClassPolicy, o.Class == description.ClassFunction && o.Kind != "a" && !o.Member:
			if err := r.requestDescription(ctx, o); err != nil {
				return err
			}
		default:
			return fmt.Errorf("%w: %s %q may have a value of type %q with the attributes that it had before a concurrent change",
				description.ErrReseed, o.ObjectKey, o.Name, relation.Name)
		}
		if isPartOfUser && o.canAddTypeUser() {
			if err := r.markRelationBusy(ctx, o.parent); err != nil {
				return err
			}
		}
	}
	return nil
}

// discardIndexText keeps the store and a seeding peer from building an index, until the primary describes it again.
func (o *object) discardIndexText() {
	o.Body, o.fields["body"], o.received = "", []byte("null"), nil
	o.setFailure("a type of one of its constants was altered concurrently; create the index again")
}

// requestDescription refuses a view, policy or function whose text the payload has brought, until RequestUncheckedDefinitions has had it described again.
func (r *reconciler) requestDescription(ctx context.Context, o *object) error {
	if !slices.ContainsFunc([]string{"query", "using", "check", "create"}, func(field string) bool { return o.received[field] != nil }) {
		return nil
	}
	o.fields["isChecked"] = []byte("false")
	o.setFailure("a type in its definition was altered concurrently, and the replica is waiting for its present text")
	switch {
	case o.Class == description.ClassPolicy:
		return r.createPlaceholderPolicy(ctx, o)
	case o.Class == description.ClassFunction && o.storeOID == 0:
		return nil
	case o.Class == description.ClassFunction:
		return r.replaceFunctionByPlaceholder(ctx, o)
	}
	name, err := r.getQualifiedName(ctx, o)
	if err != nil {
		return err
	}
	return r.replaceViewByPlaceholder(ctx, o, name)
}

// canAddTypeUser reports whether o's change can give its parent replicated values of a type that it lacked.
func (o *object) canAddTypeUser() bool {
	return o.Class == description.ClassReplication || o.Class == description.ClassColumn && (o.previous == nil || o.Type.ID != o.previous.Type.ID)
}
