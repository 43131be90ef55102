package router

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net"
	"runtime/debug"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

func (s *server) serveClient(socket net.Conn) {
	client := &session{server: s, socket: socket, client: socket, routing: routing.NewSession()}
	// A session whose request is on the primary needs a moment to tell its client that the outcome is unknown.
	defer context.AfterFunc(s.stopped, func() { time.AfterFunc(2*closeTimeout, func() { _ = socket.Close() }) })()
	// The handshakes of TLS need a large stack, which an idle session should not keep.
	loginResult := make(chan error)
	go func() { loginResult <- s.recoverFromPanic(client.logIn) }()
	err := <-loginResult
	if err == nil {
		err = s.recoverFromPanic(client.relayRequests)
	}
	if s.recoverFromPanic(func() error { client.close(err); return nil }) != nil {
		_ = socket.Close()
	}
}

// recoverFromPanic keeps one client's input from ending the router.
func (s *server) recoverFromPanic(run func() error) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			s.config.Logger.Error("a router session panicked", "panic", recovered, "stack", string(debug.Stack()))
			err = pgwire.NewError(pgerrcode.InternalError, "internal error in the router")
		}
	}()
	return run()
}

var errCancelRequest = errors.New("the connection has carried a cancel request")

// logIn lets a replica authenticate the client, and then opens a connection for it, so that the replica applies every check of a login.
func (s *session) logIn() error {
	server := s.server
	_ = s.socket.SetDeadline(time.Now().Add(pgwire.HandshakeTimeout))
	startup, err := pgwire.ReadStartup(s.socket, server.certificate)
	if s.client = startup.Conn; err != nil {
		return err
	}
	if startup.Cancel != nil {
		server.cancelRequest(*startup.Cancel)
		return errCancelRequest
	}
	s.peer, s.isCounted = startup.GetPeer(), true
	switch clientCount := server.clientCount.Add(1); {
	case clientCount > int64(server.config.MaxClients):
		server.metrics.refusedClients.Inc()
		return pgwire.NewError(pgerrcode.TooManyConnections, pgwire.TooManyClients+": the router's limit is %d", server.config.MaxClients)
	case server.certificate != nil && !s.peer.UsesTLS() && !s.peer.Address.IsLoopback():
		return pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "the router requires TLS for clients on other hosts")
	}
	if negotiation := startup.AppendNegotiation(nil); len(negotiation) > 0 {
		if _, err := s.client.Write(negotiation); err != nil {
			return err
		}
	}
	grant, err := s.authenticate(startup.Parameters)
	if err != nil {
		return err
	}
	s.pool, s.peer.ChannelBinding = server.joinPool(newPool(startup.Parameters, s.peer, grant)), nil
	if grant.Credentials != nil && server.primary != nil {
		s.primary, s.routing.Primary = server.primary.newSession(startup.Parameters["user"]), &server.primary.access
		s.primary.hasCurrentLogin = grant.IsCurrent
		s.primary.loginIsolation = getLoginIsolation(startup.Parameters, grant)
	}
	s.routing.BeginRequest()
	output := pgwire.AppendMessage(nil, 'R', pgwire.EncodeUint32(pgwire.AuthenticationOK))
	notices, err := s.acquireConnection(nil)
	if err != nil {
		return err
	}
	c := s.connection
	if s.state.setSettings(c.state.settings); s.primary != nil {
		s.primary.loginSettings = c.state.settings.Value()
	}
	s.routing.NoteReport(&routerlink.Report{HasSettings: true, MaxStaleness: c.state.maxStaleness}, time.Now())
	s.parameters, c.owner = c.parameters, s
	s.releaseConnection(time.Now())
	s.roleName = truncateName(startup.Parameters["user"])
	server.addSession(s)
	output = s.parameters.appendChanges(append(output, notices...), parameterSet{})
	if server.config.OutageStaleness > 0 {
		output = appendOutageParameter(output, 0)
	}
	output = pgwire.AppendMessage(output, 'K', pgwire.EncodeUint32(s.cancelKey.ProcessID), s.cancelKey.Secret)
	if _, err := s.client.Write(pgwire.AppendMessage(output, 'Z', "I")); err != nil {
		return err
	}
	s.reader = pgwire.NewMessageReader(s.client, clientBufferSize)
	return s.socket.SetDeadline(time.Time{})
}

