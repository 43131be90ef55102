package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// DDL locks no schema, function or type that it only names. So a transaction that commits first can rename these,
// and deparsed text then has the earlier names. The store restores those names while it parses the text. It writes the
// catalogs directly, which locks no relation, and no other transaction sees the names.

// objectName is the name of a described object. schema is an OID of the primary.
type objectName struct {
	name   string
	schema uint32
}

// listReceivedBindings returns the bindings that the present change has brought for o and for its columns.
func (r *reconciler) listReceivedBindings(o *object) []description.Binding {
	parts := []*object{o}
	if o.Class == description.ClassRelation {
		parts = append(parts, r.children[childrenKey{o.OID, description.ClassColumn}]...)
	}
	var bindings []description.Binding
	for _, part := range parts {
		if part.received["bindings"] != nil {
			bindings = append(bindings, part.Bindings...)
		}
	}
	return bindings
}

// reconcileDeparsedObject is reconcileObject with the names and the operators for which o's SQL text was written.
func (r *reconciler) reconcileDeparsedObject(ctx context.Context, o *object, isFinal bool) (isDone bool, err error) {
	bindings := r.listReceivedBindings(o)
	names, err := r.findOutdatedNames(ctx, bindings)
	if err != nil {
		return false, err
	}
	if err := r.exchangeNames(ctx, names); err != nil {
		return false, err
	}
	if err := r.runWithResolution(ctx, bindings, func() (err error) {
		isDone, err = r.reconcileObject(ctx, o, isFinal)
		return err
	}); err != nil {
		return false, err
	}
	if err := r.exchangeNames(ctx, names); err != nil {
		return false, err
	}
	return isDone, r.checkGeneratedColumns(ctx, o)
}

// findOutdatedNames returns the name in the bindings of each object that has been renamed since, and a
// temporary name for each other object that has one of those names now. The text of a seed has the present names.
func (r *reconciler) findOutdatedNames(ctx context.Context, bindings []description.Binding) (map[*object]objectName, error) {
	if r.payload.XID == 0 {
		return nil, nil
	}
	if err := r.loadBoundObjects(ctx, bindings); err != nil {
		return nil, err
	}
	names := map[*object]objectName{}
	var renamed []*object
	compareName := func(key description.ObjectKey, name objectName) {
		o := r.objects[key]
		if o != nil && !o.isDropped && o.storeOID != 0 && o.received == nil && name != (objectName{o.Name, o.Schema}) && names[o] != name {
			names[o], renamed = name, append(renamed, o)
		}
	}
	for _, b := range bindings {
		compareName(description.ObjectKey{Class: description.ClassSchema, OID: b.Schema}, objectName{name: b.SchemaName})
		if b.Class != description.ClassSchema {
			compareName(getOwnerKey(b), objectName{b.Name, b.Schema})
		}
	}
	for _, o := range renamed {
		holders, err := r.load(ctx, "class = $1 AND store_oid <> 0 AND definition ->> 'name' = $2 AND definition ->> 'schema' = $3::oid::text",
			o.Class, names[o].name, names[o].schema)
		if err != nil {
			return nil, err
		}
		for _, holder := range holders {
			// An overload that the text also calls keeps its name.
			if _, isRenamed := names[holder]; !isRenamed && !isBound(bindings, holder) {
				names[holder] = objectName{fmt.Sprint("slipstream_displaced_", holder.storeOID), holder.Schema}
			}
		}
	}
	return names, nil
}

func isBound(bindings []description.Binding, o *object) bool {
	return slices.ContainsFunc(bindings, func(b description.Binding) bool { return b.ObjectKey == o.ObjectKey })
}

// exchangeNames gives each object its entry of names, on the store and in its description, and stores its present name there.
func (r *reconciler) exchangeNames(ctx context.Context, names map[*object]objectName) error {
	if len(names) == 0 {
		return nil
	}
	var releases, assignments strings.Builder
	for o, name := range names {
		schemaOID := uint32(catalogSchemaOID)
		if schema, err := r.findCreated(ctx, description.ClassSchema, name.schema); err != nil {
			return err
		} else if schema != nil {
			schemaOID = schema.storeOID
		}
		releases.WriteString(formatRename(o, fmt.Sprint("slipstream_renaming_", o.storeOID), schemaOID))
		assignments.WriteString(formatRename(o, name.name, schemaOID))
		names[o], o.Name, o.Schema = objectName{o.Name, o.Schema}, name.name, name.schema
	}
	return r.exec(ctx, "%s%s", releases.String(), assignments.String())
}

func formatRename(o *object, name string, storeSchemaOID uint32) string {
	formatUpdate := func(system systemCatalog, oidColumn string) string {
		return fmt.Sprintf("UPDATE %s SET %s = %s%s WHERE %s = %d;", system.table, system.nameColumn, sqltext.QuoteLiteral(name),
			choose(system.schemaColumn == "", "", fmt.Sprintf(", %s = %d", system.schemaColumn, storeSchemaOID)), oidColumn, o.storeOID)
	}
	return formatUpdate(systemCatalogs[o.Class], "oid") + choose(o.Class == description.ClassRelation, formatUpdate(systemCatalogs[description.ClassType], "typrelid"), "")
}
