-- Describes the privileges on the objects that initdb creates, and on those that have no description of their own:
-- languages, the constructors of ranges, and extensions' functions in pg_catalog. It also has the privileges on the types that PUBLIC may not use.

-- The explicit access control lists of those objects, in the given classes of description. sub is an attribute number.
CREATE OR REPLACE FUNCTION slipstream.list_builtin_acls(classes text[])
RETURNS TABLE (class text, catalog oid, object_oid oid, sub integer, row_xmin xid, owner_oid oid, acl aclitem[], schema_oid oid, name name, detail text)
LANGUAGE sql STABLE AS $$
    SELECT 'schema', tableoid, oid, 0, xmin, nspowner, nspacl, oid, nspname, '' FROM pg_namespace
    WHERE 'schema' = ANY (classes) AND oid < 16384 AND oid <> 2200 AND nspacl IS NOT NULL
    UNION ALL SELECT 'relation', tableoid, oid, 0, xmin, relowner, relacl, relnamespace, relname, '' FROM pg_class
    WHERE 'relation' = ANY (classes) AND oid < 16384 AND relacl IS NOT NULL
    UNION ALL SELECT 'column', c.tableoid, c.oid, attnum, a.xmin, relowner, attacl, relnamespace, relname, attname FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid
    WHERE 'column' = ANY (classes) AND attrelid < 16384 AND attacl IS NOT NULL
    UNION ALL SELECT 'function', tableoid, oid, 0, xmin, proowner, proacl, pronamespace, proname, oidvectortypes(proargtypes) FROM pg_proc
    WHERE 'function' = ANY (classes) AND CASE WHEN proacl IS NULL THEN false WHEN oid < 16384 THEN true
        WHEN pronamespace = 11 AND slipstream.is_extension_member('pg_proc', oid) THEN true
        -- OID 12 is the language internal.
        ELSE prolang = 12 AND prosrc ~ '^(multi)?range_constructor' AND slipstream.is_user_object(oid, pronamespace) END
    UNION ALL SELECT 'type', tableoid, oid, 0, xmin, typowner, typacl, typnamespace, typname, '' FROM pg_type
    WHERE 'type' = ANY (classes) AND CASE WHEN typacl IS NOT NULL THEN oid < 16384 OR slipstream.is_user_object(oid, typnamespace) END
    UNION ALL SELECT 'language', tableoid, oid, 0, xmin, lanowner, lanacl, 11, lanname, '' FROM pg_language WHERE 'language' = ANY (classes) AND lanacl IS NOT NULL
$$;

-- One entry with all lists that differ from the initial ones. pg_init_privs lacks those of information_schema.
CREATE OR REPLACE FUNCTION slipstream.describe_builtin_privileges(mode text) RETURNS jsonb LANGUAGE plpgsql STABLE SET enable_seqscan = off AS $$
BEGIN
    RETURN slipstream.make_entry(mode, 'builtinPrivileges', 0::oid, 0, 0::oid, jsonb_build_object('name', 'pg_catalog', 'builtinObjects', ARRAY(
        SELECT jsonb_build_object('class', class, 'schema', schema_oid::regnamespace::text, 'name', name, 'detail', detail,
            'privileges', slipstream.describe_privileges(acl))
        FROM slipstream.list_builtin_acls('{schema,relation,column,function,language,type}')
        LEFT JOIN pg_init_privs ON objoid = object_oid AND classoid = catalog AND objsubid = sub
        WHERE CASE WHEN class = 'type' THEN NOT acl @> makeaclitem(0, owner_oid, 'USAGE', false)
            WHEN initprivs IS NOT NULL THEN NOT (acl @> initprivs AND acl <@ initprivs)
            WHEN schema_oid <> 11 AND class = 'schema' THEN acl <> acldefault('n', owner_oid) || makeaclitem(0, owner_oid, 'USAGE', false)
            WHEN schema_oid <> 11 AND class = 'relation' THEN acl <> acldefault('r', owner_oid) || makeaclitem(0, owner_oid, 'SELECT', false)
            ELSE true END
        ORDER BY catalog, object_oid, sub)));
END $$;

-- That entry, if this transaction has changed one of the lists.
CREATE OR REPLACE FUNCTION slipstream.capture_builtin_privileges(classes text[]) RETURNS SETOF jsonb LANGUAGE sql STABLE SET enable_seqscan = off AS $$
    SELECT slipstream.describe_builtin_privileges('set')
    WHERE EXISTS (SELECT FROM slipstream.list_builtin_acls(classes) WHERE slipstream.is_own(row_xmin))
       OR 'column' = ANY (classes) AND EXISTS (SELECT FROM pg_attribute WHERE attrelid < 16384 AND slipstream.is_own(xmin)) -- Its empty list is NULL.
$$;
