package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
)

const (
	readyPollInterval = 50 * time.Millisecond
	progressInterval  = 5 * time.Second
)

// WaitUntilReady waits until the node's /readyz succeeds and, on a replica or a router, a query through DSN does too.
// It fails if the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	run := n.getProcess()
	nextProgressTime := time.Now().Add(progressInterval)
	var reason error
	for {
		err := n.checkReady(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if time.Now().After(nextProgressTime) {
			nextProgressTime = time.Now().Add(progressInterval)
			n.cluster.options.Logger.Info("node is not ready yet", "node", n.Name, "reason", reason)
		}
		select {
		case <-run.exited:
			return n.describeExit(run)
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", n.Name, reason, context.Cause(ctx))
		case <-time.After(readyPollInterval):
		}
	}
}

func (n *Node) checkReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := admin.CheckReady(ctx, n.AdminURL()); err != nil || n.Role == RoleRelay {
		return err
	}
	conn, err := pgx.Connect(ctx, n.DSN())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SELECT slipstream.position()")
	return err
}
