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

DO $$
DECLARE
    guard text[];
BEGIN
    FOREACH guard SLICE 1 IN ARRAY ARRAY[
        ['slipstream_trigger_guard', 'pg_trigger', 'triggers are not replicated, so pg_trigger would lack those of the primary'],
        ['slipstream_setting_guard', 'pg_db_role_setting',
            'pg_db_role_setting has the settings of this replica''s logins, not the primary''s rows; pg_roles.rolconfig has a role''s own']]
    LOOP
        CONTINUE WHEN EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = guard[1] AND stxnamespace = 'pg_catalog'::regnamespace);
        EXECUTE format('CREATE STATISTICS pg_catalog.%1$I ON (slipstream.check_catalog_guard(%2$L)) FROM slipstream.guard_template;
            ALTER STATISTICS pg_catalog.%1$I SET STATISTICS 0', guard[1], guard[3]);
        PERFORM slipstream.move_catalog_guard(guard[1]::name, guard[2]::regclass);
    END LOOP;
END $$;
