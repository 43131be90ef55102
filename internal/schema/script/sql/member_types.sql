-- The types of the extension extension_oid, with the row types of its relations. A script creates each by its name.
(SELECT coalesce(jsonb_agg(jsonb_build_object('name', t.typname, 'schema', t.typnamespace::regnamespace::text, 'oids', /* type oids */::bigint[]) ORDER BY t.oid), '[]')
FROM pg_catalog.pg_type t WHERE t.typtype <> 'm' AND (t.typarray <> 0 OR NOT t.typisdefined) AND t.oid = ANY (ARRAY(
    SELECT CASE classid WHEN 'pg_type'::regclass THEN objid WHEN 'pg_class'::regclass THEN (SELECT reltype FROM pg_catalog.pg_class WHERE oid = objid) END
    FROM pg_catalog.pg_depend WHERE refclassid = 'pg_extension'::regclass AND refobjid = extension_oid AND deptype = 'e')))
