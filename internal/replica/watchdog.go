package replica

import (
	"context"
	"errors"
	"sync"

	"slipstream/internal/admin"
	"slipstream/internal/store/checkpoint"
	"slipstream/internal/store/inspector"
	"slipstream/internal/watchdog"
)

func (n *node) newWatchdogConfig() watchdog.Config {
	return watchdog.Config{Inspector: inspector.New(n.server), Counters: &n.counters.Watchdog, Logger: n.logger}
}

// runGuarded calls run, and kills the store if this or any nested watchdog finds that one of its processes hangs.
func (n *node) runGuarded(ctx context.Context, run func(context.Context) error) error {
	config := n.newWatchdogConfig()
	config.Recovery = checkpointRecovery{n}
	killStore := sync.OnceFunc(func() {
		n.withdraw(admin.ReplicaStarting, watchdog.ErrHung.Error())
		n.server.Kill()
	})
	err := watchdog.GuardProcesses(ctx, config, killStore, run)
	if errors.Is(err, watchdog.ErrHung) {
		killStore()
	}
	return err
}

// closeStore shuts the store down, after ctx has ended.
func (n *node) closeStore(ctx context.Context) {
	_ = n.runGuarded(context.WithoutCancel(ctx), func(ctx context.Context) error { // The watchdog logs a hang.
		n.server.Shutdown(ctx)
		return nil
	})
	if err := errors.Join(n.server.Close(), n.medium.Close()); err != nil {
		n.logger.Warn("could not close the store", "error", err)
	}
}

// checkpointRecovery is the watchdog.Recovery for a hang that does not block apply, which continues until the restart.
type checkpointRecovery struct{ *node }

func (r checkpointRecovery) RunCheckpoint(ctx context.Context) error {
	conn, err := r.connectDatabase(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return checkpoint.RunBeforeRestart(ctx, conn)
}

func (checkpointRecovery) SetPaused(bool) {}
func (checkpointRecovery) SaveWork()      {}
