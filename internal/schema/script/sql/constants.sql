-- Reads the constants of a node tree. Deparsing prints each with its type's output function, which is not exact for all types.

-- Whether a type's values can contain one of builtin_types, which include their array types. An extension's type needs none.
CREATE OR REPLACE FUNCTION slipstream.holds_type(type_oid oid, builtin_types regtype[]) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF type_oid < 16384 OR type_oid::regtype = ANY (builtin_types) THEN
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
-- Some builds also leave arbitrary bytes in a composite value's modifier, address and hint bits.
CREATE OR REPLACE FUNCTION slipstream.clear_type_oid(type_oid oid, content bytea) RETURNS bytea LANGUAGE sql STABLE AS $$
    SELECT CASE (SELECT typcategory FROM pg_type WHERE oid = type_oid)
        WHEN 'C' THEN set_byte(overlay(content PLACING decode('ffffffff00000000ffffffff0000', 'hex') FROM 1), 17, 0)
        WHEN 'A' THEN overlay(content PLACING int4send(0) FROM 9) WHEN 'R' THEN overlay(content PLACING int4send(0) FROM 1) ELSE content END
$$;

-- A list with one binding, whose name is a hash of contents, unless there are none.
CREATE OR REPLACE FUNCTION slipstream.describe_constants(contents bytea[]) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT to_jsonb(ARRAY(
        SELECT jsonb_build_object('class', 'constants', 'name', encode(sha256(string_agg(DISTINCT sha256(content), '' ORDER BY sha256(content))), 'hex'))
        FROM unnest(contents) content HAVING count(*) > 0))
$$;

-- describe_constants for those that hold an extension's type whose output function omits digits. Of such a value, the bytes that
-- are not listed are derived or not initialized. A container is compared whole, so it can differ although its text is exact.
CREATE OR REPLACE FUNCTION slipstream.describe_rounded_constants(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    pattern CONSTANT text := ':consttype [0-9]{5,} [^][}]* :constlen (?:8|12|52|65) [^][}]*[[][^]]*';
    rounded_types regtype[];
BEGIN
    IF tree ~ ':consttype [0-9]{5}' THEN
        rounded_types := ARRAY(SELECT oid FROM pg_type WHERE typname = ANY ('{seg,issn,upc,box2d,box3d,spheroid}') AND typsend::oid = 0);
    END IF;
    IF rounded_types <> '{}' IS NOT TRUE THEN
        RETURN '[]';
    END IF;
    RETURN slipstream.describe_constants(ARRAY(
        SELECT substr(slipstream.decode_constant(split_part(matched[1], '[', 2)), first_byte, byte_count) FROM regexp_matches(tree, pattern, 'g') matched
        JOIN (VALUES ('seg', 1, 8), ('issn', 1, 8), ('upc', 1, 8), ('box2d', 9, 32), ('box3d', 1, 48), ('spheroid', 1, 16))
            rounded(type_name, first_byte, byte_count)
            ON type_name = (SELECT typname::text FROM pg_type WHERE oid = split_part(matched[1], ' ', 2)::oid AND typsend::oid = 0)
        UNION ALL SELECT slipstream.clear_type_oid(type_oid, content) FROM slipstream.list_constants(tree, rounded_types)
        WHERE type_oid::regtype <> ALL (rounded_types)));
END $$;

-- describe_constants for those that hold a jsonpath, whose text lacks the parentheses of ($.a * $.b).abs() + 1.
-- Replicas of release bbbd2b3 would refuse each such definition. With this class and isType, they ignore the binding.
CREATE OR REPLACE FUNCTION slipstream.describe_path_constants(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF tree ~ ':consttype (407[23]|[0-9]{5,}) ' THEN
        RETURN (SELECT coalesce(jsonb_agg(binding || '{"class": "path constants", "isType": true}'), '[]')
            FROM jsonb_array_elements(slipstream.describe_constants(ARRAY(
                SELECT slipstream.clear_type_oid(type_oid, content) FROM slipstream.list_constants(tree, '{jsonpath,jsonpath[]}')))) binding);
    END IF;
    RETURN '[]';
END $$;

-- The built-in types that hold floating-point numbers. The text of NaN has neither its sign nor its payload.
CREATE OR REPLACE FUNCTION slipstream.list_float_types() RETURNS regtype[] LANGUAGE sql IMMUTABLE AS $$
    SELECT '{float4,float8,point,line,lseg,box,path,polygon,circle,_float4,_float8,_point,_line,_lseg,_box,_path,_polygon,_circle}'::regtype[]
$$;

-- The constants that have the exponent of NaN at any offset, unless they are the number that the text NaN gives. Any user's type can hold one.
CREATE OR REPLACE FUNCTION slipstream.list_possible_nans(tree text) RETURNS SETOF bytea LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN matched[1] ~ ' :constlen -1 ' THEN slipstream.clear_type_oid(type_oid, substr(content, 5)) ELSE content END
    FROM regexp_matches(tree, format(':consttype (?:%s|[0-9]{5,}) [^][}]*[[][^]]*', array_to_string(slipstream.list_float_types()::oid[], '|')), 'g') matched,
        CAST(split_part(matched[1], ' ', 2) AS oid) type_oid, split_part(matched[1], '[', 2) numbers, slipstream.decode_constant(numbers) content
    WHERE numbers ~ ' (-[0-9]+|12[89]|1[3-9][0-9]|2[0-9][0-9]) (127|-1|255) '
      AND (type_oid::bigint, encode(content, 'hex')) NOT IN ((700, '0000c07f00000000'), (701, '000000000000f87f'))
$$;
