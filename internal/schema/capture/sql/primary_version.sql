-- Values that descriptions carry only so that an audit can compare them (primary_audit.sql). Unlike deparsed text,
-- they need no lock on a user's table, and stay the same when another object is renamed.

CREATE OR REPLACE FUNCTION slipstream.hash_function(function_row pg_proc) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT slipstream.hash_text((to_jsonb(function_row) - '{proname,pronamespace,proowner,proacl,prosupport}'::text[])::text)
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

-- See columnStorage in audit.go.
CREATE OR REPLACE FUNCTION slipstream.describe_storage(table_oid oid, row_xmin xid, has_missing boolean, inheritance_count integer, acl aclitem[])
RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object('xmin', row_xmin::text::bigint, 'file', pg_relation_filenode(table_oid)::bigint,
        'otherFields', concat_ws(' ', has_missing, inheritance_count, hash_array(acl)))
$$;
