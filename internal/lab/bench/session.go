package bench

import (
	"context"
	"net/netip"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
)

const (
	// readTimeout ends a read from a replica that has stopped answering.
	readTimeout       = 5 * time.Minute
	reconnectInterval = 50 * time.Millisecond
)

// session is a client connection that is opened on demand and again after it breaks.
type session struct {
	dsn string
	// source is the local address, or zero for any.
	source netip.Addr
	// setUpSQL runs on each new connection.
	setUpSQL string
	conn     *pgx.Conn
}

func (s *session) connect(ctx context.Context) error {
	if s.conn != nil && !s.conn.IsClosed() {
		return nil
	}
	conn, err := workload.ConnectFrom(ctx, s.dsn, s.source)
	if err == nil && s.setUpSQL != "" {
		if _, err = conn.Exec(ctx, s.setUpSQL); err != nil {
			_ = conn.Close(ctx)
		}
	}
	if err != nil {
		notify.Sleep(ctx, reconnectInterval)
		return err
	}
	s.conn = conn
	return nil
}

// read calls query with an open connection and returns the time that the query took.
func (s *session) read(ctx context.Context, query func(context.Context, *pgx.Conn) error) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := s.connect(ctx); err != nil {
		return 0, err
	}
	startTime := time.Now()
	err := query(ctx, s.conn)
	return time.Since(startTime), err
}

func (s *session) close() {
	if s.conn != nil {
		_ = s.conn.Close(context.Background())
		<-s.conn.PgConn().CleanupDone()
	}
}
