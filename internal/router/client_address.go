package router

import (
	"bytes"
	"net"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/allowlist"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// On the primary, inet_client_addr returns the router's address, and PostgreSQL cannot be told another one. So a statement that
// can reach that function fails there unless the client has the same address. It would otherwise get other rows than on a replica.
//
// The router replaces it with the execution of a prepared statement that does not exist, and then replaces that error.
// So the backend itself fails the transaction, and skips the rest of the group.

const refusedAddressStatement = "slipstream_client_address"

var errClientAddress = &pgwire.Error{Code: pgerrcode.FeatureNotSupported,
	Message: "cannot run a statement on the primary that can call inet_client_addr(), as through a policy or a view: it would get the router's address",
	Hint:    "Read outside a transaction or in a READ ONLY one. For a write, connect to the primary directly."}

// refuseAddressReads returns the client's messages to the primary, with those replaced that can read the client's address.
func (s *session) refuseAddressReads(messages []byte) []byte {
	known := s.server.primary.shortcuts.Load()
	if known == nil || len(known.addressReaders) == 0 || s.hasAddressOfRouter() {
		return messages
	}
	var output []byte
	parsedTexts := map[string]string{}
	for message := range pgwire.SplitMessages(messages) {
		switch fields := (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'P':
			name := string(fields.ReadName())
			parsedTexts[name] = string(fields.ReadCString())
		case 'B':
			portalName, name := fields.ReadName(), string(fields.ReadName())
			if s.readsAddress(known, s.findText(name, parsedTexts), parsedTexts) {
				message = pgwire.AppendMessage(nil, 'B', string(portalName), pgwire.Terminator, refusedAddressStatement, pgwire.Terminator, pgwire.NoArguments)
			}
		case 'Q':
			sql, offset := string(fields.ReadCString()), 0
			for _, nextOffset := range statement.ListControls(sql, s.getDialect()) {
				if s.readsAddress(known, sql[offset:nextOffset], parsedTexts) {
					message = pgwire.AppendMessage(nil, 'Q', sql[:offset], "EXECUTE ", refusedAddressStatement, pgwire.Terminator)
					break
				}
				offset = nextOffset
			}
		}
		output = append(output, message...)
	}
	return output
}

func (s *session) hasAddressOfRouter() bool {
	local, isTCP := s.connection.socket.LocalAddr().(*net.TCPAddr)
	return isTCP && local.IP.Equal(s.peer.Address)
}

// findText returns the SQL of a prepared statement, or "". parsedTexts has those of the same request.
func (s *session) findText(name string, parsedTexts map[string]string) string {
	if text, isParsed := parsedTexts[name]; isParsed {
		return text
	}
	if prepared := s.findStatement(name); prepared != nil {
		return prepared.text
	}
	return ""
}

// readsAddress takes one statement. It adds that to parsedTexts if it is a PREPARE.
func (s *session) readsAddress(known *shortcuts, sql string, parsedTexts map[string]string) bool {
	dialect := s.getDialect()
	needs := known.addressReaders.GetNeeds(statement.ListEvaluatedReferences(sql, dialect))
	scanner := statement.NewScanner(sql, dialect)
	switch command := scanner.Next(); command.Command {
	case statement.CommandPrepare:
		parsedTexts[truncateName(command.Name)] = sql
	case statement.CommandExecute:
		executed := s.findText(truncateName(command.Name), parsedTexts)
		needs |= known.addressReaders.GetNeeds(statement.ListReferences(executed, statement.TextStatement, dialect))
	}
	if s.connection.parameters.get("is_superuser") == "on" { // No policy applies.
		needs &^= allowlist.HasAddressPolicy
	}
	return needs != 0
}

// explainAddressRefusal takes an ErrorResponse of the primary.
func explainAddressRefusal(message []byte) []byte {
	code, _ := pgwire.FindErrorField(message[pgwire.HeaderSize:], 'C')
	if string(code) == pgerrcode.InvalidSQLStatementName && bytes.Contains(message, []byte(refusedAddressStatement)) {
		return errClientAddress.AppendResponse(nil, "ERROR")
	}
	return message
}
