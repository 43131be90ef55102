package catalog

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
)

// ErrNoPublication means that the publication did not exist when a row was written.
var ErrNoPublication = errors.New("publication " + primary.PublicationName + " does not exist")

const (
	nameOID           = 19
	regclassOID       = 2205
	arraySendOID      = 2401
	int2vectorSendOID = 2411
	oidvectorSendOID  = 2421
)

// Role says what becomes of a table's rows.
type Role uint8

// The roles.
const (
	RoleUnpublished Role = iota
	RoleReplicated
	RoleHeartbeat
	RoleSchemaChange
	// RoleRewrite is that of the transient table into which ALTER TABLE converts the rows of the published table ID.
	RoleRewrite
	// RoleInstallation is that of the table which set-up writes after it has changed its own objects.
	RoleInstallation
	// RoleMaterializedView is that of a relation which replicas follow although no publication can have it.
	RoleMaterializedView
	// RoleCommandMarkers is that of the table in which an event trigger logs the start of a command.
	RoleCommandMarkers
)

// Table describes a relation at one point of a transaction. Only ID and Role are set unless it is published or a materialized view.
type Table struct {
	ID   change.TableID
	Role Role
	// Name is the qualified name, for messages.
	Name    string
	Layout  change.Layout
	Columns []datum.Column
	// LogsDeletedRows is set for a materialized view with REPLICA IDENTITY FULL.
	LogsDeletedRows bool
	// LoadTarget is set by FindTableByFile, whatever the role.
	LoadTarget *LoadTarget
	// CanNameTables is set like LoadTarget, if the table has the columns of a registry: see capture.FilterRegistries.
	CanNameTables bool
}

// view derives and caches the tables and types that one transaction sees.
type view struct {
	*Catalog
	top    uint32
	tables map[uint64]*Table
	types  map[uint32]*datum.Type
}

func (c *Catalog) getView(top uint32) *view {
	cached := &c.committed
	if len(c.open) > 0 && c.open[top] != nil {
		cached = &c.open[top].view
	} else {
		top = 0
	}
	if *cached == nil {
		*cached = &view{c, top, map[uint64]*Table{}, map[uint32]*datum.Type{}}
	}
	return *cached
}

// FindTableByFile returns the relation that the transaction top writes to through locator.
func (c *Catalog) FindTableByFile(top uint32, locator xlog.Locator) (*Table, error) {
	v, key := c.getView(top), uint64(locator.Tablespace)<<32|uint64(locator.Number)
	if table := v.tables[key]; table != nil {
		return table, nil
	}
	class := v.findClassByFile(c.getFile(locator))
	if class == nil {
		return nil, fmt.Errorf("no relation has file number %d in tablespace %d", locator.Number, locator.Tablespace)
	}
	table, err := v.buildTable(class)
	if v.tables[key] = table; err == nil {
		table.LoadTarget, table.CanNameTables = v.findLoadTarget(class), v.canNameTables(class)
	}
	return table, err
}

func (v *view) canNameTables(class *row) bool {
	nameCount := 0
	for attribute := range v.findRows(attributeRelation, v.getOID(class, classOID)) {
		switch v.getOID(attribute, attributeType) {
		case regclassOID:
			return true
		case nameOID:
			nameCount++
		}
	}
	return nameCount > 1
}

// findClassByFile returns a row of pg_class, or nil.
func (v *view) findClassByFile(file File) *row {
	for class := range v.findRows(classFile, file.Number) {
		// A temporary relation can have the file number of a permanent one.
		if v.getOID(class, classTablespace) == file.Tablespace && v.getChar(class, classPersistence) == 'p' {
			return class
		}
	}
	return nil
}

// IsUserFile reports whether the transaction top sees locator as the file of a relation that initdb did not create.
func (c *Catalog) IsUserFile(top uint32, locator xlog.Locator) bool {
	table, err := c.FindTableByFile(top, locator)
	return err == nil && table.ID >= change.FirstUserOID
}

// IsMaterializedViewFile reports whether the transaction top sees locator as the file of a materialized view.
func (c *Catalog) IsMaterializedViewFile(top uint32, locator xlog.Locator) bool {
	class := c.getUncachedView(top).findClassByFile(c.getFile(locator))
	return class != nil && c.getChar(class, classKind) == 'm'
}

// FindTableByOID returns a relation as the transaction top sees it.
func (c *Catalog) FindTableByOID(top, oid uint32) (*Table, error) {
	v := c.getView(top)
	class, err := v.findRow(classOID, oid)
	if err != nil {
		return nil, err
	}
	return v.buildTable(class)
}

// HasPublication reports whether the publication exists among the committed rows.
func (c *Catalog) HasPublication() bool { return c.getView(0).hasPublication() }

