-- The objects that the names in a definition have resolved to. The primary and a store run the same code; see object_binding.go.

-- The function that a store's cast wrapper calls (cast.go), or else function_oid.
CREATE OR REPLACE FUNCTION slipstream.unwrap_cast_function(function_oid oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT substring(caller.prosqlbody::text FROM ' :funcid (\d+)')::oid FROM pg_proc wrapper, LATERAL (
            SELECT prosqlbody FROM pg_proc WHERE proname = (wrapper.proname || '_caller')::name AND pronamespace = wrapper.pronamespace OFFSET 0) caller
        WHERE wrapper.oid = function_oid AND wrapper.pronamespace = 'slipstream'::regnamespace), function_oid);
END $$;

-- What a node tree refers to. pg_depend omits built-in objects, and does not count uses. Each Var is a column of table_oid, unless that is NULL.
-- The default collation is left out, because the text of an expression does not fix which of its nodes record it.
CREATE OR REPLACE FUNCTION slipstream.list_tree_references(tree text, table_oid oid)
RETURNS TABLE (catalog oid, object_oid oid, attribute_number integer, use_count integer) LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN field IN (':funcid', ':aggfnoid', ':winfnoid') THEN 'pg_proc'::regclass
            WHEN field IN (':relid', ':varattno') THEN 'pg_class'::regclass
            WHEN field IN (':inputcollid', ':collOid', ':collation') THEN 'pg_collation'::regclass ELSE 'pg_operator'::regclass END::oid,
        CASE field WHEN ':varattno' THEN table_oid ELSE value::oid END, CASE field WHEN ':varattno' THEN value::integer ELSE 0 END,
        (field IN (':opno', ':opnos'))::integer
    FROM regexp_matches(tree, ' :(?:funcid|aggfnoid|winfnoid|opno|eqop|sortop|relid|inputcollid|collOid|collation'
            || CASE WHEN table_oid IS NULL THEN '' ELSE '|varattno' END || ') [1-9][0-9]*| :opnos \(o[ 0-9]*', 'g') matched,
        split_part(matched[1], ' ', 2) field, unnest((string_to_array(matched[1], ' '))[3:]) value
    WHERE value <> '(o' AND NOT (value = '100' AND field IN (':inputcollid', ':collOid', ':collation'))
$$;

-- One binding, or NULL for an object that is never compared or named.
CREATE OR REPLACE FUNCTION slipstream.describe_binding(catalog oid, object_oid oid, attribute_number integer) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    class text;
    object_name text;
    schema_oid oid;
    schema_name text;
    detail text;
    is_type boolean := catalog = 'pg_type'::regclass;
    is_renamed boolean;
