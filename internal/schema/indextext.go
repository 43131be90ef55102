package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
)

// The store builds an index from its stored text at any later time, but the primary does not describe an index again when an object
// in that text is renamed. So the store parses the text before the rename, as an index of an empty table, and deparses it afterwards.

// runWithIndexTexts runs rename, which changes o's name or schema, and updates the text of the indexes that name o.
func (r *reconciler) runWithIndexTexts(ctx context.Context, o *object, rename func() error) error {
	indexes, err := r.loadIndexesNaming(ctx, o)
	var parsed []*object
	for _, index := range indexes {
		failure, err := r.attempt(ctx, func() error { return r.createIndexProbe(ctx, index) })
		if err != nil {
			return err
		} else if failure == "" {
			parsed = append(parsed, index)
		}
	}
	if err == nil {
		err = rename()
	}
	for _, index := range parsed {
		if err == nil {
			err = r.deparseIndexProbe(ctx, index)
		}
	}
	return err
}

// loadIndexesNaming returns at least the indexes whose stored text names o. Operator classes and the collations of columns have no bindings.
func (r *reconciler) loadIndexesNaming(ctx context.Context, o *object) ([]*object, error) {
	if o.Class == classRelation && o.Kind != kindComposite {
		return nil, nil
	}
	name := quoteIdentifier(o.previous.Name)
	fragment := map[class]string{classSchema: name + ".", classCollation: name, classExtension: `"."`}[o.Class]
	return r.load(ctx, `class = 'index' AND strpos(definition ->> 'body', '".') > 0 AND error = '' AND (strpos(definition ->> 'body', nullif($2, '')) > 0
		OR definition -> 'bindings' @> jsonb_build_array(jsonb_build_object('oid', $1::oid::bigint)))`, o.OID, fragment)
}

func getIndexProbeName(index *object) string { return fmt.Sprint("slipstream.index_probe_", index.OID) }

func (r *reconciler) createIndexProbe(ctx context.Context, index *object) error {
	table, err := r.findCreated(ctx, classRelation, index.parent)
	if table == nil || index.received["body"] != nil {
		return cmp.Or[error](err, unsupportedError("its stored text is not needed"))
	}
	tableName, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return err
	}
	probe := getIndexProbeName(index)
	if err := r.exec(ctx, "CREATE TABLE %s (LIKE %s)", probe, tableName); err != nil {
		return err
	}
	return r.runWithResolution(ctx, index.Bindings, func() error {
		if err := r.checkResolvedExpressions(ctx, r.resolution, index.Expressions, probe, pureFunctions); err != nil {
			return err
		}
		return r.execDeparsed(ctx, "CREATE INDEX ON %s %s", probe, index.Body)
	})
}

func (r *reconciler) deparseIndexProbe(ctx context.Context, index *object) error {
	probe := getIndexProbeName(index)
	encoded, err := queryValue[[]byte](ctx, r.conn, `SELECT jsonb_build_object('body', slipstream.get_index_body(indexrelid, indrelid),
		'expressions', slipstream.get_index_expressions(i))::text FROM pg_index i WHERE indrelid = $1::text::regclass`, probe)
	var text fields
	if err = cmp.Or(err, decodeJSON(encoded, &text)); err != nil {
		return err
	}
	maps.Copy(index.fields, text)
	index.definition, err = index.fields.decode()
	index.dirty = true
	return cmp.Or(err, r.exec(ctx, "DROP TABLE %s", probe))
}
