package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// classConstants is that of a binding whose Name is a hash of the definition's constants whose text can be inexact, or says that one is a point with NaN coordinates.
const classConstants description.Class = "constants"

// describesConstants also holds for the class of slipstream.describe_path_constants.
func describesConstants(b description.Binding) bool {
	return strings.HasSuffix(string(b.Class), string(classConstants))
}

// isCompared is false for the bindings that only record a name. A cast's text does not fix which types its nodes record,
// and a cast that differs calls another function. A schema is the object's own, which a view can leave without new bindings.
func isCompared(b description.Binding) bool {
	return !b.IsType && b.Class != description.ClassSchema && !describesConstants(b)
}

// bindingIdentity is equal for a binding of the primary and for the store's counterpart. An object that the store
// has created is identified by its OID. The others, of initdb and of extensions, are identified by their names.
// That leaves out a function's parameters, to which a newer version can add optional ones.
type bindingIdentity struct {
	class                description.Class
	storeOID             uint32
	origin, name, detail string
}

// identify returns b's identity. storeOID is 0 unless the store has created the object.
func identify(b description.Binding, storeOID uint32) bindingIdentity {
	if storeOID != 0 {
		return bindingIdentity{class: b.Class, storeOID: storeOID, detail: choose(b.Class == description.ClassColumn, b.Detail, "")}
	}
	return bindingIdentity{class: b.Class, origin: cmp.Or(b.Extension, choose(b.Schema == catalogSchemaOID, b.SchemaName, "")), name: b.Name, detail: b.Detail}
}

// getOwnerKey returns the key of b's object, or of a column's relation.
func getOwnerKey(b description.Binding) description.ObjectKey {
	return description.ObjectKey{Class: choose(b.Class == description.ClassColumn, description.ClassRelation, b.Class), OID: b.OID}
}

// loadBoundObjects reads the descriptions of the bindings' objects and schemas with one query.
func (c *catalog) loadBoundObjects(ctx context.Context, bindings []description.Binding) error {
	return c.loadKeys(ctx, appendBoundKeys(nil, bindings)...)
}

func appendBoundKeys(keys []description.ObjectKey, bindings []description.Binding) []description.ObjectKey {
	for _, b := range bindings {
		keys = append(keys, b.ObjectKey, getOwnerKey(b), description.ObjectKey{Class: description.ClassSchema, OID: b.Schema})
	}
	return keys
}

// checkBindings fails unless the store has resolved o's SQL text to the counterparts of o.Bindings.
// The other parameters are the address of the store's object.
func (c *catalog) checkBindings(ctx context.Context, o *object, systemCatalog string, storeOID uint32, attributeNumber int) error {
	if o.Bindings == nil {
		return nil
	}
	encoded, err := pgclient.QueryValue[[]byte](ctx, c.conn, "SELECT slipstream.list_bindings($1::text::regclass, $2, $3)::text", systemCatalog, storeOID, attributeNumber)
	var storeBindings []description.Binding
	if err = cmp.Or(err, description.DecodeJSON(encoded, &storeBindings)); err != nil {
		return err
	}
	// Earlier releases describe no constants, so the store may have that binding alone.
	if slices.ContainsFunc(o.Bindings, func(b description.Binding) bool {
		return describesConstants(b) && !slices.Contains(storeBindings, b)
	}) {
		return pgclient.UnsupportedError("the primary cannot give the exact text of an xml constant, of a tsquery, seg, issn, box2d, box3d or spheroid, " +
			"of a upc or a jsonpath, of a point with NaN coordinates, or of a NaN with a sign or a payload in it; cast that constant from text")
	}
	expected, isCreated, err := c.identifyPrimaryBindings(ctx, o.Bindings)
	if err != nil {
		return err
	}
	actual := map[bindingIdentity]description.Binding{}
	for _, b := range storeBindings {
		if isCompared(b) {
			actual[identify(b, choose(isCreated[getOwnerKey(b)], b.OID, 0))] = b
		}
	}
	missing, unexpected := findUnmatchedBinding(expected, actual), findUnmatchedBinding(actual, expected)
	switch {
	case missing != "" && unexpected != "":
		return describeMismatch(unexpected + " where the primary has " + missing)
	case unexpected != "":
		return describeMismatch(unexpected + ", which it does not use on the primary")
	case missing != "" && !o.isCreatedInPart():
		return describeMismatch("no use of " + missing + ", which it uses on the primary")
	}
	return c.checkUseCounts(o, expected, actual)
}

