-- Clients see a hot standby. The planner inlines these definitions, which takes precedence over
-- the built-in functions. The replica's own superuser sessions still see an ordinary server.
CREATE OR REPLACE FUNCTION pg_catalog.pg_is_in_recovery() RETURNS boolean
LANGUAGE sql VOLATILE PARALLEL SAFE
AS $$SELECT slipstream.current_setting('is_superuser', false) OPERATOR(pg_catalog.<>) 'on'$$;

DO $install$
DECLARE
    revoked regprocedure;
BEGIN
    IF pg_catalog.to_regprocedure('slipstream.position()') IS NOT NULL THEN
        CREATE OR REPLACE FUNCTION pg_catalog.pg_last_wal_replay_lsn() RETURNS pg_lsn
        LANGUAGE sql VOLATILE PARALLEL SAFE
        AS $$SELECT slipstream.position()::pg_catalog.pg_lsn$$;
    END IF;

    -- A read-only transaction may call these, but they write WAL.
    -- The originals of replaced functions would bypass their rules, except those that
    -- a client's session has to call. The initial privileges follow, or pg_dump would dump the revocations.
    FOR revoked IN
        SELECT oid FROM pg_catalog.pg_proc
        WHERE pronamespace = 'pg_catalog'::regnamespace AND proacl IS NULL
            AND proname ~ '^(pg_logical_emit_message|slipstream_builtin_.*)$'
            AND proname !~ '^slipstream_builtin_pg_(current_snapshot|stat_get_activity|control_system|get_serial_sequence)$'
    LOOP
        EXECUTE pg_catalog.format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', revoked);
        INSERT INTO pg_catalog.pg_init_privs
        SELECT oid, 'pg_catalog.pg_proc'::regclass, 0, 'i', proacl FROM pg_catalog.pg_proc WHERE oid = revoked;
    END LOOP;
END
$install$;

-- Identifies the WITH HOLD cursor cursor_name, or all of them for NULL, by name and creation time.
CREATE OR REPLACE FUNCTION slipstream.list_held_cursors(cursor_name name) RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT string_agg(md5(concat(md5(timestamptz_send(creation_time)), name)), ' ')
        FROM pg_cursor() WHERE is_holdable AND (name = cursor_name) IS NOT FALSE);
END $$;

