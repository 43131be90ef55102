package server

import (
	"context"
	"errors"
	"time"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
)

// setupRetryInterval is long, because DDL and other relays can queue behind the lock waits of an attempt.
const setupRetryInterval = 10 * time.Second

// errSetupPending keeps a rolling upgrade from stopping the last relay that can write heartbeats.
var errSetupPending = errors.New("the relay has neither finished its set-up of the primary nor written a heartbeat: the set-up can be waiting for a lock of a session such as pg_dump")

// retrySetup repeats a set-up that has ended with err, for as long as the primary is unavailable or a session such as pg_dump holds a lock.
func retrySetup(ctx context.Context, config Config, err error) {
	const codeLockNotAvailable, codeDeadlockDetected = "55P03", "40P01"
	for err != nil && (primary.IsUnavailable(err) || primary.HasErrorCode(err, codeLockNotAvailable, codeDeadlockDetected)) && notify.Sleep(ctx, setupRetryInterval) {
		if err = primary.RepeatSetup(ctx, config.PrimaryDSN); err != nil && ctx.Err() == nil {
			config.Logger.Warn("cannot repeat the set-up of the primary", "error", err)
		}
	}
}
