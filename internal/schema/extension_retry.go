package schema

import (
	"context"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// An extension's code can read the extension's tables, as PostGIS reads spatial_ref_sys. While the store has not copied
// such a table, the definitions, index builds and table copies that run this code fail.

// extensionFailure is a failed object or a refused table whose reason names a ready table of an extension.
type extensionFailure struct {
	// Class is ClassReplication for a refused table.
	Class               description.Class
	OID, ExtensionTable uint32
	Generation          int64
}

const listExtensionFailuresSQL = `
SELECT f.class, f.oid, t.id, t.generation FROM (
		SELECT class, oid, error FROM slipstream.object WHERE error <> ''
			AND (class IN ('index', 'function', 'policy') OR class = 'relation' AND definition ->> 'kind' = 'v')
		UNION ALL SELECT 'replication', id, reason FROM slipstream.table_state WHERE is_leaf AND state = 'unreplicated') f(class, oid, reason),
	LATERAL (SELECT oid FROM pg_class WHERE relname = ANY (regexp_split_to_array(f.reason, '\W+')::name[]) OFFSET 0) c
	JOIN slipstream.table_state t ON t.store_oid = c.oid AND t.state = 'ready'
WHERE (SELECT definition @> '{"member": true}' FROM slipstream.object WHERE class = 'relation' AND oid = t.id AND sub = 0)`

// retryExtensionFailures schedules another attempt for each such failure that isRetried lacks, and adds it there.
func retryExtensionFailures(ctx context.Context, s session, options Options, isRetried map[extensionFailure]bool) error {
	failures, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[extensionFailure], listExtensionFailuresSQL)
	for _, failure := range failures {
		if err == nil && !isRetried[failure] {
			err = runWithLockTimeout(ctx, s, func() error {
				err := s.scheduleRetry(ctx, failure, options)
				isRetried[failure] = err == nil
				return err
			})
		}
	}
	return err
}

func (s session) scheduleRetry(ctx context.Context, failure extensionFailure, options Options) (err error) {
	switch failure.Class {
	case description.ClassReplication:
		_, err = ReconsiderTable(ctx, s.conn, change.TableID(failure.OID), options)
	case description.ClassIndex:
		err = s.exec(ctx, "UPDATE slipstream.object SET error = '' WHERE class = 'index' AND oid = %d; UPDATE slipstream.catalog_version SET version = version + 1", failure.OID)
	default: // RequestUncheckedDefinitions does the rest.
		_, err = s.conn.Exec(ctx, `UPDATE slipstream.object SET definition = definition || '{"isChecked": false}' WHERE class = $1 AND oid = $2`, failure.Class, failure.OID)
	}
	return err
}
