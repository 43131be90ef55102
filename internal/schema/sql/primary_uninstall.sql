DROP EVENT TRIGGER IF EXISTS "0_slipstream_ddl_command_end";
DROP EVENT TRIGGER IF EXISTS "0_slipstream_ddl_command_start";
DROP EVENT TRIGGER IF EXISTS "0_slipstream_sql_drop";
DROP EVENT TRIGGER IF EXISTS "0_slipstream_table_rewrite";
DROP PUBLICATION IF EXISTS slipstream;
DROP TABLE IF EXISTS slipstream.schema_change, slipstream.deferred_table, slipstream.capture_state, slipstream.type_change,
    slipstream.commit_call, slipstream.snapshot_cascade, slipstream.snapshot_request;
DO $$
DECLARE
    signature text;
BEGIN
    FOR signature IN SELECT oid::pg_catalog.regprocedure::text FROM pg_catalog.pg_proc
        WHERE pronamespace = pg_catalog.to_regnamespace('slipstream')
    LOOP
        EXECUTE 'DROP FUNCTION ' || signature || ' CASCADE';
    END LOOP;
END $$;
