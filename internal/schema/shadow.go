package schema

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// A shadow table receives the rows of a table that an open transaction has created, emptied or rewritten. Its definition
// is a prediction of that table's at the commit. A wrong one costs time, because shadow_install.go compares the two.

// shadowSchema has a prefix that makes pg_dump and psql skip it.
const shadowSchema = "pg_slipstream"

// ShadowRequest describes the rows that a shadow table is for.
type ShadowRequest struct {
	Preview *Preview
	Table   change.TableID
	IsLoad  bool
	// DistinctColumnCount, unless it is zero, is the number of leading columns that tell the first rows of a load apart.
	DistinctColumnCount int
}

// Shadow is a shadow table without a row index.
type Shadow struct {
	tablestate.Table
	// TemplateOID, unless it is zero, is the store's table whose indexes the transaction will probably create after its load.
	TemplateOID uint32
	// IsOwnTemplate is set if that is the table which the shadow table stands for.
	IsOwnTemplate bool
	// Projection is nil unless the shadow table has a stored generated column.
	Projection *change.Projection
}

// CreateShadow creates an empty shadow table in the transaction of store, and leaves transaction-local settings behind. The index of its key is
// unique until FinishShadow. It fails if the store cannot have such a table before the commit.
func CreateShadow(ctx context.Context, store *pgx.Conn, request ShadowRequest, options Options) (Shadow, error) {
	b := shadowBuilder{reconciler: newReconciler(store, options), request: request}
	b.shadow.Table = tablestate.Table{Schema: shadowSchema, Name: fmt.Sprintf("shadow_%d_%s", request.Table, strings.ToLower(rand.Text()))}
	b.isReadOnly = true
	if err := b.exec(ctx, "%s SET LOCAL lock_timeout = '500ms'", script.FormatSettings("SET LOCAL ", ";")); err != nil {
		return Shadow{}, err
	}
	for _, step := range []func(context.Context) error{b.predictColumns, b.findTemplate, b.createTable, b.checkTypes, b.findSessionColumns, b.createIndexes} {
		if err := step(ctx); err != nil {
			return Shadow{}, err
		}
	}
	return b.shadow, nil
}

// FinishShadow lets a shadow table take any rows: its key may be a wrong guess.
func FinishShadow(ctx context.Context, store *pgx.Conn, shadow tablestate.Table) error {
	return session{store}.exec(ctx, "UPDATE pg_index SET indisunique = false WHERE indrelid = %d AND indisunique", shadow.StoreOID)
}

// ListShadows returns the qualified names of all shadow tables.
func ListShadows(ctx context.Context, store *pgx.Conn) ([]string, error) {
	return pgclient.QueryRows(ctx, store, func(row pgx.CollectableRow) (string, error) {
		shadow := tablestate.Table{Schema: shadowSchema}
		err := row.Scan(&shadow.Name)
		return shadow.QualifiedName(), err
	}, "SELECT relname::text FROM pg_class WHERE relname > 'shadow_' AND relname < 'shadow`' AND relnamespace = to_regnamespace($1) AND relkind = 'r'", shadowSchema)
}

type shadowBuilder struct {
	*reconciler
	request   ShadowRequest
	predicted predictedTable
	shadow    Shadow
}

func (b *shadowBuilder) predictColumns(ctx context.Context) (err error) {
	oid := uint32(b.request.Table)
	if b.predicted, err = b.request.Preview.predictTable(ctx, b.catalog, oid); err != nil {
		return err
	}
	if b.request.IsLoad {
		b.predicted.adoptLoadColumns(b.request.Preview.findDraft(oid).loadColumns)
	}
	b.shadow.Columns, b.shadow.KeyColumns, b.shadow.Layout = describeRows(b.predicted.columns, b.predicted.key)
	b.shadow.Projection = buildProjection(b.shadow.Layout, b.predicted.columns)
	return nil
}

// buildProjection returns the result of tablestate.NewProjection for a table's columns.
func buildProjection(layout change.Layout, columns []*object) *change.Projection {
	var names []string
	var typeOIDs []uint32
	var isGenerated []bool
	for _, column := range columns {
		if !column.isDropped && column.Generated != "v" {
			names, typeOIDs, isGenerated = append(names, column.Name), append(typeOIDs, column.Type.ID), append(isGenerated, column.Generated == "s")
		}
	}
	return tablestate.NewProjection(layout, names, typeOIDs, isGenerated)
}

