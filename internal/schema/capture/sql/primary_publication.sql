-- Keeps the publication equal to the set of eligible tables.

CREATE OR REPLACE FUNCTION slipstream.check_eligibility(oid[]) RETURNS TABLE (table_oid oid, refusal text, key_columns int2[])
LANGUAGE plpgsql STABLE AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT e.oid, e.reason, e.key FROM (/* eligibility query */) e;
END $$;

-- The code of the refusal of the one table in $1. Relays of other releases call check_eligibility, so that keeps its columns.
CREATE OR REPLACE FUNCTION slipstream.find_refusal_cause(oid[]) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT cause FROM (/* eligibility query */) e);
END $$;

CREATE OR REPLACE FUNCTION slipstream.list_publications_in_snapshot(table_oid oid) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(SELECT pubname FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
        WHERE prrelid = table_oid AND pubname = ANY ('{/* publications */}'));
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_published_in_snapshot(table_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN slipstream.list_publications_in_snapshot(table_oid) <> '{}';
END $$;

-- For callers that cannot use read_catalogs, which writes. This is not limited by the transaction's snapshot.
CREATE OR REPLACE FUNCTION slipstream.list_publications(table_oid oid) RETURNS name[] LANGUAGE plpgsql AS $$
DECLARE
    names text[];
    publication name;
    publications name[] := '{}';
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' OR current_setting('transaction_read_only') = 'on' THEN
        RETURN slipstream.list_publications_in_snapshot(table_oid);
    END IF;
    names := (pg_identify_object_as_address('pg_class'::regclass, table_oid, 0)).object_names;
    FOREACH publication IN ARRAY '{/* publications */}'::name[] LOOP
        BEGIN
            PERFORM pg_get_object_address('publication relation', names, ARRAY[publication::text]);
            publications := publications || publication;
        EXCEPTION WHEN undefined_object THEN
            NULL;
        END;
    END LOOP;
    RETURN publications;
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_published(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN slipstream.list_publications(table_oid) <> '{}';
END $$;

CREATE OR REPLACE FUNCTION slipstream.alter_event_triggers(statements text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    EXECUTE statements;
EXCEPTION WHEN internal_error THEN -- tuple concurrently updated
    RAISE lock_not_available USING MESSAGE = sqlerrm;
END $$;

CREATE OR REPLACE FUNCTION slipstream.execute_without_triggers(statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replication_role text := current_setting('session_replication_role');
    is_role_changed boolean := false;
    was_own_command text := coalesce(current_setting('slipstream.is_own_command', true), '');
    disable_statements text;
    enable_statements text;
BEGIN
    -- The user's event triggers must not see the statement. The setting discards cached plans,
    -- so it is changed only if there are such triggers.
    IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname NOT LIKE '0\_slipstream\_%' AND evtenabled = 'O') THEN
        BEGIN
            PERFORM set_config('session_replication_role', 'replica', true);
            is_role_changed := true;
        EXCEPTION WHEN insufficient_privilege THEN
            NULL; -- A managed service can reserve the setting. The triggers then fire.
        END;
    END IF;
    PERFORM set_config('slipstream.is_own_command', 'on', true); -- See primary_guard.sql.
    /* user triggers */ INTO disable_statements, enable_statements;
    IF disable_statements = '' THEN
        EXECUTE statement;
    ELSIF statement ~ '^\w+ PUBLICATION ' AND current_setting('event_triggers', true) = 'on' AND has_table_privilege('pg_event_trigger', 'UPDATE') THEN
        PERFORM set_config('event_triggers', 'off', true);
        EXECUTE statement;
        PERFORM set_config('event_triggers', 'on', true);
    ELSE
        BEGIN
            EXECUTE statement;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            RAISE;
        WHEN OTHERS THEN -- Only one open transaction can alter a trigger, so that is the last resort.
            PERFORM slipstream.alter_event_triggers(disable_statements);
            EXECUTE statement;
            PERFORM slipstream.alter_event_triggers(enable_statements);
        END;
    END IF;
    PERFORM set_config('slipstream.is_own_command', was_own_command, true);
    IF is_role_changed THEN
        PERFORM set_config('session_replication_role', replication_role, true);
    END IF;
END $$;

-- Deletes the catalog rows that ALTER PUBLICATION DROP TABLE would, and returns whether it could. That needs a superuser, and the table's lock.
CREATE OR REPLACE FUNCTION slipstream.delete_publication_member(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    member_oid oid;
BEGIN
    IF has_table_privilege('pg_publication_rel', 'DELETE')
        AND slipstream.filter_locked_relations(ARRAY[table_oid], slipstream.list_covering_modes('SHARE UPDATE EXCLUSIVE')) <> '{}' THEN
        DELETE FROM pg_publication_rel WHERE prrelid = table_oid AND prpubid = ANY (/* publication oids */)
        RETURNING oid INTO member_oid;
        DELETE FROM pg_depend WHERE classid = 'pg_publication_rel'::regclass AND objid = member_oid;
    END IF;
    RETURN member_oid IS NOT NULL;
END $$;

-- Whether ALTER PUBLICATION would wait for another transaction.
CREATE OR REPLACE FUNCTION slipstream.is_publication_locked(publication name) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_locks WHERE locktype = 'object' AND classid = 'pg_publication'::regclass
        AND objid = (SELECT oid FROM pg_publication WHERE pubname = publication)
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        HAVING count(*) > 0 AND bool_or(pid = pg_backend_pid()) IS NOT TRUE AND bool_or(mode = 'AccessExclusiveLock'));
END $$;

-- From version 15 on, ALTER PUBLICATION locks the publication until its transaction ends. This polls for that lock, so that the wait
-- is in no deadlock (primary_lock.sql). It raises lock_not_available after lock_timeout, or half of statement_timeout.
-- Without a timeout it joins the queue, because nothing else would end a deadlock.
CREATE OR REPLACE FUNCTION slipstream.alter_publication(publication name, action text, tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- Reading pg_locks takes long in a transaction that creates many tables.
    locked_setting constant text := 'slipstream.has_locked_' || publication;
    deadline constant timestamptz := least(clock_timestamp() + nullif(current_setting('lock_timeout')::interval, '0'),
        statement_timestamp() + nullif(current_setting('statement_timeout')::interval, '0') / 2);
BEGIN
    WHILE deadline IS NOT NULL AND current_setting(locked_setting, true) IS DISTINCT FROM 'on' LOOP
        EXIT WHEN NOT slipstream.is_publication_locked(publication);
        IF clock_timestamp() + interval '10 ms' >= deadline THEN
            RAISE lock_not_available USING MESSAGE = format('another transaction has locked publication %s', publication);
        END IF;
        PERFORM pg_sleep(0.01);
    END LOOP;
    PERFORM slipstream.execute_without_triggers(format('ALTER PUBLICATION %I %s TABLE %s', publication, action,
        (SELECT string_agg('ONLY ' || table_oid::regclass, ', ') FROM unnest(tables) table_oid)));
    PERFORM set_config(locked_setting, 'on', true);
END $$;

-- A table that has lost its key cannot wait for another transaction, because its updates fail while it is published.
CREATE OR REPLACE FUNCTION slipstream.set_published(table_oid oid, published boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF published THEN
        PERFORM slipstream.alter_publication('slipstream', 'ADD', ARRAY[table_oid]);
    ELSE
        PERFORM slipstream.alter_publication(name, 'DROP', ARRAY[table_oid]) FROM unnest(slipstream.list_publications(table_oid)) name;
    END IF;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    IF published THEN
        RAISE;
    ELSIF NOT slipstream.delete_publication_member(table_oid) THEN
        RAISE;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.get_member_version(table_oid oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT max(oid)::text FROM pg_publication_rel WHERE prrelid = table_oid AND prpubid = ANY (/* publication oids */));
END $$;

-- Whether the WAL decoder of the previous release has a slot for this database. A published value of internal/storedvalue would end
-- its log, and make it change to pgoutput. This release's claim of a slot has the nil UUID (slot.Claim).
CREATE OR REPLACE FUNCTION slipstream.has_previous_decoder() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_replication_slots, pg_database d, slipstream.watermark
        WHERE slot_type = 'physical' AND datname = current_database() AND id <> '00000000-0000-0000-0000-000000000000'
          AND slot_name = 'slipstream_' || split_part(relay, '@', 1) AND split_part(relay, '@', 2) = d.oid::text);
END $$;

-- See internal/storedvalue.
CREATE OR REPLACE FUNCTION slipstream.has_stored_type(table_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND CASE WHEN atttypid >= 16384 THEN slipstream.is_stored_type(atttypid) END);
END $$;

-- Whether relays replicate tables without a key, or NULL until one has recorded that in this function's comment (identity.go).
CREATE OR REPLACE FUNCTION slipstream.replicates_keyless_tables() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT CASE description WHEN 'replicate' THEN true WHEN 'refuse' THEN false END FROM pg_description
        WHERE objoid = 'slipstream.replicates_keyless_tables'::regproc AND classoid = 'pg_proc'::regclass AND objsubid = 0);
END $$;

-- Whether a table's refusal follows from its kind, or from a choice of its owner or of the operator. The status command reports the others.
CREATE OR REPLACE FUNCTION slipstream.is_intended_refusal(table_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = table_oid AND CASE
        WHEN relkind = 'f' OR relpersistence <> 'p' OR NOT relispopulated OR relreplident = 'n' THEN true
        WHEN relreplident = 'd' AND NOT slipstream.replicates_keyless_tables()
            THEN slipstream.find_refusal_cause(ARRAY[oid]) IN ('no_key', 'unusable_key', 'implicit_cast', 'generated_identity') END);
END $$;

CREATE OR REPLACE FUNCTION slipstream.make_replication_entry(mode text, table_oid oid, published boolean, refusal text, key_columns int2[])
RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT slipstream.make_entry(mode, 'replication', table_oid, 0, table_oid, jsonb_build_object('key', key_columns,
        'version', slipstream.get_member_version(table_oid),
        'reason', reason, 'isUnexpected', CASE WHEN reason IS NULL THEN false ELSE NOT slipstream.is_intended_refusal(table_oid) END))
    FROM (SELECT CASE WHEN NOT published THEN coalesce(refusal, 'it is waiting to be published')
        WHEN slipstream.has_stored_type(table_oid) OR slipstream.sends_generated_columns(table_oid)
            THEN '/* stored type reason */' END OFFSET 0) r(reason)
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_replication(oids oid[]) RETURNS SETOF jsonb LANGUAGE sql STABLE AS $$
    SELECT slipstream.make_replication_entry('set', table_oid,
        refusal IS NULL AND (slipstream.is_published_in_snapshot(table_oid) OR slipstream.is_materialized_view(table_oid)), refusal, key_columns)
    FROM slipstream.check_eligibility(oids)
$$;

-- A table may be published only while it has no writer, whose changes would be decoded in part. is_locked says that this transaction
-- already blocks all that the lock of ALTER PUBLICATION does, and that it excludes writers if the table is to be published.
CREATE OR REPLACE FUNCTION slipstream.inspect_publication(oids oid[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (WITH t AS MATERIALIZED (SELECT *, slipstream.is_published_in_snapshot(table_oid) AS was_published,
            slipstream.get_member_version(table_oid) AS version, slipstream.is_materialized_view(table_oid) AS is_view FROM slipstream.check_eligibility(oids)),
        locked(oids) AS MATERIALIZED (SELECT ARRAY(SELECT unnest(slipstream.filter_locked_relations(array_agg(table_oid),
                slipstream.list_covering_modes(CASE WHEN was_published THEN 'SHARE UPDATE EXCLUSIVE' ELSE 'SHARE ROW EXCLUSIVE' END)))
            FROM t WHERE was_published <> (refusal IS NULL) GROUP BY was_published))
        SELECT coalesce(jsonb_agg(to_jsonb(t) || jsonb_build_object('is_locked', table_oid = ANY (locked.oids),
            'needs_move', refusal IS NULL AND slipstream.lacks_generated_columns(table_oid),
            'cause', CASE WHEN was_published AND refusal IS NOT NULL THEN slipstream.find_refusal_cause(ARRAY[table_oid]) END)
            ORDER BY table_oid), '[]') FROM t, locked);
END $$;

-- Whether a cause of eligibility.sql leaves the table's key intact and its values decodable, so that it can stay published.
CREATE OR REPLACE FUNCTION slipstream.is_comparison_refusal(refusal text) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
    SELECT refusal IN ('implicit_cast', 'operator_class')
$$;

-- Publishes or unpublishes each table, and describes the result. A lock that the command lacks would last until the user's
-- transaction ends and could deadlock another, so such a table is left to update_deferred_tables, and replicas refuse it meanwhile.
-- The exception is a table whose values a source could not decode, because this transaction can go on to write it.
CREATE OR REPLACE FUNCTION slipstream.update_publication(oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    t record;
    published boolean;
    mode text;
    entry jsonb;
BEGIN
    FOR t IN SELECT * FROM jsonb_to_recordset(slipstream.read_catalogs(format('slipstream.inspect_publication(%L)', oids)))
        AS state(table_oid oid, refusal text, key_columns int2[], was_published boolean, version text, is_view boolean, is_locked boolean, cause text, needs_move boolean)
    LOOP
        IF t.is_view THEN
            RETURN NEXT slipstream.make_replication_entry('observe', t.table_oid, t.refusal IS NULL, t.refusal, NULL);
            CONTINUE;
        END IF;
        IF t.cause = 'wrong_publication' AND t.is_locked THEN
            PERFORM slipstream.set_published(t.table_oid, false);
            RETURN QUERY SELECT slipstream.update_publication(ARRAY[t.table_oid]);
            CONTINUE;
        END IF;
        IF t.needs_move THEN
            IF slipstream.try_publish_generated_columns(t.table_oid) THEN
                RETURN QUERY SELECT slipstream.update_publication(ARRAY[t.table_oid]);
            ELSE -- It stays published, because only a superuser could unpublish it beside the holder of its publication.
                INSERT INTO slipstream.deferred_table VALUES (t.table_oid);
                RETURN NEXT slipstream.make_replication_entry('patch', t.table_oid, false, NULL, t.key_columns);
            END IF;
            CONTINUE;
        END IF;
        published := t.refusal IS NULL AND (t.was_published OR t.is_locked);
        mode := CASE WHEN published = t.was_published THEN 'observe' ELSE 'set' END;
        IF t.refusal IS NULL AND NOT published THEN
            INSERT INTO slipstream.deferred_table VALUES (t.table_oid);
        ELSIF t.was_published AND NOT t.is_locked AND slipstream.is_comparison_refusal(t.cause) THEN
            INSERT INTO slipstream.deferred_table VALUES (t.table_oid);
            mode := 'patch'; -- Another transaction can drop the table before this one commits.
        ELSIF t.was_published AND NOT published THEN
            IF NOT t.is_locked THEN
                PERFORM slipstream.lock_table(t.table_oid, 'SHARE UPDATE EXCLUSIVE', '700 ms', 'poll');
                CONTINUE WHEN NOT slipstream.is_published(t.table_oid); -- The lock's last holder has unpublished and described it.
            END IF;
            PERFORM slipstream.set_published(t.table_oid, false);
        ELSIF published AND NOT t.was_published THEN
            BEGIN
                PERFORM slipstream.stage_table(t.table_oid);
            EXCEPTION WHEN lock_not_available OR deadlock_detected OR insufficient_privilege THEN
                RETURN NEXT slipstream.defer_table(t.table_oid);
                CONTINUE;
            END;
            IF pg_relation_size(t.table_oid) = 0 THEN
                RETURN NEXT slipstream.make_entry('event', 'empty', t.table_oid, 0, 0::oid, '{}');
            END IF;
        END IF;
        entry := slipstream.make_replication_entry(mode, t.table_oid, published, t.refusal, t.key_columns);
        -- The transaction's snapshot can be older than a version that it has not written itself.
        RETURN NEXT CASE mode WHEN 'set' THEN entry ELSE jsonb_set_lax(entry, '{definition,version}', to_jsonb(t.version)) END;
    END LOOP;
END $$;

-- update_publication in a user's transaction. It has no lock on the tables that it affects only through a type, so a relay or another
-- command can change their state before it commits. A relay therefore examines them again after the commit, and a refusal holds until then.
CREATE OR REPLACE FUNCTION slipstream.recheck_tables(oids oid[], command_relations oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    entry jsonb;
BEGIN
    FOR entry IN SELECT slipstream.update_publication(oids) LOOP
        IF array_position(command_relations, (entry ->> 'oid')::oid) IS NULL THEN
            INSERT INTO slipstream.deferred_table VALUES ((entry ->> 'oid')::oid);
            IF entry ->> 'mode' = 'observe' AND entry #>> '{definition,reason}' IS NOT NULL THEN
                entry := entry || '{"mode": "patch"}';
            END IF;
        END IF;
        RETURN NEXT entry;
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION slipstream.defer_table(table_oid oid) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    IF slipstream.is_published(table_oid) THEN
        PERFORM slipstream.set_published(table_oid, false);
    END IF;
    INSERT INTO slipstream.deferred_table VALUES (table_oid);
    RETURN slipstream.make_replication_entry('set', table_oid, false, NULL, NULL);
END $$;
