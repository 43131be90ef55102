package primary

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// disableTransactionTimeoutSQL is not in sessionSettings, because versions before 17 lack the setting.
	disableTransactionTimeoutSQL = "SELECT pg_catalog.set_config('transaction_timeout', '0', false) WHERE pg_catalog.current_setting('transaction_timeout', true) IS NOT NULL"
	codeTransactionTimeout       = "25P04"
	// plainAttemptCount keeps one stall of the primary from giving a session startup parameters.
	plainAttemptCount = 2
)

// sessionTimeouts are those of sessionSettings.
var sessionTimeouts = []string{"statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout", "idle_session_timeout"}

// connectWithoutTimeouts opens a connection that runs statements and disables transaction_timeout before its validation. If the timeouts of the database or
// the role are too short for that, it disables them with startup parameters. Those hide the server's own values, which slipstream.read_server_settings reads.
func connectWithoutTimeouts[Conn any](ctx context.Context, config *pgx.ConnConfig, statements string, connect func(context.Context, *pgx.ConnConfig) (Conn, error)) (Conn, error) {
	config = config.Copy()
	validate := config.ValidateConnect
	var isInterrupted, hasTransactionTimeout bool
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		err := checkDirectConnection(ctx, conn)
		if errors.Is(err, ErrPooler) {
			return err
		} else if err == nil {
			err = conn.Exec(ctx, statements+disableTransactionTimeoutSQL).Close()
		}
		if err != nil {
			// The message of a timeout that ends the session can get lost, so this takes any failure for one.
			isInterrupted, hasTransactionTimeout = ctx.Err() == nil, GetMajorVersion(conn) >= 17
			return err
		} else if validate == nil {
			return nil
		}
		return validate(ctx, conn)
	}
	for attempt := 1; ; attempt++ {
		isInterrupted = false
		conn, err := connect(ctx, config)
		if HasErrorCode(err, codeTransactionTimeout) { // It can also end the startup.
			isInterrupted, hasTransactionTimeout = true, true
		}
		if err == nil || !isInterrupted || attempt > plainAttemptCount {
			return conn, err
		} else if attempt < plainAttemptCount {
			continue
		}
		for _, name := range sessionTimeouts {
			config.RuntimeParams[name] = cmp.Or(config.RuntimeParams[name], "0")
		}
		if hasTransactionTimeout {
			config.RuntimeParams["transaction_timeout"] = "0"
		}
	}
}

// ConnectLogical opens the logical replication connection that config describes.
func ConnectLogical(ctx context.Context, config *pgx.ConnConfig) (*pgconn.PgConn, error) {
	return connectWithoutTimeouts(ctx, config, "", connectPgConn)
}

func connectPgConn(ctx context.Context, config *pgx.ConnConfig) (*pgconn.PgConn, error) {
	return pgconn.ConnectConfig(ctx, config.Config.Copy()) // FollowPassword writes to it.
}
