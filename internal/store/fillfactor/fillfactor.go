// Package fillfactor chooses how much free space the pages of the store's tables keep for updates.
package fillfactor

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/schema/tablestate"
)

// An update is heap-only, and costs about half, if the row's page has room for the new version.
// A lower fillfactor buys that room with pages that every scan has to read, so it is used only
// where updates have been observed, and for a Headroom. The measurements are in journal/decisions/store/store-row-cost.md.
const (
	defaultFillfactor = 100
	// scatteredFillfactor leaves room for a few versions in each page, which updates of single rows need.
	// It replaces the others in a table that would not stay cached at twice its size.
	scatteredFillfactor = 93
	// rewrittenFillfactor leaves room for a second version of every row.
	rewrittenFillfactor = 49
	// rewrittenGrowthFactor is the most that a mass update enlarges a dense table with rewrittenFillfactor.
	rewrittenGrowthFactor = 3
	// hotFillfactor leaves room for the many versions that pile up while a long transaction is open.
	hotFillfactor = 10
	maxHotRows    = 250_000
	// maxHotBytes bounds the size at which a table becomes hot. A crash resets the count of its rows.
	maxHotBytes = 64 << 20
	// minUpdatedRows keeps the default for a table whose updates cost nothing noticeable.
	minUpdatedRows = 10_000
	// minHeadroomBytes is the size below which even a mass update is over before it causes lag.
	minHeadroomBytes = 1 << 20

	storageLockTimeout = "50ms"
	maxSparseBytesSQL  = "pg_size_bytes(current_setting('effective_cache_size')) / 2"
	// fillfactorSQL is the fillfactor in a row of pg_class, or NULL for the default.
	fillfactorSQL = "(SELECT option_value::int FROM pg_options_to_table(reloptions) WHERE option_name = 'fillfactor')"
)

// UpdateStatistics is what a server has counted for a table.
type UpdateStatistics struct {
	UpdatedRows, LiveRows, HeapBytes int64
}

func (s UpdateStatistics) isRewritten() bool {
	return s.UpdatedRows >= max(minUpdatedRows, s.LiveRows/2)
}

// chooseFillfactor takes the size up to which a table may be sparse.
func (s UpdateStatistics) chooseFillfactor(maxSparseBytes int64) int {
	switch {
	case !s.isRewritten():
		return defaultFillfactor
	case s.HeapBytes > maxSparseBytes:
		return scatteredFillfactor
	case s.LiveRows <= maxHotRows && s.UpdatedRows > s.LiveRows:
		return hotFillfactor
	}
	return rewrittenFillfactor
}

// PrepareTable chooses the fillfactor of an empty table from the updates that its source has seen.
// It loads even a hot table densely: a row moves to a sparse page with its first update.
func PrepareTable(ctx context.Context, conn *pgx.Conn, table tablestate.Table, statistics UpdateStatistics) error {
	if !statistics.isRewritten() {
		return nil
	}
	var maxSparseBytes int64
	if err := conn.QueryRow(ctx, "SELECT "+maxSparseBytesSQL).Scan(&maxSparseBytes); err != nil {
		return err
	}
	return setFillfactor(ctx, conn, table.QualifiedName(), max(statistics.chooseFillfactor(maxSparseBytes), rewrittenFillfactor))
}

// Headroom gives a seed's tables room for their first mass update, which no statistics predict. The room
// is limited to half of shared_buffers, so that scans still find it in memory, and later inserts may fill it.
// The other tables get scatteredFillfactor.
type Headroom struct {
	// tables has the chosen fillfactors, because a seed that starts again prepares its tables again.
	tables    map[string]int
	usedBytes int64
}

// NewHeadroom returns the Headroom for one seed.
func NewHeadroom() *Headroom { return &Headroom{tables: map[string]int{}} }

