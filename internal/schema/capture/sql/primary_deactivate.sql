DO $$
DECLARE
    trigger_name name;
BEGIN
    FOR trigger_name IN SELECT evtname FROM pg_catalog.pg_event_trigger WHERE pg_catalog.starts_with(evtname, '0_slipstream_') LOOP
        EXECUTE pg_catalog.format('DROP EVENT TRIGGER %I', trigger_name);
    END LOOP;
    EXECUTE 'DROP PUBLICATION IF EXISTS /* publications */';
END $$;
