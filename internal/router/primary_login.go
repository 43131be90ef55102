package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"strconv"
	"time"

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
		if c.close(); errors.Is(err, errStandby) {
			return nil, err
		}
		if !isServerRefusal(failure) {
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
	if maps.Copy(parameters, s.pool.parameters); s.primary.defaultOptions != "" {
		parameters["options"] = s.primary.defaultOptions + parameters["options"]
	}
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
		return errStandby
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
	if err := s.server.fleet.admitPrimary(c.backend.host.address, s.server.primary.isOnlyCandidate(c.backend.host.address), run); err != nil {
		return err
	}
	if config := &s.server.config; config.PrimaryPoolSize == 0 {
		c.replica.connections.setLimit(max(maxConnections/defaultPoolShare, config.FallbackLimit+1))
	}
	return nil
}
