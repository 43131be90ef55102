package catalog

import (
	"encoding/binary"
	"fmt"

	"slipstream/internal/source/wal/datum"
)

// kind identifies a replayed system catalog.
type kind uint8

const (
	pgClass kind = iota
	pgAttribute
	pgType
	pgEnum
	pgRange
	pgNamespace
	pgPublication
	pgPublicationRel
	kindCount
)

// systemTables holds each catalog's name and OID, and the OID columns that rows are looked up by.
var systemTables = [kindCount]struct {
	name string
	oid  uint32
	keys []field
}{
	pgClass:          {"pg_class", 1259, []field{classOID, classFile}},
	pgAttribute:      {"pg_attribute", 1249, []field{attributeRelation}},
	pgType:           {"pg_type", 1247, []field{typeOID}},
	pgEnum:           {"pg_enum", 3501, []field{enumType}},
	pgRange:          {"pg_range", 3541, []field{rangeType, rangeMultirange}},
	pgNamespace:      {"pg_namespace", 2615, []field{namespaceOID}},
	pgPublication:    {"pg_publication", 6104, []field{publicationOID}},
	pgPublicationRel: {"pg_publication_rel", 6106, []field{memberRelation}},
}

// field identifies a column in the fixed-size part of a catalog's rows.
type field uint8

const (
	classOID field = iota
	className
	classNamespace
	classFile
	classTablespace
	classPersistence
	classKind
	classRewrite
	attributeRelation
	attributeName
	attributeType
	attributeNumber
	attributeLength
	attributeAlignment
	attributeGenerated
	typeOID
	typeName
	typeNamespace
	typeLength
	typeAlignment
	typeKind
	typeRelation
	typeElement
	typeSend
	typeBase
	enumOID
	enumType
	enumLabel
	rangeType
	rangeSubtype
	rangeMultirange
	namespaceOID
	namespaceName
	publicationOID
	publicationName
	memberPublication
	memberRelation
	classReplicaIdentity
	fieldCount
)

const nameSize = 64

// fieldColumns holds each field's catalog, column name and size.
var fieldColumns = [fieldCount]struct {
	kind kind
	name string
	size int
}{
	classOID:             {pgClass, "oid", 4},
	className:            {pgClass, "relname", nameSize},
	classNamespace:       {pgClass, "relnamespace", 4},
	classFile:            {pgClass, "relfilenode", 4},
	classTablespace:      {pgClass, "reltablespace", 4},
	classPersistence:     {pgClass, "relpersistence", 1},
	classKind:            {pgClass, "relkind", 1},
	classRewrite:         {pgClass, "relrewrite", 4},
	classReplicaIdentity: {pgClass, "relreplident", 1},
	attributeRelation:    {pgAttribute, "attrelid", 4},
	attributeName:        {pgAttribute, "attname", nameSize},
	attributeType:        {pgAttribute, "atttypid", 4},
	attributeNumber:      {pgAttribute, "attnum", 2},
	attributeLength:      {pgAttribute, "attlen", 2},
	attributeAlignment:   {pgAttribute, "attalign", 1},
	attributeGenerated:   {pgAttribute, "attgenerated", 1},
	typeOID:              {pgType, "oid", 4},
	typeName:             {pgType, "typname", nameSize},
	typeNamespace:        {pgType, "typnamespace", 4},
	typeLength:           {pgType, "typlen", 2},
	typeAlignment:        {pgType, "typalign", 1},
	typeKind:             {pgType, "typtype", 1},
	typeRelation:         {pgType, "typrelid", 4},
	typeElement:          {pgType, "typelem", 4},
	typeSend:             {pgType, "typsend", 4},
	typeBase:             {pgType, "typbasetype", 4},
	enumOID:              {pgEnum, "oid", 4},
	enumType:             {pgEnum, "enumtypid", 4},
	enumLabel:            {pgEnum, "enumlabel", nameSize},
	rangeType:            {pgRange, "rngtypid", 4},
	rangeSubtype:         {pgRange, "rngsubtype", 4},
	rangeMultirange:      {pgRange, "rngmultitypid", 4},
	namespaceOID:         {pgNamespace, "oid", 4},
	namespaceName:        {pgNamespace, "nspname", nameSize},
	publicationOID:       {pgPublication, "oid", 4},
	publicationName:      {pgPublication, "pubname", nameSize},
	memberPublication:    {pgPublicationRel, "prpubid", 4},
	memberRelation:       {pgPublicationRel, "prrelid", 4},
}

// Column is a column of a system catalog, as the server describes it.
type Column struct {
	Name    string
	Storage datum.Storage
	// IsFixed is set for the leading columns that have a fixed length and are never NULL.
	IsFixed bool
}

// definition locates the fields in the rows of one server version.
type definition struct {
	columns    [kindCount][]Column
	fixedSizes [kindCount]int
	offsets    [fieldCount]int
}

func newDefinition(columns [kindCount][]Column) (*definition, error) {
	d := &definition{columns: columns}
	var isFound [fieldCount]bool
	for current := range kindCount {
		offset := 0
		for _, column := range columns[current] {
			if !column.IsFixed {
				break
			}
			offset = column.Storage.Align(offset)
			for f, expected := range fieldColumns {
				if expected.kind == current && expected.name == column.Name && expected.size == column.Storage.Length {
					d.offsets[f], isFound[f] = offset, true
				}
			}
			offset += column.Storage.Length
		}
		d.fixedSizes[current] = offset
	}
	for f, expected := range fieldColumns {
		if !isFound[f] {
			return nil, fmt.Errorf("%s has no column %s of %d bytes at a fixed offset", systemTables[expected.kind].name, expected.name, expected.size)
		}
	}
	if attributes := columns[pgAttribute]; attributes[len(attributes)-1].Name != "attmissingval" {
		return nil, fmt.Errorf("the last column of pg_attribute is %s, expected attmissingval", attributes[len(attributes)-1].Name)
	}
	return d, nil
}

func (d *definition) getOID(r *row, f field) uint32 {
	return binary.LittleEndian.Uint32(r.Data[d.offsets[f]:])
}

func (d *definition) getInt16(r *row, f field) int16 {
	return int16(binary.LittleEndian.Uint16(r.Data[d.offsets[f]:]))
}

func (d *definition) getChar(r *row, f field) byte { return r.Data[d.offsets[f]] }

func (d *definition) getName(r *row, f field) string {
	return string(datum.TrimName(r.Data[d.offsets[f]:][:nameSize]))
}
