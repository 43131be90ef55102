-- Captures what fires no event trigger: roles, the database's privileges and settings, and
-- REASSIGN OWNED. It also updates the publication of deferred tables, and unpublishes tables on request.

CREATE OR REPLACE FUNCTION slipstream.describe_access() RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
    secrets jsonb;
BEGIN
    -- The row version makes a change that was undone between two polls visible: a seed may have seen it.
    IF has_table_privilege('pg_authid', 'SELECT') THEN
        SELECT jsonb_object_agg(oid, jsonb_build_object('password', rolpassword, 'rowVersion', xmin::text)) INTO secrets FROM pg_authid;
    END IF;
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'role', r.oid, 0, 0::oid, jsonb_build_object('name', rolname, 'login', rolcanlogin,
        'superuser', rolsuper, 'inherit', rolinherit, 'bypassRowSecurity', rolbypassrls, 'connectionLimit', rolconnlimit,
        'validUntil', rolvaliduntil::text, 'passwordUnreadable', secrets IS NULL,
        'memberships', ARRAY(
            SELECT jsonb_build_object('role', roleid::bigint, 'inherit', bool_or(coalesce((j -> 'inherit_option')::boolean, r.rolinherit)),
                'set', bool_or(coalesce((j -> 'set_option')::boolean, true)))
            FROM pg_auth_members m, to_jsonb(m) j WHERE member = r.oid GROUP BY roleid ORDER BY roleid),
        -- In ascending order of precedence.
        'settings', ARRAY(
            SELECT setting FROM pg_db_role_setting, unnest(setconfig) WITH ORDINALITY s(setting, n)
            WHERE setrole IN (0, r.oid) AND setdatabase IN (0, database_oid) AND r.rolcanlogin ORDER BY setrole, setdatabase, n))
        || coalesce(secrets -> r.oid::text, '{}'))
    FROM pg_roles r WHERE rolname !~ '^pg_' ORDER BY r.oid;
    RETURN QUERY
    SELECT slipstream.make_entry('set', 'database', 0::oid, 0, 0::oid, jsonb_build_object('name', datname, 'owner', datdba::bigint,
        'privileges', slipstream.describe_privileges(datacl), 'rowVersion', xmin::text,
        -- This session may have started before an ALTER DATABASE.
        'defaultCompression', coalesce((SELECT lower(split_part(setting, '=', 2)) FROM pg_db_role_setting, unnest(setconfig) setting
            WHERE setrole = 0 AND setdatabase IN (0, database_oid) AND setting LIKE 'default\_toast\_compression=%' ORDER BY setdatabase DESC LIMIT 1),
            current_setting('default_toast_compression'))))
    FROM pg_database WHERE oid = database_oid;
END $$;

CREATE OR REPLACE FUNCTION slipstream.hash_ownership() RETURNS numeric LANGUAGE sql AS $$
    SELECT coalesce(sum(hashint8extended(objid::bigint, refobjid::bigint)), 0) FROM pg_shdepend
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND deptype = 'o'
$$;

CREATE OR REPLACE FUNCTION slipstream.capture_untriggered() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ SET lock_timeout = '100ms' AS $$
DECLARE
    state slipstream.capture_state;
    snapshot pg_snapshot;
    access jsonb[];
    ownership numeric;
    entries jsonb[] := '{}';
    deferred oid[];
    requested oid[] := slipstream.list_unpublish_requests();
    wait_method text := 'queue';
BEGIN
    SELECT * INTO state FROM slipstream.capture_state;
    IF state.access_hash = encode(sha256(convert_to(ARRAY(SELECT slipstream.describe_access())::text, getdatabaseencoding())), 'hex')
            AND state.ownership_hash = slipstream.hash_ownership() AND state.captured_at > now() - interval '10 minutes'
            AND NOT EXISTS (SELECT FROM slipstream.deferred_table) AND cardinality(requested) = 0 THEN
        RETURN;
    END IF;
    -- The row lock serializes relays, so that payloads commit in the order of their snapshots.
    SELECT * INTO state FROM slipstream.capture_state FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    snapshot := pg_current_snapshot();
    access := ARRAY(SELECT slipstream.describe_access());
    ownership := slipstream.hash_ownership();
    UPDATE slipstream.capture_state SET access_hash = encode(sha256(convert_to(access::text, getdatabaseencoding())), 'hex'),
        ownership_hash = ownership, oldest_xid = pg_snapshot_xmin(snapshot), captured_at = now();
    IF state.ownership_hash <> ownership THEN
        entries := ARRAY(SELECT slipstream.describe_access_changes('refresh', '{relation,column,function,schema,type}', age(state.oldest_xid::xid)));
    END IF;
    IF state.access_hash IS DISTINCT FROM (SELECT access_hash FROM slipstream.capture_state) THEN
        -- A new membership lets this role publish the tables of another owner.
        INSERT INTO slipstream.deferred_table SELECT table_oid FROM slipstream.check_eligibility(slipstream.filter_relations(ARRAY(
            SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r'
            EXCEPT SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = 'slipstream'), 'r'))
        WHERE refusal IS NULL;
    END IF;
    -- A request waits longer than deadlock_timeout, so the transaction must hold no lock that blocks writers.
    WITH taken AS (DELETE FROM slipstream.deferred_table WHERE cardinality(requested) = 0 RETURNING oid)
    SELECT slipstream.filter_relations(array_agg(oid), 'rmf') INTO deferred FROM taken;
    FOR n IN 1 .. cardinality(deferred) LOOP
        BEGIN
            IF NOT pg_try_advisory_xact_lock(slipstream.get_request_lock_class(), deferred[n]::integer) THEN
                RAISE lock_not_available; -- Its replica identity index is about to be dropped.
            END IF;
            IF slipstream.filter_relations(deferred[n:n], 'r') <> '{}' THEN
                -- One lock suffices for update_publication. An upgrade could deadlock with another transaction's upgrade.
                PERFORM slipstream.lock_table(table_oid, CASE WHEN (refusal IS NULL) = slipstream.is_published(table_oid) THEN 'ACCESS SHARE'
                    WHEN refusal IS NULL THEN 'SHARE ROW EXCLUSIVE' ELSE 'SHARE UPDATE EXCLUSIVE' END, '100 ms', wait_method)
                FROM slipstream.check_eligibility(deferred[n:n]);
            END IF;
            entries := entries || ARRAY(SELECT slipstream.describe_indexes(slipstream.filter_relations(deferred[n:n], 'r'))
                UNION ALL SELECT slipstream.update_publication(deferred[n:n]));
            wait_method := 'poll'; -- Users can now wait for this transaction.
        EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table OR syntax_error OR insufficient_privilege THEN
            -- A table that has just been dropped has its OID as its name, which is the syntax error.
            INSERT INTO slipstream.deferred_table VALUES (deferred[n]);
        END;
    END LOOP;
    entries := entries || ARRAY(SELECT slipstream.unpublish_requested_tables(requested));
    PERFORM slipstream.emit_payload(snapshot, access || entries);
END $$;
