package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"slipstream/internal/gateway/statement"
)

const (
	protocolVersion   = 3 << 16
	cancelRequestCode = 80877102
	sslRequestCode    = 80877103
	gssRequestCode    = 80877104

	// maxHandshakeMessageSize bounds every message before authentication.
	maxHandshakeMessageSize = 10000
	handshakeTimeout        = 30 * time.Second
)

// authenticate runs the handshake up to the check of the password. The end of ctx cancels it.
func (s *session) authenticate(ctx context.Context) bool {
	_ = s.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	defer context.AfterFunc(ctx, func() { _ = s.socket.SetReadDeadline(s.acceptedAt.Add(newSessionGraceTime)) })()
	parameters := s.readStartupParameters()
	if parameters == nil {
		return false
	}
	name := parameters["user"]
	database := cmp.Or(parameters["database"], name)
	store, err := s.server.config.Store()
	status := s.server.config.Publisher.Status()
	_, isEncrypted := s.client.(*tls.Conn)
	switch {
	case name == "":
		s.abort(newError(codeInvalidAuthorization, "no PostgreSQL user name specified in startup packet"))
	case s.server.tlsConfig != nil && !isEncrypted && !isLoopback(s.socket.RemoteAddr()):
		s.abort(newError(codeInvalidAuthorization, "the replica requires TLS for clients on other hosts"))
	case !slices.Contains([]string{"", "false", "off", "no", "0"}, parameters["replication"]):
		s.abort(newError(codeFeatureNotSupported, "a replica does not accept replication connections"))
	case err != nil:
		s.refuseConnection(err.Error())
	case !status.Published:
		s.refuseConnection(status.Reason)
	default:
		if s.login, err = s.server.catalog.findLogin(strings.ToValidUTF8(name, "?")); err != nil {
			s.refuseConnection("its store does not answer")
			s.server.config.Logger.Warn("could not look up a role", "error", err)
		}
	}
	s.login.name, s.login.parameters, s.login.store = name, parameters, store
	if s.fatalError == nil && s.checkPassword() && database != store.Database {
		s.abort(newError(codeInvalidCatalogName, "database %q does not exist: this replica serves %q", database, store.Database))
	}
	return s.fatalError == nil
}

func (s *session) refuseConnection(reason string) {
	s.abort(newError(codeCannotConnectNow, "the replica is not accepting connections: %s", reason))
}

// readStartupParameters negotiates encryption and the protocol version, and serves cancel requests.
// It returns nil if no session follows. It reads without a buffer, so that no byte sent before the
// TLS handshake can pass as encrypted.
func (s *session) readStartupParameters() map[string]string {
	var answeredCodes []int
	for {
		fields := fieldReader{rest: s.readHandshakeBody()}
		if s.fatalError != nil {
			return nil
		}
		switch code := fields.readInt32(); {
		case code == cancelRequestCode:
			s.server.cancelStatement(uint32(fields.readInt32()), fields.rest)
			return nil
		case (code == sslRequestCode || code == gssRequestCode) && !slices.Contains(answeredCodes, code):
			answeredCodes = append(answeredCodes, code)
			if code == gssRequestCode || s.server.tlsConfig == nil {
				s.clientOutput = append(s.clientOutput, 'N')
				continue
			}
			s.clientOutput = append(s.clientOutput, 'S')
			s.flushClient()
			s.client = tls.Server(s.socket, s.server.tlsConfig)
		case code>>16 == protocolVersion>>16:
			return s.decodeStartupParameters(&fields, code)
		default:
			s.abort(newError(codeFeatureNotSupported, "unsupported frontend protocol %d.%d: the replica supports 3.0", code>>16, code&0xffff))
			return nil
		}
	}
}

// readHandshakeBody sends pending output, then reads a length and the body that it announces.
func (s *session) readHandshakeBody() []byte {
	header := s.readHandshakeBytes(4)
	length := binary.BigEndian.Uint32(header)
	if length < 4 || length > maxHandshakeMessageSize {
		s.abort(newError(codeProtocolViolation, "invalid length %d of a startup message: the limit is %d bytes", length, maxHandshakeMessageSize))
		return nil
	}
	return s.readHandshakeBytes(int(length) - 4)
}

func (s *session) readHandshakeBytes(count int) []byte {
	data := make([]byte, count)
	if s.flushClient(); s.fatalError == nil {
		if _, err := io.ReadFull(s.client, data); err != nil {
			s.isClientOutputClosed = true
			s.abort(convertError(err))
		}
	}
	return data
}

