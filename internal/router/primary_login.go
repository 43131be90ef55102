package router

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// primaryDialTimeout bounds the wait for one host that does not answer, so that a login reaches the next one in time.
const primaryDialTimeout = 2 * time.Second

// primaryDialer notices within about 15 s that a host has vanished during a statement.
var primaryDialer = net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5}}

// openPrimaryConnection logs in as the role of the pool's clients, on the first host that is the primary. It prefers to return a server's error.
func (s *session) openPrimaryConnection() (*connection, error) {
	p := s.server.primary
	var failures []string
	var refusal error
	for offset, first := 0, int(p.hostIndex.Load()); offset < len(p.hosts); offset++ {
		index := (first + offset) % len(p.hosts)
		c, err := s.logInToHost(p.hosts[index])
		if err == nil {
			// With sslmode=prefer an address has two entries, and each login has to try the one with TLS first.
			p.hostIndex.Store(int64(slices.IndexFunc(p.hosts, func(host primaryHost) bool { return host.address == p.hosts[index].address })))
			s.server.metrics.openedConnections.Inc()
			return c, nil
		}
		if response := convertError(err); refusal == nil && response != nil && !isConnectionLoss(response.Code) {
			refusal = err
		}
		failures = append(failures, fmt.Sprintf("%s: %v", p.hosts[index].address, err))
	}
	if refusal != nil {
		return nil, refusal
	}
	failure := strings.Join(failures, "; ")
	p.failure.Store(&failure)
	return nil, errors.New(failure)
}

func (s *session) logInToHost(host primaryHost) (_ *connection, err error) {
	ctx, cancel := context.WithTimeout(s.server.stopped, primaryDialTimeout)
	defer cancel()
	socket, err := primaryDialer.DialContext(ctx, host.network, host.address)
	if err != nil {
		return nil, err
	}
	c := &connection{replica: s.server.primary.route, socket: socket, conn: socket, backend: &primaryBackend{host: host}}
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	_ = socket.SetDeadline(time.Now().Add(max(primaryDialTimeout, s.server.config.ConnectTimeout/2)))
	if host.tlsConfig != nil {
		if isAccepted, err := pgwire.RequestTLS(socket); err != nil {
			return nil, err
		} else if !isAccepted {
			return nil, errors.New("it does not accept TLS")
		}
		c.conn = tls.Client(socket, host.tlsConfig)
	}
	c.reader = pgwire.NewMessageReader(c.conn, replicaBufferSize)
	if _, err := c.conn.Write(pgwire.EncodeStartup(s.pool.parameters)); err != nil {
		return nil, err
	}
	if err := c.answerChallenges(s.pool.credentials); err != nil {
		return nil, err
	}
	if _, err := c.readLoginResponses(); err != nil {
		return nil, err
	}
	_ = socket.SetDeadline(time.Time{})
	if c.parameters.get("in_hot_standby") == "on" {
		return nil, errors.New("it is a standby")
	}
	return c, s.identifyPrimary(c)
}

const identifySQL = `SELECT system_identifier, (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()),
	('x' || pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8))::bit(32)::int8,
	(extract(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000000)::int8,
	'pg_catalog.pg_current_wal_insert_lsn'::pg_catalog.regproc::pg_catalog.oid, pg_catalog.current_setting('max_connections')
	FROM pg_catalog.pg_control_system()`

// identifyPrimary reads what stays constant while a backend lives, and checks that the replicas follow its server.
func (s *session) identifyPrimary(c *connection) error {
	rows, err := s.queryPrimary(c, identifySQL)
	if err != nil {
		return err
	}
	var values [6]int64
	for index := range values {
		if len(rows) != 1 || len(rows[0]) != len(values) {
			return pgwire.ErrMalformedMessage
		}
		if values[index], err = strconv.ParseInt(rows[0][index], 10, 64); err != nil {
			return err
		}
	}
	history := change.History{SystemID: uint64(values[0]), DatabaseOID: uint32(values[1]), Timeline: uint32(values[2])}
	c.backend.origin, c.backend.positionFunction = routerlink.Point{History: history, StartTime: values[3]}, uint32(values[4])
	if err := s.server.fleet.view.Load().states.CheckPrimary(history); err != nil {
		return err
	}
	if config := &s.server.config; config.PrimaryPoolSize == 0 {
		c.replica.connections.setLimit(max(int(values[5])/2, config.FallbackLimit+1))
	}
	return nil
}

var errPasswordMethod = &pgwire.Error{Code: pgerrcode.InvalidAuthorizationSpecification,
	Message: "the primary asks the router for a proof that the client's password exchange does not provide",
	Hint:    "Give the router's address the method scram-sha-256 or md5 in the primary's pg_hba.conf, or connect again if the password has changed."}

// answerChallenges returns nil after AuthenticationOK.
func (c *connection) answerChallenges(credentials *routerlink.Credentials) error {
	const mechanism, header = "SCRAM-SHA-256", "n,,"
	nonce, encode := rand.Text(), base64.StdEncoding.EncodeToString
	// serverProof is set while the server has yet to prove that it has the role's verifier.
	var clientFirst, serverProof string
	for {
		message, err := c.readHandshakeMessage()
		if err != nil {
			return err
		}
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		var response string
		switch code := fields.ReadInt32(); {
		case message[0] == 'N':
			continue
		case message[0] != 'R' || fields.IsMalformed:
			return pgwire.ErrMalformedMessage
		case code == pgwire.AuthenticationOK && clientFirst == "":
			return nil
		case code == pgwire.AuthenticationMD5 && credentials.MD5Hash != "":
			response = pgwire.FormatMD5Response(credentials.MD5Hash, fields.Rest)
		case code == pgwire.AuthenticationSASL && len(credentials.ClientKey) == sha256.Size &&
			slices.Contains(strings.Split(string(fields.Rest), pgwire.Terminator), mechanism):
			clientFirst = "n=,r=" + nonce
			response = mechanism + pgwire.Terminator + pgwire.EncodeUint32(uint32(len(header+clientFirst))) + header + clientFirst
		case code == pgwire.AuthenticationSASLContinue && clientFirst != "" && bytes.HasPrefix(fields.Rest, []byte("r="+nonce)):
			combinedNonce, _, _ := strings.Cut(string(fields.Rest), ",")
			response = "c=" + encode([]byte(header)) + "," + combinedNonce
			transcript, storedKey := clientFirst+","+string(fields.Rest)+","+response, sha256.Sum256(credentials.ClientKey)
			proof := pgwire.ComputeHMAC(storedKey[:], transcript)
			subtle.XORBytes(proof, proof, credentials.ClientKey)
			response, serverProof = response+",p="+encode(proof), "v="+encode(pgwire.ComputeHMAC(credentials.ServerKey, transcript))
		case code == pgwire.AuthenticationSASLFinal && serverProof != "" && hmac.Equal(fields.Rest, []byte(serverProof)):
			clientFirst, serverProof = "", ""
			continue
		case clientFirst != "":
			return errors.New("it has not proven that it knows the role's password")
		default:
			return errPasswordMethod
		}
		_, _ = c.conn.Write(pgwire.AppendMessage(nil, 'p', response)) // A failed write shows as a failed read.
	}
}