// authenticate relays the password exchange. Another replica can take over at any step.
func (s *session) authenticate(parameters map[string]string) (routerlink.Grant, error) {
	ctx, cancel := context.WithTimeout(s.server.stopped, pgwire.HandshakeTimeout)
	defer cancel()
	if s.server.authentications.Acquire(ctx, 1) != nil {
		return routerlink.Grant{}, pgwire.NewError(pgerrcode.TooManyConnections, "the router has %d logins in progress", maxAuthentications)
	}
	defer s.server.authentications.Release(1)
	exchange := passwordExchange{client: s.client,
		hello: routerlink.Hello{Purpose: routerlink.PurposeAuthenticate, Client: s.peer, HasPrimary: s.server.primary != nil,
			Nonce: make([]byte, routerlink.NonceSize)}}
	_, _ = rand.Read(exchange.hello.Nonce)
	var lastErr error
	for deadline := time.Now().Add(s.server.config.ConnectTimeout); ctx.Err() == nil; {
		r, err := s.chooseReplica(deadline, lastErr)
		if err != nil {
			return routerlink.Grant{}, err
		}
		grant, err := s.server.relayPasswordExchange(ctx, r, parameters, &exchange)
		if err == nil || exchange.hasClientFailed || isLoginRefusal(err) {
			return grant, err
		}
		lastErr = err
		s.routing.Exclude(r.id)
	}
	return routerlink.Grant{}, s.explainUnavailability(lastErr)
}

// isLoginRefusal reports whether err is a decision about the client, and not a fault or the load of one replica.
func isLoginRefusal(err error) bool {
	refusal := convertError(err)
	return refusal != nil && refusal.Code != pgerrcode.TooManyConnections && !isConnectionLoss(refusal.Code)
}

// passwordExchange records a client's authentication, so that it can be repeated.
type passwordExchange struct {
	client net.Conn
	hello  routerlink.Hello
	// challenges are the messages that the client has received. Each has an element of responses, which is nil if none was due.
	challenges, responses [][]byte
	hasClientFailed       bool
}

// getResponse returns the client's response to the challenge with the given index.
func (e *passwordExchange) getResponse(index int, challenge []byte) (response []byte, err error) {
	if index < len(e.challenges) {
		if !bytes.Equal(challenge, e.challenges[index]) {
			return nil, errors.New("the replica that began the authentication has failed, and another one asks for a different proof")
		}
		return e.responses[index], nil
	}
	fields := pgwire.FieldReader{Rest: challenge[pgwire.HeaderSize:]}
	if _, err = e.client.Write(challenge); err == nil && challenge[0] == 'R' && fields.ReadInt32() != pgwire.AuthenticationSASLFinal {
		response, err = pgwire.ReadPasswordResponse(e.client)
		response = pgwire.AppendMessage(nil, 'p', string(response))
	}
	e.challenges, e.responses, e.hasClientFailed = append(e.challenges, bytes.Clone(challenge)), append(e.responses, response), err != nil
	return response, err
}

// relayPasswordExchange gives up when the replica stops answering.
func (s *server) relayPasswordExchange(ctx context.Context, r *replica, parameters map[string]string,
	e *passwordExchange) (routerlink.Grant, error) {
	var grant routerlink.Grant
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.getAnsweringContext(), cancel)()
	c, err := s.dialReplica(ctx, r, parameters, e.hello)
	if err != nil {
		return grant, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	for index := 0; ; index++ {
		message, err := c.readHandshakeMessage()
		switch {
		case err != nil:
			return grant, err
		case message[0] == routerlink.TypeGrant && index < len(e.challenges):
			return grant, errors.New("the replica that began the authentication has failed, and another one asks for no password")
		case message[0] == routerlink.TypeGrant:
			err := json.Unmarshal(message[pgwire.HeaderSize:], &grant)
			return grant, err
		}
		response, err := e.getResponse(index, message)
		if err != nil {
			return grant, err
		}
		_, _ = c.conn.Write(response) // A failed write shows as a failed read.
	}
}
