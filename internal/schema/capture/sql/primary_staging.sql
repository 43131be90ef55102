-- From version 15 on, ALTER PUBLICATION locks the publication until its transaction ends, which for a bulk job can take hours.
-- So a transaction adds its tables to a staging publication that no other has locked, and moves them to publication slipstream
-- at its commit. A relay moves those that remain. Sources read all these publications alike.

-- The last ones instead keep the tables whose rows include their stored generated columns: on the WAL source, and from version 18 on
-- on pgoutput. Relays of earlier releases would not read one with a new name. The result stands for any of them.
CREATE OR REPLACE FUNCTION slipstream.get_generated_publication() RETURNS name LANGUAGE sql STABLE AS $$
    SELECT names[cardinality(names)] FROM CAST('{/* generated publications */}' AS name[]) names
    WHERE current_setting('server_version_num')::integer >= 150000
$$;

-- Adds a table to one of those, or raises lock_not_available. A transaction keeps to the one that it has locked.
CREATE OR REPLACE FUNCTION slipstream.add_to_generated_publication(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    publication name;
BEGIN
    FOR publication IN SELECT name FROM unnest('{/* generated publications */}'::name[]) name
        ORDER BY current_setting('slipstream.has_locked_' || name, true) IS DISTINCT FROM 'on', name DESC
    LOOP
        IF slipstream.try_alter_publication(publication, 'ADD', ARRAY[table_oid]) THEN
            RETURN;
        END IF;
    END LOOP;
    RAISE lock_not_available USING MESSAGE = 'other transactions have locked all publications of generated columns';
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_staging_enabled() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF current_setting('server_version_num')::integer < 150000 OR NOT slipstream.has_staging_columns() THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM slipstream.capture_state WHERE older_slots = '{}');
END $$;

-- The publication in which the table stays. From version 18 on, PostgreSQL rejects an update under REPLICA IDENTITY FULL unless that sends
-- the generated columns. Replicas also need those that can differ between sessions: each has its own time zones and libraries of extensions.
CREATE OR REPLACE FUNCTION slipstream.choose_publication(table_oid oid) RETURNS name LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF slipstream.is_wal_only(table_oid, (SELECT relreplident = 'f' FROM pg_class WHERE oid = table_oid)) THEN
        RETURN '/* wal publication */';
    END IF;
    RETURN coalesce((SELECT slipstream.get_generated_publication() FROM (
            SELECT adbin::text FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
            WHERE attrelid = table_oid AND attgenerated = 's' AND NOT attisdropped OFFSET 0) e(tree)
        WHERE current_setting('server_version_num')::integer >= 180000 AND (SELECT relreplident = 'f' FROM pg_class WHERE oid = table_oid)
            OR (slipstream.has_variable_zone(tree) IS NOT NULL OR EXISTS (SELECT FROM regexp_matches(tree, 'funcid (\d{5,})', 'g') parts
                WHERE EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = parts[1]::oid AND deptype = 'e' OFFSET 0)))
                AND slipstream.is_staging_enabled() LIMIT 1), 'slipstream');
END $$;

