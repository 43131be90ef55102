-- The primary's tables, and the helpers of the other scripts. Functions without their own
-- settings run only below one that has the fixed settings.

-- Only its owner may execute this function, so a constraint that calls it keeps even members of
-- pg_write_all_data from forging a schema change.
CREATE OR REPLACE FUNCTION slipstream.require_capture_role() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';

CREATE TABLE IF NOT EXISTS slipstream.heartbeat (relay text PRIMARY KEY, nonce uuid NOT NULL);
CREATE TABLE IF NOT EXISTS slipstream.watermark (relay text PRIMARY KEY, id uuid NOT NULL DEFAULT gen_random_uuid(), counter bigint NOT NULL DEFAULT 0);

CREATE TABLE IF NOT EXISTS slipstream.schema_change (
    id bigint PRIMARY KEY CHECK (slipstream.require_capture_role()),
    definition text
);

-- Tables whose publication a command has left to a relay. It has no key, so inserts never wait.
CREATE TABLE IF NOT EXISTS slipstream.deferred_table (oid oid NOT NULL CHECK (slipstream.require_capture_role()));

-- What capture_access and audit_catalogs last sent.
CREATE TABLE IF NOT EXISTS slipstream.capture_state (
    access_hash text CHECK (slipstream.require_capture_role()),
    ownership_hash numeric,
    oldest_xid xid8,
    captured_at timestamptz
);

-- Unlike convert_to, it accepts bytes that are invalid in the database's encoding.
CREATE OR REPLACE FUNCTION slipstream.get_text_bytes(content text) RETURNS bytea LANGUAGE plpgsql STABLE SET client_encoding = 'SQL_ASCII'
AS 'BEGIN RETURN textsend(content); END';

