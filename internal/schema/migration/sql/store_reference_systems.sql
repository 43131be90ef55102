-- Detects apply's changes of PostGIS's spatial_ref_sys (reference_systems.go).

-- Fails if the table has the trigger of set_reference_system_trigger. The detail is the table's ID.
CREATE OR REPLACE FUNCTION slipstream.check_reference_systems(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_oid AND tgname = 'slipstream_reference_systems' AND tgenabled = 'A') THEN
        RAISE SQLSTATE 'SS010' USING MESSAGE = 'a spatial reference system was redefined', DETAIL = (SELECT concat(min(id)) FROM slipstream.table_state WHERE store_oid = table_oid);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.check_reference_system_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.check_reference_systems(tg_relid) WHERE tg_op = 'DELETE' OR old *<> new;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION slipstream.set_reference_system_trigger(is_enabled boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    systems regclass := (SELECT c.oid FROM pg_extension JOIN pg_class c ON relname = 'spatial_ref_sys' AND relnamespace = extnamespace WHERE extname = 'postgis' AND relkind = 'r');
    state "char" := (SELECT tgenabled FROM pg_trigger WHERE tgrelid = systems AND tgname = 'slipstream_reference_systems');
BEGIN
    IF NOT is_enabled AND state IS NOT NULL THEN -- DROP TRIGGER would wait for the table's readers.
        EXECUTE format('ALTER TABLE %s DISABLE TRIGGER slipstream_reference_systems', systems);
    ELSIF is_enabled AND systems IS NOT NULL AND state IS DISTINCT FROM 'A' THEN
        EXECUTE format('CREATE OR REPLACE TRIGGER slipstream_reference_systems AFTER UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION slipstream.check_reference_system_row();
            ALTER TABLE %1$s ENABLE ALWAYS TRIGGER slipstream_reference_systems', systems);
    END IF;
END $$;

-- Whether an expression, or a pure function that it calls, can read a projection or a spheroid from that table.
CREATE OR REPLACE FUNCTION slipstream.uses_reference_systems(tree text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM regexp_matches(tree, ' :(?:op)?funcid (\d+)', 'g') parts, LATERAL (SELECT * FROM pg_proc WHERE oid = parts[1]::oid AND oid >= 16384 OFFSET 0) p
        WHERE prosrc ~* 'transform|^geography_(area|length|perimeter|distance|dwithin|project|azimuth|centroid)'
           OR CASE WHEN slipstream.is_user_defined('pg_proc', p.oid) THEN slipstream.uses_reference_systems(slipstream.parse_function_calls(p.oid)) END);
END $$;

-- The state of spatial_ref_sys, or no row without PostGIS. is_guarded is set while its trigger is enabled.
CREATE OR REPLACE FUNCTION slipstream.get_reference_systems() RETURNS TABLE (table_id oid, is_copying boolean, is_guarded boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT id, state = 'copying',
        EXISTS (SELECT FROM pg_trigger WHERE tgrelid = store_oid AND tgname = 'slipstream_reference_systems' AND tgenabled = 'A')
    FROM slipstream.table_state WHERE store_oid = (SELECT c.oid FROM pg_extension JOIN pg_class c ON relname = 'spatial_ref_sys' AND relnamespace = extnamespace
        WHERE extname = 'postgis' AND relkind = 'r');
END $$;

-- The IDs of the replicated tables with a generated column that can read spatial_ref_sys.
CREATE OR REPLACE FUNCTION slipstream.list_reference_system_users() RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    SELECT DISTINCT id FROM (SELECT id, adbin FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum AND attgenerated = 's'
        JOIN slipstream.table_state ON store_oid = adrelid AND is_leaf AND state <> 'unreplicated' OFFSET 0) e
    WHERE slipstream.uses_reference_systems(adbin::text)
$$;
