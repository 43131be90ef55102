-- An extension can create relations without an event trigger, and alter those that it manages. An audit then describes them.

CREATE OR REPLACE FUNCTION slipstream.list_managed_relations(oid[]) RETURNS TABLE (oid oid, extension_name text) LANGUAGE plpgsql STABLE ROWS 1 AS $$
#variable_conflict use_column
BEGIN
    IF EXISTS (SELECT FROM pg_am WHERE amtype = 't' AND oid <> 2) OR EXISTS (/* hooking extensions */) THEN
        RETURN QUERY /* managed tables query */;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.is_convertible_table(table_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_extension WHERE extname = 'timescaledb') THEN
        RETURN false;
    END IF;
    RETURN (SELECT /* convertible table condition */ FROM pg_class c WHERE c.oid = table_oid);
END $$;

-- The published tables that an extension has taken over, which can write no system catalog. TimescaleDB takes none, and has many tables to read.
CREATE OR REPLACE FUNCTION slipstream.probe_managed_tables() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM (/* hooking extensions */) e WHERE extname <> 'timescaledb') THEN
        RETURN '{}';
    END IF;
    RETURN ARRAY(SELECT oid FROM slipstream.list_managed_relations(
        ARRAY(SELECT prrelid FROM pg_publication_rel WHERE prpubid = ANY (/* publication oids */))) ORDER BY oid);
END $$;

-- Whether an audit has seen the relation, or none has run. Otherwise replicas can lack it, so a relay must not publish it by itself.
CREATE OR REPLACE FUNCTION slipstream.is_audited(relation_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT first_audit_xid IS NULL OR age(c.xmin) NOT BETWEEN -134217728 AND age(audited_xid::xid)
            OR audited_hashes -> 'xids' ? c.xmin::text
        FROM pg_class c, slipstream.capture_state WHERE c.oid = relation_oid);
END $$;

-- The entries that create or update a relation, except its indexes, which its publication describes. It keeps no lock.
-- It returns NULL if another transaction's lock or drop prevents deparsing, which an ordinary default does not need.
CREATE OR REPLACE FUNCTION slipstream.describe_unreported_relation(relation_oid oid) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    entries jsonb[];
BEGIN
    PERFORM set_config('slipstream.is_deparsing_unlocked', 'on', true);
    entries := ARRAY(SELECT entry || '{"mode": "observe"}' FROM (
            SELECT slipstream.describe_relations(ARRAY[relation_oid], false)
            UNION ALL SELECT slipstream.describe_replication(ARRAY[relation_oid])
            UNION ALL SELECT slipstream.describe_objects('policy', ARRAY(SELECT oid FROM pg_policy WHERE polrelid = relation_oid), false)) e(entry)
        UNION ALL SELECT slipstream.make_entry('drop', 'column', attrelid, attnum, 0::oid, '{}')
        FROM pg_attribute WHERE attrelid = relation_oid AND attisdropped);
    RAISE SQLSTATE 'SS001'; -- Rolling back releases the locks and the setting.
EXCEPTION WHEN SQLSTATE 'SS001' THEN
    RETURN entries;
WHEN lock_not_available OR deadlock_detected OR internal_error OR undefined_table OR undefined_object THEN
    RETURN NULL;
END $$;

-- describe_unreported_relation for any class of describe_objects too.
CREATE OR REPLACE FUNCTION slipstream.describe_unreported_object(class text, object_oid oid) RETURNS jsonb[]
LANGUAGE plpgsql STABLE SET lock_timeout = '1ms' AS $$
DECLARE
    entries jsonb[];
BEGIN
    IF class = 'relation' THEN
        RETURN slipstream.describe_unreported_relation(object_oid);
    END IF;
    entries := ARRAY(SELECT entry || '{"mode": "observe"}' FROM slipstream.describe_objects(class, ARRAY[object_oid], false) entry);
    RAISE SQLSTATE 'SS001';
EXCEPTION WHEN SQLSTATE 'SS001' THEN
    RETURN entries;
WHEN lock_not_available OR deadlock_detected OR internal_error OR undefined_table OR undefined_object OR undefined_function THEN
    RETURN NULL;
END $$;

-- Puts entries before the results of describe_recent_rows, for the relations that replicas may lack or have in an outdated form.
-- See auditedRow in audit.go. A published table was described, unless an extension has begun to manage it since.
CREATE OR REPLACE FUNCTION slipstream.add_unreported_relations(recent_rows jsonb[], maximum_age integer) RETURNS jsonb[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
    written oid[] := slipstream.filter_relations(ARRAY(
        SELECT (entry ->> CASE entry ->> 'class' WHEN 'policy' THEN 'parent' ELSE 'oid' END)::oid FROM unnest(recent_rows) entry
        WHERE entry ->> 'class' IN ('relation', 'column', 'link', 'policy')), 'rpvmfS');
    managed oid[] := ARRAY(SELECT oid FROM slipstream.list_managed_relations(ARRAY(
        SELECT unnest(written) UNION SELECT prrelid FROM pg_publication_rel WHERE prpubid = ANY (/* publication oids */))));
BEGIN
    RETURN ARRAY( -- A new relation can come with its schema.
        SELECT jsonb_set(entry, '{definition,creation}', jsonb_build_array(creation || '{"mode": "observe"}')) FROM unnest(recent_rows) entry,
            slipstream.describe_objects('schema', ARRAY[(entry ->> 'oid')::oid], false) creation
        WHERE entry ->> 'class' = 'schema'
    ) || ARRAY( -- Nothing shows whether a command has described these. The limit bounds that repeated work after ordinary DDL.
        SELECT jsonb_set(entry, '{definition,creation}', to_jsonb(creation))
        FROM (SELECT entry FROM unnest(recent_rows) entry WHERE entry #> '{definition,isRequired}' = 'true' AND entry #> '{definition,compared}' ? 'name'
                AND (entry ->> 'class' IN ('function', 'type') OR entry ->> 'class' = 'relation' AND entry #>> '{definition,compared,kind}' IN ('v', 'c'))
                AND (entry ->> 'oid')::oid <> ALL (managed) LIMIT 100) e,
            slipstream.describe_unreported_object(entry ->> 'class', (entry ->> 'oid')::oid) creation
        WHERE creation <> '{}'
    ) || ARRAY(
        SELECT slipstream.make_entry('observe', 'relation', oid, 0, 0::oid, jsonb_build_object('isRequired', true, 'isManaged', is_managed,
            -- A store skips an entry whose compared fields all match, unless it has none.
            'compared', CASE WHEN is_managed THEN '{}' ELSE jsonb_build_object('kind', relkind) END, 'creation', creation))
        FROM (SELECT oid, relkind, is_managed FROM pg_class c, LATERAL (SELECT oid = ANY (managed)) m(is_managed)
            WHERE oid = ANY (written || managed) AND (is_managed OR CASE
                WHEN NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1 AND age(xmin) <= maximum_age OFFSET 0) THEN false
                WHEN relkind = 'm' AND relreplident <> 'd' OR slipstream.is_published_in_snapshot(oid) THEN false
                ELSE NOT slipstream.is_extension_member('pg_class', oid) END) ORDER BY oid OFFSET 0) r,
            slipstream.describe_unreported_relation(oid) creation
        WHERE creation IS NOT NULL
    ) || ARRAY(SELECT entry FROM unnest(recent_rows) entry WHERE entry ->> 'class' <> 'schema');
END $$;
