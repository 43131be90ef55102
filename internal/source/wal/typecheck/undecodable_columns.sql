-- For each table in $1, the first column that holds a base type without a conversion, at any depth. $2 has the OIDs of the
-- built-in types with one, and $3 and $4 the names and extensions of the others. The decoder omits generated columns.
WITH RECURSIVE used(table_oid, column_number, column_name, type_oid) AS (
    SELECT attrelid, attnum, attname, atttypid FROM pg_catalog.pg_attribute
    WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    UNION
    SELECT table_oid, column_number, column_name, part.oid
    FROM used, LATERAL (SELECT * FROM pg_catalog.pg_type WHERE oid = type_oid OFFSET 0) t, LATERAL (
        SELECT t.typbasetype WHERE t.typtype = 'd'
        UNION ALL SELECT t.typelem WHERE t.typelem <> 0 AND t.typlen = -1
        UNION ALL SELECT rngsubtype FROM pg_catalog.pg_range WHERE t.typtype IN ('r', 'm') AND t.oid IN (rngtypid, rngmultitypid)
        UNION ALL SELECT atttypid FROM pg_catalog.pg_attribute
            WHERE t.typtype = 'c' AND attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped) part(oid))
SELECT DISTINCT ON (table_oid) table_oid, table_oid::regclass::text AS table_name,
    pg_catalog.quote_ident(column_name), type_oid::regtype::text AS type_name, false
FROM used, LATERAL (SELECT * FROM pg_catalog.pg_type WHERE oid = type_oid OFFSET 0) t
WHERE t.typtype = 'b' AND NOT (t.typelem <> 0 AND t.typlen = -1) AND t.oid <> ALL ($2) AND NOT EXISTS (
    SELECT FROM pg_catalog.pg_depend d JOIN pg_catalog.pg_extension e ON e.oid = d.refobjid
    WHERE d.classid = 'pg_catalog.pg_type'::regclass AND d.objid = t.oid AND d.deptype = 'e'
      AND (t.typname::text, e.extname::text) IN (SELECT * FROM ROWS FROM (pg_catalog.unnest($3::text[]), pg_catalog.unnest($4::text[])))
    OFFSET 0)
ORDER BY table_oid, column_number, type_oid
