-- A direct write to a catalog, such as UPDATE pg_enum, fires no event trigger. An audit describes the catalog rows
-- that were written since the previous one, and each replica compares them with what it was told (audit.go).

DO $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid = 'slipstream.capture_state'::pg_catalog.regclass AND attname = 'audited_xid') THEN
        ALTER TABLE slipstream.capture_state ADD audited_xid xid8 DEFAULT pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()),
            ADD audited_rows_hash bytea, ADD audited_labels_hash bytea;
    END IF;
END $$;

-- Only fields that an event trigger reports whenever DDL changes them. Deparsed text also changes when another object is renamed.
CREATE OR REPLACE FUNCTION slipstream.describe_recent_rows(maximum_age integer) RETURNS SETOF jsonb LANGUAGE sql AS $$
    SELECT slipstream.make_entry('observe', class, oid, sub, 0::oid, jsonb_strip_nulls(definition)) FROM (
        SELECT 'schema', xmin, oid, 0, oid, jsonb_build_object('name', nspname) FROM pg_namespace
        UNION ALL SELECT 'relation', xmin, oid, 0, relnamespace, jsonb_build_object('name', relname, 'schema', relnamespace::bigint,
                'rowSecurity', relrowsecurity, 'forceRowSecurity', relforcerowsecurity)
            FROM pg_class WHERE relkind NOT IN ('i', 'I', 't')
        UNION ALL SELECT 'column', xmin, attrelid, attnum, (SELECT relnamespace FROM pg_class WHERE oid = attrelid AND relkind NOT IN ('i', 'I', 't')),
                jsonb_build_object('name', attname, 'type', jsonb_build_object('id', atttypid::bigint, 'modifier', atttypmod),
                    'collation', jsonb_build_object('id', attcollation::bigint))
            FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
        UNION ALL SELECT 'type', xmin, oid, 0, typnamespace, jsonb_build_object('name', typname, 'schema', typnamespace::bigint,
                'type', CASE typtype WHEN 'd' THEN jsonb_build_object('id', typbasetype::bigint, 'modifier', typtypmod) END)
            FROM pg_type WHERE typtype IN ('e', 'd', 'r')
        -- OIDs 12 and 13 are the languages internal and C.
        UNION ALL SELECT 'function', xmin, oid, 0, pronamespace, jsonb_build_object('name', proname, 'schema', pronamespace::bigint,
                'source', CASE WHEN prolang NOT IN (12, 13) THEN prosrc END)
            FROM pg_proc
    ) o(class, row_xmin, oid, sub, schema_oid, definition)
    WHERE age(row_xmin) BETWEEN -134217728 AND maximum_age AND oid >= 16384
      AND CASE WHEN age(row_xmin) <= maximum_age THEN slipstream.is_user_schema(schema_oid) END
    ORDER BY class, oid, sub
$$;

-- A deleted label leaves no recent row, so this describes them all.
CREATE OR REPLACE FUNCTION slipstream.describe_labels() RETURNS SETOF jsonb LANGUAGE sql AS $$
    SELECT entry FROM (
        SELECT oid, slipstream.make_entry('observe', 'label', oid, 0, enumtypid, jsonb_build_object('name', enumlabel, 'sequence', enumsortorder)) FROM pg_enum
        UNION ALL SELECT oid, slipstream.make_entry('observe', 'type', oid, 0, 0::oid,
                jsonb_build_object('labels', ARRAY(SELECT oid::bigint FROM pg_enum WHERE enumtypid = t.oid ORDER BY 1)))
            FROM pg_type t WHERE typtype = 'e') e(oid, entry) ORDER BY oid
$$;

CREATE OR REPLACE FUNCTION slipstream.audit_catalogs() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ SET lock_timeout = '100ms' SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    snapshot pg_snapshot := pg_current_snapshot();
    state slipstream.capture_state := (SELECT s FROM slipstream.capture_state s);
    maximum_age integer := age(state.audited_xid::xid);
    recent_rows jsonb[] := ARRAY(SELECT slipstream.describe_recent_rows(maximum_age));
    labels jsonb[] := ARRAY(SELECT slipstream.describe_labels());
    rows_hash bytea := sha256(convert_to(recent_rows::text, getdatabaseencoding()));
    labels_hash bytea := sha256(convert_to(labels::text, getdatabaseencoding()));
BEGIN
    IF cardinality(recent_rows) = 0 AND labels_hash = state.audited_labels_hash AND maximum_age BETWEEN 0 AND 10000000 THEN
        RETURN;
    END IF;
    PERFORM FROM slipstream.capture_state FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    UPDATE slipstream.capture_state SET audited_xid = pg_snapshot_xmin(snapshot), audited_rows_hash = rows_hash, audited_labels_hash = labels_hash;
    -- The same rows stay recent while an older transaction is open.
    PERFORM slipstream.emit_payload(snapshot, ARRAY[slipstream.make_entry('event', 'audit', 0::oid, 0, 0::oid, jsonb_build_object('entries', jsonb_agg(entry)))])
    FROM unnest(CASE WHEN rows_hash IS DISTINCT FROM state.audited_rows_hash THEN recent_rows END
        || CASE WHEN labels_hash IS DISTINCT FROM state.audited_labels_hash THEN labels END) WITH ORDINALITY e(entry, n)
    GROUP BY n / 10000;
END $$;
