-- Replaces the built-in functions that would give clients the store's answer where a standby gives the primary's.
--
-- The server calls a built-in function by its OID without reading pg_proc, so a new body would have no effect. The original
-- is renamed, and a new function takes its name and its callers. The replica's own superuser sessions still get the original.

-- The primary may revoke any built-in function, so no client may call these copies.
CREATE OR REPLACE FUNCTION slipstream.current_setting(text, boolean) RETURNS text
LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'show_config_by_name_missing_ok';
CREATE OR REPLACE FUNCTION slipstream.get_backend_pid() RETURNS int LANGUAGE internal STABLE PARALLEL RESTRICTED AS 'pg_backend_pid';
REVOKE EXECUTE ON FUNCTION slipstream.current_setting, slipstream.get_backend_pid FROM PUBLIC;

-- Reads the parameters on which the replica's own functions depend, and returns NULL for any other.
CREATE OR REPLACE FUNCTION slipstream.read_own_setting(setting_name text) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
    RETURN CASE WHEN setting_name COLLATE pg_catalog."C" OPERATOR(pg_catalog.~) '^(is_superuser$|event_triggers$|slipstream_(gateway|session)[.])'
        THEN slipstream.current_setting(setting_name, true) END;
END $$;

-- Makes the gateway refuse the calling query unless trace_key is the session's secret (plantrace/collector.go).
CREATE OR REPLACE FUNCTION slipstream.require_gateway(trace_key text) RETURNS void LANGUAGE plpgsql STABLE SET client_min_messages = error
AS $$ BEGIN RAISE LOG 'slipstream report: call %', trace_key USING ERRCODE = 'SS0A1'; END $$;

-- The counters in a snapshot's identifier can be equal on two stores, and a router offers it to each. The suffix tells them apart.
CREATE OR REPLACE FUNCTION slipstream.get_start_time() RETURNS timestamptz LANGUAGE internal STABLE PARALLEL SAFE AS 'pg_postmaster_start_time';
CREATE OR REPLACE FUNCTION slipstream.get_snapshot_suffix() RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp
AS $$SELECT '-' || (extract(epoch FROM slipstream.get_start_time()) * 1000000)::int8$$;

CREATE OR REPLACE FUNCTION slipstream.get_replica_state(field_name text) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    replica_state jsonb := nullif(slipstream.read_own_setting('slipstream_gateway.replica_state'), '');
BEGIN
    IF replica_state IS NULL THEN
        PERFORM slipstream.raise_refusal('feature_not_supported', 'a replica cannot report its replication state to a function call whose name is computed', false);
    END IF;
    RETURN replica_state ->> field_name;
END $$;

-- What client_info.go has recorded about a session, or NULL.
CREATE OR REPLACE FUNCTION slipstream.read_client_file(process_id int) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT PARALLEL RESTRICTED SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    content bytea;
BEGIN
    FOR attempt IN 1..1000 LOOP -- The checksum is wrong while a router's connection passes to another client.
        content := (SELECT slipstream_builtin_pg_read_binary_file(concat(slipstream.current_setting('unix_socket_directories', false), '/client.', process_id), 0, 1024, true)
            FROM slipstream_builtin_pg_stat_get_activity(process_id) a JOIN pg_roles r ON r.oid = a.usesysid
            WHERE NOT rolsuper);
        EXIT WHEN content IS NULL;
        IF substr(content, 1, 32) = sha256(substr(content, 33)) THEN
            RETURN encode(substr(content, 33), 'escape')::jsonb;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;
REVOKE EXECUTE ON FUNCTION slipstream.read_client_file FROM PUBLIC;

-- Returns process_id, or NULL if it is a session whose details pg_stat_activity hides from the current role.
CREATE OR REPLACE FUNCTION slipstream.check_client_access(state int, process_id int) RETURNS int
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT pid FROM slipstream_builtin_pg_stat_get_activity(process_id) WHERE pid = process_id AND client_port IS NOT NULL);
END $$;