// adoptLoadColumns replaces the columns by those of a load, whose command has not been described yet.
func (t *predictedTable) adoptLoadColumns(loadColumns []description.LoadColumn) {
	for _, column := range t.columns {
		column.isDropped = true
	}
	for _, loaded := range loadColumns {
		index := slices.IndexFunc(t.columns, func(column *object) bool { return column.Sub == loaded.Number })
		if index < 0 {
			index, t.columns = len(t.columns), append(t.columns, &object{ObjectKey: description.ObjectKey{Sub: loaded.Number}})
		}
		column := t.columns[index]
		if column.Type.ID != loaded.TypeID {
			column.Collation, column.Compression = description.Reference{}, ""
		}
		column.Type = description.Reference{ID: loaded.TypeID, SQL: pgx.Identifier{loaded.TypeSchema, loaded.TypeName}.Sanitize()}
		column.Name, column.Generated, column.isDropped = loaded.Name, "", false
	}
}

// findTemplate takes the table itself, or else the newest one with the same columns, which the new one probably replaces or joins as a partition.
func (b *shadowBuilder) findTemplate(ctx context.Context) error {
	type template struct {
		StoreOID   uint32
		IsSelected bool
		IsOwn      bool
	}
	found, err := pgclient.QueryRows(ctx, b.conn, pgx.RowToStructByPos[template], `
		SELECT store_oid, is_selected, id = $1 FROM slipstream.table_state WHERE id = $1 OR layout = $2
		ORDER BY id = $1 DESC, state = 'ready' DESC, store_oid DESC LIMIT 1`, uint32(b.request.Table), int64(b.shadow.Layout))
	chosen := append(found, template{IsSelected: len(b.options.IncludeTables) == 0})[0]
	if b.shadow.TemplateOID, b.shadow.IsOwnTemplate = chosen.StoreOID, chosen.IsOwn; err == nil && !chosen.IsSelected {
		return pgclient.UnsupportedError("this replica's table patterns probably exclude it")
	}
	return err
}

// arrangeColumns returns the columns at the attribute numbers that they will have in the store.
func (b *shadowBuilder) arrangeColumns(ctx context.Context) ([]*object, error) {
	storeNames, err := pgclient.QueryRows(ctx, b.conn, pgx.RowTo[string], `SELECT attname::text FROM slipstream.table_state JOIN pg_attribute ON attrelid = store_oid
		WHERE id = $1 AND attnum > 0 ORDER BY attnum`, uint32(b.request.Table))
	arranged := make([]*object, len(storeNames))
	for _, column := range b.predicted.columns {
		if column.previous == nil {
			arranged = append(arranged, column)
		} else if index := slices.Index(storeNames, column.previous.Name); index >= 0 {
			arranged[index] = column
		}
	}
	for index, column := range arranged {
		if column == nil || column.isDropped {
			arranged[index] = &object{isDropped: true, Definition: description.Definition{Name: fmt.Sprint("slipstream_dropped_", index), ColumnDefinition: description.ColumnDefinition{Type: description.Reference{SQL: "boolean"}}}}
		}
	}
	return arranged, err
}

func (b *shadowBuilder) createTable(ctx context.Context) error {
	columns, err := b.arrangeColumns(ctx)
	if err != nil {
		return err
	}
	var bindings []description.Binding
	for _, column := range columns {
		bindings = append(bindings, column.Bindings...)
	}
	name := b.shadow.QualifiedName()
	if err := b.runWithResolution(ctx, bindings, func() error {
		clauses, _, err := b.formatColumns(ctx, &object{Definition: description.Definition{Name: b.shadow.Name}}, columns, false)
		if err != nil {
			return err
		}
		return b.execDeparsed(ctx, "CREATE TABLE %s (%s) WITH (autovacuum_enabled = off); ALTER TABLE %[1]s ENABLE ROW LEVEL SECURITY", name, strings.Join(clauses, ", "))
	}); err != nil {
		return err
	}
	for _, column := range columns {
		if column.isDropped {
			err = b.exec(ctx, "ALTER TABLE %s DROP %s", name, column.Name)
		} else if column.Compression != "" {
			err = b.trySetCompression(ctx, name, column.Name, column.Compression)
		}
		if err != nil {
			return err
		}
	}
	b.shadow.StoreOID, err = pgclient.QueryValue[uint32](ctx, b.conn, "SELECT $1::text::regclass::oid", name)
	return err
}

