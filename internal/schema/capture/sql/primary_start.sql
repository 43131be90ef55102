CREATE OR REPLACE FUNCTION slipstream.get_session_role() RETURNS name LANGUAGE sql STABLE AS $$
    SELECT coalesce(nullif(current_setting('role'), 'none')::name, session_user)
$$;

-- The schemas in which the user's statement looks for a relation, in that order.
CREATE OR REPLACE FUNCTION slipstream.list_searched_schemas(user_search_path text) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    schema_names constant text[] := ARRAY(SELECT CASE WHEN parts[1] IN ('"$user"', '$user') THEN slipstream.get_session_role()
            ELSE slipstream.unquote_identifier(parts[1]) END
        FROM regexp_matches(user_search_path, '"(?:[^"]|"")+"|[^\s",]+', 'g') parts);
BEGIN
    RETURN CASE WHEN 'pg_temp' = ANY (schema_names) THEN schema_names ELSE 'pg_temp'::text || schema_names END;
END $$;

-- The relation that a name in the user's statement refers to, or NULL. A catalog is never published, so it does not search pg_catalog first.
CREATE OR REPLACE FUNCTION slipstream.find_named_relation(name_parts text[], user_search_path text) RETURNS oid LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    schema_names text[] := name_parts[cardinality(name_parts) - 1:cardinality(name_parts) - 1];
    schema_name text;
    relation_oid oid;
BEGIN
    IF cardinality(name_parts) = 1 THEN
        schema_names := slipstream.list_searched_schemas(user_search_path);
    END IF;
    FOREACH schema_name IN ARRAY schema_names LOOP
        IF schema_name = 'pg_temp' OR has_schema_privilege(to_regnamespace(quote_ident(schema_name))::oid, 'USAGE') THEN
            relation_oid := to_regclass(format('%I.%I', schema_name, name_parts[cardinality(name_parts)]));
        END IF;
        EXIT WHEN relation_oid IS NOT NULL;
    END LOOP;
    RETURN relation_oid;
END $$;

-- Whether the session's user can run SET UNLOGGED or SET EXPRESSION as that owner. A SECURITY DEFINER function is not told its caller's role.
CREATE OR REPLACE FUNCTION slipstream.can_alter_as(owner_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT pg_has_role(session_user, owner_oid, 'MEMBER') OR EXISTS (SELECT FROM pg_proc
        WHERE oid = ANY (ARRAY(SELECT unnest(slipstream.list_running_functions(slipstream.get_call_stack()))))
          AND prosecdef AND pg_has_role(proowner, owner_oid, 'USAGE')
          -- A trigger's function needs no privilege.
          AND (has_function_privilege(slipstream.get_session_role(), oid, 'EXECUTE') OR prorettype = 'trigger'::regtype))
$$;

-- The published tables that SET UNLOGGED or SET EXPRESSION of the table would fail on, if the session's user may alter them.
CREATE OR REPLACE FUNCTION slipstream.list_blocking_tables(table_oid oid, is_set_expression boolean, adds_generated_column boolean) RETURNS oid[]
LANGUAGE sql STABLE AS $$
    WITH RECURSIVE family(oid) AS (
        SELECT table_oid UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = oid WHERE is_set_expression)
    SELECT ARRAY(SELECT c.oid FROM family JOIN pg_class c USING (oid)
        WHERE CASE WHEN relkind = 'r' AND slipstream.can_alter_as(relowner) AND slipstream.is_user_schema(relnamespace)
            AND (NOT is_set_expression OR adds_generated_column OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v'))
            THEN slipstream.is_published_in_snapshot(c.oid) END)
$$;

-- Those of the commands of list_running_table_commands that would fail, each with its table_oid and its blocking_tables.
CREATE OR REPLACE FUNCTION slipstream.inspect_table_commands(commands jsonb, user_search_path text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_agg(to_jsonb(blocked)), '[]') FROM (
        SELECT table_oid, sets_expression, CASE WHEN sets_expression OR slipstream.is_published_in_snapshot(table_oid) THEN ARRAY(
                SELECT unnest(slipstream.list_blocking_tables(table_oid, false, false)) WHERE sets_unlogged
                UNION SELECT unnest(slipstream.list_blocking_tables(table_oid, true, adds_generated_column)) WHERE sets_expression) END AS blocking_tables
        FROM jsonb_to_recordset(commands) command(name_parts text[], sets_unlogged boolean, sets_expression boolean, adds_generated_column boolean),
            slipstream.find_named_relation(name_parts, user_search_path) table_oid
        WHERE table_oid IS NOT NULL OFFSET 0) blocked WHERE blocking_tables <> '{}');
END $$;

-- PostgreSQL rejects SET UNLOGGED, and SET EXPRESSION of a virtual column, on a published table.
-- A ddl_command_start trigger is not told a command's table, so this one finds it in the statement's
-- text and unpublishes it. A false match costs replicas a copy of the table, and nothing else.
CREATE OR REPLACE FUNCTION slipstream.unpublish_altered_tables(user_search_path text) RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET client_min_messages = error AS $$
DECLARE
    commands jsonb;
    command record;
    is_taking_command_lock boolean := false;
    user_lock_timeout text := current_setting('lock_timeout');
BEGIN
    commands := jsonb_path_query_array(slipstream.list_running_table_commands('start'), '$[*] ? (@.sets_unlogged == true || @.sets_expression == true)');
    IF commands = '[]' THEN
        RETURN;
    END IF;
    FOR command IN SELECT DISTINCT * FROM jsonb_to_recordset(slipstream.read_catalogs(format('slipstream.inspect_table_commands(%L, %L)', commands, user_search_path)))
        AS blocked(table_oid oid, sets_expression boolean, blocking_tables oid[])
    LOOP
        -- The only ALTER TABLE of the text is this command. Taking its lock first avoids an upgrade from that of ALTER PUBLICATION.
        IF jsonb_array_length(commands) = 1 AND has_table_privilege(command.table_oid, 'UPDATE')
            AND concat(slipstream.get_call_stack(), ';', current_query()) !~* 'ALTER\s+TABLE.*ALTER\s+TABLE'
        THEN
            is_taking_command_lock := true;
            EXECUTE format('LOCK TABLE %s %s', CASE WHEN NOT command.sets_expression THEN 'ONLY' END, command.table_oid::regclass);
            is_taking_command_lock := false;
            PERFORM set_config('lock_timeout', '700ms', true) WHERE has_table_privilege('pg_publication_rel', 'DELETE'); -- See set_published.
        END IF;
        PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT slipstream.defer_table(oid) FROM unnest(command.blocking_tables) oid));
        PERFORM set_config('lock_timeout', user_lock_timeout, true);
    END LOOP;
