package bench

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/lab/checksum"
)

// verifyReplicas compares every freight table of every target with the primary's. The load has stopped.
func (r *run) verifyReplicas() error {
	r.logger.Info("comparing checksums")
	marker, err := r.writeMarker(r.ctx)
	if err != nil {
		return err
	}
	tables, err := listFreightTables(r.ctx, r.writerDSN)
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

func listFreightTables(ctx context.Context, dsn string) ([]string, error) {
	conn, err := checksum.Connect(ctx, dsn)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	tables, err := checksum.ListTables(ctx, conn)
	return slices.DeleteFunc(tables, func(table string) bool { return !strings.HasPrefix(table, "freight.") }), err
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