// checkTypes rejects what would be evaluated with outdated definitions, and composite types, which cannot be altered while a column uses them.
func (b *shadowBuilder) checkTypes(ctx context.Context) error {
	isUnsupported, err := pgclient.QueryValue[bool](ctx, b.conn, `
		SELECT EXISTS (SELECT FROM slipstream.list_contained_types($1) WHERE typtype = 'c' OR $2 AND oid >= 16384)
			OR $2 AND EXISTS (SELECT FROM pg_attrdef WHERE adrelid = $1)`, b.shadow.StoreOID, b.hasRedefinedTypes())
	if isUnsupported {
		return pgclient.UnsupportedError("it has a composite type, or its transaction has altered a type")
	}
	return err
}

func (b *shadowBuilder) hasRedefinedTypes() bool {
	return b.request.Preview != nil && b.request.Preview.hasRedefinedTypes
}

// predictedIndex is a row of templateIndexesSQL.
type predictedIndex struct {
	Body, Expressions string
	// KeyColumns is empty unless the index can be that of the key.
	KeyColumns []string
	IsRowIndex bool
	bindings   []description.Binding
}

// templateIndexesSQL lists the indexes of the table $1.
const templateIndexesSQL = `
SELECT slipstream.get_index_body(indexrelid, indrelid), coalesce(slipstream.get_index_expressions(i), ''), ARRAY(
	SELECT attname::text FROM generate_series(0, indnkeyatts - 1) n JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[n]
	WHERE indisunique AND indimmediate OR indisprimary ORDER BY n), starts_with(relname, '` + RowIndexPrefix + `')
FROM pg_index i JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = $1 AND indisvalid ORDER BY indisunique AND indimmediate DESC`

func (b *shadowBuilder) predictIndexes(ctx context.Context) (indexes []predictedIndex, _ error) {
	for _, index := range b.predicted.indexes {
		_, keyColumns, _ := describeRows(b.predicted.columns, index.Key)
		indexes = append(indexes, predictedIndex{Body: index.Body, Expressions: index.Expressions, KeyColumns: keyColumns, bindings: index.Bindings})
	}
	templateIndexes, err := pgclient.QueryRows(ctx, b.conn, pgx.RowToStructByPos[predictedIndex], templateIndexesSQL, b.shadow.TemplateOID)
	indexes = append(indexes, templateIndexes...)
	if b.request.IsLoad && len(b.shadow.KeyColumns) == 0 {
		if keyed := slices.IndexFunc(indexes, func(index predictedIndex) bool { return len(index.KeyColumns) > 0 }); keyed >= 0 {
			b.shadow.KeyColumns = indexes[keyed].KeyColumns
		} else if len(templateIndexes) == 0 {
			b.shadow.KeyColumns = b.shadow.Columns[:min(b.request.DistinctColumnCount, len(b.shadow.Columns))]
		}
	}
	return indexes, err
}

func (b *shadowBuilder) createIndexes(ctx context.Context) error {
	indexes, err := b.predictIndexes(ctx)
	if err != nil {
		return err
	}
	lacksKeyIndex, triedBodies := len(b.shadow.KeyColumns) > 0, map[string]bool{}
	for _, index := range indexes {
		if index.IsRowIndex || triedBodies[index.Body] || index.Expressions != "" && b.hasRedefinedTypes() {
			continue
		}
		isKey := lacksKeyIndex && slices.Equal(index.KeyColumns, b.shadow.KeyColumns)
		failure, err := b.tryIndex(ctx, index, isKey)
		if err != nil {
			return err
		}
		triedBodies[index.Body], lacksKeyIndex = true, lacksKeyIndex && (!isKey || failure != "")
	}
	if !lacksKeyIndex {
		return nil
	}
	var quoted []string
	for _, name := range b.shadow.KeyColumns {
		quoted = append(quoted, sqltext.QuoteIdentifier(name))
	}
	failure, err := b.tryIndex(ctx, predictedIndex{Body: "(" + strings.Join(quoted, ", ") + ")"}, true)
	if failure != "" && !b.request.IsLoad {
		return pgclient.UnsupportedError(failure)
	} else if failure != "" {
		b.shadow.KeyColumns = nil
	}
	return err
}

func (b *shadowBuilder) tryIndex(ctx context.Context, index predictedIndex, isUnique bool) (failure string, _ error) {
	return b.attempt(ctx, func() error {
		return b.runWithResolution(ctx, listUnnamedOperators(index.bindings, index.Expressions), func() error {
			if err := b.checkExpressions(ctx, index.Expressions, b.shadow.QualifiedName()); err != nil {
				return err
			}
			return b.execDeparsed(ctx, "CREATE %sINDEX ON %s %s", choose(isUnique, "UNIQUE ", ""), b.shadow.QualifiedName(), index.Body)
		})
	})
}
