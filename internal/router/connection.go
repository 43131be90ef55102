package router

import (
	"container/list"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync/atomic"
	"time"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/rawsocket"
	"slipstream/internal/tcpmonitor"
)

const (
	replicaBufferSize = 32 << 10
	// maxWholeMessageSize bounds the responses that the router reads as a whole, which are all but rows. A report can hold a
	// session's statements.
	maxWholeMessageSize = 64 << 20
	closeTimeout        = 200 * time.Millisecond
)

var processStart = time.Now()

// connection is one connection to a gateway or to the primary. The session that has borrowed it is its only user.
type connection struct {
	replica *replica
	// backend is nil unless it is to the primary. hidesStandby is set on any other one whose clients can write.
	backend      *primaryBackend
	hidesStandby bool
	// socket is the TCP connection under conn. Other goroutines only set its read deadline, or close it.
	socket, conn net.Conn
	reader       pgwire.MessageReader
	key          pgwire.CancelKey
	state        sessionState
	statements   statementCopies
	parameters   parameterSet
	// owner is the session whose requests alone have changed the connection since it got that session's state, or nil.
	owner *session
	// compiledSchemas is that of the latest report.
	compiledSchemas string
	// attachedKey identifies the session of the latest Attach that the gateway has accepted.
	attachedKey pgwire.CancelKey
	// privateState, unless it is nil, belongs to the only session that may use the connection.
	privateState *sessionState
	// outageStaleness is the value of the latest routerlink.TypeOutage.
	outageStaleness time.Duration
	// waitingAt is when the monitor last saw the gateway wait for a snapshot, in nanoseconds since processStart.
	waitingAt atomic.Int64
	// wasIdle is set once the connection has been in the pool.
	wasIdle bool
	// isTainted is set if a cancel request for it may still be under way.
	isTainted bool

	// These are guarded by the mutex of the connectionSet.
	partition  *partition
	releasedAt time.Time
	// isDetached is set once it has lost its slot while it was borrowed.
	isDetached bool
	// idleElement is the connection's element in connectionSet.idle, and nil while it is borrowed or closed.
	idleElement *list.Element
}

// dialReplica sends a startup message with parameters and hello. The end of ctx cancels it.
func (s *server) dialReplica(ctx context.Context, r *replica, parameters map[string]string, hello routerlink.Hello) (*connection, error) {
	if err := s.checkReplicaAddress(r.address); err != nil {
		return nil, err
	}
	socket, err := tcpmonitor.Dial(ctx, "tcp", r.address)
	if err != nil {
		return nil, err
	}
	socket = rawsocket.Wrap(socket)
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	c := &connection{replica: r, socket: socket, conn: socket}
	if s.replicaAuthorities != nil {
		if isAccepted, err := pgwire.RequestTLS(socket); err != nil || !isAccepted {
			return nil, errors.Join(fmt.Errorf("replica %s does not accept TLS", r.address), err, socket.Close())
		}
		config := &tls.Config{RootCAs: s.replicaAuthorities.Load(), ServerName: s.config.ReplicaServerName, MinVersion: tls.VersionTLS13}
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(r.address)
		}
		c.conn = tls.Client(socket, config)
	}
	hello.Token = s.token.Load()
	encodedHello, _ := json.Marshal(hello)
	startup := map[string]string{routerlink.OptionName: string(encodedHello)}
	maps.Copy(startup, parameters)
	if _, err := c.conn.Write(pgwire.EncodeStartup(startup)); err != nil {
		_ = socket.Close()
		return nil, err
	}
	c.reader = pgwire.NewMessageReader(c.conn, 1<<10)
	return c, nil
}

// replicaError is an ErrorResponse of a replica.
type replicaError struct{ message []byte }

func (e *replicaError) getField(fieldType byte) string {
	value, _ := pgwire.FindErrorField(e.message[pgwire.HeaderSize:], fieldType)
	return string(value)
}

func (e *replicaError) Error() string { return e.getField('M') }

// isError reports whether it is not fatal.
func (e *replicaError) isError() bool { return e.getField('V') == "ERROR" }

// convertError returns the form in which the router itself sends err, which is a replica's or one of its own.
func convertError(err error) *pgwire.Error {
	if response, ok := errors.AsType[*replicaError](err); ok {
		return &pgwire.Error{Code: response.getField('C'), Message: response.getField('M'), Hint: response.getField('H')}
	}
	if own, ok := errors.AsType[*pgwire.Error](err); ok {
		return own
	}
	return nil
}

var errOldReplica = errors.New("the replica is of a release without routers")

// readHandshakeMessage returns an ErrorResponse as a *replicaError.
func (c *connection) readHandshakeMessage() ([]byte, error) {
	message, err := c.reader.ReadMessage(maxWholeMessageSize)
	switch {
	case err != nil:
		return nil, err
	case message[0] == 'E':
		return nil, &replicaError{append([]byte(nil), message...)}
	case message[0] == 'v':
		return nil, errOldReplica
	}
	return message, nil
}

// openConnection logs in for the clients of p. It returns the login's notices, and gives up when the replica stops answering.
func (s *server) openConnection(r *replica, p *pool, client pgwire.Peer) (c *connection, notices []byte, err error) {
	ctx, cancel := context.WithTimeout(r.getAnsweringContext(), pgwire.HandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(s.stopped, cancel)()
	if c, err = s.dialReplica(ctx, r, p.parameters,
		p.addDefaults(routerlink.Hello{Purpose: routerlink.PurposeSession, Client: client, Ticket: p.ticket, ReadsCompiledSchemas: true,
			HasPrimary: p.credentials != nil})); err != nil {
		return nil, nil, err
	}
	socket := c.socket
	c.hidesStandby = p.credentials != nil
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if notices, err = c.readLoginResponses(); !stop() {
		err = fmt.Errorf("replica %s has stopped answering", r.address)
	}
	if err != nil {
		_ = socket.Close()
		return nil, nil, err
	}
	c.reader.Resize(replicaBufferSize)
	s.metrics.openedConnections.Inc()
	return c, notices, nil
}

func (c *connection) readLoginResponses() (notices []byte, err error) {
	for {
		message, err := c.readHandshakeMessage()
		if err != nil {
			return nil, err
		}
		fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
		switch message[0] {
		case 'K':
			c.key = pgwire.CancelKey{ProcessID: uint32(fields.ReadInt32()), Secret: string(fields.Rest)}
		case 'S':
			c.noteParameter(message)
		case 'N':
			notices = append(notices, message...)
		case routerlink.TypeReport:
			report := routerlink.ReadReport(&fields)
			if !report.HasSettings {
				return nil, errors.New("the replica could not read the session's settings")
			}
			c.state.apply(&report)
		case 'Z':
			return notices, nil
		}
	}
}

func (c *connection) noteParameter(message []byte) {
	if c.hidesStandby {
		message = hideStandby(message)
	}
	c.parameters = c.parameters.replace(message)
}

// getCancelAddress returns where a cancel request for the connection goes.
func (c *connection) getCancelAddress() (network, address string) {
	if c.backend != nil {
		return c.backend.host.network, c.backend.host.address
	}
	return "tcp", c.replica.address
}

// close does not wait for the replica, which ends the session when it reads the end of the stream.
func (c *connection) close() { _ = c.socket.Close() }
