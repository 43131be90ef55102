-- Deparsing that the primary uses to describe objects, and a store to describe them to a peer.
-- It quotes all identifiers, because the store's version can have more keywords.

-- A payload holds 256 MiB, and any role can write a larger definition. A node tree has up to 5 characters for a byte of a constant.
CREATE OR REPLACE FUNCTION slipstream.is_oversized(content text, tree text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT (octet_length(content) > 32 << 20 OR octet_length(tree) > 160 << 20) IS TRUE
$$;

CREATE OR REPLACE FUNCTION slipstream.restore_constants(deparsed text, tree text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- Deparsing prints the marks of CYCLE as 'Y'::text, where the grammar takes only text 'Y'. The first group keeps other quoted text.
    IF strpos(tree, '{CTECYCLECLAUSE') > 0 THEN
        deparsed := regexp_replace(deparsed, $pattern$(?x) ('[^']*' | "[^"]*")
            | (\ TO\  | \ DEFAULT\ ) (?: ((?:'[^']*')+) :: ((?:"[^"]*" | [a-z\ .] | [(][0-9,]+[)])+) | (NULL) :: (?:"[^"]*" | [a-z\ .] | [(][0-9,]+[)])+ )
              (?=\ DEFAULT\  | \ USING\ )$pattern$, '\1\2\4\3\5', 'g');
    END IF;
    RETURN slipstream.restore_tsquery_constants(slipstream.restore_xml_constants(deparsed, tree), tree, '::"tsquery"');
END $$;

-- The text for a store, or oversizedText of invalidtext.go.
CREATE OR REPLACE FUNCTION slipstream.finish_deparsing(deparsed text, tree text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN slipstream.is_oversized(deparsed, tree) THEN chr(26) || '[]' ELSE slipstream.restore_constants(deparsed, tree) END;
END $$;

CREATE OR REPLACE FUNCTION slipstream.deparse_expression(tree pg_node_tree, table_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET quote_all_identifiers = on AS 'BEGIN RETURN slipstream.finish_deparsing(pg_get_expr(tree, table_oid), tree); END';

CREATE OR REPLACE FUNCTION slipstream.deparse_view(view_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET quote_all_identifiers = on AS $$
BEGIN
    RETURN slipstream.finish_deparsing(pg_get_viewdef(view_oid), (SELECT ev_action FROM pg_rewrite WHERE ev_class = view_oid AND rulename = '_RETURN'));
END $$;

CREATE OR REPLACE FUNCTION slipstream.deparse_partition_key(table_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET quote_all_identifiers = on AS $$
BEGIN
    RETURN slipstream.restore_constants(pg_get_partkeydef(table_oid), (SELECT partexprs FROM pg_partitioned_table WHERE partrelid = table_oid));
END $$;

CREATE OR REPLACE FUNCTION slipstream.deparse_bound(tree pg_node_tree, partition_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT AS $$ BEGIN RETURN slipstream.restore_tsquery_constants(pg_get_expr(tree, partition_oid), tree, ''); END $$;

-- Everything after "CREATE INDEX name ON table ".
CREATE OR REPLACE FUNCTION slipstream.get_index_body(index_oid oid, table_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET quote_all_identifiers = on AS $$
DECLARE
    statement text := slipstream.restore_constants(pg_get_indexdef(index_oid), (SELECT concat(indexprs, indpred) FROM pg_index WHERE indexrelid = index_oid));
    marker text := ' ' || table_oid::regclass::text || ' USING ';
BEGIN
    statement := substr(statement, strpos(statement, ' INDEX ') + length(' INDEX ')
        + length((pg_identify_object('pg_class'::regclass, index_oid, 0)).name));
    RETURN 'USING ' || substr(statement, strpos(statement, marker) + length(marker));
END $$;

-- An index's expressions and predicate as a select list, or NULL if it has neither.
CREATE OR REPLACE FUNCTION slipstream.get_index_expressions(i pg_index) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT nullif(concat_ws(', ', slipstream.deparse_expression(i.indexprs, i.indrelid), slipstream.deparse_expression(i.indpred, i.indrelid)), '')
$$;

CREATE OR REPLACE FUNCTION slipstream.get_object_name(catalog regclass, object_oid oid) RETURNS text LANGUAGE sql STABLE STRICT AS $$
    SELECT (pg_identify_object(catalog, nullif(object_oid, 0), 0)).identity
$$;

-- The statement that creates a function, aggregate, operator, collation or text search object.
CREATE OR REPLACE FUNCTION slipstream.get_create_statement(class text, object_oid oid) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET quote_all_identifiers = on AS $$
BEGIN
    CASE class
    WHEN 'function' THEN
        IF NOT EXISTS (SELECT FROM pg_aggregate WHERE aggfnoid = object_oid) THEN
            RETURN slipstream.finish_deparsing(pg_get_functiondef(object_oid), (SELECT concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid = object_oid));
        END IF;
        RETURN (SELECT format('CREATE OR REPLACE AGGREGATE %s.%I(%s) (%s)', pronamespace::regnamespace, proname,
            coalesce(nullif(pg_get_function_arguments(p.oid), ''), '*'), concat_ws(', ',
                'SFUNC = ' || aggtransfn::text, 'STYPE = ' || aggtranstype::regtype::text,
                'SSPACE = ' || aggtransspace::text, 'INITCOND = ' || quote_literal(agginitval),
                'FINALFUNC = ' || nullif(aggfinalfn::text, '-'), CASE WHEN aggfinalextra THEN 'FINALFUNC_EXTRA' END,
                'FINALFUNC_MODIFY = ' || CASE aggfinalmodify WHEN 'r' THEN 'READ_ONLY' WHEN 's' THEN 'SHAREABLE' ELSE 'READ_WRITE' END,
                'COMBINEFUNC = ' || nullif(aggcombinefn::text, '-'),
                'SERIALFUNC = ' || nullif(aggserialfn::text, '-'), 'DESERIALFUNC = ' || nullif(aggdeserialfn::text, '-'),
                'MSFUNC = ' || nullif(aggmtransfn::text, '-'), 'MINVFUNC = ' || nullif(aggminvtransfn::text, '-'),
                'MSTYPE = ' || nullif(aggmtranstype, 0)::regtype::text, 'MSSPACE = ' || aggmtransspace::text, 'MINITCOND = ' || quote_literal(aggminitval),
                'MFINALFUNC = ' || nullif(aggmfinalfn::text, '-'), CASE WHEN aggmfinalextra THEN 'MFINALFUNC_EXTRA' END,
                'MFINALFUNC_MODIFY = ' || CASE aggmfinalmodify WHEN 'r' THEN 'READ_ONLY' WHEN 's' THEN 'SHAREABLE' ELSE 'READ_WRITE' END,
                'PARALLEL = ' || CASE proparallel WHEN 's' THEN 'SAFE' WHEN 'r' THEN 'RESTRICTED' ELSE 'UNSAFE' END,
                CASE aggkind WHEN 'h' THEN 'HYPOTHETICAL' END))
            FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid WHERE p.oid = object_oid);
    WHEN 'operator' THEN
        RETURN (SELECT format('CREATE OPERATOR %s.%s (%s)', oprnamespace::regnamespace, oprname, concat_ws(', ',
                'FUNCTION = ' || oprcode::text, 'LEFTARG = ' || nullif(oprleft, 0)::regtype::text, 'RIGHTARG = ' || oprright::regtype::text))
            FROM pg_operator WHERE oid = object_oid);
    WHEN 'collation' THEN
        -- The row goes through jsonb because the locale columns differ between major versions.
        RETURN (SELECT format('CREATE COLLATION %s (%s)', slipstream.get_object_name('pg_collation', c.oid), concat_ws(', ',
                CASE collprovider WHEN 'c' THEN format('LC_COLLATE = %L, LC_CTYPE = %L', collcollate, collctype)
                ELSE format('PROVIDER = %s, LOCALE = %L', CASE collprovider WHEN 'i' THEN 'icu' ELSE 'builtin' END,
                    coalesce(j ->> 'colllocale', j ->> 'colliculocale', j ->> 'collcollate')) END,
                'RULES = ' || quote_literal(j ->> 'collicurules'), 'DETERMINISTIC = ' || collisdeterministic::text))
            FROM pg_collation c, to_jsonb(c) j WHERE c.oid = object_oid);
    WHEN 'dictionary' THEN
        RETURN (SELECT format('CREATE TEXT SEARCH DICTIONARY %s (%s)', oid::regdictionary,
                concat_ws(', ', 'TEMPLATE = ' || slipstream.get_object_name('pg_ts_template', dicttemplate), dictinitoption))
            FROM pg_ts_dict WHERE oid = object_oid);
    WHEN 'configuration' THEN
        RETURN (SELECT format('CREATE TEXT SEARCH CONFIGURATION %s (PARSER = %s)', oid::regconfig,
                slipstream.get_object_name('pg_ts_parser', cfgparser))
            FROM pg_ts_config WHERE oid = object_oid);
    END CASE;
END $$;

-- The statements that fill an empty text search configuration.
CREATE OR REPLACE FUNCTION slipstream.get_mapping_statements(configuration oid) RETURNS text LANGUAGE sql STABLE STRICT AS $$
    SELECT string_agg(statement, '; ' ORDER BY statement) FROM (
        SELECT format('ALTER TEXT SEARCH CONFIGURATION %s ADD MAPPING FOR %I WITH %s', configuration::regconfig, t.alias,
            string_agg(mapdict::regdictionary::text, ', ' ORDER BY mapseqno))
        FROM pg_ts_config c JOIN pg_ts_config_map ON mapcfg = c.oid JOIN ts_token_type(cfgparser) t ON t.tokid = maptokentype
        WHERE c.oid = configuration GROUP BY t.alias) m(statement)
$$;

-- The parameters of CREATE TYPE AS RANGE other than the subtype and the collation, or NULL for another type.
CREATE OR REPLACE FUNCTION slipstream.get_range_parameters(type_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat_ws(', ', (SELECT format('SUBTYPE_OPCLASS = %s.%I', opcnamespace::regnamespace, opcname) FROM pg_opclass WHERE oid = rngsubopc),
        'MULTIRANGE_TYPE_NAME = ' || rngmultitypid::regtype::text, 'CANONICAL = ' || nullif(rngcanonical::text, '-'))
    FROM pg_range WHERE rngtypid = type_oid
$$;

-- The multirange type and the constructors of a range type, each with the field of the range's description that names it.
CREATE OR REPLACE FUNCTION slipstream.list_range_parts(range_oid oid)
RETURNS TABLE (field text, catalog oid, part_oid oid, part_name name, schema_oid oid, row_xmin xid) LANGUAGE sql STABLE AS $$
    SELECT 'multirange', t.tableoid, t.oid, typname, typnamespace, t.xmin FROM pg_range JOIN pg_type t ON t.oid = rngmultitypid WHERE rngtypid = range_oid
    UNION ALL
    SELECT prosrc, p.tableoid, p.oid, proname, pronamespace, p.xmin FROM pg_range, LATERAL (
            SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (ARRAY[rngtypid, rngmultitypid]) OFFSET 0) d
        JOIN pg_proc p ON p.oid = objid
    WHERE rngtypid = range_oid AND classid = 'pg_proc'::regclass AND deptype = 'i'
$$;