-- An aggregate runs its functions as the caller, but needs only its owner's privilege on them.
CREATE OR REPLACE AGGREGATE slipstream.read_accessible_client(int) (SFUNC = slipstream.check_client_access, STYPE = int, FINALFUNC = slipstream.read_client_file);
CREATE OR REPLACE FUNCTION slipstream.get_client_info(process_id int) RETURNS jsonb
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT slipstream.read_accessible_client(process_id));
END $$;

-- IMMUTABLE makes the planner read the file once for a cached plan, and not for each row. The report makes the gateway
-- discard that plan before it gives the connection to a router's client with another value (router_client.go).
DROP FUNCTION IF EXISTS slipstream.get_own_client_info();
CREATE OR REPLACE FUNCTION slipstream.get_own_client_field(field_name text) RETURNS text
LANGUAGE plpgsql IMMUTABLE PARALLEL RESTRICTED SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    IF field_name IN ('client_addr', 'client_port') THEN
        RAISE LOG 'slipstream report: client %', field_name = 'client_port' USING ERRCODE = 'SS0A1';
    END IF;
    RETURN slipstream.read_client_file(slipstream.get_backend_pid()) ->> field_name;
END $$;

-- That of the caller's own session, and IMMUTABLE for the same reason.
-- A parallel worker has no file, and only the session's user could see its leader.
CREATE OR REPLACE FUNCTION slipstream.get_authentication_method() RETURNS text
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN slipstream.read_client_file(coalesce((SELECT leader_pid FROM slipstream_builtin_pg_stat_get_activity(pg_backend_pid())), pg_backend_pid())) ->> 'auth_method';
END $$;

-- Returns process_id. The store does not know which of its roles are superusers of the primary.
CREATE OR REPLACE FUNCTION slipstream.check_signal_target(process_id int, signaling_function text) RETURNS int
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    superusers oid := to_regrole('slipstream_superusers');
BEGIN
    IF NOT has_function_privilege(signaling_function, 'EXECUTE') THEN
        RAISE insufficient_privilege USING MESSAGE = concat('permission denied for function ', signaling_function);
    ELSIF NOT EXISTS (SELECT FROM pg_stat_get_activity(process_id)) THEN
        PERFORM pg_stat_clear_snapshot(); -- The transaction's list of sessions can be older than the target.
    END IF;
    IF NOT pg_has_role(superusers, 'USAGE') AND EXISTS (SELECT FROM pg_stat_get_activity(process_id) WHERE pg_has_role(usesysid, superusers, 'USAGE')) THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied to signal the session of a superuser';
    END IF;
    RETURN process_id;
END $$;
CREATE OR REPLACE FUNCTION slipstream.check_cancel_target(state int, process_id int) RETURNS int
RETURN slipstream.check_signal_target(process_id, 'pg_cancel_backend(int)');
CREATE OR REPLACE FUNCTION slipstream.check_terminate_target(state int, process_id int) RETURNS int
RETURN slipstream.check_signal_target(process_id, 'pg_terminate_backend(int, bigint)');

-- The store's sequences depend on no column, because its DDL would then cascade to them.
CREATE OR REPLACE FUNCTION slipstream.find_serial_sequence(table_oid oid, column_name name) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence_oid oid := (SELECT s.store_oid FROM slipstream.table_state t, slipstream.object c, LATERAL (SELECT store_oid FROM slipstream.object
            WHERE class = 'relation' AND definition ->> 'kind' = 'S' AND definition -> 'ownedBy' = jsonb_build_array(c.oid::bigint, c.sub) OFFSET 0) s
        WHERE t.store_oid = table_oid AND c.class = 'column' AND c.oid = t.id AND c.definition ->> 'name' = column_name ORDER BY 1 LIMIT 1);
BEGIN
    IF sequence_oid IS NULL AND EXISTS (SELECT FROM slipstream.object WHERE class = 'relation' AND definition ->> 'kind' = 'S' AND definition -> 'ownedBy' IS NULL) THEN
        PERFORM slipstream.raise_refusal('object_not_in_prerequisite_state', 'the columns of sequences are unknown until shortly after the upgrade of a relay', false);
    END IF;
    RETURN (pg_identify_object('pg_class'::regclass, sequence_oid, 0)).identity;
END $$;

CREATE FUNCTION pg_temp.make_node_tree(text) RETURNS pg_node_tree LANGUAGE internal STRICT AS 'byteasend';

