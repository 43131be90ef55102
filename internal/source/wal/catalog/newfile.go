package catalog

import (
	"cmp"
	"hash/crc32"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/datum"
)

// LoadTarget describes the rows of a file that a transaction has created for a table of a user. They include generated columns.
type LoadTarget struct {
	Table
	// Description is not empty.
	Description []description.LoadColumn
}

// findLoadTarget returns nil unless the view's transaction has created the relation's file empty, and all values in it can be converted.
func (v *view) findLoadTarget(class *row) *LoadTarget {
	isOldFile := slices.ContainsFunc(v.index[indexKey{classFile, v.getOID(class, classFile)}], func(version *row) bool { return version.Inserter.Top == 0 })
	// A rewrite fills a transient table.
	oid := cmp.Or(v.getOID(class, classRewrite), v.getOID(class, classOID))
	if isOldFile || class.HasCopiedFile || !v.hasRow(classOID, oid, v.isUserTable) {
		return nil
	}
	columns, err := v.buildColumns(v.getOID(class, classOID), "")
	if err != nil || datum.CheckColumns(columns) != nil {
		return nil
	}
	target := &LoadTarget{Table: Table{ID: change.TableID(oid), Columns: columns, Layout: hashLayout(columns)}}
	for index, column := range columns {
		if column.IsOmitted {
			continue
		}
		described := description.LoadColumn{Number: int64(index + 1), Name: column.Name, TypeID: column.TypeOID, RowTypeDigest: v.digestRowTypes(column.TypeOID)}
		for columnType := range v.findRows(typeOID, column.TypeOID) {
			for namespace := range v.findRows(namespaceOID, v.getOID(columnType, typeNamespace)) {
				described.TypeSchema, described.TypeName = v.getName(namespace, namespaceName), v.getName(columnType, typeName)
			}
		}
		target.Description = append(target.Description, described)
	}
	if len(target.Description) == 0 {
		return nil
	}
	return target
}

// digestRowTypes returns schema.LoadColumn.RowTypeDigest for the type oid.
func (v *view) digestRowTypes(oid uint32) (digest uint32) {
	if oid < change.FirstUserOID {
		return 0
	}
	for r := range v.findRows(typeOID, oid) {
		digest += v.digestRowTypes(cmp.Or(v.getOID(r, typeBase), v.getOID(r, typeElement)))
		for attribute := range v.findRows(attributeRelation, v.getOID(r, typeRelation)) {
			digest += crc32.ChecksumIEEE(attribute.Data[:v.fixedSizes[pgAttribute]]) + v.digestRowTypes(v.getOID(attribute, attributeType))
		}
	}
	for _, key := range []field{rangeType, rangeMultirange} {
		for r := range v.findRows(key, oid) {
			digest += v.digestRowTypes(v.getOID(r, rangeSubtype))
		}
	}
	return digest
}

// hasCopiedFile returns HasCopiedFile for updated, which replaces the pg_class row old and has not been added yet.
// A rewrite into another tablespace differs from a copy in that the new file is that of its transient table.
func (c *Catalog) hasCopiedFile(old, updated *row) bool {
	fileNumber := c.getOID(updated, classFile)
	if c.getOID(updated, classTablespace) == c.getOID(old, classTablespace) {
		return old.HasCopiedFile && fileNumber == c.getOID(old, classFile)
	}
	return !slices.ContainsFunc(c.index[indexKey{classFile, fileNumber}], func(other *row) bool {
		return c.getOID(other, classRewrite) == c.getOID(updated, classOID)
	})
}

func (v *view) isUserTable(class *row) bool {
	relationKind := v.getChar(class, classKind)
	return (relationKind == 'r' || relationKind == 'm') && !v.hasRow(namespaceOID, v.getOID(class, classNamespace), func(namespace *row) bool {
		return v.getName(namespace, namespaceName) == primary.SchemaName
	})
}
