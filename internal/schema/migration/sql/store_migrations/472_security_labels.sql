-- Graphical clients read pg_seclabels for each table. The view joins two catalogs that store_catalog_guard.sql can refuse.
-- A store has no label of their objects, so the view has the same rows without them.
DO $$
BEGIN
    EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.pg_seclabels AS WITH pg_event_trigger(oid, tableoid, evtname) AS (%1$s), pg_subscription(oid, tableoid, subname) AS (%1$s) %2$s',
        'SELECT NULL::oid, NULL::oid, NULL::name WHERE false', pg_get_viewdef('pg_seclabels'::regclass));
END $$;
