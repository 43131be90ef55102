-- Runs in the last transaction of CREATE INDEX CONCURRENTLY, which makes the index valid. With indcheckxmin, the
-- planner ignores the index in a transaction whose snapshot can precede that one.
CREATE OR REPLACE FUNCTION slipstream.hide_index_from_older_snapshots() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE pg_index SET indcheckxmin = true WHERE indexrelid = ANY (ARRAY(
        SELECT objid FROM pg_event_trigger_ddl_commands() WHERE object_identity ~ '\.slipstream_build_\w+$'));
END $$;
