package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

// unverifiedRows are those of one operation for which the store may compute other generated values than the primary.
type unverifiedRows struct {
	definition *tableDefinition
	// inputs are the values of tablestate.RowCheck.FormatInputs, once the pipeline has run.
	inputs []string
	// needsConfirmation and lacksSessionValue are set by addRowCheck.
	needsConfirmation, lacksSessionValue bool
	// failure is set if no confirmation can replace a copy.
	failure error
}

// addRowCheck appends the operation's unverifiedRows to pending, if it has any. It precedes the operation's own statements.
func (s *session) addRowCheck(pending []*unverifiedRows, operation *rowset.Operation) []*unverifiedRows {
	definition := operation.Table.Definition.(*tableDefinition)
	if definition.rowCheck == nil {
		return pending
	}
	rows := &unverifiedRows{definition: definition}
	if operation.Kind == rowset.Delete {
		if !operation.HasSplitUpdates || len(definition.key) == 0 || len(definition.rowCheck.SessionColumns) == 0 {
			return pending
		}
		s.addRecomputation(operation, rows)
		return append(pending, rows)
	}
	rows.needsConfirmation, rows.lacksSessionValue = true, definition.lacksSessionValue(operation)
	if rows.lacksSessionValue && operation.Kind != rowset.Insert {
		s.addRecomputation(operation, rows)
	} else if rows.lacksSessionValue && operation.HasSplitUpdates && len(definition.key) == 0 {
		rows.failure = errUnsentKeylessValue
	}
	if definition.assignsColumn(operation, definition.rowCheck.Columns) {
		s.addArrayStatement(operation, listComparedInputs, nil).onRow = func(values [][]byte) { rows.inputs = append(rows.inputs, string(values[0])) }
	} else if !definition.rowCheck.ComparesPostGIS && !rows.lacksSessionValue {
		return pending
	}
	return append(pending, rows)
}

// assignsColumn is false for an update that keeps all those columns out of line. The store then keeps the values that it has generated from them.
func (d *tableDefinition) assignsColumn(operation *rowset.Operation, names []string) bool {
	for index, input := range d.columns {
		if (operation.Unchanged == "" || operation.Unchanged[index] == 0) && slices.Contains(names, input.Name) {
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
		err := rows.failure
		if comparer := s.store.config.Schema.RowComparer; err == nil && rows.lacksSessionValue {
			err = comparer.CompareUnsentRows(ctx, s.conn, rows.definition.rowCheck, rows.inputs)
		} else if err == nil && rows.needsConfirmation {
			err = comparer.CompareRows(ctx, s.conn, rows.definition.rowCheck, rows.inputs)
		}
		if id := rows.definition.id; rows.failure != nil || pgclient.IsDefinitionFailure(err) {
			return &rowset.TableError{Table: id, Err: fmt.Errorf("%w: %w", change.UnverifiedRowError{Table: id}, err)}
		} else if err != nil {
			return err
		}
	}
	return nil
}

// buildInputStatement takes the unchanged values from the rows that the operation is about to update.
// It locks them, because a worker can run ahead of a commit that changes those values.
func (d *tableDefinition) buildInputStatement(built *rowStatement, key statementKey) {
	check := d.rowCheck
	var join string
	if key.unchanged != "" {
		join = fmt.Sprintf(", ONLY %s AS target WHERE %s FOR NO KEY UPDATE OF target", d.name, d.addKeyCondition(built, key))
	}
	var values []string
	for index, input := range d.columns {
		switch {
		case !slices.Contains(check.Columns, input.Name):
		case key.unchanged != "" && key.unchanged[index] != 0:
			values = append(values, "target."+input.QuotedName)
		default:
			values = append(values, built.addColumn(input, len(d.key)+index)+" AS "+input.QuotedName)
		}
	}
	built.description = "read the inputs of the generated columns of " + d.name
	built.sql = fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s%s) inputs", check.FormatInputs(), strings.Join(values, ", "), built.formatSource(), join)
}
