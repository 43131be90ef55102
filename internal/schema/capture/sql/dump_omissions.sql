-- What pg_dump writes for the primary and not for a store, as JSON in hexadecimal. A replica runs this query for each schema dump.
-- "table" is the relation whose dump lacks the object, or 0 if it belongs to none. The query lists what a store reproduces, so a new kind counts.
-- "indexParameters" has the storage parameters of indexes by OID, because a store does not follow ALTER INDEX.
-- "database" and "settings" replace the store's rows of pg_database and pg_db_role_setting.
WITH member AS MATERIALIZED (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
namespace AS MATERIALIZED (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|(information_schema|slipstream)$)'),
relation AS MATERIALIZED (SELECT * FROM pg_class c WHERE relnamespace IN (TABLE namespace) AND (tableoid, oid) NOT IN (TABLE member)),
-- The objects that belong to no relation.
standalone(catalog, oid) AS MATERIALIZED (
    SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid IN (TABLE namespace)
        AND classid NOT IN ('pg_class'::regclass, 'pg_statistic_ext'::regclass)
    UNION SELECT * FROM (SELECT tableoid, oid FROM pg_cast UNION ALL SELECT tableoid, oid FROM pg_am
        UNION ALL SELECT tableoid, oid FROM pg_language UNION ALL SELECT tableoid, oid FROM pg_transform
        UNION ALL SELECT tableoid, oid FROM pg_foreign_data_wrapper UNION ALL SELECT tableoid, oid FROM pg_foreign_server
        UNION ALL SELECT tableoid, oid FROM pg_default_acl UNION ALL SELECT tableoid, oid FROM pg_namespace WHERE oid IN (TABLE namespace)
        UNION ALL SELECT tableoid, oid FROM pg_event_trigger WHERE (SELECT pronamespace FROM pg_proc WHERE oid = evtfoid) <> 'slipstream'::regnamespace
        UNION ALL SELECT tableoid, oid FROM pg_publication WHERE pubname <> ALL ('{/* publications */}')) o WHERE oid >= 16384
    EXCEPT TABLE member),
omitted(table_oid, catalog, oid, number, part) AS (
    SELECT c.oid, 'pg_class'::regclass::oid, c.oid, 0, CASE
        WHEN relkind NOT IN ('r', 'p', 'v', 'S', 'c') THEN 'the definition of '
        WHEN relpersistence <> 'p' THEN 'UNLOGGED of '
        WHEN relkind <> 'v' AND reloptions IS NOT NULL OR EXISTS (SELECT FROM pg_class WHERE oid = c.reltoastrelid AND reloptions IS NOT NULL)
            THEN 'the storage parameters of '
        WHEN reltablespace <> 0 THEN 'the tablespace of '
        WHEN relam NOT IN (0, 2) THEN 'the access method of '
        WHEN relkind IN ('r', 'p') AND relreplident <> 'd' THEN 'the replica identity of '
        WHEN NOT relispartition AND EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid) THEN 'the inherited columns of '
        WHEN EXISTS (SELECT FROM aclexplode(nullif(relacl, '{}')) WHERE grantor <> relowner) THEN 'the grantors of ' END
    FROM relation c WHERE relkind NOT IN ('i', 'I')
    UNION ALL SELECT indrelid, 'pg_class'::regclass, c.oid, 0, CASE
        WHEN relkind = 'I' THEN 'the partitions of '
        WHEN indisclustered THEN 'CLUSTER ON '
        WHEN reltablespace <> 0 THEN 'the tablespace of '
        WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attstattarget >= 0) THEN 'the statistics targets of '
        WHEN EXISTS (SELECT FROM pg_description WHERE objoid = c.oid AND classoid = 'pg_class'::regclass) THEN 'the comment on ' END
    FROM relation c JOIN pg_index ON indexrelid = c.oid
    UNION ALL SELECT c.oid, 'pg_class'::regclass, c.oid, attnum, CASE
        WHEN relkind IN ('r', 'p') AND attstorage <> typstorage THEN 'the storage of '
        WHEN relkind = 'c' AND col_description(c.oid, attnum) IS NOT NULL THEN 'the comment on '
        WHEN EXISTS (SELECT FROM aclexplode(nullif(attacl, '{}')) WHERE grantor <> relowner) THEN 'the grantors of ' END
    FROM relation c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid WHERE relkind NOT IN ('i', 'I')
    UNION ALL SELECT c.oid, part.catalog, part.oid, 0, CASE WHEN is_omitted THEN ''
        WHEN EXISTS (SELECT FROM pg_description WHERE objoid = part.oid AND classoid = catalog) THEN 'the comment on ' END
    FROM relation c JOIN (
        SELECT tgrelid, tableoid, oid, true FROM pg_trigger WHERE NOT tgisinternal
        UNION ALL SELECT ev_class, tableoid, oid, rulename <> '_RETURN' FROM pg_rewrite
        UNION ALL SELECT conrelid, tableoid, oid, contype NOT IN ('p', 'u', 'f', 'n') FROM pg_constraint
        UNION ALL SELECT polrelid, tableoid, oid, false FROM pg_policy
        UNION ALL SELECT stxrelid, tableoid, oid, true FROM pg_statistic_ext
        UNION ALL SELECT typrelid, tableoid, oid, false FROM pg_type) part(table_oid, catalog, oid, is_omitted) ON table_oid = c.oid
    UNION ALL SELECT 0, catalog, o.oid, 0, CASE
        WHEN catalog NOT IN ('pg_namespace'::regclass, 'pg_extension'::regclass, 'pg_proc'::regclass, 'pg_type'::regclass)
            OR prokind NOT IN ('f', 'p') OR typtype NOT IN ('e', 'c', 'd') THEN 'the definition of '
        WHEN typnotnull OR typdefault IS NOT NULL OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid) THEN 'the constraints or the default of '
        WHEN catalog <> 'pg_extension'::regclass AND EXISTS (SELECT FROM pg_description WHERE objoid = o.oid AND classoid = catalog) THEN 'the comment on '
        WHEN EXISTS (SELECT FROM aclexplode(nullif(coalesce(proacl, typacl, nspacl), '{}')) WHERE grantor <> coalesce(proowner, typowner, nspowner))
            THEN 'the grantors of ' END
    FROM standalone o LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (catalog, o.oid) LEFT JOIN pg_type t ON (t.tableoid, t.oid) = (catalog, o.oid)
        LEFT JOIN pg_namespace n ON (n.tableoid, n.oid) = (catalog, o.oid)
    UNION ALL SELECT 0, tableoid, oid, 0, 'the comment on ' FROM pg_namespace
    WHERE oid = 2200 AND obj_description(oid, 'pg_namespace') IS DISTINCT FROM 'standard public schema'
    UNION ALL SELECT 0, e.tableoid, e.oid, 0, 'the comment on ' FROM pg_extension e LEFT JOIN pg_available_extensions() ON name = extname
    WHERE e.oid >= 16384 AND obj_description(e.oid, 'pg_extension') IS DISTINCT FROM comment
    UNION ALL SELECT coalesce((SELECT indrelid FROM pg_index WHERE classid = 'pg_class'::regclass AND indexrelid = objid), 0),
        classid, objid, 0, 'DEPENDS ON EXTENSION of ' FROM pg_depend WHERE deptype = 'x'
    -- A store's dump has no privileges on the objects that initdb or an extension has created.
    UNION ALL SELECT unnest(ARRAY[0, CASE catalog WHEN 'pg_class'::regclass THEN o.oid ELSE 0 END]), catalog, o.oid, 0, 'the privileges on ' FROM (
        SELECT tableoid, oid, pronamespace, proacl FROM pg_proc UNION ALL SELECT tableoid, oid, typnamespace, typacl FROM pg_type
        UNION ALL SELECT tableoid, oid, relnamespace, relacl FROM pg_class UNION ALL SELECT tableoid, oid, oid, nspacl FROM pg_namespace) o(catalog, oid, schema_oid, acl)
    LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (catalog, o.oid, 0)
    WHERE acl IS NOT NULL AND (schema_oid = 11 OR (catalog, o.oid) IN (TABLE member)) AND acl IS DISTINCT FROM initprivs
    UNION ALL SELECT CASE classoid WHEN 'pg_class'::regclass THEN objoid ELSE 0 END, classoid, objoid, objsubid, 'the security label of '
    FROM pg_seclabel
    UNION ALL SELECT 0, d.tableoid, d.oid, 0, CASE
        WHEN EXISTS (SELECT FROM pg_subscription WHERE subdbid = d.oid) THEN 'the subscriptions of '
        WHEN EXISTS (SELECT FROM pg_shseclabel WHERE (classoid, objoid) = (d.tableoid, d.oid)) THEN 'the security label of '
        WHEN dattablespace <> 1663 THEN 'the tablespace of ' END
    FROM pg_database d WHERE datname = current_database())
SELECT encode(convert_to(jsonb_build_object(
    'omissions', (SELECT jsonb_agg(jsonb_build_object('table', table_oid::bigint, 'part', concat(part, identified.type, ' ', identity)))
        FROM (SELECT DISTINCT ON (table_oid) * FROM omitted WHERE part IS NOT NULL ORDER BY table_oid, catalog, oid) first_omitted,
            pg_identify_object(catalog, oid, number) identified),
    'indexParameters', (SELECT jsonb_object_agg(oid, reloptions) FROM relation WHERE relkind = 'i' AND reloptions IS NOT NULL),
    'database', jsonb_build_object('datacl', datacl, 'datconnlimit', datconnlimit, 'datistemplate', datistemplate,
        'description', shobj_description(d.oid, 'pg_database')),
    'settings', (SELECT jsonb_agg(jsonb_build_object('setrole', setrole::regrole, 'setconfig', setconfig))
        FROM pg_db_role_setting WHERE setdatabase = d.oid))::text, getdatabaseencoding()), 'hex')
FROM pg_database d WHERE datname = current_database()