DO $install$
DECLARE
    -- pg_proc has no rows in this range of OIDs, in which a function counts as built in.
    first_oid CONSTANT int := 11000;
    replaced record;
    original pg_proc;
    tree_column record;
    created_oid oid;
    replacement_oid oid;
    return_format text;
    original_oids oid[];
    rebound_tree text := '%2$I::text';
    needs_rebinding boolean := false;
BEGIN
    FOR replaced IN
        SELECT name, query, NULL AS code, NULL AS message FROM (VALUES
            ('pg_is_wal_replay_paused', 'SELECT false'),
            ('pg_get_wal_replay_pause_state', $$SELECT 'not paused'$$),
            ('pg_last_xact_replay_timestamp', $$SELECT slipstream.get_replica_state('fresh_as_of')::timestamptz$$),
            ('pg_last_wal_receive_lsn', $$SELECT slipstream.get_replica_state('received_lsn')::pg_lsn$$),
            ('pg_stat_get_wal_receiver', $$
                SELECT slipstream.get_replica_state('process_id')::int, details.*
                FROM (SELECT WHERE slipstream.get_replica_state('is_receiving')::boolean) receiver LEFT JOIN (
                    SELECT 'streaming'::text, NULL::pg_lsn, NULL::int, lsn, lsn,
                        (SELECT timeline::int FROM slipstream.progress ORDER BY position DESC LIMIT 1),
                        received_at, received_at, lsn, received_at, NULL::text, NULL::text, NULL::int, NULL::text
                    FROM pg_last_wal_receive_lsn() lsn, CAST(slipstream.get_replica_state('received_at') AS timestamptz) received_at
                    WHERE pg_has_role('pg_read_all_stats', 'USAGE')) details ON true$$),
            ('pg_cancel_backend', 'SELECT slipstream.cancel_backend($1)'),
            ('pg_terminate_backend', 'SELECT slipstream.terminate_backend($2) WITHIN GROUP (ORDER BY $1)'),
            ('pg_export_snapshot', 'SELECT slipstream_builtin_pg_export_snapshot() || slipstream.get_snapshot_suffix()'),
            ('system_user', $$SELECT nullif(slipstream.get_authentication_method(), 'trust') || ':' || session_user$$),
            ('inet_client_addr', $$SELECT slipstream.get_own_client_field('client_addr')::inet$$),
            ('inet_client_port', $$SELECT slipstream.get_own_client_field('client_port')::int$$),
            ('inet_server_addr', $$SELECT slipstream.get_own_client_field('server_addr')::inet$$),
            ('inet_server_port', $$SELECT slipstream.get_own_client_field('server_port')::int$$),
            ('pg_stat_get_backend_client_addr', 'SELECT client_addr FROM pg_stat_get_backend_pid($1) id, pg_stat_get_activity(id) WHERE pid = id'),
            ('pg_stat_get_backend_client_port', 'SELECT client_port FROM pg_stat_get_backend_pid($1) id, pg_stat_get_activity(id) WHERE pid = id'),
            -- The port is -1 for a Unix socket, and NULL for a session that the caller may not see.
            ('pg_stat_get_activity', (
                SELECT format('SELECT %s FROM slipstream_builtin_pg_stat_get_activity($1) a,
                        LATERAL (SELECT CASE a.client_port WHEN -1 THEN slipstream.get_client_info(a.pid) END OFFSET 0) client(info)',
                    string_agg(format(CASE WHEN name IN ('client_addr', 'client_port', 'ssl', 'sslversion', 'sslcipher', 'sslbits')
                        THEN 'coalesce((info ->> %1$L)::%2$s, a.%1$I)' ELSE 'a.%I' END, name, type_oid::regtype), ', ' ORDER BY number))
                FROM pg_proc, unnest(proargnames, proallargtypes) WITH ORDINALITY argument(name, type_oid, number)
                WHERE oid = 'pg_catalog.pg_stat_get_activity(int)'::regprocedure AND number > pronargs)),
            ('pg_get_sequence_data', 'SELECT * FROM slipstream.read_sequence_data($1) WHERE slipstream.check_sequence_value($1, true)'),
            ('pg_sequence_last_value', 'SELECT slipstream.read_last_value($1) WHERE slipstream.check_sequence_value($1, true)'),
            ('pg_get_serial_sequence', 'SELECT coalesce(pg_catalog.slipstream_builtin_pg_get_serial_sequence($1, $2),
                slipstream.find_serial_sequence($1::pg_catalog.regclass, $2::pg_catalog.name))'),
            ('pg_control_system', $$
                SELECT c.pg_control_version, c.catalog_version_no,
                    (SELECT (system_id - CASE WHEN system_id >= 2::numeric ^ 63 THEN 2::numeric ^ 64 ELSE 0 END)::bigint
                     FROM slipstream.progress ORDER BY position DESC LIMIT 1), c.pg_control_last_modified
                FROM slipstream_builtin_pg_control_system() c$$)
        ) answered(name, query)
        UNION ALL
        SELECT unnest(names::text[]), NULL, code, message FROM (VALUES
            ('{pg_current_wal_lsn, pg_current_wal_insert_lsn, pg_current_wal_flush_lsn, pg_walfile_name, pg_walfile_name_offset,
               brin_summarize_new_values, brin_summarize_range, brin_desummarize_range, gin_clean_pending_list}',
                '55000', 'recovery is in progress'),
            ('{pg_current_xact_id, txid_current}', '25006', 'cannot execute pg_current_xact_id() during recovery'),
            ('{pg_notify}', '25006', 'cannot execute NOTIFY during recovery'),
            ('{pg_current_snapshot, txid_current_snapshot, pg_xact_status, txid_status, pg_get_multixact_members}',
                '55000', 'the primary''s transaction IDs are not replicated'),
            ('{pg_xact_commit_timestamp, pg_xact_commit_timestamp_origin, pg_last_committed_xact}',
                '55000', 'the primary''s commit timestamps are not replicated'),
            ('{pg_prepared_xact}', '55000', 'the primary''s prepared transactions are not replicated before their commit'),
            ('{pg_control_checkpoint, pg_control_recovery}', '55000', 'the primary''s checkpoints are not replicated'),
            ('{pg_advisory_lock, pg_advisory_lock_shared, pg_advisory_xact_lock, pg_advisory_xact_lock_shared,
               pg_try_advisory_lock, pg_try_advisory_lock_shared, pg_try_advisory_xact_lock, pg_try_advisory_xact_lock_shared}',
                '42501', 'permission denied for advisory locks on a replica, because they can fill the lock table that apply needs'),
            ('{pg_read_file, pg_read_binary_file, pg_stat_file, pg_ls_dir, pg_hba_file_rules, pg_ident_file_mappings, pg_show_all_file_settings, pg_config}',
                '42501', 'permission denied for the server''s files on a replica'),
            ('{has_largeobject_privilege}', '55000', 'large objects are not replicated')
        ) refused(names, code, message)
    LOOP
        FOR original IN SELECT * FROM pg_proc WHERE oid < first_oid AND proname IN (replaced.name::name, ('slipstream_builtin_' || replaced.name)::name) LOOP
            IF original.proname = replaced.name THEN
                EXECUTE format('ALTER FUNCTION %s RENAME TO %I', original.oid::regprocedure, 'slipstream_builtin_' || replaced.name);
            END IF;
            return_format := CASE
                WHEN original.proretset THEN 'RETURN QUERY %s'
                WHEN original.prorettype = 'void'::regtype THEN 'PERFORM (%s)'
                WHEN original.prorettype = 'record'::regtype THEN
                    '%s INTO ' || (SELECT string_agg(quote_ident(name), ', ') FROM unnest(original.proargnames[original.pronargs + 1:]) name)
                ELSE 'RETURN (%s)' END;
            -- The planner omits an unused column of a view only if it is not volatile, as pg_sequences needs.
            EXECUTE format('CREATE OR REPLACE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE plpgsql %s %s PARALLEL RESTRICTED %s AS %L',
                replaced.name,
                -- PL/pgSQL allows no input and output of the same name.
                replace(pg_get_function_arguments(original.oid), 'pid integer, OUT datid', 'integer, OUT datid'), pg_get_function_result(original.oid),
                CASE WHEN original.provolatile <> 'v' OR replaced.name = 'pg_sequence_last_value' THEN 'STABLE' END,
                CASE WHEN original.proisstrict THEN 'STRICT' END,
                CASE WHEN replaced.name <> 'pg_get_serial_sequence' THEN 'SET search_path = pg_catalog, pg_temp' END, -- That one resolves a name.
                format($$BEGIN IF slipstream.read_own_setting('is_superuser') = 'on' THEN %s; ELSE %s; END IF; END$$,
                    format(return_format, format('SELECT * FROM %I(%s)', 'slipstream_builtin_' || replaced.name,
                        (SELECT string_agg(concat('$', number), ', ') FROM generate_series(1, original.pronargs) number))),
                    -- A standby raises the errors about recovery too, so a function may catch them.
                    CASE WHEN replaced.message NOT LIKE '%recovery%' THEN format('PERFORM slipstream.raise_refusal(%L, %L, false)', replaced.code, replaced.message)
                        WHEN replaced.query IS NULL THEN format('RAISE SQLSTATE %L USING MESSAGE = %L', replaced.code, replaced.message)
                        ELSE format(return_format, replaced.query) END));
            SELECT oid, oid INTO STRICT created_oid, replacement_oid FROM pg_proc
            WHERE proname = replaced.name::name AND proargtypes = original.proargtypes AND pronamespace = original.pronamespace;
            IF original.proname = replaced.name THEN
                SELECT greatest(max(oid)::int + 1, first_oid) INTO replacement_oid FROM pg_proc WHERE oid < first_oid + 1000;
                -- Earlier releases revoked the advisory locks and pg_notify, and a function could catch that error unnoticed.
                UPDATE pg_proc SET oid = replacement_oid, proacl = CASE WHEN replaced.name !~ 'advisory|notify' THEN original.proacl END WHERE oid = created_oid;
                -- The primary's superusers have to reach the refusal. The initial privileges follow, or pg_dump would dump the grant.
                IF replaced.message LIKE '%files%' THEN
                    UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false), makeaclitem('slipstream_superusers'::regrole, proowner, 'EXECUTE', false)]
                    WHERE oid = replacement_oid;
                    INSERT INTO pg_init_privs SELECT oid, tableoid, 0, 'i', proacl FROM pg_proc WHERE oid = replacement_oid;
                END IF;
                DELETE FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = created_oid;
                -- PostgreSQL 14 marks built-in objects with a row.
                INSERT INTO pg_depend SELECT 0, 0, 0, refclassid, replacement_oid, 0, deptype FROM pg_depend
                WHERE refclassid = 'pg_proc'::regclass AND refobjid = original.oid AND deptype = 'p';
                needs_rebinding := true;
            END IF;
            original_oids := original_oids || original.oid;
            rebound_tree := format('replace(%s, %L, %L)', rebound_tree, concat(':funcid ', original.oid, ' '), concat(':funcid ', replacement_oid, ' '));
        END LOOP;
    END LOOP;

    FOR tree_column IN
        SELECT attrelid::regclass AS catalog, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE needs_rebinding AND attrelid < first_oid AND relkind = 'r' AND atttypid = 'pg_node_tree'::regtype
    LOOP
        EXECUTE format('UPDATE %1$s SET %2$I = pg_temp.make_node_tree(' || rebound_tree || ') WHERE %2$I::text ~ %3$L',
            tree_column.catalog, tree_column.attname, ':funcid (' || array_to_string(original_oids, '|') || ') ');
    END LOOP;
END
$install$;

DROP FUNCTION pg_temp.make_node_tree(text);

-- Clients may call the originals only through these aggregates.
CREATE OR REPLACE AGGREGATE slipstream.cancel_backend(int)
    (SFUNC = slipstream.check_cancel_target, STYPE = int, FINALFUNC = pg_catalog.slipstream_builtin_pg_cancel_backend);
CREATE OR REPLACE AGGREGATE slipstream.terminate_backend(bigint ORDER BY int)
    (SFUNC = slipstream.check_terminate_target, STYPE = int, FINALFUNC = pg_catalog.slipstream_builtin_pg_terminate_backend);