-- Whether a published table belongs in the publication of get_generated_publication, and can be moved there.
CREATE OR REPLACE FUNCTION slipstream.lacks_generated_columns(table_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF slipstream.choose_publication(table_oid) IS DISTINCT FROM slipstream.get_generated_publication()
            OR '/* wal publication */' = ANY (slipstream.list_publications_in_snapshot(table_oid)) THEN -- That needs a lock against writers.
        RETURN false;
    END IF;
    RETURN slipstream.is_published_in_snapshot(table_oid) AND NOT slipstream.list_publications_in_snapshot(table_oid) && '{/* generated publications */}'
        AND pg_has_role((SELECT relowner FROM pg_class WHERE oid = table_oid), 'USAGE');
END $$;

-- Moves such a table, or raises lock_not_available. Replicas accept rows with and without those columns, so the table can have writers.
CREATE OR REPLACE FUNCTION slipstream.publish_generated_columns(table_oid oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    PERFORM slipstream.set_published(table_oid, false);
    PERFORM slipstream.add_to_generated_publication(table_oid);
END $$;

-- publish_generated_columns in a user's transaction, which takes no further lock on the table.
CREATE OR REPLACE FUNCTION slipstream.try_publish_generated_columns(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.publish_generated_columns(table_oid)
    WHERE slipstream.filter_locked_relations(ARRAY[table_oid], slipstream.list_covering_modes('ACCESS EXCLUSIVE')) <> '{}';
    RETURN FOUND;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RETURN false;
END $$;

-- Leaves to a relay the tables that an earlier release has published without those columns.
CREATE OR REPLACE FUNCTION slipstream.defer_tables_without_generated_columns() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO slipstream.deferred_table
    SELECT attrelid FROM (SELECT DISTINCT attrelid FROM pg_attribute WHERE attgenerated = 's' OFFSET 0) t WHERE slipstream.lacks_generated_columns(attrelid);
END $$;

-- Replicas of earlier releases must refuse such a table. They would take its rows from pgoutput for a sign of a wrong schema, and seed.
CREATE OR REPLACE FUNCTION slipstream.sends_generated_columns(table_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attgenerated = 's' AND NOT attisdropped) THEN
        RETURN false;
    END IF;
    RETURN '{/* generated publications */, /* wal publication */}'::name[]
        && (slipstream.list_publications_in_snapshot(table_oid) || slipstream.choose_publication(table_oid));
END $$;

CREATE OR REPLACE FUNCTION slipstream.has_staging_columns() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'slipstream.capture_state'::regclass AND attname = 'staging_xid');
END $$;

-- It polls, because a waiter in the lock's queue would fail a worker of pg_dump --jobs.
CREATE OR REPLACE FUNCTION slipstream.try_lock_capture_state() RETURNS boolean LANGUAGE plpgsql /* fixed settings */ AS $$
BEGIN
    PERFORM slipstream.lock_table('slipstream.capture_state'::regclass, 'ACCESS EXCLUSIVE', '500 ms', 'poll');
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Set-up cannot add a table to the schema, because a running relay of release bbbd2b3 would take that for an alteration.
-- pg_dump can lock capture_state for hours. An upgrade then leaves these columns and the staging publications to a later set-up.
DO $$
BEGIN
    IF slipstream.has_staging_columns() THEN
        RETURN;
    ELSIF slipstream.try_lock_capture_state() THEN
        ALTER TABLE slipstream.capture_state
            ADD staging_xid xid8, -- It has created the staging publications.
            ADD staging_versions text, -- See installed_objects.sql.
            ADD older_slots name[]; -- Their relays may not read the staging publications, so none is used until this is empty.
    ELSIF EXISTS (SELECT FROM pg_publication WHERE pubname = ANY ('{/* staging publications */}')) THEN -- A restore has created them.
        RAISE lock_not_available USING MESSAGE = 'another transaction has locked table slipstream.capture_state';
    END IF;
END $$;

-- After an alteration every relay starts a new log, so no slot is older.
CREATE OR REPLACE FUNCTION slipstream.create_staging_publications(is_altered boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT slipstream.has_staging_columns() THEN
        RETURN;
    ELSIF is_altered OR (SELECT staging_xid IS NULL FROM slipstream.capture_state) THEN
        PERFORM slipstream.execute_without_triggers(format('DROP PUBLICATION %I', pubname))
        FROM pg_publication WHERE is_altered AND pubname = ANY ('{/* staging publications */}');
        PERFORM slipstream.execute_without_triggers(format('CREATE PUBLICATION %I', name)) FROM unnest('{/* staging publications */}'::name[]) name;
        UPDATE slipstream.capture_state SET staging_xid = pg_current_xact_id(), staging_versions = (/* staging versions */),
            older_slots = ARRAY(SELECT slot_name FROM pg_replication_slots WHERE NOT is_altered AND NOT temporary AND starts_with(slot_name, 'slipstream_')
                AND (database = current_database() OR slot_name IN (SELECT 'slipstream_' || relay FROM slipstream.heartbeat)));
    END IF;
    PERFORM slipstream.execute_without_triggers(format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', pubname))
    FROM pg_publication p WHERE pubname = ANY ('{/* generated publications */}') AND to_jsonb(p) ->> 'pubgencols' <> 's';
    IF FOUND THEN
        UPDATE slipstream.capture_state SET staging_versions = (/* staging versions */);
    END IF;
END $$;

-- A relay calls this before it reads the slot. If the result is true, it must read the staging publications too.
-- pgoutput fails on a publication that is newer than a change which it decodes.
CREATE OR REPLACE FUNCTION slipstream.enable_staging_publications(slot name) RETURNS boolean LANGUAGE plpgsql /* fixed settings */ AS $$
BEGIN
    IF NOT slipstream.has_staging_columns() THEN
        RETURN false;
    END IF;
    PERFORM set_config('synchronous_commit', 'local', true);
    UPDATE slipstream.capture_state SET older_slots = array_remove(older_slots, slot)
    WHERE CASE WHEN slot = ANY (older_slots) THEN NOT EXISTS (SELECT FROM pg_replication_slots
        WHERE starts_with(slot_name, slot) AND pg_current_xact_id()::text::bigint - age(catalog_xmin) <= staging_xid::text::bigint) END;
    IF FOUND THEN
        PERFORM slipstream.defer_tables_without_generated_columns();
    END IF;
    RETURN NOT EXISTS (SELECT FROM slipstream.capture_state WHERE slot = ANY (older_slots));
END $$;

-- Returns whether it has run ALTER PUBLICATION, which it does only if that needs no wait.
CREATE OR REPLACE FUNCTION slipstream.try_alter_publication(publication name, action text, tables oid[]) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    PERFORM slipstream.alter_publication(publication, action, tables);
    RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RETURN false;
END $$;

-- Publishes a table that this transaction has locked, or raises lock_not_available.
CREATE OR REPLACE FUNCTION slipstream.stage_table(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    publication name := nullif(current_setting('slipstream.staging_publication', true), '');
    chosen name;
    needs_empty boolean;
    is_enabled constant boolean := slipstream.is_staging_enabled();
BEGIN
    chosen := slipstream.read_catalogs(format('slipstream.choose_publication(%s)', table_oid)) #>> '{}';
    IF is_enabled AND chosen = slipstream.get_generated_publication() THEN
        PERFORM slipstream.add_to_generated_publication(table_oid);
        RETURN;
    ELSIF chosen <> 'slipstream' THEN
        IF NOT is_enabled OR NOT slipstream.try_alter_publication(chosen, 'ADD', ARRAY[table_oid]) THEN
            RAISE lock_not_available USING MESSAGE = format('publication %s is not available', chosen);
        END IF;
        RETURN;
    ELSIF NOT is_enabled THEN
        PERFORM slipstream.set_published(table_oid, true);
        RETURN;
    ELSIF publication = ANY ('{/* staging publications */}') AND publication <> ALL ('{/* generated publications */}') THEN
        PERFORM slipstream.alter_publication(publication, 'ADD', ARRAY[table_oid]);
        RETURN;
    END IF;
    -- The lock would keep a publication's earlier tables from being moved or unpublished.
    -- The test for those also reads the deleted rows that a slot retains, so a session's transactions use the publications in rotation.
    FOR publication, needs_empty IN SELECT name, pass = 1 FROM generate_series(1, 2) pass, unnest('{/* staging publications */}'::name[]) name
        WHERE name <> ALL ('{/* generated publications */}')
        ORDER BY pass, name <= current_setting('slipstream.last_staging_publication', true)::name, name
    LOOP
        CONTINUE WHEN needs_empty AND EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = publication) OFFSET 0);
        IF slipstream.try_alter_publication(publication, 'ADD', ARRAY[table_oid]) THEN
            PERFORM set_config('slipstream.staging_publication', publication, true), set_config('slipstream.last_staging_publication', publication, false);
            PERFORM slipstream.schedule_commit_call('slipstream.move_staged_tables(true)', 0);
            RETURN;
        END IF;
    END LOOP;
    RAISE lock_not_available USING MESSAGE = 'other transactions have locked all staging publications';
END $$;

-- Each move takes a lock, so the limit keeps it from filling the server's lock table.
CREATE OR REPLACE FUNCTION slipstream.list_staged_tables(is_own_only boolean) RETURNS jsonb LANGUAGE plpgsql STABLE SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_agg(staged), '[]') FROM (
        SELECT prrelid AS table_oid, pubname FROM pg_publication p, LATERAL (SELECT xmin, prrelid FROM pg_publication_rel WHERE prpubid = p.oid OFFSET 0) r
        WHERE pubname = ANY ('{/* staging publications */}') AND pubname <> ALL ('{/* generated publications */}')
          AND (NOT is_own_only OR slipstream.is_own(r.xmin))
          AND pg_has_role((SELECT relowner FROM pg_class WHERE oid = prrelid), 'USAGE') LIMIT 200) staged);
END $$;

-- It waits for no lock. A table that it cannot move is replicated all the same.
CREATE OR REPLACE FUNCTION slipstream.move_staged_tables(is_own_only boolean) RETURNS void
LANGUAGE plpgsql SET lock_timeout = '1ms' SET client_min_messages = error AS $$
DECLARE
    publication name;
    tables oid[];
BEGIN
    IF current_setting('transaction_read_only')::boolean OR slipstream.is_being_prepared() THEN
        RETURN;
    END IF;
    FOR publication, tables IN SELECT pubname, array_agg(table_oid)
        FROM jsonb_to_recordset(slipstream.read_catalogs(format('slipstream.list_staged_tables(%L)', is_own_only))) AS staged(table_oid oid, pubname name)
        WHERE CASE WHEN is_own_only THEN true ELSE slipstream.try_lock_table(table_oid, 'SHARE UPDATE EXCLUSIVE', '0') END GROUP BY pubname
    LOOP
        BEGIN
            PERFORM slipstream.alter_publication('slipstream', 'ADD', tables);
            PERFORM slipstream.alter_publication(publication, 'DROP', tables);
            PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY(SELECT slipstream.update_publication(tables)));
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            NULL;
        END;
    END LOOP;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream could not move tables from a staging publication: %', sqlerrm;
END $$;
