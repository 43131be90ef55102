package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
)

const (
	watchInterval = time.Second
	// shutdownCheckCount is for how many intervals a client may drain the stream during a shutdown.
	shutdownCheckCount = 5
)

// Watch returns an error when an open replication connection has begun to harm the primary, or
// when ctx ends. A source runs it beside its connection, and disconnects when it returns:
//
//   - A reload made synchronous_standby_names select the relay (ErrSynchronousStandby).
//   - The primary is shutting down. Its walsender waits for as long as the client sends status
//     updates without reading, which a client does while its sink blocks.
func Watch(ctx context.Context, dsn string) error {
	session := NewSession(dsn)
	defer session.Close()
	refusalCount := 0
	return notify.RepeatPeriodically(ctx, watchInterval, func() error {
		err := session.Run(ctx, defaultConnectTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			return checkSynchronousStandby(ctx, conn.PgConn())
		})
		switch {
		case errors.Is(err, ErrSynchronousStandby):
			return err
		case HasErrorCode(err, codeCannotConnectNow):
			if refusalCount++; refusalCount == shutdownCheckCount {
				return fmt.Errorf("the primary is shutting down: %w", err)
			}
		default:
			refusalCount = 0
		}
		return nil
	})
}
