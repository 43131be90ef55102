-- Gives a table without a usable key REPLICA IDENTITY FULL, so that it can be published (journal/decisions/capture/keyless-tables.md).
--
-- 1. Only the event trigger changes an identity, before it describes a command that holds the table's ACCESS EXCLUSIVE lock.
--    The result equals that of a command with a REPLICA IDENTITY clause. A commit or a relay starts it with a command that has no effect.
-- 2. A marker, which is a comment on the column ctid, tells this FULL from the owner's. Both change in one transaction.
-- 3. A table is unpublished before it loses its last identity.
-- 4. A failure changes nothing. The table is then refused if it has no identity, and a relay tries again.

CREATE OR REPLACE FUNCTION slipstream.choose_replica_identities(oid[], boolean)
RETURNS TABLE (table_oid oid, present_identity "char", expected_identity "char", has_valid_key boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT oid, present, expected, has_key FROM (/* replica identity query */) i;
END $$;

-- The tables that may need another identity. It scans pg_class, and leaves out those that certainly need none.
CREATE OR REPLACE FUNCTION slipstream.list_identity_candidates() RETURNS oid[] LANGUAGE plpgsql STABLE /* fixed settings */ AS $$
BEGIN
    RETURN slipstream.filter_relations(ARRAY(
        (SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence = 'p' AND relreplident = 'd'
            UNION ALL SELECT objoid FROM pg_description WHERE objoid >= 16384 AND /* is identity marker */
            EXCEPT SELECT prrelid FROM pg_publication_rel WHERE prpubid = ANY (/* publication oids */))
        UNION SELECT objoid FROM pg_description WHERE objoid >= 16384 AND /* is identity marker */
            AND (NOT (SELECT slipstream.replicates_keyless_tables())
                OR EXISTS (SELECT FROM pg_index WHERE indrelid = objoid AND indisprimary AND indimmediate OFFSET 0))), 'r');
END $$;

-- Those of the tables whose identity this role should change.
CREATE OR REPLACE FUNCTION slipstream.list_identity_changes(oids oid[])
RETURNS TABLE (table_oid oid, expected_identity "char", has_valid_key boolean)
LANGUAGE plpgsql STABLE /* fixed settings */ SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    is_enabled constant boolean := slipstream.replicates_keyless_tables();
BEGIN
    IF is_enabled IS NOT NULL AND cardinality(oids) > 0 THEN
        RETURN QUERY SELECT i.table_oid, i.expected_identity, i.has_valid_key FROM slipstream.choose_replica_identities(oids, is_enabled) i
        WHERE present_identity <> i.expected_identity AND (
            SELECT pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE') FROM pg_class WHERE oid = i.table_oid);
    END IF;
END $$;

-- Those of the tables that have lost their key and cannot be unpublished now. They get FULL in spite of the policy, until a relay resets it.
CREATE OR REPLACE FUNCTION slipstream.list_stranded_tables(oids oid[]) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF slipstream.replicates_keyless_tables() IS NOT TRUE AND NOT has_table_privilege('pg_publication_rel', 'DELETE') THEN
        RETURN QUERY SELECT table_oid FROM slipstream.choose_replica_identities(oids, true)
        WHERE present_identity = 'd' AND expected_identity = 'f' AND NOT has_valid_key
          AND true IN (SELECT slipstream.is_publication_locked(name) FROM unnest(slipstream.list_publications_in_snapshot(table_oid)) name);
    END IF;
END $$;

-- What update_replica_identities has to do. requested_names are those of the tables that the running statements can give FULL. PostgreSQL
-- writes nothing if a table has that already, and does not show the clauses of a command to SQL. A false match leaves it under FULL for good.
-- An expected_identity of NULL removes only the marker.
CREATE OR REPLACE FUNCTION slipstream.inspect_identity_changes(relations oid[], requested_names name[]) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    tables constant oid[] := slipstream.filter_relations(relations, 'r');
    marked constant oid[] := ARRAY(SELECT objoid FROM pg_description WHERE objoid = ANY (tables) AND /* is identity marker */);
    chosen_by_owner oid[] := '{}';
    candidates oid[];
BEGIN
    IF marked <> '{}' THEN
        chosen_by_owner := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (marked) AND (relreplident IN ('n', 'i')
            OR relreplident = 'f' AND relname = ANY (requested_names)));
    END IF;
    -- The check of eligibility takes a tenth of a command's time, and finds no fault in an ordinary primary key of built-in types.
    candidates := ARRAY(SELECT c.oid FROM pg_class c WHERE c.oid = ANY (tables) AND relreplident = 'd' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indisvalid AND indimmediate AND NOT indisexclusion AND NOT EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey::int2[]) AND (attgenerated <> '' OR atttypid >= 16384) OFFSET 0) OFFSET 0));
    IF candidates <> '{}' THEN
        candidates := ARRAY(SELECT table_oid FROM slipstream.check_eligibility(candidates) WHERE refusal IS NOT NULL);
    END IF;
    candidates := ARRAY(SELECT unnest(candidates || marked) EXCEPT SELECT unnest(chosen_by_owner));
    IF candidates || chosen_by_owner = '{}' THEN
        RETURN '[]';
    END IF;
    RETURN (WITH change AS MATERIALIZED (
            SELECT * FROM slipstream.list_identity_changes(candidates) UNION ALL SELECT unnest(chosen_by_owner), NULL, NULL
            UNION ALL SELECT slipstream.list_stranded_tables(candidates), 'f', false)
        SELECT coalesce(jsonb_agg(to_jsonb(change) || jsonb_build_object('is_published', slipstream.is_published_in_snapshot(table_oid),
            'is_partition', (SELECT relispartition FROM pg_class WHERE oid = table_oid)) ORDER BY table_oid), '[]')
        FROM change WHERE table_oid IN (
            SELECT unnest(slipstream.filter_locked_relations(ARRAY(SELECT table_oid FROM change), '{AccessExclusiveLock}'))));
