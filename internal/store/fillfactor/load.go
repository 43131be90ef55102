package fillfactor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/notify"
	"slipstream/internal/store/catalogscan"
)

// A table that is loaded after the seed gets the same room for its first mass update that Headroom gives a seeded one.
const (
	// loadFillfactor differs from rewrittenFillfactor so that the catalog shows which room is provisional.
	loadFillfactor = rewrittenFillfactor - 1
	// minLoadRows is the row count from which one insert of a large transaction indicates a load.
	minLoadRows = 256
	// maxLoadStartBytes is the size up to which a table counts as being loaded for the first time.
	maxLoadStartBytes = 64 << 20
	// maxAppendedRows is the count of rows from small transactions at which a table counts as one that only grows.
	maxAppendedRows  = 10_000
	loadReviewPeriod = time.Second
)

// InsertObserver collects which tables receive inserts, by the OIDs of the tables.
type InsertObserver struct {
	wakeups chan struct{}

	mutex sync.Mutex
	// loads holds the tables that large transactions have inserted into since the last review.
	loads map[uint32]struct{}
	// appendedRows counts the rows from small transactions, for the tables that have loadFillfactor.
	appendedRows map[uint32]int
}

// NewInsertObserver returns an InsertObserver that has seen no insert.
func NewInsertObserver() *InsertObserver {
	return &InsertObserver{wakeups: make(chan struct{}, 1), loads: map[uint32]struct{}{}}
}

// RecordInsert is safe for concurrent use.
func (o *InsertObserver) RecordInsert(tableOID uint32, operation *rowset.Operation) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if operation.IsRecurring {
		if rowCount, isCounted := o.appendedRows[tableOID]; isCounted {
			o.appendedRows[tableOID] = rowCount + len(operation.Rows)
		}
	} else if _, isKnown := o.loads[tableOID]; !isKnown && len(operation.Rows) >= minLoadRows {
		o.loads[tableOID] = struct{}{}
		notify.Wake(o.wakeups)
	}
}

// AdjustLoadFillfactor leaves room in the tables that large transactions load, until ctx ends. It releases the room
// to later inserts once small transactions append to the table, or such tables together exceed shared_buffers.
func (o *InsertObserver) AdjustLoadFillfactor(ctx context.Context, conn *pgx.Conn) error {
	// pg_relation_size locks its table.
	if _, err := conn.Exec(ctx, "SET lock_timeout = '"+storageLockTimeout+"'"); err != nil {
		return fmt.Errorf("set lock_timeout: %w", err)
	}
	var schedule catalogscan.Schedule
	ticker := time.NewTicker(loadReviewPeriod)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-o.wakeups:
			err = o.lowerFillfactors(ctx, conn)
		case <-ticker.C:
			err = schedule.RunIfDue(ctx, conn, func() error { return o.resetFillfactors(ctx, conn) })
		}
		if err = ignoreRefusal(err); err != nil {
			return fmt.Errorf("adapt the fillfactor of loaded tables: %w", err)
		}
	}
}

func (o *InsertObserver) lowerFillfactors(ctx context.Context, conn *pgx.Conn) error {
	o.mutex.Lock()
	tableOIDs := slices.Collect(maps.Keys(o.loads))
	o.mutex.Unlock()
	rows, _ := conn.Query(ctx, `
		WITH candidate AS MATERIALIZED (SELECT oid FROM pg_class WHERE oid = ANY ($1) AND `+fillfactorSQL+` IS NULL)
		SELECT oid::regclass::text FROM candidate WHERE pg_relation_size(oid) <= $2`, tableOIDs, maxLoadStartBytes) // CollectRows returns the error.
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, name := range names {
		if err := ignoreRefusal(setFillfactor(ctx, conn, name, loadFillfactor)); err != nil {
			return err
		}
	}
	return err
}

func (o *InsertObserver) resetFillfactors(ctx context.Context, conn *pgx.Conn) error {
	type loadedTable struct {
		OID         uint32
		Name        string
		IsOverLimit bool
	}
	rows, _ := conn.Query(ctx, `
		SELECT oid, oid::regclass::text, sum(size) OVER (ORDER BY size, oid) > pg_size_bytes(current_setting('shared_buffers'))
		FROM (SELECT oid, coalesce(pg_relation_size(oid), 0) AS size FROM pg_class WHERE relkind = 'r' AND `+fillfactorSQL+` = $1) loaded`,
		loadFillfactor) // CollectRows returns the error.
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[loadedTable])
	if err != nil {
		return err
	}
	var releasedNames []string
	appendedRows := map[uint32]int{}
	o.mutex.Lock()
	for _, table := range tables {
		appendedRows[table.OID] = o.appendedRows[table.OID]
		if table.IsOverLimit || appendedRows[table.OID] >= maxAppendedRows {
			releasedNames = append(releasedNames, table.Name)
		}
	}
	o.appendedRows = appendedRows
	if len(o.wakeups) == 0 { // Otherwise lowerFillfactors has not seen them all.
		clear(o.loads)
	}
	o.mutex.Unlock()
	for _, name := range releasedNames {
		if err := ignoreRefusal(resetFillfactor(ctx, conn, name)); err != nil {
			return err
		}
	}
	return nil
}
