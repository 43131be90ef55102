// Package typemod finds the values that a type modifier would pad, round or cut.
//
// A primary can hold them: a C trigger can ignore the modifier, a write to pg_attribute converts no stored value, and INSERT ... SELECT takes one
// unconverted to any column with the same modifier. The store writes them in that last way if the modifier is the column's own.
// That of a domain or of an attribute is applied by the type's receive function, which nothing can prevent.
//
// A Modifier with a Loss stands for the values that a receive function changes by itself.
package typemod

import (
	"context"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

// Modifier belongs to a column, or to the values at one position within it.
type Modifier struct {
	TableOID uint32
	Column   string
	// Path leads to those values. Each step is the index of an attribute that is not dropped, or one of the steps in containers.go.
	Path []int
	// TypeOID is one of modifiedTypes, or else that of geometry.
	TypeOID  uint32
	Value    int32
	Encoding string
	// ColumnType is the column's type with this modifier. It is empty if the modifier belongs to a domain or to an attribute.
	ColumnType string
	// Loss, unless it is empty, replaces Value and ColumnType.
	Loss Loss
	// ArrayOID is the array type of TypeOID. It is set only with a Loss.
	ArrayOID uint32
}

var modifiedTypes = []uint32{
	pgtype.NumericOID, pgtype.BPCharOID, pgtype.VarcharOID, pgtype.TimeOID, pgtype.TimetzOID, pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.IntervalOID,
}

// IsDetectable reports whether Converts finds each value of a built-in type that the modifier of its column would change.
func IsDetectable(typeOID uint32) bool { return slices.Contains(modifiedTypes, typeOID) }

// firstRowTypeOID precedes the composite types of the system views.
const firstRowTypeOID = 10000

// MayHaveModifier takes a column's type without its domains, arrays and ranges.
func MayHaveModifier(typeOID uint32) bool {
	return typeOID >= firstRowTypeOID || slices.Contains(modifiedTypes, typeOID)
}

var listSQL = `
WITH RECURSIVE part(table_oid, name, path, type_oid, modifier, column_type) AS (
	SELECT attrelid, attname::text, '{}'::int[], atttypid, atttypmod, CASE WHEN atttypmod >= 0 THEN format_type(atttypid, atttypmod) ELSE '' END FROM pg_attribute
	WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped AND (atttypmod >= 0 OR atttypid >= 10000
		OR attlen = -1 AND (SELECT typelem <> 0 FROM pg_type WHERE oid = atttypid))
	UNION ALL SELECT table_oid, name, path || step, inner_oid, inner_modifier, column_type
	FROM part, LATERAL (SELECT * FROM pg_type WHERE oid = type_oid OFFSET 0) t, LATERAL (
		SELECT '{}'::int[], typbasetype, typtypmod WHERE typtype = 'd'
		UNION ALL SELECT '{-1}', typelem, modifier WHERE typtype <> 'd' AND typelem <> 0 AND typlen = -1
		UNION ALL SELECT '{-2}', rngsubtype, -1 FROM pg_range WHERE typtype = 'r' AND rngtypid = t.oid
		UNION ALL SELECT '{-3}', rngtypid, -1 FROM pg_range WHERE typtype = 'm' AND rngmultitypid = t.oid
		UNION ALL SELECT ARRAY[row_number() OVER (ORDER BY attnum)::int - 1], atttypid, atttypmod FROM pg_attribute
			WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
	) contained(step, inner_oid, inner_modifier))
SELECT table_oid, name, path, type_oid, modifier, getdatabaseencoding()::text, column_type, '', 0::oid FROM part
WHERE modifier >= 0 AND (type_oid = ANY ($2) OR (SELECT typname = 'geometry' AND typtype = 'b' FROM pg_type WHERE oid = type_oid))
UNION ALL SELECT table_oid, name, path, type_oid, -1, '', '', loss, array_oid FROM part, LATERAL (
	SELECT CASE WHEN typsend = 'array_send'::regproc THEN '` + string(LossOfDimensions) + `' WHEN typname = 'geography' THEN '` + string(LossOfUnknownSRID) + `'
		WHEN ` + UnknownTypeCondition + ` THEN '` + string(LossUnknown) + `' END, typarray
	FROM pg_type t WHERE oid = type_oid AND typtype = 'b' OFFSET 0) lossy(loss, array_oid)
WHERE loss IS NOT NULL`

// List returns the modifiers of tables, by their OIDs.
func List(ctx context.Context, conn *pgx.Conn, tableOIDs []uint32) (map[uint32][]Modifier, error) {
	if len(tableOIDs) == 0 {
		return nil, nil
	}
	modifiers, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[Modifier], listSQL, tableOIDs, modifiedTypes)
	byTable := map[uint32][]Modifier{}
	for _, modifier := range modifiers {
		byTable[modifier.TableOID] = append(byTable[modifier.TableOID], modifier)
	}
	return byTable, err
}

// Converts takes a value of the column in its binary format. The result for a malformed one is arbitrary.
func (m *Modifier) Converts(value change.Value) bool {
	return m.Loss != LossUnknown && !visitParts(value, m.Path, func(part change.Value) bool { return !m.convertsData(part.Data()) })
}

