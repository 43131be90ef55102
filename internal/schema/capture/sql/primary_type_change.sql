-- Renaming an enum label or altering a composite type changes the format of the values in other
-- tables, yet locks none of them. A transaction that wrote such a value earlier and commits later
-- would reach replicas in the old format. So, just before the change commits, it waits briefly for
-- those tables' writers. Replicas copy a table again if its writers do not finish in time,
-- or if the table uses the enum and this transaction could not see that (object_label.go).

-- It has no rows. A transaction that changes a type locks it, which tells a table copy to wait (internal/seed/scan/quiescent.go).
CREATE TABLE IF NOT EXISTS slipstream.type_change ();

-- The tables with a column that contains one of the types.
CREATE OR REPLACE FUNCTION slipstream.find_type_users(types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN slipstream.filter_relations(ARRAY(
        WITH RECURSIVE containing(type_oid, relation_oid) AS (
            SELECT unnest(types), 0::oid
            UNION
            SELECT CASE classid WHEN 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END,
                   CASE classid WHEN 'pg_class'::regclass THEN objid ELSE 0::oid END
            FROM containing, LATERAL (SELECT * FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid = type_oid OFFSET 0) d
            WHERE classid = 'pg_type'::regclass OR classid = 'pg_class'::regclass AND objsubid > 0)
        SELECT relation_oid FROM containing WHERE relation_oid <> 0), 'rm');
END $$;

-- Whether this transaction may have updated a row of the catalog.
CREATE OR REPLACE FUNCTION slipstream.has_updated(catalog regclass) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT pg_stat_get_xact_tuples_updated(catalog) > 0 OR NOT current_setting('track_counts')::boolean
$$;

-- The enums, and the tables, whose value format a command on the relations and types may have changed.
CREATE OR REPLACE FUNCTION slipstream.find_type_changes(relations oid[], types oid[], OUT enums oid[], OUT tables oid[]) LANGUAGE plpgsql STABLE AS $$
BEGIN
    enums := ARRAY(SELECT DISTINCT enumtypid FROM pg_enum
        WHERE enumtypid = ANY (types) AND slipstream.is_own(xmin) AND slipstream.has_updated('pg_enum'));
    tables := slipstream.find_type_users(enums || ARRAY(
        SELECT reltype FROM pg_class c WHERE oid = ANY (relations)
            AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND slipstream.is_own(xmin) OFFSET 0)));
END $$;

CREATE OR REPLACE FUNCTION slipstream.make_relabel_entries(enums oid[], awaited_tables oid[]) RETURNS jsonb[] LANGUAGE sql STABLE AS $$
    SELECT ARRAY(SELECT slipstream.make_entry('event', 'relabel', oid, 0, 0::oid, jsonb_build_object('tables', awaited_tables::bigint[])) FROM unnest(enums) oid)
$$;

CREATE OR REPLACE FUNCTION slipstream.schedule_wait_for_type_users(tables oid[], enums oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF cardinality(tables || enums) > 0 THEN
        LOCK TABLE slipstream.type_change IN ROW EXCLUSIVE MODE;
        PERFORM slipstream.emit_payload(pg_current_snapshot(), slipstream.make_relabel_entries(enums, tables)); -- The commit can be read-only.
        PERFORM slipstream.schedule_commit_call(format('slipstream.lock_type_users(%L, %L)', tables, enums), 0);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.lock_type_users(known_tables oid[], enums oid[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '100ms' AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '300 ms';
    table_oid oid;
    tables oid[];
    entries jsonb[];
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN -- It cannot report a busy table, so it waits longer.
        PERFORM slipstream.lock_table(oid, 'SHARE', deadline + interval '700 ms' - clock_timestamp(), 'queue if safe')
        FROM unnest(known_tables) oid WHERE pg_relation_filenode(oid) IS NOT NULL;
        RETURN;
    END IF;
    tables := ARRAY(SELECT jsonb_array_elements_text(slipstream.read_catalogs(
        format('slipstream.filter_relations(%L::oid[] || slipstream.find_type_users(%L), ''rm'')', known_tables, enums)))::oid);
    entries := slipstream.make_relabel_entries(enums, tables);
    FOREACH table_oid IN ARRAY tables LOOP
        BEGIN
            IF slipstream.is_being_prepared() THEN -- The lock would block writers until COMMIT PREPARED.
                RAISE lock_not_available;
            END IF;
            PERFORM slipstream.lock_table(table_oid, 'SHARE', CASE WHEN clock_timestamp() > deadline THEN interval '0' ELSE '100 ms' END, 'queue if safe');
        EXCEPTION WHEN OTHERS THEN
            entries := entries || slipstream.make_entry('event', 'busy', table_oid, 0, 0::oid, '{}');
        END;
    END LOOP;
    PERFORM slipstream.emit_payload(pg_current_snapshot(), entries);
EXCEPTION WHEN OTHERS THEN
    PERFORM slipstream.emit_payload(pg_current_snapshot(), '{}', 'the writers of a changed type: ' || sqlerrm);
END $$;
