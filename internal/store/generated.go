package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/storedvalue"
)

// A generated value can depend on its writer's session: on its TimeZone, and on the zone files and libraries that it has loaded.
// The source then sends the value, and apply compares it with the one that the store has computed. A difference leaves the table to a copy,
// which refuses it while the primary has such a row. A value that the source has not sent is left to RowComparer.CompareUnsentRows.

var (
	errOtherGeneratedValue = errors.New("the primary has stored another value than this replica computes")
	errUnsentKeylessValue  = errors.New("the source has not sent an updated row's value that depends on time zone data or PostGIS; " +
		"give the table a primary key, or use the wal source from PostgreSQL 15 on")
)

// isComparable reports whether value, which the source has sent for the generated column c, is the stored one. pgoutput rounds the text of some types.
func (c column) isComparable(value change.Value) bool {
	return !value.IsUnchanged() && (!c.IsStored || value.IsNull() || bytes.HasPrefix(value.Data(), []byte(storedvalue.Prefix)))
}

// lacksSessionValue reports whether the store would compute one of RowCheck.SessionColumns for a row that lacks the primary's value.
func (d *tableDefinition) lacksSessionValue(operation *rowset.Operation) bool {
	check := d.rowCheck
	if len(check.SessionColumns) == 0 || operation.Kind != rowset.Insert && !d.assignsColumn(operation, check.SessionInputs) {
		return false
	}
	var values []change.Value
	for _, row := range operation.Rows {
		if values, _ = row.Generated.Split(values[:0]); len(values) == 0 { // The projection has validated the tuple.
			return true
		}
		for _, listed := range d.storeColumns {
			if slices.Contains(check.SessionColumns, listed.Name) {
				value := values[slices.Index(operation.Table.Projection.GeneratedNames, listed.Name)]
				if isKeptOutOfLine := value.IsUnchanged() && listed.Length < 0 && operation.Kind != rowset.Insert; !isKeptOutOfLine && !listed.isComparable(value) {
					return true
				}
			}
		}
	}
	return false
}

// hasGeneratedValues reports whether the source has sent those of one of the rows.
func hasGeneratedValues(operation *rowset.Operation) bool {
	return operation.Table.Projection != nil && operation.Table.ColumnCount > 0 &&
		slices.ContainsFunc(operation.Rows, func(row rowset.Row) bool { return len(row.Generated) > 0 })
}

// addComparedWrite queues an operation that hasGeneratedValues. The pipeline's run then sets rows.failure.
func (s *session) addComparedWrite(operation *rowset.Operation) (rows *unverifiedRows) {
	definition, names := operation.Table.Definition.(*tableDefinition), operation.Table.Projection.GeneratedNames
	rows = &unverifiedRows{definition: definition}
	if operation.Kind != rowset.Insert {
		s.addKeepingUpdate(operation, rows)
	}
	// An update can keep an out-of-line value, so the rows are grouped by the indexes of their values in storeColumns.
	groups := map[string][]rowset.Row{}
	for _, row := range operation.Rows {
		compared := make([]byte, len(definition.storeColumns))
		values, _ := row.Generated.Split(nil) // The projection has validated the tuple.
		row.Values = slices.Clip(row.Values)
		if operation.Kind != rowset.Insert {
			row.Key, row.Values = definition.selectNewKey(operation.Kind, row), nil
		}
		for index, listed := range definition.storeColumns {
			if valueIndex := slices.Index(names, listed.Name); len(values) > 0 && valueIndex >= 0 && listed.isComparable(values[valueIndex]) {
				compared[index], row.Values = 1, append(row.Values, values[valueIndex]...)
			}
		}
		groups[string(compared)] = append(groups[string(compared)], row)
	}
	for compared, group := range groups {
		s.addArrayStatement(&rowset.Operation{Table: operation.Table, Kind: operation.Kind, Unchanged: compared, Rows: group}, listOtherGenerated, nil).
			onRow = func([][]byte) { rows.failure = errOtherGeneratedValue }
	}
	return rows
}

// addKeepingUpdate queues an update. The store computes a generated value again that the primary has kept out of line, and so has not sent.
// A library can have been updated since the store last did so. So rows.failure is set if one of RowCheck.SessionColumns then changes.
func (s *session) addKeepingUpdate(operation *rowset.Operation, rows *unverifiedRows) {
	definition, names := rows.definition, operation.Table.Projection.GeneratedNames
	var laterHashes []func()
	for index, listed := range definition.storeColumns {
		if definition.rowCheck == nil || !slices.Contains(definition.rowCheck.SessionColumns, listed.Name) {
			continue
		}
		before := rowset.Operation{Table: operation.Table, Kind: operation.Kind, Unchanged: definition.markStoreColumn(index)}
		after := before
		var values []change.Value
		for _, row := range operation.Rows {
			if values, _ = row.Generated.Split(values[:0]); len(values) > 0 && values[slices.Index(names, listed.Name)].IsUnchanged() {
				before.Rows = append(before.Rows, rowset.Row{Key: row.Key})
				after.Rows = append(after.Rows, rowset.Row{Key: definition.selectNewKey(operation.Kind, row)})
			}
		}
		if len(before.Rows) == 0 {
			continue
		}
		var earlierHash string
		s.addArrayStatement(&before, hashKeptGenerated, nil).onRow = func(values [][]byte) { earlierHash = string(values[0]) }
		laterHashes = append(laterHashes, func() {
			s.addArrayStatement(&after, hashKeptGenerated, nil).onRow = func(values [][]byte) {
				if string(values[0]) != earlierHash {
					rows.failure = errOtherGeneratedValue
				}
			}
		})
	}
	s.addArrayStatement(operation, byKey, nil)
	for _, addHash := range laterHashes {
		addHash()
	}
}

