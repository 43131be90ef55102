-- An extension's functions, operators and casts, each with a digest of its definition. The primary and a store compare
-- these. A digest has no OID and no schema name, so it is the same on both, also after the extension has moved.
-- With has_required_schemas it has those of the required extensions, like a digest of release 76adb19.
CREATE OR REPLACE FUNCTION slipstream.digest_extension_members(extension_oid oid, has_required_schemas boolean) RETURNS TABLE (catalog oid, member_oid oid, digest text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    qualifier_pattern text := (SELECT string_agg(regexp_replace(extnamespace::regnamespace::text || '.', '[][\\^$.|?*+(){}]', '\\\&', 'g'), '|') FROM pg_extension
        WHERE oid = extension_oid OR NOT has_required_schemas AND oid IN (
            SELECT refobjid FROM pg_depend WHERE classid = 'pg_extension'::regclass AND objid = extension_oid AND refclassid = classid));
BEGIN
    RETURN QUERY
    SELECT classid, objid, left(encode(sha256(convert_to(concat(definition, ARRAY(
        SELECT (SELECT typname FROM pg_type WHERE oid = type_oid) FROM unnest(types) type_oid)), getdatabaseencoding())), 'hex'), 16)
    FROM (SELECT * FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = extension_oid AND deptype = 'e' OFFSET 0) d, LATERAL (
        SELECT concat_ws(' | ', proname, prosrc, probin, CASE prosrc WHEN '' THEN regexp_replace(pg_get_function_sqlbody(oid), qualifier_pattern, '', 'g') END,
                    proisstrict, prosecdef),
                array_append(proargtypes::oid[], prorettype)
            FROM pg_proc WHERE classid = 'pg_proc'::regclass AND oid = objid
        UNION ALL SELECT oprname::text COLLATE "C", ARRAY[oprleft, oprright, oprresult] FROM pg_operator WHERE classid = 'pg_operator'::regclass AND oid = objid
        UNION ALL SELECT concat(castcontext, castmethod), ARRAY[castsource, casttarget] FROM pg_cast WHERE classid = 'pg_cast'::regclass AND oid = objid
    ) member(definition, types);
END $$;

CREATE OR REPLACE FUNCTION slipstream.digest_extension_members(extension_oid oid) RETURNS TABLE (catalog oid, member_oid oid, digest text) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT * FROM slipstream.digest_extension_members(extension_oid, false);
END $$;
