package gateway

import (
	"maps"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// materializeCursor runs after the rewritten DECLARE has been queued.
//
// COMMIT runs the query of each new WITH HOLD cursor, after all checks of the gateway. So the gateway rewrites
// such a cursor, stores its rows when it is declared, and commits no block that has any other.
func (s *session) materializeCursor(declaration *statement.Statement) {
	b, name := &s.backend, strings.Clone(truncateName(declaration.Name))
	b.queueCommand(command{sql: "MOVE ALL IN " + declaration.HeldCursor}, responseForwardNotices)
	b.queueCommand(command{sql: "MOVE ABSOLUTE 0 IN " + declaration.HeldCursor}, responseDiscard)
	s.queueSnapshotCheck()
	lookup := command{"SELECT slipstream.list_held_cursors($1)", pgwire.NoParameterTypes, pgwire.EncodeSingleArgument(declaration.Name)}
	b.queueCommand(lookup, responseDiscard).consume = func(body []byte) {
		if s.materializedCursors == nil {
			s.materializedCursors = map[string]string{}
		}
		s.materializedCursors[appendRowValues(nil, body)[0]] = name
		s.checkInterruption()
	}
}

func (s *session) isHeldCursor(name string) bool {
	for _, heldName := range s.materializedCursors {
		if heldName == truncateName(name) {
			return true
		}
	}
	return false
}

// verifyFetchedCursor updates materializedCursors before a FETCH, if the block may have given the name of a closed one to another portal.
func (s *session) verifyFetchedCursor(next *statement.Statement) bool {
	current := s.block.Load()
	if next.Command != statement.CommandFetch || current == nil || current.isRetained || !s.isHeldCursor(next.Name) {
		return true
	}
	_, isBound := s.portals.entries[truncateName(next.Name)]
	current.isUnverified = current.isUnverified || isBound
	return s.verifyBlock()
}

// checkHeldCursors reports whether every cursor in a result of slipstream.list_held_cursors is materialized.
func (s *session) checkHeldCursors(list string) bool {
	existing := strings.Fields(list)
	maps.DeleteFunc(s.materializedCursors, func(cursor, _ string) bool { return !slices.Contains(existing, cursor) })
	return !slices.ContainsFunc(existing, func(cursor string) bool { return s.materializedCursors[cursor] == "" })
}
