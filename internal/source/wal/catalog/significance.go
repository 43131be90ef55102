package catalog

import (
	"bytes"
	"slices"
	"strings"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/xlog"
)

var (
	// describedColumns are the fixed-size columns of pg_class, pg_attribute, pg_type, pg_enum and pg_namespace that an audit compares.
	describedColumns = []string{
		"relname", "relnamespace", "relowner", "relkind", "relrowsecurity", "relforcerowsecurity", "relreplident",
		"attname", "atttypid", "atttypmod", "attcollation", "attnotnull", "attgenerated",
		"typname", "typnamespace", "typowner", "typbasetype", "typtypmod", "typnotnull", "enumlabel", "enumsortorder", "nspname", "nspowner",
	}
	// inPlaceColumns are also updated in place, which is not replayed, so they can differ after any update.
	inPlaceColumns = []string{"relpages", "reltuples", "relallvisible", "relallfrozen", "relhasindex", "relfrozenxid", "relminmxid"}
)

// isSignificantUpdate reports whether an update can have changed a description. The variable-size part, which has the
// privileges, can be unknown. An update is then taken for one of that part unless it has changed another column.
func (c *Catalog) isSignificantUpdate(old, updated *row) bool {
	// A rewrite clears the missing values. buildRow explains why atthasmissing does not show that.
	hasOtherChange := old.Missing != nil && updated.Missing == nil
	offset := 0
	for _, column := range c.columns[old.Kind] {
		if !column.IsFixed {
			break
		}
		start := column.Storage.Align(offset)
		switch offset = start + column.Storage.Length; {
		case bytes.Equal(old.Data[start:offset], updated.Data[start:offset]), slices.Contains(inPlaceColumns, column.Name):
		case slices.Contains(describedColumns, column.Name):
			return true
		default:
			hasOtherChange = true
		}
	}
	// The privileges on a type do not concern reads.
	return !hasOtherChange && old.Kind != pgType && (!old.IsComplete || !updated.IsComplete || !bytes.Equal(old.Data[offset:], updated.Data[offset:]))
}

// findWrite returns what replacing old by updated means to replicas, if anything. One of the two can be nil.
func (v *view) findWrite(old, updated *row) (write description.CatalogWrite, isSignificant bool) {
	r := updated
	if r == nil {
		r = old
	}
	write = description.CatalogWrite{Catalog: systemTables[r.Kind].name, OID: v.getOID(r, systemTables[r.Kind].keys[0])}
	const publicSchemaOID = 2200
	if write.OID < change.FirstUserOID && write.OID != publicSchemaOID && slices.Contains([]kind{pgClass, pgAttribute, pgNamespace}, r.Kind) {
		return description.CatalogWrite{Catalog: description.BuiltinPrivileges}, old != nil && updated != nil && v.isSignificantUpdate(old, updated)
	}
	switch r.Kind {
	case pgClass:
		if v.getChar(r, classPersistence) == 't' {
			return description.CatalogWrite{Catalog: description.TemporaryRelations}, true
		} else if relationKind := v.getChar(r, classKind); relationKind == 'i' || relationKind == 'I' ||
			v.getOID(r, classRewrite) != 0 && v.getOID(r, classRewrite) < change.FirstUserOID { // A catalog's rewrite need not write its indexes' rows.
			return description.CatalogWrite{Catalog: description.Indexes}, true
		}
		isSignificant = v.isDescribedRelation(r)
		// Every REFRESH writes an equal row. VACUUM FULL only changes the file.
		if v.getChar(r, classKind) == 'm' && old != nil && updated != nil {
			return write, isSignificant && v.getOID(old, classFile) == v.getOID(updated, classFile)
		}
	case pgAttribute:
		write.Sub = int64(v.getInt16(r, attributeNumber))
		isSignificant = updated != nil && write.Sub > 0 && v.hasRow(classOID, write.OID, v.isDescribedRelation)
		// Clearing a missing value changes the stored values of the row type that lack the column.
		if isSignificant && old != nil && old.Missing != nil && updated.Missing == nil && v.isRowTypeUsed(write.OID) {
			return write, true
		}
	case pgType:
		isSignificant = v.isDescribedType(r)
	case pgEnum:
		isSignificant, write.OID = v.hasRow(typeOID, write.OID, v.isDescribedType), v.getOID(r, enumOID)
	case pgNamespace:
		isSignificant = !strings.HasPrefix(v.getName(r, namespaceName), "pg_")
	case pgPublicationRel:
		isSignificant = v.hasRow(publicationOID, v.getOID(r, memberPublication), v.isOwnPublication)
	default:
	}
	return write, isSignificant && (old == nil || updated == nil || v.isSignificantUpdate(old, updated))
}

func (v *view) hasRow(f field, value uint32, matches func(*row) bool) bool {
	for r := range v.findRows(f, value) {
		return matches(r)
	}
	return false
}

func (v *view) isDescribedRelation(class *row) bool {
	return v.getOID(class, classOID) >= change.FirstUserOID && v.getOID(class, classRewrite) == 0 &&
		v.getChar(class, classPersistence) != 't' && strings.IndexByte("rpvmfSc", v.getChar(class, classKind)) >= 0
}

func (v *view) isDescribedType(r *row) bool {
	return strings.IndexByte("edr", v.getChar(r, typeKind)) >= 0 && !v.IsTemporarySchema(v.top, v.getOID(r, typeNamespace))
}

// IsTemporarySchema reports whether the transaction top sees oid as the temporary schema of a session.
func (c *Catalog) IsTemporarySchema(top, oid uint32) bool {
	return c.getUncachedView(top).hasRow(namespaceOID, oid, func(r *row) bool { return strings.HasPrefix(c.getName(r, namespaceName), "pg_temp_") })
}

// FindSystemCatalog returns the name of the catalog whose file is locator, or "" for a user's relation. The catalog
// must not be replayed. pg_class lacks the files of pg_proc and of two TOAST tables, so all three count as pg_proc.
func (c *Catalog) FindSystemCatalog(top uint32, locator xlog.Locator) string {
	switch class := c.getUncachedView(top).findClassByFile(c.getFile(locator)); {
	case class == nil:
		return "pg_proc"
	case c.getOID(class, classOID) < change.FirstUserOID:
		return c.getName(class, className)
	}
	return ""
}

// getUncachedView returns a view that can only find rows.
func (c *Catalog) getUncachedView(top uint32) *view { return &view{Catalog: c, top: top} }