func (s *session) decodeStartupParameters(fields *fieldReader, version int) map[string]string {
	parameters := make(map[string]string)
	var unknownOptions []string
	for name := string(fields.readCString()); name != ""; name = string(fields.readCString()) {
		if value := string(fields.readCString()); strings.HasPrefix(statement.LowerASCII(name), "_pq_.") {
			unknownOptions = append(unknownOptions, name+terminator)
		} else {
			parameters[statement.LowerASCII(name)] = value
		}
	}
	if fields.isMalformed {
		s.abort(errMalformedMessage)
		return nil
	}
	if version != protocolVersion || len(unknownOptions) > 0 {
		s.clientOutput = appendMessage(s.clientOutput, 'v',
			encodeUint32(protocolVersion), encodeUint32(uint32(len(unknownOptions))), strings.Join(unknownOptions, ""))
	}
	return parameters
}

// listLoginSettings returns the names with the gateway's prefix that the client or its role sets.
func (l *login) listLoginSettings() []string {
	names := slices.Clone(l.settingNames)
	for name := range l.parameters {
		names = append(names, name)
	}
	for option := range strings.FieldsSeq(statement.LowerASCII(l.parameters["options"])) {
		name, _, _ := strings.Cut(option, "=")
		for _, flag := range []string{"--", "-c"} {
			name = strings.TrimPrefix(name, flag)
		}
		names = append(names, strings.ReplaceAll(name, "-", "_"))
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, settingPrefix) })
}

// connectBackend logs in to the store as the client's role and completes the client's handshake.
// The store itself checks LOGIN, CONNECT and connection limits.
func (s *session) connectBackend() bool {
	parameters, statedNames := s.login.parameters, s.login.listLoginSettings()
	for _, name := range statedNames {
		if err := checkSettingName(name); err != nil {
			s.abort(err)
			return false
		}
	}
	// A startup parameter is what RESET returns to, but it would override a default of the role.
	for index, name := range settingNames {
		if !slices.Contains(statedNames, name) {
			parameters[name] = defaultSettings[index]
		}
	}
	s.settings.loginStatesStaleness = slices.Contains(statedNames, maxStalenessSetting)
	parameters["database"], parameters["default_transaction_read_only"] = s.login.store.Database, "on"
	delete(parameters, "replication")

	b := &s.backend
	conn, err := net.DialTimeout("unix", s.login.store.SocketPath, handshakeTimeout)
	if err != nil {
		s.refuseConnection("its store is not running")
		return false
	}
	conn = newRawSocket(conn)
	b.conn, b.reader, b.socketPath = conn, newMessageReader(conn, backendBufferSize), s.login.store.SocketPath
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	fields := []string{encodeUint32(protocolVersion)}
	for name, value := range parameters {
		fields = append(fields, name, terminator, value, terminator)
	}
	// A startup message has no type byte. A failed write shows as a failed read.
	_, _ = conn.Write(appendMessage(nil, 0, append(fields, terminator)...)[1:])
	s.clientOutput = appendMessage(s.clientOutput, 'R', encodeUint32(authenticationOK))
	if !s.relayStartupResponses() || !s.readLoginSettings() {
		return false
	}

	cancelKey := make([]byte, 4)
	_, _ = rand.Read(cancelKey)
	s.cancelKey = string(cancelKey)
	s.clientOutput = appendMessage(s.clientOutput, 'K', encodeUint32(b.processID), s.cancelKey)
	s.clientOutput = appendMessage(s.clientOutput, 'Z', "I")
	s.clientReader = newMessageReader(s.client, clientBufferSize)
	_ = conn.SetDeadline(time.Time{})
	_ = s.socket.SetDeadline(time.Time{})
	return true
}

func (s *session) relayStartupResponses() bool {
	b := &s.backend
	for b.status == 0 && s.fatalError == nil {
		message, size := s.peekResponse()
		if message == nil {
			break
		}
		fields := fieldReader{rest: message[headerSize:]}
		switch message[0] {
		case 'R':
			if fields.readInt32() != authenticationOK {
				s.abort(newError(codeInternalError, "the store asked for a password on its private socket"))
			}
		case 'K':
			b.processID, b.cancelKey = uint32(fields.readInt32()), string(fields.rest)
		case 'S':
			s.relayParameterStatus(fields.rest)
		case 'Z':
			b.status = fields.readByte()
		case 'E':
			s.relayError(&request{}, message, size)
			continue
		}
		s.transferResponse(size, message[0] == 'N')
	}
	return s.fatalError == nil
}

// readLoginSettings refuses the login if its options or the role's defaults hold an invalid value.
func (s *session) readLoginSettings() bool {
	values, ok := s.showSettings()
	if !ok {
		s.abort(newError(codeInternalError, "could not read the session's settings"))
	} else if err := s.settings.update(values); err != nil {
		s.abort(err)
	}
	return s.fatalError == nil
}
