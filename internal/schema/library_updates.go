package schema

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
)

// libraryCheckInterval is the time between two searches for an updated library, which neither server logs.
const libraryCheckInterval = time.Minute

// MonitorLibraries has RequestUncheckedDefinitions request the generated columns whose libraries have changed on the primary
// or on the store. It returns when ctx ends.
func MonitorLibraries(ctx context.Context, connectStore, connectPrimary func(context.Context) (*pgx.Conn, error), logger *slog.Logger) {
	monitor := libraryMonitor{connectStore, connectPrimary, map[uint32]string{}}
	var failures errorlog.Limiter
	for ; ctx.Err() == nil; notify.Sleep(ctx, libraryCheckInterval) {
		if err := monitor.markOutdatedColumns(ctx); err != nil && ctx.Err() == nil {
			failures.Warn(logger, "the libraries of generated columns could not be compared with the primary's", err)
		}
	}
}

type libraryMonitor struct {
	connectStore, connectPrimary func(context.Context) (*pgx.Conn, error)
	// storeDigests are the previous libraryUsers.StoreDigests, by ExpressionOID.
	storeDigests map[uint32]string
}

// libraryUsers are generated columns with equal expressions and descriptions, such as those of partitions.
type libraryUsers struct {
	// TableOIDs and ColumnNumbers are the primary's, and ExpressionOID is the store's.
	TableOIDs                      []uint32
	ColumnNumbers                  []int64
	ExpressionOID                  uint32
	DescribedDigests, StoreDigests string
}

// A description by an earlier release has no digests.
const listLibraryUsersSQL = `
SELECT * FROM (
	SELECT array_agg(c.oid), array_agg(c.sub), min(pg_attrdef.oid), coalesce(c.definition ->> 'libraryDigests', '{}'), slipstream.digest_libraries(adbin::text)::text AS digests
	FROM ` + storedExpressionsSQL + ` JOIN slipstream.table_state t ON t.store_oid = adrelid AND is_leaf,
		LATERAL (SELECT * FROM slipstream.object WHERE class = 'column' AND oid = t.id AND error = '' AND definition ->> 'name' = attname::text OFFSET 0) c
	GROUP BY 4, adbin::text OFFSET 0) users
WHERE digests <> '{}'`

// markOutdatedColumns uses new sessions, because a session keeps the time zones that it has loaded.
func (m libraryMonitor) markOutdatedColumns(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, libraryCheckInterval)
	defer cancel()
	store, err := m.connectStore(ctx)
	if err != nil {
		return err
	}
	defer store.Close(ctx)
	groups, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[libraryUsers], listLibraryUsersSQL)
	if len(groups) == 0 {
		return err
	}
	primary, err := m.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	for _, users := range groups {
		isOutdated, err := pgclient.QueryValue[bool](ctx, primary, `SELECT slipstream.digest_libraries((SELECT adbin::text FROM pg_catalog.pg_attrdef WHERE adrelid = $1 AND adnum = $2))
			<> $3 IS TRUE`, users.TableOIDs[0], users.ColumnNumbers[0], users.DescribedDigests)
		if previous, isKnown := m.storeDigests[users.ExpressionOID]; isOutdated || isKnown && previous != users.StoreDigests {
			_, err = store.Exec(ctx, `UPDATE slipstream.object SET definition = definition || '{"isChecked": false}' WHERE ctid = ANY (ARRAY(
				SELECT ctid FROM slipstream.object WHERE class = 'column' AND (oid, sub) IN (SELECT * FROM unnest($1::oid[], $2::bigint[])) FOR UPDATE NOWAIT))`,
				users.TableOIDs, users.ColumnNumbers)
		}
		if err != nil {
			return err
		}
		m.storeDigests[users.ExpressionOID] = users.StoreDigests
	}
	return nil
}
