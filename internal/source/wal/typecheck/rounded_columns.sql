-- For each table in $1, the first column whose values travel as their stored bytes.
SELECT DISTINCT ON (attrelid) attrelid, attrelid::regclass::text AS table_name,
    pg_catalog.quote_ident(attname), atttypid::regtype::text, true
FROM pg_catalog.pg_attribute, LATERAL (SELECT * FROM pg_catalog.pg_type WHERE oid = atttypid OFFSET 0) t
WHERE attrelid = ANY ($1) AND attnum > 0 AND attgenerated = '' AND /* is stored type */
ORDER BY attrelid, attnum
