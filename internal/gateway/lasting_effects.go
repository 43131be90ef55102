package gateway

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// lastingEffects describes what a statement does that no rollback undoes: it creates or drops a prepared statement, moves or closes
// a cursor that outlives the rollback, calls a function such as dblink, or draws from a seeded generator. Such a statement is never repeated, and never follows an error of the gateway's own.
type lastingEffects struct {
	isPossible bool
	// statementName is the statement that PREPARE creates, and cursorNames holds the cursors that may move.
	statementName string
	cursorNames   []string
	// movesAnyCursor is set if it may also move any cursor that ROLLBACK TO SAVEPOINT leaves open.
	movesAnyCursor bool
}

var (
	setSeedWord = statement.AppendWords(nil, "setseed")[0]
	randomWords = statement.AppendWords(nil, "random random_normal")
)

// drawsSeededNumbers reports whether next names a function of a generator that it or an earlier statement has seeded.
func (s *session) drawsSeededNumbers(next *statement.Statement) bool {
	s.hasRandomSeed = s.hasRandomSeed || slices.Contains(next.Words, setSeedWord) ||
		slices.ContainsFunc(next.Assignments, func(assignment statement.Assignment) bool { return assignment.Name.Value == "seed" })
	return s.hasRandomSeed && slices.ContainsFunc(next.Words, func(word statement.TokenHash) bool { return slices.Contains(randomWords, word) })
}

func (s *session) findLastingEffects(next *statement.Statement, found statementEffects) (effects lastingEffects) {
	effects.isPossible = s.drawsSeededNumbers(next)
	switch name := truncateName(next.Name); {
	case next.Kind != statement.Query:
		return lastingEffects{isPossible: next.Kind == statement.Session && !next.IsRepeatable}
	case next.Command == statement.CommandPrepare:
		if effects.isPossible = true; s.statements.entries[name] == nil {
			effects.statementName = name
		}
	case next.Command == statement.CommandFetch && s.isHeldCursor(name):
		effects.cursorNames = []string{name}
	case next.Command == statement.CommandFetch && name == "", found&movesCursor != 0:
		effects.cursorNames, effects.movesAnyCursor = slices.Collect(maps.Values(s.materializedCursors)), s.transaction.hasSavepoint
	case next.Command == statement.CommandFetch && s.transaction.hasSavepoint:
		effects.cursorNames = []string{name}
	case found&computesSQL != 0 && s.block.Load().effects&namesRequirement != 0:
		effects.movesAnyCursor = s.transaction.hasSavepoint
	}
	effects.isPossible = effects.isPossible || found&(preparesStatement|hasExternalEffects) != 0 || len(effects.cursorNames) > 0
	return effects
}

// finishEarlierExecutions precedes a request that must not run if the gateway fails one before it.
// The store does not know of such a failure, and so skips nothing.
func (s *session) finishEarlierExecutions() bool {
	return !slices.ContainsFunc(s.backend.requests, request.isClientExecution) || s.drain()
}

// hasGatewayError reports whether the group has an error that asks for a retry, or of which the store does not know.
func (s *session) hasGatewayError() bool {
	return s.hasError && (s.errorCode == pgerrcode.SerializationFailure || s.errorCode == pgerrcode.SnapshotTooOld || s.backend.status == 'T')
}

// discardLastingEffects follows a statement. After an error of the gateway, a retry must
// not find its own prepared statement, or continue after rows that the client has not received.
func (s *session) discardLastingEffects(effects lastingEffects) {
	if !s.hasGatewayError() {
		return
	}
	if effects.statementName != "" {
		s.closeStatement(effects.statementName)
	}
	for _, name := range effects.cursorNames {
		s.closePortal(name)
	}
	if effects.movesAnyCursor && s.backend.status == 'T' {
		s.backend.queueCommand(command{sql: "CLOSE ALL"}, responseDiscard)
	}
}

func (s *session) closePortal(name string) {
	s.backend.queue('C', responseDiscard, "P", name, pgwire.Terminator)
	s.portals.remove(name)
}

// closeUnreportedStatements queues the removal of the statements that the store parsed after an error of the gateway's own.
func (s *session) closeUnreportedStatements() (hasRequests bool) {
	for _, name := range s.backend.unreportedStatements {
		s.closeStatement(name)
	}
	s.backend.unreportedStatements = nil
	return len(s.backend.requests) > 0
}

func (s *session) closeStatement(name string) {
	s.backend.queue('C', responseDiscard, "S", name, pgwire.Terminator)
	s.statements.remove(name)
}
