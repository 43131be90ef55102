-- The output function of xml changes a declaration and drops a leading newline.

-- Gives the xml constants in the deparsed text of a tree their stored form. describe_xml_constants reveals those that it cannot restore.
CREATE OR REPLACE FUNCTION slipstream.restore_xml_constants(deparsed text, tree text) RETURNS text LANGUAGE plpgsql STABLE SET xmloption = content AS $$
DECLARE
    stored text;
BEGIN
    IF strpos(deparsed, '::"xml"') > 0 THEN
        FOR stored IN SELECT DISTINCT convert_from(content, getdatabaseencoding()) FROM slipstream.list_constants(tree, '{xml,xml[]}') WHERE type_oid = 'xml'::regtype LOOP
            deparsed := replace(deparsed, slipstream.quote_constant(format('%s', stored::xml)) || '::"xml"', slipstream.quote_constant(stored) || '::"xml"');
        END LOOP;
    END IF;
    RETURN deparsed;
END $$;

-- A list with one binding, whose name is a hash of the constants that hold xml. It is empty unless one of them has a declaration or a newline.
CREATE OR REPLACE FUNCTION slipstream.describe_xml_constants(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT slipstream.describe_constants(array_agg(content))
        FROM (SELECT slipstream.clear_type_oid(type_oid, content) FROM slipstream.list_constants(tree, '{xml,xml[]}')) c(content)
        HAVING bool_or(position('<?xml' IN content) > 0 OR position(decode('0a', 'hex') IN content) > 0)), '[]');
END $$;
