-- The table's ID and the row of pg_constraint, as JSON, for the described foreign keys that the store lacks and has the referenced index for.
WITH described AS (
    SELECT k.*, t.id, t.store_oid AS conrelid, r.store_oid AS confrelid
    FROM slipstream.object o JOIN slipstream.table_state t ON t.id = o.oid,
        jsonb_to_recordset(o.definition -> 'foreignKeys') k(name name, "table" bigint, columns int[], "referencedColumns" int[], properties jsonb)
        JOIN slipstream.table_state r ON r.id = k."table"::oid
    WHERE o.class = 'comment' AND o.sub = -1
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.store_oid AND contypid = 0 AND conname = k.name)
      -- An extension's script can create triggers, which make TRUNCATE look for foreign keys.
      AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid IN (t.store_oid, r.store_oid) AND deptype = 'e'))
SELECT d.id, '{"contype": "f", "contypid": 0, "conparentid": 0, "conislocal": true, "coninhcount": 0, "conenforced": true, "conperiod": false}'
    || properties || jsonb_build_object('conname', name, 'connamespace', c.relnamespace, 'connoinherit', c.relkind = 'r', 'conrelid', conrelid,
        'confrelid', confrelid, 'conindid', indexrelid, 'conkey', conkey, 'confkey', confkey, 'conpfeqop', operators, 'conppeqop', operators, 'conffeqop', operators)
FROM described d JOIN pg_class c ON c.oid = conrelid, LATERAL (
    -- The store numbers columns differently from the primary.
    SELECT array_agg(a.attnum ORDER BY n) AS conkey, array_agg(f.attnum ORDER BY n) AS confkey
    FROM unnest(columns, "referencedColumns") WITH ORDINALITY u(referencing, referenced, n)
    JOIN slipstream.object oa ON oa.class = 'column' AND oa.oid = d.id AND oa.sub = referencing
    JOIN slipstream.object ob ON ob.class = 'column' AND ob.oid = d."table"::oid AND ob.sub = referenced
    JOIN pg_attribute a ON a.attrelid = conrelid AND a.attname = (oa.definition ->> 'name')::name
    JOIN pg_attribute f ON f.attrelid = confrelid AND f.attname = (ob.definition ->> 'name')::name) keys, LATERAL (
    SELECT indexrelid, ARRAY(
        SELECT amopopr FROM unnest(confkey) WITH ORDINALITY u(attnum, n)
        JOIN pg_opclass oc ON oc.oid = indclass[array_position(indkey::int2[], attnum)]
        JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype AND amopstrategy = 3 ORDER BY n) AS operators
    FROM pg_index JOIN slipstream.object i ON i.class = 'index' AND i.parent = d."table"::oid AND i.definition -> 'key' <> 'null'
    JOIN pg_class ic ON ic.oid = indexrelid AND ic.relname = (i.definition ->> 'name')::name
    WHERE indrelid = confrelid AND indnkeyatts = cardinality(confkey) AND (indkey::int2[])[0:indnkeyatts - 1] @> confkey
    ORDER BY indisprimary DESC, indexrelid LIMIT 1) referenced_index
WHERE cardinality(conkey) = cardinality(columns) AND cardinality(operators) = cardinality(columns)
