package router

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"
	"unique"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// A session owns its prepared statements, and a connection has copies of some of them:
//
//  1. Only the client removes a statement. No error of the router's own requests does.
//  2. A connection gets a copy when a request uses the statement, so only that request gets its errors and waits for its locks.
//  3. A copy has the parameter and result types that the statement had at first, or else the request fails with 0A000 as in
//     PostgreSQL. Drivers encode and decode values by those types.
//  4. A request never uses a copy that was analyzed before the client's own Parse, nor one of another definition.

// statementSequence orders all sessions' statements and copies.
var statementSequence atomic.Uint64

// statementDefinition is equal for two statements that a client cannot tell apart.
type statementDefinition struct {
	// source is the client's Parse message, or a Query message with one PREPARE.
	source string
	// settings are the session's at that time for which AffectsAnalysis is true.
	settings    routerlink.Settings
	description statementDescription
}

// statementDescription is the answer to a Describe.
type statementDescription struct {
	isKnown, hasResult bool
	// parameterTypes is the body of the ParameterDescription.
	parameterTypes string
	// hasLocalTypes is set if its OIDs of types that are not built in are valid only on the replica that has sent it.
	hasLocalTypes       bool
	parameters, results routerlink.Signature
}

func (d *statementDescription) addResponse(message []byte, hasPrimaryTypeOIDs func() bool) {
	switch body := message[pgwire.HeaderSize:]; message[0] {
	case 't':
		*d = statementDescription{parameterTypes: string(body)}
		d.parameters.AddResponse('t', body)
	case 'T', 'n':
		d.isKnown, d.hasResult = true, message[0] == 'T'
		d.results.AddResponse(message[0], body)
		d.hasLocalTypes = (d.parameters.HasUserTypes || d.results.HasUserTypes) && !hasPrimaryTypeOIDs()
	}
}

// preparedStatement is one Parse or PREPARE of a client.
type preparedStatement struct {
	statementDefinition
	// id is a value of statementSequence.
	id uint64
	// text is the SQL in source.
	text string
	// use is empty for a PREPARE, whose statement cannot use another one.
	use statement.PreparedUse
	// isDescribedToClient is set once the client has asked for the description.
	isDescribedToClient bool
	// sharedSource lets equal named statements of all sessions share the memory of source.
	sharedSource unique.Handle[string]
}

func newPreparedStatement(source []byte, settings routerlink.Settings, dialect statement.Dialect) *preparedStatement {
	fields := pgwire.FieldReader{Rest: source[pgwire.HeaderSize:]}
	created := &preparedStatement{id: statementSequence.Add(1)}
	created.source, created.settings = string(source), settings
	if created.isFromSQL() || len(fields.ReadName()) > 0 {
		created.sharedSource = unique.Make(created.source)
		created.source = created.sharedSource.Value()
	}
	textOffset := len(source) - len(fields.Rest)
	created.text = created.source[textOffset : textOffset+len(fields.ReadCString())]
	if !created.isFromSQL() {
		created.use = statement.FindPreparedUse(created.text, dialect)
	}
	return created
}

func (p *preparedStatement) isFromSQL() bool { return p.source[0] == 'Q' }

// formatParameterTypes returns the end of a Parse message that keeps the parameters' types, as PostgreSQL does after a schema change.
// The client's own OID stands for one that may mean another type on the connection.
func (p *preparedStatement) formatParameterTypes(hasPrimaryTypeOIDs func() bool) string {
	fields := pgwire.FieldReader{Rest: []byte(p.source[pgwire.HeaderSize:])}
	_, _ = fields.ReadName(), fields.ReadCString()
	if !p.description.isKnown {
		return string(fields.Rest)
	}
	if !p.description.parameters.HasUserTypes || !p.description.hasLocalTypes && hasPrimaryTypeOIDs() {
		return p.description.parameterTypes
	}
	const countSize, oidSize = 2, 4
	types := []byte(p.description.parameterTypes)
	for offset := countSize; offset+oidSize <= len(types); offset += oidSize {
		if typeOID := types[offset : offset+oidSize]; binary.BigEndian.Uint32(typeOID) >= change.FirstUserOID {
			clear(typeOID)
			copy(typeOID, fields.Rest[min(offset, len(fields.Rest)):])
		}
	}
	return string(types)
}

// acceptsDescription reports whether a copy with the description other can stand for the statement.
func (p *preparedStatement) acceptsDescription(other *statementDescription, dialect statement.Dialect) bool {
	own := &p.description
	if !own.isKnown {
		return true // The client knows no types either.
	}
	isMatch := func(a, b routerlink.Signature) bool {
		return routerlink.MatchSignatures(a.GetHash(!own.hasLocalTypes), b.GetHash(!other.hasLocalTypes))
	}
	// PREPARE infers its parameters' types again, which matters only to a client that binds values itself.
	if (!p.isFromSQL() || p.isDescribedToClient) && !isMatch(own.parameters, other.parameters) {
		return false
	}
	if isMatch(own.results, other.results) {
		return true
	}
	// The result of FETCH or EXECUTE is that of whatever has its name, and PostgreSQL does not compare it.
	scanner := statement.NewScanner(p.text, dialect)
	command := scanner.Next().Command
	return command == statement.CommandFetch || command == statement.CommandExecute
}

// appendStub appends a Parse that only occupies name. It needs no table, and is allowed in a failed transaction.
// Its number of parameters is not the statement's, so that a function which executes it gets an error.
func (p *preparedStatement) appendStub(output []byte, name string) []byte {
	fields := pgwire.FieldReader{Rest: []byte(p.description.parameterTypes)}
	count := 1
	if fields.ReadUint16() == 1 {
		count = 2
	}
	types := string(binary.BigEndian.AppendUint16(nil, uint16(count))) + strings.Repeat(pgwire.EncodeUint32(pgtype.TextOID), count)
	return pgwire.AppendMessage(output, 'P', name, pgwire.Terminator, pgwire.Terminator, types)
}

