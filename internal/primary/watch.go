package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/notify"
)

const (
	watchInterval = 500 * time.Millisecond
	// shutdownCheckCount is for how many intervals a client may drain the stream during a shutdown.
	shutdownCheckCount = 10
)

// Watch returns an error when an open replication connection has begun to harm the primary, or
// when ctx ends. A source runs it beside its connection, and disconnects when it returns:
//
//   - A reload made synchronous_standby_names select the relay (ErrSynchronousStandby).
//   - The primary is shutting down. Its walsender waits for as long as the client sends status
//     updates without reading, which a client does while its sink blocks.
//
// It also moves the slot to the result of getFlushed, unless that is zero. The primary would take that update for the
// acknowledgment of a synchronous standby, so each position is read before a check of the setting, and sent right after it.
// A reload can still precede its arrival, so a position also waits for the commits that await a standby: see commitGate.
func (f *Feedback) Watch(ctx context.Context, dsn string, getFlushed func() change.Position) error {
	session := NewSession(dsn)
	defer session.Close()
	refusalCount := 0
	var gate commitGate
	return notify.RepeatPeriodically(ctx, watchInterval, func() error {
		flushed := getFlushed()
		err := session.Run(ctx, DefaultConnectTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
			if flushed, err = gate.admitPosition(ctx, conn, flushed); err != nil {
				return err
			}
			return checkSynchronousStandby(ctx, conn.PgConn())
		})
		if err == nil && flushed != 0 {
			f.confirmPosition(flushed)
		}
		switch {
		case errors.Is(err, ErrSynchronousStandby):
			return err
		case HasErrorCode(err, pgerrcode.CannotConnectNow):
			if refusalCount++; refusalCount == shutdownCheckCount {
				return fmt.Errorf("the primary is shutting down: %w", err)
			}
		default:
			refusalCount = 0
		}
		return nil
	})
}
