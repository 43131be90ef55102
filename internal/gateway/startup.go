package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

const (
	protocolVersion   = 3 << 16
	cancelRequestCode = 80877102
	sslRequestCode    = 80877103
	gssRequestCode    = 80877104
	// tlsHandshakeRecord is the first byte of a ClientHello, and of no valid length.
	tlsHandshakeRecord = 0x16

	// maxHandshakeMessageSize bounds every message before authentication.
	maxHandshakeMessageSize = 10000
	handshakeTimeout        = 30 * time.Second
	maxNameBytes            = 63
)

// authenticate runs the handshake up to the check of the password. The end of ctx cancels it.
func (s *session) authenticate(ctx context.Context) bool {
	_ = s.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	defer context.AfterFunc(ctx, func() { _ = s.socket.SetReadDeadline(s.acceptedAt.Add(newSessionGraceTime)) })()
	parameters := s.readStartupParameters()
	if parameters == nil {
		return false
	}
	// The store would truncate a longer name, after the host rules had been applied to all of it.
	name := parameters["user"][:min(len(parameters["user"]), maxNameBytes)]
	database := cmp.Or(parameters["database"], name)
	store, err := s.server.config.Store()
	status := s.server.config.Publisher.GetStatus()
	_, isEncrypted := s.client.(*tls.Conn)
	switch {
	case name == "":
		s.abort(pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "no PostgreSQL user name specified in startup packet"))
	case s.server.certificate != nil && !isEncrypted && !isLoopback(s.socket.RemoteAddr()):
		s.abort(pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "the replica requires TLS for clients on other hosts"))
	case !slices.Contains([]string{"", "false", "off", "no", "0"}, parameters["replication"]):
		s.abort(pgwire.NewError(pgerrcode.FeatureNotSupported, "a replica does not accept replication connections"))
	case err != nil:
		s.refuseConnection(err.Error())
	case !status.Published:
		s.refuseConnection(status.Reason)
	default:
		if err = s.server.catalog.readLogin(name, &s.login); err != nil {
			s.refuseConnection("its store does not answer")
			s.server.failures.Warn(s.server.config.Logger, "could not look up a role", err)
		}
	}
	parameters["user"] = name
	s.login.name, s.login.parameters, s.login.store = name, parameters, store
	if slices.Contains(s.login.listStatedSettings(), "role") {
		s.login.resolution.hasSetRole = true
		s.roleAnalysis = analysis{catalogRevision: s.server.config.Publisher.CatalogRevision(), startedAt: snapshot.Now()}
	}
	if s.fatalError == nil && s.checkPassword(database) && database != store.Database {
		s.abort(pgwire.NewError(pgerrcode.InvalidCatalogName, "database %q does not exist: this replica serves %q", database, store.Database))
	}
	return s.fatalError == nil
}

func (s *session) refuseConnection(reason string) {
	s.abort(pgwire.NewError(pgerrcode.CannotConnectNow, "the replica is not accepting connections: %s", reason))
}

// readStartupParameters negotiates encryption and the protocol version, and serves cancel requests.
// It returns nil if no session follows. It reads without a buffer, so that no byte sent before the
// TLS handshake can pass as encrypted.
func (s *session) readStartupParameters() map[string]string {
	var answeredCodes []int
	header := s.readHandshakeBytes(4)
	if header[0] == tlsHandshakeRecord && s.server.certificate != nil {
		answeredCodes, header = []int{sslRequestCode, gssRequestCode}, s.acceptDirectTLS(header)
	}
	for ; ; header = s.readHandshakeBytes(4) {
		fields := pgwire.FieldReader{Rest: s.readAnnouncedBody(header)}
		if s.fatalError != nil {
			return nil
		}
		switch code := fields.ReadInt32(); {
		case code == cancelRequestCode:
			s.server.cancelStatement(uint32(fields.ReadInt32()), fields.Rest)
			return nil
		case (code == sslRequestCode || code == gssRequestCode) && !slices.Contains(answeredCodes, code):
			answeredCodes = append(answeredCodes, code)
			if code == gssRequestCode || s.server.certificate == nil {
				s.clientOutput = append(s.clientOutput, 'N')
				continue
			}
			s.clientOutput = append(s.clientOutput, 'S')
			s.flushClient()
			s.startTLS(s.socket)
		case code>>16 == protocolVersion>>16:
			return s.decodeStartupParameters(&fields, code)
		default:
			s.abort(pgwire.NewError(pgerrcode.FeatureNotSupported, "unsupported frontend protocol %d.%d: the replica supports 3.0", code>>16, code&0xffff))
			return nil
		}
	}
}

// prefixedConn reads from reader, which returns the bytes that were already read from Conn, and then the rest.
type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// acceptDirectTLS serves sslnegotiation=direct, given the start of the ClientHello. It returns the header of the first encrypted message.
func (s *session) acceptDirectTLS(prefix []byte) []byte {
	s.startTLS(prefixedConn{s.socket, io.MultiReader(bytes.NewReader(prefix), s.socket)})
	header := s.readHandshakeBytes(4)
	if encrypted, ok := s.client.(*tls.Conn); !ok || encrypted.ConnectionState().NegotiatedProtocol == "" {
		s.abort(pgwire.NewError(pgerrcode.ProtocolViolation, `a direct TLS connection requires the ALPN protocol "postgresql"`))
	}
	return header
}

// readHandshakeBody sends pending output, then reads a length and the body that it announces.
func (s *session) readHandshakeBody() []byte { return s.readAnnouncedBody(s.readHandshakeBytes(4)) }

func (s *session) readAnnouncedBody(header []byte) []byte {
	length := binary.BigEndian.Uint32(header)
	if length < 4 || length > maxHandshakeMessageSize {
		s.abort(pgwire.NewError(pgerrcode.ProtocolViolation, "invalid length %d of a startup message: the limit is %d bytes", length, maxHandshakeMessageSize))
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

func (s *session) decodeStartupParameters(fields *pgwire.FieldReader, version int) map[string]string {
	parameters := make(map[string]string)
	var unknownOptions []string
	for name := string(fields.ReadCString()); name != ""; name = string(fields.ReadCString()) {
		if value := string(fields.ReadCString()); strings.HasPrefix(statement.LowerASCII(name), "_pq_.") {
			unknownOptions = append(unknownOptions, name+pgwire.Terminator)
		} else {
			parameters[statement.LowerASCII(name)] = value
		}
	}
	if fields.IsMalformed {
		s.abort(pgwire.ErrMalformedMessage)
		return nil
	}
	if version != protocolVersion || len(unknownOptions) > 0 {
		s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'v',
			pgwire.EncodeUint32(protocolVersion), pgwire.EncodeUint32(uint32(len(unknownOptions))), strings.Join(unknownOptions, ""))
	}
	return parameters
}
