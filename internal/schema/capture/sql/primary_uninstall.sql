/* deactivate */
DO $$
DECLARE
    statement text;
BEGIN
    /* reject dependents */
    FOR statement IN
        VALUES ('DROP TABLE IF EXISTS /* installed tables */ CASCADE'), ('DROP COLLATION IF EXISTS slipstream.libc_version')
        UNION ALL SELECT 'DROP TABLE information_schema.slipstream_host_rules CASCADE' FROM pg_catalog.pg_class
            WHERE relname = 'slipstream_host_rules' AND relnamespace = pg_catalog.to_regnamespace('information_schema') AND pg_catalog.pg_has_role(relowner, 'USAGE')
        UNION ALL SELECT pg_catalog.format('DROP ROUTINE IF EXISTS %s CASCADE', oid::pg_catalog.regprocedure) FROM pg_catalog.pg_proc
            WHERE pronamespace = pg_catalog.to_regnamespace('slipstream') AND proname = ANY ('{/* installed functions */, /* earlier functions */}')
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;
