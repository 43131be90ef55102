-- The guard of slipstream.object (store_object_guard.sql) checks the caller even inside a view. So the views of roles read their public fields through this function.
CREATE FUNCTION slipstream.list_role_facts(role_oid oid) RETURNS TABLE (class text, store_oid oid, definition jsonb)
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT o.class COLLATE "default", o.store_oid, jsonb_strip_nulls(jsonb_build_object(
        'createDatabase', o.definition -> 'createDatabase', 'createRole', o.definition -> 'createRole', 'replication', o.definition -> 'replication',
        'settings', o.definition -> 'settings', 'ownSettingRange', o.definition -> 'ownSettingRange'))
    FROM slipstream.object o WHERE o.class = 'role' AND o.store_oid = role_oid;
END $$;

DO $$
DECLARE
    view_name regclass;
BEGIN
    FOREACH view_name IN ARRAY '{pg_roles,pg_shadow}'::regclass[] LOOP
        EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.%s AS %s', view_name,
            replace(pg_get_viewdef(view_name), 'slipstream.object', 'slipstream.list_role_facts(pg_authid.oid) object'));
    END LOOP;
END $$;
