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
