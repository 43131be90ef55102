-- GRANT ... ON ALL TABLES, and before version 18 every GRANT and REVOKE, updates a table's row of pg_class without a lock on the table. It fails with
-- "tuple concurrently updated" if another transaction has updated that row, as a change of the replica identity does.
-- So both take an advisory lock for the table: the change an exclusive one, and the GRANT a shared one before it reads the row.

-- The first key of those locks.
CREATE OR REPLACE FUNCTION slipstream.get_identity_lock_class() RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT /* identity lock class */';

-- Keeps GRANT away from the table until this transaction ends. Returns false if another transaction has begun one. It does not wait.
CREATE OR REPLACE FUNCTION slipstream.try_exclude_grants(table_oid oid) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    -- A row that this transaction has written is new, or fails a concurrent GRANT without Slipstream too.
    IF EXISTS (SELECT FROM pg_class WHERE oid = table_oid AND slipstream.is_own(xmin)) THEN
        RETURN true;
    END IF;
    RETURN pg_try_advisory_xact_lock(slipstream.get_identity_lock_class(), table_oid::integer);
END $$;

-- try_exclude_grants for a relay, which raises lock_not_available. The key 0 stands for all tables.
CREATE OR REPLACE FUNCTION slipstream.exclude_grants(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF NOT (slipstream.try_exclude_grants(0) AND slipstream.try_exclude_grants(table_oid)) THEN
        RAISE lock_not_available USING MESSAGE = format('another transaction can grant or revoke privileges on table %s', table_oid::regclass);
    END IF;
END $$;

-- Those of list_named_relations whose identity is changing or can soon change, the most likely first.
CREATE OR REPLACE FUNCTION slipstream.inspect_grant_conflicts(names name[], schema_names name[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    relations constant oid[] := slipstream.list_named_relations(names, schema_names);
BEGIN
    RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('table_oid', oid, 'is_being_updated', is_being_updated)
            ORDER BY is_being_updated DESC, relreplident), '[]')
        FROM (SELECT oid, relreplident, xmax <> '0' AND slipstream.get_xid_status(xmax) IS NOT DISTINCT FROM 'in progress' AS is_being_updated
            FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'm') AND relpersistence = 'p' AND NOT slipstream.is_own(xmin) OFFSET 0) c
        WHERE CASE WHEN is_being_updated THEN true WHEN relreplident = 'd' THEN NOT slipstream.is_published_in_snapshot(oid)
            WHEN relreplident = 'f' THEN EXISTS (SELECT FROM pg_description WHERE objoid = c.oid AND /* is identity marker */ OFFSET 0) END);
END $$;

-- Any role can take an advisory lock, so the wait is limited.
CREATE OR REPLACE FUNCTION slipstream.await_identity_lock(table_oid oid) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
BEGIN
    IF NOT pg_try_advisory_xact_lock_shared(slipstream.get_identity_lock_class(), table_oid::integer) THEN
        PERFORM pg_advisory_xact_lock_shared(slipstream.get_identity_lock_class(), table_oid::integer);
    END IF;
END $$;

-- Waits for the changes of the named tables' identities, and keeps relays from beginning others until this transaction ends.
CREATE OR REPLACE FUNCTION slipstream.exclude_identity_changes(names name[], schema_names name[], has_all_names boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- Beyond this, the transaction uses the key of all tables, which spares the server's lock table.
    max_lock_count constant integer := 32;
    lock_count integer := coalesce(substring(current_setting('slipstream.grant_lock_count', true) FROM '^[0-9]{1,9}$')::integer, 0);
    t record;
BEGIN
    FOR t IN SELECT * FROM jsonb_to_recordset(slipstream.read_catalogs(format('slipstream.inspect_grant_conflicts(%L, %L)', names, schema_names)))
        AS conflict(table_oid oid, is_being_updated boolean)
    LOOP
        IF t.is_being_updated THEN -- The command itself would wait for that transaction without a limit.
            PERFORM pg_advisory_xact_lock_shared(slipstream.get_identity_lock_class(), t.table_oid::integer);
        ELSIF lock_count < max_lock_count THEN
            PERFORM slipstream.await_identity_lock(t.table_oid);
        ELSE
            has_all_names := false;
            EXIT;
        END IF;
        lock_count := lock_count + 1;
    END LOOP;
    PERFORM set_config('slipstream.grant_lock_count', lock_count::text, true);
    PERFORM slipstream.await_identity_lock(0) WHERE NOT has_all_names;
END $$;

-- A set-up rewrites the catalog rows of Slipstream's own objects. It holds this lock (internal/primary/setup/setup.go).
CREATE OR REPLACE FUNCTION slipstream.await_setup() RETURNS void LANGUAGE sql SET lock_timeout = '30s' AS $$
    SELECT pg_advisory_xact_lock_shared(8317138479132275309)
$$;
