package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/hba"
	"slipstream/internal/pgwire"
)

// hostLookupTimeout bounds the DNS lookups for the rules that name a host.
const hostLookupTimeout = 10 * time.Second

// loginPolicy is the result of the store's function slipstream.get_login_policy.
type loginPolicy struct {
	// HostRules is nil if the primary's pg_hba.conf does not apply to the role.
	HostRules *struct {
		Rules []hba.Rule
		// Failure says why the rules are unknown.
		Failure string
	}
	// ConnectionLimit is the database's, or nil if it has none.
	ConnectionLimit *int64
	// RefusesConnections is set if the database has ALLOW_CONNECTIONS false.
	RefusesConnections bool
	// DefaultIsolation is the role's default_transaction_isolation on the primary, or empty for the built-in one.
	DefaultIsolation string
	// MajorVersion is the primary's, or zero if it is unknown.
	MajorVersion int
	// IsSuperuser is set if the role is one on the primary.
	IsSuperuser bool
	// MockSaltKey derives the SCRAM salts of unknown roles. It is empty until a relay has been upgraded.
	MockSaltKey string
	// Groups is hba.Client.Groups.
	Groups []string
	// HasLoginTriggers is set if the store has the function slipstream.fire_login_triggers.
	HasLoginTriggers bool
	Warnings         []string
}

// rejectedSetting is a setting of the primary that the store cannot take.
type rejectedSetting struct{ Name, Reason string }

// selectMethod returns the method of the host rule for a client at address, or why it may not log in. It uses the rules of the session's login.
func (s *session) selectMethod(database string, address net.IP) (hba.Method, *pgwire.Error) {
	const hint = "A replica applies the primary's pg_hba.conf, unless it is started with --hba-file."
	var rules []hba.Rule
	isOwnFile := s.server.hostRules != nil
	switch primary := s.login.policy.HostRules; {
	case isOwnFile:
		rules = s.login.ownHostRules
	case primary == nil:
		return hba.MethodMD5, nil
	case primary.Failure != "":
		return "", &pgwire.Error{Code: pgerrcode.InvalidAuthorizationSpecification, Message: "the primary's pg_hba.conf is unknown, because " + primary.Failure, Hint: hint}
	default:
		rules = primary.Rules
	}

	client := hba.Client{Database: database, User: s.login.name, Groups: s.login.policy.Groups, Address: address, UsesTLS: s.login.peer.UsesTLS()}
	encryption := "no encryption"
	if client.UsesTLS {
		encryption = "SSL encryption"
	}
	ctx, cancel := context.WithTimeout(context.Background(), hostLookupTimeout)
	defer cancel()
	var refusal string
	switch rule, err := hba.FindRule(ctx, rules, client); {
	case err != nil:
		refusal = fmt.Sprintf("cannot evaluate pg_hba.conf (%v)", err)
	case rule == nil:
		refusal = "no pg_hba.conf entry"
	case rule.Method == hba.MethodReject:
		refusal = "pg_hba.conf rejects connection"
	case !rule.Method.IsSupported():
		refusal = fmt.Sprintf("a replica cannot perform the %s authentication that line %d of pg_hba.conf requires", rule.Method, rule.LineNumber)
	case rule.NeedsCertificate:
		refusal = fmt.Sprintf("a replica cannot verify the client certificate that line %d of pg_hba.conf requires", rule.LineNumber)
	default:
		return rule.Method, nil
	}
	return "", &pgwire.Error{Code: pgerrcode.InvalidAuthorizationSpecification,
		Message: fmt.Sprintf("%s for host %q, user %q, database %q, %s", refusal, client.Address, client.User, database, encryption), Hint: hint}
}

// checkSettings returns an error if the session would have had one of the rejected settings.
func (l *login) checkSettings(rejected []rejectedSetting) *pgwire.Error {
	for _, setting := range rejected {
		if !slices.Contains(l.listStatedSettings(), setting.Name) {
			return &pgwire.Error{Code: pgerrcode.InvalidParameterValue, Message: setting.Reason, Hint: fmt.Sprintf(
				"Set %s in the connection, or restart the replica with --store-setting %[1]s=VALUE or after installing what the value needs.", setting.Name)}
		}
	}
	return nil
}

// checkAdmission applies the limits to an authenticated client. sessionCount includes its session.
func (s *session) checkAdmission(sessionCount int64) bool {
	limit := s.server.config.MaxConnections
	if s.login.policy.IsSuperuser {
		limit += ReservedConnections
	}
	if sessionCount > int64(limit) {
		s.abort(pgwire.NewError(pgerrcode.TooManyConnections, pgwire.TooManyClients+": the replica's limit is %d", limit))
	} else if s.login.policy.RefusesConnections {
		s.abort(pgwire.NewError(pgerrcode.ObjectNotInPrerequisiteState, "database %q is not currently accepting connections", s.login.store.Database))
	} else if limit := s.login.policy.ConnectionLimit; limit != nil && sessionCount > *limit && !s.login.policy.IsSuperuser {
		// The store would count the sessions of apply too, and would not exempt the primary's superusers.
		s.abort(pgwire.NewError(pgerrcode.TooManyConnections, "too many connections for database %q", s.login.store.Database))
	} else if refusal := s.login.checkSettings(s.login.rejectedSettings); refusal != nil {
		s.abort(refusal)
	}
	return s.fatalError == nil
}

// explainRoleError returns the reason if the store's error denies a superuser of the primary a change of its role, and else nil.
func (l *login) explainRoleError(errorBody []byte) *pgwire.Error {
	message, _ := pgwire.FindErrorField(errorBody, 'M')
	if !l.policy.IsSuperuser || !bytes.HasPrefix(message, []byte("permission denied to set role")) &&
		!bytes.HasPrefix(message, []byte("permission denied to set session authorization")) {
		return nil
	}
	return &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState, Message: fmt.Sprintf("%s: %q is no superuser on a replica", message, l.name),
		Hint: "It can use SET ROLE for the primary's roles, unless it has a member that is no superuser."}
}
