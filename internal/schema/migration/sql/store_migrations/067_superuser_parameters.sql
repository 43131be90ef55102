-- The SET clause of a superuser's function can name a parameter that only superusers may set. These affect only the
-- session's own results, limits and logging. Version 14 has no privileges on parameters.
DO $$ BEGIN
    IF current_setting('server_version_num')::integer >= 150000 THEN
        EXECUTE (SELECT format('GRANT SET ON PARAMETER %s TO slipstream_superusers', string_agg(name, ', ')) FROM pg_settings
            WHERE context = 'superuser' AND (starts_with(name, 'log_') OR name IN ('plpgsql.variable_conflict', 'session_replication_role', 'lc_messages',
                'temp_file_limit', 'compute_query_id', 'track_functions', 'track_io_timing')));
    END IF;
END $$;
