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
	// ArrayDepth is the number of array types around TypeOID.
	ArrayDepth int
	IsUTF8     bool
}

const listModifiedColumnsSQL = `
WITH RECURSIVE part(table_oid, type_oid, name, index, modifier, array_depth) AS (
	SELECT attrelid, atttypid, attname::text, array_position(columns, attname::text) - 1, atttypmod, 0
	FROM slipstream.table_state JOIN pg_attribute ON attrelid = store_oid WHERE id = ANY ($1) AND attname = ANY (columns) AND (atttypmod >= 0 OR atttypid >= 10000)
	UNION ALL SELECT table_oid, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, name, index, greatest(modifier, typtypmod), array_depth + (typtype <> 'd')::int
	FROM part JOIN pg_type ON oid = type_oid AND (typtype = 'd' OR typelem <> 0 AND typlen = -1))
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
	case c.ArrayDepth > 0 && len(value) >= 12: // The header has 12 bytes, and 8 for each dimension.
		c.ArrayDepth--
		elements, _ := change.Tuple(value[min(12+8*int(binary.BigEndian.Uint32(value)), len(value)):]).Split(nil)
		return slices.ContainsFunc(elements, func(element change.Value) bool { return !element.IsNull() && c.changesBinary(element.Data()) })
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

// changesText is changesBinary for COPY's text format. It does not parse arrays.
func (c modifiedColumn) changesText(value []byte) bool {
	if c.ArrayDepth > 0 {
		return false
	}
	_, fraction, _ := bytes.Cut(value, []byte("."))
	decimalCount := len(fraction) - len(bytes.TrimLeft(fraction, "0123456789"))
	switch c.TypeOID {
	case pgtype.BPCharOID:
		c.Modifier += int32(bytes.Count(value, []byte(`\`)) - bytes.Count(value, []byte(`\\`))) // Each escape has one more character.
		return c.changesBinary(value)
	case pgtype.NumericOID:
		return !bytes.ContainsAny(value, "NI") && decimalCount != c.getScale()
	}
	return decimalCount > c.getPrecision()
}

// modifierDetector receives the rows of a COPY of all columns, one for each call, and sets convertedColumn.
type modifierDetector struct {
	table             *tableLoad
	isBinary, hasRows bool
	values            []change.Value
}

func (d *modifierDetector) Write(row []byte) (int, error) {
	columns := d.table.modifiedColumns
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
			return c.Index < len(values) && string(values[c.Index]) != `\N` && c.changesText(values[c.Index])
		})
	}
	if index >= 0 {
		d.table.convertedColumn.Store(&d.table.Columns[columns[index].Index])
	}
	return len(row), nil
}