// addRecomputation precedes the update or delete of rows whose unsent values the primary may have kept. They can stem from earlier library files than
// a confirmation uses. So the store first computes them from the old inputs, and rows.failure is set if one of RowCheck.SessionColumns then changes.
func (s *session) addRecomputation(operation *rowset.Operation, rows *unverifiedRows) {
	definition := rows.definition
	keys := rowset.Operation{Table: operation.Table, Kind: rowset.Update, Rows: make([]rowset.Row, len(operation.Rows))}
	for index, row := range operation.Rows {
		keys.Rows[index].Key = row.Key
	}
	if len(definition.listRecomputingAssignments()) == 0 {
		rows.failure = errOtherGeneratedValue
		return
	}
	earlierHashes := map[int]string{}
	addHashes := func(onHash func(index int, hash string)) {
		for index, listed := range definition.storeColumns {
			if slices.Contains(definition.rowCheck.SessionColumns, listed.Name) {
				hashed := keys
				hashed.Unchanged = definition.markStoreColumn(index)
				s.addArrayStatement(&hashed, hashKeptGenerated, nil).onRow = func(values [][]byte) { onHash(index, string(values[0])) }
			}
		}
	}
	addHashes(func(index int, hash string) { earlierHashes[index] = hash })
	s.addArrayStatement(&keys, recomputeGenerated, nil)
	addHashes(func(index int, hash string) {
		if hash != earlierHashes[index] {
			rows.failure = errOtherGeneratedValue
		}
	})
}

// markStoreColumn returns the statementKey.unchanged of hashKeptGenerated.
func (d *tableDefinition) markStoreColumn(index int) string {
	marks := make([]byte, len(d.storeColumns))
	marks[index] = 1
	return string(marks)
}

// listRecomputingAssignments assigns each of RowCheck.SessionInputs that an update can assign to itself.
func (d *tableDefinition) listRecomputingAssignments() (assignments []string) {
	for _, input := range d.columns {
		if !input.IsAlwaysIdentity && slices.Contains(d.rowCheck.SessionInputs, input.Name) {
			assignments = append(assignments, input.QuotedName+" = target."+input.QuotedName)
		}
	}
	return assignments
}

func (d *tableDefinition) buildRecomputation(built *rowStatement, key statementKey) {
	condition := d.addKeyCondition(built, key)
	built.description = "compute the generated values of " + d.name
	built.sql = fmt.Sprintf("UPDATE ONLY %s AS target SET %s FROM %s WHERE %s",
		d.name, strings.Join(d.listRecomputingAssignments(), ", "), built.formatSource(), condition)
}

// buildKeptValueHash returns one hash of the rows' values in the column of storeColumns that key.unchanged marks.
func (d *tableDefinition) buildKeptValueHash(built *rowStatement, key statementKey) {
	condition := d.addKeyCondition(built, key)
	seed := built.addColumn(bigintColumn, rowIndexValueIndex)
	built.description = "read the generated values of " + d.name
	built.sql = fmt.Sprintf(`SELECT sum(hashtextextended(ROW(target.%s)::text COLLATE "C", %s)) FROM ONLY %s AS target, %s WHERE %s`,
		d.storeColumns[strings.IndexByte(key.unchanged, 1)].QuotedName, seed, d.name, built.formatSource(), condition)
}

// selectNewKey returns the key that a row has after an Update or a Move.
func (d *tableDefinition) selectNewKey(kind rowset.Kind, row rowset.Row) (key change.Tuple) {
	if kind != rowset.Move {
		return row.Key
	}
	values, _ := row.Values.Split(nil)
	oldKey, _ := row.Key.Split(nil)
	for keyIndex, index := range d.key {
		if values[index].IsUnchanged() {
			values[index] = oldKey[keyIndex]
		}
		key = append(key, values[index]...)
	}
	return key
}

// buildGeneratedComparison returns a row if a generated value differs. key.unchanged marks the compared storeColumns.
// An insert also writes the rows, because a keyless table can lack an index. Another order of its results could only cause a copy.
func (d *tableDefinition) buildGeneratedComparison(built *rowStatement, key statementKey) {
	var written []string
	var condition string
	if key.kind == rowset.Insert {
		written = d.addAssignedColumns(built)
	} else {
		condition = d.addKeyCondition(built, key)
	}
	var computed, sent []string
	for index, listed := range d.storeColumns {
		if key.unchanged[index] != 0 {
			computed, sent = append(computed, "target."+listed.QuotedName), append(sent, built.addColumn(listed, len(d.key)+len(written)+len(sent)))
		}
	}
	formatText := func(values []string) string { return "ROW(" + strings.Join(values, ", ") + `)::text COLLATE "C"` }
	built.description = "compare the generated values of " + d.name
	if key.kind == rowset.Insert {
		built.description = "INSERT into " + d.name
		built.sql = fmt.Sprintf(`WITH written AS (INSERT INTO %s AS target (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s RETURNING %s)
			SELECT WHERE ARRAY(TABLE written) <> ARRAY(SELECT %s FROM %[4]s)`,
			d.name, strings.Join(d.listColumnNames(""), ", "), strings.Join(written, ", "), built.formatSource(), formatText(computed), formatText(sent))
	} else {
		built.sql = fmt.Sprintf("SELECT FROM ONLY %s AS target, %s WHERE %s AND (%s <> %s) IS TRUE",
			d.name, built.formatSource(), condition, formatText(computed), formatText(sent))
	}
}
