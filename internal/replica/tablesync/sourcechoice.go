package tablesync

import (
	"errors"
	"reflect"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/schema/tablestate"
)

// maxConflictsPerChange is the number of attempts that one schema change ends: the running one, and one that begins before apply has the change.
const maxConflictsPerChange = 2

// sourceChoice alternates the preferred source of a slot's failing attempts, so that a peer that fails in mid-copy cannot prevent the copy.
// Another source discards the copied rows, so a failure that a schema change explains does not count.
type sourceChoice struct {
	failureCount int
	// tables are those of the latest attempt, and conflictCount counts the failures of isSchemaConflict with their definitions.
	tables        map[change.TableID]tablestate.Table
	conflictCount int
}

// beginAttempt reports whether the attempt prefers the primary.
func (c *sourceChoice) beginAttempt(tables []tablestate.Table) bool {
	earlierTables := c.tables
	c.tables = make(map[change.TableID]tablestate.Table, len(tables))
	for _, table := range tables {
		if earlier, exists := earlierTables[table.ID]; exists && !reflect.DeepEqual(earlier, table) {
			c.conflictCount = 0
		}
		c.tables[table.ID] = table
	}
	return c.failureCount%2 == 1
}

func (c *sourceChoice) recordFailure(err error) {
	if isSchemaConflict(err) && c.conflictCount < maxConflictsPerChange {
		c.conflictCount++
	} else {
		c.failureCount++
	}
}

// isSchemaConflict includes the error with which a peer ends the readers of a table that it alters.
func isSchemaConflict(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, errCopyOutdated) || isServerError && serverError.Code == pgerrcode.SerializationFailure
}
