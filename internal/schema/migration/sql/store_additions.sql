-- Finds the roles and the names through which a statement can use a new definition or privilege (reader_visibility.go).

-- The given roles and their members, in ascending order, except those that inherit from one of holders. The OID 0 is PUBLIC.
CREATE OR REPLACE FUNCTION slipstream.list_gaining_roles(grantees oid[], holders oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(WITH RECURSIVE descendant(oid) AS (
            SELECT unnest(CASE WHEN 0 = ANY (grantees) THEN ARRAY(SELECT oid FROM pg_authid) ELSE grantees END)
            UNION SELECT datdba FROM pg_database WHERE datname = current_database() AND 'pg_database_owner'::regrole::oid = ANY (grantees)
            UNION SELECT proxy FROM slipstream.list_proxy_roles() WHERE original = ANY (grantees)
            UNION SELECT member FROM descendant JOIN pg_auth_members ON roleid = descendant.oid AND member <> 'slipstream_role_all'::regrole)
        SELECT oid FROM descendant WHERE NOT EXISTS (SELECT FROM unnest(holders) holder WHERE holder = 0 OR slipstream.has_role(oid, holder, 'USAGE')) ORDER BY 1);
END $$;

-- The relations, functions and types that are, or depend on, the given objects. executing_role is the role whose privileges one uses instead of its caller's.
CREATE OR REPLACE FUNCTION slipstream.list_dependent_names(catalog regclass, oids oid[]) RETURNS TABLE (schema_oid oid, name name, executing_role oid)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE dependent(catalog_oid, object_oid) AS (
        SELECT catalog::oid, unnest(oids)
        UNION SELECT d.* FROM dependent, LATERAL (SELECT classid, objid FROM ONLY pg_depend WHERE refclassid = catalog_oid AND refobjid = object_oid
            UNION ALL SELECT 'pg_class'::regclass::oid, polrelid FROM pg_policy WHERE catalog_oid = 'pg_policy'::regclass AND oid = object_oid
            UNION ALL SELECT 'pg_class'::regclass::oid, ev_class FROM pg_rewrite WHERE catalog_oid = 'pg_rewrite'::regclass AND oid = object_oid
            UNION ALL SELECT 'pg_class'::regclass::oid, adrelid FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum, attgenerated) = (adrelid, adnum, 'v')
                WHERE catalog_oid = 'pg_attrdef'::regclass AND oid = object_oid
            UNION ALL SELECT 'pg_type'::regclass::oid, contypid FROM pg_constraint WHERE catalog_oid = 'pg_constraint'::regclass AND oid = object_oid AND contypid <> 0 OFFSET 0) d)
    SELECT named.* FROM dependent, LATERAL (
        SELECT relnamespace, relname, CASE catalog_oid WHEN 'pg_rewrite'::regclass THEN relowner END FROM pg_class WHERE relkind NOT IN ('i', 'I', 't') AND oid = CASE catalog_oid
            WHEN 'pg_class'::regclass THEN object_oid WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = object_oid) END
        UNION ALL SELECT pronamespace, proname, NULL FROM pg_proc WHERE catalog_oid = 'pg_proc'::regclass AND oid = object_oid
        UNION ALL SELECT typnamespace, typname, NULL FROM pg_type WHERE catalog_oid = 'pg_type'::regclass AND oid = object_oid OFFSET 0) named;
END $$;

-- The definitions whose stored tree matches tree_pattern, and those that depend on them.
CREATE OR REPLACE FUNCTION slipstream.list_matching_names(tree_pattern text) RETURNS TABLE (schema_oid oid, name name) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT d.schema_oid, d.name FROM (
        SELECT tableoid, oid, ev_action::text FROM pg_rewrite WHERE oid >= 16384 UNION ALL SELECT tableoid, oid, polqual::text FROM pg_policy
        UNION ALL SELECT tableoid, oid, concat(prosqlbody, proargdefaults) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT tableoid, oid, conbin::text FROM pg_constraint WHERE contypid >= 16384 UNION ALL SELECT tableoid, oid, adbin::text FROM ONLY pg_attrdef
    ) caller(catalog, oid, tree), slipstream.list_dependent_names(catalog, ARRAY[oid]) d
    WHERE tree ~ tree_pattern;
END $$;

-- The given functions, and the definitions that call one of them. pg_depend omits the calls of built-in functions.
CREATE OR REPLACE FUNCTION slipstream.list_calling_names(function_oids oid[]) RETURNS TABLE (schema_oid oid, name name) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT 0::oid, proname FROM pg_proc WHERE oid = ANY (function_oids)
    UNION ALL SELECT 0::oid, oprname FROM pg_operator WHERE oprcode::oid = ANY (function_oids)
    UNION ALL SELECT * FROM slipstream.list_matching_names('funcid (' || array_to_string(function_oids, '|') || ') ');
END $$;

-- The names through which a statement can use an object, also without naming the object itself. The empty name stands for all statements.
-- An operator or a cast needs none if a statement can only fail without it, except the keyword of a handler that can catch that error.
CREATE OR REPLACE FUNCTION slipstream.list_using_names(catalog regclass, object_oid oid) RETURNS TABLE (schema_oid oid, name name) LANGUAGE plpgsql STABLE AS $$
DECLARE
    parts oid[] := object_oid || ARRAY(SELECT objid FROM pg_depend
        WHERE catalog IN ('pg_namespace'::regclass, 'pg_extension'::regclass) AND refclassid = catalog AND refobjid = object_oid);
    types oid[] := ARRAY(SELECT reltype FROM pg_class WHERE tableoid = catalog AND oid = object_oid
        UNION SELECT unnest(ARRAY[oprleft, oprright]) FROM pg_operator WHERE oid = ANY (parts)
        UNION SELECT unnest(ARRAY[castsource, casttarget]) FROM pg_cast WHERE oid = ANY (parts));
