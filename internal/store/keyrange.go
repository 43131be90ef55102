package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// An update with byKeyRange scans a range of integer keys once, and takes each row's values from arrays that the key subscripts.
// That saves the join and a tuple for each row (journal/decisions/apply/raw-arrays.md). A key of the range that keeps its row has NULL in every array.

// maxKeyGap is the largest difference between two adjacent keys of one range. The scan also reads the rows between them.
const maxKeyGap = 16

var nullValue = change.Value(change.Tuple{}.AppendNull())

type keyedRow struct {
	key   int64
	index int
}

// canUseKeyRanges excludes the columns whose arrays cannot hold NULL, or need a conversion.
func (d *tableDefinition) canUseKeyRanges() bool {
	for index, listed := range d.columns {
		if listed.ElementType != listed.Type || listed.BaseType != listed.Type || listed.IsAlwaysIdentity && index != d.key[0] {
			return false
		}
	}
	return len(d.columns) > 1 && !d.hasViolatedModifier()
}

// addKeyRangeUpdates queues the rows of an update that hasAdjacentKeys which fill most of a long range, and returns the others.
func (s *session) addKeyRangeUpdates(operation *rowset.Operation) (remaining []rowset.Row) {
	rows := operation.Rows
	if len(rows) < minRawRows || operation.IsRecurring || operation.Unchanged != "" || !operation.Table.Definition.(*tableDefinition).canUseKeyRanges() {
		return rows
	}
	sorted := make([]keyedRow, len(rows))
	for index := range rows {
		switch data := change.Value(rows[index].Key).Data(); len(data) {
		case 4:
			sorted[index] = keyedRow{int64(int32(binary.BigEndian.Uint32(data))), index}
		case 8:
			sorted[index] = keyedRow{int64(binary.BigEndian.Uint64(data)), index}
		default:
			return rows
		}
	}
	slices.SortFunc(sorted, func(a, b keyedRow) int { return cmp.Compare(a.key, b.key) })
	for start, end := 0, 1; start < len(sorted); start, end = end, end+1 {
		for end < len(sorted) && uint64(sorted[end].key-sorted[end-1].key) <= maxKeyGap {
			end++
		}
		if !s.addKeyRangeUpdate(operation, sorted[start:end]) {
			for _, omitted := range sorted[start:end] {
				remaining = append(remaining, rows[omitted.index])
			}
		}
	}
	return remaining
}

// addKeyRangeUpdate takes ascending keys, and reports whether it has queued their rows.
func (s *session) addKeyRangeUpdate(operation *rowset.Operation, keys []keyedRow) bool {
	first := keys[0].key
	length := int(keys[len(keys)-1].key-first) + 1
	if len(keys) < minRawRows || length > len(keys)*3/2 || first == math.MinInt64 {
		return false
	}
	ranged := *operation
	if keys[len(keys)-1].index-keys[0].index+1 == length && length == len(keys) && slices.IsSortedFunc(keys, func(a, b keyedRow) int { return a.index - b.index }) {
		ranged.Rows = operation.Rows[keys[0].index:][:length]
	} else {
		absent := rowset.Row{Key: change.Tuple(nullValue), Values: change.Tuple(slices.Repeat(nullValue, operation.Table.ColumnCount))}
		ranged.Rows = slices.Repeat([]rowset.Row{absent}, length)
		for _, present := range keys {
			ranged.Rows[present.key-first] = operation.Rows[present.index]
		}
	}
	added := s.addRawStatement(&ranged, byKeyRange, nil)
	if added != nil {
		added.rowCount = len(keys)
	}
	return added != nil
}

// addKeyRangeCondition makes the later columns of built subscripts. The bounds come only from the source, so the planner has no other
// index scan than one for the source's single row.
func (d *tableDefinition) addKeyRangeCondition(built *rowStatement) string {
	key := d.columns[d.key[0]]
	built.subscript = fmt.Sprintf("[target.%s - source.base]", key.QuotedName)
	return fmt.Sprintf("target.%s > source.base AND target.%[1]s <= source.base + (cardinality(source.value_1) - 1) AND %s IS NOT NULL",
		key.QuotedName, built.addColumn(key, 0))
}

// formatRangeSource returns the parameters as one row. array_append returns an expanded array, in which a subscript takes constant time.
func (r *rowStatement) formatRangeSource() string {
	values := []string{fmt.Sprintf("(%s)[1]::bigint - 1 AS base", r.parameters[0].array)}
	for index, parameter := range r.parameters {
		values = append(values, fmt.Sprintf("array_append(%s, NULL) AS value_%d", parameter.array, index+1))
	}
	return "(SELECT " + strings.Join(values, ", ") + " OFFSET 0) AS source"
}
