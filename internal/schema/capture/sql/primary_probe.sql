-- pgoutput shows no catalog write, and the WAL decoder can take one for part of a later command.
-- So a relay probes the catalogs before each heartbeat, and audits them if they have changed.

-- The planner evaluates an IMMUTABLE function, so a prepared statement returns another value only after it has been invalidated.
CREATE OR REPLACE FUNCTION slipstream.get_plan_id() RETURNS uuid LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN gen_random_uuid(); END';

-- Changes with each write to a permanent relation's rows in pg_class, pg_attribute and pg_index, and with all DDL on it. Those catalogs
-- are too large to hash. But PostgreSQL then invalidates every statement that has the relation's OID as a constant, and such a statement locks nothing.
-- Schema 99 is pg_toast.
CREATE OR REPLACE FUNCTION slipstream.probe_relations() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    previous text := current_setting('slipstream.relation_probe', true);
    base_age bigint := age('3'::xid);
    -- A transaction sends its invalidations just after it has become visible, and a new relation has none.
    class_hash numeric := (SELECT sum(hashtidextended(ctid, age(xmin) - base_age)) FROM pg_class
        WHERE relnamespace <> 99 AND relpersistence <> 't' AND xmin <> '1');
    plan_id uuid;
    oids oid[];
BEGIN
    IF previous <> '' THEN
        EXECUTE 'EXECUTE slipstream_relation_probe' INTO plan_id;
        IF previous = concat(plan_id, class_hash) THEN
            RETURN previous;
        END IF;
    END IF;
    IF EXISTS (SELECT FROM pg_prepared_statements WHERE name = 'slipstream_relation_probe') THEN
        DEALLOCATE slipstream_relation_probe;
    END IF;
    oids := ARRAY(SELECT oid FROM pg_class WHERE relnamespace <> 99 AND relpersistence <> 't');
    EXECUTE format('PREPARE slipstream_relation_probe AS SELECT slipstream.get_plan_id() WHERE ARRAY[''%s'']::oid[] IS NOT NULL', array_to_string(oids, ''','''));
    EXECUTE 'EXECUTE slipstream_relation_probe' INTO plan_id;
    RETURN set_config('slipstream.relation_probe', concat(plan_id, class_hash), false);
EXCEPTION WHEN invalid_sql_statement_name THEN -- A failed call has deallocated the statement, and its rollback has restored the setting.
    PERFORM set_config('slipstream.relation_probe', '', false);
    RETURN slipstream.probe_relations();
END $$;

DROP FUNCTION IF EXISTS slipstream.probe_class_versions();

-- The probed rows of pg_class. Only those with has_version count as changed by a write that keeps their content.
CREATE OR REPLACE FUNCTION slipstream.list_class_rows()
RETURNS TABLE (oid oid, file oid, row_id tid, writer xid, has_version boolean, row_hash bigint) LANGUAGE sql STABLE AS $$
    SELECT oid, relfilenode, ctid, xmin, relkind NOT IN ('i', 'I', 't') AND xmin <> '1',
        hash_record_extended(ROW(oid, relname, relnamespace, relowner, relkind, relpersistence, relrowsecurity, relforcerowsecurity,
            relreplident, relispartition, relacl::text COLLATE "C", reloptions::text COLLATE "C", relpartbound::text COLLATE "C",
            CASE relkind WHEN 'm' THEN (ctid, xmin)::text COLLATE "C" END), 0)
    FROM pg_class WHERE relnamespace <> 99 AND relpersistence <> 't'
$$;

-- Compares pg_class with this session's previous call, on one snapshot. has_new_version is set if a row has a new version but no new file:
-- the write can have undone another. The setting slipstream.file_writers gets the last writers of the published tables with a new file.
CREATE OR REPLACE FUNCTION slipstream.probe_class_rows(OUT content_hash numeric, OUT has_new_version boolean) LANGUAGE plpgsql AS $$
DECLARE
    previous_files oid[] := nullif(current_setting('slipstream.relation_files', true), '');
    previous_versions bigint[] := nullif(current_setting('slipstream.relation_versions', true), '');
    base_age bigint := age('3'::xid);
    oids oid[];
    files oid[];
    versions bigint[];
    writers xid[];
BEGIN
    SELECT sum(row_hash), array_agg(oid) FILTER (WHERE has_version), array_agg(file) FILTER (WHERE has_version),
        array_agg(hashtidextended(row_id, age(writer) - base_age)) FILTER (WHERE has_version), array_agg(writer) FILTER (WHERE has_version)
    INTO content_hash, oids, files, versions, writers FROM slipstream.list_class_rows();
    WITH written AS (
        SELECT * FROM unnest(oids, files, versions, writers) r(oid, file, version, writer)
        WHERE previous_versions IS NOT NULL AND version IN (SELECT unnest(versions) EXCEPT SELECT unnest(previous_versions)) IS TRUE)
    SELECT EXISTS (SELECT file FROM written INTERSECT SELECT unnest(previous_files)),
        ARRAY(SELECT DISTINCT writer FROM written w, LATERAL (SELECT FROM pg_publication_rel WHERE prrelid = w.oid LIMIT 1) p)
    INTO has_new_version, writers;
    PERFORM set_config('slipstream.relation_files', files::text, false), set_config('slipstream.relation_versions', versions::text, false),
        set_config('slipstream.file_writers', writers::text, true);
END $$;

