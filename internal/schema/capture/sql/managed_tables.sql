-- Those of the relations in $1 that an extension manages through hooks, with its name. A store lacks the hooks, so it could not give
-- the primary's answers from their heaps. An extension with hooks manages the relations that it refers to or that depend on it,
-- except its own members, and their descendants. This is a plain query, like eligibility.sql.
WITH RECURSIVE passive(names) AS MATERIALIZED (/* passive extensions */),
hooking AS MATERIALIZED (/* hooking extensions */),
member AS MATERIALIZED (
    SELECT extname, classid, objid FROM hooking e, LATERAL (SELECT * FROM pg_catalog.pg_depend
        WHERE refclassid = 'pg_catalog.pg_extension'::regclass AND refobjid = e.oid AND deptype = 'e' OFFSET 0) d),
lineage(oid, ancestor) AS (
    SELECT oid, oid FROM unnest($1::oid[]) oid WHERE EXISTS (TABLE hooking)
    UNION SELECT oid, inhparent FROM lineage, LATERAL (SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = ancestor OFFSET 0) i),
evidence(ancestor, extname) AS (
    SELECT ancestor, extname FROM (SELECT DISTINCT ancestor FROM lineage) l, LATERAL (
        SELECT extname FROM member WHERE classid = 'pg_catalog.pg_namespace'::regclass
            AND objid = (SELECT relnamespace FROM pg_catalog.pg_class WHERE oid = ancestor)
        UNION ALL SELECT extname FROM pg_catalog.pg_trigger, member
            WHERE tgrelid = ancestor AND classid = 'pg_catalog.pg_proc'::regclass AND objid = tgfoid
        UNION ALL SELECT extname FROM pg_catalog.pg_seclabel, hooking
            WHERE objoid = ancestor AND classoid = 'pg_catalog.pg_class'::regclass AND provider = extname OFFSET 0) e
    -- A row of the extension's own tables has the relation as a regclass, or its schema and name in columns of type name.
    -- ts_stat is the built-in function that runs a computed query without libxml.
    UNION ALL SELECT word::oid, extname FROM member, LATERAL (
        SELECT string_agg(format('m.%I', attname), ',') FILTER (WHERE atttypid = 'regclass'::regtype) AS oid_columns,
            string_agg(format('m.%I', attname), ',') FILTER (WHERE atttypid = 'name'::regtype) AS name_columns
        FROM pg_catalog.pg_attribute WHERE classid = 'pg_catalog.pg_class'::regclass AND attrelid = objid AND NOT attisdropped
        HAVING bool_or(atttypid = 'regclass'::regtype) OR count(*) FILTER (WHERE atttypid = 'name'::regtype) > 1) a,
        ts_stat(CASE WHEN (SELECT relkind = 'r' AND NOT row_security_active(oid) AND has_table_privilege(oid, 'SELECT')
                AND has_schema_privilege(relnamespace, 'USAGE') FROM pg_catalog.pg_class WHERE oid = objid)
            THEN format('SELECT array_to_tsvector(ARRAY[oid::text]) FROM ONLY %1$s m, LATERAL (SELECT unnest(ARRAY[%2$s]::oid[])
                    UNION ALL SELECT c.oid FROM pg_catalog.pg_class c WHERE relname = ANY (ARRAY[%3$s]::name[])
                        AND (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = relnamespace) = ANY (ARRAY[%3$s]::name[]) OFFSET 0) r(oid)
                WHERE oid = ANY (%4$L::oid[])', objid::regclass, oid_columns, name_columns, ARRAY(SELECT ancestor FROM lineage)) END))
SELECT oid, min(name) AS extension_name FROM (
    SELECT oid, extname::text FROM lineage JOIN evidence USING (ancestor)
    WHERE (extname, 'pg_catalog.pg_class'::regclass, ancestor) NOT IN (TABLE member)
    -- The rows of another access method are in no heap, whether or not its library is preloaded. OID 2 is heap.
    UNION ALL SELECT c.oid, name FROM pg_catalog.pg_class c, passive, LATERAL (
        SELECT coalesce((SELECT extname FROM pg_catalog.pg_depend JOIN pg_catalog.pg_extension e ON e.oid = refobjid
            WHERE classid = m.tableoid AND objid = m.oid AND deptype = 'e'), amname)::text
        FROM pg_catalog.pg_am m WHERE m.oid = relam AND amtype = 't' AND amhandler <> 'pg_catalog.heap_tableam_handler'::regproc OFFSET 0) m(name)
    WHERE c.oid = ANY ($1) AND relam <> 2 AND name <> ALL (names)) managed(oid, name)
GROUP BY oid
