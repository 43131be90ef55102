-- Values that descriptions carry only so that an audit can compare them (primary_audit.sql). Unlike deparsed text,
-- they need no lock on a user's table, and stay the same when another object is renamed.

CREATE OR REPLACE FUNCTION slipstream.hash_function(function_row pg_proc) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN slipstream.is_oversized(concat(function_row.prosrc, function_row.proconfig), concat(function_row.prosqlbody, function_row.proargdefaults)) THEN 'oversized'
        ELSE slipstream.hash_text((to_jsonb(function_row) - '{proname,pronamespace,proowner,proacl,prosupport}'::text[])::text) END
$$;

-- Empty unless function_oid is an aggregate. It hashes OIDs, because the text of a regproc changes with a rename.
CREATE OR REPLACE FUNCTION slipstream.describe_aggregate_version(function_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN coalesce((SELECT jsonb_build_object('aggregateVersion', slipstream.hash_text(ROW(
            ARRAY[aggtransfn, aggfinalfn, aggcombinefn, aggserialfn, aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[],
            aggfinalextra, aggmfinalextra, aggfinalmodify, aggmfinalmodify, aggsortop, aggtranstype, aggmtranstype, agginitval, aggminitval)::text))
        FROM pg_aggregate WHERE aggfnoid = function_oid), '{}');
END $$;

CREATE OR REPLACE FUNCTION slipstream.hash_mappings(configuration_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT slipstream.hash_text(ARRAY(SELECT m FROM pg_ts_config_map m WHERE mapcfg = configuration_oid ORDER BY maptokentype, mapseqno)::text)
$$;

CREATE OR REPLACE FUNCTION slipstream.hash_bound(partition_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT slipstream.hash_text(relpartbound) FROM pg_class WHERE oid = partition_oid
$$;

CREATE OR REPLACE FUNCTION slipstream.hash_default(tree pg_node_tree) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT hashtextextended(tree::text COLLATE "C", 0)::text
$$;

-- See description.ColumnStorage. Above READ COMMITTED, the snapshot of add_earlier_version can see two versions of a row.
CREATE OR REPLACE FUNCTION slipstream.describe_column_storage(table_oid oid, column_number integer) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('xmin', xmin::text::bigint, 'address', ctid::text, 'file', pg_relation_filenode(attrelid)::bigint,
            'otherFields', concat_ws(' ', atthasmissing, attinhcount, hash_array(attacl)),
            'options', hashtext(concat_ws(' ', attstattarget, attstorage, attcompression, attoptions, attnotnull, atthasdef, attidentity) COLLATE "C"),
            'toast', (SELECT max(reltoastrelid::bigint) FROM pg_class WHERE oid = attrelid),
            'default', (SELECT max(oid::bigint) FROM pg_attrdef WHERE atthasdef AND adrelid = attrelid AND adnum = attnum))
        FROM pg_attribute WHERE attrelid = table_oid AND attnum = column_number ORDER BY slipstream.is_own(xmin) DESC LIMIT 1);
END $$;

-- The fields IsRebuilt and PrecedesRewrite of description.ColumnStorage. If no audit has seen a conversion, then no audit has seen
-- a later writer of its rows either.
CREATE OR REPLACE FUNCTION slipstream.describe_rewrite(table_oid oid, column_xmin xid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    maximum_age integer := (SELECT max(age(audited_xid::xid)) FROM slipstream.capture_state);
BEGIN
    IF age(column_xmin) > maximum_age THEN
        RETURN '{"isRebuilt": false}';
    END IF;
    RETURN (SELECT jsonb_build_object('isRebuilt', bool_and(age(xmin) <= maximum_age), 'precedesRewrite', (
            SELECT bool_and(slot_type = 'physical') IS NOT TRUE FROM pg_replication_slots
            WHERE starts_with(slot_name, 'slipstream_') AND NOT temporary AND coalesce(database = current_database(), true)))
        FROM pg_class WHERE oid = ANY (table_oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = table_oid)));
END $$;

-- Adds a description.EarlierVersion to an entry. The caller's snapshot is that of the start of the command.
CREATE OR REPLACE FUNCTION slipstream.add_earlier_version(entry jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    table_oid oid := entry ->> 'oid';
    earlier jsonb;
    row_xmax xid;
BEGIN
    IF entry ->> 'class' = 'column' THEN
        SELECT slipstream.describe_column_storage(attrelid, attnum) || slipstream.describe_rewrite(attrelid, xmin), xmax
        INTO earlier, row_xmax FROM pg_attribute WHERE attrelid = table_oid AND attnum = (entry -> 'sub')::integer ORDER BY slipstream.is_own(xmin) DESC;
    ELSIF entry ->> 'class' = 'relation' THEN
        SELECT jsonb_build_object('xmin', xmin::text::bigint), xmax INTO earlier, row_xmax
        FROM pg_class WHERE oid = table_oid AND relkind = 'm' ORDER BY slipstream.is_own(xmin) DESC;
    END IF;
    IF earlier IS NULL THEN
        RETURN entry;
    ELSIF slipstream.get_xid_status(nullif(row_xmax, '0')) IS DISTINCT FROM 'committed' THEN
        RETURN entry || jsonb_build_object('earlier', earlier);
    ELSIF earlier -> 'isRebuilt' = 'false' AND pg_relation_filenode(table_oid) IN (SELECT relfilenode FROM pg_class WHERE oid = table_oid) THEN
        RETURN entry;
    END IF;
    RETURN entry || jsonb_build_object('earlier', earlier || '{"isRewrittenSince": true}');
END $$;

-- An audit of the columns of partitions that are being detached. That writes their rows, which without this would look like a conversion
-- if the table has had a new file since their description. add_earlier_versions completes it.
CREATE OR REPLACE FUNCTION slipstream.describe_detached_columns(tables oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT slipstream.make_entry('event', 'audit', 0::oid, 0, 0::oid, jsonb_build_object('isDetach', true, 'entries', jsonb_agg(
        slipstream.make_entry('observe', 'column', attrelid, attnum, attrelid, jsonb_build_object('compared', '{}'::jsonb,
            'copied', jsonb_build_object('storage', slipstream.describe_column_storage(attrelid, attnum)))))))
    FROM pg_attribute WHERE attrelid = ANY (tables) AND attnum > 0 AND NOT attisdropped HAVING count(*) > 0;
END $$;

CREATE OR REPLACE FUNCTION slipstream.add_earlier_versions(audit jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_set(audit, '{definition,entries}', (SELECT jsonb_agg(slipstream.add_earlier_version(entry)) FROM jsonb_array_elements(audit #> '{definition,entries}') entry));
END $$;

-- At least the tables that the present command has detached from one of the relations. PostgreSQL reports only the parent.
CREATE OR REPLACE FUNCTION slipstream.list_detached_tables(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_command bigint := slipstream.get_first_command();
BEGIN
    IF pg_stat_get_xact_tuples_deleted('pg_inherits'::regclass) = 0 AND current_setting('track_counts')::boolean OR slipstream.filter_relations(relations, 'p') = '{}' THEN
        RETURN '{}';
    END IF;
    RETURN slipstream.filter_relations(ARRAY(SELECT oid FROM pg_class c
        WHERE oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')) AND oid <> ALL (relations)
          AND CASE WHEN relkind = 'r' AND NOT relispartition AND slipstream.is_own_since(xmin, xmax, cmin, first_command) THEN EXISTS (
            SELECT FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND slipstream.is_own_since(a.xmin, a.xmax, a.cmin, first_command)) END), 'r');
END $$;
