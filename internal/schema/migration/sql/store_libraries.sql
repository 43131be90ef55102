-- Finds the libraries that compute an expression's result (libraries.go).

-- Whether the C function with that name has one result for given arguments in every version of its libraries. An omission only costs a check.
CREATE OR REPLACE FUNCTION slipstream.is_version_independent(source_name text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT source_name ~ '(?x)^(
        (int[248][248]? | float[48][48]?) (pl | mi | mul | div | mod | um | abs | eq | ne | [lg][te])
        | i[248]to(i[248] | d | f) | int48 | int84 | int[248]_numeric | numeric | numeric_(add | sub | mul | uminus | abs)
        | (bool | numeric_ | enum_ | uuid_ | date_ | timestamp_) (eq | ne | [lg][te])
        | text(cat | len | octetlen | eq | ne) | varchar | bpchar | md5_(text | bytea) | sha[0-9]+_bytea
        | jsonb?_(object_field | array_element | extract_path)(_text)? | hstore_fetchval
        | LWGEOM_(makepoint | set_srid | [xyz]_point) | ST_Point | geography_from_geometry | geo(metry | graphy)_enforce_typmod)$'
$$;

-- The library that implements a collation, or NULL for code points and bytes. 100 is the database's collation.
CREATE OR REPLACE FUNCTION slipstream.get_collation_library(collation_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN provider = 'i' THEN 'ICU' WHEN provider = 'c' AND NOT locales <@ '{C,POSIX}' THEN 'libc' END FROM (
        SELECT collprovider::text, ARRAY[collcollate, collctype]::text[] FROM pg_collation WHERE oid = collation_oid AND oid <> 100
        UNION ALL SELECT coalesce(to_jsonb(d) ->> 'datlocprovider', 'c'), ARRAY[datcollate, datctype]::text[] FROM pg_database d
        WHERE datname = current_database() AND collation_oid = 100) c(provider, locales)
$$;

-- The keys of describe_libraries that an expression depends on.
CREATE OR REPLACE FUNCTION slipstream.list_libraries(tree text) RETURNS text[] LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    functions oid[] := ARRAY(SELECT oid FROM regexp_matches(tree, ' :(?:op)?funcid (\d+)', 'g') parts,
        LATERAL (SELECT * FROM pg_proc WHERE oid = parts[1]::oid OFFSET 0) p WHERE NOT slipstream.is_version_independent(prosrc));
    sources text := (SELECT concat(string_agg(prosrc, ' ')) FROM pg_proc WHERE oid = ANY (functions));
    collations oid[] := ARRAY(SELECT parts[1]::oid FROM regexp_matches(tree, ' :inputcollid ([1-9]\d*)', 'g') parts);
    -- The other nodes, such as MINMAXEXPR and COERCEVIAIO, call functions that the tree does not name.
    has_other_nodes boolean := regexp_replace(tree, '\\.', '', 'g') ~ ('\{(?!(?:VAR|CONST|FUNC|OP|SCALARARRAYOP|DISTINCT|NULLIF|BOOL|NULLTEST|'
        || 'BOOLEANTEST|CASE|CASETEST|CASEWHEN|WHEN|COALESCE|RELABELTYPE|COERCETODOMAIN|COLLATE|FIELDSELECT|SUBSCRIPTINGREF|ARRAY|ROW)(?:EXPR)? )');
BEGIN
    IF functions = '{}' AND NOT has_other_nodes AND NOT EXISTS (SELECT FROM pg_collation WHERE oid = ANY (collations) AND NOT collisdeterministic) THEN
        RETURN '{}';
    END IF;
    -- Text search, citext and pg_trgm classify characters by the database's locale, whatever the collation of their arguments.
    IF sources ~ 'to_ts' OR tree ~ '\{ROWCOMPARE' OR collations <> '{}' AND 16384 <= ANY (functions) THEN
        collations := collations || ARRAY[100::oid]
            || ARRAY(SELECT unnest(string_to_array(parts[1], ' '))::oid FROM regexp_matches(tree, ' :inputcollids \(o ([ 0-9]+)', 'g') parts);
    END IF;
    RETURN ARRAY(SELECT DISTINCT name FROM (
        VALUES ('PostgreSQL')
        UNION ALL SELECT slipstream.get_collation_library(collation_oid) FROM unnest(collations) collation_oid
        UNION ALL SELECT 'libc' WHERE sources ~ 'to_ts|\md(a?(sin|cos|tan|cot)|exp|log|pow|cbrt|erf|l?gamma)'
            OR 16384 <= ANY (functions) AND (collations <> '{}' OR sources ~* '\m(sin|cos)\M')
        UNION ALL SELECT 'extension ' || extname FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE deptype = 'e' AND (classid = 'pg_proc'::regclass AND objid = ANY (functions)
            OR classid = 'pg_type'::regclass AND has_other_nodes AND objid = ANY (slipstream.list_tree_types(tree)))
    ) library(name) WHERE name IS NOT NULL ORDER BY 1);
END $$;

-- list_libraries for the key of a partitioned table. Equality under a deterministic collation needs no library.
CREATE OR REPLACE FUNCTION slipstream.list_key_libraries(key pg_partitioned_table) RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT slipstream.list_libraries(key.partexprs::text) || ARRAY(SELECT name FROM pg_collation, slipstream.get_collation_library(oid) name
        WHERE oid = ANY (key.partcollation::oid[]) AND (key.partstrat = 'r' OR NOT collisdeterministic) AND name IS NOT NULL)
$$;

-- Whether a TimeZone of the primary's settings, such as UTC+3, gives a name of UTC another offset.
CREATE OR REPLACE FUNCTION slipstream.is_utc_redefined() RETURNS boolean LANGUAGE sql AS $$
    SELECT EXISTS (SELECT FROM slipstream.input_setting WHERE name = 'timezone' AND value ~* '(^|[^a-z/])(utc|uct|ut|gmt|z|zulu)>?[+-]?[0:]*[1-9]')
        AND current_setting('server_version_num')::integer >= 180000
$$;

-- The partitioned tables whose key has a RowCheck, and their ancestors. They keep their guards.
CREATE OR REPLACE FUNCTION slipstream.list_untrusted_parents() RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT DISTINCT relid::oid FROM pg_partitioned_table, LATERAL (
        SELECT FROM slipstream.table_state WHERE store_oid = partrelid AND row_check IS NOT NULL OFFSET 0) t, pg_partition_ancestors(partrelid)
$$;

-- Only a partition's rows show whether the store assigns them to it. Until it is ready, pruning can skip it and its guard.
CREATE OR REPLACE FUNCTION slipstream.check_untrusted_partitions(parent_oid oid) RETURNS void LANGUAGE sql STABLE AS $$
    SELECT slipstream.raise_refusal('object_not_in_prerequisite_state',
        format('%s cannot be read while its partition %s is not: the key of %s depends on %s', parent_oid::regclass, leaf.store_oid::regclass,
            keyed.store_oid::regclass, keyed.row_check ->> 'Difference'), leaf.state = 'copying')
    FROM (SELECT store_oid, state, ARRAY(SELECT pg_partition_ancestors(store_oid)::oid) AS ancestors
        FROM slipstream.table_state WHERE is_leaf AND state <> 'ready' OFFSET 0) leaf, slipstream.table_state keyed
    WHERE keyed.store_oid = ANY (ancestors[2:array_position(ancestors, parent_oid)]) AND parent_oid = ANY (ancestors)
      AND keyed.row_check IS NOT NULL
$$;
