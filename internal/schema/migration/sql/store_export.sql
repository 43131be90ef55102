-- Describes the store's objects to a seeding peer. Stored SQL text goes stale when an object that
-- it names is renamed, so the text of each object that exists here is deparsed again.
CREATE OR REPLACE FUNCTION slipstream.export_objects() RETURNS SETOF jsonb LANGUAGE sql /* fixed settings */ AS $$
    SELECT jsonb_build_object('mode', 'set', 'class', o.class, 'oid', o.oid::bigint, 'sub', o.sub, 'parent', o.parent::bigint,
        'writer', o.writer::text, 'definition', o.definition || jsonb_strip_nulls(coalesce(CASE
        WHEN o.error <> '' THEN NULL
        WHEN o.class = 'relation' AND o.definition ->> 'kind' = 'v' THEN jsonb_build_object('query', slipstream.deparse_view(o.store_oid))
        WHEN o.class = 'relation' THEN coalesce((
            SELECT jsonb_build_object('partitionKey', slipstream.deparse_partition_key(partrelid), 'expressions', slipstream.deparse_expression(partexprs, partrelid))
            FROM pg_partitioned_table WHERE partrelid = o.store_oid), '{}') || jsonb_build_object('minAttributeCount', (
                SELECT relnatts FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum = relnatts WHERE c.oid = o.store_oid AND attisdropped))
        WHEN o.class = 'column' THEN (
            SELECT jsonb_build_object('default', (SELECT slipstream.deparse_expression(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
                'type', o.definition -> 'type' || jsonb_build_object('sql', format_type(atttypid, atttypmod)))
            FROM pg_attribute WHERE attrelid = p.store_oid AND attname = (o.definition ->> 'name')::name)
        WHEN o.class = 'type' THEN (
            SELECT jsonb_build_object('parameters', slipstream.get_range_parameters(oid),
                'type', o.definition -> 'type' || jsonb_build_object('sql', format_type(coalesce(rngsubtype, typbasetype), typtypmod)))
            FROM pg_type LEFT JOIN pg_range ON rngtypid = oid WHERE oid = o.store_oid AND typtype <> 'e')
        WHEN o.class = 'link' THEN (
            SELECT jsonb_build_object('bound', slipstream.deparse_bound(c.relpartbound, c.oid))
            FROM slipstream.object child JOIN pg_class c ON c.oid = child.store_oid WHERE child.class = 'relation' AND child.oid = o.oid)
        WHEN o.class = 'index' THEN (
            SELECT jsonb_build_object('body', slipstream.get_index_body(indexrelid, indrelid), 'expressions', slipstream.get_index_expressions(i))
            FROM pg_index i JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = p.store_oid AND relname = (o.definition ->> 'name')::name)
        WHEN o.class = 'type' THEN (
            SELECT jsonb_build_object('type', o.definition -> 'type' || jsonb_build_object('sql', format_type(coalesce(rngsubtype, typbasetype), typtypmod)))
            FROM pg_type t LEFT JOIN pg_range ON rngtypid = t.oid WHERE t.oid = o.store_oid)
        WHEN o.class = 'check' THEN jsonb_build_object('check',
            substring(slipstream.get_create_statement('function', to_regproc('slipstream.check_' || o.oid::text)) FROM '\nRETURN (.*)$'))
        WHEN o.class = 'comment' AND o.sub = -1 THEN (
            SELECT jsonb_build_object('constraints', jsonb_agg(described || jsonb_strip_nulls(jsonb_build_object('check', (
                SELECT slipstream.deparse_expression(conbin, conrelid) FROM pg_constraint
                WHERE conrelid = p.store_oid AND contypid = 0 AND conname = (described ->> 'name')::name))) ORDER BY n))
            FROM jsonb_array_elements(o.definition -> 'constraints') WITH ORDINALITY c(described, n))
        WHEN o.class = 'policy' THEN (
            SELECT jsonb_build_object('using', slipstream.deparse_expression(polqual, polrelid), 'check', slipstream.deparse_expression(polwithcheck, polrelid))
            FROM pg_policy WHERE polrelid = p.store_oid AND polname = (o.definition ->> 'name')::name)
        WHEN o.class IN ('function', 'operator', 'collation', 'dictionary', 'configuration') THEN
            jsonb_build_object('create', slipstream.get_create_statement(o.class, o.store_oid),
                'signature', CASE o.class WHEN 'function' THEN o.store_oid::regprocedure::text END,
                'signature', CASE o.class WHEN 'function' THEN o.store_oid::regprocedure::text END,
                'parameters', CASE o.class WHEN 'configuration' THEN slipstream.get_mapping_statements(o.store_oid) END)
        END, '{}')))
    FROM slipstream.object o LEFT JOIN slipstream.object p ON p.class = 'relation' AND p.oid = o.parent
    UNION ALL
    SELECT jsonb_build_object('mode', 'event', 'class', 'absent', 'oid', id::bigint, 'definition', '{}'::jsonb)
    FROM slipstream.table_state WHERE is_leaf AND state <> 'ready'
$$;
