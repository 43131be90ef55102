-- Privileges that the store writes directly to its catalogs.

CREATE OR REPLACE FUNCTION slipstream.make_acl_item(grantee oid, grantor oid, privileges text[]) RETURNS aclitem LANGUAGE sql STABLE AS $$
    SELECT format('%s=%s/%s', nullif(grantee, 0)::regrole, string_agg(substr(makeaclitem(0, grantor, privilege, false)::text, 2, 1), ''), grantor::regrole)::aclitem
    FROM unnest(privileges) privilege
$$;

-- Every access control list. The planner inlines this function, and so uses the catalogs' indexes for a caller's conditions.
CREATE OR REPLACE FUNCTION slipstream.list_acls()
RETURNS TABLE (class text, object_oid oid, sub integer, schema_oid oid, name name, detail text, owner_oid oid, acl aclitem[], default_acl aclitem[])
LANGUAGE sql STABLE AS $$
    SELECT 'database', oid, 0, 0::oid, datname, '', datdba, datacl, acldefault('d', datdba) FROM pg_database WHERE datname = current_database()
    UNION ALL SELECT 'schema', oid, 0, oid, nspname, '', nspowner, nspacl, acldefault('n', nspowner) FROM pg_namespace
    UNION ALL SELECT 'relation', oid, 0, relnamespace, relname, '', relowner, relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)
    FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
    UNION ALL SELECT 'column', c.oid, attnum::integer, relnamespace, relname, attname::text COLLATE "default", relowner, attacl, NULL
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    UNION ALL SELECT 'function', oid, 0, pronamespace, proname, oidvectortypes(proargtypes), proowner, proacl, acldefault('f', proowner) FROM pg_proc
    UNION ALL SELECT 'type', oid, 0, typnamespace, typname, '', typowner, typacl, acldefault('T', typowner) FROM pg_type
    UNION ALL SELECT 'language', oid, 0, 11::oid, lanname, '', lanowner, lanacl, acldefault('l', lanowner) FROM pg_language
$$;

-- Parameters have access control lists from version 15.
CREATE OR REPLACE FUNCTION slipstream.list_parameter_acls() RETURNS TABLE (object_oid oid, acl aclitem[]) LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
    IF to_regclass('pg_parameter_acl') IS NOT NULL THEN
        RETURN QUERY SELECT oid, paracl FROM pg_parameter_acl WHERE cardinality(paracl) > 0;
    END IF;
END $$;

