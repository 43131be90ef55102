-- The last script of set-up. It removes other roles' privileges, creates the publication and the event triggers, and records the result.

CREATE OR REPLACE FUNCTION slipstream.reject_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE 'permission denied for table slipstream.%: only Slipstream''s role can write it', tg_table_name USING ERRCODE = 'insufficient_privilege';
END $$;

DO $activate$
DECLARE
    tables constant oid[] := '{/* installed tables */}'::regclass[];
    alteration constant text := nullif(current_setting('slipstream.alteration'), '');
    statement text;
    snapshot pg_snapshot := pg_current_snapshot();
    recorded jsonb;
BEGIN
    FOR statement IN
        SELECT DISTINCT format('REVOKE %s ON %s FROM %s CASCADE', privilege_type, object, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM (SELECT 'ROUTINE ' || oid::regprocedure, proowner, coalesce(proacl, acldefault('f', proowner))
                FROM pg_proc WHERE pronamespace = 'slipstream'::regnamespace
            UNION ALL SELECT 'TABLE ' || oid::regclass, relowner, relacl FROM pg_class WHERE oid = ANY (tables)
            UNION ALL SELECT 'SCHEMA slipstream', nspowner, nspacl FROM pg_namespace WHERE nspname = 'slipstream'
        ) o(object, owner_oid, acl), aclexplode(nullif(acl, '{}'))
        -- A role that runs pg_dump keeps what it was granted since.
        WHERE grantee <> owner_oid AND (alteration IS NOT NULL OR privilege_type NOT IN ('SELECT', 'USAGE'))
        -- A publication FOR ALL TABLES includes these, and PostgreSQL then rejects UPDATE and DELETE without a replica identity.
        UNION ALL SELECT format('ALTER TABLE %s REPLICA IDENTITY FULL', oid::regclass) FROM pg_class
            WHERE relnamespace = 'slipstream'::regnamespace AND relname IN ('installation', 'capture_gap', 'capture_state', 'deferred_table') AND relreplident <> 'f'
        UNION ALL SELECT format('CREATE TRIGGER discard_restored_row BEFORE INSERT ON slipstream.%I FOR EACH ROW
                WHEN (current_setting(''search_path'') = '''') EXECUTE FUNCTION slipstream.discard_restored_row()', name)
            FROM unnest('{heartbeat,watermark,capture_state,installation,capture_gap,server_configuration}'::text[]) name
            WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('slipstream.' || name) AND tgname = 'discard_restored_row')
        -- This rejects members of pg_write_all_data. The other tables have no committed rows. A user's transaction can hold deferred_table for long.
        UNION ALL SELECT format('CREATE TRIGGER require_capture_role BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                FOR EACH STATEMENT WHEN (NOT has_table_privilege(%1$L::regclass, ''INSERT WITH GRANT OPTION'')) EXECUTE FUNCTION slipstream.reject_write()', guarded)
            FROM unnest('{heartbeat,watermark,capture_state,installation,capture_gap,server_configuration,deferred_table}'::text[]) name, to_regclass('slipstream.' || name) guarded
            WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = guarded AND tgname = 'require_capture_role')
              AND NOT (name = 'deferred_table' AND EXISTS (SELECT FROM pg_locks WHERE relation = guarded AND mode <> 'AccessShareLock' AND pid IS DISTINCT FROM pg_backend_pid()))
    LOOP
        EXECUTE statement;
    END LOOP;
    IF alteration IS NOT NULL THEN
        EXECUTE current_setting('slipstream.kept_grants');
    END IF;
    PERFORM slipstream.enable_triggers();
    PERFORM slipstream.execute_without_triggers(format('COMMENT ON FUNCTION slipstream.get_mock_salt_key IS %L', gen_random_uuid()))
    WHERE slipstream.get_mock_salt_key() IS NULL;
    -- pg_dump locks and reads every table.
    IF NOT has_schema_privilege('pg_database_owner', 'slipstream', 'USAGE')
            OR false IN (SELECT has_table_privilege('pg_database_owner', table_oid, 'SELECT') FROM unnest(tables) table_oid) THEN
        GRANT USAGE ON SCHEMA slipstream TO pg_database_owner;
        GRANT SELECT ON /* installed tables */ TO pg_database_owner;
    END IF;

    INSERT INTO slipstream.capture_state (ownership_hash, oldest_xid)
    SELECT slipstream.hash_ownership(), pg_snapshot_xmin(snapshot) WHERE NOT EXISTS (SELECT FROM slipstream.capture_state);

    PERFORM slipstream.create_staging_publications(alteration IS NOT NULL), slipstream.create_wal_publication(alteration IS NOT NULL);
    IF alteration IS NOT NULL THEN
        PERFORM slipstream.restore_publication('{slipstream.heartbeat,slipstream.schema_change}');
        -- A new slot and close_gap both wait for running writers, so this needs no lock that blocks them.
        FOR statement IN
            SELECT format('ALTER PUBLICATION %I %s TABLE %s', publication, action, string_agg('ONLY ' || table_oid::regclass, ', '))
            FROM (SELECT table_oid, CASE WHEN refusal IS NULL THEN 'ADD' ELSE 'DROP' END, row_number() OVER (),
                    CASE WHEN refusal IS NULL THEN slipstream.choose_publication(table_oid) ELSE 'slipstream' END
                FROM slipstream.check_eligibility(slipstream.filter_relations(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384), 'r'))
                WHERE (refusal IS NULL) <> slipstream.is_published(table_oid)) t(table_oid, action, n, publication)
            WHERE publication IN (SELECT pubname FROM pg_publication) GROUP BY publication, action, n / 1000
        LOOP
            PERFORM slipstream.execute_without_triggers(statement);
        END LOOP;
        DELETE FROM slipstream.capture_gap;
        -- Without a slot no log can continue, as at the first set-up.
        INSERT INTO slipstream.capture_gap (reason, is_repaired) SELECT alteration, true
        WHERE EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, 'slipstream_') AND coalesce(database = current_database(), true));
    ELSE
        PERFORM slipstream.defer_mispublished_tables(), slipstream.defer_tables_without_generated_columns();
    END IF;

    -- Triggers fire in the order of their names. These must precede a user's trigger that writes rows.
    FOR statement IN
        SELECT concat(CASE WHEN e.oid IS NOT NULL AND NOT is_right THEN format('DROP EVENT TRIGGER %I;', evtname) END,
            CASE WHEN event IS NOT NULL AND NOT is_right THEN format('CREATE EVENT TRIGGER %I ON %s EXECUTE FUNCTION %s();', name, event, handler) END,
            CASE WHEN event IS NOT NULL THEN format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', name) END)
        FROM (SELECT '0_slipstream_' || event, * FROM (
            VALUES ('ddl_command_start', 'slipstream.prepare_command'::regproc)
            UNION ALL SELECT unnest('{ddl_command_end,sql_drop,table_rewrite}'::text[]), 'slipstream.capture_event') t(event)
        ) expected(name, event, handler)
        FULL JOIN (SELECT * FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')) e ON evtname::text = name,
        -- Only a superuser is certain to be able to replace an earlier release's trigger, whose tags suffice except for a parallel restore and log_command_start.
        LATERAL (SELECT (evtevent::text, evtfoid) IS NOT DISTINCT FROM (event, handler::oid) AND (evttags IS NULL
            OR NOT current_setting('is_superuser')::boolean AND event = 'ddl_command_start'
                AND evttags @> '{ALTER TABLE,DROP INDEX,ALTER PUBLICATION,CREATE SCHEMA,GRANT,REVOKE}')) r(is_right)
        WHERE NOT is_right OR alteration IS NOT NULL
    LOOP
        EXECUTE statement;
    END LOOP;

    -- Another session can have altered an event trigger or the publication since primary_prepare.sql, so those keep their recorded versions.
    DELETE FROM slipstream.installation RETURNING definitions INTO recorded;
    INSERT INTO slipstream.installation
    SELECT coalesce(sum(version_hash) FILTER (WHERE definition = present_definition), 0), jsonb_object_agg(name, definition)
    FROM (SELECT name, /* version hash */, string_agg(definition, ',' ORDER BY catalog, oid),
            bool_or(catalog IN ('pg_event_trigger'::regclass, 'pg_publication'::regclass) AND NOT slipstream.is_own(row_xmin))
        FROM (/* installed objects */) o GROUP BY name) o(name, version_hash, present_definition, keeps_version),
        coalesce(CASE WHEN keeps_version THEN recorded ->> name END, present_definition) definition;
END $activate$;
