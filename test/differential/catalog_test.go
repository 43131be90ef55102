package differential

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

// catalog is the primary's objects, from which the generator fills its templates. Names are quoted and qualified.
// Every list has an order that does not depend on OIDs, so a seed repeats its statements.
type catalog struct {
	Relations []relation
	// Names lists the other objects by their placeholder.
	Names map[string][]string
	Types map[string]dataType
}

type relation struct {
	Name, Kind string
	Columns    []column
	Policies   []string
	// Parent is set for a partition.
	Parent string
}

type column struct {
	Name, Type           string
	IsFirst, IsGenerated bool
}

type dataType struct {
	// Kind is pg_type.typtype, or "a" for an array.
	Kind string
	// BareName is the key of a base type in valuesByType.
	BareName string
	// Parts are the labels of an enum, the attribute types of a composite, or the type that a domain, an array or a range is based on.
	Parts []string
}

const loadCatalogSQL = `
WITH schema AS (SELECT oid, nspname FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema|slipstream)'),
member AS (SELECT objid FROM pg_depend WHERE deptype = 'e'),
type AS MATERIALIZED (SELECT t.*, format('%I.%I', nspname, typname) AS name, t.oid >= 16384 AND t.oid NOT IN (TABLE member) AS is_own
	FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
	WHERE (n.oid IN (SELECT oid FROM schema) OR nspname = 'pg_catalog') AND (typrelid = 0 OR (SELECT relkind = 'c' FROM pg_class WHERE oid = typrelid))),
class AS (SELECT c.*, format('%I.%I', nspname, relname) AS name FROM pg_class c JOIN schema n ON n.oid = relnamespace WHERE c.oid NOT IN (TABLE member)),
attribute AS MATERIALIZED (SELECT attrelid, attnum, attname, attgenerated, type.name AS type_name FROM pg_attribute JOIN type ON type.oid = atttypid WHERE attrelid >= 16384 AND attnum > 0),
named (kind, name) AS (
	SELECT 'schema', quote_ident(nspname) FROM schema
	UNION ALL SELECT 'role', quote_ident(rolname) FROM pg_roles WHERE oid >= 16384 AND rolname !~ '^slipstream'
	UNION ALL SELECT 'index', name FROM class WHERE relkind IN ('i', 'I')
	UNION ALL SELECT 'matview', name FROM class WHERE relkind = 'm'
	UNION ALL SELECT CASE typtype WHEN 'e' THEN 'enum' WHEN 'd' THEN 'domain' ELSE 'composite' END, name FROM type WHERE is_own AND typtype IN ('e', 'd', 'c')
	UNION ALL SELECT 'own_type', name FROM type WHERE is_own AND typtype IN ('e', 'd', 'c', 'r')
	UNION ALL SELECT 'base_type', name FROM type WHERE NOT is_own AND typname = ANY ($1)
	UNION ALL SELECT 'function', format('%I.%I', nspname, proname) FROM pg_proc p JOIN schema n ON n.oid = pronamespace
		WHERE p.oid NOT IN (TABLE member) AND prorettype = 'text'::regtype AND pronargs = 1)
SELECT json_build_object(
	'Names', (SELECT json_object_agg(kind, names) FROM (SELECT kind, array_agg(name ORDER BY name) AS names FROM named GROUP BY kind) kinds),
	'Types', (SELECT json_object_agg(name, json_build_object('Kind', CASE WHEN typcategory = 'A' AND typtype = 'b' THEN 'a' ELSE typtype END, 'BareName', typname, 'Parts', CASE typtype
			WHEN 'e' THEN ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
			WHEN 'c' THEN ARRAY(SELECT type_name FROM attribute WHERE attrelid = typrelid ORDER BY attnum)
			ELSE ARRAY(SELECT format('%s.%I', typnamespace::regnamespace, typname) FROM pg_type WHERE oid = CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.typelem END) END)) FROM type t),
	'Relations', (SELECT json_agg(json_build_object('Name', name, 'Kind', relkind,
			'Parent', (SELECT parent.name FROM pg_inherits JOIN class parent ON parent.oid = inhparent WHERE inhrelid = c.oid AND c.relispartition),
			'Policies', ARRAY(SELECT quote_ident(polname) FROM pg_policy WHERE polrelid = c.oid ORDER BY polname),
			'Columns', (SELECT json_agg(json_build_object('Name', quote_ident(attname), 'Type', type_name, 'IsFirst', attnum = 1, 'IsGenerated', attgenerated <> '') ORDER BY attnum)
				FROM attribute WHERE attrelid = c.oid)) ORDER BY name)
		FROM class c WHERE relkind IN ('r', 'p', 'v', 'm', 'c')))`

func loadCatalog(t *testing.T, conn *pgx.Conn) catalog {
	t.Helper()
	return pgtest.QueryValue[catalog](t, conn, loadCatalogSQL, baseTypeNames)
}
