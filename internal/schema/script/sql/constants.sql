-- Reads the constants of a node tree. Deparsing prints each with its type's output function, which is not exact for all types.

-- Whether a type's values can contain one of builtin_types, which are a type and its array type.
CREATE OR REPLACE FUNCTION slipstream.holds_type(type_oid oid, builtin_types regtype[]) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF type_oid < 16384 THEN
        RETURN type_oid::regtype = ANY (builtin_types);
    END IF;
    RETURN (SELECT slipstream.holds_type(typbasetype, builtin_types) OR slipstream.holds_type(typelem, builtin_types)
        OR true IN (SELECT slipstream.holds_type(atttypid, builtin_types) FROM pg_attribute WHERE attrelid = typrelid)
        OR typtype IN ('r', 'm') AND true IN (SELECT slipstream.holds_type(rngsubtype, builtin_types) FROM pg_range WHERE type_oid IN (rngtypid, rngmultitypid))
        FROM pg_type WHERE oid = type_oid);
END $$;

-- Decodes the bytes of a constant, which a node tree has as signed or unsigned numbers.
CREATE OR REPLACE FUNCTION slipstream.decode_constant(numbers text) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
    SELECT coalesce(string_agg(set_byte('0', 0, code::integer & 255), '' ORDER BY n), '') FROM unnest(string_to_array(trim(numbers), ' ')) WITH ORDINALITY b(code, n)
$$;

-- The constants of a node tree that hold one of builtin_types. content has no length word.
CREATE OR REPLACE FUNCTION slipstream.list_constants(tree text, builtin_types regtype[]) RETURNS TABLE (type_oid oid, content bytea) LANGUAGE sql STABLE AS $$
    SELECT split_part(matched[1], ' ', 2)::oid, substr(slipstream.decode_constant(split_part(matched[1], '[', 2)), 5)
    FROM regexp_matches(tree, format(':consttype (?:%s|[0-9]{5,}) [^][}]*[[][^]]*', array_to_string(builtin_types::oid[], '|')), 'g') matched
    WHERE slipstream.holds_type(split_part(matched[1], ' ', 2)::oid, builtin_types)
$$;

-- A constant as deparsing quotes it. quote_literal would also escape backslashes.
CREATE OR REPLACE FUNCTION slipstream.quote_constant(content text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT '''' || replace(content, '''', '''''') || ''''
$$;

-- The header of a composite value, an array or a range has a type's OID, which differs on a store.
CREATE OR REPLACE FUNCTION slipstream.clear_type_oid(type_oid oid, content bytea) RETURNS bytea LANGUAGE sql STABLE AS $$
    SELECT CASE (SELECT typcategory FROM pg_type WHERE oid = type_oid) WHEN 'C' THEN overlay(content PLACING int4send(0) FROM 5)
        WHEN 'A' THEN overlay(content PLACING int4send(0) FROM 9) WHEN 'R' THEN overlay(content PLACING int4send(0) FROM 1) ELSE content END
$$;

-- A list with one binding, whose name is a hash of contents, unless there are none.
CREATE OR REPLACE FUNCTION slipstream.describe_constants(contents bytea[]) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT to_jsonb(ARRAY(
        SELECT jsonb_build_object('class', 'constants', 'name', encode(sha256(string_agg(DISTINCT sha256(content), '' ORDER BY sha256(content))), 'hex'))
        FROM unnest(contents) content HAVING count(*) > 0))
$$;

-- describe_constants for the extensions' types whose output functions omit digits. Their other bytes are derived or not initialized.
CREATE OR REPLACE FUNCTION slipstream.describe_rounded_constants(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    pattern CONSTANT text := ':consttype [0-9]{5,} [^][}]* :constlen (?:8|12|52|65) [^][}]*[[][^]]*';
BEGIN
    IF tree IS NULL OR tree !~ pattern THEN
        RETURN '[]';
    END IF;
    RETURN slipstream.describe_constants(ARRAY(
        SELECT substr(slipstream.decode_constant(split_part(matched[1], '[', 2)), first_byte, byte_count) FROM regexp_matches(tree, pattern, 'g') matched
        JOIN (VALUES ('seg', 1, 8), ('issn', 1, 8), ('box2d', 9, 32), ('box3d', 1, 48), ('spheroid', 1, 16)) rounded(type_name, first_byte, byte_count)
            ON type_name = (SELECT typname::text FROM pg_type WHERE oid = split_part(matched[1], ' ', 2)::oid AND typsend::oid = 0)));
END $$;
