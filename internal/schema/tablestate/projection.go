package tablestate

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

// LoadProjection returns the result of NewProjection for the primary's table.
func LoadProjection(ctx context.Context, store *pgx.Conn, table Table) (*change.Projection, error) {
	var names []string
	var typeOIDs []uint32
	var isGenerated []bool
	if err := store.QueryRow(ctx, `
		SELECT array_agg(definition ->> 'name' ORDER BY sub), array_agg((definition #>> '{type,id}')::oid ORDER BY sub),
			array_agg(generated = 's' ORDER BY sub)
		FROM slipstream.object, coalesce(definition ->> 'generated', '') AS generated
		WHERE class = 'column' AND oid = $1 AND sub > 0 AND generated <> 'v'`,
		uint32(table.ID)).Scan(&names, &typeOIDs, &isGenerated); err != nil {
		return nil, fmt.Errorf("list the generated columns of table %s: %w", table.FormatName(), err)
	}
	return NewProjection(table.Layout, names, typeOIDs, isGenerated), nil
}

// NewProjection takes all stored columns, and returns their projection to layout, or nil if none is generated.
func NewProjection(layout change.Layout, names []string, typeOIDs []uint32, isGenerated []bool) *change.Projection {
	if !slices.Contains(isGenerated, true) {
		return nil
	}
	projection := &change.Projection{From: change.HashLayout(names, typeOIDs), To: layout, IsGenerated: isGenerated}
	for index, name := range names {
		if isGenerated[index] {
			projection.GeneratedNames = append(projection.GeneratedNames, name)
		}
	}
	return projection
}
