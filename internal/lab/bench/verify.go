package bench

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/lab/checksum"
	"slipstream/internal/notify"
	"slipstream/internal/schema/tablestate"
)

// verifyReplicas compares the tables of every target with the primary's. The load has stopped.
func (r *run) verifyReplicas() error {
	r.logger.Info("comparing checksums")
	marker, err := r.writeMarker(r.ctx)
	if err != nil {
		return err
	}
	tables, err := r.listVerifiedTables(marker)
	if err != nil {
		return err
	}

	checksums := make([][]checksum.Checksum, len(r.targets))
	var group sync.WaitGroup
	for index, target := range r.targets {
		group.Go(func() {
			err := waitForMarker(r.ctx, target, marker, r.options.CatchUpTimeout)
			if err == nil {
				checksums[index], err = r.computeChecksums(target.dsn, tables)
			}
			if err != nil && r.ctx.Err() == nil {
				r.addFailure("%s was not verified: %v", target.name, err)
			}
		})
	}
	expected, err := r.computeChecksums(r.writerDSN, tables)
	group.Wait()
	if err := errors.Join(err, r.ctx.Err()); err != nil {
		return err
	}

	r.result.VerifiedTableCount = len(tables)
	for targetIndex, actual := range checksums {
		if slices.Equal(actual, expected) {
			r.result.VerifiedReplicaCount++
		}
		for index := range actual {
			if actual[index] != expected[index] {
				r.addFailure("%s differs on %s: it has %+v, the primary has %+v", tables[index], r.targets[targetIndex].name, actual[index], expected[index])
			}
		}
	}
	return nil
}

// listVerifiedTables returns the freight tables and, after a job, all others that no replica reports as not replicated.
func (r *run) listVerifiedTables(marker int64) ([]string, error) {
	conn, err := checksum.Connect(r.ctx, r.writerDSN)
	if err != nil {
		return nil, err
	}
	defer conn.Close(r.ctx)
	if r.options.Job != nil {
		r.waitForTableCopies(marker)
	}
	tables, err := checksum.ListTables(r.ctx, conn)
	return slices.DeleteFunc(tables, func(table string) bool {
		_, isUnreplicated := r.result.UnreplicatedTables[strings.ReplaceAll(table, `"`, "")]
		return !strings.HasPrefix(table, "freight.") && (r.options.Job == nil || isUnreplicated)
	}), err
}

// waitForTableCopies also records the tables that are not replicated. After its timeout the comparison reports the cause.
func (r *run) waitForTableCopies(marker int64) {
	// A replica updates the tables in its status once a second.
	const statusDelay = 1500 * time.Millisecond
	r.result.UnreplicatedTables = map[string]string{}
	targets := r.targets[:r.options.ReplicaCount]
	if slices.ContainsFunc(targets, func(target target) bool { return waitForMarker(r.ctx, target, marker, r.options.CatchUpTimeout) != nil }) {
		return
	}
	notify.Sleep(r.ctx, statusDelay)
	for _, target := range targets {
		_ = retryUntilSuccess(r.ctx, reconnectInterval, r.options.CatchUpTimeout, func(ctx context.Context) error {
			status, err := admin.GetStatus[admin.ReplicaStatus](ctx, target.adminURL)
			for _, table := range status.UnavailableTables {
				if table.State != string(tablestate.Unreplicated) {
					return errors.New(table.Reason)
				}
				r.result.UnreplicatedTables[table.Name] = table.Reason
			}
			return err
		})
	}
}

// computeChecksums repeats a read that the server refuses, as a standby does for a conflict with recovery.
func (r *run) computeChecksums(dsn string, tables []string) ([]checksum.Checksum, error) {
	const maxAttempts = 5
	checksums := make([]checksum.Checksum, len(tables))
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(min(runtime.NumCPU(), 3))
	for index, table := range tables {
		group.Go(func() (err error) {
			for range maxAttempts {
				checksums[index], err = computeChecksum(ctx, dsn, table)
				if !errors.As(err, new(*pgconn.PgError)) {
					break
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return checksums, nil
}

func computeChecksum(ctx context.Context, dsn, table string) (checksum.Checksum, error) {
	conn, err := checksum.Connect(ctx, dsn)
	if err != nil {
		return checksum.Checksum{}, err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, acceptStaleSQL); err != nil {
		return checksum.Checksum{}, err
	}
	return checksum.Compute(ctx, conn, table)
}
