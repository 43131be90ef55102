package pgoutput

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

// maxColumnCount is PostgreSQL's limit on the columns of a table.
const maxColumnCount = 1600

// relationRole says what the changes of a relation become.
type relationRole int

const (
	roleUserTable relationRole = iota
	roleHeartbeat
	roleSchemaChange
)

// relation is what the decoder keeps of a Relation message.
type relation struct {
	id          change.TableID
	layout      change.Layout
	columnCount int
	role        relationRole
	// userTypes are the OIDs of the column types that are not built in.
	userTypes []uint32
	// ambiguousColumns are the indexes of the columns that can hold a PostGIS value or a jsonpath.
	ambiguousColumns []int
	// xmlColumns are the indexes of the columns whose values pgoutput changes.
	xmlColumns []int
	// payloadColumn is the index of the heartbeat's nonce or of the schema change's definition.
	payloadColumn int
	// sequence orders the Relation messages of one connection.
	sequence uint64
}

type relationMap map[change.TableID]*relation

// xmlTypeSet has the OIDs of xml, its array type and the domains over them. Tables with other containers of xml are not published.
type xmlTypeSet map[uint32]bool

// readType reads a Type message, which names a domain by its base type, and pg_catalog by an empty string.
func (c *cursor) readType(xmlTypes xmlTypeSet) error {
	oid, schemaName, typeName := c.readUint32(), c.readString(), c.readString()
	if delete(xmlTypes, oid); schemaName == "" && (typeName == "xml" || typeName == "_xml") {
		xmlTypes[oid] = true
	}
	return c.checkEnd()
}

func (c *cursor) readRelation(xmlTypes xmlTypeSet) (*relation, error) {
	r := &relation{id: change.TableID(c.readUint32())}
	schemaName, tableName := c.readString(), c.readString()
	c.readByte() // replica identity
	r.columnCount = int(c.readUint16())
	if r.columnCount > maxColumnCount {
		return nil, fmt.Errorf("%w: relation %d has %d columns", errProtocol, r.id, r.columnCount)
	}
	names, typeOIDs := make([]string, r.columnCount), make([]uint32, r.columnCount)
	for index := range r.columnCount {
		c.readByte() // flags
		names[index], typeOIDs[index] = c.readString(), c.readUint32()
		c.readUint32() // type modifier
		if oid := typeOIDs[index]; oid >= change.FirstUserOID || oid == pgtype.JSONPathOID || oid == pgtype.JSONPathArrayOID {
			r.ambiguousColumns = append(r.ambiguousColumns, index)
		}
		if xmlTypes[typeOIDs[index]] {
			r.xmlColumns = append(r.xmlColumns, index)
		}
	}
	if err := c.checkEnd(); err != nil {
		return nil, err
	}
	r.layout = change.HashLayout(names, typeOIDs)
	r.userTypes = slices.DeleteFunc(typeOIDs, func(oid uint32) bool { return oid < change.FirstUserOID })

	if schemaName == primary.SchemaName {
		switch tableName {
		case primary.HeartbeatTable:
			r.role, r.payloadColumn = roleHeartbeat, slices.Index(names, "nonce")
		case primary.SchemaChangeTable:
			r.role, r.payloadColumn = roleSchemaChange, slices.Index(names, "definition")
		}
	}
	if r.payloadColumn < 0 {
		return nil, fmt.Errorf("%w: table %s.%s has the unexpected columns %q", errProtocol, schemaName, tableName, names)
	}
	return r, nil
}
