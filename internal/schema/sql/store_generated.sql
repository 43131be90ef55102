-- The setting that the result of an expression depends on although PostgreSQL takes it for immutable, or NULL.
CREATE OR REPLACE FUNCTION slipstream.find_setting_dependency(tree text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    node text;
    setting text;
BEGIN
    LOOP -- Each innermost node is replaced by its type, until the tree is gone.
        node := substring(tree FROM '\{[^{}]*\}');
        SELECT CASE WHEN prosrc ~ '^(float[48]|(point|lseg|line|box|path|poly|circle|cube)_)out$' THEN 'extra_float_digits'
            WHEN prosrc = 'byteaout' THEN 'bytea_output' WHEN prosrc = 'quote_ident' THEN 'quote_all_identifiers' END
        INTO setting FROM pg_proc WHERE oid = coalesce(substring(node FROM '^\{FUNCEXPR :funcid (\d+)')::oid,
            (SELECT typoutput::oid FROM pg_type WHERE oid = substring(node FROM '^\{COERCEVIAIO :arg <(\d+)>')::oid));
        EXIT WHEN node IS NULL OR setting IS NOT NULL;
        tree := replace(tree, node, concat('<', coalesce(
            substring(node FROM ' :(?:var|const|funcresult|opresult|result|case|coalesce|minmax|refres)type (\d+)'), substring(node FROM '<(\d+)>')), '>'));
    END LOOP;
    RETURN setting;
END $$;
