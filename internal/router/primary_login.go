package router

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/primary"
	"slipstream/internal/tcpmonitor"
)

// primaryDialTimeout bounds the wait for one host that does not answer, so that a request tries the other hosts again in time.
const primaryDialTimeout = 2 * time.Second

// logInToHost tries the host's TLS alternatives in order. It prefers to return the server's error.
func (s *session) logInToHost(ctx context.Context, host primaryHost) (*connection, error) {
	var failure error
	for _, tlsConfig := range host.tlsConfigs {
		dialCtx, cancel := context.WithTimeout(ctx, primaryDialTimeout)
		socket, err := tcpmonitor.Dial(dialCtx, host.network, host.address)
		if cancel(); err != nil {
			return nil, cmp.Or(failure, err)
		}
		c := &connection{replica: s.server.primary.route, socket: socket, conn: socket, backend: &primaryBackend{host: host}}
		stop := context.AfterFunc(ctx, c.close)
		if err = s.logInToBackend(c, tlsConfig); !stop() {
			err = errors.New("it has not completed the login in time")
		}
		if err == nil {
			return c, nil
		}
		if c.close(); !isServerRefusal(failure) {
			failure = err
		}
	}
	return nil, failure
}

func (s *session) logInToBackend(c *connection, tlsConfig *tls.Config) error {
	socket := c.socket
	_ = socket.SetDeadline(time.Now().Add(max(primaryDialTimeout, s.server.config.ConnectTimeout/2)))
	if tlsConfig != nil {
		if isAccepted, err := pgwire.RequestTLS(socket); err != nil {
			return err
		} else if !isAccepted {
			return errors.New("it does not accept TLS")
		}
		c.conn = tls.Client(socket, tlsConfig)
	}
	c.reader = pgwire.NewMessageReader(c.conn, replicaBufferSize)
	// As startup parameters, the keepalives survive RESET ALL, and are no part of a session's exported settings.
	parameters := maps.Clone(primary.KeepaliveSettings)
	maps.Copy(parameters, s.pool.parameters)
	if _, err := c.conn.Write(pgwire.EncodeStartup(parameters)); err != nil {
		return err
	}
	if err := c.answerChallenges(s.pool.credentials); err != nil {
		return err
	}
	if _, err := c.readLoginResponses(); err != nil {
		return err
	}
	_ = socket.SetDeadline(time.Time{})
	if c.parameters.get("in_hot_standby") == "on" {
		return errors.New("it is a standby")
	}
	return s.identifyPrimary(c)
}

const identifySQL = "SELECT " + primary.RunColumnsSQL + `,
	'pg_catalog.pg_current_wal_insert_lsn'::pg_catalog.regproc::pg_catalog.oid, pg_catalog.current_setting('max_connections')`

// identifyPrimary reads what stays constant while a backend lives, and checks that the replicas follow its server.
func (s *session) identifyPrimary(c *connection) error {
	rows, err := s.queryPrimary(c, identifySQL)
	if err != nil {
		return err
	}
	if len(rows) != 1 || len(rows[0]) != primary.RunColumnCount+2 {
		return pgwire.ErrMalformedMessage
	}
	run, runErr := primary.ParseRun(rows[0])
	functionOID, functionErr := strconv.ParseUint(rows[0][primary.RunColumnCount], 10, 32)
	maxConnections, limitErr := strconv.Atoi(rows[0][primary.RunColumnCount+1])
	if err := errors.Join(runErr, functionErr, limitErr); err != nil {
		return err
	}
	c.backend.origin = routerlink.Point{History: run.History, StartTime: run.StartTime, ResetTime: run.ResetTime}
	c.backend.positionFunction = uint32(functionOID)
	if err := s.server.fleet.admitPrimary(c.backend.host.address, run); err != nil {
		return err
	}
	if config := &s.server.config; config.PrimaryPoolSize == 0 {
		c.replica.connections.setLimit(max(maxConnections/defaultPoolShare, config.FallbackLimit+1))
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