BEGIN
    IF is_type THEN -- SQL text names an array by its element, and a row type by its relation.
        SELECT CASE e.typrelid WHEN 0 THEN catalog ELSE 'pg_class'::regclass END, coalesce(nullif(e.typrelid, 0), e.oid) INTO catalog, object_oid
        FROM pg_type t JOIN pg_type e ON e.oid = CASE WHEN t.typtype = 'b' AND t.typelem <> 0 AND t.typlen = -1 THEN t.typelem ELSE t.oid END
        WHERE t.oid = object_oid;
    END IF;
    CASE catalog
    WHEN 'pg_class'::regclass THEN
        SELECT CASE attribute_number WHEN 0 THEN 'relation' ELSE 'column' END, relname, relnamespace,
            (SELECT attname FROM pg_attribute WHERE attrelid = object_oid AND attnum = attribute_number)
        INTO class, object_name, schema_oid, detail FROM pg_class WHERE oid = object_oid;
    WHEN 'pg_proc'::regclass THEN -- The text of an expression does not fix where the built-in casts are called.
        SELECT 'function', replace(proname, 'slipstream_builtin_', ''), pronamespace INTO class, object_name, schema_oid FROM pg_proc
        WHERE oid = object_oid AND NOT EXISTS (
            SELECT FROM pg_cast WHERE castsource = proargtypes[0] AND castfunc = object_oid AND pg_cast.oid < 16384 OFFSET 0);
    WHEN 'pg_operator'::regclass THEN
        SELECT 'operator', oprname, oprnamespace,
            concat_ws(', ', (SELECT typname FROM pg_type WHERE oid = oprleft), (SELECT typname FROM pg_type WHERE oid = oprright))
        INTO class, object_name, schema_oid, detail FROM pg_operator WHERE oid = object_oid;
    WHEN 'pg_type'::regclass THEN SELECT 'type', typname, typnamespace INTO class, object_name, schema_oid FROM pg_type WHERE oid = object_oid;
    WHEN 'pg_collation'::regclass THEN SELECT 'collation', collname, collnamespace INTO class, object_name, schema_oid FROM pg_collation WHERE oid = object_oid;
    WHEN 'pg_ts_dict'::regclass THEN SELECT 'dictionary', dictname, dictnamespace INTO class, object_name, schema_oid FROM pg_ts_dict WHERE oid = object_oid;
    WHEN 'pg_ts_config'::regclass THEN SELECT 'configuration', cfgname, cfgnamespace INTO class, object_name, schema_oid FROM pg_ts_config WHERE oid = object_oid;
    WHEN 'pg_namespace'::regclass THEN SELECT 'schema', nspname, oid INTO class, object_name, schema_oid FROM pg_namespace WHERE oid = object_oid;
    ELSE NULL;
    END CASE;
    -- Deparsing reads the catalog cache, which can be newer than the snapshot.
    SELECT nspname, CASE WHEN xmax <> '0' THEN quote_ident(nspname) <> oid::regnamespace::text END INTO schema_name, is_renamed
    FROM pg_namespace WHERE oid = schema_oid;
    IF NOT FOUND OR (class = 'column' OR is_type) AND schema_name IN ('pg_catalog', 'information_schema') THEN
        RETURN NULL;
    END IF;
    RETURN jsonb_strip_nulls(jsonb_build_object('class', class, 'oid', object_oid::bigint, 'sub', nullif(attribute_number, 0),
        'name', object_name, 'detail', detail, 'schema', schema_oid::bigint, 'schemaName', schema_name,
        'isType', nullif(is_type, false), 'isRenamed', nullif(is_renamed, false),
        'extension', CASE WHEN object_oid >= 16384 AND attribute_number = 0 THEN (SELECT extname FROM pg_extension WHERE oid = (
            SELECT refobjid FROM pg_depend WHERE classid = catalog AND objid = object_oid AND deptype = 'e')) END));
END $$;

