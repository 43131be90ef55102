package verify

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// firstUnstableOID is the first OID that can differ between two servers.
const firstUnstableOID = 10000

// containerType is a type whose binary format holds values of other types.
type containerType struct {
	kind containerKind
	// parts are the types of a record's fields, or else the one contained type.
	parts []uint32
}

type containerKind string

const (
	kindArray      containerKind = "array"
	kindRecord     containerKind = "record"
	kindDomain     containerKind = "domain"
	kindRange      containerKind = "range"
	kindMultirange containerKind = "multirange"
	// kindISN is that of a scalar type with several texts for one value.
	kindISN containerKind = "isn"
)

// containerTypes maps the store's type OIDs to their structure. Other scalar types than those of kindISN are absent.
type containerTypes map[uint32]containerType

const containerTypesSQL = `
SELECT oid, 'array', ARRAY[typelem] FROM pg_type WHERE typtype = 'b' AND typsend = 'array_send'::regproc
UNION ALL SELECT oid, 'domain', ARRAY[typbasetype] FROM pg_type WHERE typtype = 'd'
UNION ALL SELECT t.oid, 'isn', NULL FROM pg_type t JOIN pg_proc p ON p.oid = typinput WHERE typtype = 'b' AND probin ~ '(^|/)isn$'
UNION ALL SELECT rngtypid, 'range', ARRAY[rngsubtype] FROM pg_range
UNION ALL SELECT rngmultitypid, 'multirange', ARRAY[rngtypid] FROM pg_range
UNION ALL SELECT t.oid, 'record', array_agg(a.atttypid ORDER BY a.attnum)
FROM pg_type t JOIN pg_attribute a ON a.attrelid = t.typrelid AND a.attnum > 0 AND NOT a.attisdropped GROUP BY t.oid`

func loadContainerTypes(ctx context.Context, store *pgx.Conn) (containerTypes, error) {
	types := containerTypes{}
	rows, _ := store.Query(ctx, containerTypesSQL)
	defer rows.Close()
	for rows.Next() {
		var oid uint32
		var container containerType
		if err := rows.Scan(&oid, &container.kind, &container.parts); err != nil {
			return nil, err
		}
		types[oid] = container
	}
	if err := rows.Err(); err != nil {
		return nil, fmt.Errorf("read the store's types: %w", err)
	}
	return types, nil
}

// normalize clears, in place, what can differ between the binary forms of equal values: embedded
// OIDs of user types, and the flag by which an array says that it may hold nulls. The result is
// still valid input for the type. Malformed data is left as it is from the first defect on.
func (types containerTypes) normalize(oid uint32, data []byte) {
	container, isContainer := types[oid]
	if !isContainer {
		return
	}
	switch container.kind {
	case kindDomain:
		types.normalize(container.parts[0], data)
	case kindArray:
		// Dimension count, flags, element OID, then a length and a lower bound for each dimension.
		if len(data) >= 12 {
			clear(data[4:8])
			binary.BigEndian.PutUint32(data[8:], container.parts[0]) // A scan reads xml[] as text[].
			clearUnstableOID(data[8:])
			types.normalizeElements(container.parts[0], data, 12+8*uint64(binary.BigEndian.Uint32(data)))
		}
	case kindRange:
		types.normalizeElements(container.parts[0], data, 1)
	case kindMultirange:
		types.normalizeElements(container.parts[0], data, 4)
	case kindRecord:
		// Field count, then an OID and a value for each field.
		data = data[min(4, len(data)):]
		for _, part := range container.parts {
			if len(data) < 4 {
				return
			}
			clearUnstableOID(data)
			data = types.normalizeValue(part, data[4:])
		}
	}
}

// normalizeElements normalizes the length-prefixed values that follow a header.
func (types containerTypes) normalizeElements(oid uint32, data []byte, headerSize uint64) {
	if _, isContainer := types[oid]; !isContainer {
		return
	}
	for data = data[min(headerSize, uint64(len(data))):]; len(data) > 0; {
		data = types.normalizeValue(oid, data)
	}
}

// normalizeValue normalizes one length-prefixed value and returns what follows it.
func (types containerTypes) normalizeValue(oid uint32, data []byte) []byte {
	if len(data) < 4 {
		return nil
	}
	length := int(max(0, int32(binary.BigEndian.Uint32(data))))
	if data = data[4:]; length > len(data) {
		return nil
	}
	types.normalize(oid, data[:length])
	return data[length:]
}

func clearUnstableOID(data []byte) {
	if binary.BigEndian.Uint32(data) >= firstUnstableOID {
		clear(data[:4])
	}
}
