package store

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
)

const (
	// minKeyScanVersion is the first PostgreSQL that finds adjacent keys of an array without a new descent of the index.
	minKeyScanVersion = 17
	// minKeyScanRows is the row count that pays for switching the planner twice.
	minKeyScanRows = 256
)

var keyScanPlannerStatement = newPlannerStatement(map[string]string{"enable_hashjoin": "on", "enable_nestloop": "off"})

// canScanKeys reports whether an update or a delete is cheaper with byKeyScan, which saves a fifth of the time of a mass
// update (journal/decisions/apply/lag-floor.md).
func (s *session) canScanKeys(operation *rowset.Operation) bool {
	return s.store.config.Server.Installation().MajorVersion >= minKeyScanVersion && s.hasAdjacentKeys(operation)
}

// hasAdjacentKeys reports whether the operation's key is an integer, and most rows' keys are close to the previous row's.
func (s *session) hasAdjacentKeys(operation *rowset.Operation) bool {
	definition, rows := operation.Table.Definition.(*tableDefinition), operation.Rows
	if len(rows) < minKeyScanRows || len(definition.key) != 1 || s.store.config.AmbiguousKeys.hasTable(definition.storeOID) {
		return false
	}
	key := definition.columns[definition.key[0]]
	if key.Type != pgtype.Int4OID && key.Type != pgtype.Int8OID ||
		key.Operators[equalStrategy] != "OPERATOR(pg_catalog.=)" || key.Cast != "::"+key.TypeName {
		return false
	}
	closeCount := 0
	for index, row := range rows[1:] {
		if bytes.HasPrefix(rows[index].Key, row.Key[:len(row.Key)-1]) {
			closeCount++
		}
	}
	return closeCount > len(rows)*3/4
}

// addAdjacentUpdate queues an update that hasAdjacentKeys. The server may plan a statement again at any execution.
func (s *session) addAdjacentUpdate(operation *rowset.Operation) {
	remaining := *operation
	if remaining.Rows = s.addKeyRangeUpdates(operation); s.canScanKeys(&remaining) {
		s.pipeline.addStatement(keyScanPlannerStatement, anyRowCount, nil)
		s.addArrayStatement(&remaining, byKeyScan, nil)
		s.pipeline.addStatement(rowPlannerStatement, anyRowCount, nil)
	} else if len(remaining.Rows) > 0 {
		s.addArrayStatement(&remaining, byKey, nil)
	}
}
