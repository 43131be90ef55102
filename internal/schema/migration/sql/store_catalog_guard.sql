-- Refuses the catalogs that lack the primary's rows. These guards work like that of slipstream.check_guard.

-- The gateway sets slipstream_store.shows_catalogs for pg_dump, whose result it checks in another way.
CREATE OR REPLACE FUNCTION slipstream.check_catalog_guard(reason text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
    IF current_user OPERATOR(pg_catalog.<>) 'slipstream_store' AND NOT slipstream.shows_store_catalogs() THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state', reason, false);
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION slipstream.shows_store_catalogs() RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp
AS $$ BEGIN RETURN 'on' IN (current_setting('is_superuser'), current_setting('slipstream_store.shows_catalogs', true)) IS TRUE; END $$;

-- Moves a guard, which CREATE STATISTICS would reject on a system catalog. Rewriting the row of pg_class invalidates the catalog's plans.
CREATE OR REPLACE FUNCTION slipstream.move_catalog_guard(guard name, target regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    source oid := (SELECT stxrelid FROM pg_statistic_ext WHERE stxname = guard AND stxnamespace = 'pg_catalog'::regnamespace);
BEGIN
    IF source <> target THEN
        UPDATE pg_statistic_ext SET stxrelid = target WHERE stxname = guard AND stxnamespace = 'pg_catalog'::regnamespace;
        UPDATE pg_class SET relname = relname WHERE oid IN (source, target);
    END IF;
END $$;

-- pg_trigger is guarded while the primary has a trigger, and after an upgrade until that is known.
CREATE OR REPLACE FUNCTION slipstream.update_trigger_guard() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.move_catalog_guard('slipstream_trigger_guard', CASE
        WHEN EXISTS (SELECT FROM slipstream.object WHERE sub = -1 AND definition -> 'hasTriggers' = 'true') THEN 'pg_trigger'::regclass
        WHEN NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = 'pg_trigger'::regclass) THEN 'slipstream.guard_template'::regclass
        WHEN EXISTS (SELECT FROM slipstream.list_tables_without_constraint_list()) THEN 'pg_trigger'::regclass
        ELSE 'slipstream.guard_template'::regclass END);
END $$;

-- The objects that the primary has and the store lacks, among those of the primary's slipstream.list_undescribed_objects.
-- While those are unknown, as until a relay has been upgraded, each guarded catalog has the name ''.
CREATE OR REPLACE FUNCTION slipstream.list_missing_objects() RETURNS TABLE (catalog text, name text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    undescribed jsonb := (SELECT coalesce(nullif(definition -> 'undescribedObjects', 'null'),
        (SELECT jsonb_object_agg(owning_catalog, '[""]'::jsonb) FROM slipstream.list_guarded_catalogs())) FROM slipstream.object WHERE class = 'database');
    name_column name;
BEGIN
    FOR catalog IN SELECT jsonb_object_keys(undescribed) LOOP
        name_column := (SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(catalog) AND atttypid = 'name'::regtype ORDER BY attnum LIMIT 1);
        RETURN QUERY EXECUTE 'SELECT $1, * FROM (SELECT jsonb_array_elements_text($2) '
            || CASE WHEN name_column IS NULL THEN '' ELSE format('EXCEPT SELECT %I::text COLLATE "default" FROM %I', name_column, catalog) END || ') missing'
        USING catalog, undescribed -> catalog;
    END LOOP;
    -- The parser does not see a temporal key, so it rejects a query that groups by one.
    RETURN QUERY SELECT 'pg_constraint', conname::text COLLATE "default" FROM slipstream.displayed_constraint
    WHERE contype = 'p' AND description #> '{properties,conperiod}' = 'true';
END $$;

-- A guarded catalog is refused while its owning_catalog has a missing object. Tools read the other such catalogs in every description of a table.
CREATE OR REPLACE FUNCTION slipstream.list_guarded_catalogs() RETURNS TABLE (guard name, catalog text, owning_catalog text) LANGUAGE sql IMMUTABLE AS $$
    SELECT ('slipstream_' || catalog || '_guard')::name, catalog, CASE WHEN catalog IN ('pg_foreign_table', 'pg_user_mapping') THEN 'pg_foreign_server' ELSE catalog END
    FROM unnest('{pg_conversion, pg_default_acl, pg_event_trigger, pg_foreign_data_wrapper, pg_foreign_server, pg_foreign_table, pg_subscription,
        pg_transform, pg_ts_parser, pg_ts_template, pg_user_mapping}'::text[]) catalog
$$;

CREATE OR REPLACE FUNCTION slipstream.update_catalog_guards() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM slipstream.move_catalog_guard(guard,
        CASE WHEN owning_catalog IN (SELECT catalog FROM slipstream.list_missing_objects()) THEN g.catalog ELSE 'slipstream.guard_template' END::regclass)
    FROM slipstream.list_guarded_catalogs() g;
END $$;

DO $$
DECLARE
    guard text[];
BEGIN
    FOREACH guard SLICE 1 IN ARRAY ARRAY[
        ['slipstream_trigger_guard', 'pg_trigger', 'triggers are not replicated, so pg_trigger would lack those of the primary'],
        ['slipstream_setting_guard', 'pg_db_role_setting',
            'pg_db_role_setting has the settings of this replica''s logins, not the primary''s rows; pg_roles.rolconfig has a role''s own']]
        || ARRAY(SELECT ARRAY[g.guard::text COLLATE "default", catalog, format('the objects of %s are not replicated, so it would lack those of the primary', catalog)]
            FROM slipstream.list_guarded_catalogs() g)
    LOOP
        CONTINUE WHEN EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = guard[1] AND stxnamespace = 'pg_catalog'::regnamespace);
        EXECUTE format('CREATE STATISTICS pg_catalog.%1$I ON (slipstream.check_catalog_guard(%2$L)) FROM slipstream.guard_template;
            ALTER STATISTICS pg_catalog.%1$I SET STATISTICS 0', guard[1], guard[3]);
        PERFORM slipstream.move_catalog_guard(guard[1]::name, guard[2]::regclass);
    END LOOP;
END $$;
SELECT slipstream.update_catalog_guards();
