package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/rawsocket"
)

// The walsender of a closed connection counts against max_wal_senders until it has exited.
const (
	walSenderRetryInterval = 100 * time.Millisecond
	maxWALSenderAttempts   = 10
)

func (s *physicalSource) connectWALSender(ctx context.Context) (*pgconn.PgConn, error) {
	for attemptCount := 1; ; attemptCount++ {
		conn, err := primary.Transport{Wrap: rawsocket.Wrap}.ConnectReplication(ctx, s.config.PrimaryDSN, false)
		if !primary.IsConnectionLimit(err) || attemptCount == maxWALSenderAttempts || !notify.Sleep(ctx, walSenderRetryInterval) {
			return conn, err
		}
	}
}

// runDisconnected closes the connection of live, which has not started, so that run can use its walsender. It then connects
// live again. What run has checked holds only for the same running server, which an ordinary connection proves by surviving.
func (s *physicalSource) runDisconnected(ctx context.Context, live *stream, run func() error) error {
	sqlConn, err := primary.Connect(ctx, s.config.PrimaryDSN)
	if err != nil {
		return err
	}
	defer primary.Close(sqlConn)
	checkServer := func() error {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		lineage, err := primary.ReadHistory(ctx, live.conn)
		if err == nil && lineage.History != live.lineage.History {
			return fmt.Errorf("the primary's history has changed from %v to %v", live.lineage.History, lineage.History)
		}
		return errors.Join(err, sqlConn.Ping(ctx))
	}
	if err := checkServer(); err != nil {
		return err
	}
	live.close()
	if err := run(); err != nil {
		return err
	}
	conn, err := s.connectWALSender(ctx)
	if err != nil {
		return err
	}
	live.conn = conn
	return checkServer()
}
