-- An extension's script is described as a whole, at the end of its CREATE EXTENSION or ALTER EXTENSION.

-- A value of memberSignature (extension_placeholder.go), or NULL for a member that no query can use.
CREATE OR REPLACE FUNCTION slipstream.describe_member_signature(catalog oid, member_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN CASE catalog
    WHEN 'pg_proc'::regclass THEN (SELECT slipstream.describe_name(proname, pronamespace, proowner) || jsonb_build_object(
            'class', 'function', 'kind', prokind, 'signature', oid::regprocedure::text,
            'parameters', '(' || pg_get_function_arguments(oid) || ')' || coalesce(' RETURNS ' || pg_get_function_result(oid), ''),
            'minimalParameters', (SELECT format('(%s) RETURNS text', string_agg(concat(CASE WHEN provariadic <> 0 AND number = pronargs THEN 'VARIADIC ' END,
                    type_oid::regtype, CASE WHEN number > pronargs - pronargdefaults THEN ' DEFAULT NULL' END), ', ' ORDER BY number))
                FROM unnest(proargtypes::oid[]) WITH ORDINALITY argument(type_oid, number)))
        FROM pg_proc WHERE oid = member_oid AND 'internal'::regtype <> ALL (proargtypes::oid[]))
    WHEN 'pg_operator'::regclass THEN (SELECT slipstream.describe_name(oprname, oprnamespace, oprowner) || jsonb_build_object(
            'class', 'operator', 'signature', oid::regoperator::text,
            'parameters', format('(%s) RETURNS %s', operands, oprresult::regtype), 'minimalParameters', format('(%s) RETURNS text', operands))
        FROM pg_operator, concat_ws(', ', nullif(oprleft, 0)::regtype, oprright::regtype) operands WHERE oid = member_oid)
    ELSE (SELECT jsonb_build_object('class', 'cast', 'name', format('%s AS %s', castsource::regtype, casttarget::regtype), 'context', castcontext,
            'type', slipstream.refer_to_type(castsource, -1), 'target', slipstream.refer_to_type(casttarget, -1))
        FROM pg_cast WHERE oid = member_oid) END;
END $$;

-- The fields of an extension's description that list its members. A composite type is described as its relation.
CREATE OR REPLACE FUNCTION slipstream.describe_extension_members(extension_oid oid) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('memberDigests', coalesce(jsonb_agg(digest ORDER BY digest), '[]'), 'memberSignatures', coalesce(jsonb_agg(
                signature || jsonb_build_object('oid', member_oid::bigint, 'digest', digest) ORDER BY member_oid) FILTER (WHERE signature IS NOT NULL), '[]'))
            FROM slipstream.digest_extension_members(extension_oid), slipstream.describe_member_signature(catalog, member_oid) signature)
        -- A store that lacks one of these has no placeholder for it.
        || jsonb_build_object('memberNames', ARRAY(
            SELECT name FROM (SELECT * FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = extension_oid AND deptype = 'e' OFFSET 0) d,
                LATERAL (SELECT typname FROM pg_type WHERE tableoid = classid AND oid = objid AND typcategory <> 'A'
                    UNION ALL SELECT collname FROM pg_collation WHERE tableoid = classid AND oid = objid
                    UNION ALL SELECT cfgname FROM pg_ts_config WHERE tableoid = classid AND oid = objid
                    UNION ALL SELECT dictname FROM pg_ts_dict WHERE tableoid = classid AND oid = objid) member(name) ORDER BY 1))
        || jsonb_build_object('memberTypes', /* member types */)
        || jsonb_build_object('memberOIDs', ARRAY(
            SELECT coalesce((SELECT nullif(typrelid, 0) FROM pg_type WHERE classid = 'pg_type'::regclass AND oid = objid), objid)::bigint
            FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = extension_oid AND deptype = 'e' ORDER BY 1));
END $$;

-- Whether a function outside pg_catalog can come from no script. A script records the membership and the other dependencies
-- in one command, and ALTER EXTENSION ADD does not. This is also true of some scripts' functions, as after pg_upgrade: a store adopts those.
CREATE OR REPLACE FUNCTION slipstream.may_be_user_function(function_oid oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- Update scripts replace C functions by the hundred, which records the other dependencies after the membership.
    RETURN EXISTS (SELECT FROM pg_proc WHERE oid = function_oid AND pronamespace <> 11 AND (prolang NOT IN (12, 13) OR prokind = 'a' OR (
            SELECT deptype = 'e' FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = function_oid ORDER BY age(xmin), cmin::text::bigint DESC LIMIT 1)))
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = function_oid
            GROUP BY xmin::text, cmin::text HAVING bool_or(deptype = 'e') AND bool_or(deptype = 'n'));
END $$;

CREATE OR REPLACE FUNCTION slipstream.may_release_member() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT slipstream.matches_query('extension', '\mEXTENSION\s+\S+\s+DROP\s')
$$;

-- The functions that an ALTER EXTENSION DROP can have removed from its extension. PostgreSQL reports only the extension, so this looks for their names.
CREATE OR REPLACE FUNCTION slipstream.describe_released_functions() RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    names name[] := ARRAY(SELECT unnest(ARRAY[parts[1], lower(parts[1] COLLATE "C")])
        FROM regexp_matches(CASE WHEN slipstream.may_release_member() THEN current_query() END, '\mEXTENSION\s+\S+\s+DROP\s+(?:FUNCTION|PROCEDURE|ROUTINE|AGGREGATE)\s+(?:[^\s(.]+\.)?"?(\w+)', 'gi') parts);
