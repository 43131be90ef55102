-- The setting that the text of a type's values depends on, or NULL.
CREATE OR REPLACE FUNCTION slipstream.find_output_setting(type_oid oid) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN (SELECT CASE WHEN prosrc ~ '^(float[48]|(point|lseg|line|box|path|poly|circle|cube)_)out$' THEN 'extra_float_digits'
            WHEN prosrc = 'byteaout' THEN 'bytea_output' WHEN prosrc = 'timestamptz_out' THEN 'TimeZone' WHEN prosrc ~ '^(date|timestamp)_out$' THEN 'DateStyle'
            WHEN prosrc = 'interval_out' THEN 'IntervalStyle' WHEN prosrc = 'cash_out' THEN 'lc_monetary'
            ELSE (SELECT min(slipstream.find_output_setting(part)) FROM unnest(ARRAY[typelem, typbasetype]
                || ARRAY(SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))
                || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)) part WHERE part <> 0) END
        FROM pg_type t JOIN pg_proc p ON p.oid = typoutput WHERE t.oid = type_oid);
END $$;

-- The setting that the result of an expression depends on although PostgreSQL takes it for immutable, or NULL.
CREATE OR REPLACE FUNCTION slipstream.find_setting_dependency(tree text) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    node text;
    called pg_proc;
    argument_types oid[];
    setting text;
BEGIN
    tree := regexp_replace(tree, '\\.', '', 'g'); -- A name can have escaped braces.
    LOOP -- Each innermost node is replaced by its type, or by those of its arguments, until the tree is gone.
        node := substring(tree FROM '\{[^{}]*\}');
        called := (SELECT p FROM pg_proc p WHERE oid = substring(node FROM ' :(?:op)?funcid (\d+)')::oid);
        argument_types := ARRAY(SELECT parts[1]::oid FROM regexp_matches(node, '<(\d+)>', 'g') parts);
        IF called.prosrc = 'quote_ident' THEN
            setting := 'quote_all_identifiers';
        -- These call the output functions of their arguments. PostgreSQL accepts a function that is not immutable if it can inline it, as that of text || float8.
        ELSIF node ~ '^\{(COERCEVIAIO|XMLEXPR|JSONCONSTRUCTOREXPR) ' OR called.provolatile <> 'i' OR called.prosrc = 'hstore_from_record' THEN
            SELECT min(name) INTO setting FROM unnest(argument_types) type_oid, slipstream.find_output_setting(type_oid) name
            WHERE name <> 'DateStyle' OR node !~ '^\{XMLEXPR ' OR type_oid NOT IN ('date'::regtype, 'timestamp'::regtype);
        END IF;
        EXIT WHEN node IS NULL OR setting IS NOT NULL;
        tree := replace(tree, node, concat('<', coalesce(
            substring(node FROM ' :(?:(?:var|const|funcresult|opresult|result|case|coalesce|minmax|refres)type|typeId) (\d+)'),
            CASE WHEN node ~ '^\{(XMLEXPR|JSON(CONSTRUCTOR)?EXPR|JSONISPREDICATE|BOOLEXPR|NULLTEST|SCALARARRAYOPEXPR|ROWCOMPARE(EXPR)?) ' THEN '0' END,
            array_to_string(argument_types, '><')), '>'));
    END LOOP;
    RETURN setting;
END $$;
