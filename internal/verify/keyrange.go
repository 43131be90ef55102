package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/seed/scan"
	"slipstream/internal/sqltext"
)

const (
	// A table of up to maxWholeRangeCount ranges is read on one snapshot, in physical order.
	maxWholeRangeCount = 256
	// rangesPerPart are compared together.
	rangesPerPart = 16
	// originsPerRange keys are looked up in one query.
	originsPerRange = 256
)

// orderedTypes have the same order on every server, which is that of their binary format: unsigned for uuid, and otherwise signed.
var orderedTypes = map[uint32]string{
	pgtype.Int2OID: "int2", pgtype.Int4OID: "int4", pgtype.Int8OID: "int8", pgtype.UUIDOID: "uuid",
	pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
}

// listIndexColumnsSQL returns the columns of each plain unique index of table $1, with an empty name for one that has no default order.
const listIndexColumnsSQL = `
SELECT ARRAY(SELECT CASE WHEN indoption[n] = 0 AND (SELECT opcdefault FROM pg_opclass WHERE oid = indclass[n]) THEN attname::text ELSE '' END
	FROM generate_series(0, indnkeyatts - 1) n LEFT JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[n] ORDER BY n)
FROM pg_index WHERE indrelid = $1 AND indisunique AND indisvalid AND indexprs IS NULL AND indpred IS NULL ORDER BY indisreplident DESC, indisprimary DESC, indexrelid`

// orderColumn is one of the leading columns of a key's index.
type orderColumn struct {
	name    string
	typeOID uint32
	// index is that in a row.
	index int
}

// keyOrder divides a table. It is empty if the table cannot be divided.
type keyOrder []orderColumn

// keyBound has a value for each column of a keyOrder. The zero value is no bound.
type keyBound struct {
	values [][]byte
	// literals is the same in SQL.
	literals string
}

// keyRange has the rows above lower, through upper.
type keyRange struct {
	order        keyOrder
	lower, upper keyBound
}

// findKeyOrder returns the longest order of key columns that an index of each side has.
func (c *comparison) findKeyOrder(ctx context.Context) (longest keyOrder, _ error) {
	var indexes [2][][]string
	for side, snapshot := range c.snapshots {
		if err := snapshot.QueryCatalog(ctx, func(conn *pgx.Conn) (err error) {
			indexes[side], err = pgclient.QueryRows(ctx, conn, pgx.RowTo[[]string], listIndexColumnsSQL, c.tables[side].SourceOID)
			return err
		}); err != nil {
			return nil, fmt.Errorf("list the indexes of table %s: %w", c.tables[side].QualifiedName(), err)
		}
	}
	table := c.tables[replicaSide]
	for _, names := range indexes[replicaSide] {
		var order keyOrder
		for count, name := range names {
			index := slices.Index(table.Columns, name)
			if !slices.Contains(table.KeyColumns, name) || orderedTypes[table.ColumnTypes[index]] == "" || table.ColumnTypes[index] != c.tables[primarySide].ColumnTypes[index] ||
				!slices.ContainsFunc(indexes[primarySide], func(other []string) bool { return len(other) > count && slices.Equal(other[:count+1], names[:count+1]) }) {
				break
			}
			order = append(order, orderColumn{name, table.ColumnTypes[index], index})
		}
		if len(order) > len(longest) {
			longest = order
		}
	}
	return longest, nil
}

func (o keyOrder) formatColumns() string {
	names := make([]string, len(o))
	for index, column := range o {
		names[index] = pgx.Identifier{column.name}.Sanitize()
	}
	return strings.Join(names, ", ")
}

// compareRow compares the key among a row's values with bound.
func (o keyOrder) compareRow(values []change.Value, bound keyBound) int {
	for index, column := range o {
		value, limit := values[column.index].Data(), bound.values[index]
		order := bytes.Compare(value, limit)
		if column.typeOID != pgtype.UUIDOID && len(value) > 0 {
			order = cmp.Or(cmp.Compare(int8(value[0]), int8(limit[0])), order)
		}
		if order != 0 {
			return order
		}
	}
	return 0
}

func (r keyRange) containsRow(values []change.Value) bool {
	return (r.lower.values == nil || r.order.compareRow(values, r.lower) > 0) && (r.upper.values == nil || r.order.compareRow(values, r.upper) <= 0)
}

func (r keyRange) formatCondition() string {
	condition := "true"
	if r.lower.values != nil {
		condition += fmt.Sprintf(" AND (%s) > (%s)", r.order.formatColumns(), r.lower.literals)
	}
	if r.upper.values != nil {
		condition += fmt.Sprintf(" AND (%s) <= (%s)", r.order.formatColumns(), r.upper.literals)
	}
	return condition
}

