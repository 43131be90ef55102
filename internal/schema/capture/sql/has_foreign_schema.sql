-- Whether a schema slipstream has objects, although nothing shows that set-up has created it. This also runs before set-up.
EXISTS (SELECT FROM pg_catalog.pg_namespace n WHERE nspname = 'slipstream'
    AND EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = n.tableoid AND refobjid = n.oid AND deptype = 'n')
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE pronamespace = n.oid AND proname = ANY ('{/* installed functions */}'))
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_publication_tables WHERE pubname = 'slipstream' AND schemaname = nspname AND tablename = 'schema_change'))
