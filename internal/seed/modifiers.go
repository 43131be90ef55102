package seed

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
)

// A write to pg_attribute changes a type modifier without converting the stored values, and the store's input functions would convert them.
// Such a write causes a seed, so only a copy can meet these values.

const modifierReasonFormat = "a value of column %q lacks the scale, precision or length of its type, as after a write to pg_attribute; " +
	"rewrite the column with ALTER COLUMN TYPE ... USING, through text"

// modifiedColumn has a type modifier that pads or rounds values.
type modifiedColumn struct {
	TableOID, TypeOID uint32
	Name              string
	// Index is that in schema.Table.Columns.
	Index    int
	Modifier int32
	// Path leads from the column to the values of TypeOID. Each step is allElements or the index of an attribute that is not dropped.
	Path   []int
	IsUTF8 bool
}

// allElements is the step into an array.
const allElements = -1

const listModifiedColumnsSQL = `
WITH RECURSIVE part(table_oid, type_oid, name, index, modifier, path) AS (
	SELECT attrelid, atttypid, attname::text, array_position(columns, attname::text) - 1, atttypmod, '{}'::int[]
	FROM slipstream.table_state JOIN pg_attribute ON attrelid = store_oid WHERE id = ANY ($1) AND attname = ANY (columns) AND (atttypmod >= 0 OR atttypid >= 10000)
	UNION ALL SELECT table_oid, inner_oid, name, index, inner_modifier, path || step FROM part JOIN pg_type ON oid = type_oid, LATERAL (
		SELECT typbasetype, greatest(modifier, typtypmod), '{}'::int[] WHERE typtype = 'd'
		UNION ALL SELECT typelem, modifier, '{-1}' WHERE typtype <> 'd' AND typelem <> 0 AND typlen = -1
		UNION ALL SELECT atttypid, atttypmod, ARRAY[row_number() OVER (ORDER BY attnum)::int - 1] FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
	) contained(inner_oid, inner_modifier, step))
SELECT *, getdatabaseencoding() = 'UTF8' FROM part
WHERE modifier >= 0 AND type_oid = ANY ('{numeric,bpchar,time,timetz,timestamp,timestamptz,interval}'::regtype[])`

// listModifiedColumns returns those of the store's tables, by their OIDs.
func listModifiedColumns(ctx context.Context, store *pgx.Conn, loads []*tableLoad) (map[uint32][]modifiedColumn, error) {
	ids := make([]change.TableID, len(loads))
	for index, load := range loads {
		ids[index] = load.ID
	}
	rows, _ := store.Query(ctx, listModifiedColumnsSQL, ids)
	columns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[modifiedColumn])
	if err != nil {
		return nil, fmt.Errorf("list the columns with type modifiers: %w", err)
	}
	byTable := map[uint32][]modifiedColumn{}
	for _, column := range columns {
		byTable[column.TableOID] = append(byTable[column.TableOID], column)
	}
	return byTable, nil
}

// headerBytes is included in the modifiers of numeric and character.
const headerBytes = 4

// getScale returns the number of decimals of a numeric column. Its modifier ends with 11 signed bits.
func (c modifiedColumn) getScale() int { return max(0, int((c.Modifier-headerBytes)<<21>>21)) }

// getPrecision returns the number of decimals of a second. The upper half of an interval's modifier has its fields.
func (c modifiedColumn) getPrecision() int { return int(uint16(c.Modifier)) }

// changesBinary reports whether the modifier changes a value in the binary format.
func (c modifiedColumn) changesBinary(value []byte) bool {
	switch {
	case len(c.Path) > 0:
		parts := selectBinaryParts(value, c.Path[0])
		c.Path = c.Path[1:]
		return slices.ContainsFunc(parts, func(part change.Value) bool { return !part.IsNull() && c.changesBinary(part.Data()) })
	case c.TypeOID == pgtype.BPCharOID:
		length := int(c.Modifier - headerBytes)
		return len(value) < length || c.IsUTF8 && utf8.RuneCount(value) < length
	case len(value) < 8:
		return false
	case c.TypeOID == pgtype.NumericOID: // The fields are the length, the weight, the sign and the scale. NaN and infinity have the highest signs.
		return binary.BigEndian.Uint16(value[4:]) < 0xC000 && int(binary.BigEndian.Uint16(value[6:])) != c.getScale()
	}
	microseconds := int64(binary.BigEndian.Uint64(value))
	return microseconds != math.MaxInt64 && microseconds != math.MinInt64 && microseconds%int64(math.Pow10(max(0, 6-c.getPrecision()))) != 0
}

// changesText is changesBinary for the result of an output function.
func (c modifiedColumn) changesText(value []byte) bool {
	if len(c.Path) > 0 {
		parts := selectTextParts(value, c.Path[0])
		c.Path = c.Path[1:]
		return slices.ContainsFunc(parts, c.changesText)
	}
	_, fraction, _ := bytes.Cut(value, []byte("."))
	decimalCount := len(fraction) - len(bytes.TrimLeft(fraction, "0123456789"))
	switch c.TypeOID {
	case pgtype.BPCharOID:
		return c.changesBinary(value)
	case pgtype.NumericOID:
		return !bytes.ContainsAny(value, "NI") && decimalCount != c.getScale()
	}
	return decimalCount > c.getPrecision()
}

// modifierDetector receives the rows of a COPY, one for each call, and sets convertedColumn.
type modifierDetector struct {
	table *tableLoad
	// columns have the Index of their field in those rows.
	columns           []modifiedColumn
	isBinary, hasRows bool
	values            []change.Value
}

// newColumnDetector is for rows that have a ctid, and then the table's column at columnIndex.
func newColumnDetector(table *tableLoad, columnIndex int, isBinary bool) *modifierDetector {
	detector := &modifierDetector{table: table, isBinary: isBinary}
	for _, column := range table.modifiedColumns {
		if column.Index == columnIndex {
			column.Index = 1
			detector.columns = append(detector.columns, column)
		}
	}
	return detector
}

func (d *modifierDetector) Write(row []byte) (int, error) {
	columns := d.columns
	if len(columns) == 0 {
		return len(row), nil
	}
	var index int
	if d.isBinary {
		offset := 2 // The number of fields precedes them, and the file's header precedes the first row.
		if !d.hasRows {
			offset, d.hasRows = 21, true
		}
		d.values, _ = change.Tuple(row[min(offset, len(row)):]).Split(d.values[:0]) // The store rejects a malformed row.
		index = slices.IndexFunc(columns, func(c modifiedColumn) bool {
			return c.Index < len(d.values) && !d.values[c.Index].IsNull() && c.changesBinary(d.values[c.Index].Data())
		})
	} else {
		values := bytes.Split(bytes.TrimSuffix(row, []byte("\n")), []byte("\t"))
		index = slices.IndexFunc(columns, func(c modifiedColumn) bool {
			return c.Index < len(values) && string(values[c.Index]) != `\N` && c.changesText(removeCopyEscapes(values[c.Index]))
		})
	}
	if index >= 0 {
		d.table.convertedColumn.Store(&columns[index].Name)
	}
	return len(row), nil
}
