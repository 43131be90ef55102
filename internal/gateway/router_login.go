package gateway

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// RouterConfig lets routers connect for their clients.
type RouterConfig struct {
	// TokenFile authenticates a router. Without it none is accepted.
	TokenFile string
	// GetLocalPassword is optional. It returns the password of a role whose verifier differs between replicas, and else "".
	GetLocalPassword func(role string) string
	// GetHistory is required with TokenFile.
	GetHistory func() History
	// GetLatest, if set, returns the history with the latest timeline that the replica knows of, which apply may have yet to follow.
	GetLatest func() change.History
	// HasPrimaryTypeOIDs is optional, and gives the field of routerlink.Status.
	HasPrimaryTypeOIDs func() bool
}

var errRouterDenied = &pgwire.Error{Code: pgerrcode.SQLServerRejectedEstablishmentOfSQLConnection,
	Message: "the replica does not accept this router's token", Hint: "Give the router's --token-file to the replica as --router-token-file."}

// acceptRouter handles the Hello of a router, if startup has one. It reports whether a login follows.
func (s *session) acceptRouter(startup *pgwire.Startup) bool {
	encoded, isRouter := startup.ProtocolOptions[routerlink.OptionName]
	if !isRouter {
		return true
	}
	delete(startup.ProtocolOptions, routerlink.OptionName)
	var hello routerlink.Hello
	token, peer := s.server.routers.token.Load(), s.login.peer
	switch {
	case json.Unmarshal([]byte(encoded), &hello) != nil:
		s.abort(pgwire.ErrMalformedMessage)
	case token == "" || !admin.AreTokensEqual(token, hello.Token):
		s.server.failures.Warn(s.server.config.Logger, "denied a router", errors.New("the token from "+peer.Address.String()+" is not accepted"))
		s.abort(errRouterDenied)
	case !peer.UsesTLS() && !peer.Address.IsLoopback():
		s.abort(pgwire.NewError(errRouterDenied.Code, "the replica requires TLS for routers on other hosts"))
	case hello.Purpose == routerlink.PurposeMonitor:
		s.serveMonitor(hello)
	case hello.Purpose != routerlink.PurposeAuthenticate && hello.Purpose != routerlink.PurposeSession || hello.Client.Address == nil:
		s.abort(pgwire.ErrMalformedMessage)
	default:
		s.login.peer, s.statements.changedNames = hello.Client, map[string]bool{}
		s.dialect.ListsReferences = true
		s.router = routerSession{hello: hello, permits: make(chan struct{}, 1), settingChanges: settingChanges{hasChangedSettings: true}}
		// It is read before the verifier, so that an old password never earns the ticket of a new one.
		if getPassword := s.server.config.Routers.GetLocalPassword; getPassword != nil {
			s.router.localPassword = getPassword(startup.Parameters["user"])
		}
		return true
	}
	return false
}

// computeTicket returns a secret that only the holder of the role's verifier can derive, and that is no password for any server.
func (s *session) computeTicket() []byte {
	return pgwire.ComputeHMAC([]byte(cmp.Or(s.router.localPassword, s.login.verifier)), "slipstream router ticket "+s.login.name)
}

func (s *session) checkTicket() bool {
	return s.login.verifier != "" && hmac.Equal(s.computeTicket(), s.router.hello.Ticket)
}

// finishRouterAuthentication sends the Grant, and returns true, if that is all that the connection is for.
func (s *session) finishRouterAuthentication() (isFinished bool) {
	if s.router.hello.Purpose != routerlink.PurposeAuthenticate {
		return false
	}
	hostRules, _ := json.Marshal([]any{s.login.ownHostRules, s.login.policy.HostRules, s.login.policy.Groups, s.login.ruleMethod})
	grant := routerlink.Grant{DefaultsHash: s.login.defaultsHash, HostRulesHash: fmt.Sprintf("%x", sha256.Sum256(hostRules)),
		HasLoginTriggers: s.login.policy.HasLoginTriggers, DefaultIsolation: s.login.policy.DefaultIsolation}
	var err error
	if grant.Defaults, err = s.server.readLoginDefaults(s.login.roleOID); err != nil {
		s.refuseConnection("its store does not answer")
		return true
	}
	grant.IsCurrent, grant.StatedNames = s.login.isCurrent, s.login.listStatedSettings()
	if s.login.hasProvenPassword {
		if grant.Ticket = s.computeTicket(); s.router.hello.HasPrimary && s.router.localPassword == "" {
			grant.Credentials = &s.router.credentials
		}
	}
	s.clientOutput = routerlink.AppendJSON(s.clientOutput, routerlink.TypeGrant, grant)
	return true
}
