CREATE OR REPLACE FUNCTION slipstream.get_session_role() RETURNS name LANGUAGE sql STABLE AS $$
    SELECT coalesce(nullif(current_setting('role'), 'none')::name, session_user)
$$;

-- The relation that a name in the user's statement refers to, or NULL.
CREATE OR REPLACE FUNCTION slipstream.resolve_relation(relation_name text, user_search_path text) RETURNS oid LANGUAGE sql STRICT AS $$
    SELECT coalesce(to_regclass(relation_name), (
        SELECT relation FROM regexp_matches(
                replace(user_search_path, '"$user"', quote_ident(slipstream.get_session_role())),
                '"(?:[^"]|"")+"|[^\s",]+', 'g') WITH ORDINALITY s(name, n),
            to_regclass(CASE WHEN cardinality(parse_ident(relation_name)) = 1 THEN name[1] || '.' || relation_name END) relation
        WHERE relation IS NOT NULL ORDER BY n LIMIT 1))::oid
$$;

-- The client's query, and the statements that its functions are running.
CREATE OR REPLACE FUNCTION slipstream.get_running_statements() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    RETURN concat(context, ';', current_query());
END $$;

-- Whether the session's user can run SET UNLOGGED or SET EXPRESSION as that owner. A SECURITY DEFINER function is not told its caller's role.
CREATE OR REPLACE FUNCTION slipstream.can_alter_as(owner_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT pg_has_role(session_user, owner_oid, 'MEMBER') OR EXISTS (SELECT FROM pg_proc
        WHERE prosecdef AND pg_has_role(proowner, owner_oid, 'USAGE') AND has_function_privilege(slipstream.get_session_role(), oid, 'EXECUTE')
          AND prosrc ~* 'UNLOGGED|EXPRESSION|EXECUTE' AND strpos((SELECT slipstream.get_running_statements()), proname) > 0)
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

CREATE OR REPLACE FUNCTION slipstream.remove_comments(statements text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    innermost_comment constant text := '--[^\n]*|/\*(?:[^*/]|(?:\*+|/+)[^*/])*\*+/';
BEGIN
    WHILE statements ~ innermost_comment LOOP
        statements := regexp_replace(statements, innermost_comment, ' ', 'g');
    END LOOP;
    RETURN statements;
END $$;

-- PostgreSQL rejects SET UNLOGGED, and SET EXPRESSION of a virtual column, on a published table.
-- A ddl_command_start trigger is not told a command's table, so this one finds it in the statement's
-- text and unpublishes it. A false match costs replicas a copy of the table, and nothing else.
CREATE OR REPLACE FUNCTION slipstream.unpublish_altered_tables(user_search_path text) RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET client_min_messages = error AS $$
DECLARE
    identifier constant text := '(?:"(?:[^"]|"")+"|[^\s".;*()]+)';
    statements text := slipstream.get_running_statements();
    uncommented text;
    parts text[];
    table_oid oid;
    blocking_tables oid[];
    is_taking_command_lock boolean := false;
    user_lock_timeout text := current_setting('lock_timeout');
BEGIN
    IF statements !~* 'SET(\s|/\*.*\*/|--[^\n]*\n)+(UNLOGGED|EXPRESSION)' THEN
        RETURN;
    END IF;
    -- What looks like a comment can be a part of a literal or a name, so the original text is searched too.
    uncommented := nullif(slipstream.remove_comments(statements), statements);
    FOR parts IN SELECT regexp_matches(statement, format(
            'ALTER\s+TABLE\M\s*(?:IF\s+EXISTS\M\s*)?(?:ONLY\M[\s(]*)?(%1$s(?:\s*\.\s*%1$s){0,2})(?:[\s*)]|(?<="))(.*\W)?SET\s+(UNLOGGED|EXPRESSION)', identifier), 'i')
        FROM (SELECT regexp_split_to_table(concat_ws(';', statements, uncommented), ';|\nSQL statement')
            -- A semicolon can be a part of a name or a literal.
            UNION ALL SELECT command[1] FROM regexp_matches(concat_ws(';', statements, uncommented), 'ALTER\s+TABLE\M(?:"[^"\n]*"|''[^'']*''|[^;"''])*', 'gi') command
                WHERE strpos(command[1], ';') > 0) s(statement)
        WHERE statement ~* 'SET\s+(UNLOGGED|EXPRESSION)'
    LOOP
        BEGIN
            table_oid := slipstream.resolve_relation(parts[1], user_search_path);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported THEN
            CONTINUE; -- The text is no statement, but for example the template of one.
        END;
        blocking_tables := ARRAY(SELECT jsonb_array_elements_text(slipstream.read_catalogs(format(
            'slipstream.list_blocking_tables(%L, %L, %L)', table_oid, upper(parts[3]) = 'EXPRESSION', parts[2] ~* 'GENERATED')))::oid);
        -- The only ALTER TABLE of the text is this command. Taking its lock first avoids an upgrade from that of ALTER PUBLICATION.
        IF cardinality(blocking_tables) > 0 AND statements !~* 'ALTER\s+TABLE.*ALTER\s+TABLE' AND has_table_privilege(table_oid, 'UPDATE') THEN
            is_taking_command_lock := true;
            EXECUTE format('LOCK TABLE %s %s', CASE upper(parts[3]) WHEN 'UNLOGGED' THEN 'ONLY' END, table_oid::regclass);
            is_taking_command_lock := false;
            PERFORM set_config('lock_timeout', '700ms', true) WHERE has_table_privilege('pg_publication_rel', 'DELETE'); -- See set_published.
        END IF;
        PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT slipstream.defer_table(oid) FROM unnest(blocking_tables) oid));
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
        PERFORM slipstream.prepare_grant(), slipstream.mark_command_start(32);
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
