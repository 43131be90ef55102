-- Clients see a hot standby. The planner inlines these definitions, which takes precedence over
-- the built-in functions. The replica's own superuser sessions still see an ordinary server.
CREATE OR REPLACE FUNCTION pg_catalog.pg_is_in_recovery() RETURNS boolean
LANGUAGE sql VOLATILE PARALLEL SAFE
AS $$SELECT slipstream.read_own_setting('is_superuser') OPERATOR(pg_catalog.<>) 'on'$$;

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
            AND proname !~ '^slipstream_builtin_pg_(current_snapshot|export_snapshot|stat_get_activity|control_system|get_serial_sequence)$'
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
DROP FUNCTION IF EXISTS slipstream.list_prepared_statements();
CREATE OR REPLACE FUNCTION slipstream.list_prepared_statements(trace_key text) RETURNS TABLE (statement_name text, is_from_sql boolean, statement_text text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM slipstream.require_gateway(trace_key);
    RETURN QUERY SELECT name, from_sql, CASE WHEN from_sql THEN statement END FROM pg_prepared_statement();
END $$;

-- It reads the newest catalog, as current_user does.
CREATE OR REPLACE FUNCTION slipstream.get_role_oid(role_name name) RETURNS oid
LANGUAGE plpgsql STABLE SECURITY DEFINER AS 'BEGIN RETURN pg_catalog.quote_ident(role_name)::pg_catalog.regrole; END';

-- Whether a SET command has assigned one of the public names. See set_commands.go.
CREATE OR REPLACE FUNCTION slipstream.has_run_set_command() RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce(slipstream.current_setting('slipstream.max_staleness', true), slipstream.current_setting('slipstream.min_lsn', true),
        slipstream.current_setting('slipstream.wait_timeout', true), slipstream.current_setting('slipstream.confirm_min_lsn', true)) IS NOT NULL;
END $$;

DROP FUNCTION IF EXISTS slipstream.describe_transaction(text[]), slipstream.trace_plans(), slipstream.print_plans(),
    slipstream.read_call_counters(oid[]), slipstream.list_unconvertible_names(), slipstream.is_convertible(text), slipstream.list_missing_functions(),
    slipstream.describe_transaction(), slipstream.end_trace(), slipstream.report_trace(boolean, boolean),
    slipstream.begin_trace(boolean, boolean), slipstream.report_trace(text, boolean, boolean);

-- The state that the gateway verifies. It does not depend on the client's privileges on built-in objects.
CREATE OR REPLACE FUNCTION slipstream.describe_transaction(trace_key text,
    OUT transaction_id text, OUT read_only text, OUT isolation text, OUT held_cursors text,
    OUT has_run_set_command boolean, OUT max_staleness text, OUT min_lsn text, OUT wait_timeout text, OUT confirm_min_lsn text)
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    transaction_id := pg_current_xact_id_if_assigned();
    read_only := slipstream.current_setting('transaction_read_only', false);
    isolation := slipstream.current_setting('transaction_isolation', false);
    held_cursors := slipstream.list_held_cursors(NULL);
    has_run_set_command := slipstream.has_run_set_command();
    max_staleness := slipstream.current_setting('slipstream_session.max_staleness', false);
    min_lsn := slipstream.current_setting('slipstream_session.min_lsn', false);
    wait_timeout := slipstream.current_setting('slipstream_session.wait_timeout', false);
    confirm_min_lsn := slipstream.current_setting('slipstream_session.confirm_min_lsn', false);
    IF slipstream.current_setting('debug_print_rewritten', false) = 'on' THEN -- after RESET ALL
        PERFORM slipstream.end_trace(trace_key);
    END IF;
END $$;

-- Fails if the session holds a table lock that a standby does not grant. See table_locks.go.
CREATE OR REPLACE FUNCTION slipstream.check_table_locks() RETURNS void LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lock_mode text := (SELECT min(mode) FROM pg_lock_status() WHERE pid = pg_backend_pid() AND locktype = 'relation'
        AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'));
BEGIN
    IF lock_mode IS NOT NULL THEN
        RAISE read_only_sql_transaction USING MESSAGE = format('cannot acquire a table lock in the mode %s on a replica', lock_mode);
    END IF;
END $$;

-- The reports are those that plantrace/collector.go reads. The SET clause keeps them from the client, whose encoding could reject their context.
-- trace_key is the session's secret, which distinguishes the gateway's calls from a client's.
CREATE OR REPLACE FUNCTION slipstream.end_trace(trace_key text) RETURNS void LANGUAGE plpgsql SET client_min_messages = error AS $$
BEGIN
    RAISE LOG 'slipstream report: mark %', trace_key USING ERRCODE = 'SS0A1';
    SET debug_print_rewritten = off;
    SET debug_print_plan = off;
END $$;

CREATE OR REPLACE FUNCTION slipstream.report_trace(trace_key text, has_plans boolean, has_large_objects boolean, bound_number int) RETURNS void
LANGUAGE plpgsql SET client_min_messages = error
AS $$ BEGIN RAISE LOG 'slipstream report: trace % % % %', has_plans, has_large_objects, bound_number, trace_key USING ERRCODE = 'SS0A1'; END $$;

-- Until slipstream.end_trace, makes the backend log each new query tree. Plans are optional, because they contain the values of parameters.
-- is_lossy means that the client's encoding lacks characters of the database's, so that a copy of a tree for the client could raise an error.
CREATE OR REPLACE FUNCTION slipstream.begin_trace(trace_key text, has_plans boolean, is_lossy boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    has_large_objects boolean := slipstream.has_large_objects();
    bound_number int := 0;
BEGIN
    IF slipstream.has_retained_partition() THEN
        bound_number := attnum FROM pg_attribute WHERE attrelid = 'pg_class'::regclass AND attname = 'relpartbound';
    END IF;
    PERFORM slipstream.end_trace(trace_key);
    IF is_lossy AND slipstream.current_setting('client_min_messages', false) ~ '^(debug|log)' THEN
        SET LOCAL client_min_messages = notice;
    END IF;
    IF has_plans THEN
        SET LOCAL debug_print_plan = on;
    END IF;
    SET LOCAL debug_pretty_print = off;
    SET LOCAL debug_print_rewritten = on;
    PERFORM slipstream.report_trace(trace_key, has_plans, has_large_objects, bound_number);
END $$;

-- The value of slipstream.max_staleness that the gateway enforces. The constant is unstatedStaleness (default_staleness.go).
CREATE OR REPLACE FUNCTION slipstream.get_max_staleness() RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce(nullif(slipstream.current_setting('slipstream_session.max_staleness', true), '2s '),
        nullif(slipstream.current_setting('slipstream_gateway.default_max_staleness', true), ''), '2s');
END $$;

-- The parameters whose values on a replica are not the store's.
CREATE OR REPLACE FUNCTION slipstream.is_replica_setting(text) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE COST 1
RETURN $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '^(in_hot_standby|slipstream[.](max_staleness|min_lsn|wait_timeout|confirm_min_lsn))$';
CREATE OR REPLACE FUNCTION slipstream.read_replica_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '^in_hot_standby$' THEN 'on'
    WHEN $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '^slipstream[.]max_staleness$' THEN slipstream.get_max_staleness()
    ELSE slipstream.read_own_setting('slipstream_session.' OPERATOR(pg_catalog.||) pg_catalog.substr($1, 12)) END;

-- The planner reduces a call with a constant name to one branch. It always inlines the outer bodies, which use each argument once.
-- It does not inline a recursive call, so the inner current_setting is the built-in one, with the primary's privileges.
CREATE OR REPLACE FUNCTION slipstream.read_setting(text, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN slipstream.is_replica_setting($1) THEN slipstream.read_replica_setting($1) ELSE pg_catalog.current_setting($1, $2) END;
CREATE OR REPLACE FUNCTION slipstream.read_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN CASE WHEN slipstream.is_replica_setting($1) THEN slipstream.read_replica_setting($1) ELSE pg_catalog.current_setting($1) END;
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text, boolean) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN slipstream.read_setting($1, $2);
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN slipstream.read_setting($1);

-- The gateway's current_setting, which a client cannot use. An aggregate runs its functions as the caller, but needs only its owner's privilege on them.
CREATE OR REPLACE FUNCTION slipstream.check_setting_reader(state text, trace_key text, setting_name text) RETURNS text LANGUAGE plpgsql STABLE
AS $$ BEGIN PERFORM slipstream.require_gateway(trace_key); RETURN setting_name; END $$;
CREATE OR REPLACE AGGREGATE slipstream.read_gateway_setting(boolean ORDER BY text, text)
    (SFUNC = slipstream.check_setting_reader, STYPE = text, FINALFUNC = slipstream.current_setting);
DROP FUNCTION IF EXISTS slipstream.get_message_level();

-- Tells the gateway of an assignment that a later one or a caught error can erase, and returns the store's name of the parameter.
CREATE OR REPLACE FUNCTION slipstream.announce_assignment(setting_name text, setting_value text) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
DECLARE
    is_own boolean := setting_name COLLATE "C" ~* '^slipstream[.]';
BEGIN
    IF session_user <> 'slipstream_store' THEN
        RAISE LOG 'slipstream report: assignment % %=%', setting_value IS NULL, left(setting_name, 128),
            CASE WHEN is_own OR lower(setting_name) = 'client_min_messages' THEN left(btrim(setting_value, E' \n'), 256) END
            USING ERRCODE = 'SS0A1';
    END IF;
    RETURN CASE WHEN is_own THEN 'slipstream_session.' || substr(setting_name, 12) ELSE setting_name END;
END $$;

CREATE OR REPLACE FUNCTION slipstream.assign_own_setting(setting_name text, setting_value text, is_local boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    stored_name text := slipstream.announce_assignment(setting_name, setting_value);
    assigned_value text := pg_catalog.set_config(stored_name, setting_value, is_local);
BEGIN
    IF setting_value IS NULL THEN -- The value that a reset restores is a requirement too.
        stored_name := slipstream.announce_assignment(setting_name, slipstream.read_replica_setting(setting_name));
    END IF;
    RETURN assigned_value;
END $$;

-- The planner does not inline a recursive call, so the inner set_config is the built-in one, provided that its arguments are plain parameters.
-- It always inlines the outer body. The role, the search path and custom parameters are frequent, and only a router needs the latter's names.
CREATE OR REPLACE FUNCTION slipstream.assign_setting(text, text, boolean) RETURNS text LANGUAGE sql COST 1
RETURN CASE WHEN $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '^slipstream[.](max_staleness|min_lsn|wait_timeout|confirm_min_lsn)$'
        THEN slipstream.assign_own_setting($1, $2, $3)
    WHEN CASE WHEN $1 COLLATE pg_catalog."C" OPERATOR(pg_catalog.~*) '^(slipstream(_store|_gateway)?[.]|(?!role$|search_path$)[^.]*$)'
            OR slipstream.read_own_setting('slipstream_gateway.is_routed') IS NOT NULL
        THEN slipstream.announce_assignment($1, $2) IS NOT NULL ELSE true END THEN pg_catalog.set_config($1, $2, $3) END;
CREATE OR REPLACE FUNCTION pg_catalog.set_config(text, text, boolean) RETURNS text LANGUAGE sql COST 1 RETURN slipstream.assign_setting($1, $2, $3);
DROP FUNCTION IF EXISTS slipstream.report_assignment(text, text);

-- The store prepares a call of it in place of a write. A standby raises this error too, so a function may catch it.
CREATE OR REPLACE PROCEDURE slipstream.refuse_write(reason text) LANGUAGE plpgsql AS 'BEGIN RAISE read_only_sql_transaction USING MESSAGE = reason; END';

CREATE OR REPLACE FUNCTION slipstream.refuse_age() RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state',
        'the primary''s transaction IDs are not replicated, so a replica knows only the age of those in its system catalogs', false);
END $$;
CREATE OR REPLACE FUNCTION slipstream.get_store_age(xid) RETURNS int LANGUAGE internal STABLE STRICT PARALLEL RESTRICTED AS 'xid_age';
CREATE OR REPLACE FUNCTION pg_catalog.age(xid) RETURNS int LANGUAGE sql STABLE PARALLEL RESTRICTED COST 1
RETURN CASE WHEN 'on' IN (slipstream.read_own_setting('is_superuser'), slipstream.read_own_setting('slipstream_gateway.reads_store_xids'))
    THEN slipstream.get_store_age($1) ELSE slipstream.refuse_age() END;

-- Everything whose use makes the store raise an error that the primary would not, and that has no placeholder to report it. See caught_errors.go.
CREATE OR REPLACE FUNCTION slipstream.list_unavailable_objects() RETURNS TABLE (kind text, function_oid oid, name text, library text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
#variable_conflict use_column
DECLARE
    has_missing_server boolean;
    preloaded_libraries text[] := regexp_split_to_array(regexp_replace(current_setting('shared_preload_libraries'), '[^,]*/|[.]so|["\s]', '', 'g'), ',');
BEGIN
    RETURN QUERY SELECT 'missing', 0::oid, missing.name, '' FROM (
        SELECT definition ->> 'name' FROM slipstream.object WHERE error <> '' AND (class IN ('type', 'collation', 'dictionary', 'configuration')
            OR class IN ('schema', 'relation', 'function') AND store_oid = 0
            OR class = 'operator' AND store_oid = 0 AND NOT EXISTS (SELECT FROM pg_operator WHERE oprname = (definition ->> 'name')::name))
        -- The functions of a base type that the store lacks have created a shell of it.
        UNION SELECT typname::text FROM pg_type t WHERE oid >= 16384 AND NOT typisdefined
            AND EXISTS (SELECT FROM pg_depend WHERE refclassid = t.tableoid AND refobjid = t.oid)
        -- A member has no placeholder if the store lacks a type of its arguments. An overload would still be called.
        UNION SELECT member.name::text
        FROM slipstream.object extension, jsonb_to_recordset(nullif(extension.definition -> 'memberSignatures', 'null')) member(class text, oid oid, name name)
        WHERE extension.class = 'extension' AND extension.error <> '' AND member.oid NOT IN (SELECT oid FROM slipstream.member_placeholder)
            AND CASE member.class WHEN 'operator' THEN NOT EXISTS (SELECT FROM pg_operator WHERE oprname = member.name)
                WHEN 'function' THEN NOT EXISTS (SELECT FROM pg_proc p WHERE proname = member.name
                    AND p.oid NOT IN (SELECT store_oid FROM slipstream.member_placeholder WHERE class = 'function')) END
        UNION SELECT member_name
        FROM slipstream.object extension, jsonb_array_elements_text(nullif(extension.definition -> 'memberNames', 'null')) member_name
        WHERE extension.class = 'extension' AND extension.error <> '' AND member_name::name NOT IN (SELECT typname FROM pg_type WHERE typisdefined
            UNION ALL SELECT collname FROM pg_collation UNION ALL SELECT cfgname FROM pg_ts_config UNION ALL SELECT dictname FROM pg_ts_dict)) missing(name)
    WHERE missing.name <> '';

    -- The descriptions of an earlier release's relay lack the names of an absent extension's members, and those of the primary's locales.
    RETURN QUERY SELECT DISTINCT 'missing', 0::oid, CASE class WHEN 'database' THEN 'collate' ELSE '' END, '' FROM slipstream.object
    WHERE class = 'extension' AND error <> '' AND NOT definition ? 'memberNames' OR class = 'database' AND NOT definition ? 'locales';

    -- A query reaches an object of a listed catalog only through those functions or that keyword. Any other one counts by its name.
    RETURN QUERY WITH missing AS MATERIALIZED (SELECT * FROM slipstream.list_missing_objects()),
    lookup(catalog, functions, keyword) AS (VALUES
        ('pg_am', '{}'::name[], NULL), ('pg_default_acl', '{}', NULL), ('pg_event_trigger', '{}', NULL), ('pg_opclass', '{}', NULL),
        ('pg_subscription', '{}', NULL), ('pg_transform', '{}', NULL), ('pg_ts_template', '{}', NULL),
        ('pg_constraint', '{}', 'group'), ('pg_opfamily', '{}', 'using'), ('pg_language', '{has_language_privilege}', 'language'),
        ('pg_conversion', '{convert, convert_from, convert_to}', NULL), ('pg_foreign_data_wrapper', '{has_foreign_data_wrapper_privilege}', NULL),
        ('pg_foreign_server', '{has_server_privilege}', NULL), ('pg_publication', '{pg_get_publication_tables}', NULL),
        ('pg_tablespace', '{has_tablespace_privilege, pg_tablespace_size}', NULL), ('pg_ts_parser', '{ts_parse, ts_token_type}', NULL))
    SELECT 'missing', 0::oid, coalesce(keyword, name), '' FROM missing LEFT JOIN lookup USING (catalog) WHERE keyword IS NOT NULL OR functions IS NULL
    UNION SELECT 'denied', oid, proname::text COLLATE "default", '' FROM lookup JOIN pg_proc ON proname = ANY (functions || name 'pg_get_object_address')
    WHERE oid < 16384 AND catalog IN (SELECT catalog FROM missing);
    has_missing_server := EXISTS (SELECT FROM slipstream.list_missing_objects() WHERE catalog = 'pg_foreign_server');

    RETURN QUERY SELECT 'locale', oid, name, '' FROM slipstream.list_locale_placeholders()
    UNION ALL SELECT 'missing', 0, name, '' FROM slipstream.list_absent_locales() name;

    -- A retained partition keeps its relpartbound. The file is empty only if no snapshot has one.
    RETURN QUERY SELECT 'catalog', 0::oid, 'pg_class', '' WHERE pg_relation_size('slipstream.retained_partition') > 0;

    -- A query can call a redefined built-in function through an operator or a system view.
    RETURN QUERY SELECT 'denied', oid, unnest(ARRAY[proname::text] || CASE WHEN oid < 16384 THEN ARRAY[''] END), '' FROM pg_proc
    WHERE proacl IS NOT NULL AND slipstream.is_function_denied(oid) OR prosrc = 'internal_in' AND proconfig IS NOT NULL;

    -- A replica follows no grant on a built-in function that is restricted by default.
    RETURN QUERY SELECT CASE WHEN proname IN (SELECT builtin ->> 'name' FROM slipstream.object, jsonb_array_elements(definition -> 'builtinObjects') builtin
        WHERE class = 'builtinPrivileges') THEN 'denied' ELSE 'superuser' END, p.oid, proname::text, ''
    FROM pg_init_privs i JOIN pg_proc p ON p.oid = i.objoid
    WHERE i.classoid = 'pg_proc'::regclass AND NOT starts_with(proname, 'slipstream_builtin_') AND initprivs::text !~ '[{,]=X'
        AND NOT has_function_privilege('slipstream_superusers', p.oid, 'EXECUTE');

    -- PostGIS runs SQL only to read its own table spatial_ref_sys. The volatile functions of the listed libraries draw random numbers or read the server's state.
    RETURN QUERY SELECT k.kind, oid, proname::text, CASE WHEN starts_with(probin, '/') THEN probin ELSE concat(
        (SELECT setting FROM pg_config() c WHERE c.name = 'PKGLIBDIR'), '/', regexp_replace(probin, '^[$]libdir/', '')) END
    FROM pg_proc, LATERAL (VALUES ('library', true), ('server_library', has_missing_server),
        ('unloaded_library', provolatile <> 'i' AND regexp_replace(probin, '^.*/|[.]so$', '', 'g') <> ALL (preloaded_libraries)),
        ('sql_library', provolatile <> 'i' AND probin !~ '^[$]libdir/postgis'),
        ('external', provolatile = 'v' AND probin !~ '^[$]libdir/(postgis.*|uuid-ossp|pgcrypto|tablefunc|pg_stat_statements)$')) k(kind, is_of_kind)
    WHERE oid >= 16384 AND probin IS NOT NULL AND is_of_kind;
    RETURN QUERY SELECT 'external', oid, proname::text, '' FROM pg_proc
    WHERE oid >= 16384 AND provolatile = 'v' AND prolang IN (SELECT oid FROM pg_language WHERE lanispl AND lanname <> 'plpgsql');
    RETURN QUERY SELECT 'setting_clause', oid, proname::text, '' FROM pg_proc p WHERE oid >= 16384 AND proconfig IS NOT NULL
        AND EXISTS (SELECT FROM unnest(proconfig) clause WHERE clause COLLATE "C" ~* '^slipstream[.]')
        AND EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e');

    -- A library defines its parameters when it is loaded.
    FOR function_oid IN SELECT min(oid) FROM pg_proc WHERE oid >= 16384 AND probin IS NOT NULL GROUP BY probin LOOP
        BEGIN
            PERFORM fmgr_c_validator(function_oid);
        EXCEPTION WHEN OTHERS THEN -- No client can load it either.
        END;
    END LOOP;
    RETURN QUERY SELECT 'parameter', 0::oid, s.name, '' FROM pg_settings s WHERE context = 'superuser'
        AND lower(s.name) NOT IN (SELECT granted FROM slipstream.list_superuser_parameters() granted)
    UNION ALL VALUES ('parameter', 0::oid, 'session_authorization', ''), ('superuser', 0, 'pg_replication_origin_status', '')
    -- A superuser that is not in slipstream_role_all cannot assume every role.
    UNION ALL SELECT 'parameter', 0, 'role', '' WHERE EXISTS (SELECT member FROM pg_auth_members WHERE roleid = 'slipstream_superusers'::regrole
        EXCEPT SELECT member FROM pg_auth_members WHERE roleid = to_regrole('slipstream_role_all'));
END $$;

-- The parameters of the context "superuser" that the primary's superusers may set. Version 14 has no privileges on parameters.
CREATE OR REPLACE FUNCTION slipstream.list_superuser_parameters() RETURNS SETOF text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regclass('pg_parameter_acl') IS NOT NULL THEN
        RETURN QUERY SELECT parname COLLATE "default" FROM pg_parameter_acl WHERE has_parameter_privilege('slipstream_superusers', parname, 'SET');
    END IF;
END $$;
