-- Notices changes of what set-up has created (journal/decisions/capture/fail-closed.md). A relay compares the objects with slipstream.installation in
-- each heartbeat's statement. The event trigger does so after each command on them, because the next command could undo the change.
-- Slipstream's own commands run with the setting slipstream.is_own_command.

-- One row: the result of installed_objects.sql at the end of the last set-up.
CREATE TABLE IF NOT EXISTS slipstream.installation (version_hash numeric NOT NULL CHECK (slipstream.require_capture_role()), definitions jsonb NOT NULL);

-- Periods in which changes may not have been captured. No relay writes a heartbeat while one has no end_position.
CREATE TABLE IF NOT EXISTS slipstream.capture_gap (
    reason text NOT NULL CHECK (slipstream.require_capture_role()),
    -- Set-up has restored the objects.
    is_repaired boolean NOT NULL DEFAULT false,
    -- It was assigned after that set-up's commit, so this and all later transactions are captured.
    first_captured_xid xid,
    end_position pg_lsn
);

CREATE OR REPLACE FUNCTION slipstream.find_alteration() RETURNS text LANGUAGE plpgsql STABLE SET enable_hashjoin = on AS $$
BEGIN
    RETURN coalesce((SELECT min(description) FROM (/* find alteration */) a), '');
END $$;

