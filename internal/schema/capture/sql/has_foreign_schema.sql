-- Whether a schema slipstream has objects, although nothing shows that set-up has created it. This also runs before set-up.
EXISTS (SELECT FROM pg_catalog.pg_namespace n WHERE nspname = 'slipstream'
    AND EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = n.tableoid AND refobjid = n.oid AND deptype = 'n')
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_proc WHERE pronamespace = n.oid AND proname = ANY ('{/* installed functions */}'))
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_rel ON prpubid = p.oid JOIN pg_catalog.pg_class c ON c.oid = prrelid
        WHERE pubname = 'slipstream' AND relnamespace = n.oid AND relname = 'schema_change'))