// PrepareTable is like the function PrepareTable.
func (h *Headroom) PrepareTable(ctx context.Context, conn *pgx.Conn, table tablestate.Table, statistics UpdateStatistics) error {
	heapBytes := statistics.HeapBytes
	if statistics.isRewritten() || len(table.KeyColumns) == 0 || heapBytes < minHeadroomBytes {
		return PrepareTable(ctx, conn, table, statistics)
	}
	name := table.QualifiedName()
	if _, isKnown := h.tables[name]; !isKnown {
		var limit int64
		if err := conn.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('shared_buffers')) / 2").Scan(&limit); err != nil {
			return err
		}
		if h.tables[name] = scatteredFillfactor; h.usedBytes+heapBytes <= limit {
			h.tables[name], h.usedBytes = rewrittenFillfactor, h.usedBytes+heapBytes
		}
	}
	return setFillfactor(ctx, conn, name, h.tables[name])
}

// FinishLoad ends the reservation for new rows, so that a table that only grows is written densely.
func (h *Headroom) FinishLoad(ctx context.Context, conn *pgx.Conn) error {
	for name := range h.tables {
		if err := resetFillfactor(ctx, conn, name); err != nil {
			return fmt.Errorf("reset the fillfactor of %s: %w", name, err)
		}
	}
	return nil
}

// AdaptTables sets the fillfactors that the store's own updates call for. They affect only new row versions.
func AdaptTables(ctx context.Context, conn *pgx.Conn) error {
	type tableStatistics struct {
		OID            uint32
		Name           string
		Fillfactor     int
		MaxSparseBytes int64
		UpdateStatistics
	}
	rows, _ := conn.Query(ctx, `
		SELECT oid, oid::regclass::text, coalesce(`+fillfactorSQL+`, $2), `+maxSparseBytesSQL+`,
			pg_stat_get_tuples_updated(oid), greatest(pg_stat_get_live_tuples(oid), reltuples::bigint),
			relpages * current_setting('block_size')::bigint
		FROM pg_class WHERE relkind = 'r' AND relnamespace NOT IN ('pg_catalog'::regnamespace, 'slipstream'::regnamespace) AND pg_stat_get_tuples_updated(oid) >= $1`,
		minUpdatedRows, defaultFillfactor) // CollectRows returns the error.
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[tableStatistics])
	if err != nil {
		return fmt.Errorf("read the update statistics: %w", err)
	}
	for _, table := range tables {
		if table.Fillfactor <= rewrittenFillfactor {
			table.MaxSparseBytes *= rewrittenGrowthFactor
		}
		fillfactor := table.chooseFillfactor(table.MaxSparseBytes)
		// A crash resets UpdatedRows, so only growth ends hotFillfactor. A table above maxHotBytes could not regain it.
		isStillHot := table.Fillfactor == hotFillfactor && table.LiveRows <= maxHotRows
		if fillfactor == table.Fillfactor || fillfactor == defaultFillfactor || isStillHot {
			continue
		}
		var err error
		if fillfactor == hotFillfactor {
			fillfactor, err = limitHotFillfactor(ctx, conn, table.OID)
		}
		if err == nil && fillfactor != table.Fillfactor {
			err = setFillfactor(ctx, conn, table.Name, fillfactor)
		}
		if err = ignoreRefusal(err); err != nil {
			return err
		}
	}
	return nil
}

// ignoreRefusal drops an error of the server, which refuses if a table is locked or has just been dropped. The next period tries again.
func ignoreRefusal(err error) error {
	if _, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal {
		return nil
	}
	return err
}

// limitHotFillfactor returns hotFillfactor unless the table is too large for it. Unlike pg_relation_size, it takes no lock.
func limitHotFillfactor(ctx context.Context, conn *pgx.Conn, tableOID uint32) (fillfactor int, err error) {
	err = conn.QueryRow(ctx, "SELECT CASE WHEN (pg_stat_file(pg_relation_filepath($1::oid))).size <= $2 THEN $3::int ELSE $4::int END",
		tableOID, maxHotBytes, hotFillfactor, rewrittenFillfactor).Scan(&fillfactor)
	return fillfactor, err
}

func setFillfactor(ctx context.Context, conn *pgx.Conn, quotedName string, fillfactor int) error {
	_, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = '%s'; ALTER TABLE ONLY %s SET (fillfactor = %d)", storageLockTimeout, quotedName, fillfactor))
	return err
}

func resetFillfactor(ctx context.Context, conn *pgx.Conn, quotedName string) error {
	_, err := conn.Exec(ctx, "ALTER TABLE IF EXISTS ONLY "+quotedName+" RESET (fillfactor)")
	return err
}
