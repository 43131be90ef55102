package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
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
				err = l.ignoreSchemaChange(l.freezeTable(ctx, pool, table))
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

// pinCheckPeriod bounds the time for which a reader delays the end of a copy.
const pinCheckPeriod = 100 * time.Millisecond

// freezeTable leaves a table to autovacuum if a reader of its old rows pins a page, as an open cursor does. lock_timeout does not cover that wait.
func (l *loader) freezeTable(ctx context.Context, pool *storePool, table *tableLoad) error {
	statement := "VACUUM (FREEZE, TRUNCATE false) " + table.QualifiedName()
	if !l.keepsOlderSnapshots(table) {
		return pool.execute(ctx, statement)
	}
	return useStore(ctx, l.config, l.database, func(store *pgx.Conn) error {
		monitorCtx, cancel := context.WithCancel(ctx)
		var monitor sync.WaitGroup
		defer monitor.Wait()
		defer cancel()
		pid := store.PgConn().PID()
		monitor.Go(func() {
			for notify.Sleep(monitorCtx, pinCheckPeriod) {
				// The next period repeats a failed check.
				_ = pool.execute(ctx, fmt.Sprintf("SELECT pg_cancel_backend(%d) FROM pg_stat_activity WHERE %[1]d IN (pid, leader_pid) AND wait_event = 'BufferPin'", pid))
			}
		})
		const queryCanceled = "57014"
		_, err := store.Exec(ctx, statement)
		if serverError, ok := errors.AsType[*pgconn.PgError](err); ok && serverError.Code == queryCanceled {
			return nil
		}
		return err
	})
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
			defer l.recorder.addResized(table.ID)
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
