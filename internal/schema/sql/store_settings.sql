-- Gives readers the primary's settings.

-- Why the store cannot take a value, or NULL. It checks the parameters that change results, unless the value names an object that may be created later.
CREATE OR REPLACE FUNCTION slipstream.check_setting(name text, value text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF value IS NULL THEN
        RETURN format('the primary''s server setting %s cannot be read: Slipstream''s role or connection overrides it and may not read pg_file_settings, or its encoding is invalid', name);
    ELSIF (slipstream.is_result_setting(name) OR name LIKE '%.%') AND name NOT IN ('default_text_search_config', 'search_path') THEN
        PERFORM set_config(name, value, true);
        RAISE SQLSTATE 'SS001';
    END IF;
    RETURN NULL;
EXCEPTION WHEN SQLSTATE 'SS001' THEN
    RETURN NULL;
WHEN data_exception OR syntax_error_or_access_rule_violation OR feature_not_supported OR cant_change_runtime_param THEN
    RETURN format('the replica cannot take the primary''s setting %s = %L: %s', name, value, SQLERRM);
END $$;

-- Returns the settings that the store can take, and records the others unless the replica's configuration has their names.
CREATE OR REPLACE FUNCTION slipstream.accept_settings(target_role oid, settings jsonb, overridden_names text[]) RETURNS TABLE (name text, value text)
LANGUAGE sql AS $$
    DELETE FROM slipstream.rejected_setting WHERE role_oid = target_role;
    WITH checked AS (SELECT key, value, slipstream.check_setting(key, value) AS reason FROM jsonb_each_text(settings)),
    rejected AS (INSERT INTO slipstream.rejected_setting SELECT target_role, key, reason FROM checked WHERE reason IS NOT NULL AND key <> ALL (overridden_names))
    SELECT key, value FROM checked WHERE reason IS NULL
$$;

-- settings are "name=value" in ascending order of precedence.
CREATE OR REPLACE FUNCTION slipstream.set_role_settings(target_role oid, settings text[], overridden_names text[]) RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
    followed jsonb;
BEGIN
    IF cardinality(settings) > 0 THEN
        SELECT jsonb_object_agg(key, substr(u.setting, strpos(u.setting, '=') + 1) ORDER BY n) INTO followed
        FROM unnest(settings) WITH ORDINALITY u(setting, n) CROSS JOIN lower(split_part(u.setting, '=', 1)) key
        LEFT JOIN pg_settings known ON lower(known.name) = key WHERE slipstream.is_reader_setting(key, context) OR key = 'role';
    END IF;
    DELETE FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = target_role;
    INSERT INTO pg_db_role_setting SELECT 0, target_role, array_agg(name || '=' || value)
    FROM slipstream.accept_settings(target_role, followed, overridden_names) HAVING count(*) > 0;
END $$;

-- Returns the primary's server settings for the store's configuration file. Those that the gateway
-- interprets must not change unseen in a running session, so they become defaults of all roles instead.
CREATE OR REPLACE FUNCTION slipstream.accept_server_settings(names text[], server_values text[], overridden_names text[]) RETURNS TABLE (name text, value text)
LANGUAGE sql AS $$
    DELETE FROM pg_db_role_setting WHERE setdatabase = 0 AND setrole = 0;
    WITH accepted AS (SELECT *, name LIKE 'slipstream.%' OR name = 'standard_conforming_strings' AS is_interpreted FROM slipstream.accept_settings(0, (
        SELECT jsonb_object_agg(key, value) FROM unnest(names, server_values) s(key, value) LEFT JOIN pg_settings known ON lower(known.name) = key
        WHERE slipstream.is_followed_server_setting(key, context, category) AND key <> ALL (overridden_names)), overridden_names)),
    gateway AS (INSERT INTO pg_db_role_setting SELECT 0, 0, array_agg(name || '=' || value) FROM accepted WHERE is_interpreted HAVING count(*) > 0)
    SELECT name, value FROM accepted WHERE NOT is_interpreted
$$;

-- Keeps the primary's server settings from the later sessions of the store's superuser, whose role settings take precedence.
-- session_replication_role keeps login event triggers from them.
CREATE OR REPLACE FUNCTION slipstream.pin_superuser_settings(own_settings jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    database_oid oid := (SELECT oid FROM pg_database WHERE datname = current_database());
    superuser_oid oid := (SELECT oid FROM pg_authid WHERE rolname = session_user);
    defaults jsonb := jsonb_build_object('client_encoding', getdatabaseencoding(), 'timezone_abbreviations', 'Default');
BEGIN
    DELETE FROM pg_db_role_setting WHERE setdatabase = database_oid AND setrole = superuser_oid;
    INSERT INTO pg_db_role_setting SELECT database_oid, superuser_oid,
        array_agg(name || '=' || coalesce(own_settings ->> lower(name), defaults ->> name, boot_val)) || 'session_replication_role=replica'::text
    FROM pg_settings WHERE slipstream.is_followed_server_setting(name, context, category) AND (name NOT LIKE '%.%' OR name LIKE 'plpgsql.%');
END $$;
