package fillfactor

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// maxTruncationChanges bounds the tables that one call alters, because each invalidates cached plans in every session.
const maxTruncationChanges = 200

// DisableTruncation keeps autovacuum from truncating the tables that have dead rows. A truncation holds an
// exclusive lock across a WAL flush and a file operation, and cannot be cancelled. From PostgreSQL 18 on, the
// parameter vacuum_truncate does the same for all tables, and this function does nothing.
func DisableTruncation(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, `
		SELECT c.oid::regclass::text FROM pg_class c LEFT JOIN pg_class toast ON toast.oid = c.reltoastrelid
		WHERE current_setting('vacuum_truncate', true) IS NULL AND c.relkind = 'r' AND c.relnamespace <> 'pg_catalog'::regnamespace AND (
			'vacuum_truncate=off' <> ALL (coalesce(c.reloptions, '{}')) AND pg_stat_get_dead_tuples(c.oid) > 0 OR
			'vacuum_truncate=off' <> ALL (coalesce(toast.reloptions, '{}')) AND pg_stat_get_dead_tuples(toast.oid) > 0)
		LIMIT $1`, maxTruncationChanges) // CollectRows returns the error.
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return fmt.Errorf("list the tables that autovacuum may truncate: %w", err)
	}
	for _, name := range names {
		// The deadlock check cancels an autovacuum that has started with the earlier options.
		_, err := conn.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = '%s'; SET LOCAL deadlock_timeout = '10ms';
			ALTER TABLE ONLY %s SET (vacuum_truncate = off, toast.vacuum_truncate = off)`, storageLockTimeout, name))
		if err = ignoreRefusal(err); err != nil {
			return err
		}
	}
	return nil
}
