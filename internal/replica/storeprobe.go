package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/notify"
	"slipstream/internal/store"
	"slipstream/internal/watchdog"
)

const (
	probePeriod       = time.Second
	probeLoginTimeout = 5 * time.Second
	// maxProbeFailures is the number of consecutive failures from which the store counts as refusing connections.
	maxProbeFailures = 3
)

// probeConnections keeps opening connections to the running store, because apply does not, and so stays fresh while every
// client is refused. It also runs a sleepMonitor. It returns nil when ctx ends, or an error that wraps watchdog.ErrStalled if the store has to restart.
func (n *node) probeConnections(ctx context.Context) error {
	defer n.setConnectionError(nil)
	sleeps := sleepMonitor{node: n}
	for failureCount := 0; notify.Sleep(ctx, probePeriod); {
		if err := sleeps.checkProcesses(); err != nil {
			return err
		}
		err := n.probePostmaster(ctx)
		if errors.Is(err, watchdog.ErrStalled) {
			return err
		} else if err == nil {
			err = n.probeLogin(ctx)
		}
		switch failureCount++; {
		case err == nil || ctx.Err() != nil:
			failureCount = 0
			n.setConnectionError(nil)
		case failureCount < maxProbeFailures:
		case needsStoreRestart(err):
			// The text hides the SQLSTATE: only a failure that outlasts the restart is evidence of damage.
			return fmt.Errorf("%w: the store refuses new connections: %s", watchdog.ErrStalled, err.Error())
		default:
			n.setConnectionError(fmt.Errorf("the store refuses new connections: %w", err))
		}
	}
	return nil
}

// probePostmaster waits for the response to an SSLRequest, which needs a new process, but no lock and no connection slot.
func (n *node) probePostmaster(ctx context.Context) error {
	request := watchdog.Request{
		Description: "accept a connection", IdleTimeout: watchdog.StallTimeout,
		ListProcesses: func() []watchdog.ProcessID { return []watchdog.ProcessID{watchdog.ProcessID(n.server.PID())} },
	}
	return watchdog.GuardRequest(ctx, n.newWatchdogConfig(), request, func(ctx context.Context) error {
		var dialer net.Dialer
		conn, err := dialer.DialContext(ctx, "unix", n.server.SocketPath())
		for errors.Is(err, syscall.EAGAIN) && notify.Sleep(ctx, probePeriod) { // The listen backlog is full.
			conn, err = dialer.DialContext(ctx, "unix", n.server.SocketPath())
		}
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		message, _ := (&pgproto3.SSLRequest{}).Encode(nil) // A message of fixed size cannot fail.
		if _, err = conn.Write(message); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		return err
	})
}

// probeLogin accepts a store that is closed to clients, or that has no free connection slot.
func (n *node) probeLogin(ctx context.Context) (err error) {
	const tooManyConnections = "53300"
	ctx, cancel := context.WithTimeout(ctx, probeLoginTimeout)
	defer cancel()
	if address, closedErr := n.getStoreAddress(); closedErr == nil {
		err = n.useDatabase(ctx, address.Database, func(*pgx.Conn) error { return nil })
	}
	if serverErr, isServerErr := errors.AsType[*pgconn.PgError](err); isServerErr && serverErr.Code == tooManyConnections {
		return nil
	}
	return err
}

// needsStoreRestart reports whether a connection has failed at the socket's file or at the server's state, and not for lack of resources.
func needsStoreRestart(err error) bool {
	const insufficientResourcesClass = "53"
	if serverErr, isServerErr := errors.AsType[*pgconn.PgError](err); isServerErr {
		return serverErr.Code[:2] != insufficientResourcesClass && !store.IsEnvironmentFault(err) && !store.IsDiskFull(err)
	}
	return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.EACCES)
}

func (n *node) setConnectionError(err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connectionError = err
}

func (n *node) getConnectionError() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.connectionError
}
