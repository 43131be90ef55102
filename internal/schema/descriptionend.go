package schema

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
)

// deparsedCatalogs are those that pg_get_functiondef and its relatives read through the catalog cache, and so not in the caller's snapshot.
var deparsedCatalogs = []string{"pg_proc", "pg_class", "pg_attribute", "pg_type", "pg_enum", "pg_namespace", "pg_operator", "pg_opclass", "pg_collation",
	"pg_statistic_ext", "pg_ts_config", "pg_ts_dict", "pg_ts_parser", "pg_ts_template"}

// ReadDescriptionEnd follows CreateObjects, whose definitions can be later than its snapshot. It returns a position that follows every commit that they
// can show, or 0 if no such catalog row has changed. The store is in no state of the primary before that position. source is inside the snapshot, on the primary.
func ReadDescriptionEnd(ctx context.Context, source *pgx.Conn) (change.Position, error) {
	isSuperseded, err := pgclient.QueryValue[bool](ctx, source, "SELECT EXISTS (SELECT FROM (SELECT xmax FROM "+strings.Join(deparsedCatalogs, " UNION ALL SELECT xmax FROM ")+
		") r WHERE CASE WHEN xmax <> '0' THEN slipstream.is_superseded(xmax) END)")
	if err != nil {
		return 0, fmt.Errorf("find catalog rows that have changed since the snapshot: %w", err)
	} else if !isSuperseded {
		return 0, nil
	}
	return primary.ReadInsertPosition(ctx, source)
}

// CheckRefusals follows CreateObjects like ReadDescriptionEnd. Its error wraps ErrConcurrentDDL if store has refused a view, function or policy that uses a relation
// or function which has changed since the snapshot. The refusal can then be due to deparsing, and the primary will not describe that object again.
func CheckRefusals(ctx context.Context, source, store *pgx.Conn) error {
	usedOIDs, err := pgclient.QueryRows(ctx, store, pgx.RowTo[uint32], `SELECT DISTINCT used::bigint::oid FROM slipstream.object, jsonb_path_query(definition, '$.bindings[*].oid') used
		WHERE error <> '' AND (class = 'policy' OR coalesce(definition ->> 'query', definition ->> 'create') IS NOT NULL)`)
	if err != nil || len(usedOIDs) == 0 {
		return err
	}
	changedName, err := pgclient.QueryValue[string](ctx, source, `SELECT coalesce(min(name), '')
		FROM (SELECT oid, xmax, relname FROM pg_class UNION ALL SELECT oid, xmax, proname FROM pg_proc) r(oid, row_xmax, name)
		WHERE CASE WHEN oid = ANY ($1) THEN slipstream.is_superseded(row_xmax) END`, usedOIDs)
	if changedName != "" {
		return fmt.Errorf("%w: %s was altered, and a definition that uses it is refused", ErrConcurrentDDL, changedName)
	}
	return err
}
