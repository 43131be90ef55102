-- For each relation in $1: why it cannot be published (NULL if it can), the attribute numbers of its key, and the code of that reason.
-- Only the code may decide anything. This is a plain query, so that it also runs before set-up.
SELECT oid, refusal[2] AS reason, key, refusal[1] AS cause FROM (SELECT c.oid, CASE
    WHEN NOT c.relispopulated THEN ARRAY['unpopulated', 'this materialized view has not been populated']
    WHEN c.relkind = 'f' THEN ARRAY['foreign_table', 'foreign tables are not replicated']
    WHEN c.relpersistence <> 'p' THEN ARRAY['unlogged', 'it is unlogged']
    WHEN managed.extension_name IS NOT NULL
        THEN ARRAY['managed_by_extension', format('the extension %I manages it through hooks, which a replica lacks', managed.extension_name)]
    WHEN /* is convertible table */
        THEN ARRAY['convertible_table', 'it is published only once it has rows, because TimescaleDB converts no published table to a hypertable']
    -- Only a member of its owner can publish a table. One that is published stays so under another owner.
    WHEN NOT pg_catalog.pg_has_role(publisher.role_name, c.relowner, 'USAGE') AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_publication_rel WHERE prrelid = c.oid AND prpubid = ANY (/* publication oids */) OFFSET 0)
        THEN ARRAY['owner',
            format('Slipstream''s role %I on the primary is not a member of its owner %s', publisher.role_name, c.relowner::regrole)]
    WHEN NOT pg_catalog.has_schema_privilege(publisher.role_name, c.relnamespace, 'USAGE') AND NOT EXISTS (
        SELECT FROM pg_catalog.pg_publication_rel WHERE prrelid = c.oid AND prpubid = ANY (/* publication oids */) OFFSET 0)
        THEN ARRAY['schema', format('Slipstream''s role %I on the primary lacks USAGE on its schema', publisher.role_name)]
    WHEN bad_column.refusal IS NOT NULL THEN bad_column.refusal
    WHEN c.relkind = 'm' THEN NULL
    -- From version 18 on, a publication makes UPDATE and DELETE fail unless it sends the generated columns of the replica identity.
    -- It cannot send virtual ones: see primary_wal_only.sql.
    WHEN CASE WHEN (c.relreplident = 'f' OR c.relreplident = 'd' AND (key.columns IS NULL OR key.refusal IS NOT NULL)) AND EXISTS (
        SELECT FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped OFFSET 0)
        THEN NOT /* allows wal-only tables */ END
        THEN ARRAY['generated_identity',
            'it has a virtual generated column, so it needs an ordinary primary key as its replica identity, or the source wal on every relay']
    WHEN (c.relreplident = 'f' OR c.relreplident <> 'n' AND key.columns IS NOT NULL AND key.refusal IS NULL) AND /* is in wrong publication */
        THEN ARRAY['wrong_publication', 'it is waiting to be published']
    WHEN c.relreplident = 'f' AND EXISTS (
        SELECT FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attgenerated = 's' AND NOT attisdropped OFFSET 0) AND EXISTS (
        SELECT FROM pg_catalog.pg_publication_rel WHERE prrelid = c.oid AND prpubid = ANY (/* publication oids */)
            AND (SELECT to_jsonb(p) ->> 'pubgencols' <> 's' FROM pg_catalog.pg_publication p WHERE oid = prpubid) OFFSET 0)
        THEN ARRAY['wrong_publication', 'it is waiting to be published']
    WHEN c.relreplident = 'f' THEN NULL
    WHEN c.relreplident = 'n' THEN ARRAY['no_key', 'its REPLICA IDENTITY is NOTHING']
    WHEN key.columns IS NULL AND c.relreplident = 'i' THEN ARRAY['no_key', 'its replica identity index is missing or invalid']
    WHEN key.columns IS NULL THEN ARRAY['no_key', 'it has no primary key; add one, or set REPLICA IDENTITY FULL']
    ELSE key.refusal END AS refusal,
    CASE WHEN key.refusal IS NULL AND c.relkind <> 'm' THEN key.columns END AS key
FROM (SELECT coalesce(pg_catalog.pg_get_userbyid(min(pubowner)), current_user) FROM pg_catalog.pg_publication WHERE pubname = 'slipstream')
    publisher(role_name)