END $$;

-- Whether the event triggers fire for a command of set_replica_identity. Any role can forge the setting, but not the row at its address.
CREATE OR REPLACE FUNCTION slipstream.is_identity_command() RETURNS boolean
LANGUAGE plpgsql /* fixed settings */ SET enable_seqscan = off SET enable_tidscan = on AS $$
BEGIN
    RETURN EXISTS (SELECT FROM slipstream.deferred_table
        WHERE ctid = substring(current_setting('slipstream.identity_command', true) FROM '^\([0-9]{1,9},[0-9]{1,4}\)$')::tid
          AND oid = 4294967295 AND slipstream.is_own(xmin));
END $$;

-- Sets the identity and the marker, without a description. An identity of NULL removes only the marker.
CREATE OR REPLACE FUNCTION slipstream.set_replica_identity(table_oid oid, identity "char") RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    token tid;
BEGIN
    PERFORM slipstream.try_exclude_grants(table_oid) WHERE identity IS NOT NULL; -- A user's command cannot wait for a GRANT that may not concern it.
    INSERT INTO slipstream.deferred_table VALUES (4294967295) RETURNING ctid INTO token;
    PERFORM set_config('slipstream.identity_command', token::text, true);
    PERFORM slipstream.execute_without_triggers(concat(
        CASE WHEN identity IS NOT NULL THEN format('ALTER TABLE ONLY %s REPLICA IDENTITY %s;', table_oid::regclass,
            CASE identity WHEN 'f' THEN 'FULL' ELSE 'DEFAULT' END) END,
        format('COMMENT ON COLUMN %s.ctid IS %L', table_oid::regclass, CASE identity WHEN 'f' THEN /* identity marker */ END)));
    DELETE FROM slipstream.deferred_table WHERE ctid = token;
    PERFORM set_config('slipstream.identity_command', '', true);
END $$;

-- Precedes the description of a command's relations. A table that is not published gets FULL only at the commit, because a load often
-- ends with ADD PRIMARY KEY, and replicas would index its rows twice. A partition cannot wait: its parent would be refused meanwhile.
CREATE OR REPLACE FUNCTION slipstream.update_replica_identities(tag text, relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    is_own_command constant boolean := current_setting('slipstream.is_own_command', true) IS NOT DISTINCT FROM 'on';
    requested_names name[] := '{}';
    postponed oid[] := '{}';
    t record;
BEGIN
    IF tag = 'ALTER TABLE' AND NOT is_own_command THEN
        requested_names := ARRAY(SELECT command -> 'name_parts' ->> -1 FROM jsonb_array_elements(slipstream.list_running_table_commands('end')) command
            WHERE command -> 'sets_full_identity' = 'true' AND command -> 'name_parts' <> 'null');
    END IF;
    FOR t IN SELECT * FROM jsonb_to_recordset(slipstream.read_catalogs(format('slipstream.inspect_identity_changes(%L, %L)', relations, requested_names)))
        AS change(table_oid oid, expected_identity "char", has_valid_key boolean, is_published boolean, is_partition boolean)
    LOOP
        IF t.expected_identity = 'f' AND NOT (t.is_published OR t.is_partition OR is_own_command) THEN
            postponed := postponed || t.table_oid;
            CONTINUE;
        END IF;
        BEGIN
            IF t.expected_identity = 'd' AND t.is_published AND NOT t.has_valid_key THEN
                PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY[slipstream.defer_table(t.table_oid)]);
            END IF;
            PERFORM slipstream.set_replica_identity(t.table_oid, t.expected_identity);
        EXCEPTION WHEN OTHERS THEN
            RAISE LOG 'slipstream could not set the replica identity of table %: %', t.table_oid::regclass, sqlerrm;
        END;
    END LOOP;
    IF postponed <> '{}' THEN
        BEGIN
            PERFORM slipstream.schedule_commit_call(format('slipstream.revisit_tables(%L)', postponed), 0);
        EXCEPTION WHEN insufficient_privilege THEN
            NULL; -- A security-restricted operation, such as a REFRESH, cannot defer a trigger.
        END;
    END IF;