// maxStatementSetSize bounds the router's memory for one session. No server's limit does, because a connection has only some of the statements.
const maxStatementSetSize = 256 << 20

var errTooManyStatements = pgwire.NewError(pgerrcode.ProgramLimitExceeded,
	"terminating connection because its prepared statements exceed %d bytes in the router", maxStatementSetSize)

func (p *preparedStatement) getSize() int {
	const fixedSize = 300
	return fixedSize + len(p.source)
}

// statementSet is a session's statements between two spans. The unnamed one has the empty name.
type statementSet struct {
	byName map[string]*preparedStatement
	// hash and size cover the named statements, and sqlCount counts those of PREPARE.
	hash           uint64
	size, sqlCount int
}

// set removes the statement if prepared is nil.
func (s *statementSet) set(name string, prepared *preparedStatement) {
	if name != "" {
		s.count(s.byName[name], -1)
		s.count(prepared, 1)
	}
	if prepared == nil {
		delete(s.byName, name)
		return
	}
	if s.byName == nil {
		s.byName = map[string]*preparedStatement{}
	}
	s.byName[name] = prepared
}

// count adds a statement to the totals, or subtracts it if sign is -1. It accepts nil.
func (s *statementSet) count(counted *preparedStatement, sign int) {
	if counted == nil {
		return
	}
	s.hash += uint64(sign) * maphash.Comparable(hashSeed, counted.sharedSource)
	s.size += sign * counted.getSize()
	if counted.isFromSQL() {
		s.sqlCount += sign
	}
}

// statementCopy is what a connection has under a name.
type statementCopy struct {
	// statementID is that of the session's statement for which it stands, or zero.
	statementID uint64
	// sequence is a value of statementSequence from before its analysis.
	sequence uint64
	// definition is zero for a stub, which cannot run.
	definition statementDefinition
	// failedAt is set if the stub raises the error with which a restoration has failed at that time.
	failedAt time.Time
	// version is the backend's prepare_time at the latest export, for a PREPARE on the primary.
	version string
}

// statementCopies has an entry for each of a connection's statements, except those that functions have prepared since the latest report or export.
type statementCopies map[string]statementCopy

// isRunnable reports whether the connection has a verified copy of prepared under name.
func (c statementCopies) isRunnable(name string, prepared *preparedStatement) bool {
	present := c[name]
	return present.statementID == prepared.id && present.definition.source != ""
}

// assignTo keeps the copies that can stand for one of statements and satisfy isKept. It returns a group that removes
// the others, or nil if there are none.
func (c statementCopies) assignTo(statements *statementSet, isKept func(*preparedStatement) bool) (messages []byte) {
	hasEncodedName := false
	for name, present := range c {
		own := statements.byName[name]
		if own != nil && isKept(own) && (present.statementID == own.id ||
			present.sequence > own.id && own.description.isKnown && present.definition == own.statementDefinition) {
			present.statementID = own.id
			c[name] = present
			continue
		}
		delete(c, name)
		messages = pgwire.AppendMessage(messages, 'C', "S", name, pgwire.Terminator)
		hasEncodedName = hasEncodedName || !isASCII(name)
	}
	switch {
	case messages == nil:
		return nil
	case hasEncodedName || len(messages) > maxRequestSize: // A Close would miss a name that was sent in another client_encoding.
		clear(c)
		return pgwire.AppendMessage(nil, 'Q', "DEALLOCATE ALL", pgwire.Terminator)
	}
	return pgwire.AppendMessage(messages, 'S')
}

// reportedFormatNames are the settings of AffectsAnalysis that a ParameterStatus shows at once, with their spelling there.
var reportedFormatNames = []string{"client_encoding", "DateStyle", "IntervalStyle", "standard_conforming_strings", "TimeZone"}

// analysisSettingsCache holds the latest result of getAnalysisSettings, and its inputs.
type analysisSettingsCache struct {
	assigned            unique.Handle[routerlink.Settings]
	earlier, parameters parameterSet
	result              routerlink.Settings
}

// getAnalysisSettings returns the settings under which the session's connection analyzes a statement, if its latest
// ReadyForQuery has left it with parameters. Inside a transaction the session's state lacks the latest assignments.
func (s *session) getAnalysisSettings(parameters parameterSet) routerlink.Settings {
	cache := &s.analysisSettings
	if cache.assigned == s.state.settings && cache.earlier == s.stateParameters && cache.parameters == parameters {
		return cache.result
	}
	settings := s.state.settings.Value().SelectAnalysisSettings().Decode()
	for _, name := range reportedFormatNames {
		if value := parameters.get(name); value != s.stateParameters.get(name) {
			name = statement.LowerASCII(name)
			settings = slices.DeleteFunc(settings, func(setting routerlink.Setting) bool { return setting.Name == name })
			settings = append(settings, routerlink.Setting{Name: name, Value: value})
		}
	}
	*cache = analysisSettingsCache{s.state.settings, s.stateParameters, parameters, routerlink.EncodeSettings(settings)}
	return cache.result
}

// findStatement returns the session's statement after the completed messages of the current attempt, or nil.
func (s *session) findStatement(name string) *preparedStatement {
	if s.span != nil {
		return s.span.statements.find(name)
	}
	return s.statements.byName[name]
}

func truncateName(name string) string { return name[:min(len(name), pgwire.MaxNameSize)] }

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}
