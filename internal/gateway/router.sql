
-- The settings that the session has assigned, in hexadecimal and in the database's encoding. pg_settings lacks the role and the
-- placeholders of custom parameters, so the caller reads those with its own privileges. A SET clause would hide the session's search_path.
CREATE OR REPLACE FUNCTION slipstream.list_session_settings(hidden_names text[], hidden_values text[])
RETURNS TABLE (setting_name text, setting_value text, is_hidden boolean) LANGUAGE sql SECURITY DEFINER
BEGIN ATOMIC
    WITH defined AS MATERIALIZED (
        SELECT pg_catalog.lower(name COLLATE pg_catalog."C") AS name, setting, source FROM pg_catalog.pg_show_all_settings())
    SELECT name, pg_catalog.encode(pg_catalog.convert_to(setting, pg_catalog.getdatabaseencoding()), 'hex'), is_hidden FROM (
        SELECT name, setting, false FROM defined WHERE source = 'session'
        UNION ALL
        SELECT name, setting, true FROM ROWS FROM (pg_catalog.unnest(hidden_names), pg_catalog.unnest(hidden_values)) hidden(name, setting)
        WHERE NOT EXISTS (SELECT FROM defined WHERE defined.name = hidden.name)
    ) assigned(name, setting, is_hidden) WHERE setting IS NOT NULL;
END;
