-- pg_db_role_setting gets a guard (store_catalog_guard.sql). The views of roles have the settings from slipstream.role_fact.
DO $$
DECLARE
    view_name regclass;
BEGIN
    FOREACH view_name IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        EXECUTE format('CREATE OR REPLACE VIEW %s AS %s', view_name, replace(pg_get_viewdef(view_name), 'pg_db_role_setting s',
            '(SELECT 0::oid AS setrole, 0::oid AS setdatabase, NULL::text[] COLLATE "C" AS setconfig WHERE false) s'));
    END LOOP;
END $$;
