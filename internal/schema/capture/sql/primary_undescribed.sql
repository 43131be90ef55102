-- The names of the objects of each catalog that no description covers, by catalog, or NULL if a catalog is unreadable. An object without a name has ''.
-- The query is derived from the server's catalogs, so a new kind counts. A store compares the result with its own catalogs (store_catalog_guard.sql).
DO $install$
BEGIN
    EXECUTE format($function$
        CREATE OR REPLACE FUNCTION slipstream.list_undescribed_objects() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
        BEGIN
            RETURN (SELECT coalesce(jsonb_object_agg(catalog, names), '{}') FROM (
                SELECT catalog, jsonb_agg(DISTINCT name) AS names FROM (%s) o(catalog, name)
                WHERE slipstream.is_valid_text(name) AND NOT starts_with(name, 'slipstream') AND NOT starts_with(name, '0_slipstream_') GROUP BY catalog) listed);
        EXCEPTION WHEN insufficient_privilege THEN
            RETURN NULL;
        END $$
    $function$, (
        SELECT string_agg(format('SELECT text %1$L, %2$s::text COLLATE "C" FROM %1$I WHERE oid >= 16384', relname, coalesce(
            (SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = c.oid AND atttypid = 'name'::regtype ORDER BY attnum LIMIT 1), $$''$$)),
            ' UNION ALL ' ORDER BY relname)
        FROM pg_class c WHERE relnamespace = 'pg_catalog'::regnamespace AND c.oid < 16384 AND relkind = 'r'
            AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'oid')
            AND relname <> ALL ('{pg_attrdef, pg_auth_members, pg_authid, pg_cast, pg_class, pg_collation, pg_constraint, pg_database, pg_enum, pg_extension,
                pg_largeobject_metadata, pg_namespace, pg_operator, pg_parameter_acl, pg_policy, pg_proc, pg_rewrite, pg_statistic_ext, pg_trigger,
                pg_ts_config, pg_ts_dict, pg_type}')
            -- These rows are parts of a listed object.
            AND relname <> ALL ('{pg_amop, pg_amproc, pg_publication_namespace, pg_publication_rel, pg_user_mapping}')));
END $install$;
