package pgwire

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/textfile"
)

// The first four bytes of the messages that open a connection.
const (
	ProtocolVersion   = 3 << 16
	CancelRequestCode = 80877102
	SSLRequestCode    = 80877103
	GSSRequestCode    = 80877104
)

const (
	// latestProtocolVersion differs from ProtocolVersion only by allowing longer cancel keys.
	latestProtocolVersion = ProtocolVersion | 2
	// tlsHandshakeRecord is the first byte of a ClientHello, and of no valid length.
	tlsHandshakeRecord = 0x16
	// protocolOptionPrefix starts the names of the startup parameters that extend the protocol.
	protocolOptionPrefix = "_pq_."

	// maxHandshakeMessageSize bounds every message before authentication.
	maxHandshakeMessageSize = 10000
	// HandshakeTimeout bounds a login.
	HandshakeTimeout = 30 * time.Second
)

// Codes of authentication requests.
const (
	AuthenticationOK           = 0
	AuthenticationMD5          = 5
	AuthenticationSASL         = 10
	AuthenticationSASLContinue = 11
	AuthenticationSASLFinal    = 12
)

// CancelKey identifies a session in BackendKeyData and in a cancel request.
type CancelKey struct {
	ProcessID uint32
	Secret    string
}

// Startup is what a client sends before authentication.
type Startup struct {
	// Conn is the socket, or the TLS connection on it.
	Conn net.Conn
	// ChannelBinding is the tls-server-end-point data of the server's certificate, or nil.
	ChannelBinding []byte
	// Cancel is set if the client has sent a cancel request instead of a startup message.
	Cancel *CancelKey
	// Parameters and ProtocolOptions have lower-case names.
	Parameters, ProtocolOptions map[string]string

	version int
}

// ReadStartup negotiates encryption, for which certificate may be nil, and reads the startup message. It uses no buffer, so that
// no byte sent before the TLS handshake can pass as encrypted. An *Error can be sent to the client on the result's Conn.
func ReadStartup(socket net.Conn, certificate *textfile.Reloader[tls.Certificate]) (*Startup, error) {
	s := &Startup{Conn: socket}
	var answeredCodes []int
	header, err := readBytes(socket, 4)
	if err == nil && header[0] == tlsHandshakeRecord && certificate != nil {
		answeredCodes = []int{SSLRequestCode, GSSRequestCode}
		encrypted := s.startTLS(prefixedConn{socket, io.MultiReader(bytes.NewReader(header), socket)}, certificate.Load())
		if header, err = readBytes(encrypted, 4); err == nil && encrypted.ConnectionState().NegotiatedProtocol == "" {
			err = NewError(pgerrcode.ProtocolViolation, `a direct TLS connection requires the ALPN protocol "postgresql"`)
		}
	}
	for ; err == nil; header, err = readBytes(s.Conn, 4) {
		body, err := readAnnouncedBody(s.Conn, header)
		if err != nil {
			return s, err
		}
		fields := FieldReader{Rest: body}
		switch code := fields.ReadInt32(); {
		case code == CancelRequestCode:
			s.Cancel = &CancelKey{ProcessID: uint32(fields.ReadInt32()), Secret: string(fields.Rest)}
			return s, nil
		case (code == SSLRequestCode || code == GSSRequestCode) && !slices.Contains(answeredCodes, code):
			answeredCodes = append(answeredCodes, code)
			// A failed write shows as a failed read.
			if code == GSSRequestCode || certificate == nil {
				_, _ = io.WriteString(s.Conn, "N")
			} else {
				_, _ = io.WriteString(s.Conn, "S")
				s.startTLS(socket, certificate.Load())
			}
		case code>>16 == ProtocolVersion>>16:
			s.version = code
			return s, s.decodeParameters(&fields)
		default:
			return s, NewError(pgerrcode.FeatureNotSupported, "unsupported frontend protocol %d.%d: the replica supports 3.0 to 3.2", code>>16,
				code&0xffff)
		}
	}
	return s, err
}

// prefixedConn reads from reader, which returns the bytes that were already read from Conn, and then the rest.
type prefixedConn struct {
	net.Conn
	reader io.Reader
}

func (c prefixedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (s *Startup) startTLS(conn net.Conn, certificate tls.Certificate) *tls.Conn {
	encrypted := tls.Server(conn,
		&tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12, NextProtos: []string{"postgresql"}})
	s.Conn, s.ChannelBinding = encrypted, HashCertificate(certificate.Leaf)
	return encrypted
}

