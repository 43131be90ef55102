package store

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// rowCheck is a compiled schema.RowCheck.
type rowCheck struct {
	columnIndexes []int
	pattern       *regexp.Regexp
	// textExtractors return the part of a value that has to be matched, for some of columnIndexes.
	textExtractors map[int]func(value []byte) []byte
	comparison     *tablestate.RowComparison
}

// compileRowCheck returns nil for a table without a RowCheck.
func compileRowCheck(table tablestate.Table) (check *rowCheck, err error) {
	if table.RowCheck == nil {
		return nil, nil
	}
	check = &rowCheck{textExtractors: map[int]func([]byte) []byte{}, comparison: table.RowCheck.Comparison}
	for index, name := range table.Columns {
		if slices.Contains(table.RowCheck.Columns, name) {
			check.columnIndexes = append(check.columnIndexes, index)
		}
	}
	for _, input := range table.RowCheck.JSONInputs {
		check.textExtractors[slices.Index(table.Columns, input.Column)] = input.ExtractText
	}
	check.pattern, err = regexp.Compile(table.RowCheck.Pattern)
	return check, err
}

// matchesRow also selects a row with an unchanged value, which can have been harmless only beside the row's previous values.
func (c *rowCheck) matchesRow(values []change.Value) bool {
	return slices.ContainsFunc(c.columnIndexes, func(index int) bool {
		if values[index].IsUnchanged() {
			return c.comparison != nil
		}
		text := values[index].Data()
		if extractText := c.textExtractors[index]; extractText != nil {
			text = extractText(text)
		}
		return c.pattern.Match(text)
	})
}

// unverifiedRows are those of one operation for which the store may compute other generated values than the primary.
type unverifiedRows struct {
	definition *tableDefinition
	// inputs are the values of schema.RowComparison.FormatInputs, once the pipeline has run.
	inputs []string
}

// addRowCheck appends the operation's unverifiedRows to pending, if it has any. It precedes the operation's own statements.
func (s *session) addRowCheck(pending []*unverifiedRows, operation *rowset.Operation) []*unverifiedRows {
	definition := operation.Table.Definition.(*tableDefinition)
	check := definition.rowCheck
	if check == nil || operation.Kind == rowset.Delete || check.comparison != nil && !definition.assignsComparedInput(operation) {
		return pending
	}
	selected := *operation
	selected.Rows = nil
	var values []change.Value
	for _, row := range operation.Rows {
		if values, _ = row.Values.Split(values[:0]); check.matchesRow(values) { // The builder has validated the tuple.
			selected.Rows = append(selected.Rows, row)
		}
	}
	if len(selected.Rows) == 0 {
		return pending
	}
	rows := &unverifiedRows{definition: definition}
	if check.comparison != nil {
		s.addArrayStatement(&selected, listComparedInputs, nil).onRow = func(values [][]byte) {
			if selected.Unchanged == "" || check.pattern.Match(values[0]) {
				rows.inputs = append(rows.inputs, string(values[0]))
			}
		}
	}
	return append(pending, rows)
}

// assignsComparedInput is false for an update after which the store keeps the generated values, because all their inputs are unchanged.
func (d *tableDefinition) assignsComparedInput(operation *rowset.Operation) bool {
	for index, input := range d.columns {
		if (operation.Unchanged == "" || operation.Unchanged[index] == 0) && slices.Contains(d.rowCheck.comparison.Columns, input.Name) {
			return true
		}
	}
	return false
}

// verifyRows runs the queued statements if pending is not empty. It returns a change.UnverifiedRowError unless the primary confirms all those rows.
func (s *session) verifyRows(ctx context.Context, pending []*unverifiedRows) error {
	if len(pending) == 0 {
		return nil
	}
	if err := s.pipeline.runStatements(); err != nil {
		return err
	}
	for _, rows := range pending {
		err := s.store.config.Schema.RowComparer.CompareRows(ctx, s.conn, rows.definition.rowCheck.comparison, rows.inputs)
		if id := rows.definition.id; pgclient.IsDefinitionFailure(err) {
			return &rowset.TableError{Table: id, Err: fmt.Errorf("%w: %w", change.UnverifiedRowError{Table: id}, err)}
		} else if err != nil {
			return err
		}
	}
	return nil
}

// buildInputStatement takes the unchanged values from the rows that the operation is about to update.
func (d *tableDefinition) buildInputStatement(built *rowStatement, key statementKey) {
	comparison := d.rowCheck.comparison
	var join string
	if key.unchanged != "" {
		join = fmt.Sprintf(", ONLY %s AS target WHERE %s", d.name, d.addKeyCondition(built, key))
	}
	var values []string
	for index, input := range d.columns {
		switch {
		case !slices.Contains(comparison.Columns, input.Name):
		case key.unchanged != "" && key.unchanged[index] != 0:
			values = append(values, "target."+input.QuotedName)
		default:
			values = append(values, built.addColumn(input, len(d.key)+index)+" AS "+input.QuotedName)
		}
	}
	built.description = "read the inputs of the generated columns of " + d.name
	built.sql = fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s%s) inputs", comparison.FormatInputs(), strings.Join(values, ", "), built.formatSource(), join)
}
