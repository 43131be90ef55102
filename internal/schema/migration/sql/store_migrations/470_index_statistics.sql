-- pg_stats applies no row security to the statistics of an index's expressions, and a store has indexes that the primary lacks.
DO $$
BEGIN
    EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.pg_stats WITH (security_barrier) AS WITH pg_class AS NOT MATERIALIZED (%s) %s',
        'SELECT * FROM pg_catalog.pg_class c WHERE NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = c.oid AND row_security_active(indrelid))',
        pg_get_viewdef('pg_stats'::regclass));
END $$;
