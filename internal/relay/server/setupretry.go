package server

import (
	"context"
	"errors"
	"time"

	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/primary/setup"
)

// setupRetryInterval is long, because DDL and other relays can queue behind the lock waits of an attempt.
const setupRetryInterval = 10 * time.Second

// errSetupPending keeps a rolling upgrade from stopping the last relay that can write heartbeats.
var errSetupPending = errors.New("the relay has neither finished its set-up of the primary nor written a heartbeat: its log has the reason, which can be a lock of a session such as pg_dump")

// retrySetup repeats a set-up that has ended with err, until it succeeds.
func retrySetup(ctx context.Context, config Config, err error) {
	for err != nil && notify.Sleep(ctx, setupRetryInterval) {
		if err = setup.RepeatSetup(ctx, config.PrimaryDSN); err != nil && ctx.Err() == nil {
			config.Logger.Warn("cannot repeat the set-up of the primary", "error", err)
		}
	}
}

// completeSetup repeats primary.CompleteSetup until it succeeds. Heartbeats do not depend on it.
func completeSetup(ctx context.Context, config Config) {
	var failures errorlog.Limiter
	for {
		err := setup.CompleteSetup(ctx, config.PrimaryDSN)
		if err == nil || !notify.Sleep(ctx, setupRetryInterval) {
			return
		}
		failures.Warn(config.Logger, "cannot complete the set-up of the primary", err)
	}
}