CREATE OR REPLACE FUNCTION slipstream.write_acl(class text, object_oid oid, sub integer, acl aclitem[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF cardinality(acl) = 0 AND class <> 'column' THEN -- PostgreSQL rejects an array without dimensions, so this is an item without privileges.
        acl := ARRAY[slipstream.make_acl_item(10, 10, '{}')];
    END IF;
    CASE class
    WHEN 'type' THEN UPDATE pg_type SET typacl = acl WHERE oid = object_oid;
    WHEN 'parameter' THEN UPDATE pg_parameter_acl SET paracl = acl WHERE oid = object_oid;
    WHEN 'language' THEN UPDATE pg_language SET lanacl = acl WHERE oid = object_oid;
    WHEN 'database' THEN UPDATE pg_database SET datacl = acl WHERE oid = object_oid;
    WHEN 'schema' THEN UPDATE pg_namespace SET nspacl = acl WHERE oid = object_oid;
    WHEN 'relation' THEN UPDATE pg_class SET relacl = acl WHERE oid = object_oid;
    WHEN 'column' THEN UPDATE pg_attribute SET attacl = nullif(acl, '{}') WHERE attrelid = object_oid AND attnum = sub;
    WHEN 'function' THEN UPDATE pg_proc SET proacl = acl WHERE oid = object_oid;
    END CASE;
END $$;

DROP FUNCTION IF EXISTS slipstream.restore_builtin_privileges();

-- Undoes slipstream.set_builtin_privileges for all objects but those that have one of kept_names, and returns those.
CREATE OR REPLACE FUNCTION slipstream.restore_builtin_privileges(kept_names name[])
RETURNS TABLE (kept_class text, kept_schema text, kept_name name, kept_detail text) LANGUAGE plpgsql AS $$
DECLARE
    o record;
BEGIN
    FOR o IN SELECT original.*, schema_oid, name, detail, name IN (SELECT unnest(ARRAY[n, ('slipstream_builtin_' || n)::name]) FROM unnest(kept_names) n) AS is_kept
        FROM slipstream.original_acl original LEFT JOIN LATERAL (SELECT schema_oid, name, detail FROM slipstream.list_acls()
            WHERE (class, object_oid, sub) = (original.class, original.object_oid, original.sub) OFFSET 0) present ON true
    LOOP
        IF o.is_kept THEN
            kept_class := o.class; kept_schema := o.schema_oid::regnamespace; kept_name := o.name; kept_detail := o.detail;
            RETURN NEXT;
        ELSE
            PERFORM slipstream.write_acl(o.class, o.object_oid, o.sub, o.acl) WHERE o.class <> 'function' OR NOT slipstream.is_function_denied(o.object_oid);
            DELETE FROM slipstream.original_acl WHERE (class, object_oid, sub) = (o.class, o.object_oid, o.sub);
        END IF;
    END LOOP;
END $$;

-- Gives a built-in object the primary's privileges. Other than SELECT, no role gains one that the store had withheld from it:
-- such a function reads the replica's files or disturbs apply. The gateway's replacements, in their own range of OIDs, do neither.
-- If this version lacks a function's signature, all overloads get them.
CREATE OR REPLACE FUNCTION slipstream.set_builtin_privileges(target_class text, schema_name text, target_name name, target_detail text, roles text[], privileges text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    o record;
BEGIN
    FOR o IN SELECT * FROM (
        SELECT *, coalesce(acl, default_acl) AS own_acl, bool_or(detail = target_detail) OVER () AS has_match FROM slipstream.list_acls()
        WHERE class = target_class AND schema_oid = to_regnamespace(schema_name) AND name IN (target_name, ('slipstream_builtin_' || target_name)::name)) candidate
        WHERE (detail = target_detail OR class = 'function' AND NOT has_match)
          AND (class, object_oid, sub) NOT IN (SELECT class, object_oid, sub FROM slipstream.original_acl)
    LOOP
        INSERT INTO slipstream.original_acl VALUES (o.class, o.object_oid, o.sub, o.acl);
        PERFORM slipstream.write_acl(o.class, o.object_oid, o.sub,
            ARRAY(SELECT item FROM unnest(o.own_acl) item WHERE o.owner_oid IN (SELECT grantee FROM aclexplode(ARRAY[item]))) || ARRAY(
            SELECT slipstream.make_acl_item(role_oid, o.owner_oid, array_agg(privilege)) FROM (
                SELECT CASE role WHEN 'PUBLIC' THEN 0 ELSE role::regrole::oid END, privilege FROM unnest(roles, privileges) p(role, privilege)
                UNION SELECT 'slipstream_superusers'::regrole, CASE WHEN o.class IN ('language', 'type') THEN 'USAGE' ELSE 'EXECUTE' END) granted(role_oid, privilege)
            WHERE privilege = 'SELECT' OR o.class = 'function' AND o.object_oid BETWEEN 11000 AND 11999 OR EXISTS (SELECT FROM aclexplode(nullif(o.own_acl, '{}'))
                WHERE privilege_type = privilege AND (grantee IN (0, role_oid) OR grantee = 'pg_monitor'::regrole))
            GROUP BY role_oid ORDER BY role_oid));
    END LOOP;
END $$;

-- Restricts USAGE on the listed types to their roles, and lifts the earlier restrictions of all others. It writes only the rows that differ.
CREATE OR REPLACE FUNCTION slipstream.set_type_privileges(types jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM slipstream.write_acl('type', oid, 0, acl) FROM (
        SELECT t.oid, ARRAY(SELECT makeaclitem(role_oid, typowner, 'USAGE', false) FROM (
            SELECT CASE role WHEN 'PUBLIC' THEN 0 ELSE role::regrole::oid END FROM unnest(roles) role
            UNION SELECT 'slipstream_superusers'::regrole::oid) granted(role_oid) ORDER BY role_oid) AS acl
        FROM jsonb_to_recordset(types) listed(schema_name text, type_name name, roles text[]),
            LATERAL (SELECT oid, typowner FROM pg_type WHERE typname = type_name AND typnamespace = to_regnamespace(schema_name) OFFSET 0) t) expected
    FULL JOIN (SELECT oid, typacl FROM pg_type WHERE typacl IS NOT NULL AND typacl @> makeaclitem('slipstream_superusers'::regrole, typowner, 'USAGE', false)) actual USING (oid)
    WHERE acl IS DISTINCT FROM typacl;
END $$;

-- The row p of pg_proc as initdb has created it, if the store has replaced that function in place.
CREATE OR REPLACE FUNCTION slipstream.get_original_function(p pg_proc) RETURNS pg_proc LANGUAGE plpgsql STABLE AS $$
DECLARE
    symbol text := CASE p.proname WHEN 'pg_is_in_recovery' THEN p.proname::text WHEN 'pg_last_wal_replay_lsn' THEN p.proname::text
        WHEN 'current_setting' THEN 'show_config_by_name' || repeat('_missing_ok', p.pronargs - 1)
        WHEN 'set_config' THEN 'set_config_by_name'
        WHEN 'pg_get_constraintdef' THEN p.proname || repeat('_ext', p.pronargs - 1)
        WHEN 'age' THEN CASE oidvectortypes(p.proargtypes) WHEN 'xid' THEN 'xid_age' END
        WHEN 'row_security_active' THEN concat(p.proname, CASE oidvectortypes(p.proargtypes) WHEN 'text' THEN '_name' END)
        WHEN 'pg_has_role' THEN 'pg_has_role_' || replace(replace(replace(oidvectortypes(p.proargtypes), ', text', ''), 'oid', 'id'), ', ', '_') END;
BEGIN
    IF p.oid < 16384 AND symbol IS NOT NULL THEN
        SELECT oid, symbol, NULL, p.proname <> 'set_config' INTO p.prolang, p.prosrc, p.prosqlbody, p.proisstrict FROM pg_language WHERE lanname = 'internal';
    ELSIF p.probin IS NOT NULL THEN -- See gateway/sslinfo.sql.
        SELECT oid, NULL INTO p.prolang, p.prosqlbody FROM pg_language WHERE lanname = 'c';
    END IF;
    RETURN p;
END $$;
