/* deactivate */
DO $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        VALUES ('DROP TABLE IF EXISTS /* installed tables */ CASCADE'), ('DROP COLLATION IF EXISTS slipstream.libc_version')
        UNION ALL SELECT 'DROP TABLE information_schema.slipstream_host_rules CASCADE' FROM pg_catalog.pg_class
            WHERE relname = 'slipstream_host_rules' AND relnamespace = pg_catalog.to_regnamespace('information_schema') AND pg_catalog.pg_has_role(relowner, 'USAGE')
        UNION ALL SELECT pg_catalog.format('DROP ROUTINE IF EXISTS %s CASCADE', oid::pg_catalog.regprocedure) FROM pg_catalog.pg_proc
            WHERE pronamespace = pg_catalog.to_regnamespace('slipstream') AND (proname = ANY ('{/* installed functions */}')
                -- Earlier releases have created these.
                OR proname IN ('describe_bare_table', 'sample_zone', 'digest_all_zones', 'digest_stemmers', 'sort_texts', 'digest_text_functions',
                    'capture_untriggered', 'describe_labels', 'get_request_lock_class', 'is_user_function', 'list_calls',
                    'list_unpublish_requests', 'unpublish_requested_tables', 'describe_storage', 'is_rebuilt_since', 'precedes_rewrite',
                    'has_host_rules_table', 'store_host_rules', 'load_host_rules', 'has_edited_host_rules', 'repeat_access'))
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;