BEGIN
    RETURN QUERY SELECT entry || '{"mode": "observe"}' FROM slipstream.describe_objects('function', ARRAY(SELECT oid FROM pg_proc
        -- Deparsing would wait for the lock of a table that the body reads.
        WHERE proname = ANY (names) AND oid >= 16384 AND NOT slipstream.is_extension_member('pg_proc', oid) AND concat(prosqlbody) !~ ' :relid [1-9]'), false) entry;
END $$;

-- Likewise the casts and operators. Users have few of those, so this describes them all.
CREATE OR REPLACE FUNCTION slipstream.describe_released_casts_and_operators() RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF slipstream.matches_query('drop', '\mDROP\s+(CAST|OPERATOR)\M') THEN
        RETURN QUERY SELECT entry || '{"mode": "observe"}'
        FROM (SELECT tableoid, array_agg(oid) FROM (SELECT tableoid, oid FROM pg_cast UNION ALL SELECT tableoid, oid FROM pg_operator) o
            WHERE oid >= 16384 AND NOT slipstream.is_extension_member(tableoid, oid) GROUP BY tableoid) o(catalog, oids),
            slipstream.describe_objects(slipstream.get_class(catalog), oids, false) entry;
    END IF;
END $$;

-- The members of the extensions that the objects are or belong to. They can change without a write to pg_extension.
CREATE OR REPLACE FUNCTION slipstream.refresh_extension_members(catalogs oid[], oids oid[]) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT slipstream.make_entry('refresh', 'extension', extension_oid, 0, 0::oid, slipstream.describe_extension_members(extension_oid))
    FROM (SELECT DISTINCT CASE WHEN catalog = 'pg_extension'::regclass THEN o.oid
            ELSE (SELECT refobjid FROM pg_depend WHERE classid = catalog AND objid = o.oid AND deptype = 'e') END
        FROM unnest(catalogs, oids) o(catalog, oid)) e(extension_oid)
    WHERE extension_oid IS NOT NULL;
END $$;

-- The objects that a script can have changed. It also creates objects that cannot be members, such as policies, and can alter any other.
CREATE OR REPLACE FUNCTION slipstream.list_written_objects() RETURNS TABLE (catalog oid, object_oid oid)
LANGUAGE sql STABLE SET enable_seqscan = on AS $$
    WITH written(catalog, oid) AS (
        SELECT DISTINCT catalog, oid FROM (
            SELECT tableoid, oid, xmin FROM pg_class UNION ALL SELECT 'pg_class'::regclass::oid, attrelid, xmin FROM pg_attribute
            UNION ALL SELECT 'pg_class'::regclass::oid, indrelid, xmin FROM pg_index UNION ALL SELECT 'pg_class'::regclass::oid, ev_class, xmin FROM pg_rewrite
            UNION ALL SELECT tableoid, oid, xmin FROM pg_type UNION ALL SELECT 'pg_type'::regclass::oid, enumtypid, xmin FROM pg_enum
            UNION ALL SELECT tableoid, oid, xmin FROM pg_constraint WHERE contypid <> 0
            UNION ALL SELECT tableoid, oid, xmin FROM pg_policy UNION ALL SELECT tableoid, oid, xmin FROM pg_proc
            UNION ALL SELECT tableoid, oid, xmin FROM pg_namespace) o(catalog, oid, row_xmin)
        WHERE slipstream.is_own(row_xmin))
    SELECT * FROM written WHERE catalog <> 'pg_class'::regclass
    UNION ALL SELECT 'pg_class'::regclass::oid, unnest(slipstream.filter_locked_relations(slipstream.filter_relations(
        ARRAY(SELECT oid FROM written WHERE catalog = 'pg_class'::regclass), 'rpvmfSc'), NULL))
$$;

-- The published tables whose columns a command of a script has altered. Replicas learn the new layout only after the
-- script, so they could not apply the rows that it goes on to write. The tables are unpublished until then, and copied.
CREATE OR REPLACE FUNCTION slipstream.list_tables_altered_by_script() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    tables oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE in_extension AND classid = 'pg_class'::regclass);
BEGIN
    IF cardinality(tables) = 0 THEN
        RETURN NULL;
    END IF;
    RETURN ARRAY(SELECT t.oid FROM unnest(slipstream.expand_relations(tables, NULL)) t(oid)
        WHERE slipstream.is_published_in_snapshot(t.oid)
          AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND slipstream.is_own(xmin) OFFSET 0));
END $$;

-- The columns that this transaction has dropped from the relations.
CREATE OR REPLACE FUNCTION slipstream.describe_dropped_columns(relations oid[]) RETURNS SETOF jsonb LANGUAGE sql STABLE AS $$
    SELECT slipstream.make_entry('drop', 'column', attrelid, attnum, 0::oid, '{}')
    FROM pg_attribute WHERE attrelid = ANY (relations) AND attisdropped AND slipstream.is_own(xmin)
$$;
