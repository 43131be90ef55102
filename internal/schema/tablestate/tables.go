package tablestate

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/sqltext"
)

func widenTexts(texts []string) []string {
	widened := make([]string, len(texts))
	for index, text := range texts {
		widened[index] = sqltext.WidenBytes(text)
	}
	return widened
}

// LoadTables returns the store's tables. It sees the calling transaction's own changes.
func LoadTables(ctx context.Context, store *pgx.Conn) ([]Table, error) {
	return loadSelectedTables(ctx, store, "true")
}

// LoadTablesByID returns those of the tables that the store has.
func LoadTablesByID(ctx context.Context, store *pgx.Conn, ids []change.TableID) ([]Table, error) {
	return loadSelectedTables(ctx, store, "id = ANY ($1)", ids)
}

// LoadUnavailableTables returns the tables whose State is not Ready.
func LoadUnavailableTables(ctx context.Context, store *pgx.Conn) ([]Table, error) {
	return loadSelectedTables(ctx, store, "state <> 'ready'")
}

// HasCopyingTable reports whether the State of a table is Copying.
func HasCopyingTable(ctx context.Context, store *pgx.Conn) (bool, error) {
	return pgclient.QueryValue[bool](ctx, store, "SELECT count(*) > 0 FROM slipstream.table_state WHERE is_leaf AND state = 'copying'")
}

func loadSelectedTables(ctx context.Context, store *pgx.Conn, condition string, arguments ...any) ([]Table, error) {
	tables, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[Table], `
		SELECT id::bigint, store_oid, nspname::text, relname::text, layout, columns, key_columns, state, reason, generation, revision,
			pg_catalog.to_json(table_state) -> 'row_check' -- A peer of an earlier release lacks this column.
		FROM slipstream.table_state,
			LATERAL (SELECT relname, relnamespace FROM pg_catalog.pg_class WHERE oid = store_oid OFFSET 0) c,
			LATERAL (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace OFFSET 0) n
		WHERE is_leaf AND `+condition+" ORDER BY 1", arguments...)
	if err != nil {
		return nil, fmt.Errorf("load the store's tables: %w", err)
	}
	return tables, nil
}

// RequestCopy moves a table to Copying, or restarts its copy. From its commit on, no snapshot
// can plan a read of the table before MarkReady. It leaves an unreplicated or unknown table alone.
func RequestCopy(ctx context.Context, store *pgx.Conn, id change.TableID, reason string) error {
	return RequestCopies(ctx, store, []change.TableID{id}, reason)
}

// RequestCopies is RequestCopy for several tables. Beside apply, it must be the last statement of its transaction.
func RequestCopies(ctx context.Context, store *pgx.Conn, ids []change.TableID, reason string) error {
	_, err := store.Exec(ctx, `
		WITH requested AS (
			UPDATE slipstream.table_state SET state = 'copying', reason = $2, generation = generation + 1
			WHERE id = ANY ($1) AND is_leaf AND state <> 'unreplicated' RETURNING store_oid, generation),
		-- This runs last, and tells the gateway of an unreadable partition. A wait for apply's lock could deadlock.
		announced AS (UPDATE slipstream.catalog_version SET version = version + 1 WHERE CASE
			WHEN EXISTS (SELECT FROM pg_inherits WHERE inhrelid IN (SELECT store_oid FROM requested)) THEN EXISTS (SELECT FROM slipstream.catalog_version FOR UPDATE SKIP LOCKED) END)
		SELECT slipstream.install_guard(store_oid, generation) FROM requested`, ids, reason)
	if err != nil {
		return fmt.Errorf("request a copy of tables %d: %w", ids, err)
	}
	return nil
}

// ErrOutdatedCopy is wrapped by MarkReady if the table has changed since its copy began.
var ErrOutdatedCopy = errors.New("the copy is outdated")

// MarkReady moves a table from Copying to Ready. Snapshots that do not include its commit
// still refuse to read the table, so it needs no barrier.
func MarkReady(ctx context.Context, store *pgx.Conn, id change.TableID, generation int64) error {
	result, err := store.Exec(ctx, `UPDATE slipstream.table_state SET state = 'ready', reason = ''
		WHERE id = $1 AND generation = $2 AND state = 'copying'`, uint32(id), generation)
	if err == nil && result.RowsAffected() == 0 {
		err = ErrOutdatedCopy
	}
	if err != nil {
		return fmt.Errorf("mark generation %d of table %d as ready: %w", generation, id, err)
	}
	return nil
}

// ListProblems says which objects other than tables are not replicated, and why.
func ListProblems(ctx context.Context, store *pgx.Conn) ([]string, error) {
	problems, err := pgclient.QueryRows(ctx, store, pgx.RowTo[string], `
		SELECT pg_catalog.format('%s %I: %s', CASE class WHEN 'relation' THEN 'view' WHEN 'builtin' THEN 'function' ELSE class END, definition ->> 'name', error)
		FROM slipstream.object WHERE error <> '' AND class NOT IN ('column', 'link', 'comment')
		  AND (class <> 'relation' OR definition ->> 'kind' = 'v')
		UNION ALL SELECT slipstream.list_login_problems() ORDER BY 1`)
	if err != nil {
		return nil, fmt.Errorf("list the objects that are not replicated: %w", err)
	}
	return problems, nil
}
