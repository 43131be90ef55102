package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
)

// classConstants is that of a binding whose Name is a hash of the definition's constants whose text can be inexact, or says that one is a point with NaN coordinates.
const classConstants class = "constants"

// binding is an object that a name in a definition has resolved to. script/sql/bindings.sql lists them.
type binding struct {
	objectKey
	// Name is the object's, or that of a column's relation.
	Name string
	// Detail is a column's name, or an operator's operand types.
	Detail string
	// Schema is the object's schema, or the object itself if it is one.
	Schema     uint32
	SchemaName string
	Extension  string
	// UseCount is the number of expressions that call an operator.
	UseCount int
	// IsType is set for a type, also if it is a relation's.
	IsType bool
	// IsRenamed is set if the schema was renamed during deparsing, so that the text can have either name.
	IsRenamed bool
}

func (b binding) String() string {
	name := fmt.Sprintf("%s %s.%s", b.Class, b.SchemaName, b.Name)
	switch b.Class {
	case classSchema:
		return "schema " + b.Name
	case classColumn:
		return name + "." + b.Detail
	case classOperator:
		return name + "(" + b.Detail + ")"
	}
	return name
}

// isCompared is false for the bindings that only record a name. A cast's text does not fix which types its nodes record,
// and a cast that differs calls another function. A schema is the object's own, which a view can leave without new bindings.
func (b binding) isCompared() bool {
	return !b.IsType && b.Class != classSchema && b.Class != classConstants
}

// bindingIdentity is equal for a binding of the primary and for the store's counterpart. An object that the store
// has created is identified by its OID. The others, of initdb and of extensions, are identified by their names.
// That leaves out a function's parameters, to which a newer version can add optional ones.
type bindingIdentity struct {
	class                class
	storeOID             uint32
	origin, name, detail string
}

// identify returns b's identity. storeOID is 0 unless the store has created the object.
func (b binding) identify(storeOID uint32) bindingIdentity {
	if storeOID != 0 {
		return bindingIdentity{class: b.Class, storeOID: storeOID, detail: choose(b.Class == classColumn, b.Detail, "")}
	}
	return bindingIdentity{class: b.Class, origin: cmp.Or(b.Extension, choose(b.Schema == catalogSchemaOID, b.SchemaName, "")), name: b.Name, detail: b.Detail}
}

// getOwnerKey returns the key of b's object, or of a column's relation.
func (b binding) getOwnerKey() objectKey {
	return objectKey{Class: choose(b.Class == classColumn, classRelation, b.Class), OID: b.OID}
}

// loadBoundObjects reads the descriptions of the bindings' objects and schemas with one query.
func (c *catalog) loadBoundObjects(ctx context.Context, bindings []binding) error {
	return c.loadKeys(ctx, appendBoundKeys(nil, bindings)...)
}

func appendBoundKeys(keys []objectKey, bindings []binding) []objectKey {
	for _, b := range bindings {
		keys = append(keys, b.objectKey, b.getOwnerKey(), objectKey{Class: classSchema, OID: b.Schema})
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
	var storeBindings []binding
	if err = cmp.Or(err, decodeJSON(encoded, &storeBindings)); err != nil {
		return err
	}
	// Earlier releases describe no constants, so the store may have that binding alone.
	if slices.ContainsFunc(o.Bindings, func(b binding) bool { return b.Class == classConstants && !slices.Contains(storeBindings, b) }) {
		return pgclient.UnsupportedError("the primary cannot give the exact text of an xml constant, of a tsquery, seg, issn, box2d, box3d or spheroid, " +
			"or of a point with NaN coordinates in it; cast that constant from text")
	}
	expected, isCreated, err := c.identifyPrimaryBindings(ctx, o.Bindings)
	if err != nil {
		return err
	}
	actual := map[bindingIdentity]binding{}
	for _, b := range storeBindings {
		if b.isCompared() {
			actual[b.identify(choose(isCreated[b.getOwnerKey()], b.OID, 0))] = b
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
func (c *catalog) identifyPrimaryBindings(ctx context.Context, bindings []binding) (map[bindingIdentity]binding, map[objectKey]bool, error) {
	if err := c.loadBoundObjects(ctx, bindings); err != nil {
		return nil, nil, err
	}
	identified, isCreated := map[bindingIdentity]binding{}, map[objectKey]bool{}
	for _, b := range bindings {
		if b.IsRenamed {
			return nil, nil, pgclient.UnsupportedError("schema " + b.SchemaName + " was renamed while it was being described")
		} else if !b.isCompared() {
			continue
		}
		var storeOID uint32
		if described := c.objects[b.getOwnerKey()]; described != nil {
			if storeOID = described.storeOID; storeOID == 0 && !described.Member {
				return nil, nil, pgclient.UnsupportedError(fmt.Sprintf("it uses %s, which is not replicated", b))
			}
			isCreated[objectKey{Class: described.Class, OID: storeOID}] = true
		}
		if column := c.objects[b.objectKey]; column != nil && b.Class == classColumn {
			b.Detail = column.Name
		}
		identified[b.identify(storeOID)] = b
	}
	return identified, isCreated, nil
}

// checkUseCounts finds an expression that has resolved to an operator that the definition also uses elsewhere.
// From version 18, a tree has each GROUP BY expression only once, so it cannot be compared with an older one.
func (c *catalog) checkUseCounts(o *object, expected, actual map[bindingIdentity]binding) error {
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
	return o.Class == classOperator || o.Class == classFunction && o.Kind == "a"
}

// findUnmatchedBinding returns the first of bindings that others lacks, or "".
func findUnmatchedBinding(bindings, others map[bindingIdentity]binding) string {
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
	if table.Class != classRelation || !table.isTable() || table.Member || table.storeOID == 0 {
		return nil
	}
	columns, err := r.listChildren(ctx, table.OID, classColumn)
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