// identifyPrimaryBindings also returns the set of the store's objects that it has identified by their OIDs.
func (c *catalog) identifyPrimaryBindings(ctx context.Context, bindings []description.Binding) (map[bindingIdentity]description.Binding, map[description.ObjectKey]bool, error) {
	if err := c.loadBoundObjects(ctx, bindings); err != nil {
		return nil, nil, err
	}
	identified, isCreated := map[bindingIdentity]description.Binding{}, map[description.ObjectKey]bool{}
	for _, b := range bindings {
		if b.IsRenamed {
			return nil, nil, pgclient.UnsupportedError("schema " + b.SchemaName + " was renamed while it was being described")
		} else if !isCompared(b) {
			continue
		}
		var storeOID uint32
		if described := c.objects[getOwnerKey(b)]; described != nil {
			if storeOID = described.storeOID; storeOID == 0 && !described.Member {
				return nil, nil, pgclient.UnsupportedError(fmt.Sprintf("it uses %s, which is not replicated", b))
			}
			isCreated[description.ObjectKey{Class: described.Class, OID: storeOID}] = true
		}
		if column := c.objects[b.ObjectKey]; column != nil && b.Class == description.ClassColumn {
			b.Detail = column.Name
		}
		identified[identify(b, storeOID)] = b
	}
	return identified, isCreated, nil
}

// checkUseCounts finds an expression that has resolved to an operator that the definition also uses elsewhere.
// From version 18, a tree has each GROUP BY expression only once, so it cannot be compared with an older one.
func (c *catalog) checkUseCounts(o *object, expected, actual map[bindingIdentity]description.Binding) error {
	if o.MajorVersion < 18 && (session{c.conn}).getMajorVersion() >= 18 && strings.Contains(o.Query+o.Create+o.Using+o.Check, "GROUP BY") {
		return nil
	}
	for identity, b := range expected {
		if storeBinding, exists := actual[identity]; exists && b.Schema != catalogSchemaOID && storeBinding.UseCount != b.UseCount {
			return describeMismatch(fmt.Sprintf("%d uses of %s where the primary has %d", storeBinding.UseCount, b, b.UseCount))
		}
	}
	return nil
}

// isCreatedInPart reports whether o's statement leaves out functions and operators that only make it faster.
func (o *object) isCreatedInPart() bool {
	return o.Class == description.ClassOperator || o.Class == description.ClassFunction && o.Kind == "a"
}

// findUnmatchedBinding returns the first of bindings that others lacks, or "".
func findUnmatchedBinding(bindings, others map[bindingIdentity]description.Binding) string {
	var names []string
	for identity := range bindings {
		if _, exists := others[identity]; !exists {
			names = append(names, bindings[identity].String())
		}
	}
	if len(names) == 0 {
		return ""
	}
	return slices.Min(names)
}

func describeMismatch(difference string) error {
	return pgclient.UnsupportedError("its text resolves to " + difference + "; if a cast or an overload was created or dropped after it, create it again")
}

// checkObjectBindings is checkBindings for an object that has a storeOID.
func (c *catalog) checkObjectBindings(ctx context.Context, o *object) error {
	return c.checkBindings(ctx, o, systemCatalogs[o.Class].table, o.storeOID, 0)
}

// checkColumnBindings is checkBindings for the expression of the store's column, if it has one.
func (c *catalog) checkColumnBindings(ctx context.Context, table, column *object) error {
	if column.Bindings == nil {
		return nil
	}
	number, err := pgclient.QueryValue[int](ctx, c.conn,
		"SELECT coalesce(max(attnum), 0) FROM pg_attribute WHERE attrelid = $1 AND attname = $2 AND atthasdef", table.storeOID, column.Name)
	if number == 0 {
		return err
	}
	return c.checkBindings(ctx, column, "pg_class", table.storeOID, number)
}

// checkGeneratedColumns refuses each generated column of the present change whose expression has other bindings.
func (r *reconciler) checkGeneratedColumns(ctx context.Context, table *object) error {
	if table.Class != description.ClassRelation || !table.isTable() || table.Member || table.storeOID == 0 {
		return nil
	}
	columns, err := r.listChildren(ctx, table.OID, description.ClassColumn)
	for _, column := range columns {
		if column.Generated == "" || column.failure != "" || column.received["bindings"] == nil {
			continue
		}
		mismatch := r.checkColumnBindings(ctx, table, column)
		switch failure := pgclient.DescribeFailure(mismatch); {
		case mismatch == nil:
		case failure == "" || column.wasUnchecked(): // Its rows have been computed by the wrong expression.
			return pgclient.PrefixFailure(fmt.Sprintf("column %q: ", column.Name), mismatch)
		default:
			column.setFailure("its generation expression: " + failure)
		}
	}
	return err
}
