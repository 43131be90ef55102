package gateway

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// This file covers the errors that only a store raises and that no notice announces. An exception handler could hide them.

// deniedFunctionWord is the word that describeDefinitionsSQL adds to the source of a function whose calls raise such an error.
const deniedFunctionWord = "slipstream_denied_function"

var deniedFunctionToken = getNameWord(deniedFunctionWord)

var errUnavailableFunction = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: "the query calls a function that this replica lacks or has in another version, and an exception handler could hide that",
	Hint:    "slipstream status lists the function or its extension."}

var errUnconvertibleTrace = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: untracedQueryMessage + "it has an exception handler, and client_encoding lacks a character of its functions or columns",
	Hint:    "Set client_encoding to UTF8."}

// isDenialHidden reports whether the traced definition oid is a denied function, and the current block has an exception handler.
func (s *session) isDenialHidden(oid uint32) bool {
	return s.block.Load().effects&hidesCalls != 0 && s.definitionIndex.byOwner[oid]&callsDeniedFunction != 0 &&
		slices.ContainsFunc(s.definitionIndex.graph.byOwner[oid], func(node *definitionNode) bool { return slices.Contains(node.words, deniedFunctionToken) })
}

// queueConversionCheck fails the group if the trace of the latest query can have a character that the client's encoding lacks.
func (s *session) queueConversionCheck() {
	words := s.block.Load().latestWords
	s.backend.queueRowQuery("SELECT slipstream.list_unconvertible_names()", func(values []string) {
		syntheticTokens := map[statement.TokenHash]bool{}
		for encodedName := range strings.FieldsSeq(values[0]) {
			name, _ := hex.DecodeString(encodedName)
			syntheticTokens[getNameToken(string(name))] = true
		}
		if s.definitionIndex.graph.canReach(words, syntheticTokens) {
			s.fail(errUnconvertibleTrace)
		}
	})
}
