package schema

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// An index is excluded if a pattern matches it and nothing requires it. The store records no exclusion: it has the index's description and
// lacks the index, as before a build. So a peer can seed or clone from it, and apply creates the index if that becomes the key's.
// RunMaintenance retires the excluded indexes that exist, and builds all others. Apply, seeds and copies only avoid needless builds.

// indexLineageSQL selects the schemas and names, in UTF-8, of the index index_name on the store's table table_oid, and then of the
// indexes with the same index_body on its partitioned ancestors. A description does not name an index's parent.
const indexLineageSQL = `
	SELECT array_agg((SELECT slipstream.convert_to_utf8(nspname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = l.oid) ORDER BY depth, name),
		array_agg(slipstream.convert_to_utf8(name) ORDER BY depth, name)
	FROM (SELECT table_oid, index_name, 1 UNION ALL
		SELECT relid::oid, name, depth FROM pg_partition_ancestors(table_oid) WITH ORDINALITY a(relid, depth), LATERAL (
			SELECT definition ->> 'name' FROM slipstream.table_state p JOIN slipstream.object ON parent = p.id AND class = 'index'
			WHERE p.store_oid = relid AND definition ->> 'body' = index_body OFFSET 0) ancestor(name)
		WHERE depth > 1) l(oid, name, depth)`

// describedIndex is an index of a leaf table of the primary.
type describedIndex struct {
	// OID and TableID are the primary's. StoreOID is 0 if the store lacks the index.
	OID, TableID, StoreOID, TableOID uint32
	Name                             string
	// Requirement says why it cannot be excluded, or is empty.
	Requirement    string
	Schemas, Names [][]byte
}

// A view can group by a primary key. The planner and JDBC need the index that a foreign key refers to. An extension's update script can name its indexes.
const describedIndexesSQL = `
	SELECT i.oid, t.id, coalesce(stored.oid, 0), table_oid, index_name, CASE
		WHEN i.definition ->> 'constraint' = 'p' THEN 'it is the primary key'
		WHEN CASE WHEN stored.oid IS NOT NULL THEN slipstream.is_lookup_index(stored.oid) END THEN 'apply finds rows through it'
		WHEN EXISTS (SELECT FROM ONLY pg_depend WHERE classid = 'pg_class'::regclass AND objid = table_oid AND deptype = 'e' OFFSET 0) THEN 'its table belongs to an extension'
		WHEN CASE WHEN i.definition -> 'key' <> 'null' THEN EXISTS (
			SELECT FROM slipstream.object o, jsonb_array_elements(o.definition -> 'foreignKeys') k
			WHERE o.sub = -1 AND jsonb_path_query_array(o.definition, '$.foreignKeys[*].table') @> jsonb_build_array(t.id::bigint)
				AND k -> 'table' = to_jsonb(t.id::bigint) AND k -> 'referencedColumns' @> (i.definition -> 'key') AND k -> 'referencedColumns' <@ (i.definition -> 'key')) END
			THEN 'a foreign key refers to it'
		ELSE '' END, lineage.*
	FROM slipstream.object i JOIN slipstream.table_state t ON t.id = i.parent,
		LATERAL (SELECT t.store_oid, i.definition ->> 'name', i.definition ->> 'body') d(table_oid, index_name, index_body)
		LEFT JOIN LATERAL (SELECT c.oid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = table_oid AND relname = index_name::name LIMIT 1) stored ON true,
		LATERAL (` + indexLineageSQL + `) lineage
	WHERE i.class = 'index' AND t.is_leaf`

func (s session) listDescribedIndexes(ctx context.Context, condition string, arguments ...any) ([]describedIndex, error) {
	return pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[describedIndex], describedIndexesSQL+" AND "+condition, arguments...)
}

func (i describedIndex) matchesAny(patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return matchLineage(pattern, i.Schemas, i.Names) })
}

func (i describedIndex) isExcluded(patterns []string) bool {
	return i.Requirement == "" && i.matchesAny(patterns)
}

// listExcludedIndexes returns those of the tables tableIDs, or of all tables if there are none.
func (s session) listExcludedIndexes(ctx context.Context, patterns []string, tableIDs ...uint32) ([]describedIndex, error) {
	if len(patterns) == 0 {
		return nil, nil
	}
	indexes, err := s.listDescribedIndexes(ctx, choose(len(tableIDs) == 0, "$1::oid[] IS NULL", "t.id = ANY ($1)"), tableIDs)
	return slices.DeleteFunc(indexes, func(index describedIndex) bool { return !index.isExcluded(patterns) }), err
}

// excludeIndex retires the index unless it has been renamed or become required since the search.
func (m *maintainer) excludeIndex(ctx context.Context, s session, index describedIndex) error {
	return m.changeCatalog(ctx, s, func() error {
		// Apply locks the description before it renames or drops the index, or makes it the key's.
		_, err := newCatalog(s.conn).find(ctx, description.ObjectKey{Class: description.ClassIndex, OID: index.OID})
		if err = cmp.Or(err, s.lockGuardedTable(ctx, index.TableOID)); err != nil {
			return err
		}
		present, err := s.listDescribedIndexes(ctx, "i.oid = $1", index.OID)
		if len(present) == 0 || present[0].StoreOID != index.StoreOID || !present[0].isExcluded(m.monitor.GetOptions().ExcludeIndexes) {
			return err
		}
		if err := cmp.Or(s.retireIndex(ctx, index.StoreOID), s.followDroppedIndexes(ctx, index.TableID)); err != nil {
			return err
		}
		m.logger.Info("excluded an index", "index", index.Name)
		return nil
	})
}

// matchesExclusion reports whether apply or a seed leaves the index to RunMaintenance. It misses an ancestor's index that is not stored yet.
func (r *reconciler) matchesExclusion(ctx context.Context, patterns []string, table, index *object) (bool, error) {
	if len(patterns) == 0 || !table.isLeaf() || table.Member || index.Constraint == "p" || r.isSeeding {
		return false, nil
	}
	var found describedIndex
	err := r.conn.QueryRow(ctx, "SELECT lineage.* FROM (SELECT $1::oid, $2::text, $3::text) d(table_oid, index_name, index_body), LATERAL ("+indexLineageSQL+") lineage",
		table.storeOID, index.Name, index.Body).Scan(&found.Schemas, &found.Names)
	return found.matchesAny(patterns), err
}

// removeExcludedStatements follows a seed's reconciliation. The key's index does not exist yet, but only its statement has UNIQUE.
func (r *reconciler) removeExcludedStatements(ctx context.Context) error {
	excluded, err := r.listExcludedIndexes(ctx, r.options.loadIndexOptions().ExcludeIndexes)
	for _, index := range excluded {
		id, start := change.TableID(index.TableID), "CREATE INDEX "+sqltext.QuoteIdentifier(index.Name)+" ON ONLY "
		r.indexStatements[id] = slices.DeleteFunc(r.indexStatements[id], func(statement string) bool { return strings.Contains(statement, start) })
	}
	return err
}
