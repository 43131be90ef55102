-- Deparsing prints a constant with its type's output function, which is not exact for xml.

-- Whether a type's values can contain xml, whose output function changes a declaration and drops a leading newline.
CREATE OR REPLACE FUNCTION slipstream.holds_xml(type_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    IF type_oid < 16384 THEN
        RETURN type_oid IN ('xml'::regtype, 'xml[]'::regtype);
    END IF;
    RETURN (SELECT slipstream.holds_xml(typbasetype) OR slipstream.holds_xml(typelem)
        OR true IN (SELECT slipstream.holds_xml(atttypid) FROM pg_attribute WHERE attrelid = typrelid) FROM pg_type WHERE oid = type_oid);
END $$;

-- The constants of a node tree that hold xml. content has no length word.
CREATE OR REPLACE FUNCTION slipstream.list_xml_constants(tree text) RETURNS TABLE (type_oid oid, content bytea) LANGUAGE sql STABLE AS $$
    SELECT split_part(matched[1], ' ', 2)::oid, (SELECT coalesce(string_agg(set_byte('0', 0, code::integer & 255), '' ORDER BY n), '')
        FROM unnest(string_to_array(trim(split_part(matched[1], '[', 2)), ' ')) WITH ORDINALITY b(code, n) WHERE n > 4)
    FROM regexp_matches(tree, ':consttype (?:14[23]|[0-9]{5,}) [^][}]*[[][^]]*', 'g') matched
    WHERE slipstream.holds_xml(split_part(matched[1], ' ', 2)::oid)
$$;

-- Gives the xml constants in the deparsed text of a tree their stored form. describe_xml_constants reveals those that it cannot restore.
CREATE OR REPLACE FUNCTION slipstream.restore_xml_constants(deparsed text, tree text) RETURNS text LANGUAGE plpgsql STABLE SET xmloption = content AS $$
DECLARE
    stored text;
BEGIN
    IF strpos(deparsed, '::"xml"') > 0 THEN
        FOR stored IN SELECT DISTINCT convert_from(content, getdatabaseencoding()) FROM slipstream.list_xml_constants(tree) WHERE type_oid = 'xml'::regtype LOOP
            deparsed := replace(deparsed, format('''%s''::"xml"', replace(format('%s', stored::xml), '''', '''''')),
                format('''%s''::"xml"', replace(stored, '''', '''''')));
        END LOOP;
    END IF;
    RETURN deparsed;
END $$;

-- A list with one binding, whose name is a hash of those constants. It is empty unless one of them has a declaration or a newline.
CREATE OR REPLACE FUNCTION slipstream.describe_xml_constants(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN to_jsonb(ARRAY(
        SELECT jsonb_build_object('class', 'constants', 'name', encode(sha256(string_agg(DISTINCT sha256(content), '' ORDER BY sha256(content))), 'hex'))
        -- The header of a composite value or an array has a type's OID, which differs on a store.
        FROM (SELECT CASE (SELECT typcategory FROM pg_type WHERE oid = type_oid)
                WHEN 'C' THEN overlay(content PLACING int4send(0) FROM 5) WHEN 'A' THEN overlay(content PLACING int4send(0) FROM 9) ELSE content END
            FROM slipstream.list_xml_constants(tree)) c(content)
        HAVING bool_or(position('<?xml' IN content) > 0 OR position(decode('0a', 'hex') IN content) > 0)));
END $$;
