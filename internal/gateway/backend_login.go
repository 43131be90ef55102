package gateway

import (
	"crypto/rand"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// listStatedSettings returns the lower-case names of the parameters that the client or its role sets.
func (l *login) listStatedSettings() []string {
	names := slices.Clone(l.settingNames)
	for name := range l.parameters {
		names = append(names, name)
	}
	for _, name := range listOptionSettings(l.parameters["options"]) {
		names = append(names, statement.LowerASCII(name))
	}
	return names
}

// connectBackend logs in to the store as the client's role.
// The store itself checks LOGIN, CONNECT and the role's connection limit.
func (s *session) connectBackend() bool {
	if err := s.restoreLoginDefaults(); err != nil {
		s.refuseConnection("its store does not answer")
		return false
	}
	parameters, statedNames := s.login.parameters, s.login.listStatedSettings()
	for _, name := range statedNames {
		if err := checkSettingName(name); err != nil {
			s.abort(err)
			return false
		}
	}
	// A startup parameter is what RESET returns to, but it would override a default of the role or of the store.
	for index, name := range settingNames {
		if !slices.Contains(statedNames, name) && !slices.Contains(s.server.config.StoreSettingNames, name) {
			parameters[name] = defaultSettings[index]
		}
	}
	parameters["database"], parameters["default_transaction_read_only"] = s.login.store.Database, "on"
	delete(parameters, "replication")
	if maps.Copy(parameters, traceDefaults); s.router.isActive() {
		parameters["slipstream_gateway.is_routed"] = "on"
	}

	b := &s.backend
	dialed, err := net.DialTimeout("unix", s.login.store.SocketPath, pgwire.HandshakeTimeout)
	if err != nil {
		s.refuseConnection("its store is not running")
		return false
	}
	conn, err := s.poller.Adopt(dialed)
	if err != nil {
		s.refuseConnection("could not set up a connection to its store: " + err.Error())
		return false
	}
	b.conn, b.reader = conn, pgwire.NewMessageReader(conn, backendBufferSize)
	_ = conn.SetDeadline(time.Now().Add(pgwire.HandshakeTimeout))
	_, _ = conn.Write(pgwire.EncodeStartup(convertToStoredNames(parameters))) // A failed write shows as a failed read.
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'R', pgwire.EncodeUint32(pgwire.AuthenticationOK))
	if !s.relayStartupResponses() || !s.readLoginSettings() {
		return false
	}

	s.reportParameters()
	cancelKey := make([]byte, 4)
	_, _ = rand.Read(cancelKey)
	s.cancelKey = string(cancelKey)
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'K', pgwire.EncodeUint32(b.processID), s.cancelKey)
	s.clientReader = pgwire.NewMessageReader(s.client, clientBufferSize)
	_ = conn.SetDeadline(time.Time{})
	_ = s.socket.SetDeadline(time.Time{})
	return true
}

// finishLogin completes the client's handshake.
func (s *session) finishLogin() bool {
	for _, warning := range s.login.policy.Warnings {
		s.warn(&pgwire.Error{Code: pgerrcode.Warning, Message: warning, Hint: "Install the primary's version of glibc or ICU on the replica's machine, and seed the replica again."})
	}
	if s.login.policy.HasLoginTriggers && !s.fireLoginTriggers() {
		return false
	}
	s.finishStatement()
	s.router.functions.loginDialect = s.dialect
	s.reportToRouter()
	s.reportParameters()
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'Z', "I")
	s.flushClient()
	return true
}

// fireLoginTriggers accepts any published snapshot, because a client must be able to log in to a stale replica.
func (s *session) fireLoginTriggers() bool {
	const sql = "SELECT slipstream.fire_login_triggers() WHERE slipstream.read_own_setting('event_triggers')::boolean"
	query := &statement.Statement{Words: statement.AppendWords(nil, sql)}
	s.beginRead(snapshot.FreshnessRequirement{MaxStaleness: snapshot.AnyStaleness, WaitTimeout: s.settings.requirement.WaitTimeout}, query)
	if !s.hasError && s.prepareQuery(query) {
		// The client gets no row, so nothing else compares the triggers with the changes since the snapshot.
		s.backend.queueRowQuery(sql, func([]string) { s.checkInterruption() })
		s.drain()
	}
	s.transaction.needsCommit = true
	s.endTransaction(true)
	return !s.hasError
}

func (s *session) relayStartupResponses() bool {
	b := &s.backend
	for b.status == 0 && s.fatalError == nil {
		message, size := s.peekResponse()
		if message == nil {
			break
		}
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		switch message[0] {
		case 'R':
			if fields.ReadInt32() != pgwire.AuthenticationOK {
				s.abort(pgwire.NewError(pgerrcode.InternalError, "the store asked for a password on its private socket"))
			}
		case 'K':
			b.processID, b.connectedAt = uint32(fields.ReadInt32()), time.Now()
			b.process, _ = os.FindProcess(int(b.processID)) // It cannot fail on Unix.
		case 'S':
			s.noteParameterStatus(fields.Rest)
		case 'Z':
			b.status = fields.ReadUint8()
		case 'E':
			s.relayError(&request{}, message, size)
			continue
		}
		s.transferResponse(size, message[0] == 'N')
	}
	return s.fatalError == nil
}

// queueLoginSchemaLookup records the search path and the role to which a RESET returns. The session keeps them if their defaults change.
func (s *session) queueLoginSchemaLookup() {
	for _, name := range []string{"search_path", "role", "session_authorization"} {
		s.backend.queueRowQuery("SHOW "+name, func(values []string) {
			for _, word := range statement.AppendWords(nil, values[0]) {
				addToSet(&s.login.resolution.schemaWords, word)
			}
		})
	}
}

// readLoginSettings refuses the login if its options or the role's defaults hold an invalid value.
func (s *session) readLoginSettings() bool {
	s.subscribeToReports()
	s.queueMark(endTraceSQL, 0, 0)
	s.queueLoginSchemaLookup()
	values, ok := s.showSettings()
	if !ok {
		s.abort(pgwire.NewError(pgerrcode.InternalError, "could not read the session's settings"))
	} else if err := s.settings.update(values); err != nil {
		s.abort(err)
	}
	return s.fatalError == nil
}
