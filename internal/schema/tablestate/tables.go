package tablestate

import (
	"context"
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

// ListDeferredCopies returns the tables whose copy must not begin, because their generated columns read a table that is changing.
func ListDeferredCopies(ctx context.Context, store *pgx.Conn) ([]change.TableID, error) {
	return pgclient.QueryRows(ctx, store, pgx.RowTo[change.TableID],
		"SELECT slipstream.list_reference_system_users()::bigint FROM slipstream.get_reference_systems() WHERE NOT is_guarded")
}

func loadSelectedTables(ctx context.Context, store *pgx.Conn, condition string, arguments ...any) ([]Table, error) {
	tables, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[Table], `
		SELECT id::bigint, store_oid, nspname::text, relname::text, layout, columns, key_columns,
			state, coalesce(newer.cause, ''), coalesce(newer.catch_up_from, 0), reason, generation, revision, newer.row_check
		FROM slipstream.table_state, -- A peer of an earlier release, and a store before its migration, lack the newer columns.
			pg_catalog.json_to_record(pg_catalog.to_json(table_state)) AS newer(cause text, catch_up_from bigint, row_check json),
			LATERAL (SELECT relname, relnamespace FROM pg_catalog.pg_class WHERE oid = store_oid OFFSET 0) c,
			LATERAL (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace OFFSET 0) n
		WHERE is_leaf AND `+condition+" ORDER BY 1", arguments...)
	if err != nil {
		return nil, fmt.Errorf("load the store's tables: %w", err)
	}
	return tables, nil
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
