package primary

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// slipstream.refresh_server_configuration raises codeReconnect to ask a session with canReconnectSetting for a new connection.
const canReconnectSetting, codeReconnect = "slipstream.can_reconnect", "SS002"

// Session is an ordinary connection to the primary that is opened on demand and replaced when it
// breaks. It is not safe for concurrent use.
type Session struct {
	connect func(context.Context) (*pgx.Conn, error)
	conn    *pgx.Conn
}

// NewSession returns a Session that has not connected yet.
func NewSession(dsn string) *Session { return newSession(dsn, nil) }

// newSession applies settings to each connection, in addition to those of Connect.
func newSession(dsn string, settings map[string]string) *Session {
	return &Session{connect: func(ctx context.Context) (*pgx.Conn, error) {
		config, err := ParseDSN(dsn)
		if err != nil {
			return nil, err
		}
		maps.Copy(config.RuntimeParams, settings)
		return ConnectConfig(ctx, config)
	}}
}

// NewHostSession returns a Session on one host, which may be a standby.
func NewHostSession(h Host) *Session {
	h.Config.ValidateConnect = disableEncodingConversion
	return &Session{connect: func(ctx context.Context) (*pgx.Conn, error) { return connectHost(ctx, h.Config) }}
}

// NewPeriodicSession is NewSession for statements that are repeated often and use several of Slipstream's tables. It plans each
// of them once. Its lock waits end before deadlock_timeout, so a restore that drops those tables is not the victim of a deadlock.
func NewPeriodicSession(dsn string) *Session {
	return newSession(dsn, map[string]string{"lock_timeout": "500ms", "plan_cache_mode": "force_generic_plan", "jit": "off", canReconnectSetting: "on"})
}

// Run calls query with a connection and a context that expires after timeout. If an existing
// connection turns out to be broken, Run repeats query on a new one, so query must be idempotent.
func (s *Session) Run(ctx context.Context, timeout time.Duration, query func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if s.conn != nil && isOnFormerPrimary(s.conn.PgConn()) {
		s.Close()
	}
	if s.conn != nil {
		err := query(ctx, s.conn)
		if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == codeReconnect {
			if err = s.reconnect(ctx); err == nil {
				err = query(ctx, s.conn)
			}
		}
		if !s.conn.IsClosed() {
			// The hooks of an extension that was dropped can fail every further statement of a backend that has loaded them.
			if HasErrorCode(err, pgerrcode.InternalError, pgerrcode.InvalidSchemaName, pgerrcode.UndefinedTable) {
				if conn, connectErr := s.connect(ctx); connectErr == nil {
					s.Close()
					s.conn = conn
				}
			}
			return err
		}
		s.conn = nil
	}
	conn, err := s.connect(ctx)
	if err != nil {
		return err
	}
	s.conn = conn
	return query(ctx, conn)
}

// reconnect keeps the present connection if the primary accepts no new one.
func (s *Session) reconnect(ctx context.Context) error {
	conn, err := s.connect(ctx)
	if err != nil {
		return s.conn.PgConn().Exec(ctx, "SET "+canReconnectSetting+" = off").Close()
	}
	s.Close()
	s.conn = conn
	return nil
}

// Close closes the connection, if there is one.
func (s *Session) Close() {
	if s.conn != nil {
		Close(s.conn)
		s.conn = nil
	}
}
