-- Publishes the tables that only the WAL source can deliver (journal/decisions/sources/wal-only-tables.md). Their publication sends no
-- kind of change, so PostgreSQL neither checks their replica identity nor calls their send functions. The decoder reads only its members.
--
-- A pgoutput log silently lacks their rows, so none may cover a position at which one is published:
-- 1. They are eligible only while no relay has a logical slot. The transaction that sees that has an ID, so a new slot waits for it.
-- 2. A pgoutput relay starts its log only after it has a slot, and withdraw_wal_only_tables has then found no member.

CREATE OR REPLACE FUNCTION slipstream.allows_wal_only_tables() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN current_setting('slipstream.prepares_pgoutput', true) IS DISTINCT FROM 'on' -- See IdentityUpdater.
        AND NOT slipstream.has_previous_decoder() AND /* has no pgoutput relay */;
END $$;

-- See internal/storedvalue. As a part of a larger query, these conditions would cost each command about 2 ms.
CREATE OR REPLACE FUNCTION slipstream.is_stored_array(type_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT /* is stored array */ FROM pg_type t WHERE oid = type_oid) IS TRUE;
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_stored_type(type_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT /* is stored type */ FROM pg_type t WHERE oid = type_oid) IS TRUE;
END $$;

-- Whether the table needs that publication, under REPLICA IDENTITY FULL or another one.
CREATE OR REPLACE FUNCTION slipstream.is_wal_only(table_oid oid, is_full boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND CASE WHEN attisdropped THEN false
        WHEN is_full AND attgenerated = 'v' THEN true
        WHEN atttypid >= 16384 THEN slipstream.is_stored_array(atttypid) END);
END $$;

-- Whether a published table has to enter or leave that publication.
CREATE OR REPLACE FUNCTION slipstream.is_in_wrong_publication(table_oid oid, is_full boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    publications constant name[] := slipstream.list_publications_in_snapshot(table_oid);
BEGIN
    RETURN publications <> '{}' AND ('/* wal publication */' = ANY (publications)) <> slipstream.is_wal_only(table_oid, is_full);
END $$;

-- Set-up calls this. installed_objects.sql takes this function's existence for the sign that the publication must exist.
CREATE OR REPLACE FUNCTION slipstream.create_wal_publication(is_altered boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.execute_without_triggers('DROP PUBLICATION IF EXISTS /* wal publication */')
    FROM pg_publication WHERE is_altered AND pubname = '/* wal publication */';
    PERFORM slipstream.execute_without_triggers(concat('CREATE PUBLICATION /* wal publication */ WITH (publish = ''''',
        CASE WHEN current_setting('server_version_num')::integer >= 180000 THEN ', publish_generated_columns = stored' END, ')'))
    WHERE NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '/* wal publication */');
END $$;

-- Tries to unpublish the members, and returns the names of those that it has found. A locked one needs another call.
CREATE OR REPLACE FUNCTION slipstream.withdraw_wal_only_tables() RETURNS text[] LANGUAGE plpgsql /* fixed settings */ AS $$
DECLARE
    members constant oid[] := ARRAY(
        SELECT prrelid FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM pg_publication WHERE pubname = '/* wal publication */'));
BEGIN
    IF members <> '{}' THEN
        PERFORM set_config('synchronous_commit', 'local', true);
        INSERT INTO slipstream.deferred_table SELECT unnest(members) EXCEPT SELECT oid FROM slipstream.deferred_table;
        PERFORM slipstream.update_deferred_tables();
    END IF;
    RETURN members::regclass[]::text[];
END $$;
