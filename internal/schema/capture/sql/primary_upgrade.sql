-- Removes what earlier releases have stored on the primary. docs/formats.md lists all migrations.

-- Up to release bbbd2b3, the rules of pg_hba.conf were in one of these two tables.
DO $$
BEGIN
    IF EXISTS (SELECT FROM pg_class
        WHERE relname = 'slipstream_host_rules' AND relnamespace = to_regnamespace('information_schema') AND pg_has_role(relowner, 'USAGE'))
    THEN
        DROP TABLE information_schema.slipstream_host_rules CASCADE;
    END IF;
    UPDATE slipstream.server_configuration SET host_rules = slipstream.get_absent_host_rules() WHERE host_rules <> slipstream.get_absent_host_rules();
END $$;

DROP FUNCTION IF EXISTS slipstream.has_host_rules_table(), slipstream.store_host_rules(jsonb), slipstream.load_host_rules(jsonb),
    slipstream.has_edited_host_rules(), slipstream.read_host_rules(jsonb), slipstream.describe_host_rule_tokens(text[], text),
    slipstream.describe_labels(), slipstream.capture_untriggered(),
    slipstream.audit_rewritten_tables(name[], name[]), slipstream.inspect_rewritten_tables(name[], name[]);
