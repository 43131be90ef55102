package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/crashpoint"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema"
)

// flushWALSQL commits a WAL record synchronously. No row becomes all-visible before its commit is on disk.
const flushWALSQL = "SET LOCAL synchronous_commit = on; SELECT pg_logical_emit_message(true, 'slipstream', '')"

// finishTables indexes and analyzes each copied table. It then freezes the tables, so that the first readers set no
// hint bits and index-only scans work at once. That comes last, because an older snapshot or a later commit can keep rows from being frozen.
func (l *loader) finishTables(ctx context.Context, copied <-chan *tableLoad) error {
	pool := newStorePool(countConcurrentSteps(), l.connectStore)
	defer pool.close()
	tables, err := l.indexTables(ctx, pool, copied)
	if err == nil {
		// A vacuum writes through the WAL, so no record may still ask for shorter files.
		err = l.recorder.flushIfUsed(ctx)
	}
	if err == nil {
		err = pool.execute(ctx, flushWALSQL)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countConcurrentSteps())
	for _, table := range tables {
		group.Go(func() (err error) {
			if table.hasRows() {
				err = l.ignoreSchemaChange(pool.execute(ctx, "VACUUM (FREEZE, TRUNCATE false) "+table.QualifiedName()))
				l.config.Progress.addWork(table.getStepWork())
			}
			if err == nil && !table.isChanged.Load() {
				l.recorder.add(table.newRecord(stageFinished))
			}
			return err
		})
	}
	return group.Wait()
}

// indexTables returns the tables that it has received.
func (l *loader) indexTables(ctx context.Context, pool *storePool, copied <-chan *tableLoad) (tables []*tableLoad, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countConcurrentSteps())
	for {
		select {
		case table, isOpen := <-copied:
			if !isOpen {
				return tables, group.Wait()
			}
			tables = append(tables, table)
			group.Go(func() error { return l.indexTable(ctx, pool, table) })
		case <-ctx.Done():
			return nil, cmp.Or(group.Wait(), ctx.Err())
		}
	}
}

func (l *loader) indexTable(ctx context.Context, pool *storePool, table *tableLoad) error {
	defer crashpoint.Pass(crashpoint.AfterIndexBuild)
	if table.hasDeferredChecks {
		if err := l.runUnlessChanged(table, func() error {
			return useStore(ctx, l.config, l.database, func(store *pgx.Conn) error { return l.completeTable(ctx, store, table) })
		}); err != nil {
			return err
		}
	}
	if table.isChanged.Load() && !l.isLive {
		if err := pool.execute(ctx, "TRUNCATE ONLY "+table.QualifiedName()); err != nil {
			return err
		}
	}
	if l.isLive && len(table.Ranges) > 1 {
		if err := l.runUnlessChanged(table, func() error { return l.buildMissingIndexes(ctx, table) }); err != nil {
			return fmt.Errorf("build the indexes of table %s: %w", table.QualifiedName(), err)
		}
	}
	group, indexCtx := errgroup.WithContext(ctx)
	for _, statement := range l.indexStatements[table.ID] {
		group.Go(func() error {
			if err := pool.execute(indexCtx, statement); !pgclient.IsDefinitionFailure(err) {
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	// The builds run together, so the end of the first one says nothing about the remaining time.
	l.config.Progress.addWork(int64(len(l.indexStatements[table.ID])) * table.getStepWork())
	// Statistics of an empty table would make the planner scan it sequentially after it has grown.
	if err != nil || !table.hasRows() {
		return err
	}
	return l.ignoreSchemaChange(schema.IgnoreRowFailure(pool.execute(ctx, "ANALYZE "+table.QualifiedName())))
}

// buildMissingIndexes follows schema.DropPlainIndexes. Each index has its own transaction, so that a crash loses only one.
func (l *loader) buildMissingIndexes(ctx context.Context, table *tableLoad) error {
	return useStore(ctx, l.config, l.database, func(store *pgx.Conn) error {
		for builtOID := uint32(0); ; {
			previousOID := builtOID
			if err := l.lockTable(ctx, store, table.Table, func(target copyTarget) (err error) {
				builtOID, err = schema.BuildMissingIndex(ctx, target.conn, target.Table, previousOID, l.config.Schema, l.config.Logger)
				return err
			}); err != nil || builtOID == 0 {
				return err
			}
		}
	})
}

// ignoreSchemaChange leaves a table to autovacuum if apply has renamed it, or has ended the session that processed it.
func (l *loader) ignoreSchemaChange(err error) error {
	const adminShutdown = "57P01"
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && l.isLive && (serverError.Code == adminShutdown || schema.IsOutdatedName(err)) {
		return nil
	}
	return err
}

func (t *tableLoad) hasRows() bool { return t.Statistics.TotalBytes > 0 && !t.isChanged.Load() }
