package gateway

import (
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/sqltext"
)

// firstVersionWithoutReset is the first PostgreSQL in which nothing can RESET transaction_read_only.
//
// COMMIT runs the query of each new WITH HOLD cursor, after verifyBlock, so on earlier versions a
// function in that query could write unchecked. There the gateway rewrites such a cursor, stores
// its rows when it is declared, and commits no block that has any other.
const firstVersionWithoutReset = 16

// heldCursorsSQL identifies WITH HOLD cursors by name and creation time. It returns one list.
const heldCursorsSQL = `SELECT pg_catalog.string_agg(pg_catalog.md5(pg_catalog.concat(pg_catalog.md5(pg_catalog.timestamptz_send(creation_time)), name)), ' ')
	FROM pg_catalog.pg_cursor() WHERE is_holdable`

// materializeCursor runs after the rewritten DECLARE has been queued.
func (s *session) materializeCursor(declaration *statement.Statement) {
	b := &s.backend
	b.queueCommand(command{sql: "MOVE ALL IN " + declaration.HeldCursor}, responseDiscard)
	b.queueCommand(command{sql: "MOVE ABSOLUTE 0 IN " + declaration.HeldCursor}, responseDiscard)
	s.queueSnapshotCheck()
	b.queueCommand(command{sql: heldCursorsSQL + " AND pg_catalog.texteq(statement, " + sqltext.QuoteLiteral(declaration.Text) + ")"}, responseCollect)
	if s.drain() {
		s.materializedCursors = append(s.materializedCursors, b.takeValues(1)[0])
	}
}

// checkHeldCursors reports whether every cursor in a result of heldCursorsSQL is materialized.
func (s *session) checkHeldCursors(list string) bool {
	existing := strings.Fields(list)
	s.materializedCursors = slices.DeleteFunc(s.materializedCursors, func(cursor string) bool { return !slices.Contains(existing, cursor) })
	return !slices.ContainsFunc(existing, func(cursor string) bool { return !slices.Contains(s.materializedCursors, cursor) })
}