// FindParts yields the values at Path that are not NULL. It takes a value of the column in its binary format.
func (m *Modifier) FindParts(value change.Value) iter.Seq[change.Value] {
	return func(yield func(change.Value) bool) { visitParts(value, m.Path, yield) }
}

// visitParts returns false once visit has.
func visitParts(value change.Value, path []int, visit func(change.Value) bool) bool {
	if value.IsNull() || value.IsUnchanged() {
		return true
	} else if len(path) == 0 {
		return visit(value)
	}
	return !slices.ContainsFunc(selectParts(value.Data(), path[0]), func(part change.Value) bool { return !visitParts(part, path[1:], visit) })
}

// headerBytes is included in the modifiers of numeric and of the character types.
const headerBytes = 4

func (m *Modifier) convertsData(data []byte) bool {
	switch {
	case m.Loss == LossOfDimensions:
		return hasEmptyDimension(data)
	case m.Loss == LossOfUnknownSRID:
		return len(data) >= 8 && readShapeHeader(data)&hasSRID == 0
	case m.TypeOID == pgtype.BPCharOID:
		return countCharacters(data, m.Encoding) != int(m.Value-headerBytes)
	case m.TypeOID == pgtype.VarcharOID:
		return len(data) > int(m.Value-headerBytes) && countCharacters(data, m.Encoding) > int(m.Value-headerBytes)
	case len(data) < 8:
		return false
	case m.TypeOID == pgtype.NumericOID:
		return convertsNumeric(data, int((m.Value-headerBytes)<<21>>21)) // The scale is in the last 11 bits, and signed.
	case m.TypeOID >= change.FirstUserOID:
		return convertsGeometry(data, m.Value)
	default:
		return m.convertsTime(data)
	}
}

// countCharacters takes text in a server encoding.
func countCharacters(text []byte, encoding string) (count int) {
	isEUC, isMule := strings.HasPrefix(encoding, "EUC"), encoding == "MULE_INTERNAL"
	if encoding == "UTF8" {
		return utf8.RuneCount(text)
	} else if !isEUC && !isMule {
		return len(text)
	}
	for ; len(text) > 0; count++ {
		size := 2
		switch first := text[0]; {
		case first < utf8.RuneSelf:
			size = 1
		case encoding == "EUC_TW" && first == 0x8E, isMule && first >= 0x9C:
			size = 4
		case isEUC && first == 0x8F, isMule && first >= 0x90:
			size = 3
		}
		text = text[min(size, len(text)):]
	}
	return count
}

// convertsNumeric takes the number of digits, the weight of the first, the sign, the scale, and digits of base 10,000.
func convertsNumeric(data []byte, scale int) bool {
	const firstSpecialSign = 0xC000 // NaN and the infinities
	if binary.BigEndian.Uint16(data[4:]) >= firstSpecialSign {
		return false
	} else if int(binary.BigEndian.Uint16(data[6:])) != max(scale, 0) {
		return true
	} else if scale >= 0 || len(data) < 10 {
		return false
	}
	lastWeight := int(int16(binary.BigEndian.Uint16(data[2:]))) - int(binary.BigEndian.Uint16(data)) + 1
	zeroCount := min(-scale-4*lastWeight, 4) // The last digit must end with these.
	return zeroCount > 0 && binary.BigEndian.Uint16(data[len(data)-2:])%uint16(math.Pow10(zeroCount)) != 0
}

// convertsTime takes microseconds, which days and months follow in an interval.
func (m *Modifier) convertsTime(data []byte) bool {
	// These are the bits of an interval's fields in the upper half of its modifier.
	const month, day, hour, minute, second = 1 << 1, 1 << 3, 1 << 10, 1 << 11, 1 << 12
	microseconds, unit := int64(binary.BigEndian.Uint64(data)), int64(math.Pow10(max(0, 6-int(uint16(m.Value)))))
	switch fields := m.Value >> 16; {
	case microseconds == math.MaxInt64 || microseconds == math.MinInt64:
		return false
	case m.TypeOID != pgtype.IntervalOID || len(data) < 16 || fields&second != 0:
	case fields&minute != 0:
		unit = 60e6
	case fields&hour != 0:
		unit = 3600e6
	default:
		days, months := binary.BigEndian.Uint32(data[8:]), int32(binary.BigEndian.Uint32(data[12:]))
		return microseconds != 0 || fields&day == 0 && (days != 0 || fields&month == 0 && months%12 != 0)
	}
	return microseconds%unit != 0
}

// hasSRID is a flag of the result of readShapeHeader.
const hasSRID = 0x20000000

// readShapeHeader returns the type and the flags of EWKB.
func readShapeHeader(data []byte) uint32 {
	header := binary.BigEndian.Uint32(data[1:])
	if data[0] == 1 {
		return bits.ReverseBytes32(header)
	}
	return header
}

// convertsGeometry takes EWKB. PostGIS gives the column's SRID to a value without one, and can turn a point, line or polygon into a collection or back.
func convertsGeometry(data []byte, modifier int32) bool {
	const lastSimpleKind = 7
	header, kind := readShapeHeader(data), uint8(modifier)>>2
	return modifier>>8 != 0 && header&hasSRID == 0 || kind != 0 && kind <= lastSimpleKind && kind != uint8(header)
}
