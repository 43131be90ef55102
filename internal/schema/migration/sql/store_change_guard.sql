-- A change guard keeps snapshots that precede a change of a table from planning a scan of it. It works like the guard of slipstream.check_guard.

CREATE OR REPLACE FUNCTION slipstream.get_store_snapshot() RETURNS pg_snapshot LANGUAGE internal STABLE PARALLEL SAFE AS 'pg_current_snapshot';

CREATE OR REPLACE FUNCTION slipstream.check_change_guard(table_oid oid, writer xid8) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_visible_in_snapshot(writer, slipstream.get_store_snapshot()) THEN
        RETURN true;
    ELSIF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = session_user AND rolsuper) THEN
        PERFORM slipstream.raise_refusal('serialization_failure', format('%s was changed after this transaction''s snapshot', table_oid::regclass), true);
    END IF;
    RETURN true;
END $$;

CREATE OR REPLACE FUNCTION slipstream.guard_change(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_statistic_ext WHERE stxname = format('slipstream_change_%s', table_oid)::name AND stxnamespace = 'pg_catalog'::regnamespace
        AND strpos(pg_get_expr(stxexprs, 0), format('%L::', pg_current_xact_id())) > 0) THEN
        RETURN;
    END IF;
    EXECUTE format('DROP STATISTICS IF EXISTS pg_catalog.slipstream_change_%1$s;
        CREATE STATISTICS pg_catalog.slipstream_change_%1$s ON (slipstream.check_change_guard(%1$L, %2$L)) FROM %3$s;
        ALTER STATISTICS pg_catalog.slipstream_change_%1$s SET STATISTICS 0', table_oid, pg_current_xact_id(), table_oid::regclass);
END $$;
