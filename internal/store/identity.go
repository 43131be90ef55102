package store

import (
	"fmt"
	"strings"
)

// PostgreSQL rejects an UPDATE that assigns an identity column which is GENERATED ALWAYS, even its present value. The primary can still
// change one, by SET ... = DEFAULT or by a DELETE and an INSERT that apply has merged. Such a row is deleted and inserted again.
// In this file newValues has an expression for each column, or "" if the column keeps its value.

func (d *tableDefinition) assignsIdentity(newValues []string) bool {
	for index, assigned := range d.columns {
		if assigned.IsAlwaysIdentity && newValues[index] != "" {
			return true
		}
	}
	return false
}

// formatIdentityUpdate returns a statement that selects results for each row. The address of a row that is inserted again is outdated.
func (d *tableDefinition) formatIdentityUpdate(built *rowStatement, newValues []string, condition, results string) string {
	var assignments, comparisons, rowValues, rowNames []string
	for index, assigned := range d.columns {
		oldValue, newValue := "target."+assigned.QuotedName, newValues[index]
		switch {
		case newValue == "":
			newValue = oldValue
		case assigned.IsAlwaysIdentity:
			comparisons = append(comparisons, oldValue+" IS NOT DISTINCT FROM "+newValue)
		default:
			assignments = append(assignments, assigned.QuotedName+" = "+newValue)
		}
		rowNames = append(rowNames, fmt.Sprint("column_", index))
		rowValues = append(rowValues, newValue+" AS "+rowNames[index])
	}
	source, keepsIdentity := built.formatSource(), "("+strings.Join(comparisons, " AND ")+")"
	resultNames := "address"
	if strings.Contains(results, ",") {
		resultNames = "row_index, address"
	}
	// A worker can read the row before an earlier commit writes it. The lock makes that a conflict, after which the worker repeats the statement.
	update := fmt.Sprintf("SELECT %s FROM ONLY %s AS target, %s WHERE %s AND %s IS TRUE FOR NO KEY UPDATE OF target", results, d.name, source, condition, keepsIdentity)
	if len(assignments) > 0 {
		update = fmt.Sprintf("UPDATE ONLY %s AS target SET %s FROM %s WHERE %s AND %s IS TRUE RETURNING %s",
			d.name, strings.Join(assignments, ", "), source, condition, keepsIdentity, results)
	}
	return fmt.Sprintf(`WITH updated AS (%s),
		deleted(%s) AS (DELETE FROM ONLY %s AS target USING %s WHERE %s AND %s IS FALSE RETURNING %s, %s),
		inserted AS (INSERT INTO %[3]s (%[9]s) OVERRIDING SYSTEM VALUE SELECT %s FROM deleted)
		TABLE updated UNION ALL SELECT %[2]s FROM deleted`,
		update, resultNames, d.name, source, condition, keepsIdentity, results, strings.Join(rowValues, ", "),
		strings.Join(d.listColumnNames(""), ", "), strings.Join(rowNames, ", "))
}
