-- Keeps the publication equal to the set of eligible tables.

CREATE OR REPLACE FUNCTION slipstream.check_eligibility(oid[]) RETURNS TABLE (table_oid oid, refusal text, key_columns int2[])
LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY /* eligibility query */;
END $$;

-- Unlike a query of pg_publication_rel, this is not limited by the transaction's snapshot.
CREATE OR REPLACE FUNCTION slipstream.is_published(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    names text[];
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' OR current_setting('transaction_read_only') = 'on' THEN
        RETURN EXISTS (SELECT FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
            WHERE prrelid = table_oid AND pubname = 'slipstream');
    END IF;
    names := (pg_identify_object_as_address('pg_class'::regclass, table_oid, 0)).object_names;
    PERFORM pg_get_object_address('publication relation', names, '{slipstream}');
    RETURN true;
EXCEPTION WHEN undefined_object THEN
    RETURN false;
END $$;

CREATE OR REPLACE FUNCTION slipstream.execute_without_triggers(statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    replication_role text := current_setting('session_replication_role');
BEGIN
    -- The user's event triggers must not see the statement. The setting discards cached plans,
    -- so it is changed only if there are such triggers.
    IF EXISTS (SELECT FROM pg_event_trigger WHERE evtname NOT LIKE '0\_slipstream\_%' AND evtenabled = 'O') THEN
        PERFORM set_config('session_replication_role', 'replica', true);
        EXECUTE statement;
        PERFORM set_config('session_replication_role', replication_role, true);
    ELSE
        EXECUTE statement;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.set_published(table_oid oid, published boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF published THEN
        -- A transaction that is already writing to the table would have its changes decoded in part.
        EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', table_oid::regclass);
    END IF;
    PERFORM slipstream.execute_without_triggers(format('ALTER PUBLICATION slipstream %s TABLE ONLY %s',
        CASE WHEN published THEN 'ADD' ELSE 'DROP' END, table_oid::regclass));
END $$;

CREATE OR REPLACE FUNCTION slipstream.make_replication_entry(mode text, table_oid oid, published boolean, refusal text, key_columns int2[])
RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT slipstream.make_entry(mode, 'replication', table_oid, 0, table_oid, jsonb_build_object('key', key_columns,
        'reason', CASE WHEN NOT published THEN coalesce(refusal, 'it is waiting to be published') END))
$$;

CREATE OR REPLACE FUNCTION slipstream.describe_replication(oids oid[]) RETURNS SETOF jsonb LANGUAGE sql AS $$
    SELECT slipstream.make_replication_entry('set', table_oid, refusal IS NULL AND slipstream.is_published(table_oid), refusal, key_columns)
    FROM slipstream.check_eligibility(oids)
$$;

-- Whether the transaction's snapshot hides committed DDL that the table's eligibility depends on.
CREATE OR REPLACE FUNCTION slipstream.is_description_stale(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = table_oid AND slipstream.is_superseded(xmax))
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = table_oid AND slipstream.is_superseded(xmax))
        OR EXISTS (SELECT FROM pg_attribute a WHERE attrelid = table_oid AND NOT attisdropped
            AND (slipstream.is_superseded(a.xmax) OR NOT EXISTS (SELECT FROM pg_type WHERE oid = atttypid)))
        OR NOT EXISTS (SELECT FROM (SELECT pg_get_replica_identity_index(table_oid)::oid) k(oid)
            WHERE k.oid IS NULL OR EXISTS (SELECT FROM pg_index WHERE indexrelid = k.oid));
END $$;

-- Publishes or unpublishes each table, and describes the result. A table that cannot be
-- examined or locked now stays unpublished until capture_untriggered has settled it.
CREATE OR REPLACE FUNCTION slipstream.update_publication(oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    t record;
    was_published boolean;
    published boolean;
BEGIN
    FOR t IN SELECT DISTINCT ON (table_oid) * FROM slipstream.check_eligibility(oids) LOOP
        was_published := slipstream.is_published(t.table_oid);
        published := t.refusal IS NULL;
        IF slipstream.is_description_stale(t.table_oid) THEN
            RETURN NEXT slipstream.defer_table(t.table_oid);
            CONTINUE;
        ELSIF was_published AND NOT published THEN
            PERFORM slipstream.set_published(t.table_oid, false);
        ELSIF published AND NOT was_published THEN
            BEGIN
                PERFORM slipstream.set_published(t.table_oid, true);
            EXCEPTION WHEN lock_not_available OR deadlock_detected OR insufficient_privilege THEN
                RETURN NEXT slipstream.defer_table(t.table_oid);
                CONTINUE;
            WHEN duplicate_object THEN
                -- The command holds no lock on the table, and another transaction has published and described it meanwhile.
                CONTINUE;
            END;
            IF pg_relation_size(t.table_oid) = 0 THEN
                RETURN NEXT slipstream.make_entry('event', 'empty', t.table_oid, 0, 0::oid, '{}');
            END IF;
        END IF;
        RETURN NEXT slipstream.make_replication_entry(CASE WHEN published = was_published THEN 'observe' ELSE 'set' END,
            t.table_oid, published, t.refusal, t.key_columns);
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
