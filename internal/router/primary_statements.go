package router

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// listStatementsSQL returns the query strings that have prepared the statements $names, which are hexadecimal.
var listStatementsSQL = `SELECT hex_name, statement FROM pg_catalog.pg_prepared_statement(), ` + formatHex("name") + ` hex_name
	WHERE hex_name = ANY ('{$names}')`

// exportStatements adds what functions and DO blocks have done to the session's statements. versions has the backend's
// statements, with the prepare_time of those of PREPARE, and else an empty string.
func (s *session) exportStatements(c *connection, versions map[string]string) error {
	defer func() { s.state.setStatementHash(s.statements.hash) }()
	for name, present := range c.statements {
		// The name of an export is in the database's encoding, and that of a message in the client's.
		if _, exists := versions[name]; !exists && name != "" && (isASCII(name) || s.hasDatabaseEncoding(c)) {
			delete(c.statements, name)
			if own := s.statements.byName[name]; own != nil && own.id == present.statementID {
				s.statements.set(name, nil)
			}
		}
	}
	var changedNames []string
	for name, version := range versions {
		if version != "" && c.statements[name].version != version {
			changedNames = append(changedNames, hex.EncodeToString([]byte(name)))
		}
	}
	if len(changedNames) == 0 {
		return nil
	}
	rows, err := s.queryPrimary(c, strings.Replace(listStatementsSQL, "$names", strings.Join(changedNames, ","), 1))
	for _, row := range rows {
		name := decodeHex(row[0])
		err = errors.Join(err, s.exportStatement(c, name, versions[name], row[1]))
	}
	return err
}

func (s *session) hasDatabaseEncoding(c *connection) bool {
	return c.parameters.get("client_encoding") == c.parameters.get("server_encoding")
}

// exportStatement takes a statement of PREPARE whose version is new. sql is its whole query string, whose other commands must not run again.
func (s *session) exportStatement(c *connection, name, version, sql string) error {
	commands := slices.DeleteFunc(statement.FindPreparedUse(sql, s.getDialect()).Commands, func(command statement.PreparedCommand) bool {
		return command.Action != statement.ActionPrepare || truncateName(command.Name) != name
	})
	present, own := c.statements[name], s.statements.byName[name]
	isOwn := func(command statement.PreparedCommand) bool {
		return own != nil && own.isFromSQL() && strings.TrimSpace(command.Text) == strings.TrimSpace(own.text)
	}
	if present.version == "" && slices.ContainsFunc(commands, isOwn) { // It is the one that the router has seen or restored.
		present.version = version
		c.statements[name] = present
		return nil
	}
	if len(commands) != 1 {
		return errors.New("the command that has prepared a statement is unknown")
	}
	source := pgwire.AppendMessage(nil, 'Q', commands[0].Text, pgwire.Terminator)
	own = newPreparedStatement(source, s.state.settings.Value().SelectAnalysisSettings(), s.getDialect())
	s.statements.set(name, own)
	c.statements[name] = statementCopy{statementID: own.id, sequence: own.id, definition: own.statementDefinition, version: version}
	return nil
}