-- A list with one binding if a constant of the tree has a PostGIS point with NaN coordinates, which is deparsed as POINT EMPTY (internal/postgis).
CREATE OR REPLACE FUNCTION slipstream.describe_nan_points(tree text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF strpos(tree, ' 1 0 0 0 1 0 0 0 ') > 0 THEN
        IF EXISTS (SELECT FROM pg_extension WHERE extname = 'postgis')
            AND tree ~ ':consttype [0-9]{5,} [^]}]* 1 0 0 0 1 0 0 0(( -?[0-9]+){6} (-8|248) (127|-1|255)){2} '
        THEN
            RETURN '[{"class": "constants", "name": "NaN point"}]';
        END IF;
    END IF;
    RETURN '[]';
END $$;

-- The bindings of a view, a partition key, an index, a column, or an object of another catalog.
CREATE OR REPLACE FUNCTION slipstream.list_bindings(object_catalog regclass, own_oid oid, own_attribute_number integer) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    tree text;
    table_oid oid;
    -- The row that holds the tree, if it is another object.
    part_catalog oid;
    part_oid oid;
    nan_constants bytea[];
BEGIN
    IF object_catalog = 'pg_proc'::regclass THEN
        SELECT concat(prosqlbody, proargdefaults) INTO tree FROM pg_proc WHERE oid = own_oid;
    ELSIF object_catalog = 'pg_policy'::regclass THEN
        SELECT concat(polqual, polwithcheck) INTO tree FROM pg_policy WHERE oid = own_oid;
    ELSIF object_catalog = 'pg_constraint'::regclass THEN
        SELECT conbin INTO tree FROM pg_constraint WHERE oid = own_oid;
    ELSIF own_attribute_number <> 0 THEN
        SELECT adbin, adrelid, tableoid, oid INTO tree, table_oid, part_catalog, part_oid FROM ONLY pg_attrdef WHERE adrelid = own_oid AND adnum = own_attribute_number;
    ELSIF object_catalog = 'pg_class'::regclass THEN
        SELECT ev_action, tableoid, oid INTO tree, part_catalog, part_oid FROM pg_rewrite WHERE ev_class = own_oid AND rulename = '_RETURN';
        IF NOT FOUND THEN
            SELECT partexprs, partrelid INTO tree, table_oid FROM pg_partitioned_table WHERE partrelid = own_oid;
        END IF;
        IF NOT FOUND THEN
            SELECT concat(indexprs, indpred), indrelid INTO tree, table_oid FROM pg_index WHERE indexrelid = own_oid;
        END IF;
    END IF;
    IF slipstream.is_oversized(NULL, tree) THEN
        tree := NULL;
    END IF;
    IF tree ~ ' (127|-1|255) [^:]*[]]' THEN
        nan_constants := ARRAY(SELECT slipstream.list_possible_nans(tree));
    END IF;
    -- A container can differ on a store in its OIDs and dropped attributes. So those bytes count only if the definition's text has NaN.
    IF nan_constants <> '{}' THEN
        nan_constants := CASE WHEN strpos(CASE
            WHEN object_catalog = 'pg_proc'::regclass THEN pg_get_functiondef(own_oid)
            WHEN object_catalog = 'pg_constraint'::regclass THEN pg_get_constraintdef(own_oid)
            WHEN object_catalog = 'pg_policy'::regclass
                THEN (SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE oid = own_oid)
            WHEN own_attribute_number <> 0 THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE oid = part_oid)
            ELSE coalesce(pg_get_viewdef(own_oid), pg_get_partkeydef(own_oid), pg_get_indexdef(own_oid)) END, 'NaN') > 0 THEN nan_constants END;
    END IF;
    RETURN (SELECT coalesce(jsonb_agg(CASE WHEN use_count > 0 THEN binding || jsonb_build_object('useCount', use_count) ELSE binding END), '[]') FROM (
        SELECT slipstream.describe_binding(catalog, object_oid, attribute_number), sum(use_count) FROM (
            SELECT * FROM slipstream.list_tree_references(tree, table_oid)
            UNION ALL
            SELECT refclassid, refobjid, refobjsubid, 0
            FROM (VALUES (object_catalog::oid, own_oid, own_attribute_number), (part_catalog, part_oid, 0)) o(catalog, oid, sub), LATERAL (
                SELECT * FROM pg_depend WHERE classid = o.catalog AND objid = o.oid AND objsubid = o.sub OFFSET 0) d
            -- In version 14, a generated column has automatic dependencies in place of its expression's.
            WHERE (deptype = 'n' OR deptype = 'a' AND sub <> 0) AND (refobjid >= 16384 OR refobjid = 2200)
        ) referenced(catalog, referenced_oid, attribute_number, use_count), LATERAL (SELECT CASE
            WHEN catalog = 'pg_proc'::regclass AND referenced_oid >= 16384 THEN slipstream.unwrap_cast_function(referenced_oid) ELSE referenced_oid END) u(object_oid)
        -- Before version 16, a view refers to itself.
        WHERE (catalog, object_oid, attribute_number) <> (object_catalog::oid, own_oid, 0)
        GROUP BY catalog, object_oid, attribute_number ORDER BY catalog, object_oid, attribute_number OFFSET 0) b(binding, use_count)
        WHERE binding IS NOT NULL) || slipstream.describe_xml_constants(tree) || slipstream.describe_tsquery_constants(tree)
        || CASE WHEN nan_constants <> '{}' THEN slipstream.describe_constants(nan_constants) ELSE '[]' END
        || slipstream.describe_rounded_constants(tree) || slipstream.describe_path_constants(tree) || slipstream.describe_nan_points(tree);
END $$;
