package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// The store builds an index from its stored text at any later time, but the primary does not describe an index again when an object
// in that text is renamed. So the store parses the text before the rename, as an index of an empty table, and deparses it afterwards.

// runWithIndexTexts runs rename, which changes o's name or schema, and updates the text of the indexes that name o.
func (r *reconciler) runWithIndexTexts(ctx context.Context, o *object, rename func() error) error {
	indexes, err := r.loadIndexesNaming(ctx, o)
	if err != nil {
		return err
	}
	probes, err := r.groupIndexTexts(ctx, indexes)
	var parsed []*indexProbe
	for _, probe := range probes {
		failure, err := r.attempt(ctx, func() error { return r.createIndexProbe(ctx, probe.table, probe.indexes[0]) })
		if err != nil {
			return err
		} else if failure == "" {
			parsed = append(parsed, probe)
		}
	}
	if err == nil {
		err = rename()
	}
	for _, probe := range parsed {
		if err == nil {
			err = r.deparseIndexProbe(ctx, probe.indexes)
		}
	}
	return err
}

// indexProbe has indexes with equal text and bindings on tables with equal columns, such as partitions. table is that of the first.
type indexProbe struct {
	table   *object
	indexes []*object
}

// groupIndexTexts omits the indexes whose table the store lacks, and those whose text the payload replaces.
func (r *reconciler) groupIndexTexts(ctx context.Context, indexes []*object) ([]*indexProbe, error) {
	var probes []*indexProbe
	probesByKey := map[string]*indexProbe{}
	for _, index := range indexes {
		table, err := r.findCreated(ctx, description.ClassRelation, index.parent)
		if err != nil {
			return nil, err
		} else if table == nil || index.received["body"] != nil {
			continue
		}
		columns, err := pgclient.QueryValue[string](ctx, r.conn, `SELECT ARRAY(SELECT (attname, atttypid, atttypmod, attcollation)::text
			FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum)::text`, table.storeOID)
		if err != nil {
			return nil, err
		}
		bindings := slices.DeleteFunc(slices.Clone(index.Bindings), func(b description.Binding) bool { return b.Class == description.ClassColumn && b.OID == table.OID })
		key := fmt.Sprintf("%q %q %q %#v", index.Body, index.Expressions, columns, bindings)
		if probesByKey[key] == nil {
			probesByKey[key] = &indexProbe{table: table}
			probes = append(probes, probesByKey[key])
		}
		probesByKey[key].indexes = append(probesByKey[key].indexes, index)
	}
	return probes, nil
}

// loadIndexesNaming returns at least the indexes whose stored text names o. Operator classes and the collations of columns have no bindings.
func (r *reconciler) loadIndexesNaming(ctx context.Context, o *object) ([]*object, error) {
	if o.Class == description.ClassRelation && o.Kind != description.KindComposite {
		return nil, nil
	}
	name := sqltext.QuoteIdentifier(o.previous.Name)
	fragment := map[description.Class]string{description.ClassSchema: name + ".", description.ClassCollation: name, description.ClassExtension: `"."`}[o.Class]
	return r.load(ctx, `class = 'index' AND strpos(definition ->> 'body', '".') > 0 AND error = '' AND (strpos(definition ->> 'body', nullif($2, '')) > 0
		OR definition -> 'bindings' @> jsonb_build_array(jsonb_build_object('oid', $1::oid::bigint)))`, o.OID, fragment)
}

func getIndexProbeName(index *object) string { return fmt.Sprint("slipstream.index_probe_", index.OID) }

func (r *reconciler) createIndexProbe(ctx context.Context, table, index *object) error {
	tableName, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return err
	}
	probe := getIndexProbeName(index)
	if err := r.exec(ctx, "CREATE TABLE %s (LIKE %s)", probe, tableName); err != nil {
		return err
	}
	return r.runWithResolution(ctx, listUnnamedOperators(index.Bindings, index.Expressions), func() error {
		if err := r.checkResolvedExpressions(ctx, r.resolution, index.Expressions, probe, pureFunctions); err != nil {
			return err
		}
		return r.execDeparsed(ctx, "CREATE INDEX ON %s %s", probe, index.Body)
	})
}

func (r *reconciler) deparseIndexProbe(ctx context.Context, indexes []*object) error {
	probe := getIndexProbeName(indexes[0])
	encoded, err := pgclient.QueryValue[[]byte](ctx, r.conn, `SELECT jsonb_build_object('body', slipstream.get_index_body(indexrelid, indrelid),
		'expressions', slipstream.get_index_expressions(i))::text FROM pg_index i WHERE indrelid = $1::text::regclass`, probe)
	var text description.Fields
	if err = cmp.Or(err, description.DecodeJSON(encoded, &text)); err != nil {
		return err
	}
	for _, index := range indexes {
		maps.Copy(index.fields, text)
		if index.Definition, err = index.fields.Decode(); err != nil {
			return err
		}
		index.dirty = true
	}
	return r.exec(ctx, "DROP TABLE %s", probe)
}
