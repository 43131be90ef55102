package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	// DefaultRecoveryTimeout exceeds the checker's bound, so that the history shows by how much a recovery is late.
	DefaultRecoveryTimeout = checker.RecoveryBound + 15*time.Second
	probeTimeout           = 500 * time.Millisecond
)

// waitUntilRecovered waits until every node has caught up. None does under overload, so it then only gives them time to restart.
func (r *recording) waitUntilRecovered(ctx context.Context) error {
	if r.options.Overloaded {
		notify.Sleep(ctx, r.options.MaxFaultDuration)
		return context.Cause(ctx)
	}
	return r.waitUntilApplied(ctx, r.now(), checker.SmallJobTables)
}

// retryUntilSuccess calls attempt until it returns nil or ctx ends, and then returns its last error.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	return notify.RetryUntilSuccess(ctx, retryInterval/2, attempt)
}

// waitUntilApplied waits until every node has a write that began at or after since, and each replica
// answers a fresh read of all tables, and one of jobTables. This only paces the run: the checker judges the recorded reads.
func (r *recording) waitUntilApplied(ctx context.Context, since checker.Time, jobTables []checker.Table) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.getRecoveryTimeout())
	defer cancel()
	var demanded *write
	err := retryUntilSuccess(ctx, func() error {
		if demanded = r.writeLog.latest.Load(); demanded.start < since {
			return errors.New("no write succeeds on the primary")
		}
		return nil
	})
	if err != nil {
		return err
	}
	tableSets := [][]checker.Table{checker.Tables}
	if r.options.JobRowCount > 0 {
		tableSets = append(tableSets, jobTables)
	}
	var group errgroup.Group
	for _, probe := range r.probes {
		group.Go(func() error {
			unread := tableSets
			return retryUntilSuccess(ctx, func() error {
				for ; len(unread) > 0; unread = unread[1:] {
					request := readRequest{tables: unread[0], maxStaleness: checker.LagBound, waitTimeout: probeTimeout, after: demanded}
					if read := probe.read(ctx, request); read.Failure != nil {
						return fmt.Errorf("%s: %s", probe.node, read.Failure.Message)
					}
				}
				if r.freight != nil {
					return r.freight.probe(ctx, probe.node, probe.dsn)
				}
				return nil
			})
		})
	}
	for _, relay := range r.relays {
		group.Go(func() error {
			return retryUntilSuccess(ctx, func() error {
				if sample := relay.latest.Load(); sample == nil || !sample.Healthy || sample.Durable < demanded.minLSN {
					return fmt.Errorf("%s has not reached %s: %+v", relay.node, demanded.minLSN, sample)
				}
				return nil
			})
		})
	}
	return group.Wait()
}