-- PostgreSQL does not check the bytes of configuration files, connection options and shared catalogs.
CREATE OR REPLACE FUNCTION slipstream.is_valid_text(content text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM convert_to(content, getdatabaseencoding());
    RETURN true;
EXCEPTION WHEN character_not_in_repertoire THEN
    RETURN false;
END $$;

-- Replaces each invalid sequence of non-ASCII bytes in a JSON text, as invalidtext.go describes.
CREATE OR REPLACE FUNCTION slipstream.escape_invalid_bytes(content text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    parts text[] := '{}';
    part bytea;
BEGIN
    IF slipstream.is_valid_text(content) THEN
        RETURN content;
    END IF;
    -- JSON has no raw control character, so chr(1) can separate the parts.
    FOR part IN SELECT decode(string_to_table(regexp_replace(replace(encode(slipstream.get_text_bytes(content), 'escape'), '\\', '\134'),
        '(?:\\[23]\d\d)+', chr(1) || '\&' || chr(1), 'g'), chr(1)), 'escape')
    LOOP
        BEGIN
            parts := parts || convert_from(part, getdatabaseencoding());
        EXCEPTION WHEN character_not_in_repertoire THEN
            parts := parts || ('\u001a[' || encode(part, 'hex') || ']');
        END;
    END LOOP;
    RETURN array_to_string(parts, '');
END $$;

CREATE OR REPLACE FUNCTION slipstream.hash_text(content text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT left(encode(sha256(slipstream.get_text_bytes(content)), 'hex'), 32)
$$;

-- The end of a subtransaction visits each relation and file that its transaction has created, so this begins one only if the ID can be unassigned.
CREATE OR REPLACE FUNCTION slipstream.get_xid_status(short_xid xid) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    base constant bigint := pg_snapshot_xmax(pg_current_snapshot())::text::bigint;
    full_xid constant bigint := base + ((short_xid::text::bigint - base + 2147483648) & 4294967295) - 2147483648;
BEGIN
    IF full_xid BETWEEN 0 AND greatest(base - 1, pg_current_xact_id_if_assigned()::text::bigint) THEN
        RETURN pg_xact_status(full_xid::text::xid8);
    END IF;
    BEGIN
        RETURN pg_xact_status(full_xid::text::xid8);
    EXCEPTION WHEN invalid_parameter_value THEN
        RETURN NULL; -- A frozen row's xmin, or a multixact, can look like a future transaction.
    END;
END $$;

-- Whether this transaction wrote a visible row: no other running transaction's rows are visible.
CREATE OR REPLACE FUNCTION slipstream.is_own(row_xmin xid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN row_xmin = pg_current_xact_id_if_assigned()::xid THEN true WHEN age(row_xmin) BETWEEN -134217728 AND 0
        THEN slipstream.get_xid_status(row_xmin) IS NOT DISTINCT FROM 'in progress' ELSE false END
$$;

-- Whether a transaction that committed after the snapshot updated or deleted a visible row.
CREATE OR REPLACE FUNCTION slipstream.is_superseded(row_xmax xid) RETURNS boolean LANGUAGE sql AS $$
    SELECT CASE WHEN row_xmax = '0' THEN false
        WHEN age(row_xmax) > age(pg_snapshot_xmin(pg_current_snapshot())::xid) THEN false
        ELSE slipstream.get_xid_status(row_xmax) IS NOT DISTINCT FROM 'committed' END
$$;

CREATE OR REPLACE FUNCTION slipstream.is_user_schema(schema_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT (schema_oid = 2200 OR schema_oid >= 16384)
       AND schema_oid::regnamespace::text !~ '^(pg_temp_|pg_toast|(slipstream|information_schema)$)'
$$;

-- Whether a user has created an object other than a relation in a schema that is replicated, or in pg_catalog.
CREATE OR REPLACE FUNCTION slipstream.is_user_object(object_oid oid, schema_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT slipstream.is_user_schema(schema_oid) OR schema_oid = 11 AND object_oid >= 16384
$$;

CREATE OR REPLACE FUNCTION slipstream.is_extension_member(catalog regclass, object_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = object_oid AND deptype = 'e');
END $$;

-- The class of a description, for each catalog whose objects are described.
CREATE OR REPLACE FUNCTION slipstream.get_class(catalog oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE catalog WHEN 'pg_class'::regclass THEN 'relation' WHEN 'pg_type'::regclass THEN 'type'
        WHEN 'pg_proc'::regclass THEN 'function' WHEN 'pg_namespace'::regclass THEN 'schema'
        WHEN 'pg_extension'::regclass THEN 'extension' WHEN 'pg_policy'::regclass THEN 'policy'
        WHEN 'pg_operator'::regclass THEN 'operator' WHEN 'pg_collation'::regclass THEN 'collation'
        WHEN 'pg_ts_dict'::regclass THEN 'dictionary' WHEN 'pg_ts_config'::regclass THEN 'configuration'
        WHEN 'pg_cast'::regclass THEN 'cast' WHEN 'pg_constraint'::regclass THEN 'check'
        WHEN 'pg_statistic_ext'::regclass THEN 'statistics' WHEN 'pg_opclass'::regclass THEN 'opclass' END
$$;

-- One entry of a payload. See the entry type in payload.go for the modes.
CREATE OR REPLACE FUNCTION slipstream.make_entry(mode text, class text, object_oid oid, sub bigint, parent oid, definition jsonb)
RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('mode', mode, 'class', class, 'oid', object_oid::bigint, 'sub', sub,
        'parent', parent::bigint, 'definition', definition)
$$;

-- Puts a payload into the WAL. The snapshot is one taken before the entries were read.
CREATE OR REPLACE FUNCTION slipstream.emit_payload(snapshot pg_snapshot, entries jsonb[], failure text DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off SET enable_tidscan = on AS $$
DECLARE
    inserted tid;
BEGIN
    IF cardinality(entries) > 0 OR failure IS NOT NULL THEN
        -- With one id for a transaction, the key's check would visit all its earlier payloads.
        INSERT INTO slipstream.schema_change (id, definition)
        VALUES (pg_current_xact_id()::text::bigint # (pg_stat_get_xact_tuples_inserted('slipstream.schema_change'::regclass) << 40),
            slipstream.escape_invalid_bytes(jsonb_build_object('version', 1, 'xid', pg_current_xact_id()::text,
            'snapshot', snapshot::text, 'entries', entries, 'failure', failure)::text))
        RETURNING ctid INTO inserted;
        -- A scan by ctid takes no predicate lock that could fail a serializable transaction. The settings force it on a small table.
        DELETE FROM slipstream.schema_change WHERE ctid = inserted;
    END IF;
END $$;
