-- The gateway reads the store's reports from its server log, which these parameters would silence.
DROP FUNCTION IF EXISTS slipstream.send_unconverted_refusal(text, text, text, text);
DO $$ BEGIN
    IF current_setting('server_version_num')::integer >= 150000 THEN
        DELETE FROM pg_shdepend WHERE classid = 'pg_parameter_acl'::regclass
            AND objid IN (SELECT oid FROM pg_parameter_acl WHERE parname IN ('log_min_messages', 'log_error_verbosity'));
        DELETE FROM pg_parameter_acl WHERE parname IN ('log_min_messages', 'log_error_verbosity');
    END IF;
END $$;