EXCEPTION WHEN OTHERS THEN
    IF is_taking_command_lock AND sqlstate IN ('55P03', '40P01') THEN -- The command's own wait would have ended so.
        RAISE;
    END IF;
    RAISE LOG 'slipstream could not prepare for ALTER TABLE: %', sqlerrm;
END $$;

-- Delays a command during PauseCommands (poll.go). A transaction without an ID has locked no row, and no table exclusively. A session with
-- temporary objects can run DDL in an application's requests, and a short statement_timeout must not expire here.
-- A refresh waits also then, because a concurrent one itself gives its session a temporary schema.
CREATE OR REPLACE FUNCTION slipstream.await_audit(command_tag text) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET lock_timeout = '2s' SET exit_on_error = off AS $$
BEGIN
    IF pg_current_xact_id_if_assigned() IS NULL AND (pg_my_temp_schema() = 0 OR command_tag = 'REFRESH MATERIALIZED VIEW')
        AND current_setting('statement_timeout')::interval NOT BETWEEN '1 ms' AND '10 s'
        AND coalesce(current_setting('transaction_timeout', true), '0')::interval NOT BETWEEN '1 ms' AND '10 s'
    THEN
        LOCK TABLE slipstream.installation IN ROW EXCLUSIVE MODE;
        RAISE SQLSTATE 'SS001'; -- Rolling back releases the lock.
    END IF;
EXCEPTION WHEN OTHERS THEN
    RETURN;
END $$;

-- It has no search_path of its own, because it passes on the user's. Every name is qualified.
CREATE OR REPLACE FUNCTION slipstream.prepare_command() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    PERFORM slipstream.await_audit(tg_tag);
    PERFORM slipstream.log_command_start();
    IF pg_catalog.current_setting('slipstream.identity_command', true) OPERATOR(pg_catalog.<>) '' THEN
        IF slipstream.is_identity_command() THEN
            RETURN;
        END IF;
    END IF;
    IF tg_tag OPERATOR(pg_catalog.=) 'DROP INDEX' THEN
        PERFORM slipstream.prepare_index_drop();
    ELSIF tg_tag OPERATOR(pg_catalog.=) 'ALTER PUBLICATION' THEN
        PERFORM slipstream.unpublish_added_tables();
    ELSIF tg_tag OPERATOR(pg_catalog.=) ANY ('{GRANT,REVOKE}') THEN
        -- Without a marker, the description also covers an earlier REASSIGN OWNED, which a relay would capture only after the commit.
        PERFORM slipstream.prepare_privilege_change(pg_catalog.current_setting('search_path')), slipstream.mark_command_start(32);
    ELSIF tg_tag OPERATOR(pg_catalog.=) 'CREATE SCHEMA' THEN
        PERFORM slipstream.uninstall_for_restore(pg_catalog.current_setting('search_path'));
    ELSIF tg_tag OPERATOR(pg_catalog.=) ANY ('{CREATE TRIGGER,CREATE PUBLICATION}') THEN
        PERFORM slipstream.prepare_post_data(pg_catalog.current_setting('search_path'));
    ELSIF tg_tag OPERATOR(pg_catalog.=) 'ALTER TYPE' THEN
        PERFORM slipstream.mark_command_start(0);
    ELSIF tg_tag OPERATOR(pg_catalog.=) 'ALTER TABLE' THEN
        PERFORM slipstream.unpublish_altered_tables(pg_catalog.current_setting('search_path'));
        PERFORM slipstream.prepare_detach(), slipstream.prepare_post_data(pg_catalog.current_setting('search_path'));
        PERFORM slipstream.mark_command_start(0);
    END IF;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN -- A relay repairs the missing or altered object.
    RAISE LOG 'slipstream could not prepare for %: %', tg_tag, sqlerrm;
END $$;
