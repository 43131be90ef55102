// Package vacuum vacuums a small table of the store as soon as no snapshot needs its dead rows.
//
// Autovacuum looks once a minute, whatever the snapshots. Beside long readers it then often removes nothing,
// while a small table can be rewritten many times (journal/decisions/store/store-vacuum.md).
package vacuum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/notify"
	"slipstream/internal/store/catalogscan"
)

const (
	period = time.Second
	// A table needs a vacuum when it has minDeadRows, and one for every liveRowsPerDeadRow.
	minDeadRows        = 10_000
	liveRowsPerDeadRow = 5
	maxLiveRows        = 500_000
	// minInterval is the least time between the starts of two vacuums of a table.
	minInterval     = 5 * time.Second
	maxSessionCount = 2

	applicationName = "slipstream-vacuum"
	// sessionSettingsSQL limits a vacuum to dirtying 120 MB a second.
	sessionSettingsSQL = "SET application_name = '" + applicationName + "'; SET vacuum_cost_delay = '2ms'; SET vacuum_cost_limit = 600"
)

// listTablesSQL leaves large tables to autovacuum: vacuuming them sooner saved no writes.
const listTablesSQL = `
SELECT oid::regclass::text FROM pg_class
WHERE relkind IN ('r', 't') AND 'autovacuum_enabled=off' <> ALL (coalesce(reloptions, '{}')) AND pg_stat_get_dead_tuples(oid) >= greatest($1, reltuples / $2) AND reltuples <= $3
	AND relpages <= (SELECT pg_size_bytes(current_setting('shared_buffers')) / current_setting('block_size')::int)
	AND oid NOT IN (SELECT relid FROM pg_stat_progress_vacuum) AND current_setting('autovacuum')::bool`

// horizonSQL returns the next transaction id, and the oldest one that a snapshot or a prepared transaction regards as running.
const horizonSQL = `
SELECT next_id, least(pg_snapshot_xmin(snapshot)::text::bigint, (
	SELECT min(next_id - ((next_id - backend_xmin::text::bigint)::bit(32))::int) FROM pg_stat_activity WHERE pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum)))
FROM pg_current_snapshot() snapshot, LATERAL (SELECT pg_snapshot_xmax(snapshot)::text::bigint AS next_id) next`

// cancelBlockersSQL makes these vacuums yield to any session that waits for their locks, as autovacuum does.
const cancelBlockersSQL = `
SELECT pg_cancel_backend(pid) FROM pg_stat_activity
WHERE application_name = $1 AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE wait_event_type = 'Lock')`

// candidate is a table that has had enough dead rows since the last vacuum started.
type candidate struct {
	// requiredHorizon follows the transactions that made those rows dead.
	requiredHorizon int64
	earliestStart   time.Time
}

// Schedule observes the tables through conn until ctx ends, and runs each vacuum in a call of useDatabase.
func Schedule(ctx context.Context, conn *pgx.Conn, useDatabase func(context.Context, func(*pgx.Conn) error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + maxSessionCount)
	var candidates map[string]candidate
	var runningCount atomic.Int32
	startVacuum := func(name string) bool {
		return group.TryGo(func() error {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			return useDatabase(ctx, func(conn *pgx.Conn) error { return vacuumTable(ctx, conn, name) })
		})
	}
	group.Go(func() error {
		var schedule catalogscan.Schedule
		return notify.RepeatPeriodically(ctx, period, func() error {
			err := schedule.RunIfDue(ctx, conn, func() (err error) {
				candidates, err = reviewTables(ctx, conn, candidates, startVacuum)
				return err
			})
			if err == nil && runningCount.Load() > 0 {
				_, err = conn.Exec(ctx, cancelBlockersSQL, applicationName)
			}
			return err
		})
	})
	return group.Wait()
}

// reviewTables starts the vacuums that are due, and returns the next candidates by their quoted names.
func reviewTables(ctx context.Context, conn *pgx.Conn, previous map[string]candidate, startVacuum func(name string) (isStarted bool)) (map[string]candidate, error) {
	rows, _ := conn.Query(ctx, listTablesSQL, minDeadRows, liveRowsPerDeadRow, maxLiveRows) // CollectRows returns the error.
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(names) == 0 {
		return nil, err
	}
	var nextID, horizon int64
	if err := conn.QueryRow(ctx, horizonSQL).Scan(&nextID, &horizon); err != nil {
		return nil, fmt.Errorf("read the oldest snapshot: %w", err)
	}
	candidates := map[string]candidate{}
	for _, name := range names {
		table := previous[name]
		if table.requiredHorizon == 0 {
			table.requiredHorizon = nextID
		}
		if horizon >= table.requiredHorizon && time.Now().After(table.earliestStart) && startVacuum(name) {
			table = candidate{earliestStart: time.Now().Add(minInterval)}
		}
		candidates[name] = table
	}
	return candidates, nil
}

func vacuumTable(ctx context.Context, conn *pgx.Conn, quotedName string) error {
	return runThrottled(ctx, conn, "VACUUM (SKIP_LOCKED, TRUNCATE false, PROCESS_TOAST false, PARALLEL 0) "+quotedName)
}

func runThrottled(ctx context.Context, conn *pgx.Conn, statement string) error {
	if _, err := conn.Exec(ctx, sessionSettingsSQL); err != nil {
		return err
	}
	_, err := conn.Exec(ctx, statement)
	// Class 57 is a cancellation or a termination. The others mean that the name is outdated.
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && slices.Contains([]string{"57", "42", "3F"}, refusal.Code[:2]) {
		return nil
	}
	return err
}
