-- The multirange type and the constructors of a range type. See rangeparts.go.

-- The fields of a range's description that name its parts.
CREATE OR REPLACE FUNCTION slipstream.describe_range_parts(range_oid oid, own_only boolean) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT coalesce(jsonb_object_agg(field, jsonb_build_object('name', part_name, 'schema', schema_oid::bigint)), '{}')
    FROM slipstream.list_range_parts(range_oid) WHERE NOT own_only OR slipstream.is_own(row_xmin)
$$;

-- Describes those of the objects that are such parts.
CREATE OR REPLACE FUNCTION slipstream.capture_range_parts(oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    types oid[] := oids || ARRAY(SELECT prorettype FROM pg_proc WHERE oid = ANY (oids));
BEGIN
    RETURN QUERY SELECT slipstream.make_entry('patch', 'type', rngtypid, 0, 0::oid, parts)
    FROM pg_range, slipstream.describe_range_parts(rngtypid, true) parts
    WHERE rngtypid >= 16384 AND ARRAY[rngtypid, rngmultitypid] && types AND parts <> '{}';
END $$;
