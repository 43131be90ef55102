package seed

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
)

// A table copy writes through the WAL, and its rows need hint bits and freezing. After a checkpoint, each of those steps would
// write a page and its image again. So vacuums follow the ranges closely, while their pages are still dirty in the page cache.

const earlyFreezePeriod = 200 * time.Millisecond

// isFreezableSQL reports whether no transaction or snapshot is as old as the transaction ID $1. Until then a vacuum would only repeat its reads.
const isFreezableSQL = `SELECT age($1::text::xid) > coalesce(greatest(
	(SELECT max(greatest(age(backend_xmin), age(backend_xid))) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND backend_type = 'client backend' AND query NOT LIKE 'VACUUM %'),
	(SELECT max(age(transaction)) FROM pg_prepared_xacts)), -1)`

// startEarlyFreeze runs vacuums beside the copy workers of a live store. What they omit is left to finishTables.
func (l *loader) startEarlyFreeze(ctx context.Context, loads []*tableLoad) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	remainingCounts := make(map[*tableLoad]int64, len(loads))
	for _, table := range loads {
		if !l.keepsOlderSnapshots(table) { // Each vacuum would read the deleted rows again, and could wait for their readers.
			remainingCounts[table] = table.remainingRanges.Load()
		}
	}
	var running sync.WaitGroup
	running.Go(func() {
		if !notify.Sleep(ctx, earlyFreezePeriod) {
			return
		}
		err := useStore(ctx, l.config, l.database, func(store *pgx.Conn) error { return freezeCopiedRanges(ctx, store, remainingCounts) })
		if ctx.Err() == nil { // Apply ends a session that blocks its schema change.
			l.config.Logger.Info("the copied rows are frozen after the copy", "reason", err)
		}
	})
	return func() { cancel(); running.Wait() }
}

// freezeCopiedRanges vacuums each table whose remainingRanges differs from its entry in remainingCounts, until ctx ends.
func freezeCopiedRanges(ctx context.Context, store *pgx.Conn, remainingCounts map[*tableLoad]int64) error {
	var lastID string
	return notify.RepeatPeriodically(ctx, earlyFreezePeriod, func() (err error) {
		if lastID != "" {
			if isFreezable, err := pgclient.QueryValue[bool](ctx, store, isFreezableSQL, lastID); !isFreezable {
				return err
			}
		}
		for table, previousCount := range remainingCounts {
			if remainingCounts[table] = table.remainingRanges.Load(); remainingCounts[table] == previousCount || remainingCounts[table] == 0 {
				continue
			}
			for _, statement := range []string{flushWALSQL, "VACUUM (FREEZE, SKIP_LOCKED, INDEX_CLEANUP off, TRUNCATE off) " + table.QualifiedName()} {
				if _, err := store.Exec(ctx, statement); err != nil {
					return err
				}
			}
		}
		lastID, err = pgclient.QueryValue[string](ctx, store, "SELECT pg_current_xact_id()::xid::text")
		return err
	})
}
