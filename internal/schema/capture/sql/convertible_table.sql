-- Whether the table c can yet become a hypertable. TimescaleDB refuses to convert a published table, and fires no event before it does.
-- It converts an empty table without inheritance, by a column that is in each unique index. A generated identifier is no likely choice.
CASE WHEN c.relkind <> 'r' OR NOT EXISTS (SELECT FROM pg_catalog.pg_extension WHERE extname = 'timescaledb') THEN false
WHEN EXISTS (SELECT FROM pg_catalog.pg_publication_rel WHERE prrelid = c.oid OFFSET 0)
    OR EXISTS (SELECT FROM pg_catalog.pg_inherits WHERE inhrelid = c.oid OR inhparent = c.oid OFFSET 0)
    OR EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e' OFFSET 0) THEN false
WHEN NOT EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    AND CASE WHEN atttypid = ANY ('{int2,int4,int8}'::regtype[]) THEN NOT atthasdef AND attidentity = ''
        WHEN atttypid = 'uuid'::regtype THEN NOT EXISTS (SELECT FROM pg_catalog.pg_attrdef WHERE adrelid = c.oid AND adnum = attnum
            AND strpos(adbin::text, format(':funcid %s ', 'pg_catalog.gen_random_uuid'::regproc::oid)) > 0)
        ELSE (SELECT typcategory = 'D' FROM pg_catalog.pg_type WHERE oid = atttypid) END
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_index WHERE indrelid = c.oid AND indisunique AND attnum <> ALL (indkey::int2[])) OFFSET 0) THEN false
-- pg_relation_size would wait for this lock.
WHEN EXISTS (SELECT FROM pg_catalog.pg_locks WHERE relation = c.oid AND mode = 'AccessExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()) THEN true
ELSE pg_relation_size(c.oid) = 0 END
