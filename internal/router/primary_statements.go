package router

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

const listStatementsSQL = `SELECT hex_name, from_sql, statement, pg_catalog.array_to_string(parameter_types::pg_catalog.oid[], ' ')
	FROM pg_catalog.pg_prepared_statement(), pg_catalog.encode(pg_catalog.convert_to(name, pg_catalog.getdatabaseencoding()), 'hex') hex_name
	WHERE hex_name = ANY ('{$names}')`

// unmatchedSignature marks a statement whose result has other types by now than the client knows.
const unmatchedSignature = 1

// exportStatements updates the session's prepared statements. names are those that the backend has.
func (s *session) exportStatements(c *connection, names map[string]string) error {
	for name := range c.state.statements {
		if _, exists := names[name]; !exists {
			s.setPrimaryStatement(c, name, routerlink.Definition{})
		}
	}
	var changedNames []string
	for name := range names {
		if !c.state.hasStatement(name) || c.backend.parsedNames[name] {
			changedNames = append(changedNames, hex.EncodeToString([]byte(name)))
		}
	}
	const batchSize = maxRequestSize / 128 // A Describe and a Sync have fewer bytes than the divisor.
	for batch := range slices.Chunk(changedNames, batchSize) {
		rows, err := s.queryPrimary(c, strings.Replace(listStatementsSQL, "$names", strings.Join(batch, ","), 1))
		if err == nil {
			err = s.addStatements(c, rows)
		}
		if err != nil {
			return err
		}
	}
	clear(c.backend.parsedNames)
	return nil
}

// addStatements takes rows of listStatementsSQL.
func (s *session) addStatements(c *connection, rows [][]string) error {
	var messages []byte
	for _, row := range rows {
		name, _ := hex.DecodeString(row[0])
		row[0], messages = string(name), pgwire.AppendMessage(pgwire.AppendMessage(messages, 'D', "S", string(name), pgwire.Terminator), 'S')
	}
	descriptions, err := s.runOnBackend(c, messages, len(rows))
	if err != nil {
		return err
	}
	for index, row := range rows {
		name, isFromSQL, text := row[0], row[1] == "t", row[2]
		if err := descriptions[index].err; err != nil && err.getField('C') != pgerrcode.FeatureNotSupported {
			s.primary.keepsConnection = true // It may be valid again in a later transaction, as with a temporary table or SET LOCAL.
		}
		definition := routerlink.Definition{Settings: s.state.settings.Value().SelectAnalysisSettings()}
		if isFromSQL {
			if definition.Source = s.findPrepareCommand(name, text); definition.Source == "" {
				return errors.New("the command that has prepared a statement is unknown")
			}
		} else {
			typeOIDs := strings.Fields(row[3])
			types := binary.BigEndian.AppendUint16(nil, uint16(len(typeOIDs)))
			for _, typeOID := range typeOIDs {
				parsed, _ := strconv.ParseUint(typeOID, 10, 32)
				types = binary.BigEndian.AppendUint32(types, uint32(parsed))
			}
			definition.Source = string(pgwire.AppendMessage(nil, 'P', name, pgwire.Terminator, text, pgwire.Terminator, string(types)))
			if descriptions[index].signature.HasUserTypes {
				s.routing.NoteUserTypes()
			}
			if definition.Signature = descriptions[index].signature.GetHash(true); descriptions[index].err != nil {
				definition.Signature = unmatchedSignature
			}
		}
		s.setPrimaryStatement(c, name, definition)
	}
	return nil
}

// findPrepareCommand returns the Query message that prepares name, or "". PostgreSQL keeps the whole query string, whose
// other statements must not run again.
func (s *session) findPrepareCommand(name, sql string) (source string) {
	for scanner := statement.NewScanner(sql, s.getDialect()); scanner.HasNext(); {
		if next := scanner.Next(); next.Command == statement.CommandPrepare && next.Name[:min(len(next.Name), pgwire.MaxNameSize)] == name {
			if source != "" {
				return ""
			}
			source = string(pgwire.AppendMessage(nil, 'Q', next.Text, pgwire.Terminator))
		}
	}
	return source
}

// setPrimaryStatement records a statement that c has, or with a zero definition lacks. Reads also follow the session to the replicas.
func (s *session) setPrimaryStatement(c *connection, name string, definition routerlink.Definition) {
	c.state.setStatement(name, definition)
	s.state.setStatement(name, routerlink.Definition{})
	s.primary.statements.setStatement(name, routerlink.Definition{})
	if definition.Source == "" {
		return
	}
	var found statement.Routing
	found.Add(getSourceText(definition.Source), s.getDialect())
	needsPrimary := found.Target == statement.TargetPrimary || definition.Signature == unmatchedSignature
	if needsPrimary {
		s.primary.statements.setStatement(name, definition)
	}
	if !needsPrimary || s.primary.sharesStatements {
		s.state.setStatement(name, definition)
	}
}
