package router

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

var (
	errPasswordMethod = &pgwire.Error{Code: pgerrcode.InvalidAuthorizationSpecification,
		Message: "the primary asks the router for a proof that the client's password exchange does not provide",
		Hint:    "Give the router's address the method scram-sha-256 or md5 in the primary's pg_hba.conf, or connect again if the password has changed."}
	errRequiredAuthentication = errors.New("its authentication method does not satisfy channel_binding or require_auth of --primary")
)

// authenticationRules are the options of Config.PrimaryDSN that restrict how the primary proves its identity.
type authenticationRules struct {
	// requiresBinding is channel_binding=require, and methods is require_auth.
	requiresBinding bool
	methods         string
}

const (
	methodNone  = "none"
	methodMD5   = "md5"
	methodSCRAM = "scram-sha-256"
)

// allowsMethod takes a method's name in require_auth, which lists either the allowed ones or, each after "!", the others.
func (r authenticationRules) allowsMethod(method string) bool {
	if r.requiresBinding && method != methodSCRAM {
		return false
	}
	listed := strings.Split(strings.ReplaceAll(r.methods, " ", ""), ",")
	if r.methods == "" || strings.HasPrefix(listed[0], "!") {
		return !slices.Contains(listed, "!"+method)
	}
	return slices.Contains(listed, method)
}

// scramExchange is the client's side of RFC 5802, with the keys instead of the password.
type scramExchange struct {
	mechanism, header string
	// binding is the tls-server-end-point data, or empty.
	binding []byte
	nonce   string
	// serverProof is the expected final message, once the client has sent its own proof.
	serverProof string
}

// startSCRAM returns nil if mechanisms, the body of AuthenticationSASL, lacks the one that the connection's rules need.
func (c *connection) startSCRAM(mechanisms []byte) *scramExchange {
	exchange := &scramExchange{mechanism: "SCRAM-SHA-256", header: "n,,", nonce: rand.Text()}
	if c.backend.host.rules.requiresBinding {
		exchange.mechanism, exchange.header = "SCRAM-SHA-256-PLUS", "p=tls-server-end-point,,"
		if encrypted, isEncrypted := c.conn.(*tls.Conn); isEncrypted {
			exchange.binding = pgwire.HashCertificate(encrypted.ConnectionState().PeerCertificates[0])
		}
		if exchange.binding == nil {
			return nil
		}
	}
	if !slices.Contains(strings.Split(string(mechanisms), pgwire.Terminator), exchange.mechanism) {
		return nil
	}
	return exchange
}

func (e *scramExchange) formatFirstResponse() string {
	first := e.header + "n=,r=" + e.nonce
	return e.mechanism + pgwire.Terminator + pgwire.EncodeUint32(uint32(len(first))) + first
}

func (e *scramExchange) formatProof(challenge string, credentials *routerlink.Credentials) string {
	encode := base64.StdEncoding.EncodeToString
	combinedNonce, _, _ := strings.Cut(challenge, ",")
	response := "c=" + encode(append([]byte(e.header), e.binding...)) + "," + combinedNonce
	transcript, storedKey := "n=,r="+e.nonce+","+challenge+","+response, sha256.Sum256(credentials.ClientKey)
	proof := pgwire.ComputeHMAC(storedKey[:], transcript)
	subtle.XORBytes(proof, proof, credentials.ClientKey)
	e.serverProof = "v=" + encode(pgwire.ComputeHMAC(credentials.ServerKey, transcript))
	return response + ",p=" + encode(proof)
}

// answerChallenges returns nil after AuthenticationOK.
func (c *connection) answerChallenges(credentials *routerlink.Credentials) error {
	rules, method := c.backend.host.rules, methodNone
	// scram is set while the server has yet to prove that it has the role's verifier.
	var scram *scramExchange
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
		case scram != nil && code == pgwire.AuthenticationSASLContinue && bytes.HasPrefix(fields.Rest, []byte("r="+scram.nonce)):
			response = scram.formatProof(string(fields.Rest), credentials)
		case scram != nil && code == pgwire.AuthenticationSASLFinal && scram.serverProof != "" && hmac.Equal(fields.Rest, []byte(scram.serverProof)):
			scram = nil
			continue
		case scram != nil:
			return errors.New("it has not proven that it knows the role's password")
		case code == pgwire.AuthenticationOK && rules.allowsMethod(method):
			return nil
		case code == pgwire.AuthenticationOK:
			return errRequiredAuthentication
		case code == pgwire.AuthenticationMD5 && credentials.MD5Hash != "":
			method, response = methodMD5, pgwire.FormatMD5Response(credentials.MD5Hash, fields.Rest)
		case code == pgwire.AuthenticationSASL && len(credentials.ClientKey) == sha256.Size:
			if scram = c.startSCRAM(fields.Rest); scram == nil {
				return errRequiredAuthentication
			}
			method, response = methodSCRAM, scram.formatFirstResponse()
		default:
			return errPasswordMethod
		}
		if !rules.allowsMethod(method) {
			return errRequiredAuthentication
		}
		_, _ = c.conn.Write(pgwire.AppendMessage(nil, 'p', response)) // A failed write shows as a failed read.
	}
}
