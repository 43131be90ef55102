package gateway

import (
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

const listStatementsSQL = "SELECT * FROM slipstream.list_prepared_statements($1)"

// makeSQLStatement returns the record of a statement that PREPARE created.
func makeSQLStatement(words []statement.TokenHash, commands statement.CodeCommands, hidesNames bool) *preparedStatement {
	return &preparedStatement{Statement: statement.Statement{Kind: statement.Query, HasEffects: true, Words: words, HidesNames: hidesNames,
		CodeCommands: commands}, isFromSQL: true}
}

func (s *session) recordPrepareCommand(prepare *statement.Statement, parsed analysis) {
	s.notePreparedStatement(prepare)
	prepared := makeSQLStatement(prepare.Words, prepare.CodeCommands, prepare.HidesNames)
	prepared.References, prepared.analysisRequirements = prepare.References, s.backend.requirements
	if s.router.isActive() && prepare.Text != "" {
		prepared.source = string(pgwire.AppendMessage(nil, 'Q', prepare.Text, pgwire.Terminator))
		s.recordAnalysisSettings(prepared)
		s.drain()
	}
	s.recordAnalysis(prepared, parsed, prepare.Definition, nil)
	s.recordSQLStatement(prepare.Name, prepared)
}

// recordSQLStatement leaves the statement unknown if the registry is full.
func (s *session) recordSQLStatement(name string, prepared *preparedStatement) {
	name = strings.Clone(truncateName(name))
	if s.statements.remove(name); s.statements.checkCapacity(prepared) == nil {
		s.statements.set(name, prepared)
	}
}

// refreshStatements reads the store's prepared statements if a function may have run PREPARE or DEALLOCATE.
func (s *session) refreshStatements() bool {
	if !s.areStatementsOutdated || s.transaction.isFailed || s.transaction.interruption != nil {
		return true
	}
	if !s.drain() || !s.ensureBlock() {
		return false
	}
	existing := map[string]*preparedStatement{}
	s.queueKeyedRowQuery(listStatementsSQL, func(values []string) {
		name, isFromSQL, text := values[0], values[1] == "t", values[2]
		if isFromSQL {
			existing[name] = makeSQLStatement(statement.AppendNameTokens(s.dialect.ListWords(text), text), s.dialect.FindPreparedCommands(text), escapedNamePattern.MatchString(text))
			existing[name].References = statement.ListReferences(text, statement.TextStatement, s.dialect)
		} else if parsed := s.statements.entries[name]; parsed != nil {
			existing[name] = parsed
		}
	})
	if !s.drain() {
		return false
	}
	for name, previous := range s.statements.entries {
		if existing[name] == previous {
			delete(existing, name)
		} else if name != "" {
			s.statements.remove(name)
		}
	}
	for name, prepared := range existing {
		s.recordSQLStatement(name, prepared)
	}
	s.areStatementsOutdated = false
	return true
}

// resolveExecute returns query, or for EXECUTE a copy that also has the words of the prepared statement.
func (s *session) resolveExecute(query *statement.Statement) *statement.Statement {
	if query.Command != statement.CommandExecute || !s.checkFields(&pgwire.FieldReader{}, []byte(query.Name)) || !s.refreshStatements() {
		return query
	}
	resolved, executed := *query, s.findStatement([]byte(truncateName(query.Name)))
	if !s.checkRefusal(&executed.Statement) {
		return query
	}
	s.raiseToAnalysisRequirement(executed)
	resolved.Words = slices.Concat(query.Words, executed.Words)
	resolved.References = slices.Concat(query.References, executed.References)
	resolved.CodeCommands |= executed.CodeCommands
	resolved.HidesNames = query.HidesNames || executed.HidesNames
	if executed.Command != statement.CommandOther {
		resolved.Command, resolved.HidesNames = statement.CommandDo, true
	}
	return &resolved
}
