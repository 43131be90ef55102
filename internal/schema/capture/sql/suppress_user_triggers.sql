-- See SuppressUserTriggers in install.go.
DO $suppress$
DECLARE
    disable_statements text;
    enable_statements text;
BEGIN
    /* user triggers */ INTO disable_statements, enable_statements;
    EXECUTE disable_statements;
    PERFORM set_config('slipstream.enable_statements', enable_statements, true);
    BEGIN
        PERFORM set_config('session_replication_role', 'replica', true) FROM pg_event_trigger WHERE evtenabled = 'O';
    EXCEPTION WHEN insufficient_privilege THEN
        NULL; -- A managed service can reserve the setting.
    END;
END $suppress$;
/* script */
DO $restore$ BEGIN EXECUTE current_setting('slipstream.enable_statements'); END $restore$;