func (s *Startup) decodeParameters(fields *FieldReader) error {
	s.Parameters, s.ProtocolOptions = map[string]string{}, map[string]string{}
	for name := fields.ReadCString(); len(name) > 0; name = fields.ReadCString() {
		lowered := slices.Clone(name)
		for index, character := range lowered {
			if 'A' <= character && character <= 'Z' {
				lowered[index] += 'a' - 'A'
			}
		}
		if value := string(fields.ReadCString()); bytes.HasPrefix(lowered, []byte(protocolOptionPrefix)) {
			s.ProtocolOptions[string(lowered)] = value
		} else {
			s.Parameters[string(lowered)] = value
		}
	}
	if fields.IsMalformed {
		return ErrMalformedMessage
	}
	return nil
}

// AppendNegotiation appends NegotiateProtocolVersion if the client has asked for a later minor version or for ProtocolOptions.
func (s *Startup) AppendNegotiation(output []byte) []byte {
	if s.version <= latestProtocolVersion && len(s.ProtocolOptions) == 0 {
		return output
	}
	parts := []string{EncodeUint32(uint32(min(s.version, latestProtocolVersion))), EncodeUint32(uint32(len(s.ProtocolOptions)))}
	for _, name := range slices.Sorted(maps.Keys(s.ProtocolOptions)) {
		parts = append(parts, name, Terminator)
	}
	return AppendMessage(output, 'v', parts...)
}

// Peer is how a client has connected.
type Peer struct {
	Address net.IP `json:"address"`
	Port    int    `json:"port"`
	// TLSVersion and TLSCipher are empty without TLS.
	TLSVersion     string `json:"tls_version,omitempty"`
	TLSCipher      string `json:"tls_cipher,omitempty"`
	ChannelBinding []byte `json:"channel_binding,omitempty"`
}

// UsesTLS reports whether the client's connection is encrypted.
func (p Peer) UsesTLS() bool { return p.TLSVersion != "" }

// GetAddrPort returns Address and Port as a comparable value.
func (p Peer) GetAddrPort() netip.AddrPort {
	address, _ := netip.AddrFromSlice(p.Address)
	return netip.AddrPortFrom(address.Unmap(), uint16(p.Port))
}

// GetPeer describes the client.
func (s *Startup) GetPeer() Peer {
	peer := Peer{ChannelBinding: s.ChannelBinding}
	if address, ok := s.Conn.RemoteAddr().(*net.TCPAddr); ok {
		peer.Address, peer.Port = address.IP, address.Port
	}
	if encrypted, ok := s.Conn.(*tls.Conn); ok {
		state := encrypted.ConnectionState()
		peer.TLSVersion, peer.TLSCipher = strings.Replace(tls.VersionName(state.Version), " ", "v", 1), tls.CipherSuiteName(state.CipherSuite)
	}
	return peer
}

// ReadPasswordResponse returns the body of a client's answer to an authentication request.
func ReadPasswordResponse(conn io.Reader) ([]byte, error) {
	header, err := readBytes(conn, HeaderSize)
	if err != nil {
		return nil, err
	}
	if header[0] != 'p' {
		return nil, NewError(pgerrcode.ProtocolViolation, "expected a password response, got message type %d", header[0])
	}
	return readAnnouncedBody(conn, header[1:])
}

func readAnnouncedBody(conn io.Reader, header []byte) ([]byte, error) {
	length := binary.BigEndian.Uint32(header)
	if length < 4 || length > maxHandshakeMessageSize {
		return nil, NewError(pgerrcode.ProtocolViolation,
			"invalid length %d of a startup message: the limit is %d bytes", length, maxHandshakeMessageSize)
	}
	return readBytes(conn, int(length)-4)
}

func readBytes(conn io.Reader, count int) ([]byte, error) {
	data := make([]byte, count)
	_, err := io.ReadFull(conn, data)
	return data, err
}

// EncodeStartup returns a startup message.
func EncodeStartup(parameters map[string]string) []byte {
	parts := []string{EncodeUint32(ProtocolVersion)}
	for name, value := range parameters {
		parts = append(parts, name, Terminator, value, Terminator)
	}
	return AppendMessage(nil, 0, append(parts, Terminator)...)[1:] // It has no type byte.
}

// RequestTLS asks the server on socket for encryption, and reports whether it has agreed.
func RequestTLS(socket net.Conn) (bool, error) {
	if _, err := socket.Write(AppendMessage(nil, 0, EncodeUint32(SSLRequestCode))[1:]); err != nil {
		return false, err
	}
	answer, err := readBytes(socket, 1)
	return answer[0] == 'S', err
}

// SendCancelRequest returns nil once the server has acted on the request and closed the connection.
func SendCancelRequest(network, address string, key CancelKey, timeout time.Duration) error {
	conn, err := net.DialTimeout(network, address, timeout)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	if _, err = conn.Write(AppendMessage(nil, 0, EncodeUint32(CancelRequestCode), EncodeUint32(key.ProcessID), key.Secret)[1:]); err == nil {
		_, err = io.Copy(io.Discard, conn)
	}
	return err
}