func (v *view) findRows(f field, value uint32) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for _, r := range v.index[indexKey{f, value}] {
			if r.isVisible(v.top) && !yield(r) {
				return
			}
		}
	}
}

// findAllRows yields the visible rows of the catalog that has the field f.
func (v *view) findAllRows(f field) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for _, file := range v.files {
			if file.kind != fieldColumns[f].kind {
				continue
			}
			for _, r := range file.rows {
				if r.isVisible(v.top) && !yield(r) {
					return
				}
			}
		}
	}
}

func (v *view) findRow(f field, value uint32) (*row, error) {
	for r := range v.findRows(f, value) {
		return r, nil
	}
	return nil, fmt.Errorf("%s has no row with %s %d", systemTables[fieldColumns[f].kind].name, fieldColumns[f].name, value)
}

func (v *view) hasPublication() bool {
	for publication := range v.findAllRows(publicationOID) {
		if v.getName(publication, publicationName) == primary.PublicationName {
			return true
		}
	}
	return false
}

func (v *view) isOwnPublication(publication *row) bool {
	return slices.Contains(capture.OwnPublicationNames, v.getName(publication, publicationName))
}

func (v *view) isPublished(class *row) bool { return v.isMember(class, v.isOwnPublication) }

func (v *view) isGeneratedPublication(publication *row) bool {
	name := v.getName(publication, publicationName)
	return slices.Contains(capture.GeneratedPublicationNames, name) || name == capture.WALPublicationName
}

func (v *view) isMember(class *row, isSelected func(publication *row) bool) bool {
	for member := range v.findRows(memberRelation, v.getOID(class, classOID)) {
		for publication := range v.findRows(publicationOID, v.getOID(member, memberPublication)) {
			if isSelected(publication) {
				return v.getChar(class, classKind) == 'r'
			}
		}
	}
	return false
}

func (v *view) buildTable(class *row) (*Table, error) {
	switch {
	case v.isPublished(class):
		return v.describeTable(class)
	case !v.hasPublication():
		return nil, ErrNoPublication
	case v.getChar(class, classKind) == 'm':
		table, err := v.describeTable(class)
		if err == nil {
			table.Role, table.LogsDeletedRows = RoleMaterializedView, v.getChar(class, classReplicaIdentity) == 'f'
		}
		return table, err
	case v.hasRow(classOID, v.getOID(class, classRewrite), v.isPublished):
		return &Table{ID: change.TableID(v.getOID(class, classRewrite)), Role: RoleRewrite}, nil
	case v.isCaptureTable(class, "deferred_table"):
		return &Table{ID: change.TableID(v.getOID(class, classOID)), Role: RoleCommandMarkers}, nil
	case v.isCaptureTable(class, "installation"):
		return &Table{ID: change.TableID(v.getOID(class, classOID)), Role: RoleInstallation}, nil
	}
	return &Table{ID: change.TableID(v.getOID(class, classOID))}, nil
}

func (v *view) isCaptureTable(class *row, name string) bool {
	return v.getName(class, className) == name && v.hasRow(namespaceOID, v.getOID(class, classNamespace), func(namespace *row) bool {
		return v.getName(namespace, namespaceName) == primary.SchemaName
	})
}

func (v *view) describeTable(class *row) (*Table, error) {
	namespace, err := v.findRow(namespaceOID, v.getOID(class, classNamespace))
	if err != nil {
		return nil, err
	}
	schemaName, tableName := v.getName(namespace, namespaceName), v.getName(class, className)
	table := &Table{ID: change.TableID(v.getOID(class, classOID)), Role: RoleReplicated, Name: fmt.Sprintf("%q.%q", schemaName, tableName)}
	if schemaName == primary.SchemaName && tableName == primary.HeartbeatTable {
		table.Role = RoleHeartbeat
	} else if schemaName == primary.SchemaName && tableName == primary.SchemaChangeTable {
		table.Role = RoleSchemaChange
	}
	if table.Columns, err = v.buildColumns(uint32(table.ID), "sv"); err != nil {
		return nil, fmt.Errorf("table %s: %w", table.Name, err)
	}
	if v.isMember(class, v.isGeneratedPublication) {
		if columns, err := v.buildColumns(uint32(table.ID), "v"); err == nil {
			addGeneratedColumns(table.Columns, columns)
		}
	}
	table.Layout = hashLayout(table.Columns)
	return table, nil
}

// addGeneratedColumns takes the same columns without and with the stored generated ones. A replica compares no value that is marked as unchanged.
func addGeneratedColumns(columns, withGenerated []datum.Column) {
	for index, column := range withGenerated {
		if columns[index].IsOmitted && !column.IsOmitted {
			column.IsMarked = column.Type.CheckSupport() != nil
			column.IsOmitted = column.IsMarked
			columns[index] = column
		}
	}
}