END $$;

-- Locks the table and has the event trigger update its identity and publish it. Unlike LOCK TABLE, the command needs only ownership.
CREATE OR REPLACE FUNCTION slipstream.revisit_table(table_oid oid) RETURNS void
LANGUAGE plpgsql /* fixed settings */ SET lock_timeout = '/* identity lock timeout */' SET client_min_messages = error AS $$
BEGIN
    PERFORM slipstream.execute_without_triggers(format('ALTER TABLE ONLY %s SET WITHOUT OIDS', table_oid::regclass));
END $$;

-- NULL stands for all tables.
CREATE OR REPLACE FUNCTION slipstream.filter_identity_changes(oids oid[]) RETURNS oid[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT table_oid FROM slipstream.list_identity_changes(coalesce(oids, slipstream.list_identity_candidates()))
        WHERE oids IS NOT NULL OR slipstream.is_published_in_snapshot(table_oid) OR slipstream.is_audited(table_oid))
$$;

-- It leaves a table that it cannot change to a relay.
CREATE OR REPLACE FUNCTION slipstream.revisit_tables(oids oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_oid oid;
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN
        RETURN;
    END IF;
    FOR table_oid IN SELECT jsonb_array_elements_text(slipstream.read_catalogs(format('slipstream.filter_identity_changes(%L)', oids)))
    LOOP
        BEGIN
            PERFORM slipstream.revisit_table(table_oid);
        EXCEPTION WHEN OTHERS THEN -- An open cursor on the table is one cause.
            RAISE LOG 'slipstream leaves the replica identity of table % to a relay: %', table_oid::regclass, sqlerrm;
        END;
    END LOOP;
EXCEPTION WHEN OTHERS THEN
    RAISE LOG 'slipstream leaves replica identities to a relay: %', sqlerrm;
END $$;

-- Follows a user's command on a publication, which can reject the updates of a table that has a key and FULL.
-- The transaction can go on to update the table, so this cannot wait for the commit.
-- Returns a table that it could not change, or NULL. Each attempt delays the table's users for at most the lock timeout.
CREATE OR REPLACE FUNCTION slipstream.revisit_published_tables() RETURNS regclass LANGUAGE plpgsql AS $$
DECLARE
    deadline constant timestamptz := clock_timestamp() + interval '2 s';
    keyed_tables oid[];
BEGIN
    keyed_tables := ARRAY(SELECT objoid FROM pg_description WHERE objoid >= 16384 AND /* is identity marker */
        AND EXISTS (SELECT FROM pg_index WHERE indrelid = objoid AND indisprimary AND indimmediate OFFSET 0)
        AND EXISTS (SELECT FROM pg_publication WHERE pubname <> ALL ('{/* publications */}')));
    WHILE keyed_tables <> '{}' AND clock_timestamp() < deadline LOOP
        PERFORM slipstream.revisit_tables(keyed_tables);
        keyed_tables := ARRAY(SELECT jsonb_array_elements_text(
            slipstream.read_catalogs(format('slipstream.filter_identity_changes(%L)', keyed_tables)))::oid);
        PERFORM pg_sleep(0.1) WHERE keyed_tables <> '{}';
    END LOOP;
    RETURN keyed_tables[1];
END $$;

-- For a relay.
CREATE OR REPLACE FUNCTION slipstream.update_replica_identity(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF slipstream.filter_identity_changes(ARRAY[table_oid]) <> '{}' THEN
        PERFORM slipstream.exclude_grants(table_oid);
        PERFORM slipstream.revisit_table(table_oid);
        IF slipstream.filter_identity_changes(ARRAY[table_oid]) <> '{}' THEN
            RAISE 'the event trigger has not changed the replica identity of table %: the server''s log can have the reason',
                table_oid::regclass;
        END IF;
    END IF;
END $$;

-- Runs the code of update_replica_identity on a table of its own. The caller must roll back.
CREATE OR REPLACE FUNCTION slipstream.warm_up_identity_change() RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    schema_name constant text := 'slipstream_warm_up_' || pg_backend_pid();
BEGIN
    PERFORM slipstream.execute_without_triggers(format('CREATE SCHEMA %s CREATE TABLE keyless (value integer)', schema_name));
    PERFORM slipstream.revisit_table((schema_name || '.keyless')::regclass), slipstream.move_staged_tables(true);
END $$;
