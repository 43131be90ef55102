-- The store has no other use for relreplident. It is f for a materialized view, and i for one that is not populated.
UPDATE pg_class SET relreplident = 'd' WHERE relreplident IN ('f', 'i');
UPDATE pg_class SET relreplident = 'f' WHERE oid IN (SELECT store_oid FROM slipstream.object WHERE class = 'relation' AND definition ->> 'kind' = 'm');

-- The system views that treat materialized views unlike tables see that kind.
DO $$
DECLARE
    class_query text := (SELECT 'SELECT ' || string_agg(CASE attname
            WHEN 'relkind' THEN $e$CASE WHEN relreplident IN ('f', 'i') THEN 'm' ELSE relkind END AS relkind$e$
            WHEN 'relispopulated' THEN $e$relreplident <> 'i' AS relispopulated$e$
            ELSE attname::text END, ', ' ORDER BY attnum) || ' FROM pg_catalog.pg_class WHERE relnamespace <> ' || 'pg_slipstream'::regnamespace::oid
        FROM pg_attribute WHERE attrelid = 'pg_class'::regclass AND attnum > 0);
    system_view regclass;
BEGIN
    FOREACH system_view IN ARRAY '{pg_tables,pg_matviews,information_schema.tables,information_schema.columns,information_schema.table_privileges,
        information_schema.column_privileges,information_schema.column_udt_usage,information_schema.column_domain_usage,information_schema.view_table_usage,
        information_schema.view_column_usage}'::regclass[]
    LOOP
        EXECUTE format('CREATE OR REPLACE VIEW %s AS WITH pg_class AS NOT MATERIALIZED (%s) %s', system_view, class_query, pg_get_viewdef(system_view));
    END LOOP;
END $$;
