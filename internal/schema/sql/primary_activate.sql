-- Removes other roles' privileges, then creates the publication and the event triggers.
DO $$
DECLARE
    statement text;
    event text;
    snapshot pg_snapshot := pg_current_snapshot();
    search_path text := current_setting('search_path');
BEGIN
    PERFORM set_config('search_path', 'pg_catalog, pg_temp', true);
    FOR statement IN
        SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', object, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM (SELECT 'FUNCTION ' || oid::regprocedure, proowner, coalesce(proacl, acldefault('f', proowner))
                FROM pg_proc WHERE pronamespace = 'slipstream'::regnamespace
            UNION ALL SELECT 'TABLE ' || oid::regclass, relowner, relacl FROM pg_class
                WHERE relnamespace = 'slipstream'::regnamespace AND relname IN ('schema_change', 'deferred_table', 'capture_state', 'type_change',
                    'commit_call', 'snapshot_request', 'snapshot_cascade')
        ) o(object, owner_oid, acl), aclexplode(acl) WHERE grantee <> owner_oid
    LOOP
        EXECUTE statement;
    END LOOP;

    INSERT INTO slipstream.capture_state (ownership_hash, oldest_xid)
    SELECT slipstream.hash_ownership(), pg_snapshot_xmin(snapshot) WHERE NOT EXISTS (SELECT FROM slipstream.capture_state);

    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'slipstream') THEN
        CREATE PUBLICATION slipstream FOR TABLE slipstream.heartbeat, slipstream.schema_change;
        -- The slot is created later and waits for running writers, so this needs no lock that blocks them.
        FOR statement IN
            SELECT 'ALTER PUBLICATION slipstream ADD TABLE ' || string_agg('ONLY ' || table_oid::regclass, ', ')
            FROM (SELECT table_oid, row_number() OVER () FROM slipstream.check_eligibility(slipstream.filter_relations(
                ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384), 'r')) WHERE refusal IS NULL) t(table_oid, n) GROUP BY n / 1000
        LOOP
            PERFORM slipstream.execute_without_triggers(statement);
        END LOOP;
    END IF;
    -- Tables that changed while the triggers were absent or disabled.
    INSERT INTO slipstream.deferred_table
    SELECT table_oid FROM slipstream.check_eligibility(slipstream.filter_relations(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384), 'r'))
    WHERE (refusal IS NULL) <> slipstream.is_published(table_oid);

    -- Triggers fire in the order of their names. These must precede a user's trigger that writes rows.
    FOREACH event IN ARRAY '{ddl_command_start,ddl_command_end,sql_drop,table_rewrite}'::text[] LOOP
        IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '0_slipstream_' || event) THEN
            EXECUTE format('CREATE EVENT TRIGGER %I ON %s %s', '0_slipstream_' || event, event, CASE event
                WHEN 'ddl_command_start' THEN 'WHEN TAG IN (''ALTER TABLE'', ''DROP INDEX'') EXECUTE FUNCTION slipstream.prepare_command()'
                ELSE 'EXECUTE FUNCTION slipstream.capture_event()' END);
        END IF;
        EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', '0_slipstream_' || event);
    END LOOP;
    PERFORM set_config('search_path', search_path, true);
END $$;