-- Makes the publication deliver every kind of change, and the rows of these tables of Slipstream.
CREATE OR REPLACE FUNCTION slipstream.restore_publication(tables regclass[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.execute_without_triggers(CASE WHEN EXISTS (SELECT FROM pg_publication WHERE pubname = 'slipstream')
        THEN 'ALTER PUBLICATION slipstream SET (publish = ''insert, update, delete, truncate'', publish_via_partition_root = false)'
        ELSE 'CREATE PUBLICATION slipstream' END);
    PERFORM slipstream.set_published(table_oid, true) FROM unnest(tables) table_oid WHERE NOT slipstream.is_published(table_oid);
END $$;

-- Stops heartbeats until a relay has repaired the objects. If it still can, it also stops replicas before this transaction.
CREATE OR REPLACE FUNCTION slipstream.report_gap(reason text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    had_publication boolean := EXISTS (SELECT FROM pg_publication WHERE pubname = 'slipstream');
    schema_change oid := to_regclass('slipstream.schema_change');
    was_published boolean := slipstream.is_published(schema_change);
BEGIN
    INSERT INTO slipstream.capture_gap (reason) SELECT reason WHERE NOT EXISTS (SELECT FROM slipstream.capture_gap WHERE NOT is_repaired);
    BEGIN
        PERFORM slipstream.restore_publication('{}');
        PERFORM slipstream.set_published(schema_change, false) WHERE was_published; -- It can have a row filter.
        PERFORM slipstream.set_published(schema_change, true);
        PERFORM slipstream.emit_gap(reason);
        -- The user's next command can add the table, or create the publication.
        PERFORM slipstream.set_published(schema_change, false) WHERE NOT was_published;
        PERFORM slipstream.execute_without_triggers('DROP PUBLICATION slipstream') WHERE NOT had_publication;
    EXCEPTION WHEN OTHERS THEN
        RAISE LOG 'slipstream could not tell replicas that %: %', reason, sqlerrm;
    END;
END $$;

CREATE OR REPLACE FUNCTION slipstream.emit_gap(reason text) RETURNS void LANGUAGE sql AS $$
    SELECT slipstream.emit_payload(pg_current_snapshot(), '{}', 'all changes: ' || reason)
$$;

-- Ends a repaired gap once every transaction that can have written during it has ended. Returns what it waits for, or NULL.
-- A relay can have missed the whole gap, so the payload makes the replicas that follow it seed again.
CREATE OR REPLACE FUNCTION slipstream.close_gap() RETURNS text LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ AS $$
DECLARE
    gap slipstream.capture_gap;
    blocker text;
BEGIN
    UPDATE slipstream.capture_gap SET first_captured_xid = coalesce(first_captured_xid, pg_current_xact_id()::xid)
    WHERE is_repaired AND end_position IS NULL RETURNING * INTO gap;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    -- In this order, a transaction that is being prepared is in one of the two.
    blocker := (SELECT format('the write transaction of process %s', min(pid)) FROM pg_stat_activity
        WHERE datname = current_database() AND age(backend_xid) > age(gap.first_captured_xid) AND pid <> pg_backend_pid() HAVING count(*) > 0);
    blocker := coalesce(blocker, (SELECT format('the prepared transaction %L', min(gid)) FROM pg_prepared_xacts
        WHERE database = current_database() AND age(transaction) > age(gap.first_captured_xid) HAVING count(*) > 0));
    IF blocker IS NULL THEN
        PERFORM slipstream.defer_mispublished_tables();
        UPDATE slipstream.capture_gap SET end_position = pg_current_wal_insert_lsn() WHERE is_repaired;
        PERFORM slipstream.emit_gap(gap.reason);
    END IF;
    RETURN blocker;
END $$;

-- Leaves to a relay the tables that have changed while the event triggers did not fire.
CREATE OR REPLACE FUNCTION slipstream.defer_mispublished_tables() RETURNS void LANGUAGE sql AS $$
    INSERT INTO slipstream.deferred_table
    SELECT table_oid FROM slipstream.check_eligibility(slipstream.filter_relations(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384), 'rm'))
    -- The previous release has refused the views with such types, and an earlier one has accepted them.
    WHERE CASE WHEN slipstream.is_materialized_view(table_oid) THEN slipstream.has_stored_type(table_oid)
        ELSE (refusal IS NULL) <> slipstream.is_published(table_oid) END
$$;

-- Makes the triggers of Slipstream's tables fire in every session, and those of foreign keys as usual. That of pg_repack would add a row to
-- each heartbeat's transaction, which then is no heartbeat. The two tables that only carry messages can lose their rows, so it is disabled there.
CREATE OR REPLACE FUNCTION slipstream.enable_triggers() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.execute_without_triggers(format('ALTER TABLE %s %s TRIGGER %I', tgrelid::regclass,
        CASE expected WHEN 'O' THEN 'ENABLE' WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'DISABLE' END, tgname))
    FROM pg_trigger, LATERAL (SELECT CASE WHEN tgisinternal THEN 'O'
        WHEN tgname = 'repack_trigger' AND tgrelid::regclass::text IN ('slipstream.heartbeat', 'slipstream.schema_change') THEN 'D' ELSE 'A' END) e(expected)
    WHERE tgrelid = ANY ('{/* installed tables */}'::text::regclass[]::oid[]) AND tgenabled::text <> expected;
END $$;

-- Unpublishes what a user's ALTER PUBLICATION has added, because it can have a row filter, a writer or no key. Replicas refuse
-- those tables, and the ones that it has removed, from this commit until a relay has published them again and they are copied.
CREATE OR REPLACE FUNCTION slipstream.revert_membership_changes(event text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    tables oid[];
    entries jsonb[];
BEGIN
    IF event = 'sql_drop' THEN
        tables := ARRAY(SELECT format('%I.%I', address_names[1], address_names[2])::regclass::oid FROM pg_event_trigger_dropped_objects()
            WHERE object_type = 'publication relation' AND address_args <@ '{/* publications */}');
    ELSE
        PERFORM slipstream.execute_without_triggers(format('ALTER PUBLICATION %I DROP TABLES IN SCHEMA %I', object_args[1], object_names[1]))
        FROM pg_event_trigger_ddl_commands(), pg_identify_object_as_address(classid, objid, 0)
        WHERE object_type = 'publication namespace' AND object_args <@ '{/* publications */}';
        tables := ARRAY(SELECT prrelid FROM pg_event_trigger_ddl_commands() JOIN pg_publication_rel r ON classid = r.tableoid AND objid = r.oid
            JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ANY ('{/* publications */}'));
    END IF;
    entries := ARRAY(SELECT slipstream.defer_table(table_oid::oid)
        FROM jsonb_array_elements_text(slipstream.read_catalogs(format('slipstream.filter_relations(%L, ''r'')', tables))) table_oid);
    PERFORM slipstream.set_published(table_oid, false) FROM unnest(tables) table_oid WHERE slipstream.is_published(table_oid);
    PERFORM slipstream.emit_payload(pg_current_snapshot(), entries);
END $$;

CREATE OR REPLACE FUNCTION slipstream.guard_installation(event text, tag text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    -- The identity of a trigger, a rule or a policy ends with that of its table.
    identity_pattern constant text := '^slipstream\.| on slipstream\.\w+$';
    alteration text;
BEGIN
    IF tag ~ 'PUBLICATION' OR tag = 'DROP OWNED' THEN
        NULL;
    ELSIF tag = 'REVOKE' THEN -- It does not report its objects.
        IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
            RETURN;
        END IF;
    ELSIF event = 'sql_drop' THEN
        IF NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_identity ~ identity_pattern) THEN
            RETURN;
        END IF;
    ELSIF event <> 'ddl_command_end' THEN
        RETURN;
    ELSIF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity ~ identity_pattern) THEN
        RETURN;
    ELSIF tag = 'ALTER TABLE' THEN -- pg_restore --disable-triggers needs no seed.
        PERFORM slipstream.enable_triggers();
    END IF;
    alteration := slipstream.read_catalogs('slipstream.find_alteration()') #>> '{}';
    IF alteration <> '' THEN
        PERFORM slipstream.report_gap(alteration);
    ELSIF tag ~ ' (FUNCTION|ROUTINE)$' THEN -- The command can have restored a function whose replacement has skipped this check.
        PERFORM slipstream.report_gap('a function of schema slipstream was replaced');
    ELSIF tag = 'ALTER PUBLICATION' THEN
        PERFORM slipstream.revert_membership_changes(event);
    END IF;
END $$;
