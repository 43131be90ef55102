package schema

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

// deparsedCatalogs are those that pg_get_functiondef and its relatives read through the catalog cache, and so not in the caller's snapshot.
var deparsedCatalogs = []string{"pg_proc", "pg_class", "pg_attribute", "pg_type", "pg_enum", "pg_namespace", "pg_operator", "pg_opclass", "pg_collation",
	"pg_statistic_ext", "pg_ts_config", "pg_ts_dict", "pg_ts_parser", "pg_ts_template"}

// ReadDescriptionEnd follows CreateObjects, whose definitions can be later than its snapshot. It returns a position that follows every commit that they
// can show, or 0 if no such catalog row has changed. The store is in no state of the primary before that position. source is inside the snapshot, on the primary.
func ReadDescriptionEnd(ctx context.Context, source *pgx.Conn) (change.Position, error) {
	isSuperseded, err := queryValue[bool](ctx, source, "SELECT EXISTS (SELECT FROM (SELECT xmax FROM "+strings.Join(deparsedCatalogs, " UNION ALL SELECT xmax FROM ")+
		") r WHERE CASE WHEN xmax <> '0' THEN slipstream.is_superseded(xmax) END)")
	if err != nil {
		return 0, fmt.Errorf("find catalog rows that have changed since the snapshot: %w", err)
	} else if !isSuperseded {
		return 0, nil
	}
	return primary.ReadInsertPosition(ctx, source)
}