-- The session's prepared statements, with the text of those that PREPARE has created. The primary may revoke pg_prepared_statement.
CREATE OR REPLACE FUNCTION slipstream.list_prepared_statements() RETURNS TABLE (statement_name text, is_from_sql boolean, statement_text text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT name, from_sql, CASE WHEN from_sql THEN statement END FROM pg_prepared_statement();
END $$;

-- It reads the newest catalog, as current_user does.
CREATE OR REPLACE FUNCTION slipstream.get_role_oid(role_name name) RETURNS oid
LANGUAGE plpgsql STABLE SECURITY DEFINER AS 'BEGIN RETURN pg_catalog.quote_ident(role_name)::pg_catalog.regrole; END';

-- The state that the gateway verifies. It does not depend on the client's privileges on built-in objects.
CREATE OR REPLACE FUNCTION slipstream.describe_transaction(VARIADIC setting_names text[], OUT transaction_id text, OUT read_only text,
    OUT isolation text, OUT setting_1 text, OUT setting_2 text, OUT setting_3 text, OUT setting_4 text, OUT held_cursors text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    transaction_id := pg_current_xact_id_if_assigned();
    read_only := slipstream.current_setting('transaction_read_only', false);
    isolation := slipstream.current_setting('transaction_isolation', false);
    setting_1 := slipstream.current_setting(setting_names[1], false);
    setting_2 := slipstream.current_setting(setting_names[2], false);
    setting_3 := slipstream.current_setting(setting_names[3], false);
    setting_4 := slipstream.current_setting(setting_names[4], false);
    held_cursors := slipstream.list_held_cursors(NULL);
END $$;

-- Until slipstream.end_trace, makes the backend send the gateway each new query tree, and each LISTEN and NOTIFY.
-- It keeps them out of the store's log. Plans are omitted, because they contain the values of parameters.
CREATE OR REPLACE FUNCTION slipstream.trace_plans() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('trace_notify') = 'off' OR slipstream.current_setting('client_min_messages', false) <> 'debug1' THEN
        PERFORM set_config('slipstream_gateway.client_min_messages', slipstream.current_setting('client_min_messages', false), true);
    END IF;
    SET LOCAL log_min_messages = fatal;
    SET LOCAL client_min_messages = debug1;
    RAISE LOG ' :primaryHasLargeObjects % :hiddenSeverityCount % :end ', slipstream.has_large_objects()::int,
        coalesce(array_position('{log,notice,warning,error}'::text[], current_setting('slipstream_gateway.client_min_messages', true)), 0);
    SET LOCAL trace_notify = on;
    SET LOCAL debug_pretty_print = off;
    SET LOCAL debug_print_rewritten = on;
END $$;

-- Adds the plans to the trace.
CREATE OR REPLACE FUNCTION slipstream.print_plans() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL debug_print_plan = on; END';

CREATE OR REPLACE FUNCTION slipstream.end_trace() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SET LOCAL debug_print_rewritten = off;
    SET LOCAL debug_print_plan = off;
    SET LOCAL trace_notify = off;
    SET LOCAL log_min_messages TO DEFAULT;
    IF slipstream.current_setting('client_min_messages', false) = 'debug1' THEN
        PERFORM set_config('client_min_messages', nullif(current_setting('slipstream_gateway.client_min_messages', true), ''), true);
    END IF;
END $$;

-- Returns a text that changes whenever one of the functions returns in this transaction. A function with a SET clause is never inlined.
-- The time covers a set-returning function that is not run to its end.
CREATE OR REPLACE FUNCTION slipstream.read_call_counters(function_oids oid[]) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SET LOCAL track_functions = 'all';
    RETURN (SELECT concat(sum(pg_stat_get_xact_function_calls(function_oid)), ' ', sum((1e6 * pg_stat_get_xact_function_total_time(function_oid))::bigint))
        FROM unnest(function_oids) function_oid);
END $$;

-- Returns client_min_messages without the effect of slipstream.trace_plans.
CREATE OR REPLACE FUNCTION slipstream.get_message_level() RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN slipstream.current_setting('trace_notify', false) OPERATOR(pg_catalog.=) 'on'
        AND slipstream.current_setting('client_min_messages', false) OPERATOR(pg_catalog.=) 'debug1'
    THEN slipstream.current_setting('slipstream_gateway.client_min_messages', true)
    ELSE slipstream.current_setting('client_min_messages', false) END;

-- The planner reduces a call with a constant name to the built-in function or to a constant.
-- A slipstream.max_staleness that nobody has stated ends with a space.
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN $1 OPERATOR(pg_catalog.=) 'in_hot_standby' THEN 'on'
    WHEN $1 OPERATOR(pg_catalog.=) 'client_min_messages' THEN slipstream.get_message_level()
    WHEN $1 OPERATOR(pg_catalog.=) 'slipstream.max_staleness' THEN pg_catalog.rtrim(slipstream.current_setting($1, $2))
    ELSE slipstream.current_setting($1, $2) END;
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN $1 OPERATOR(pg_catalog.=) 'in_hot_standby' THEN 'on'
    WHEN $1 OPERATOR(pg_catalog.=) 'client_min_messages' THEN slipstream.get_message_level()
    WHEN $1 OPERATOR(pg_catalog.=) 'slipstream.max_staleness' THEN pg_catalog.rtrim(slipstream.current_setting($1, false))
    ELSE slipstream.current_setting($1, false) END;

-- Tells the gateway of an assignment that a later one or a caught error can erase. No setting suppresses the notice, and no conversion can fail.
CREATE OR REPLACE FUNCTION slipstream.report_assignment(setting_name text, setting_value text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_encoding = 'SQL_ASCII' AS $$
BEGIN
    IF session_user <> 'slipstream_store' THEN
        RAISE INFO USING ERRCODE = 'SS0A1', MESSAGE = left(setting_name, 128), DETAIL = coalesce(left(setting_value, 256), ''), HINT = num_nulls(setting_value);
    END IF;
    RETURN true;
END $$;

-- The planner does not inline a recursive call, so the inner set_config is the built-in one, provided that its arguments are plain parameters.
-- It always inlines the outer body, which uses each argument once.
CREATE OR REPLACE FUNCTION slipstream.assign_setting(text, text, boolean) RETURNS text LANGUAGE sql COST 1
RETURN CASE WHEN CASE WHEN $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '[.]|^transaction_isolation$'
    THEN slipstream.report_assignment($1, $2) ELSE true END THEN pg_catalog.set_config($1, $2, $3) END;
CREATE OR REPLACE FUNCTION pg_catalog.set_config(text, text, boolean) RETURNS text LANGUAGE sql COST 1 RETURN slipstream.assign_setting($1, $2, $3);

-- The store prepares a call of it in place of a write. A standby raises this error too, so a function may catch it.
CREATE OR REPLACE PROCEDURE slipstream.refuse_write(reason text) LANGUAGE plpgsql AS 'BEGIN RAISE read_only_sql_transaction USING MESSAGE = reason; END';

CREATE OR REPLACE FUNCTION slipstream.refuse_age() RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state',
        'the primary''s transaction IDs are not replicated, so a replica knows only the age of those in its system catalogs', false);
END $$;
CREATE OR REPLACE FUNCTION slipstream.get_store_age(xid) RETURNS int LANGUAGE internal STABLE STRICT PARALLEL RESTRICTED AS 'xid_age';
CREATE OR REPLACE FUNCTION pg_catalog.age(xid) RETURNS int LANGUAGE sql STABLE PARALLEL RESTRICTED COST 1
RETURN CASE WHEN 'on' IN (slipstream.current_setting('is_superuser', false), slipstream.current_setting('slipstream_gateway.reads_store_xids', true))
    THEN slipstream.get_store_age($1) ELSE slipstream.refuse_age() END;

CREATE OR REPLACE FUNCTION slipstream.is_convertible(content text) RETURNS boolean LANGUAGE plpgsql STABLE COST 10000 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN convert_to(content, pg_client_encoding()) IS NOT NULL;
EXCEPTION WHEN data_exception THEN
    RETURN false;
END $$;

-- The names, in hexadecimal and with spaces, of the functions and relations whose trace can have a character that the client's encoding lacks.
CREATE OR REPLACE FUNCTION slipstream.list_unconvertible_names() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN (SELECT string_agg(DISTINCT encode(convert_to(name, getdatabaseencoding()), 'hex'), ' ') FROM (
        SELECT proname, concat(proname, proargnames, prosrc, prosqlbody) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT relname, concat(relname, attname) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attrelid >= 16384 AND attnum > 0
        UNION ALL SELECT relname, concat(relname, ev_action) FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class WHERE ev_class >= 16384
        UNION ALL SELECT relname, concat(relname, polqual) FROM pg_policy JOIN pg_class c ON c.oid = polrelid
    ) definition(name, content) WHERE content ~ '[^[:ascii:]]' AND NOT slipstream.is_convertible(content));
END $$;

-- The names of the extensions' functions that have no placeholder, because the store lacks a type of their arguments, and no working overload.
CREATE OR REPLACE FUNCTION slipstream.list_missing_functions() RETURNS SETOF name LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT member.name
    FROM slipstream.object extension, jsonb_to_recordset(nullif(extension.definition -> 'memberSignatures', 'null')) member(class text, oid oid, name name)
    WHERE extension.class = 'extension' AND extension.error <> '' AND member.class = 'function' AND member.name ~ '^[a-z_][a-z0-9_]*$'
        AND member.oid NOT IN (SELECT oid FROM slipstream.member_placeholder WHERE class = 'function')
        AND NOT EXISTS (SELECT FROM pg_proc p WHERE proname = member.name AND p.oid NOT IN (SELECT store_oid FROM slipstream.member_placeholder WHERE class = 'function'));
END $$;
