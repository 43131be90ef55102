-- Finds the roles and the names through which a statement can use a new definition or privilege (addition.go).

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
        UNION SELECT d.* FROM dependent, LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = catalog_oid AND refobjid = object_oid
            UNION ALL SELECT 'pg_class'::regclass::oid, polrelid FROM pg_policy WHERE catalog_oid = 'pg_policy'::regclass AND oid = object_oid OFFSET 0) d)
    SELECT named.* FROM dependent, LATERAL (
        SELECT relnamespace, relname, CASE catalog_oid WHEN 'pg_rewrite'::regclass THEN relowner END FROM pg_class WHERE relkind NOT IN ('i', 'I', 't') AND oid = CASE catalog_oid
            WHEN 'pg_class'::regclass THEN object_oid WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = object_oid) END
        UNION ALL SELECT pronamespace, proname, NULL FROM pg_proc WHERE catalog_oid = 'pg_proc'::regclass AND oid = object_oid
        UNION ALL SELECT typnamespace, typname, NULL FROM pg_type WHERE catalog_oid = 'pg_type'::regclass AND oid = object_oid OFFSET 0) named;
END $$;

-- The name of a schema, or '' if a default or a function can put it into a search path.
CREATE OR REPLACE FUNCTION slipstream.get_explicit_schema(schema_name text) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE WHEN schema_name IS NULL OR schema_name IN ('public', 'pg_catalog') OR schema_name !~ '^[A-Za-z0-9_]+$' THEN ''
        WHEN EXISTS (SELECT FROM (SELECT setconfig::text FROM pg_db_role_setting
            UNION ALL SELECT definition ->> 'serverSettings' FROM slipstream.object WHERE class = 'database'
            UNION ALL SELECT concat_ws(' ', proconfig, CASE WHEN prosecdef THEN proowner::regrole END) FROM pg_proc WHERE oid >= 16384 AND (prosecdef OR proconfig IS NOT NULL)
        ) s(settings) WHERE settings ~* ('\m' || schema_name || '\M')) THEN '' ELSE schema_name END;
EXCEPTION WHEN character_not_in_repertoire THEN
    RETURN '';
END $$;