func hashLayout(columns []datum.Column) change.Layout {
	var names []string
	var typeOIDs []uint32
	for _, column := range columns {
		if !column.IsOmitted || column.IsMarked {
			names, typeOIDs = append(names, column.Name), append(typeOIDs, column.TypeOID)
		}
	}
	return change.HashLayout(names, typeOIDs)
}

// buildColumns omits the columns whose attgenerated is in omittedKinds.
func (v *view) buildColumns(relation uint32, omittedKinds string) ([]datum.Column, error) {
	attributes := slices.SortedFunc(v.findRows(attributeRelation, relation), func(a, b *row) int {
		return int(v.getInt16(a, attributeNumber) - v.getInt16(b, attributeNumber))
	})
	var columns []datum.Column
	for _, attribute := range attributes {
		number := int(v.getInt16(attribute, attributeNumber))
		if number < 0 {
			continue
		}
		if number != len(columns)+1 {
			return nil, fmt.Errorf("relation %d has attribute %d, expected %d", relation, number, len(columns)+1)
		}
		column := datum.Column{Storage: v.getColumnStorage(attribute), Name: v.getName(attribute, attributeName), TypeOID: v.getOID(attribute, attributeType)}
		// A dropped column has type 0.
		column.IsOmitted = column.TypeOID == 0 || strings.IndexByte(omittedKinds, v.getChar(attribute, attributeGenerated)) >= 0
		if !column.IsOmitted {
			var err error
			if column.Type, err = v.findType(column.TypeOID); err != nil {
				return nil, fmt.Errorf("column %q: %w", column.Name, err)
			}
			if missing := attribute.Missing; missing != nil && len(missing.Sent) > 0 {
				column.Missing, column.MissingErr = v.translateSentValue(column.TypeOID, missing)
			} else if missing != nil {
				column.Missing, column.MissingErr = column.Type.AppendValue(nil, missing.Stored)
			}
		}
		columns = append(columns, column)
	}
	return columns, nil
}

func (v *view) findType(oid uint32) (*datum.Type, error) {
	if cached, found := v.types[oid]; found {
		if cached == nil {
			return nil, fmt.Errorf("type %d contains itself", oid)
		}
		return cached, nil
	}
	v.types[oid] = nil
	built, err := v.buildType(oid)
	if v.types[oid] = built; err != nil {
		delete(v.types, oid)
	}
	return built, err
}

func (v *view) buildType(oid uint32) (*datum.Type, error) {
	r, err := v.findRow(typeOID, oid)
	if err != nil {
		return nil, err
	}
	storage := datum.NewStorage(v.getInt16(r, typeLength), v.getChar(r, typeAlignment))
	switch send := v.getOID(r, typeSend); v.getChar(r, typeKind) {
	case 'b':
		switch send {
		case arraySendOID, int2vectorSendOID, oidvectorSendOID:
			return v.buildContainer(datum.NewArray, storage, v.getOID(r, typeElement))
		case 0:
			return datum.NewTextOnly(storage, v.getName(r, typeName), oid), nil
		}
		return datum.NewBase(storage, v.getName(r, typeName), oid), nil
	case 'd':
		return v.findType(v.getOID(r, typeBase))
	case 'e':
		labels := map[uint32]string{}
		for label := range v.findRows(enumType, oid) {
			labels[v.getOID(label, enumOID)] = v.getName(label, enumLabel)
		}
		return datum.NewEnum(labels), nil
	case 'c':
		columns, err := v.buildColumns(v.getOID(r, typeRelation), "")
		return datum.NewComposite(storage, columns), err
	case 'r':
		return v.buildRange(datum.NewRange, storage, rangeType, oid)
	case 'm':
		return v.buildRange(datum.NewMultirange, storage, rangeMultirange, oid)
	}
	return datum.NewUnsupported(storage, v.getName(r, typeName), oid), nil
}

type containerConstructor func(datum.Storage, *datum.Type) *datum.Type

func (v *view) buildContainer(construct containerConstructor, storage datum.Storage, elementOID uint32) (*datum.Type, error) {
	element, err := v.findType(elementOID)
	if err != nil {
		return nil, err
	}
	return construct(storage, element), nil
}

func (v *view) buildRange(construct containerConstructor, storage datum.Storage, key field, oid uint32) (*datum.Type, error) {
	r, err := v.findRow(key, oid)
	if err != nil {
		return nil, err
	}
	return v.buildContainer(construct, storage, v.getOID(r, rangeSubtype))
}