BEGIN
    RETURN QUERY SELECT d.schema_oid, d.name FROM slipstream.list_dependent_names(catalog, ARRAY[object_oid]) d
    UNION ALL SELECT d.schema_oid, d.name FROM slipstream.list_dependent_names('pg_type', ARRAY(SELECT oid FROM unnest(types) oid WHERE oid >= 16384)) d
    UNION ALL SELECT collnamespace, collname FROM pg_collation WHERE oid = ANY (parts)
    UNION ALL SELECT oprnamespace, oprname FROM pg_operator o WHERE oid = ANY (parts) AND greatest(oprleft, oprright) < 16384
        AND EXISTS (SELECT FROM pg_operator WHERE oprname = o.oprname AND oid <> ALL (parts))
    -- A string has a cast through its text, an array through its elements, and any type through its text in an assignment of PL/pgSQL.
    UNION ALL SELECT 0::oid, '' FROM pg_cast WHERE oid = ANY (parts) AND greatest(castsource, casttarget) < 16384
        AND (castcontext <> 'e' OR EXISTS (SELECT FROM pg_type WHERE oid IN (castsource, casttarget) AND typcategory IN ('S', 'A')))
    UNION ALL SELECT 0::oid, 'exception' WHERE EXISTS (SELECT FROM pg_cast WHERE oid = ANY (parts) AND greatest(castsource, casttarget) < 16384
        UNION ALL SELECT FROM pg_operator WHERE oid = ANY (parts) AND greatest(oprleft, oprright) < 16384)
    -- These take the name of a type as a value.
    UNION ALL SELECT 0::oid, unnest('{pg_input_is_valid,pg_input_error_info,to_regtype,to_regtypemod}'::name[])
        WHERE catalog IN ('pg_type'::regclass, 'pg_class'::regclass, 'pg_namespace'::regclass, 'pg_extension'::regclass);
    IF catalog = 'pg_namespace'::regclass THEN
        RETURN QUERY SELECT 0::oid, nspname FROM pg_namespace WHERE oid = object_oid
        UNION ALL SELECT 0::oid, typname FROM pg_type WHERE oid < 16384 AND starts_with(typname, 'reg')
        UNION ALL SELECT * FROM slipstream.list_matching_names((
            SELECT 'resulttype (' || string_agg(oid::text, '|') || ') ' FROM pg_type WHERE oid < 16384 AND typname ~ '^_?reg'))
        UNION ALL SELECT * FROM slipstream.list_calling_names(ARRAY(
            SELECT oid FROM pg_proc WHERE oid < 16384 AND proname ~ '^(current_schema|to_reg|format_type|pg_identify_object|pg_describe_object|has_\w+_privilege)|_is_visible$'));
    END IF;
    IF EXISTS (SELECT FROM pg_ts_config WHERE oid = ANY (parts)) OR EXISTS (SELECT FROM pg_ts_dict WHERE oid = ANY (parts)) THEN
        -- An extension that has a template, such as unaccent, can look up a dictionary in any of its functions.
        RETURN QUERY SELECT * FROM slipstream.list_calling_names(ARRAY(
            SELECT oid FROM pg_proc WHERE proname IN ('ts_match_tt', 'ts_match_tq') OR proname IN (
                SELECT proname FROM pg_proc WHERE (proargtypes::oid[] || prorettype) && '{regconfig,regdictionary}'::regtype[]::oid[])
            UNION SELECT member.objid FROM pg_depend template JOIN pg_depend member USING (refclassid, refobjid, deptype)
                WHERE template.classid = 'pg_ts_template'::regclass AND deptype = 'e' AND member.classid = 'pg_proc'::regclass))
        UNION ALL SELECT 0::oid, unnest('{regconfig,regdictionary}'::name[]);
    END IF;
END $$;

-- The name of a schema, or '' if a default, a function or a role's new name can put it into a search path.
CREATE OR REPLACE FUNCTION slipstream.get_explicit_schema(schema_name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN schema_name IS NULL OR schema_name IN ('public', 'pg_catalog') OR schema_name !~ '^[A-Za-z0-9_]+$' THEN ''
        WHEN EXISTS (SELECT FROM (SELECT setconfig::text FROM pg_db_role_setting
            UNION ALL SELECT definition ->> 'serverSettings' FROM slipstream.object WHERE class = 'database'
            UNION ALL SELECT rolname::text FROM slipstream.renamed_role JOIN pg_authid ON oid = store_oid
            UNION ALL SELECT concat_ws(' ', proconfig, CASE WHEN prosecdef THEN proowner::regrole END) FROM pg_proc WHERE oid >= 16384 AND (prosecdef OR proconfig IS NOT NULL)
        ) s(settings) WHERE settings ~* ('\m' || schema_name || '\M')) THEN '' ELSE schema_name END;
EXCEPTION WHEN character_not_in_repertoire THEN
    RETURN '';
END $$;
