package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/postgres"
	"slipstream/internal/store/checkpoint"
	"slipstream/internal/store/inspector"
	"slipstream/internal/watchdog"
)

// flushIdleTimeout lets apply's watchdog, which saves the work of large transactions, act first if both wait for one process.
const flushIdleTimeout = watchdog.StallTimeout + time.Second

func (n *node) newWatchdogConfig() watchdog.Config {
	return watchdog.Config{Inspector: inspector.New(n.server), Counters: &n.counters.Watchdog, Logger: n.logger}
}

// runGuarded calls run, and kills the store if this or any nested watchdog finds that one of its processes hangs.
func (n *node) runGuarded(ctx context.Context, run func(context.Context) error) error {
	config := n.newWatchdogConfig()
	config.Recovery = checkpointRecovery{n}
	killStore := sync.OnceFunc(func() { n.killStore(watchdog.ErrHung) })
	err := watchdog.GuardProcesses(ctx, config, killStore, run)
	if errors.Is(err, watchdog.ErrHung) {
		killStore()
	}
	return err
}

func (n *node) killStore(cause error) {
	n.withdraw(admin.ReplicaStarting, cause.Error())
	n.server.Kill()
}

// startServer repeats a start that stalls, which says nothing about the data or the settings.
// The timeout doubles, so that a wait which the kernel does not report as disk I/O cannot prevent the start for good.
func (n *node) startServer(ctx context.Context, server *postgres.Server) error {
	if server == n.server {
		n.sizeStore()
	}
	config, processes := n.newWatchdogConfig(), inspector.New(server)
	config.Inspector = processes
	request := watchdog.Request{Description: "start the server", ListProcesses: processes.ListStartProcesses, IdleTimeout: watchdog.StallTimeout}
	for ; ; request.IdleTimeout *= 2 {
		if err := watchdog.GuardRequest(ctx, config, request, server.Start); !errors.Is(err, watchdog.ErrStalled) || ctx.Err() != nil {
			return err
		}
	}
}

// guardFlush returns watchdog.ErrHung if a flush on conn stalls, because no other session of the replica locks its rows.
func (n *node) guardFlush(ctx context.Context, conn *pgx.Conn, flush func(context.Context) error) error {
	err := watchdog.GuardRequest(ctx, n.newWatchdogConfig(), watchdog.Request{
		Description: "flush commits", IdleTimeout: flushIdleTimeout,
		ListProcesses: func() []watchdog.ProcessID { return []watchdog.ProcessID{watchdog.ProcessID(conn.PgConn().PID())} },
	}, flush)
	if errors.Is(err, watchdog.ErrStalled) {
		return fmt.Errorf("%w: process %d has not completed a flush within %s", watchdog.ErrHung, conn.PgConn().PID(), flushIdleTimeout)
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
