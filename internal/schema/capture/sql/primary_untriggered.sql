-- Captures what fires no event trigger: roles, the database's privileges and settings, and
-- REASSIGN OWNED. It also updates the publication of deferred tables.

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid = 'slipstream.capture_state'::pg_catalog.regclass AND attname = 'access_rows_hash') THEN
        ALTER TABLE slipstream.capture_state ADD access_rows_hash numeric;
    END IF;
END $$;

-- The two index ranges omit the rows of large objects, of which there can be millions.
CREATE OR REPLACE FUNCTION slipstream.list_shared_dependencies(database_oid oid) RETURNS SETOF pg_shdepend
LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
BEGIN
    RETURN QUERY SELECT * FROM pg_shdepend WHERE dbid = database_oid AND classid < 'pg_largeobject'::regclass
        UNION ALL SELECT * FROM pg_shdepend WHERE dbid = database_oid AND classid > 'pg_largeobject'::regclass;
END $$;

-- Temporary objects are left out, because they would change it all the time. pg_shdepend omits the objects of
-- built-in roles, so their row versions reveal one that was created or altered, and then reassigned to such a role, between two calls.
CREATE OR REPLACE FUNCTION slipstream.hash_ownership() RETURNS numeric LANGUAGE plpgsql STABLE AS $$
DECLARE
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
    RETURN (SELECT coalesce(sum(hashint8extended(objid::bigint, refobjid::bigint)), 0) FROM slipstream.list_shared_dependencies(database_oid)
        WHERE deptype = 'o' AND objid NOT IN (
            SELECT d.objid FROM pg_namespace n, LATERAL (
                SELECT objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid OFFSET 0) d
            WHERE nspname LIKE 'pg\_temp\_%'))
        + (SELECT coalesce(sum(hashint8extended(oid::bigint, xmin::text::bigint)), 0) FROM (
            SELECT oid, xmin, relowner, relnamespace FROM pg_class WHERE relkind NOT IN ('i', 'I', 't')
            UNION ALL SELECT oid, xmin, proowner, pronamespace FROM pg_proc
            UNION ALL SELECT oid, xmin, nspowner, oid FROM pg_namespace) o(oid, xmin, owner_oid, schema_oid)
        WHERE oid >= 16384 AND owner_oid < 16384 AND schema_oid NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast_)?temp_'));
END $$;

-- When it returns, every change that was visible at its start is in this transaction's payload or in a committed one.
-- Without is_exhaustive it misses the changes that hash_access_rows does not reveal, and without checks_owners REASSIGN OWNED.
CREATE OR REPLACE FUNCTION slipstream.capture_access(is_exhaustive boolean, checks_owners boolean DEFAULT true) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ SET lock_timeout = '500ms' SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    state slipstream.capture_state := (SELECT s FROM slipstream.capture_state s);
    -- Sending it again keeps oldest_xid recent.
    is_due boolean := is_exhaustive AND state.captured_at < now() - interval '10 minutes';
BEGIN
    PERFORM slipstream.refresh_server_configuration(is_exhaustive);
    IF state.access_rows_hash = slipstream.hash_access_rows() AND (NOT checks_owners OR state.ownership_hash = slipstream.hash_ownership()) AND NOT is_due
            AND (NOT is_exhaustive OR state.access_hash = slipstream.hash_text(ARRAY(SELECT slipstream.describe_access())::text)) THEN
        RETURN;
    END IF;
    PERFORM slipstream.emit_access(is_due);
END $$;

