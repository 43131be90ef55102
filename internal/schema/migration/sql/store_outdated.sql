-- Finds the index entries and generated values that a changed definition has outdated (outdatedindex.go, generated.go).

-- The parsed bodies of a pure function and of its callees, without the positions in their text. It is empty for any other function.
CREATE OR REPLACE FUNCTION slipstream.parse_function_calls(function_oid oid, search_path text DEFAULT 'pg_catalog, pg_temp') RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    p pg_proc := (SELECT p FROM pg_proc p WHERE oid = function_oid);
    tree text;
BEGIN
    IF slipstream.list_pure_functions(function_oid, search_path) IS NULL THEN
        RETURN '';
    END IF;
    search_path := coalesce(substring(p.proconfig[1] FROM '=(.*)$'), search_path);
    tree := regexp_replace(concat(slipstream.parse_function_body(p, search_path), p.proargdefaults, p.probin),
        ' :(\w*location|stmt_len|list_start|list_end) -?\d+', '', 'g');
    RETURN concat(tree, (SELECT string_agg(slipstream.parse_function_calls(parts[1]::oid, search_path), '')
        FROM regexp_matches(tree, ' :(?:op)?funcid (\d+)', 'g') parts WHERE parts[1]::oid >= 16384));
END $$;

-- Whether an expression uses a whole value of one of types, and not only one of its fields.
CREATE OR REPLACE FUNCTION slipstream.uses_whole_values(tree text, types oid[]) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT regexp_replace(tree, '\{FIELDSELECT :arg \{VAR [^{}]*\}', '', 'g')
        ~ format(' :((var|const|result)type|row_typeid) (%s) ', array_to_string(types, '|'))
$$;

-- The indexes whose entries depend on the attributes of a row type. types are those that contain it. A new or renamed attribute
-- keeps the order of a B-tree, so that counts only with is_reordered.
CREATE OR REPLACE FUNCTION slipstream.list_row_type_indexes(types oid[], is_reordered boolean) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    WITH candidate(oids) AS (SELECT ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types)
        UNION SELECT objid FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (types) AND classid::bigint = 'pg_class'::regclass::bigint))
    SELECT indexrelid FROM candidate, LATERAL (SELECT * FROM pg_index WHERE indrelid = ANY (oids) OR indexrelid = ANY (oids) OFFSET 0) i
    WHERE slipstream.uses_whole_values(concat(indexprs, indpred), types)
        OR (is_reordered OR (SELECT relam FROM pg_class WHERE oid = indexrelid) <> (SELECT oid FROM pg_am WHERE amname = 'btree')) AND EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]) AND atttypid = ANY (types))
$$;