CROSS JOIN pg_catalog.pg_class c
CROSS JOIN LATERAL (SELECT c.relreplident = 'f') identity(is_full)
LEFT JOIN (/* managed tables */) managed ON managed.oid = c.oid
LEFT JOIN LATERAL (
    SELECT k.columns, CASE
        WHEN NOT i.indimmediate THEN ARRAY['unusable_key', 'its primary key is deferrable']
        WHEN i.indisexclusion THEN ARRAY['unusable_key', 'its key has WITHOUT OVERLAPS']
        WHEN k.has_generated THEN ARRAY['generated_identity', 'its key has a generated column']
        WHEN NOT k.has_default_equality THEN ARRAY['unusable_key', 'its key index compares values unlike the columns'' default operators']
        WHEN k.has_implicit_cast THEN ARRAY['implicit_cast', 'an implicit cast makes = ambiguous on its key; set REPLICA IDENTITY FULL']
        END AS refusal
    FROM pg_catalog.pg_index i, LATERAL (
        SELECT array_agg(a.attnum ORDER BY n) AS columns, bool_or(a.attgenerated <> '') AS has_generated,
               bool_or(a.atttypid >= 16384 AND o.opcintype <> a.atttypid AND o.opcintype < 16384 AND EXISTS (
                   SELECT FROM pg_catalog.pg_cast WHERE castsource = a.atttypid AND castcontext = 'i'
                     AND (SELECT typtype FROM pg_catalog.pg_type WHERE oid = o.opcintype) = 'p' OFFSET 0)) AS has_implicit_cast,
               bool_and((o.opcdefault OR o.oid < 16384 AND o.opcname LIKE '%pattern_ops')
                   AND (i.indcollation[n] = a.attcollation OR NOT EXISTS (
                       SELECT FROM pg_catalog.pg_collation
                       WHERE oid IN (a.attcollation, i.indcollation[n]) AND NOT collisdeterministic OFFSET 0))) AS has_default_equality
        FROM generate_series(0, i.indnkeyatts - 1) n
        JOIN pg_catalog.pg_attribute a ON a.attrelid = c.oid AND a.attnum = i.indkey[n]
        JOIN pg_catalog.pg_opclass o ON o.oid = i.indclass[n]) k
    WHERE i.indrelid = c.oid AND i.indisvalid
      AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
    OFFSET 0) key ON true
LEFT JOIN LATERAL (
    -- A type without a send function travels as text, which is impossible inside a container. Some arrays travel as stored bytes.
    WITH RECURSIVE used(column_name, type_oid, is_nested) AS (
        SELECT attname, atttypid, false FROM pg_catalog.pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        UNION
        SELECT column_name, part.oid, is_nested OR t.typtype <> 'd' AND t.oid <> 'pg_catalog.xml[]'::regtype
        FROM used JOIN pg_catalog.pg_type t ON t.oid = type_oid, LATERAL (
            SELECT t.typbasetype WHERE t.typtype = 'd'
            UNION ALL SELECT t.typelem WHERE CASE WHEN t.typelem <> 0 AND t.typlen = -1 THEN is_nested OR NOT /* t is stored array */ END
            UNION ALL SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.typtype = 'r' AND rngtypid = t.oid
            UNION ALL SELECT rngtypid FROM pg_catalog.pg_range WHERE t.typtype = 'm' AND rngmultitypid = t.oid
            UNION ALL SELECT atttypid FROM pg_catalog.pg_attribute
                WHERE t.typtype = 'c' AND attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped) part(oid))
    SELECT ARRAY[CASE WHEN problem IS NULL THEN 'operator_class' ELSE 'column_type' END, format('column %I holds type %s, %s',
        column_name, type_oid::regtype, coalesce(problem, 'which a user-defined operator class sorts or groups'))] AS refusal
    FROM used JOIN pg_catalog.pg_type t ON t.oid = type_oid, LATERAL (SELECT CASE
        WHEN t.typtype = 'b' AND t.oid < 16384 AND t.typname LIKE 'reg%' THEN 'whose values are OIDs of the primary'
        WHEN t.typtype = 'p' OR t.oid < 16384 AND (t.typname = 'gtsvector'
            OR t.typtype = 'b' AND t.typname LIKE 'pg\_%' AND t.typname NOT IN ('pg_lsn', 'pg_snapshot'))
            THEN 'which accepts no input'
        WHEN t.typtype = 'b' AND t.oid >= 16384 AND (t.typelem = 0 OR t.typlen <> -1) AND NOT EXISTS (
            SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_type'::regclass AND objid = t.oid AND deptype = 'e' OFFSET 0)
            THEN 'a base type that belongs to no extension'
        WHEN is_nested AND t.oid = 'pg_catalog.xml'::regtype THEN 'which a seed cannot read exactly inside another type than xml[]'
        WHEN is_nested AND (t.typsend = 0 OR t.typreceive = 0) OR t.typsend <> 0 AND t.typreceive = 0
            THEN 'which has no binary format'
        WHEN CASE WHEN NOT is_nested AND c.relkind = 'r' AND t.oid >= 16384 AND t.typelem <> 0 AND /* t is stored array */
            THEN NOT /* allows wal-only tables */ END THEN 'which has no binary format, so it needs the source wal on every relay'
        WHEN CASE WHEN t.oid >= 16384 AND /* t is stored type */ THEN /* has previous decoder */ END
            THEN 'which a relay of the previous release cannot decode; upgrade every relay, or drop its slot and alter the table' END) p(problem)
    -- A value that cannot be decoded comes first: see is_comparison_refusal.
    WHERE problem IS NOT NULL OR (t.typtype <> 'b' OR t.typelem <> 0 AND t.typlen = -1 OR t.typname = 'varchar') AND t.oid = ANY (ARRAY(
        SELECT opcintype FROM pg_catalog.pg_opclass o WHERE o.oid >= 16384 AND opcdefault AND opcmethod IN (403, 405) AND NOT EXISTS (
            SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_opclass'::regclass AND objid = o.oid AND deptype = 'e' OFFSET 0)))
    ORDER BY problem IS NULL, 1 LIMIT 1) bad_column ON true
WHERE c.oid = ANY ($1) AND c.relkind IN ('r', 'm', 'f') OFFSET 0) assessed
