package gateway

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/hba"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

const (
	scramMechanism     = "SCRAM-SHA-256"
	scramPlusMechanism = "SCRAM-SHA-256-PLUS"
)

var (
	scramVerifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$([0-9]+):([^$]+)\$([^:]+):(.+)$`)
	// The groups are the GS2 header, its channel binding flag, the bare message and the nonce.
	scramFirstPattern = regexp.MustCompile(`^((n|y|p=tls-server-end-point),,)(n=[^,]*,r=([^,]+)(?:,.*)?)$`)
	// The groups are the message without the proof, the channel binding, the nonce and the proof.
	scramFinalPattern = regexp.MustCompile(`^(c=([^,]*),r=([^,]*)(?:,.*)?),p=([^,]*)$`)
)

// checkPassword applies the host rules, and authenticates the client against its role's verifier.
func (s *session) checkPassword(database string) bool {
	if s.server.hostRules != nil {
		s.login.ownHostRules = s.server.hostRules.Load()
	}
	method, refusal := s.selectMethod(database, s.login.peer.Address)
	if s.login.ruleMethod = method; method == hba.MethodTrust && s.server.hostRules == nil {
		method = hba.MethodMD5 // The primary trusts its own machine or network. The same addresses mean other clients here.
	}
	var isCorrect bool
	if refusal != nil {
		s.server.metrics.failedLogins.Inc()
		s.server.config.Logger.Info("the host rules refused a client", "reason", refusal.Message)
		s.abort(refusal)
	} else if method == hba.MethodTrust && s.login.roleOID != 0 {
		return true
	} else if hash, isMD5 := strings.CutPrefix(s.login.verifier, "md5"); s.router.hello.Purpose == routerlink.PurposeSession {
		isCorrect = (!isMD5 || method != hba.MethodSCRAM) && s.checkTicket()
	} else if isMD5 && method != hba.MethodSCRAM {
		isCorrect, s.router.credentials.MD5Hash = s.exchangeMD5(hash), hash
	} else {
		isCorrect = s.exchangeSCRAM()
	}
	if s.login.hasProvenPassword = isCorrect; !isCorrect && s.fatalError == nil {
		s.server.metrics.failedLogins.Inc()
		s.server.config.Logger.Info("password authentication failed", "role", s.login.name, "client", s.login.peer.Address)
		s.abort(pgwire.NewError(pgerrcode.InvalidPassword, "password authentication failed for user %q", s.login.name))
	}
	return s.fatalError == nil
}

// requestPassword sends an authentication request and returns the body of the client's answer.
func (s *session) requestPassword(code uint32, data ...string) []byte {
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'R', pgwire.EncodeUint32(code), strings.Join(data, ""))
	if s.flushClient(); s.fatalError != nil {
		return nil
	}
	response, err := pgwire.ReadPasswordResponse(s.client)
	s.checkHandshake(err)
	return response
}

// makeNonce returns the random bytes of a challenge, which an authenticated router supplies.
func (s *session) makeNonce() []byte {
	if nonce := s.router.hello.Nonce; len(nonce) == routerlink.NonceSize {
		return nonce
	}
	nonce := make([]byte, routerlink.NonceSize)
	_, _ = rand.Read(nonce)
	return nonce
}

func (s *session) exchangeMD5(hash string) bool {
	salt := s.makeNonce()[:4]
	response := s.requestPassword(pgwire.AuthenticationMD5, string(salt))
	return subtle.ConstantTimeCompare(response, []byte(pgwire.FormatMD5Response(hash, salt))) == 1
}

// fallbackSaltKey applies until a relay of this release has described the database.
var fallbackSaltKey = rand.Text()

// scramVerifier is a role's stored secret (RFC 5802).
type scramVerifier struct {
	iterations, salt     string
	storedKey, serverKey []byte
}

// getSCRAMVerifier returns, for a role without one, a verifier that accepts no proof but looks the
// same to a client, so that the exchange does not reveal which roles exist.
func (s *session) getSCRAMVerifier() scramVerifier {
	if parts := scramVerifierPattern.FindStringSubmatch(s.login.verifier); parts != nil {
		return scramVerifier{iterations: parts[1], salt: parts[2], storedKey: decodeBase64(parts[3]), serverKey: decodeBase64(parts[4])}
	}
	// All replicas have the primary's key, and so show one salt, as they do for an existing role.
	key := cmp.Or(s.login.policy.MockSaltKey, fallbackSaltKey)
	salt := pgwire.ComputeHMAC([]byte(key), "slipstream mock salt "+s.login.name)[:16]
	return scramVerifier{iterations: "4096", salt: base64.StdEncoding.EncodeToString(salt)}
}

func (s *session) exchangeSCRAM() bool {
	offersBinding := s.login.peer.ChannelBinding != nil
	mechanisms := scramMechanism + pgwire.Terminator
	if offersBinding {
		mechanisms = scramPlusMechanism + pgwire.Terminator + mechanisms
	}
	fields := pgwire.FieldReader{Rest: s.requestPassword(pgwire.AuthenticationSASL, mechanisms, pgwire.Terminator)}
	mechanism := string(fields.ReadCString())
	first := scramFirstPattern.FindStringSubmatch(string(fields.ReadValue()))
	if first == nil {
		s.abort(pgwire.NewError(pgerrcode.ProtocolViolation, "malformed SCRAM message"))
		return false
	}
	bindingData, bindingFlag, clientFirst, nonce := first[1], first[2][0], first[3], first[4]+base64.StdEncoding.EncodeToString(s.makeNonce())
	switch {
	case mechanism == scramPlusMechanism && bindingFlag == 'p' && offersBinding:
		bindingData += string(s.login.peer.ChannelBinding)
	case mechanism == scramMechanism && (bindingFlag == 'n' || bindingFlag == 'y' && !offersBinding):
	default:
		s.abort(pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "SCRAM mechanism or channel binding negotiation error"))
		return false
	}

	verifier := s.getSCRAMVerifier()
	serverFirst := "r=" + nonce + ",s=" + verifier.salt + ",i=" + verifier.iterations
	final := scramFinalPattern.FindStringSubmatch(string(s.requestPassword(pgwire.AuthenticationSASLContinue, serverFirst)))
	if final == nil || string(decodeBase64(final[2])) != bindingData || final[3] != nonce {
		return false
	}
	transcript := clientFirst + "," + serverFirst + "," + final[1]
	clientKey := decodeBase64(final[4])
	subtle.XORBytes(clientKey, clientKey, pgwire.ComputeHMAC(verifier.storedKey, transcript))
	if storedKey := sha256.Sum256(clientKey); subtle.ConstantTimeCompare(storedKey[:], verifier.storedKey) != 1 {
		return false
	}
	if s.router.hello.HasPrimary {
		s.router.credentials = routerlink.Credentials{ClientKey: clientKey, ServerKey: verifier.serverKey}
	}
	s.clientOutput = pgwire.AppendMessage(s.clientOutput, 'R', pgwire.EncodeUint32(pgwire.AuthenticationSASLFinal),
		"v=", base64.StdEncoding.EncodeToString(pgwire.ComputeHMAC(verifier.serverKey, transcript)))
	return true
}

// decodeBase64 returns nil for invalid input.
func decodeBase64(text string) []byte {
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return decoded
}
