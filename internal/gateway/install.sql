-- Clients see a hot standby. The planner inlines these definitions, which takes precedence over
-- the built-in functions. The replica's own superuser sessions still see an ordinary server.
CREATE OR REPLACE FUNCTION pg_catalog.pg_is_in_recovery() RETURNS boolean
LANGUAGE sql VOLATILE PARALLEL SAFE
AS $$SELECT pg_catalog.current_setting('is_superuser') OPERATOR(pg_catalog.<>) 'on'$$;

DO $install$
DECLARE
    revoked regprocedure;
BEGIN
    IF pg_catalog.to_regprocedure('slipstream.position()') IS NOT NULL THEN
        CREATE OR REPLACE FUNCTION pg_catalog.pg_last_wal_replay_lsn() RETURNS pg_lsn
        LANGUAGE sql VOLATILE PARALLEL SAFE
        AS $$SELECT slipstream.position()::pg_catalog.pg_lsn$$;
    END IF;

    -- A read-only transaction may call these, but they write WAL or can fill the lock table that
    -- apply needs. The initial privileges follow, or pg_dump would dump the revocations.
    FOR revoked IN
        SELECT oid FROM pg_catalog.pg_proc
        WHERE pronamespace = 'pg_catalog'::regnamespace AND proacl IS NULL
            AND proname ~ '^(pg_(try_)?advisory_(xact_)?lock(_shared)?|pg_logical_emit_message|pg_notify)$'
    LOOP
        EXECUTE pg_catalog.format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', revoked);
        INSERT INTO pg_catalog.pg_init_privs
        SELECT oid, 'pg_catalog.pg_proc'::regclass, 0, 'i', proacl FROM pg_catalog.pg_proc WHERE oid = revoked;
    END LOOP;
END
$install$;

-- Makes the backend send the gateway every plan that the rest of the transaction runs, and keeps them out of the store's log.
CREATE OR REPLACE FUNCTION slipstream.trace_plans() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    DISCARD PLANS;
    SET LOCAL log_min_messages = fatal;
    SET LOCAL client_min_messages = log;
    SET LOCAL debug_pretty_print = off;
    SET LOCAL debug_print_plan = on;
END $$;

-- The planner reduces a call with a constant name to the built-in function or to a constant.
CREATE OR REPLACE FUNCTION slipstream.current_setting(text, boolean) RETURNS text
LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'show_config_by_name_missing_ok';
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN $1 OPERATOR(pg_catalog.=) 'in_hot_standby' THEN 'on' ELSE slipstream.current_setting($1, $2) END;
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN $1 OPERATOR(pg_catalog.=) 'in_hot_standby' THEN 'on' ELSE slipstream.current_setting($1, false) END;
