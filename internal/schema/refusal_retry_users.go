package schema

import (
	"cmp"
	"context"
	"slices"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// The store has parsed the views, policies and functions that use a refused column while it had the type text. When the column gets
// its own type, they become placeholders, and RequestUncheckedDefinitions has the primary describe them again.

// columnUsersSQL selects the objects that depend on the column $2 of the store's relation $1 or of its descendants.
const columnUsersSQL = `(class, oid, sub) IN (
	WITH RECURSIVE descendant(oid) AS (SELECT $1::oid UNION SELECT inhrelid FROM descendant JOIN pg_inherits ON inhparent = oid)
	SELECT o.class, o.oid, o.sub FROM descendant JOIN pg_attribute ON attrelid = descendant.oid AND attname = $2
		JOIN pg_depend d ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum,
		LATERAL (SELECT class, oid, sub FROM slipstream.object o WHERE class IN ('relation', 'function', 'policy') AND CASE d.classid
			WHEN 'pg_rewrite'::regclass THEN class = 'relation' AND store_oid = (SELECT ev_class FROM pg_rewrite WHERE oid = d.objid AND ev_class <> attrelid)
			WHEN 'pg_proc'::regclass THEN class = 'function' AND store_oid = d.objid
			WHEN 'pg_policy'::regclass THEN class = 'policy' AND EXISTS (SELECT FROM pg_policy p JOIN slipstream.table_state t ON t.store_oid = polrelid
				WHERE p.oid = d.objid AND t.id = o.parent AND polname = o.definition ->> 'name') END) o)`

// suspendColumnUsers replaces the objects that keep a column from changing its type by placeholders. It returns the OIDs of the views whose columns have changed too.
func (r *reconciler) suspendColumnUsers(ctx context.Context, relation, column *object) (retypedViews []uint32, _ error) {
	users, err := r.load(ctx, columnUsersSQL, relation.storeOID, column.Name)
	for _, user := range users {
		user.setFailure("a column that it uses has only now been replicated, and the primary has yet to describe it again")
		user.markUnchecked()
		switch user.Class {
		case description.ClassPolicy:
			err = r.createPlaceholderPolicy(ctx, user)
		case description.ClassFunction:
			err = cmp.Or(r.excludeReaders(ctx, user), r.replaceFunctionByPlaceholder(ctx, user))
		default:
			var retyped []uint32
			retyped, err = r.suspendView(ctx, user)
			retypedViews = append(retypedViews, retyped...)
		}
		if err != nil {
			break
		}
	}
	return retypedViews, err
}

func (o *object) markUnchecked() {
	o.fields["isChecked"], o.IsChecked, o.dirty = []byte("false"), false, true
}

// retypeViewColumnSQL gives the column $2 of the view $1 the type $3. CREATE OR REPLACE VIEW cannot.
const retypeViewColumnSQL = `
WITH retyped AS (
	UPDATE pg_attribute SET atttypid = t.oid, attlen = typlen, attbyval = typbyval, attalign = typalign, attstorage = typstorage, attcollation = typcollation
	FROM pg_type t WHERE attrelid = $1 AND attname = $2 AND t.oid = $3::text::regtype RETURNING attrelid, attnum, atttypid)
INSERT INTO pg_depend SELECT 'pg_class'::regclass, attrelid, attnum, 'pg_type'::regclass, atttypid, 0, 'n' FROM retyped`

// suspendView replaces a view by a placeholder whose columns have each described type that the store now has. Its result is that of suspendColumnUsers.
func (r *reconciler) suspendView(ctx context.Context, view *object) (retypedViews []uint32, _ error) {
	columns, err := r.listChildren(ctx, view.OID, description.ClassColumn)
	if err = cmp.Or(err, r.excludeReaders(ctx, view)); err != nil {
		return nil, err
	}
	for _, column := range columns {
		typeName, err := r.findRestoredType(ctx, view, column)
		if err != nil {
			return nil, err
		} else if typeName == "" {
			continue
		}
		if _, err := r.conn.Exec(ctx, retypeViewColumnSQL, view.storeOID, column.Name, typeName); err != nil {
			return nil, err
		}
		retyped, err := r.suspendColumnUsers(ctx, view, column)
		if retypedViews = append(append(retypedViews, view.OID), retyped...); err != nil {
			return nil, err
		}
	}
	name, err := r.getRelationName(ctx, view.storeOID)
	if err != nil {
		return nil, err
	}
	return retypedViews, r.replaceViewByPlaceholder(ctx, view, name)
}

// findRestoredType returns the described type of a view's column if the store has that type, and text in its place. Otherwise it returns "".
func (r *reconciler) findRestoredType(ctx context.Context, view, column *object) (string, error) {
	if column.Type.OID == 0 {
		return "", nil
	}
	typeName, err := r.resolveReference(ctx, column.Type)
	if pgclient.DescribeFailure(err) != "" {
		return "", nil
	}
	var isText, isStored bool
	if err = cmp.Or(err, r.conn.QueryRow(ctx, `SELECT is_text, is_text AND EXISTS (SELECT FROM slipstream.table_state, slipstream.list_contained_types(store_oid) t WHERE t.oid = reltype)
		FROM pg_class c JOIN pg_attribute ON attrelid = c.oid, LATERAL (SELECT atttypid = 'text'::regtype) a(is_text) WHERE c.oid = $1 AND attname = $2`, view.storeOID, column.Name).Scan(&isText, &isStored)); err != nil || !isText {
		return "", err
	} else if isStored {
		return "", pgclient.UnsupportedError("a table has a column of the row type of view " + view.Name)
	}
	return typeName, nil
}

// retryRefusedUsers has the primary describe again the refused views, policies and functions that use one of the types or relations restoredOIDs.
// It returns the result of suspendView for them.
func (r *reconciler) retryRefusedUsers(ctx context.Context, refused []*object, restoredOIDs []uint32) (retypedViews []uint32, _ error) {
	for _, o := range refused {
		if !o.IsChecked || o.failure == "" || !slices.ContainsFunc(o.Bindings, func(b description.Binding) bool { return slices.Contains(restoredOIDs, b.OID) }) {
			continue
		}
		if o.markUnchecked(); o.Class != description.ClassRelation || o.storeOID == 0 {
			continue
		}
		if _, err := r.attempt(ctx, func() error {
			retyped, err := r.suspendView(ctx, o)
			retypedViews = append(retypedViews, choose(err == nil, retyped, nil)...)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return retypedViews, nil
}
