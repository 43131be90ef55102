package seed

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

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
}

// listModifiedColumns returns those of the store's tables, by their OIDs.
func listModifiedColumns(ctx context.Context, store *pgx.Conn, loads []*tableLoad) (map[uint32][]modifiedColumn, error) {
	ids := make([]change.TableID, len(loads))
	for index, load := range loads {
		ids[index] = load.ID
	}
	rows, _ := store.Query(ctx, `SELECT attrelid, atttypid, attname::text, array_position(columns, attname::text) - 1, atttypmod FROM slipstream.table_state JOIN pg_attribute ON attrelid = store_oid
		WHERE id = ANY ($1) AND atttypmod >= 0 AND attname = ANY (columns) AND atttypid = ANY ('{numeric,bpchar,time,timetz,timestamp,timestamptz}'::regtype[])`, ids)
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

// changesBinary reports whether the modifier changes a value in the binary format.
func (c modifiedColumn) changesBinary(value []byte) bool {
	switch {
	case c.TypeOID == pgtype.BPCharOID:
		return len(value) < int(c.Modifier-headerBytes)
	case len(value) < 8:
		return false
	case c.TypeOID == pgtype.NumericOID: // The fields are the length, the weight, the sign and the scale. NaN and infinity have the highest signs.
		return binary.BigEndian.Uint16(value[4:]) < 0xC000 && int(binary.BigEndian.Uint16(value[6:])) != c.getScale()
	}
	microseconds := int64(binary.BigEndian.Uint64(value))
	return microseconds != math.MaxInt64 && microseconds != math.MinInt64 && microseconds%int64(math.Pow10(max(0, 6-int(c.Modifier)))) != 0
}

// changesText is changesBinary for COPY's text format.
func (c modifiedColumn) changesText(value []byte) bool {
	_, fraction, _ := bytes.Cut(value, []byte("."))
	decimalCount := len(fraction) - len(bytes.TrimLeft(fraction, "0123456789"))
	switch c.TypeOID {
	case pgtype.BPCharOID:
		escapeCount := bytes.Count(value, []byte(`\`)) - bytes.Count(value, []byte(`\\`))
		return c.changesBinary(value[escapeCount:])
	case pgtype.NumericOID:
		return !bytes.ContainsAny(value, "NI") && decimalCount != c.getScale()
	}
	return decimalCount > int(c.Modifier)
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