-- The part of capture_access that a holder of the row lock can call. refresh_server_configuration would take its lock in the opposite order.
CREATE OR REPLACE FUNCTION slipstream.emit_access(is_due boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    state slipstream.capture_state;
    snapshot pg_snapshot;
    rows_hash numeric;
    ownership numeric;
    entries jsonb[];
    entries_hash text;
BEGIN
    -- The row lock serializes relays, so that payloads commit in the order of their snapshots.
    SELECT * INTO STRICT state FROM slipstream.capture_state FOR UPDATE;
    snapshot := pg_current_snapshot();
    rows_hash := slipstream.hash_access_rows();
    ownership := slipstream.hash_ownership();
    entries := ARRAY(SELECT slipstream.describe_access());
    entries_hash := slipstream.hash_text(entries::text);
    UPDATE slipstream.capture_state SET access_hash = entries_hash, access_rows_hash = rows_hash,
        ownership_hash = ownership, oldest_xid = pg_snapshot_xmin(snapshot), captured_at = now();
    IF state.access_hash = entries_hash AND state.access_rows_hash = rows_hash AND NOT is_due THEN
        entries := '{}';
    ELSE
        PERFORM slipstream.defer_mismatched_tables(); -- A new membership lets this role publish the tables of another owner.
    END IF;
    IF state.ownership_hash <> ownership THEN
        entries := entries || ARRAY(SELECT slipstream.describe_access_changes('refresh', '{relation,column,function,schema,type}', age(state.oldest_xid::xid)));
    END IF;
    PERFORM slipstream.emit_payload(snapshot, entries);
END $$;

-- Defers the tables that are eligible but not published, and those that are published without a replica identity.
-- A materialized view counts as not published until log_deleted_rows has succeeded.
CREATE OR REPLACE FUNCTION slipstream.defer_mismatched_tables() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    candidates oid[] := slipstream.filter_relations(ARRAY(
        SELECT oid FROM (
            SELECT prrelid FROM pg_publication_rel WHERE prpubid = ANY (/* publication oids */)
            UNION ALL SELECT oid FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p' AND (relkind, relreplident) IN (('r', 'f'), ('m', 'd'))
            UNION ALL SELECT oid FROM pg_class JOIN pg_index ON indrelid = oid WHERE oid >= 16384 AND relkind = 'r' AND relpersistence = 'p'
                AND indimmediate AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END
        ) t(oid) GROUP BY oid HAVING count(*) = 1
        EXCEPT SELECT oid FROM slipstream.deferred_table), 'rm');
BEGIN
    IF cardinality(candidates) > 0 THEN
        INSERT INTO slipstream.deferred_table SELECT table_oid FROM slipstream.check_eligibility(candidates)
        WHERE (refusal IS NULL) <> slipstream.is_published_in_snapshot(table_oid) AND (refusal IS NOT NULL OR slipstream.is_audited(table_oid));
    END IF;
END $$;

-- Takes a SHARE ROW EXCLUSIVE lock. LOCK TABLE needs a privilege that an owner can have revoked from itself, and ALTER TABLE only ownership.
-- It raises insufficient_privilege if that command fails or has changed a trigger, which undoes the change.
CREATE OR REPLACE FUNCTION slipstream.lock_table_as_owner(table_oid oid, queue_timeout text) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    PERFORM set_config('lock_timeout', queue_timeout, true);
    PERFORM slipstream.execute_without_triggers(format('ALTER TABLE ONLY %s ENABLE TRIGGER USER', table_oid::regclass));
    IF EXISTS (SELECT FROM pg_trigger WHERE slipstream.is_own(xmin)) THEN -- After a concurrent rename, it can be another table's.
        RAISE insufficient_privilege USING MESSAGE = format('cannot lock table %s without the privilege UPDATE', table_oid::regclass);
    END IF;
EXCEPTION WHEN OTHERS THEN -- A user's event trigger can have rejected the command.
    RAISE insufficient_privilege USING MESSAGE = sqlerrm;
END $$;

CREATE OR REPLACE FUNCTION slipstream.update_deferred_tables() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ SET lock_timeout = '100ms' AS $$
DECLARE
    snapshot pg_snapshot;
    entries jsonb[] := '{}';
    deferred oid[];
    wait_method text := 'queue';
BEGIN
    IF NOT EXISTS (SELECT FROM slipstream.deferred_table) AND slipstream.list_staged_tables(false) = '[]' THEN
        RETURN;
    END IF;
    BEGIN -- This lock serializes relays, and blocks no insert.
        LOCK TABLE slipstream.deferred_table IN SHARE UPDATE EXCLUSIVE MODE NOWAIT;
    EXCEPTION WHEN lock_not_available THEN
        RETURN;
    END;
    WITH taken AS (DELETE FROM slipstream.deferred_table RETURNING oid)
    SELECT slipstream.filter_relations(array_agg(oid), 'rmf') INTO deferred FROM taken;
    snapshot := pg_current_snapshot(); -- It includes the transactions that deferred those tables.
    FOR n IN 1 .. cardinality(deferred) LOOP
        BEGIN
            IF slipstream.filter_relations(deferred[n:n], 'r') <> '{}' THEN
                -- One lock suffices for update_publication. An upgrade could deadlock with another transaction's upgrade.
                PERFORM CASE WHEN mode = 'ACCESS SHARE' OR has_table_privilege(table_oid, 'UPDATE, DELETE, TRUNCATE'
                        || CASE WHEN current_setting('server_version_num')::integer >= 170000 THEN ', MAINTAIN' ELSE '' END) IS NOT FALSE
                    THEN slipstream.lock_table(table_oid, mode, '100 ms', wait_method)
                    ELSE slipstream.lock_table_as_owner(table_oid, CASE wait_method WHEN 'queue' THEN '100ms' ELSE '1ms' END) END
                FROM slipstream.check_eligibility(deferred[n:n]), LATERAL (SELECT CASE WHEN (refusal IS NULL) = slipstream.is_published(table_oid) THEN 'ACCESS SHARE'
                    WHEN refusal IS NULL THEN 'SHARE ROW EXCLUSIVE' ELSE 'SHARE UPDATE EXCLUSIVE' END) m(mode);
                PERFORM slipstream.publish_generated_columns(deferred[n]) WHERE slipstream.lacks_generated_columns(deferred[n]);
            END IF;
            entries := entries || ARRAY(SELECT slipstream.describe_indexes(slipstream.filter_relations(deferred[n:n], 'rm'))
                UNION ALL SELECT slipstream.update_publication(deferred[n:n]));
            wait_method := 'poll'; -- Users can now wait for this transaction.
        EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table OR syntax_error OR insufficient_privilege THEN
            -- A table that has just been dropped has its OID as its name, which is the syntax error.
            INSERT INTO slipstream.deferred_table VALUES (deferred[n]);
        END;
    END LOOP;
    PERFORM slipstream.emit_payload(snapshot, entries);
    PERFORM slipstream.log_deleted_rows(oid) FROM unnest(slipstream.filter_relations(deferred, 'm')) oid;
    PERFORM slipstream.move_staged_tables(false);
END $$;