-- probe_relations without the changes that alter no description, such as those of TRUNCATE, VACUUM and ANALYZE.
-- So only its content counts for a pg_class row with a new file, unless that is a refreshed materialized view.
-- It hashes the relations' parts only if pg_class is unchanged, so the first such change after DDL still counts.
CREATE OR REPLACE FUNCTION slipstream.probe_relation_rows() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    previous jsonb := nullif(current_setting('slipstream.relation_rows', true), '');
    plan_version text := slipstream.probe_relations();
    base_age bigint := age('3'::xid);
    version text := plan_version;
    class_hash numeric;
    parts_hash numeric;
    has_new_version boolean;
BEGIN
    IF previous ->> 'planVersion' = plan_version THEN
        RETURN previous ->> 'version';
    END IF;
    SELECT * INTO class_hash, has_new_version FROM slipstream.probe_class_rows();
    IF NOT has_new_version AND previous -> 'classHash' = to_jsonb(class_hash) THEN
        SELECT sum(hashtidextended(part.ctid, age(part.xmin) - base_age)) INTO parts_hash FROM pg_class c, LATERAL (
            SELECT ctid, xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 UNION ALL SELECT ctid, xmin FROM pg_index WHERE indrelid = c.oid
            UNION ALL SELECT ctid, xmin FROM pg_constraint WHERE conrelid = c.oid
            UNION ALL SELECT ctid, xmin FROM pg_trigger WHERE relhastriggers AND tgrelid = c.oid OFFSET 0) part
        WHERE relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't' AND part.xmin <> '1';
        IF previous -> 'partsHash' = to_jsonb(parts_hash) THEN
            version := previous ->> 'version';
        END IF;
    END IF;
    PERFORM set_config('slipstream.relation_rows',
        jsonb_build_object('planVersion', plan_version, 'classHash', class_hash, 'partsHash', parts_hash, 'version', version)::text, false);
    RETURN version;
END $$;

-- See ProbeCatalogs in poll.go. An xid has no cheap cast to a number, so it hashes the distance from transaction 3.
CREATE OR REPLACE FUNCTION slipstream.probe_catalogs() RETURNS text LANGUAGE plpgsql /* fixed settings */ SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    base_age bigint := age('3'::xid);
    temporary_schemas oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp_'));
BEGIN
    RETURN concat_ws(' ', slipstream.probe_relation_rows(), slipstream.probe_managed_tables(), (SELECT sum(hashtidextended(ctid, age(xmin) - base_age)) FROM (
        WITH temporary_table AS (SELECT oid FROM pg_class WHERE relpersistence = 't')
        SELECT ctid, xmin FROM pg_proc WHERE pronamespace <> ALL (temporary_schemas)
        UNION ALL SELECT ctid, xmin FROM pg_type WHERE typtype IN ('e', 'd', 'r')
        UNION ALL SELECT ctid, xmin FROM pg_constraint WHERE contypid >= 16384
        UNION ALL SELECT ctid, xmin FROM pg_operator WHERE oid >= 16384 UNION ALL SELECT ctid, xmin FROM pg_collation WHERE oid >= 16384
        UNION ALL SELECT ctid, xmin FROM pg_attrdef WHERE adrelid NOT IN (TABLE temporary_table)
        UNION ALL SELECT ctid, xmin FROM pg_description WHERE objoid >= 16384 AND classoid = 'pg_class'::regclass AND objsubid >= 0 AND objoid NOT IN (TABLE temporary_table)
        UNION ALL SELECT ctid, xmin FROM pg_aggregate WHERE aggfnoid >= 16384
        UNION ALL SELECT ctid, xmin FROM pg_rewrite WHERE ev_class NOT IN (TABLE temporary_table)
        UNION ALL SELECT ctid, xmin FROM pg_sequence WHERE seqrelid NOT IN (TABLE temporary_table)
        UNION ALL SELECT ctid, xmin FROM pg_inherits WHERE inhrelid NOT IN (TABLE temporary_table)
        UNION ALL SELECT ctid, xmin FROM pg_policy WHERE polrelid NOT IN (TABLE temporary_table)
        UNION ALL SELECT ctid, xmin FROM pg_namespace UNION ALL SELECT ctid, xmin FROM pg_publication_rel UNION ALL SELECT ctid, xmin FROM pg_enum
        UNION ALL SELECT ctid, xmin FROM pg_extension UNION ALL SELECT ctid, xmin FROM pg_cast UNION ALL SELECT ctid, xmin FROM pg_ts_dict
        UNION ALL SELECT ctid, xmin FROM pg_ts_config UNION ALL SELECT ctid, xmin FROM pg_ts_config_map) r WHERE xmin <> '1'));
END $$;

-- Changes with each write of a published table's pg_class row. It is NULL unless pg_class has the content of this session's latest probe_catalogs.
CREATE OR REPLACE FUNCTION slipstream.probe_published_class_rows() RETURNS numeric LANGUAGE plpgsql STABLE /* fixed settings */
SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
    RETURN (SELECT sum(hashtextextended((row_id, writer)::text COLLATE "C", 0)) FILTER (WHERE oid IN (SELECT prrelid FROM pg_publication_rel))
        FROM slipstream.list_class_rows()
        HAVING to_jsonb(sum(row_hash)) = nullif(current_setting('slipstream.relation_rows', true), '')::jsonb -> 'classHash');
END $$;

-- Makes this transaction a commit in every relay's log. Its entry names no marked transaction, so it has no effect on a replica.
CREATE OR REPLACE FUNCTION slipstream.emit_file_check() RETURNS xid LANGUAGE plpgsql SECURITY DEFINER /* fixed settings */ AS $$
BEGIN
    PERFORM slipstream.emit_payload(pg_current_snapshot(), ARRAY[
        slipstream.make_entry('event', 'captured', pg_current_xact_id()::xid::text::oid, 0, 0::oid, '{"scope": "files"}')]);
    RETURN pg_current_xact_id()::xid;
END $$;
