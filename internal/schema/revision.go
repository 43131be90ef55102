package schema

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// A compatible change keeps a table's earlier rows valid: each column keeps its index in a tuple and its values, and a
// new one has the same value in all of them. It leaves the Generation alone, so a running copy continues.

// isCompatibleColumnChange is for a column that isColumnAltered.
func (c *object) isCompatibleColumnChange() bool {
	if c.previous == nil {
		hasBinaryFormat := c.Type.ID < firstUnstableOID && c.Type.ID != pgtype.ACLItemOID && c.Type.ID != pgtype.ACLItemArrayOID
		return c.Generated == "" && choose(c.MissingValue == "", !c.NotNull, hasBinaryFormat)
	}
	return c.Generated == "" && c.previous.Generated == "" && c.HasSameType(&c.previous.ColumnDefinition) &&
		(c.previous.NotNull || !c.NotNull) && c.Compression == c.previous.Compression
}

// prepareColumnChanges is prepareChange for the altered columns of relation.
func (r *reconciler) prepareColumnChanges(ctx context.Context, relation *object, columns []*object) error {
	if slices.ContainsFunc(columns, func(c *object) bool { return c.isDropped || !c.isCompatibleColumnChange() }) {
		return r.prepareInterruptingChange(ctx, relation, columns...)
	}
	return r.prepareCompatibleChange(ctx, relation, slices.ContainsFunc(columns, func(c *object) bool { return c.previous == nil || c.Name != c.previous.Name }))
}

// prepareCompatibleChange is prepareChange for a compatible change. isRevision is set for a new name or column.
func (r *reconciler) prepareCompatibleChange(ctx context.Context, o *object, isRevision bool) error {
	if o.Class != description.ClassRelation || !o.isLeaf() || r.isSeeding {
		return r.prepareChange(ctx, o)
	}
	if status, err := r.loadStatus(ctx, o); err != nil {
		return err
	} else if status.State != tablestate.Copying {
		return r.prepareChange(ctx, o)
	}
	// The log cannot tell a row without columns from none.
	columns, err := r.listChildren(ctx, o.OID, description.ClassColumn)
	if !slices.ContainsFunc(columns, func(c *object) bool { return c.previous != nil && c.Generated == "" }) {
		return cmp.Or(err, r.prepareChange(ctx, o))
	}
	if err := r.excludeReaders(ctx, o); err != nil || !isRevision {
		return err
	}
	var earlierColumns []*object
	for _, column := range columns {
		if column.previous != nil {
			earlierColumns = append(earlierColumns, &object{Definition: *column.previous})
		}
	}
	var generatedLayouts []change.Layout
	if projection := buildProjection(0, earlierColumns); projection != nil {
		generatedLayouts = append(generatedLayouts, projection.From)
	}
	_, err = r.conn.Exec(ctx, `UPDATE slipstream.table_state SET revision = revision + 1, layouts_generation = generation,
		earlier_generated_layouts = CASE WHEN layouts_generation = generation THEN earlier_generated_layouts END || $2::bigint[],
		earlier_layouts = CASE WHEN layouts_generation = generation THEN array_remove(earlier_layouts, layout) END || layout WHERE id = $1`, o.OID, generatedLayouts)
	return err
}

// RevisedTable is a table in Copying after any number of compatible changes.
type RevisedTable struct {
	tablestate.Table
	// EarlierLayouts are those of rows that have a prefix of Columns.
	EarlierLayouts []change.Layout
	// EarlierGeneratedLayouts are those of rows that have a prefix of the columns of Projection.From. Projection is nil without them.
	EarlierGeneratedLayouts []change.Layout
	Projection              *change.Projection
	// MissingValues has the binary format of the value of each of Columns in a row that lacks it, or nil for NULL. It is empty without EarlierLayouts.
	MissingValues [][]byte
}

// loadRevisionSQL skips the 24 bytes that precede the only element of an array.
const loadRevisionSQL = `
SELECT revision, layouts, CASE WHEN layouts IS NOT NULL THEN earlier_generated_layouts END, ARRAY(
	SELECT (SELECT substr(pg_catalog.anyarray_send(attmissingval), 25) FROM pg_catalog.pg_attribute
		WHERE attrelid = store_oid AND attname = c.name::name AND atthasmissing AND atttypid < $2 AND atttypid <> ALL ('{aclitem,aclitem[]}'::regtype[]))
	FROM unnest(columns) WITH ORDINALITY c(name, ordinal) WHERE layouts IS NOT NULL ORDER BY ordinal)
FROM slipstream.table_state, LATERAL (SELECT CASE WHEN layouts_generation = generation THEN earlier_layouts END) l(layouts) WHERE id = $1`

// LoadRevisedTable returns the present definition of noted. Its error wraps ErrOutdatedCopy after any other than a compatible change.
func LoadRevisedTable(ctx context.Context, store *pgx.Conn, noted tablestate.Table) (RevisedTable, error) {
	type revisionRow struct {
		Revision                                int64
		EarlierLayouts, EarlierGeneratedLayouts []change.Layout
		MissingValues                           [][]byte
	}
	for {
		rows, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[revisionRow], loadRevisionSQL, uint32(noted.ID), uint32(firstUnstableOID))
		if err != nil {
			return RevisedTable{}, fmt.Errorf("read the earlier layouts of table %s: %w", noted.FormatName(), err)
		}
		var projection *change.Projection
		if len(rows) > 0 && len(rows[0].EarlierGeneratedLayouts) > 0 {
			if projection, err = tablestate.LoadProjection(ctx, store, noted); err != nil {
				return RevisedTable{}, err
			}
		}
		tables, err := tablestate.LoadTablesByID(ctx, store, []change.TableID{noted.ID})
		if err != nil {
			return RevisedTable{}, err
		} else if len(rows) == 0 || len(tables) == 0 || !isRevisionOf(tables[0], noted) {
			return RevisedTable{}, fmt.Errorf("%w: table %s has changed", tablestate.ErrOutdatedCopy, noted.FormatName())
		} else if tables[0].Revision == rows[0].Revision {
			return RevisedTable{tables[0], rows[0].EarlierLayouts, rows[0].EarlierGeneratedLayouts, projection, rows[0].MissingValues}, nil
		}
	}
}

func isRevisionOf(t tablestate.Table, noted tablestate.Table) bool {
	noted.Schema, noted.Name, noted.Layout, noted.Columns, noted.KeyColumns, noted.Revision = t.Schema, t.Name, t.Layout, t.Columns, t.KeyColumns, t.Revision
	return reflect.DeepEqual(noted, t)
}
