package tablestate

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
)

// ListUnexpectedRefusals returns, in ascending order, the tables that are refused although neither the replica's patterns
// nor a choice on the primary has asked for that. slipstream.is_intended_refusal on the primary has those choices.
func ListUnexpectedRefusals(ctx context.Context, store *pgx.Conn) ([]change.TableID, error) {
	ids, err := pgclient.QueryRows(ctx, store, pgx.RowTo[change.TableID], `
		SELECT id FROM slipstream.table_state WHERE is_leaf AND is_selected AND state = 'unreplicated' AND NOT EXISTS (
			SELECT FROM slipstream.object WHERE class = 'replication' AND oid = id AND definition ->> 'reason' <> ''
			  AND definition ->> 'isUnexpected' IS DISTINCT FROM 'true') -- The descriptions of earlier releases lack the field.
		ORDER BY id`)
	if err != nil {
		return nil, fmt.Errorf("list the refused tables: %w", err)
	}
	return ids, nil
}

// RefusedParent is a partitioned table that is refused for its own definition. Its partitions can be readable.
type RefusedParent struct {
	// Name has the format of Table.FormatName.
	Name, Reason string
	// IsUnexpected is set unless the replica's patterns exclude the table.
	IsUnexpected bool
}

// ListRefusedParents returns the refused tables that LoadUnavailableTables omits, because they have no rows of their own.
func ListRefusedParents(ctx context.Context, store *pgx.Conn) ([]RefusedParent, error) {
	parents, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[RefusedParent], `
		SELECT nspname || '.' || relname, reason, is_selected FROM slipstream.table_state,
			LATERAL (SELECT relname, relnamespace FROM pg_catalog.pg_class WHERE oid = store_oid OFFSET 0) c,
			LATERAL (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace OFFSET 0) n
		WHERE NOT is_leaf AND state = 'unreplicated' AND EXISTS (
			SELECT FROM slipstream.object WHERE class = 'relation' AND oid = id AND definition ->> 'kind' = 'p')
		ORDER BY id`)
	if err != nil {
		return nil, fmt.Errorf("list the refused partitioned tables: %w", err)
	}
	return parents, nil
}
