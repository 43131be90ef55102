-- The first script of set-up. It finds out whether capture has been intact since the last set-up, and passes the reason why not to
-- primary_activate.sql in a setting. It then drops what the other scripts would not restore, so it can call none of their functions.
DO $prepare$
DECLARE
    schema_owner name;
    alteration text;
    -- NULL stands for all objects.
    altered_names text[];
    statement text;
BEGIN
    -- The owner of the schema could forge heartbeats and replace the event triggers' functions.
    SELECT r.rolname INTO schema_owner FROM pg_namespace n JOIN pg_roles r ON r.oid = n.nspowner
    WHERE n.nspname = 'slipstream' AND r.rolname <> current_user AND NOT r.rolsuper;
    IF FOUND AND NOT EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
            WHERE starts_with(evtname, '0_slipstream_') AND pronamespace = to_regnamespace('slipstream')) THEN
        BEGIN -- A restore by that role has created the objects, so none is kept.
            IF NOT (SELECT /* is restored schema */ FROM pg_namespace n WHERE nspname = 'slipstream') THEN
                RAISE dependent_objects_still_exist;
            END IF;
            /* uninstall */
            DROP SCHEMA slipstream;
        EXCEPTION WHEN dependent_objects_still_exist OR syntax_error_or_access_rule_violation THEN
            RAISE EXCEPTION 'schema slipstream exists and belongs to role %, which is neither % nor a superuser', schema_owner, current_user
                USING ERRCODE = 'duplicate_schema', HINT = 'Rename or drop that schema.';
        END;
    ELSIF FOUND THEN -- Only a superuser can create an event trigger, so set-up has created the schema.
        ALTER SCHEMA slipstream OWNER TO CURRENT_USER;
    ELSIF /* has foreign schema */ THEN
        RAISE duplicate_schema USING MESSAGE = 'schema slipstream has objects that set-up did not create', HINT = 'Rename or drop that schema.';
    END IF;

    BEGIN
        SELECT coalesce((SELECT min(reason) FROM slipstream.capture_gap WHERE NOT is_repaired), min(description)), coalesce(array_agg(name), '{}')
        INTO alteration, altered_names FROM (/* find alteration */) a;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception THEN
        -- Release d656498 recorded nothing, but each of its set-ups wrote the event triggers and their functions in one transaction.
        IF EXISTS (SELECT FROM pg_proc WHERE proname = 'report_gap' AND pronamespace = to_regnamespace('slipstream'))
            OR (SELECT count(*) FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid
                WHERE starts_with(evtname, '0_slipstream_') AND e.xmin = p.xmin) <> 4
            OR (SELECT count(*) FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
                WHERE pubname = 'slipstream' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND relnamespace = to_regnamespace('slipstream')) <> 2
        THEN
            alteration := sqlerrm;
        END IF;
    END;
    PERFORM set_config('slipstream.alteration', coalesce(alteration, ''), true);
    IF to_regnamespace('slipstream') IS NULL THEN
        CREATE SCHEMA slipstream;
    ELSIF NOT has_schema_privilege('slipstream', 'USAGE') OR NOT has_schema_privilege('slipstream', 'CREATE') THEN
        GRANT ALL ON SCHEMA slipstream TO CURRENT_USER;
    END IF;
    IF alteration IS NULL THEN
        -- A user's event trigger can have made these changes while an earlier release created the objects.
        -- Another superuser that owns them can be a former role of the relays, which is about to lose its privileges.
        FOR statement IN
            (SELECT format('ALTER %s OWNER TO CURRENT_USER', object) FROM (
                SELECT 'TABLE ' || oid::regclass, relowner FROM pg_class WHERE oid IN (SELECT to_regclass(unnest('{/* installed tables */}'::text[])))
                UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner FROM pg_proc
                    WHERE pronamespace = to_regnamespace('slipstream') AND proname = ANY ('{/* installed functions */}')
                UNION ALL SELECT 'SCHEMA slipstream', nspowner FROM pg_namespace WHERE nspname = 'slipstream') o(object, owner_oid)
                WHERE owner_oid IN (SELECT oid FROM pg_roles WHERE (NOT rolsuper OR current_setting('is_superuser')::boolean) AND rolname <> current_user)
                -- The event triggers recognize this script's ALTER TABLE only if their functions are this role's.
                ORDER BY starts_with(object, 'TABLE '))
            UNION ALL SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
                WHERE tgrelid IN (SELECT to_regclass(unnest('{/* installed tables */}'::text[]))) AND NOT tgisinternal
                  AND pronamespace <> to_regnamespace('slipstream') AND tgname <> 'repack_trigger'
        LOOP
            EXECUTE statement;
        END LOOP;
        RETURN;
    END IF;

    IF altered_names IS NULL OR EXISTS (SELECT FROM unnest(altered_names) name WHERE name ~ '^(table|function) ') THEN
        /* reject dependents */
        /* reject running dump */
    END IF;
    -- primary_activate.sql gives the roles that take dumps these privileges again. A first set-up has none to keep.
    PERFORM set_config('slipstream.kept_grants', concat(string_agg(format('GRANT %s ON %s TO %s', privilege_type, object,
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), ';')), true)
    FROM (SELECT 'TABLE ' || oid::regclass, relowner, relacl FROM pg_class WHERE oid IN (SELECT to_regclass(unnest('{/* installed tables */}'::text[])))
        UNION ALL SELECT 'SCHEMA slipstream', nspowner, nspacl FROM pg_namespace WHERE nspname = 'slipstream'
    ) o(object, owner_oid, acl), aclexplode(nullif(acl, '{}'))
    WHERE grantee <> owner_oid AND privilege_type IN ('SELECT', 'USAGE') AND to_regclass('slipstream.installation') IS NOT NULL;
    FOR statement IN
        SELECT format(CASE WHEN starts_with(evtname, '0_slipstream_') THEN 'ALTER EVENT TRIGGER %I DISABLE' ELSE 'DROP EVENT TRIGGER %I' END, evtname)
            FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid WHERE starts_with(evtname, '0_slipstream_') OR pronamespace = to_regnamespace('slipstream')
        -- The tables' constraints and triggers depend on functions and on each other.
        UNION ALL SELECT 'DROP TABLE IF EXISTS /* installed tables */ CASCADE'
            WHERE altered_names IS NULL OR EXISTS (SELECT FROM unnest(altered_names) name WHERE name ~ '^(table|function) ')
        -- Replacing an event trigger's function restores all but its owner and privileges, and keeps the trigger.
        UNION ALL SELECT format(CASE WHEN prorettype = 'event_trigger'::regtype AND pg_get_userbyid(proowner) = current_user
                THEN 'GRANT ALL ON FUNCTION %s TO CURRENT_USER' ELSE 'DROP ROUTINE IF EXISTS %s CASCADE' END, oid::regprocedure)
            FROM pg_proc WHERE pronamespace = to_regnamespace('slipstream') AND (altered_names IS NULL OR 'function ' || oid::regprocedure = ANY (altered_names))
              AND proname = ANY ('{/* installed functions */}')
    LOOP
        EXECUTE statement;
    END LOOP;

    -- A new publication locks every table, so the present one is kept unless it has a schema, a partitioned table, a row filter or a column list.
    IF EXISTS (SELECT FROM pg_publication WHERE pubname = 'slipstream' AND NOT puballtables) AND NOT EXISTS (
        SELECT FROM pg_publication p JOIN pg_depend ON refclassid = p.tableoid AND refobjid = p.oid
        LEFT JOIN pg_publication_rel r ON classid = r.tableoid AND objid = r.oid LEFT JOIN pg_class c ON c.oid = prrelid
        WHERE pubname = 'slipstream' AND (relkind IS DISTINCT FROM 'r' OR jsonb_strip_nulls(to_jsonb(r)) ?| '{prqual,prattrs}'
            OR relnamespace = to_regnamespace('slipstream') AND relname NOT IN ('heartbeat', 'schema_change')))
    THEN
        ALTER PUBLICATION slipstream OWNER TO CURRENT_USER;
    ELSE
        DROP PUBLICATION IF EXISTS slipstream;
    END IF;
END $prepare$;