// choosePart returns the keys above lower that are compared next, and the ranges in which they are read. The store's index gives the bounds.
func (c *comparison) choosePart(ctx context.Context, order keyOrder, lower keyBound) (part keyRange, ranges []scan.BlockRange, _ error) {
	table, statistics := c.tables[replicaSide], c.tables[primarySide].Statistics
	// Without statistics, a row counts as having the least size.
	const minRowBytes = 32
	rowCount := max(cmp.Or(max(statistics.LiveRows, table.Statistics.LiveRows), statistics.HeapBytes/minRowBytes)/int64(len(c.tables[primarySide].Ranges)), 1)
	part = keyRange{order, lower, lower}
	err := c.snapshots[replicaSide].QueryCatalog(ctx, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, "SET LOCAL enable_sort = off"); err != nil {
			return err
		}
		for len(ranges) == 0 || len(ranges) < rangesPerPart && part.upper.values != nil {
			next := keyRange{order: order, lower: part.upper}
			var err error
			if next.upper, err = order.readBound(ctx, conn, fmt.Sprintf("SELECT %[1]s FROM ONLY %[2]s WHERE %[3]s ORDER BY %[1]s OFFSET %[4]d LIMIT 1",
				order.formatColumns(), table.QualifiedName(), next.formatCondition(), rowCount-1), nil); err != nil {
				return err
			}
			part.upper, ranges = next.upper, append(ranges, scan.BlockRange{Condition: next.formatCondition()})
		}
		return nil
	})
	if pgErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && slices.Contains([]string{"40", "42", "55"}, pgErr.Code[:2]) {
		err = fmt.Errorf("%w: %w", scan.ErrTableChanged, err) // A name is gone, or a lock or a guard refuses the snapshot.
	}
	return part, ranges, err
}

// listOriginRanges returns ranges with the rows outside c.part that the changes move, if they move one into it.
// The log lacks the out-of-line values that such a row keeps.
func (c *comparison) listOriginRanges(ctx context.Context) (ranges []scan.BlockRange, _ error) {
	order, isNeeded := c.part.order, false
	origins := map[string][][]byte{}
	for _, rowChange := range c.changes {
		if len(order) == 0 || rowChange.Op != change.OpUpdate || len(rowChange.Old) == 0 {
			continue
		}
		oldValues, oldErr := rowChange.Old.Split(nil)
		newValues, newErr := rowChange.New.Split(nil)
		if err := cmp.Or(oldErr, newErr); err != nil {
			return nil, err
		}
		var origin keyBound
		for _, column := range order {
			origin.values = append(origin.values, oldValues[column.index].Data())
		}
		if !c.part.containsRow(oldValues) && order.compareRow(newValues, origin) != 0 && slices.ContainsFunc(newValues, change.Value.IsUnchanged) {
			origins[string(slices.Concat(origin.values...))], isNeeded = origin.values, isNeeded || c.part.containsRow(newValues)
		}
	}
	if !isNeeded {
		return nil, nil
	}
	parameters := make([]string, len(order))
	for index, column := range order {
		parameters[index] = fmt.Sprintf("$%d::pg_catalog.%s", index+1, orderedTypes[column.typeOID])
	}
	var keys []string
	err := c.snapshots[replicaSide].QueryCatalog(ctx, func(conn *pgx.Conn) error {
		for _, values := range origins {
			origin, err := order.readBound(ctx, conn, "SELECT "+strings.Join(parameters, ", "), values)
			if err != nil {
				return err
			}
			keys = append(keys, "("+origin.literals+")")
		}
		return nil
	})
	for chunk := range slices.Chunk(keys, originsPerRange) {
		ranges = append(ranges, scan.BlockRange{Condition: fmt.Sprintf("(%s) IN (%s)", order.formatColumns(), strings.Join(chunk, ", "))})
	}
	return ranges, err
}

// readBound returns the row of query, which selects the columns of o, if there is one. arguments are in binary format.
func (o keyOrder) readBound(ctx context.Context, conn *pgx.Conn, query string, arguments [][]byte) (bound keyBound, _ error) {
	formats := slices.Concat(slices.Repeat([]int16{pgtype.BinaryFormatCode}, len(o)), slices.Repeat([]int16{pgtype.TextFormatCode}, len(o)))
	result := conn.PgConn().ExecParams(ctx, "SELECT *, * FROM ("+query+") bound", arguments, nil, formats[:len(arguments)], formats).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return bound, result.Err
	}
	literals := make([]string, len(o))
	for index, column := range o {
		if result.FieldDescriptions[index].DataTypeOID != column.typeOID || result.Rows[0][index] == nil {
			return bound, scan.ErrTableChanged
		}
		literals[index] = sqltext.QuoteLiteral(string(result.Rows[0][len(o)+index])) + "::pg_catalog." + orderedTypes[column.typeOID]
	}
	return keyBound{result.Rows[0][:len(o)], strings.Join(literals, ", ")}, nil
}
