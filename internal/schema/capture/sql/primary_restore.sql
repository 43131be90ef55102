-- A dump of the primary contains Slipstream's objects and their rows. These functions keep its restore from failing on the ones
-- that exist already. Every script of pg_dump and pg_restore sets an empty search_path, and no session of Slipstream has one.

-- A restored table is published as soon as it has its key, and the dump's ALTER PUBLICATION would then fail on a duplicate.
-- As in unpublish_altered_tables, a false match costs replicas a copy of the table.
CREATE OR REPLACE FUNCTION slipstream.unpublish_added_tables() RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET client_min_messages = error AS $$
DECLARE
    table_oid oid;
BEGIN
    IF current_setting('slipstream.is_own_command', true) = 'on' THEN
        RETURN;
    ELSIF current_setting('slipstream.staging_publication', true) <> '' THEN
        PERFORM slipstream.move_staged_tables(true); -- The command can name them.
    END IF;
    IF NOT slipstream.matches_query('publication', 'ALTER PUBLICATION "?slipstream') THEN
        RETURN;
    END IF;
    FOREACH table_oid IN ARRAY slipstream.filter_relations(ARRAY(SELECT to_regclass(parts[1])::oid
        FROM pg_publication, regexp_matches(current_query(), 'ALTER PUBLICATION "?slipstream(?:_staging_\d+|_wal)?"? ADD TABLE ONLY ((?:"[^"]*"|[^\s";])+)', 'g') parts
        WHERE pubname = 'slipstream' AND pg_has_role(slipstream.get_session_role(), pubowner, 'MEMBER')), 'r')
    LOOP
        -- This is the command's own lock. It keeps a relay from publishing the table first.
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', table_oid::regclass);
        PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY[slipstream.defer_table(table_oid)]) WHERE slipstream.is_published(table_oid);
    END LOOP;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not prepare for ALTER PUBLICATION: %', sqlerrm;
END $$;

-- A restore without --clean creates all of Slipstream's objects again, the schema first. A relay repairs them when it has ended.
CREATE OR REPLACE FUNCTION slipstream.uninstall_for_restore(user_search_path text) RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET client_min_messages = error AS $function$
BEGIN
    IF user_search_path = '' AND slipstream.matches_query('schema', '(?cn)^CREATE SCHEMA "?slipstream"?;')
            AND pg_has_role(slipstream.get_session_role(), (SELECT nspowner FROM pg_namespace WHERE nspname = 'slipstream'), 'MEMBER') THEN
        /* uninstall */
        DROP SCHEMA slipstream;
    END IF;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not prepare for CREATE SCHEMA: %', sqlerrm;
END $function$;

-- Between the sections of a restore, a relay completes the objects that the last section is about to create. This drops them again.
-- Of the jobs of a parallel restore, only one can drop the event triggers. The others then fail to, and drop nothing.
CREATE OR REPLACE FUNCTION slipstream.prepare_post_data(user_search_path text) RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET client_min_messages = error SET lock_timeout = '100ms' AS $$
DECLARE
    statement text;
BEGIN
    IF user_search_path <> '' OR NOT slipstream.matches_query('slipstream', '')
            OR NOT pg_has_role(slipstream.get_session_role(), (SELECT nspowner FROM pg_namespace WHERE nspname = 'slipstream'), 'MEMBER') THEN
        RETURN;
    END IF;
    FOR attempt IN 1..600 LOOP
        BEGIN
            FOR statement IN SELECT * FROM (
                    SELECT format('DROP EVENT TRIGGER %I', evtname) FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')
                    UNION ALL VALUES ('DROP PUBLICATION IF EXISTS /* publications */')
                    UNION ALL SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger
                        WHERE tgrelid = ANY ('{/* installed tables */}'::text::regclass[]::oid[]) AND NOT tgisinternal
                    UNION ALL SELECT format('ALTER TABLE %s DROP CONSTRAINT %I CASCADE', conrelid::regclass, conname) FROM pg_constraint
                        WHERE conrelid = ANY ('{/* installed tables */}'::text::regclass[]::oid[]) AND contype = 'p') drops
                WHERE EXISTS (SELECT FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')) AND EXISTS (
                    SELECT FROM pg_constraint WHERE connamespace = to_regnamespace('slipstream')
                        AND conname = substring(current_query() FROM '(?n)^ALTER TABLE ONLY "?slipstream"?\.\S+\s+ADD CONSTRAINT "?(\w+)')
                    UNION ALL SELECT FROM pg_trigger, regexp_match(current_query(), '(?n)^CREATE (?:CONSTRAINT )?TRIGGER "?(\w+)"? [A-Z ]+ ON ("?slipstream"?\.\S+)') parts
                        WHERE tgname = parts[1] AND tgrelid = to_regclass(parts[2])
                    UNION ALL SELECT FROM pg_publication WHERE pubname = ANY ('{/* publications */}')
                        AND pubname = substring(current_query() FROM '(?n)^CREATE PUBLICATION "?(\w+)"? '))
            LOOP
                EXECUTE statement;
            END LOOP;
            RETURN;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            PERFORM pg_sleep(0.01);
        END;
    END LOOP;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not prepare for a restore: %', sqlerrm;
END $$;

-- A restore with --data-only would add a second copy of each row of Slipstream's tables. primary_activate.sql creates the triggers.
CREATE OR REPLACE FUNCTION slipstream.discard_restored_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
