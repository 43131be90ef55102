-- The store's pg_db_role_setting has what each login gets. The views show the primary's settings of the role itself.
DO $$
DECLARE
    view_name regclass;
BEGIN
    FOREACH view_name IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.%s AS %s', view_name, replace(pg_get_viewdef(view_name), 's.setconfig', $view$nullif(coalesce((
            SELECT (ARRAY(SELECT jsonb_array_elements_text(definition -> 'settings')))[(bounds -> 0)::int : (bounds -> 1)::int]
            FROM slipstream.object, jsonb_extract_path(definition, 'ownSettingRange') bounds
            WHERE class = 'role' AND store_oid = pg_authid.oid LIMIT 1), s.setconfig), '{}')$view$));
    END LOOP;
END $$;
