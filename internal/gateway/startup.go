package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// authenticate runs the handshake up to the check of the password. The end of ctx cancels it.
func (s *session) authenticate(ctx context.Context) bool {
	_ = s.socket.SetDeadline(time.Now().Add(pgwire.HandshakeTimeout))
	defer context.AfterFunc(ctx, func() { _ = s.socket.SetReadDeadline(s.acceptedAt.Add(newSessionGraceTime)) })()
	parameters := s.readStartupParameters(ctx)
	if parameters == nil {
		return false
	}
	// The store would truncate a longer name, after the host rules had been applied to all of it.
	name := parameters["user"][:min(len(parameters["user"]), pgwire.MaxNameSize)]
	database := cmp.Or(parameters["database"], name)
	store, err := s.server.config.Store()
	status := s.server.config.Publisher.GetStatus()
	switch {
	case name == "":
		s.abort(pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "no PostgreSQL user name specified in startup packet"))
	case s.server.certificate != nil && !s.login.peer.UsesTLS() && !s.login.peer.Address.IsLoopback():
		s.abort(pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "the replica requires TLS for clients on other hosts"))
	case !isAbsentOrFalse(parameters["replication"]):
		s.abort(pgwire.NewError(pgerrcode.FeatureNotSupported, "a replica does not accept replication connections"))
	case err != nil:
		s.refuseConnection(err.Error())
	case !status.Published:
		s.refuseConnection(status.Reason)
	default:
		if err = s.lookUpRole(ctx, name); err != nil {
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
	return s.fatalError == nil && !s.finishRouterAuthentication()
}

// isAbsentOrFalse reads a boolean as PostgreSQL does, which accepts any unique prefix.
func isAbsentOrFalse(value string) bool {
	lowered := statement.LowerASCII(value)
	return strings.HasPrefix("false", lowered) || strings.HasPrefix("no", lowered) || slices.Contains([]string{"of", "off", "0"}, lowered)
}

func (s *session) refuseConnection(reason string) {
	s.abort(pgwire.NewError(pgerrcode.CannotConnectNow, "the replica is not accepting connections: %s", reason))
}

// readStartupParameters also serves cancel requests, a router's monitor and Config.ProtocolHandlers. It returns nil if no session follows.
func (s *session) readStartupParameters(ctx context.Context) map[string]string {
	startup, err := pgwire.ReadStartup(s.socket, s.server.certificate)
	if s.client = startup.Conn; !s.checkHandshake(err) {
		return nil
	}
	if startup.Cancel != nil {
		s.server.cancelStatement(startup.Cancel.ProcessID, []byte(startup.Cancel.Secret))
		return nil
	}
	if s.login.peer = startup.GetPeer(); s.runProtocolHandler(ctx, startup) || !s.acceptRouter(startup) {
		return nil
	}
	s.clientOutput = startup.AppendNegotiation(s.clientOutput)
	return startup.Parameters
}

// checkHandshake ends the session if err is not nil.
func (s *session) checkHandshake(err error) bool {
	if err != nil {
		_, isProtocolError := errors.AsType[*pgwire.Error](err)
		s.isClientOutputClosed = !isProtocolError
		s.abort(convertError(err))
	}
	return err == nil
}
